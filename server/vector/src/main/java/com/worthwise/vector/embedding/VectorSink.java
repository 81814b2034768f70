package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.vector.pending.PendingChunk;
import java.util.List;

/** Where a replica's new vectors go. It is called on the replica's loop. */
public interface VectorSink {
    /** Stores the vector of each chunk that is still pending, discards the others, and returns the number stored. */
    int storeVectors(List<ChunkVector> vectors);

    /** Records that each of {@code chunks} that is still pending cannot be embedded. */
    void rejectChunks(List<PendingChunk> chunks);

    /** Returns true if the workspace is so large that the error of a plain code would reorder its nearest chunks. */
    boolean needsRefinedCodes(ByteString workspaceKey);

    /** The code of one chunk's vector. */
    record ChunkVector(PendingChunk chunk, ByteString code) {}
}
