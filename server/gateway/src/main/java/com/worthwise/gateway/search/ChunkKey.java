package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.text.ChunkHash;
import org.jspecify.annotations.Nullable;

/** Identifies a chunk within one search. {@code handle} is the result of {@link #combineHandle}. */
record ChunkKey(long handle, ByteString documentKey, ByteString chunkHash) {
    static ChunkKey fromCandidate(Candidate candidate) {
        return new ChunkKey(computeHandle(candidate), candidate.getDocumentKey(), candidate.getChunkHash());
    }

    static long computeHandle(Candidate candidate) {
        return combineHandle(Keys.getDocumentHash(candidate.getDocumentKey()), getChunkTag(candidate));
    }

    /** The title of a document without chunks has an empty hash, and gets the tag 0. */
    static int getChunkTag(Candidate candidate) {
        ByteString chunkHash = candidate.getChunkHash();
        return chunkHash.isEmpty() ? 0 : ChunkHash.fromBytes(chunkHash).getTag();
    }

    /** Returns the handle by which a vector shard names a chunk, in 64 bits. */
    static long combineHandle(long documentHash, int chunkTag) {
        return documentHash + chunkTag;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ChunkKey key
                && handle == key.handle
                && chunkHash.equals(key.chunkHash)
                && documentKey.equals(key.documentKey);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(handle);
    }
}
