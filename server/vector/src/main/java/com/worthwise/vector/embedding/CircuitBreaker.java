package com.worthwise.vector.embedding;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;

/**
 * Limits a node's calls to an embedding endpoint that fails. The lock of the {@link EmbeddingScheduler} guards it.
 *
 * <ul>
 *   <li>Closed becomes open after {@link #OPENING_FAILURE_COUNT} consecutive failures, or when the server asks for a pause.
 *   <li>Open becomes half-open when the pause has ended and one call starts.
 *   <li>Half-open becomes closed when a call succeeds, and open when one fails. If the call hangs, another one may start.
 * </ul>
 */
final class CircuitBreaker {
    private static final int OPENING_FAILURE_COUNT = 4;
    private static final RetryPolicy FAILURE_BACKOFF = RetryPolicy.ofMillis(50, 1000);
    private static final RetryPolicy THROTTLING_BACKOFF = RetryPolicy.ofMillis(50, 2000);

    private sealed interface State {}

    private record Closed() implements State {}

    private record Open(long untilMillis) implements State {}

    /** The call in flight counts as hanging from {@code overdueMillis} on. */
    private record HalfOpen(long overdueMillis) implements State {}

    private State state = new Closed();
    private int failureCount;
    private long lastCountedMillis = Long.MIN_VALUE;

    /** Returns the failures since the last success. Calls that were in flight together count once. */
    int getFailureCount() {
        return failureCount;
    }

    /** Returns the monotonic time from which a call may start. */
    long getResumeMillis() {
        return switch (state) {
            case Closed _ -> Long.MIN_VALUE;
            case Open open -> open.untilMillis;
            case HalfOpen halfOpen -> halfOpen.overdueMillis;
        };
    }

    boolean isClosed() {
        return state instanceof Closed;
    }

    /** Counts a failed {@code call} without changing the state. */
    void countFailure(EmbedderCall call, long nowMillis) {
        if (failureCount == 0 || call.startMillis >= lastCountedMillis) {
            failureCount++;
            lastCountedMillis = nowMillis;
        }
    }

    void recordStart(long overdueMillis) {
        if (!(state instanceof Closed)) {
            state = failureCount == 0 ? new Closed() : new HalfOpen(overdueMillis);
        }
    }

    /** The success of a call that was already in flight does not shorten a pause. */
    void recordSuccess() {
        failureCount = 0;
        if (state instanceof HalfOpen) {
            state = new Closed();
        }
    }

    /**
     * Returns true if the breaker is open afterwards. A failed server test is followed at once by a call with whole chunks, unless
     * the server asks for a pause. A restart seldom ends between the two, so a chunk that crashes the server seldom arrives first.
     */
    boolean recordFailure(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        countFailure(call, nowMillis);
        boolean pauseRequested = failure.isThrottling() || failure.isIndependentOfInput();
        if (!pauseRequested && state instanceof Closed && failureCount < OPENING_FAILURE_COUNT) {
            return false;
        }
        Duration pause;
        if (pauseRequested) {
            pause = THROTTLING_BACKOFF.getDelay(failureCount);
        } else if (call.purpose == EmbedderCall.Purpose.SERVER_TEST) {
            pause = Duration.ZERO;
        } else {
            pause = FAILURE_BACKOFF.getDelay(failureCount + 1L - OPENING_FAILURE_COUNT);
        }
        Duration requestedPause = failure.getRetryDelay();
        long untilMillis =
                nowMillis + Math.max(pause.toMillis(), requestedPause == null ? 0 : requestedPause.toMillis());
        state = new Open(state instanceof Open open ? Math.max(open.untilMillis, untilMillis) : untilMillis);
        return true;
    }
}
