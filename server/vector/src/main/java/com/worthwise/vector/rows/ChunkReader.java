package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentList;
import com.worthwise.protocol.text.ChunkHash;
import java.util.List;

/**
 * Reads the full codes of one replica by handle. Thread-safe. A handle is a document hash and a chunk tag, which are
 * the same on every replica and never change. Rarely, several chunks share one.
 */
public interface ChunkReader {
    /** Returns the hash of the document ID in {@code key}, which starts with a document key. */
    static long getDocumentHash(ByteString key) {
        return DocumentList.getDocumentHash(key);
    }

    static int getChunkTag(ChunkHash hash) {
        return DocumentList.getChunkTag(hash);
    }

    /** Returns, in any order, the current chunks with the handles from {@code startIndex} up to {@code endIndex}. */
    List<StoredChunk> readChunks(
            ByteString workspaceKey, long[] documentHashes, int[] chunkTags, int startIndex, int endIndex);
}
