package com.worthwise.gateway.document;

import com.worthwise.runtime.timing.BatchScale;
import java.time.Duration;

/**
 * Chooses the interval between a gateway's rounds of writes, so that spare CPU buys latency. It is the maximum linger divided by a
 * power of two: the shortest such value that is at least the share of the maximum that {@link BatchScale} gives, and 1.5 times the log's median
 * response time. The latter reveals the load of other nodes. Thread-safe.
 */
final class RoundInterval {
    private static final int MAX_HALVING_COUNT = 3;
    private static final double RESPONSE_TIME_FACTOR = 1.5;
    /** Each sample moves the estimate of the median by this factor, so that one pause of a node cannot lengthen the rounds. */
    private static final double MEDIAN_STEP = 1.02;

    private final long maxNanos;
    private final long minNanos;
    private double medianResponseNanos;
    private double cpuUtilization;

    RoundInterval(Duration maxLinger) {
        minNanos = Math.max(1, maxLinger.toNanos() >> MAX_HALVING_COUNT);
        maxNanos = minNanos << MAX_HALVING_COUNT;
    }

    /** Records the response time of a request with single writes. That of a bulk request depends on its size instead of the load. */
    synchronized void recordResponseTime(long elapsedNanos) {
        double factor = elapsedNanos > medianResponseNanos ? MEDIAN_STEP : 1 / MEDIAN_STEP;
        medianResponseNanos = Math.clamp(factor * medianResponseNanos, minNanos / 2.0, (double) maxNanos);
    }

    synchronized void setCpuUtilization(double cpuUtilization) {
        this.cpuUtilization = cpuUtilization;
    }

    synchronized long computeNanos() {
        double requiredNanos = Math.max(
                (double) (BatchScale.computeFactor(cpuUtilization) * maxNanos) / BatchScale.MAX_FACTOR,
                RESPONSE_TIME_FACTOR * medianResponseNanos);
        long intervalNanos = minNanos;
        while (intervalNanos < requiredNanos && intervalNanos < maxNanos) {
            intervalNanos *= 2;
        }
        return intervalNanos;
    }
}
