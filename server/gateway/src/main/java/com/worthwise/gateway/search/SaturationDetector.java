package com.worthwise.gateway.search;

/**
 * Tells an embedder that queues its inputs from one that is merely slow: only the first has a latency that rises with the load. Not
 * thread-safe.
 */
final class SaturationDetector {
    private static final long JITTER_MILLIS = 100;
    private static final long MAX_BASE_AGE_MILLIS = 10_000;
    private static final long HOLD_MILLIS = 2000;

    /** A higher latency always counts as queueing, because the base latency follows a slow rise. */
    private static final long MAX_LATENCY_MILLIS = 1500;

    /** Fewer consecutive delayed calls count as jitter. */
    private static final int MIN_DELAYED_CALL_COUNT = 3;

    private int delayedCallCount;
    private long lastFastStartMillis = Long.MIN_VALUE;
    private long maxOvertakenLatencyMillis;
    private long overtakenExpiryMillis = Long.MIN_VALUE;
    private long baseLatencyMillis;
    private long baseExpiryMillis = Long.MIN_VALUE;
    private long saturationEndMillis = Long.MIN_VALUE;

    /** Records the latency of a call, and returns true if it shows queueing. {@code alone} means that no call ran at its start. */
    boolean recordLatency(long latencyMillis, boolean alone, long nowMillis) {
        if (alone || latencyMillis <= baseLatencyMillis || nowMillis >= baseExpiryMillis) {
            baseLatencyMillis = latencyMillis;
            baseExpiryMillis = nowMillis + MAX_BASE_AGE_MILLIS;
        }
        long startMillis = nowMillis - latencyMillis;
        if (nowMillis >= overtakenExpiryMillis) {
            maxOvertakenLatencyMillis = 0;
        }
        // A call that a later and fast one has overtaken did not wait in a queue, so its latency is the server's
        // jitter.
        if (startMillis < lastFastStartMillis && latencyMillis > maxOvertakenLatencyMillis) {
            maxOvertakenLatencyMillis = latencyMillis;
            overtakenExpiryMillis = nowMillis + MAX_BASE_AGE_MILLIS;
        }
        long fastMillis = baseLatencyMillis * 3 / 2 + JITTER_MILLIS;
        if (latencyMillis <= fastMillis) {
            lastFastStartMillis = Math.max(lastFastStartMillis, startMillis);
        }
        boolean delayed = latencyMillis > Math.max(fastMillis, maxOvertakenLatencyMillis + JITTER_MILLIS);
        delayedCallCount = delayed ? Math.min(delayedCallCount + 1, MIN_DELAYED_CALL_COUNT) : 0;
        return delayedCallCount == MIN_DELAYED_CALL_COUNT || latencyMillis > MAX_LATENCY_MILLIS;
    }

    /** Starts or extends the saturated state. */
    void recordSaturation(long nowMillis) {
        saturationEndMillis = nowMillis + HOLD_MILLIS;
    }

    boolean isSaturated(long nowMillis) {
        return nowMillis < saturationEndMillis;
    }
}
