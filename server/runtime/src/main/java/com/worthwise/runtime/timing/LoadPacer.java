package com.worthwise.runtime.timing;

import java.time.Duration;

/**
 * Derives from a node's CPU utilization how long its threads may let work accumulate. A wake-up costs more than most tasks, so
 * a busy node trades latency for capacity. One thread records samples, and any thread may read the delay.
 */
public final class LoadPacer {
    public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    /** A node at half of its capacity stays below this utilization. */
    private static final double MIN_PACED_UTILIZATION = 0.45;

    private static final double FULLY_PACED_UTILIZATION = 0.6;

    /** The mean follows a change of the load within seconds, and ignores one garbage collection. */
    private static final double SAMPLE_WEIGHT = 0.125;

    /** Threads wake on multiples of the delay, which therefore has few distinct values. */
    private static final long STEP_NANOS = 1_000_000;

    private final int coreCount;
    private long sampleNanos;
    private long sampleCpuNanos = -1;
    private double utilization;
    private volatile long delayNanos;

    /** {@code coreCount} is the node's share of the machine, because the load of other processes gives it no work to batch. */
    public LoadPacer(int coreCount) {
        this.coreCount = coreCount;
    }

    /** {@code cpuNanos} is the CPU time that the process has used until the monotonic time {@code nowNanos}. */
    public void recordSample(long nowNanos, long cpuNanos, Duration maxDelay) {
        long maxDelayNanos = maxDelay.toNanos();
        if (sampleCpuNanos >= 0 && nowNanos > sampleNanos) {
            double sample = (double) (cpuNanos - sampleCpuNanos) / (nowNanos - sampleNanos) / coreCount;
            utilization += SAMPLE_WEIGHT * (Math.min(1, sample) - utilization);
            double share = (utilization - MIN_PACED_UTILIZATION) / (FULLY_PACED_UTILIZATION - MIN_PACED_UTILIZATION);
            delayNanos = Math.clamp(Math.round(share * maxDelayNanos / STEP_NANOS) * STEP_NANOS, 0, maxDelayNanos);
        }
        sampleNanos = nowNanos;
        sampleCpuNanos = cpuNanos;
    }

    public long getDelayNanos() {
        return delayNanos;
    }
}
