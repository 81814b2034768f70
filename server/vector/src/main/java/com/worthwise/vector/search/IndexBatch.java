package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.StagedComputation;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of consecutive documents of one workspace, from one snapshot. Its tasks encode the vectors. */
final class IndexBatch implements StagedComputation {
    private static final int VECTORS_PER_TASK = 256;

    final DocumentBatch documents;
    final List<Map.Entry<byte[], byte[]>> vectors = new ArrayList<>();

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
        documents = new DocumentBatch(snapshot, workspaceKey, startKey, maxChunkCount);
        nextKey = documents.nextKey;
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.VECTORS, startKey, documents.endKey)) {
            while (cursor.advance()) {
                byte[] key = cursor.getKey();
                if (documents.hasVector(key)) {
                    vectors.add(Map.entry(key, cursor.getValue()));
                }
            }
        }
        entries = new EncodedEntry[vectors.size()];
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
