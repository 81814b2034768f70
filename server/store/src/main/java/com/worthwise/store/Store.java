package com.worthwise.store;

import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.concurrent.CompletableFuture;

/** What the rows of one replica contain. Methods are called on the replica's loop unless they say otherwise. */
public interface Store {
    /**
     * Adds the mutations for {@code batch.changes()} to {@code mutations}, those of the document table included. The
     * runtime has already added the deletion of the rows of {@code batch.deletedWorkspaceKeys()}, and commits
     * everything atomically with the applied version, in the same task of the loop.
     *
     * @return a callback that runs after the commit and before the new freshness becomes visible
     */
    Runnable applyChanges(ChangeBatch batch, WriteBatch mutations);

    /**
     * Compares the rows of one document in {@code snapshot} with the log's {@code document}, and adds the differences
     * to {@code report}. The runtime has checked the prefix of {@code documentRow}, and itself reports rows without a
     * live document. Called on a background thread.
     */
    void compareDocument(DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report);

    /** Returns false if {@link #applyChanges} can replace the document that {@code first.getPrevious()} describes without its row. {@code first} is the document's first change in a batch. */
    default boolean needsPreviousRow(Change first) {
        return true;
    }

    /** Returns the heap that the mutations for {@code change} can take beyond its own size. A batch is applied in parts that bound it. */
    default long estimateDerivedBytes(Change change) {
        return 0;
    }

    /** Returns true if the next batch should carry page text. A batch in flight keeps the earlier choice. */
    default boolean needsPageText() {
        return false;
    }

    /** Returns true if {@link #compareDocument} needs page text. Called on any thread. */
    default boolean needsPageTextToCompare() {
        return false;
    }

    /** Called when the shard, source shard, owner or state that {@link ReplicaHandle} returns has changed. */
    default void handleReplicaChange() {}

    /**
     * Called when a replica without rows is about to follow the log from its start. The feed waits for the result, even a failed one.
     *
     * @param logHasChanges false if the log is empty, or if that is not known yet
     */
    default CompletableFuture<?> prepareRebuild(boolean logHasChanges) {
        return CompletableFuture.completedFuture(true);
    }

    /** Returns false to delay serving. Polled from when the replica has caught up until it serves. */
    default boolean isReadyToServe() {
        return true;
    }

    /** Returns false to delay the cut-over to this replica. Polled while it is a caught-up target of a transition. */
    default boolean isReadyForCutOver() {
        return true;
    }

    /** Adds the fields that are particular to the store. */
    default void addToStatus(StoreReplicaStatus.Builder status) {}

    /** Returns the number of chunks that wait for a vector. */
    default long getPendingCount() {
        return 0;
    }

    /** Returns the log time of the oldest pending chunk, or {@link Long#MAX_VALUE}. Polled about once a second. */
    default long getOldestPendingLogTimeMillis() {
        return Long.MAX_VALUE;
    }

    /** Adds the workspaces with the most pending chunks to {@code report}. */
    default void addWorkspaceBacklogs(ReportBacklogRequest.Builder report) {}

    /**
     * Erases deleted and replaced content from live rows and from the store's own files. The replica has applied the
     * removals. When the result completes, on any thread, the runtime erases the obsolete rows of the database.
     * Calls can overlap.
     */
    default CompletableFuture<?> eraseRemovedContent() {
        return CompletableFuture.completedFuture(true);
    }

    /** Returns what a copy of the replica's files consists of. */
    default CheckpointSource getFiles(Database database) {
        return database;
    }

    /** Releases memory and stops background work. The runtime then closes the loop and the database. */
    default void close() {}
}
