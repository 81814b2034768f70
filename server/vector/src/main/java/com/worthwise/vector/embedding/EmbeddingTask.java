package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.RefusalCheck;
import com.worthwise.index.AdaptiveEncoder;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.PendingChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One chunk that was submitted to the {@link EmbeddingScheduler}. The scheduler's lock guards the mutable fields, but
 * the input and the result of a task in flight belong to its call.
 */
final class EmbeddingTask {
    /** The replica that submitted a task. It is called on any thread, and must not block. */
    interface Client {
        /** Returns finished tasks: each has a {@link #code}, is {@link #rejected}, or was withdrawn during a call. */
        void returnTasks(List<EmbeddingTask> tasks);
    }

    private static final int MAX_UNPADDED_PROBE_BYTES = 32;

    final Client client;
    final PendingChunk chunk;

    boolean inFlight;
    boolean withdrawn;

    /** 0, or after a failure that an input may have caused: the most tasks, all of one workspace, in its next batch. */
    int isolationSize;

    /** The consecutive calls with this task that failed as they do in an outage, without throttling. */
    int ambiguousFailureCount;

    /** The failures of this task's probes. */
    int probeFailureCount;

    /** True if the embedder works, and refuses the chunk in every form. */
    boolean rejected;

    @Nullable
    ByteString code;

    private final ChunkText source;
    private final boolean refined;
    private final RefusalCheck refusalCheck = new RefusalCheck();
    private ChunkInput input = new ChunkInput(ByteString.EMPTY);

    /**
     * True if the input last failed as it does under overload, when a server may still accept short texts. Such a failure never
     * divides the input, and only probes of the input's size confirm it. A short probe precedes those, to detect a crash.
     */
    private boolean overloadPossible;

    private boolean paddedProbeDue;
    private boolean paddedProbeRefused;

    EmbeddingTask(Client client, PendingChunk chunk, ChunkText source, boolean refined) {
        this.refined = refined;
        this.client = client;
        this.chunk = chunk;
        this.source = source;
    }

    ByteString getWorkspaceKey() {
        return chunk.getWorkspaceKey();
    }

    /** Makes the whole text the next input. The first call decompresses it. */
    void resetInput() {
        input = new ChunkInput(source.decompressText());
        refusalCheck.resetOutcomes();
    }

    boolean isProbing() {
        return refusalCheck.isProbeDue();
    }

    /** Returns the size to pad the due probe to, or 0 for a short probe. */
    int getPaddedProbeBytes() {
        return paddedProbeDue ? getNextInput().size() : 0;
    }

    boolean isFinished() {
        return code != null || rejected || withdrawn;
    }

    /** A probe is sent in its place while {@link #isProbing}. */
    ByteString getNextInput() {
        return input.getNextPart();
    }

    /** Records the {@code vector} of {@link #getNextInput}. */
    void recordVector(float[] vector, AdaptiveEncoder encoder) {
        if (isProbing()) {
            if (overloadPossible
                    && !paddedProbeDue
                    && !paddedProbeRefused
                    && getNextInput().size() > MAX_UNPADDED_PROBE_BYTES) {
                paddedProbeDue = true;
                return;
            }
            refusalCheck.recordProbeSuccess();
            if (refusalCheck.isRefusalConfirmed()) {
                refusalCheck.resetOutcomes();
                rejected = overloadPossible || !input.divideNextPart();
            }
            return;
        }
        refusalCheck.resetOutcomes();
        ambiguousFailureCount = 0;
        float[] chunkVector = input.addVector(vector);
        if (chunkVector != null) {
            code = UnsafeByteOperations.unsafeWrap(
                    refined ? encoder.encodeRefinedVector(chunkVector) : encoder.encodeVector(chunkVector));
        }
    }

    /** Records that a call with only {@link #getNextInput} or its probe failed, possibly because of the input. */
    void recordRefusal(EmbeddingException.Kind kind) {
        boolean refusedBefore = chunk.isRetry() || input.isDivided();
        if (isProbing()) {
            probeFailureCount += paddedProbeDue ? 0 : 1;
            paddedProbeRefused |= paddedProbeDue && kind.dependsOnInput();
            resetInput();
            return;
        }
        overloadPossible = !kind.dependsOnInput();
        paddedProbeDue = false;
        if (refusedBefore && !overloadPossible && input.divideNextPart()) {
            refusalCheck.resetOutcomes();
        } else if (chunk.isRetry()) {
            rejected = true;
        } else {
            refusalCheck.recordInputFailure(kind);
        }
    }
}
