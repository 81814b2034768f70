package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.vector.message.PulledVector;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.PendingChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a replica's new vectors go. It is called on the replica's loop. */
public interface VectorSink {
    /** Stores the vector of each chunk that is still pending, discards the others, and returns the number stored. */
    int storeVectors(List<ChunkVector> vectors);

    /** Moves each chunk of {@code failures} that is still pending to the retry queue. */
    void storeFailures(List<ChunkFailure> failures);

    /** Returns true if the workspace is so large that the error of a plain code would reorder its nearest chunks. */
    boolean needsRefinedCodes(ByteString workspaceKey);

    /** The code of one chunk's vector, which is provisional unless {@code retryCause} is null. */
    record ChunkVector(
            PendingChunk chunk, ByteString code, @Nullable RetryCause retryCause, boolean pulled) {
        static ChunkVector fromPeer(PendingChunk chunk, PulledVector vector) {
            return new ChunkVector(
                    chunk, vector.getCode(), vector.hasRetryCause() ? vector.getRetryCause() : null, true);
        }
    }

    /** A chunk that got no new vector. {@code cause} is null for a retry that was not attempted. */
    record ChunkFailure(PendingChunk chunk, @Nullable RetryCause cause, boolean pulled) {}
}
