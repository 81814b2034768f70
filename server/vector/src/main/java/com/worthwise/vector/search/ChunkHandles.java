package com.worthwise.vector.search;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A list of the handles of {@link ChunkReader}. */
record ChunkHandles(LongArrayList documentHashes, IntArrayList chunkTags) {
    ChunkHandles() {
        this(new LongArrayList(), new IntArrayList());
    }

    int getCount() {
        return chunkTags.size();
    }

    /** {@code key} must start with a document key. */
    void addChunk(byte[] key, ChunkHash hash) {
        documentHashes.add(ChunkReader.getDocumentHash(UnsafeByteOperations.unsafeWrap(key)));
        chunkTags.add(ChunkReader.getChunkTag(hash));
    }

    long hashHandle(int index) {
        return hashHandle(documentHashes.getLong(index), chunkTags.getInt(index));
    }

    static long hashHandle(long documentHash, int chunkTag) {
        return documentHash + chunkTag * 0x9E3779B97F4A7C15L;
    }
}
