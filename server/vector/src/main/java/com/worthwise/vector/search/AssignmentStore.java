package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.CodeIndex;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored assignments of one workspace's chunks by one codebook. An assignment depends only on a chunk's vector, so
 * blocks of any age are valid, and an interrupted pass leaves old blocks beside new ones.
 */
record AssignmentStore(ReplicaHandle replica, ByteString workspaceKey, CodebookVersion version)
        implements AssignmentSource {
    private static final int CHUNKS_PER_BLOCK = 4096;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    @Override
    public CompletableFuture<int[]> findAssignments(ChunkHandles handles) {
        Long2IntOpenHashMap assignmentsByHash = new Long2IntOpenHashMap(2 * CHUNKS_PER_BLOCK);
        assignmentsByHash.defaultReturnValue(CodeIndex.NO_ASSIGNMENT);
        byte[] lastKey = createKey(handles, handles.getCount() - 1);
        try (DatabaseReader.Cursor cursor = replica.getDatabase()
                .openCursor(
                        VectorTables.MODEL, createKey(handles, 0), IndexRows.ASSIGNMENTS.createEndKey(workspaceKey))) {
            while (cursor.advance()) {
                ByteBuffer block = ByteBuffer.wrap(cursor.getValue());
                if (block.getLong() == version.fingerprint()) {
                    while (block.hasRemaining()) {
                        assignmentsByHash.put(block.getLong(), block.getInt());
                    }
                }
                if (Arrays.compareUnsigned(cursor.getKey(), lastKey) >= 0) {
                    break;
                }
            }
        }
        return CompletableFuture.completedFuture(IntStream.range(0, handles.getCount())
                .map(index -> assignmentsByHash.get(handles.hashHandle(index)))
                .toArray());
    }

    /** Replaces the blocks in the background. {@code isCancelled} runs before each write, and both callbacks on the loop. */
    void saveAssignments(WorkspaceIndex index, BooleanSupplier isCancelled, Runnable onEnd) {
        saveBlock(
                index,
                workspaceKey.toByteArray(),
                IndexRows.ASSIGNMENTS.createKey(workspaceKey, 0),
                isCancelled,
                onEnd);
    }

    private void saveBlock(
            WorkspaceIndex index,
            byte[] documentKey,
            byte[] firstReplacedKey,
            BooleanSupplier isCancelled,
            Runnable onEnd) {
        replica.runInBackground(() -> {
            ChunkHandles handles = new ChunkHandles();
            byte[] nextDocumentKey = readHandles(documentKey, handles);
            index.applyQueue();
            int[] assignments = index.findAssignments(version.codebook(), handles);
            if (assignments.length == 0) {
                replica.getLoop().execute(onEnd);
                return;
            }
            byte[] key = createKey(handles, assignments.length - 1);
            WriteBatch batch = new WriteBatch();
            try (DatabaseReader.Cursor cursor =
                    replica.getDatabase().openCursor(VectorTables.MODEL, firstReplacedKey, key)) {
                while (cursor.advance()) {
                    batch.delete(VectorTables.MODEL, cursor.getKey());
                }
            }
            batch.put(VectorTables.MODEL, key, encodeBlock(handles, assignments));
            replica.getLoop().execute(() -> {
                boolean cancelled = isCancelled.getAsBoolean();
                if (!cancelled) {
                    replica.getDatabase().write(batch);
                }
                if (cancelled || nextDocumentKey == null) {
                    onEnd.run();
                } else {
                    saveBlock(index, nextDocumentKey, Arrays.copyOf(key, key.length + 1), isCancelled, onEnd);
                }
            });
        });
    }

    /** Adds the chunks of one block from {@code startKey} on. Returns the next document's key, or null at the end. */
    private byte @Nullable [] readHandles(byte[] startKey, ChunkHandles handles) {
        try (DatabaseReader.Cursor cursor = replica.getDatabase()
                .openCursor(VectorTables.DOCUMENTS, startKey, VectorTables.getPrefixEnd(workspaceKey))) {
            while (cursor.advance()) {
                byte[] key = cursor.getKey();
                if (handles.getCount() >= CHUNKS_PER_BLOCK) {
                    return key;
                }
                for (ChunkHash hash : new DocumentRow(cursor.getValue()).listHashes()) {
                    handles.addChunk(key, hash);
                }
            }
        }
        return null;
    }

    private byte[] encodeBlock(ChunkHandles handles, int[] assignments) {
        ByteBuffer block = ByteBuffer.allocate(Long.BYTES + assignments.length * ENTRY_BYTES);
        block.putLong(version.fingerprint());
        for (int index = 0; index < assignments.length; index++) {
            block.putLong(handles.hashHandle(index)).putInt(assignments[index]);
        }
        return block.array();
    }

    private byte[] createKey(ChunkHandles handles, int index) {
        return IndexRows.ASSIGNMENTS.createKey(
                workspaceKey, handles.documentHashes().getLong(index));
    }
}
