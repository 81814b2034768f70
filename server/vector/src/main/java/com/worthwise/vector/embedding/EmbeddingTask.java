package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.index.AdaptiveEncoder;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.FailureHistory;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.RetryQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One chunk that was submitted to the {@link EmbeddingScheduler}. The scheduler's lock guards the mutable fields, but
 * the input and the outcome of a task in flight belong to its call.
 */
final class EmbeddingTask {
    /** The replica that submitted a task. It is called on any thread, and must not block. */
    interface Client {
        /** Returns finished tasks: each has an {@link #outcome}, or was withdrawn during a call. */
        void returnTasks(List<EmbeddingTask> tasks);
    }

    /** The result of a task. */
    sealed interface Outcome {}

    /** {@code retryCause} is null for a final vector, and otherwise says why the vector is provisional. */
    record Embedded(ByteString code, @Nullable RetryCause retryCause) implements Outcome {}

    /** The chunk gets no vector from this task, and belongs in the retry queue. */
    record Failed(RetryCause cause) implements Outcome {}

    /** A retry was not attempted, so its row stays unchanged. */
    record Postponed() implements Outcome {}

    final Client client;
    final PendingChunk chunk;

    /** The chunk's row in the retry queue, or null if it has none. */
    final RetryQueue.@Nullable Entry retryEntry;

    boolean inFlight;
    boolean withdrawn;

    @Nullable
    Outcome outcome;

    /** The monotonic time before which the task must not be sent. */
    long resumeMillis = Long.MIN_VALUE;

    private final ChunkText source;
    private final boolean refined;
    private ChunkInput input = new ChunkInput(ByteString.EMPTY);

    /** Not null if the input may have been truncated, or was divided although neither a known limit nor a response named its length. */
    private @Nullable RetryCause provisionalCause;

    EmbeddingTask(
            Client client,
            PendingChunk chunk,
            ChunkText source,
            boolean refined,
            RetryQueue.@Nullable Entry retryEntry) {
        this.client = client;
        this.chunk = chunk;
        this.source = source;
        this.refined = refined;
        this.retryEntry = retryEntry;
    }

    /** Returns the cause to record for a chunk that keeps failing with {@code failure}. */
    static RetryCause classifyFailure(EmbeddingException failure) {
        return failure.getKind().dependsOnInput() && !failure.mayBeOverload()
                ? RetryCause.RETRY_CAUSE_REFUSED
                : RetryCause.RETRY_CAUSE_FAILED;
    }

    ByteString getWorkspaceKey() {
        return chunk.getWorkspaceKey();
    }

    ByteString getDocumentKey() {
        return chunk.getDocument().getKey();
    }

    /** Returns the whole text. The first call decompresses it. Thread-safe. */
    ByteString getText() {
        return source.decompressText();
    }

    boolean isFinished() {
        return outcome != null || withdrawn;
    }

    boolean hasFailed() {
        return chunk.failureHistory != null;
    }

    boolean crashesServer() {
        return chunk.failureHistory != null && chunk.failureHistory.crashesServer;
    }

    /** See {@link FailureHistory#maxBatchSize}. */
    int getMaxBatchSize() {
        return chunk.failureHistory == null ? 0 : chunk.failureHistory.maxBatchSize;
    }

    FailureHistory getOrCreateHistory(long nowMillis) {
        if (chunk.failureHistory == null) {
            chunk.failureHistory = new FailureHistory(nowMillis);
        }
        return chunk.failureHistory;
    }

    /** Makes the whole text the next input. */
    void resetInput() {
        input = new ChunkInput(getText());
        provisionalCause = null;
    }

    ByteString getNextInput() {
        return input.getNextPart();
    }

    boolean isDivided() {
        return input.isDivided();
    }

    /** Halves the next input until it is within the known input limit of {@code embedder}, and returns it. */
    ByteString fitNextInput(Embedder embedder) {
        boolean divisible = true;
        while (divisible && embedder.exceedsInputLimit(getNextInput())) {
            divisible = input.divideNextPart();
        }
        return getNextInput();
    }

    /** Halves the next input because of {@code failure}. Returns false if its length cannot be the cause. */
    boolean divideNextInput(EmbeddingException failure) {
        if (!failure.getKind().dependsOnInput() || !input.divideNextPart()) {
            return false;
        }
        if (!failure.namesLength()) {
            provisionalCause = classifyFailure(failure);
        }
        return true;
    }

    /** Records the {@code vector} of {@link #getNextInput}. */
    void recordVector(float[] vector, Embedder embedder, AdaptiveEncoder encoder) {
        if (provisionalCause == null && embedder.mayHaveTruncated(getNextInput())) {
            provisionalCause = RetryCause.RETRY_CAUSE_FAILED;
        }
        float[] chunkVector = input.addVector(vector);
        if (chunkVector != null) {
            byte[] code = refined ? encoder.encodeRefinedVector(chunkVector) : encoder.encodeVector(chunkVector);
            outcome = new Embedded(UnsafeByteOperations.unsafeWrap(code), provisionalCause);
        }
    }
}
