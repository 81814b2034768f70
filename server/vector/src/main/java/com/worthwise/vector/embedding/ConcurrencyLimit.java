package com.worthwise.vector.embedding;

/**
 * Adapts the number of concurrent embedder calls to their latency. A saturated server queues calls in arrival order,
 * which would undo the scheduler's fairness, so the limit keeps that queue about a second long at most.
 */
final class ConcurrencyLimit {
    private static final int INITIAL_LIMIT = 4;
    private static final long TARGET_LATENCY_MILLIS = 1000;

    private final int maxLimit;
    private int limit;
    private long lastDecreaseMillis = Long.MIN_VALUE;

    /** The latency of the latest call that had no other of this node ahead of it, if that exceeded the target. */
    private long unloadedLatencyMillis;

    ConcurrencyLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        limit = Math.min(INITIAL_LIMIT, maxLimit);
    }

    int getLimit() {
        return limit;
    }

    /** Records a successful call that began with {@code concurrentCount} calls in flight, itself included. */
    void recordSuccess(long startMillis, long endMillis, int concurrentCount) {
        long latencyMillis = endMillis - startMillis;
        // A model that needs seconds for any batch still gains from concurrent calls, as long as they get no slower.
        unloadedLatencyMillis =
                limit == 1 && concurrentCount == 1 ? latencyMillis : Math.min(unloadedLatencyMillis, latencyMillis);
        if (latencyMillis > Math.max(TARGET_LATENCY_MILLIS, unloadedLatencyMillis * 5 / 4)) {
            recordOverload(startMillis, endMillis);
        } else if (concurrentCount >= limit
                || (latencyMillis < TARGET_LATENCY_MILLIS / 2 && 2 * concurrentCount >= limit)) {
            limit = Math.min(limit + 1, maxLimit);
        }
    }

    /** Halves the limit, once for all the calls that were in flight together. */
    void recordOverload(long startMillis, long endMillis) {
        if (startMillis >= lastDecreaseMillis) {
            limit = Math.max(1, limit / 2);
            lastDecreaseMillis = endMillis + 1;
        }
    }
}
