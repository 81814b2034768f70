package com.worthwise.gateway.document;

/**
 * The moving average of the time until a gateway's single writes are answered. It covers all partitions, because they
 * share the nodes that an import can saturate. Thread-safe.
 */
final class AckLatency {
    /** The limit for the 99th percentile. */
    static final long MAX_LATENCY_MILLIS = 250;

    private static final double MAX_MEAN_MILLIS = MAX_LATENCY_MILLIS / 2.0;

    private static final double SAMPLE_WEIGHT = 0.125;
    private static final long LIFETIME_MILLIS = 1000;

    private double meanMillis;
    private long expiryMillis = Long.MIN_VALUE;

    synchronized void recordAnswer(long enqueuedMillis, long nowMillis) {
        meanMillis += SAMPLE_WEIGHT * (nowMillis - enqueuedMillis - meanMillis);
        expiryMillis = nowMillis + LIFETIME_MILLIS;
    }

    synchronized boolean isHigh(long nowMillis) {
        return meanMillis > MAX_MEAN_MILLIS && nowMillis < expiryMillis;
    }
}
