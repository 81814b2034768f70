package com.worthwise.vector.embedding;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.vector.pending.FailureHistory;
import java.util.Arrays;

/**
 * Decides when a chunk that fails alone is divided or moves to the retry queue. Either verdict can be wrong, and a retry then
 * reverses it. The rules only keep an outage or overload from emptying the backlog into that queue. The lock of the
 * {@link EmbeddingScheduler} guards it.
 *
 * <p>A failure counts only if its call began after a success. The counts restart, in a new generation, whenever the server shows
 * that it also fails for other reasons than the input.
 */
final class InputVerdicts {
    private static final int FIRST_VERDICT_FAILURE_COUNT = 5;

    /** This count applies once a generation has a verdict, which shows that the server fails consistently. */
    private static final int FURTHER_VERDICT_FAILURE_COUNT = 2;

    /** This count applies across generations, so that a server that always fails some calls cannot block a workspace for good. */
    private static final int MAX_SOLO_FAILURE_COUNT = 40;

    /** A long input waits for this time if the server has accepted only shorter calls, as an overloaded one does. */
    private static final long OVERLOAD_TIMEOUT_MILLIS = 90_000;

    private static final long OVERLOAD_BACKOFF_MILLIS = 2000;

    /** The server counts as overloaded for this long after a failure has turned out to be transient. */
    private static final long TRANSIENT_FAILURE_WINDOW_MILLIS = 10_000;

    /** No chunk waits for longer, even if the server stays overloaded. */
    private static final long MAX_OVERLOAD_WAIT_MILLIS = 1_800_000;

    /** If more chunks than this are failing, the long ones wait for the overload timeout. */
    private static final int MAX_PROMPT_VERDICT_COUNT = 32;

    private static final int SIZE_CLASS_BYTES = 128;
    private static final int MAX_SIZE_CLASS = 16;

    /** For each size class, the last time at which a call of at least that size succeeded. */
    private final long[] successMillisBySizeClass = new long[MAX_SIZE_CLASS + 1];

    private long generation = 1;
    private long lastVerdictGeneration;

    /** The last time at which an input succeeded that had failed alone before. */
    private long lastTransientFailureMillis = Long.MIN_VALUE;

    InputVerdicts() {
        Arrays.fill(successMillisBySizeClass, Long.MIN_VALUE);
    }

    /** Records a failure or an outage that no input explains. */
    void discardEvidence() {
        generation++;
    }

    void recordSuccess(EmbedderCall call, long nowMillis) {
        Arrays.fill(successMillisBySizeClass, 0, computeSizeClass(call.sizeBytes) + 1, nowMillis);
        for (EmbeddingTask task : call.tasks) {
            FailureHistory history = task.chunk.failureHistory;
            if (history != null && history.soloFailureCount > 0) {
                history.soloFailureCount = 0;
                lastTransientFailureMillis = nowMillis;
                discardEvidence();
            }
        }
    }

    /** Handles the {@code failure} of a {@code call} with one task. {@code suspectCount} is the number of other suspect tasks. */
    void recordSoloFailure(EmbedderCall call, EmbeddingException failure, int suspectCount, long nowMillis) {
        EmbeddingTask task = call.tasks.getFirst();
        FailureHistory history = task.getOrCreateHistory(nowMillis);
        boolean divisionDue = task.isDivided() || (failure.namesLength() && call.afterSuccess);
        if ((divisionDue && divideInput(task, history, failure)) || !call.afterSuccess || !countFailure(history)) {
            return;
        }
        if (failure.mayBeOverload() && isOverloadLikely(call, failure, history, suspectCount, nowMillis)) {
            task.resumeMillis = Math.max(task.resumeMillis, nowMillis + OVERLOAD_BACKOFF_MILLIS);
            return;
        }
        lastVerdictGeneration = generation;
        if (!divideInput(task, history, failure)) {
            task.outcome = new EmbeddingTask.Failed(EmbeddingTask.classifyFailure(failure));
        }
    }

    private boolean isOverloadLikely(
            EmbedderCall call, EmbeddingException failure, FailureHistory history, int suspectCount, long nowMillis) {
        long waitedMillis = nowMillis - history.firstFailureMillis;
        boolean failuresTransient = lastTransientFailureMillis > nowMillis - TRANSIENT_FAILURE_WINDOW_MILLIS;
        int sizeClass = computeSizeClass(call.sizeBytes);
        if (failure.isThrottling() && !failure.getKind().dependsOnInput()) {
            return true;
        }
        if (sizeClass == 0) {
            return failuresTransient && history.soloFailureCount < MAX_SOLO_FAILURE_COUNT / 2;
        }
        if (failuresTransient) {
            return waitedMillis < MAX_OVERLOAD_WAIT_MILLIS;
        }
        // A division keeps the chunk searchable, so only a rejection needs a successful call of the same size.
        boolean sizeIrrelevant =
                failure.getKind().dependsOnInput() || successMillisBySizeClass[sizeClass] >= history.firstFailureMillis;
        boolean prompt =
                sizeIrrelevant && (suspectCount <= MAX_PROMPT_VERDICT_COUNT || lastVerdictGeneration == generation);
        return !prompt && waitedMillis < OVERLOAD_TIMEOUT_MILLIS;
    }

    /** Returns true if the input has failed often enough for a verdict. */
    private boolean countFailure(FailureHistory history) {
        if (history.evidenceGeneration != generation) {
            history.evidenceGeneration = generation;
            history.consistentFailureCount = 0;
        }
        history.soloFailureCount++;
        history.consistentFailureCount++;
        int requiredCount =
                lastVerdictGeneration == generation ? FURTHER_VERDICT_FAILURE_COUNT : FIRST_VERDICT_FAILURE_COUNT;
        return history.consistentFailureCount >= requiredCount || history.soloFailureCount >= MAX_SOLO_FAILURE_COUNT;
    }

    private static boolean divideInput(EmbeddingTask task, FailureHistory history, EmbeddingException failure) {
        boolean divided = task.divideNextInput(failure);
        if (divided) {
            history.soloFailureCount = 0;
            history.consistentFailureCount = 0;
        }
        return divided;
    }

    private static int computeSizeClass(int sizeBytes) {
        return Math.min(MAX_SIZE_CLASS, sizeBytes / SIZE_CLASS_BYTES);
    }
}
