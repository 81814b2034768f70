package com.worthwise.runtime.timing;

import java.time.Duration;

/**
 * How long an idempotent request waits for one peer before a second peer gets a copy. The delay is the smoothed latency
 * plus four mean deviations, as in TCP's retransmission timer (RFC 6298), within fixed bounds. Thread-safe.
 */
public final class HedgePolicy {
    /** Far lower than TCP's, because a node records thousands of latencies a second. */
    private static final double SAMPLE_WEIGHT = 1.0 / 128;

    private static final double MAX_SAMPLE_WEIGHT = 1.0 / 8;
    private static final double ADAPTATION_MILLIS = 5000;
    private static final int DEVIATION_COUNT = 4;

    private final long minDelayMillis;
    private final long maxDelayMillis;
    private double lastSampleMillis = Double.NEGATIVE_INFINITY;
    private double meanMillis;
    private double deviationMillis;
    private volatile long delayMillis;

    /** The delay is {@code minDelay} until latencies are recorded. */
    public HedgePolicy(Duration minDelay, Duration maxDelay) {
        minDelayMillis = minDelay.toMillis();
        maxDelayMillis = Math.max(minDelayMillis, maxDelay.toMillis());
        delayMillis = minDelayMillis;
    }

    /** Records a successful call. Leave out calls that wait on purpose, such as long polls. */
    public synchronized void recordLatency(long latencyMillis) {
        addSample(latencyMillis, SAMPLE_WEIGHT);
    }

    /**
     * Records a successful call of a kind that can be rare, such as those from one of 100 gateways to one partition. Its
     * weight grows with the time since the previous one, so the delay adapts in seconds at any rate.
     */
    public synchronized void recordCall(long sentMillis, long nowMillis) {
        double weight = (nowMillis - lastSampleMillis) / ADAPTATION_MILLIS;
        lastSampleMillis = (double) nowMillis;
        addSample(nowMillis - sentMillis, Math.clamp(weight, SAMPLE_WEIGHT, MAX_SAMPLE_WEIGHT));
    }

    private void addSample(long latencyMillis, double weight) {
        // The late responses of a peer that was paused would otherwise dominate the mean.
        double errorMillis = Math.min(latencyMillis, maxDelayMillis) - meanMillis;
        meanMillis += weight * errorMillis;
        deviationMillis += weight * (Math.abs(errorMillis) - deviationMillis);
        delayMillis =
                Math.clamp(Math.round(meanMillis + DEVIATION_COUNT * deviationMillis), minDelayMillis, maxDelayMillis);
    }

    public long getDelayMillis() {
        return delayMillis;
    }

    /** Returns the time until a request that was sent at {@code sentMillis} is due for a hedge, or zero. */
    public Duration getRemainingDelay(long sentMillis, long nowMillis) {
        return Duration.ofMillis(Math.max(0, sentMillis + delayMillis - nowMillis));
    }

    public boolean isDue(long sentMillis, long nowMillis) {
        return nowMillis - sentMillis >= delayMillis;
    }
}
