package com.worthwise.vector.embedding;

/**
 * Adapts the number of concurrent embedder calls, so that the server is busy and its queue is short. A saturated server
 * queues calls in arrival order, which would undo the scheduler's fairness.
 *
 * <p>One slow call says nothing about queueing, so the limit follows the mean latency of a window of calls. It aims at
 * the baseline, which is the mean without queueing, plus an allowed delay. To measure the baseline, it halves the limit
 * from time to time, for as long as that lowers the latency.
 */
final class ConcurrencyLimit {
    private static final int INITIAL_LIMIT = 4;

    /** Below this latency a queue is harmless, and the limit grows with every call. */
    private static final long FAST_LATENCY_MILLIS = 500;

    private static final double MIN_ALLOWED_DELAY_MILLIS = 900;
    private static final long MIN_OVERDUE_MILLIS = 1500;
    private static final int MIN_WINDOW_CALL_COUNT = 12;
    private static final int MIN_OVERLOADED_CALL_COUNT = 4;
    private static final int WINDOWS_PER_MEASUREMENT = 40;

    /** Halving the limit halves the latency of a saturated server, and leaves that of any other unchanged. */
    private static final double MAX_SATURATED_LATENCY_RATIO = 0.75;

    private final int maxLimit;
    private int limit;
    private long lastDecreaseMillis = Long.MIN_VALUE;

    private long windowStartMillis = Long.MIN_VALUE;
    private int windowCallCount;
    private long windowLatencySumMillis;
    private int windowMaxConcurrentCount;
    private double previousMeanMillis;

    /** It grows slowly, so that a few stalls do not become the norm. */
    private long overdueMillis = MIN_OVERDUE_MILLIS;

    private double baselineMillis = Double.POSITIVE_INFINITY;
    private int windowsUntilMeasurement;

    /** The limit before its last halving while the baseline is being measured, and otherwise 0. */
    private int limitBeforeHalving;

    ConcurrencyLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        limit = Math.min(INITIAL_LIMIT, maxLimit);
    }

    int getLimit() {
        return limit;
    }

    /** Returns the duration after which a call may be hanging. */
    long getOverdueMillis() {
        return overdueMillis;
    }

    /** Records a successful call that began with {@code concurrentCount} calls in flight, itself included. */
    void recordSuccess(long startMillis, long endMillis, int concurrentCount) {
        long latencyMillis = endMillis - startMillis;
        if (latencyMillis < FAST_LATENCY_MILLIS
                && previousMeanMillis < FAST_LATENCY_MILLIS
                && 2 * concurrentCount >= limit) {
            setLimit(limit + 1L);
        }
        if (startMillis < windowStartMillis) {
            return;
        }
        windowCallCount++;
        windowLatencySumMillis += latencyMillis;
        windowMaxConcurrentCount = Math.max(windowMaxConcurrentCount, concurrentCount);
        double meanMillis = (double) windowLatencySumMillis / windowCallCount;
        if (windowCallCount >= Math.max(MIN_WINDOW_CALL_COUNT, 2 * windowMaxConcurrentCount)
                || (windowCallCount >= MIN_OVERLOADED_CALL_COUNT && meanMillis > 2 * getTargetMillis())) {
            adaptLimit(meanMillis);
            previousMeanMillis = meanMillis;
            overdueMillis = Math.clamp((long) (2 * meanMillis), MIN_OVERDUE_MILLIS, overdueMillis * 3 / 2);
            startWindow(endMillis);
        }
    }

    /** Halves the limit, once for all the calls that were in flight together. */
    void recordOverload(long startMillis, long endMillis) {
        if (startMillis >= lastDecreaseMillis) {
            setLimit(limit / 2);
            limitBeforeHalving = 0;
            lastDecreaseMillis = endMillis + 1;
            startWindow(endMillis);
        }
    }

    private void adaptLimit(double meanMillis) {
        baselineMillis = windowMaxConcurrentCount == 1 ? meanMillis : Math.min(baselineMillis, meanMillis);
        if (limitBeforeHalving > 0) {
            if (limit > 1 && meanMillis < MAX_SATURATED_LATENCY_RATIO * previousMeanMillis) {
                halveForMeasurement();
            } else {
                baselineMillis = meanMillis;
                setLimit(limitBeforeHalving);
                limitBeforeHalving = 0;
            }
        } else if (meanMillis >= FAST_LATENCY_MILLIS) {
            if (--windowsUntilMeasurement < 0 && windowMaxConcurrentCount >= limit) {
                halveForMeasurement();
            } else {
                long scaledCount = Math.round(windowMaxConcurrentCount * Math.min(2, getTargetMillis() / meanMillis));
                setLimit(meanMillis > getTargetMillis() ? scaledCount : Math.max(limit, scaledCount));
            }
        }
    }

    private void halveForMeasurement() {
        windowsUntilMeasurement = WINDOWS_PER_MEASUREMENT;
        limitBeforeHalving = limit;
        setLimit(limit / 2);
    }

    private double getTargetMillis() {
        return baselineMillis + Math.max(MIN_ALLOWED_DELAY_MILLIS, baselineMillis / 2);
    }

    private void setLimit(long newLimit) {
        limit = Math.clamp(newLimit, 1, maxLimit);
    }

    private void startWindow(long nowMillis) {
        windowStartMillis = nowMillis;
        windowCallCount = 0;
        windowLatencySumMillis = 0;
        windowMaxConcurrentCount = 0;
    }
}
