package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The chunks of one replica that the embedder refuses in every form. They have no vector and limit no freshness. A few
 * at a time become pending again, and keep their rows until a vector is stored.
 *
 * <p>It belongs to the replica's loop, except for reading a workspace's count.
 */
public final class RejectedChunks {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(20);
    private static final int RETRY_BATCH_SIZE = 32;

    private final ReplicaHandle replica;
    private final Database database;
    private final PendingSet pendingSet;
    private final VectorMetrics metrics;
    private final Map<ByteString, Long> countsByWorkspace = new ConcurrentHashMap<>();
    private byte[] nextRetryKey = {};

    public RejectedChunks(ReplicaHandle replica, PendingSet pendingSet, VectorMetrics metrics) {
        this.replica = replica;
        this.database = replica.getDatabase();
        this.pendingSet = pendingSet;
        this.metrics = metrics;
    }

    public static boolean isRejected(DatabaseReader reader, ByteString documentKey, ChunkHash hash) {
        return reader.getValue(VectorTables.REJECTED, VectorRows.createKey(documentKey, hash)) != null;
    }

    /** Returns the hashes of the rejected chunks of the document with {@code documentKey}. */
    public static Set<ChunkHash> readHashes(DatabaseReader reader, ByteString documentKey) {
        Set<ChunkHash> hashes = new LinkedHashSet<>();
        try (DatabaseReader.Cursor cursor = VectorTables.openPrefixCursor(reader, VectorTables.REJECTED, documentKey)) {
            while (cursor.advance()) {
                hashes.add(VectorRows.getKeyHash(cursor.getKey()));
            }
        }
        return hashes;
    }

    /** Counts the stored rows and begins to retry them. */
    public void recoverState() {
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.REJECTED)) {
            while (cursor.advance()) {
                countChunks(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(cursor.getKey())), 1);
            }
        }
        replica.getLoop().scheduleRepeatedly(RETRY_INTERVAL, this::retryNextChunks);
    }

    /** Thread-safe. A chunk is counted before it stops limiting the freshness. */
    public long getCount(ByteString workspaceKey) {
        return countsByWorkspace.getOrDefault(workspaceKey, 0L);
    }

    public void addChunk(PendingChunk chunk, WriteBatch mutations) {
        if (!chunk.isRetry()) {
            mutations.put(
                    VectorTables.REJECTED,
                    VectorRows.createKey(chunk.getDocument().getKey(), chunk.getHash()),
                    new byte[0]);
            countChunks(chunk.getWorkspaceKey(), 1);
        }
    }

    /** Removes the retried ones among {@code storedChunks}. Their success suggests that others will succeed too. */
    public void removeStoredChunks(List<PendingChunk> storedChunks, WriteBatch mutations) {
        boolean anyRetried = false;
        for (PendingChunk chunk : storedChunks) {
            if (chunk.isRetry()) {
                removeChunk(chunk.getDocument().getKey(), chunk.getHash(), mutations);
                anyRetried = true;
            }
        }
        if (anyRetried) {
            replica.getLoop().execute(this::retryNextChunks);
        }
    }

    /** Removes the chunk with {@code hash} if it is rejected. */
    public void removeChunk(ByteString documentKey, ChunkHash hash, WriteBatch mutations) {
        if (!countsByWorkspace.isEmpty()
                && getCount(Keys.getWorkspaceKey(documentKey)) > 0
                && isRejected(database, documentKey, hash)) {
            mutations.delete(VectorTables.REJECTED, VectorRows.createKey(documentKey, hash));
            countChunks(Keys.getWorkspaceKey(documentKey), -1);
        }
    }

    /** Resets the count of a workspace whose rows the replica runtime deletes. */
    public void deleteWorkspace(ByteString workspaceKey) {
        countChunks(workspaceKey, -getCount(workspaceKey));
    }

    /** Removes this replica's chunks from the node's gauge. */
    public void close() {
        countsByWorkspace.values().forEach(count -> metrics.rejectedChunks.addAndGet(-count));
    }

    private void retryNextChunks() {
        if (countsByWorkspace.isEmpty()) {
            return;
        }
        Map<ByteString, List<ChunkHash>> hashesByDocument = new LinkedHashMap<>();
        try (DatabaseReader.Cursor cursor = database.openCursor(VectorTables.REJECTED, nextRetryKey, new byte[0])) {
            nextRetryKey = new byte[0];
            for (int count = 0; cursor.advance(); count++) {
                byte[] key = cursor.getKey();
                if (count == RETRY_BATCH_SIZE) {
                    nextRetryKey = key;
                    break;
                }
                hashesByDocument
                        .computeIfAbsent(
                                Keys.getDocumentKey(UnsafeByteOperations.unsafeWrap(key)), _ -> new ArrayList<>())
                        .add(VectorRows.getKeyHash(key));
            }
        }
        WriteBatch mutations = new WriteBatch();
        hashesByDocument.forEach((documentKey, hashes) -> {
            byte[] row = Objects.requireNonNull(database.getValue(VectorTables.DOCUMENTS, documentKey.toByteArray()));
            pendingSet.retryChunks(documentKey, new DocumentRow(row), hashes, mutations);
        });
        database.write(mutations);
        pendingSet.finishCommit();
    }

    private void countChunks(ByteString workspaceKey, long difference) {
        metrics.rejectedChunks.addAndGet(difference);
        long count = getCount(workspaceKey) + difference;
        if (count == 0) {
            countsByWorkspace.remove(workspaceKey);
        } else {
            countsByWorkspace.put(workspaceKey, count);
        }
    }
}
