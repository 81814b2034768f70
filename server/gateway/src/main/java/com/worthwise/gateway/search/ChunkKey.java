package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;

/** Identifies a chunk within one search. */
record ChunkKey(ByteString documentKey, ByteString chunkHash) {
    static ChunkKey fromCandidate(Candidate candidate) {
        return new ChunkKey(candidate.getDocumentKey(), candidate.getChunkHash());
    }
}
