package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads full codes from the rows of {@code database}. */
public record RowChunkReader(Database database) implements ChunkReader {
    @Override
    public List<StoredChunk> readChunks(
            ByteString workspaceKey, long[] documentHashes, int[] chunkTags, int startIndex, int endIndex) {
        List<StoredChunk> chunks = new ArrayList<>();
        try (Database.Snapshot snapshot = database.createPrefixSnapshot(workspaceKey.toByteArray())) {
            for (int index = startIndex; index < endIndex; index++) {
                ByteString prefix = workspaceKey.concat(
                        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, documentHashes[index])));
                try (DatabaseReader.Cursor cursor =
                        VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, prefix)) {
                    while (cursor.advance()) {
                        byte[] value = cursor.getValue();
                        if (ChunkReader.getChunkTag(VectorRows.getHash(value)) == chunkTags[index]) {
                            ByteString key = VectorRows.getDocumentKey(cursor.getKey());
                            byte[] row = Objects.requireNonNull(
                                    snapshot.getValue(VectorTables.DOCUMENTS, key.toByteArray()));
                            chunks.add(new StoredChunk(
                                    key,
                                    new DocumentRow(row).getVersion(),
                                    VectorRows.getHash(value),
                                    VectorRows.getCode(value).toByteArray()));
                        }
                    }
                }
            }
        }
        return chunks;
    }
}
