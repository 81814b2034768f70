package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.TextDeltas;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies feed batches to one replica, on its loop, under the start-position, range and version guards. */
final class ChangeApplier {
    private final ReplicaDatabase database;
    private final KeyRange range;
    private final Store store;
    private final WorkspaceDeleter deleter;
    private final StoreMetrics metrics;
    private long appliedChangeCount;

    /** The last change of one document in a batch, and the first one. */
    private record ChangeSpan(Change first, Change last) {
        /** A change can omit the text that it keeps, and then takes it from the change that it replaces. */
        ChangeSpan appendChange(Change next) {
            return new ChangeSpan(first, TextDeltas.inheritText(next, last));
        }
    }

    ChangeApplier(
            ReplicaDatabase database, KeyRange range, Store store, WorkspaceDeleter deleter, StoreMetrics metrics) {
        this.database = database;
        this.range = range;
        this.store = store;
        this.deleter = deleter;
        this.metrics = metrics;
    }

    long getAppliedChangeCount() {
        return appliedChangeCount;
    }

    /**
     * Applies {@code batch} atomically, or has no effect unless it starts at the applied version and has this range.
     */
    void applyBatch(FetchChangesResponse batch) {
        ReplicaCheckpoint previous = database.getCheckpoint();
        if (batch.getAfterVersion() != previous.getAppliedVersion()
                || batch.getThroughVersion() < batch.getAfterVersion()
                || !batch.getRange().equals(range)) {
            metrics.fencedBatches.increment();
            return;
        }
        ReplicaCheckpoint.Builder next = advanceCheckpoint(previous, batch);
        if (batch.getChangesCount() == 0) {
            database.updateCheckpoint(next.build());
            return;
        }
        Map<ByteString, Long> deletionVersions = new LinkedHashMap<>();
        // Behind the barrier, an earlier batch may have omitted the version that a change of this one replaces.
        boolean catchingUp = batch.getMayHaveSkipped() || previous.getAppliedVersion() < previous.getBarrierVersion();
        List<DocumentChange> changes =
                selectChanges(collapseChanges(batch, deletionVersions), deletionVersions, catchingUp);
        List<ByteString> deletedWorkspaceKeys = List.copyOf(deletionVersions.keySet());
        WriteBatch mutations = new WriteBatch();
        Runnable afterDeletion = deleter.deleteWorkspaces(deletedWorkspaceKeys, mutations, next);
        next.setChunkCount(next.getChunkCount() + countAddedChunks(changes));
        Runnable onCommit = store.applyChanges(
                new ChangeBatch(deletedWorkspaceKeys, changes, previous.getFreshness(), catchingUp), mutations);
        database.commitBatch(mutations, next.build(), onCommit);
        afterDeletion.run();
        int changeCount = changes.size() + deletedWorkspaceKeys.size();
        appliedChangeCount += changeCount;
        metrics.appliedChanges.increment(changeCount);
        metrics.appliedBatches.increment();
    }

    static ReplicaCheckpoint.Builder advanceCheckpoint(ReplicaCheckpoint previous, FetchChangesResponse batch) {
        ReplicaCheckpoint.Builder next = previous.toBuilder().setAppliedVersion(batch.getThroughVersion());
        if (batch.getMayHaveSkipped()) {
            next.setBarrierVersion(Math.max(previous.getBarrierVersion(), batch.getSourceAppliedVersion()));
        }
        if (next.getAppliedVersion() >= next.getBarrierVersion()) {
            next.setCompleteVersion(next.getAppliedVersion());
            next.setFreshness(Freshness.newBuilder()
                    .setVersion(next.getAppliedVersion())
                    .setLogTimeMillis(
                            Math.max(previous.getFreshness().getLogTimeMillis(), batch.getThroughLogTimeMillis())));
        }
        return next;
    }

    /** Returns one span for each document in the order of their last changes, and fills {@code deletionVersions}. */
    private Collection<ChangeSpan> collapseChanges(FetchChangesResponse batch, Map<ByteString, Long> deletionVersions) {
        Map<ByteString, ChangeSpan> spans = LinkedHashMap.newLinkedHashMap(batch.getChangesCount());
        for (Change change : batch.getChangesList()) {
            boolean workspaceDeletion = change.getKind() == Change.Kind.WORKSPACE_DELETION;
            if (workspaceDeletion
                    ? !KeyRanges.isOverlapping(range, Keys.getPrefixRange(change.getKey()))
                    : !KeyRanges.containsKey(range, change.getKey())) {
                throw new IllegalStateException("the feed sent key " + KeyRanges.formatKey(change.getKey())
                        + " for range " + KeyRanges.formatRange(range));
            }
            if (workspaceDeletion) {
                deletionVersions.put(change.getKey(), change.getVersion());
            } else {
                ChangeSpan earlier = spans.remove(change.getKey());
                spans.put(
                        change.getKey(),
                        earlier == null ? new ChangeSpan(change, change) : earlier.appendChange(change));
            }
        }
        return spans.values();
    }

    /** Returns the changes that are newer than the stored rows and than a deletion. It reads the rows that it needs with one call. */
    private List<DocumentChange> selectChanges(
            Collection<ChangeSpan> spans, Map<ByteString, Long> deletionVersions, boolean catchingUp) {
        List<byte[]> readKeys = new ArrayList<>();
        BitSet readIndexes = new BitSet();
        int index = 0;
        for (ChangeSpan span : spans) {
            if (catchingUp || !describesStoredRow(span.first()) || store.needsPreviousRow(span.first())) {
                readKeys.add(span.last().getKey().toByteArray());
                readIndexes.set(index);
            }
            index++;
        }
        metrics.previousRowReads.increment(readKeys.size());
        List<byte @Nullable []> rows = readKeys.isEmpty()
                ? List.of()
                : database.getDatabase().getValues(database.getDocumentTable(), readKeys);
        List<DocumentChange> changes = new ArrayList<>(spans.size());
        int spanIndex = 0;
        int rowIndex = 0;
        for (ChangeSpan span : spans) {
            Change change = span.last();
            boolean read = readIndexes.get(spanIndex++);
            byte[] row = read ? rows.get(rowIndex++) : null;
            PreviousDocument previous = read ? null : span.first().getPrevious();
            Long deletionVersion =
                    deletionVersions.isEmpty() ? null : deletionVersions.get(Keys.getWorkspaceKey(change.getKey()));
            if (deletionVersion != null) {
                if (change.getVersion() <= deletionVersion) {
                    continue;
                }
                row = null;
                previous = null;
            }
            DocumentChange selected = new DocumentChange(
                    change,
                    change.getKey().toByteArray(),
                    row,
                    previous,
                    span.first().getVersion(),
                    span.first().getLogTimeMillis());
            if (row != null && change.getVersion() <= DocumentRows.getVersion(row)) {
                metrics.fencedChanges.increment();
            } else if (selected.replacesDocument() || !selected.isTombstone()) {
                changes.add(selected);
            }
        }
        return changes;
    }

    /** At or above the barrier, the rows are those of the log at the applied version, which {@code first} must directly follow. */
    private boolean describesStoredRow(Change first) {
        long appliedVersion = database.getCheckpoint().getAppliedVersion();
        return first.hasPrevious()
                && first.getPrevious().getVersion() <= appliedVersion
                && first.getPrevious().getTombstoneVersion() <= appliedVersion
                && appliedVersion < first.getVersion();
    }

    private static long countAddedChunks(List<DocumentChange> changes) {
        long addedCount = 0;
        for (DocumentChange change : changes) {
            addedCount +=
                    ChunkList.countChunks(change.change().getHeader().getChunkList()) - change.getPreviousChunkCount();
        }
        return addedCount;
    }
}
