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
    private static final int MAX_CRASH_COUNT = 3;
    private static final long NEVER = Long.MAX_VALUE;

    final Client client;
    final PendingChunk chunk;

    boolean inFlight;
    boolean withdrawn;

    /** 0, or after a failure that an input may have caused: the most tasks, all of one workspace, in its next batch. */
    int isolationSize;

    /** How often the task still moves to the end of its queue, so that a trial starts with the least refused chunk. */
    int remainingSkipCount;

    /** The consecutive calls with this task that failed as they do in an outage, without throttling. */
    int ambiguousFailureCount;

    /** The failures of this task's probes. */
    int probeFailureCount;

    int paddedProbeFailureCount;

    /** True once a call with this task has got a retry delay other than a rate limit. */
    boolean throttled;

    /** When a padded probe first got a {@link EmbeddingException#isModelFailure model failure}. */
    long paddedProbeFailureMillis = NEVER;

    /** 0, or the size of the due control probe, which the embedder's length limit allows. Its success rules out overload. */
    int controlProbeBytes;

    /** True if the embedder works, and refuses the chunk in every form or crashes on it. */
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

    /** True if the input last got a {@link EmbeddingException#isModelFailure model failure}. That needs padded probes too. */
    private boolean modelFailed;

    private boolean inputFailedLast;

    /**
     * The probes of the input's size that must succeed before the next crash counts. Their number grows, so a server that fails after
     * a fixed number of calls does not pass.
     */
    private int remainingCrashProbeCount;

    EmbeddingTask(Client client, PendingChunk chunk, ChunkText source, boolean refined) {
        this.refined = refined;
        this.client = client;
        this.chunk = chunk;
        this.source = source;
        // A long outage withdraws every task, also the one that caused it.
        ambiguousFailureCount = chunk.failedCallCount;
        isolationSize = chunk.failedCallCount > 1 ? 1 : chunk.trialIsolationSize;
        remainingSkipCount = chunk.trialRefusalCount;
    }

    ByteString getWorkspaceKey() {
        return chunk.getWorkspaceKey();
    }

    /** Makes the whole text the next input. The first call decompresses it. */
    void resetInput() {
        input = new ChunkInput(source.decompressText());
        refusalCheck.resetOutcomes();
        remainingCrashProbeCount = 0;
        if (chunk.crashCount > 0) {
            isolationSize = 1;
            remainingCrashProbeCount = chunk.crashCount + 2;
            paddedProbeDue = !paddedProbeRefused && getNextInput().size() > MAX_UNPADDED_PROBE_BYTES;
        }
    }

    boolean isProbing() {
        return controlProbeBytes > 0 || remainingCrashProbeCount > 0 || refusalCheck.isProbeDue();
    }

    /** Returns true if a success of the next call would show that the size of a failed probe was not its cause. */
    boolean isRepeatingFailedSize() {
        return paddedProbeFailureMillis != NEVER
                && controlProbeBytes == 0
                && !paddedProbeRefused
                && !input.isDivided()
                && (paddedProbeDue || !isProbing());
    }

    /** Returns the size to pad the due probe to, or 0 for a short probe. */
    int getPaddedProbeBytes() {
        if (controlProbeBytes > 0) {
            return controlProbeBytes;
        }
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
        inputFailedLast = false;
        if (controlProbeBytes > 0) {
            controlProbeBytes = 0;
            paddedProbeRefused = true;
            return;
        }
        if (remainingCrashProbeCount > 0) {
            rejected = --remainingCrashProbeCount == 0 && chunk.crashCount >= MAX_CRASH_COUNT;
            return;
        }
        chunk.crashCount = 0;
        if (isProbing()) {
            if ((overloadPossible || modelFailed)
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

    /** Records that a call with only {@link #getNextInput} failed, possibly because of that input. */
    void recordInputFailure(EmbeddingException exception) {
        overloadPossible = !exception.getKind().dependsOnInput();
        modelFailed = exception.isModelFailure();
        paddedProbeDue = false;
        inputFailedLast = true;
        boolean refusedBefore = input.isDivided() || (chunk.isRetry() && !modelFailed);
        if (refusedBefore && !overloadPossible && input.divideNextPart()) {
            refusalCheck.resetOutcomes();
        } else if (chunk.isRetry()) {
            rejected = true;
        } else {
            refusalCheck.recordInputFailure(exception.getKind());
        }
    }

    /** {@code lengthLimitPossible} is true if the model may never accept a probe of that size. */
    void recordProbeFailure(boolean lengthLimitPossible) {
        controlProbeBytes = 0;
        if (paddedProbeDue) {
            paddedProbeFailureCount++;
            paddedProbeRefused |= lengthLimitPossible;
        } else {
            probeFailureCount++;
        }
        if (!inputFailedLast || !overloadPossible) {
            chunk.crashCount = 0;
            resetInput();
        }
        recordOutage();
    }

    /** Records that the server fails a short probe. That counts as a crash if the last call of this task had its input. */
    void recordOutage() {
        if (inputFailedLast && overloadPossible) {
            chunk.crashCount++;
            resetInput();
        }
        inputFailedLast = false;
    }
}
