package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.StagedComputation;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of consecutive documents of one workspace, from one snapshot. Its tasks encode the vectors. */
final class IndexBatch implements StagedComputation {
    private static final int VECTORS_PER_TASK = 256;
    private static final int MAX_DOCUMENT_BYTES = 4 << 20;

    final List<Map.Entry<byte[], byte[]>> documents = new ArrayList<>();
    final List<Map.Entry<byte[], byte[]>> vectors = new ArrayList<>();

    /** The keys of the provisional ones among {@link #vectors}. */
    final List<byte[]> provisionalKeys = new ArrayList<>();

    /** One for each of {@link #vectors}, after the tasks have run. */
    final EncodedEntry[] entries;

    /** The key of the first document after the batch, or null at the end of the workspace. */
    final byte @Nullable [] nextKey;

    private final Codebook codebook;
    private int[] assignments = {};
    private boolean tasksCreated;

    /** Reads documents with about {@code maxChunkCount} chunks from {@code startKey} on. */
    IndexBatch(
            DatabaseReader snapshot, ByteString workspaceKey, byte[] startKey, int maxChunkCount, Codebook codebook) {
        this.codebook = codebook;
        byte[] endKey = VectorTables.getPrefixEnd(workspaceKey);
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.DOCUMENTS, startKey, endKey)) {
            boolean hasRow = cursor.advance();
            for (int chunkCount = 0, sizeBytes = 0;
                    hasRow && chunkCount < maxChunkCount && sizeBytes < MAX_DOCUMENT_BYTES;
                    hasRow = cursor.advance()) {
                byte[] row = cursor.getValue();
                documents.add(Map.entry(cursor.getKey(), row));
                chunkCount += Math.max(1, new DocumentRow(row).getSlotCount());
                sizeBytes += row.length;
            }
            nextKey = hasRow ? cursor.getKey() : null;
        }
        byte[] batchEndKey = nextKey == null ? endKey : nextKey;
        Set<ByteBuffer> excludedKeys = listKeysWithoutStoredVector(snapshot, startKey, batchEndKey);
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.VECTORS, startKey, batchEndKey)) {
            while (cursor.advance()) {
                if (excludedKeys.isEmpty() || !excludedKeys.contains(ByteBuffer.wrap(cursor.getKey()))) {
                    vectors.add(Map.entry(cursor.getKey(), cursor.getValue()));
                }
            }
        }
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.PROVISIONAL, startKey, batchEndKey)) {
            while (cursor.advance()) {
                provisionalKeys.add(cursor.getKey());
            }
        }
        entries = new EncodedEntry[vectors.size()];
    }

    /**
     * Returns the keys of the pending and rejected chunks. If such a chunk has returned to its document, a segment can still
     * hold its earlier vector. Any merge can drop that one, so the index must not have it.
     */
    private static Set<ByteBuffer> listKeysWithoutStoredVector(
            DatabaseReader snapshot, byte[] startKey, byte[] endKey) {
        Set<ByteBuffer> keys = new HashSet<>();
        try (DatabaseReader.Cursor pending = snapshot.openCursor(VectorTables.PENDING, startKey, endKey);
                DatabaseReader.Cursor rejected = snapshot.openCursor(VectorTables.REJECTED, startKey, endKey)) {
            while (pending.advance()) {
                ByteString documentKey = ByteString.copyFrom(pending.getKey());
                PendingDocument.decodeRow(documentKey, pending.getValue()).getChunks().stream()
                        .filter(chunk -> !chunk.isRetry())
                        .forEach(
                                chunk -> keys.add(ByteBuffer.wrap(VectorRows.createKey(documentKey, chunk.getHash()))));
            }
            while (rejected.advance()) {
                keys.add(ByteBuffer.wrap(rejected.getKey()));
            }
        }
        return keys;
    }

    @Override
    public List<Runnable> createNextTasks() {
        int count = tasksCreated ? 0 : entries.length;
        tasksCreated = true;
        return StagedComputation.divideRange(count, VECTORS_PER_TASK, index -> entries[index] = encodeVector(index));
    }

    ChunkHandles listHandles() {
        ChunkHandles handles = new ChunkHandles();
        vectors.forEach(vector -> handles.addChunk(vector.getKey(), VectorRows.getKeyHash(vector.getKey())));
        return handles;
    }

    /** Takes the result of an {@link AssignmentSource}, before the tasks are created. */
    void setAssignments(int[] knownAssignments) {
        assignments = knownAssignments;
        ChunkHandles handles = listHandles();
        Long2IntOpenHashMap firstIndexesByHandle = new Long2IntOpenHashMap(assignments.length);
        firstIndexesByHandle.defaultReturnValue(-1);
        for (int index = 0; index < assignments.length; index++) {
            int firstIndex = firstIndexesByHandle.putIfAbsent(handles.hashHandle(index), index);
            if (firstIndex >= 0) {
                // The source cannot tell apart the chunks that share a handle.
                assignments[firstIndex] = CodeIndex.NO_ASSIGNMENT;
                assignments[index] = CodeIndex.NO_ASSIGNMENT;
            }
        }
    }

    long countUnassignedVectors() {
        return entries.length
                - Arrays.stream(assignments).filter(codebook::isValidAssignment).count();
    }

    private EncodedEntry encodeVector(int index) {
        byte[] value = vectors.get(index).getValue();
        return index < assignments.length && codebook.isValidAssignment(assignments[index])
                ? codebook.encodeEntry(value, VectorRows.CODE_OFFSET, assignments[index])
                : codebook.encodeEntry(value, VectorRows.CODE_OFFSET);
    }
}
