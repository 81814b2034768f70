package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import org.jspecify.annotations.Nullable;

/** Identifies a chunk within one search. */
record ChunkKey(ByteString documentKey, ByteString chunkHash) {
    static ChunkKey fromCandidate(Candidate candidate) {
        return new ChunkKey(candidate.getDocumentKey(), candidate.getChunkHash());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ChunkKey key && chunkHash.equals(key.chunkHash) && documentKey.equals(key.documentKey);
    }

    /** Both components contain hashes, so this reads 8 of their 100 bytes. The hash of a title's empty chunk has none. */
    @Override
    public int hashCode() {
        int documentHashStart = Keys.getWorkspaceKey(documentKey).size();
        int hash = 0;
        for (int index = 0; index < Integer.BYTES; index++) {
            hash = hash << Byte.SIZE
                    | ((documentKey.byteAt(documentHashStart + index)
                                    ^ (chunkHash.isEmpty() ? 0 : chunkHash.byteAt(index)))
                            & 0xFF);
        }
        return hash;
    }
}
