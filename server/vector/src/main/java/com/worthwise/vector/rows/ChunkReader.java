package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import java.util.List;

/**
 * Reads the full codes of one replica by handle. Thread-safe. A handle is a document hash and a chunk tag, which are
 * the same on every replica and never change. Rarely, several chunks share one.
 */
public interface ChunkReader {
    /** Returns the hash of the document ID in {@code key}, which starts with a document key. */
    static long getDocumentHash(ByteString key) {
        return key.substring(Keys.getWorkspaceKey(key).size())
                .asReadOnlyByteBuffer()
                .getLong();
    }

    static int getChunkTag(ChunkHash hash) {
        return (int) (hash.high() >>> Integer.SIZE);
    }

    /** Returns, in any order, the current chunks with the handles from {@code startIndex} up to {@code endIndex}. */
    List<StoredChunk> readChunks(
            ByteString workspaceKey, long[] documentHashes, int[] chunkTags, int startIndex, int endIndex);
}
