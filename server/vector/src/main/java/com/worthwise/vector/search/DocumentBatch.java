package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of consecutive documents of one workspace, without their vectors, from one snapshot. */
final class DocumentBatch {
    private static final int MAX_DOCUMENT_BYTES = 1 << 20;

    /** Keys and values. */
    final List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();

    /** The keys of the provisional vectors of these documents. */
    final List<byte[]> provisionalKeys = new ArrayList<>();

    /** The key from which the next batch starts, or null at the end of the workspace. */
    final byte @Nullable [] nextKey;

    /** Above the keys of all rows of these documents. */
    final byte[] endKey;

    /**
     * The keys of the pending and rejected chunks. If such a chunk has returned to its document, a segment can still hold its
     * earlier vector. Any merge can drop that one, so the index must not have it.
     */
    private final Set<ByteBuffer> keysWithoutVector = new HashSet<>();

    /** Reads documents with about {@code maxChunkCount} chunks from {@code startKey} on. */
    DocumentBatch(DatabaseReader snapshot, ByteString workspaceKey, byte[] startKey, int maxChunkCount) {
        this(snapshot, workspaceKey, startKey, VectorTables.getPrefixEnd(workspaceKey), maxChunkCount);
    }

    /** The same for documents below {@code limitKey}, which must not lie between two rows of one document. */
    DocumentBatch(
            DatabaseReader snapshot, ByteString workspaceKey, byte[] startKey, byte[] limitKey, int maxChunkCount) {
        byte[] workspaceEndKey = VectorTables.getPrefixEnd(workspaceKey);
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.DOCUMENTS, startKey, limitKey)) {
            boolean hasRow = cursor.advance();
            for (int chunkCount = 0, sizeBytes = 0;
                    hasRow && chunkCount < maxChunkCount && sizeBytes < MAX_DOCUMENT_BYTES;
                    hasRow = cursor.advance()) {
                byte[] row = cursor.getValue();
                rows.add(Map.entry(cursor.getKey(), row));
                chunkCount += Math.max(1, new DocumentRow(row).getSlotCount());
                sizeBytes += row.length;
            }
            nextKey = hasRow ? cursor.getKey() : Arrays.equals(limitKey, workspaceEndKey) ? null : limitKey;
        }
        endKey = nextKey == null ? workspaceEndKey : nextKey;
        try (DatabaseReader.Cursor pending = snapshot.openCursor(VectorTables.PENDING, startKey, endKey);
                DatabaseReader.Cursor rejected = snapshot.openCursor(VectorTables.REJECTED, startKey, endKey);
                DatabaseReader.Cursor provisional = snapshot.openCursor(VectorTables.PROVISIONAL, startKey, endKey)) {
            while (pending.advance()) {
                ByteString documentKey = ByteString.copyFrom(pending.getKey());
                PendingDocument.decodeRow(documentKey, pending.getValue()).getChunks().stream()
                        .filter(chunk -> !chunk.isRetry())
                        .forEach(chunk -> keysWithoutVector.add(
                                ByteBuffer.wrap(VectorRows.createKey(documentKey, chunk.getHash()))));
            }
            while (rejected.advance()) {
                keysWithoutVector.add(ByteBuffer.wrap(rejected.getKey()));
            }
            while (provisional.advance()) {
                provisionalKeys.add(provisional.getKey());
            }
        }
    }

    /** Returns true if no chunk is pending or rejected. */
    boolean hasAllVectors() {
        return keysWithoutVector.isEmpty();
    }

    boolean hasVector(byte[] vectorKey) {
        return hasAllVectors() || !keysWithoutVector.contains(ByteBuffer.wrap(vectorKey));
    }
}
