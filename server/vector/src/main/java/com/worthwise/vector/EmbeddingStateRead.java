package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.EmbeddingState;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the chunks of one document that have no vector. It takes no snapshot, so a chunk that changes meanwhile counts as pending. */
record EmbeddingStateRead(ByteString documentKey) implements ReadOperation<VectorStore, EmbeddingState> {
    @Override
    public ByteString getFirstKey() {
        return documentKey;
    }

    @Override
    public boolean isWithinRange(KeyRange range) {
        return KeyRanges.containsKey(range, documentKey);
    }

    @Override
    public ReadCost estimateCost(VectorStore store) {
        return ReadCost.SHORT_SCAN;
    }

    @Override
    public EmbeddingState readRows(VectorStore store, Freshness freshness) {
        DatabaseReader database = store.getDatabaseReader();
        EmbeddingState.Builder state = EmbeddingState.newBuilder()
                .setFreshness(store.limitFreshness(Keys.getWorkspaceKey(documentKey), freshness));
        byte[] rowBytes = database.getValue(VectorTables.DOCUMENTS, documentKey.toByteArray());
        if (rowBytes == null) {
            return state.build();
        }
        DocumentRow row = new DocumentRow(rowBytes);
        Set<ChunkHash> rejectedHashes = RetryQueue.readHashes(database, VectorTables.REJECTED, documentKey);
        Set<ChunkHash> queuedHashes = readQueuedHashes(database);
        queuedHashes.retainAll(new HashSet<>(row.listHashes()));
        queuedHashes.removeAll(rejectedHashes);
        List<byte[]> vectorKeys = row.listHashes().stream()
                .filter(hash -> !rejectedHashes.contains(hash) && !queuedHashes.contains(hash))
                .map(hash -> VectorRows.createKey(documentKey, hash))
                .toList();
        long pendingCount = database.getValues(VectorTables.VECTORS, vectorKeys).stream()
                .filter(Objects::isNull)
                .count();
        return state.setVersion(row.getVersion())
                .setPendingChunkCount(queuedHashes.size() + (int) pendingCount)
                .setRejectedChunkCount(rejectedHashes.size())
                .build();
    }

    /** A segment can still have a vector of such a chunk from before a deletion, but no index has it. */
    private Set<ChunkHash> readQueuedHashes(DatabaseReader database) {
        byte[] pendingRow = database.getValue(VectorTables.PENDING, documentKey.toByteArray());
        return pendingRow == null
                ? new HashSet<>()
                : PendingDocument.decodeRow(documentKey, pendingRow).getChunks().stream()
                        .filter(chunk -> !chunk.isRetry())
                        .map(PendingChunk::getHash)
                        .collect(Collectors.toCollection(HashSet::new));
    }
}
