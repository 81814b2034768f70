package com.worthwise.gateway.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the rate of one partition's large batches so that its searches stay fast. Not thread-safe.
 *
 * <p>A batch is acknowledged before the stores index and embed it, so its own latency does not show that they are saturated. The rate
 * therefore falls in each period in which the mean latency of the searches is too high. Their base latency is that without an import or
 * at the lowest rate, so searches that are slow for another reason hold an import back only for seconds.
 */
final class ImportPacer {
    /** A client could time out during a longer delay. */
    static final long MAX_DELAY_NANOS = 10_000_000_000L;

    /** A refused search counts with this latency, and no other with more. */
    static final long MAX_SAMPLE_NANOS = 1_000_000_000;

    /** Below the target of the searches' own limits, so that batches wait before searches do. */
    private static final double TARGET_NANOS = 60e6;

    private static final double BASE_TOLERANCE = 1.5;
    private static final long MIN_PERIOD_NANOS = 500_000_000;
    private static final long MAX_PERIOD_NANOS = 2_000_000_000;
    private static final int MIN_SAMPLE_COUNT = 8;

    /** About 1 MiB a second. No batch delays the next one by more than {@link #MAX_INTERVAL_NANOS} either. */
    private static final double MIN_COST_PER_SECOND = 33;

    private static final long MAX_INTERVAL_NANOS = 1_000_000_000;

    /** An import keeps this share of its highest rate, because noise in the latency would otherwise hold it near the lowest. */
    private static final double MIN_SHARE = 1.0 / 3;

    private static final double MIN_RATE_DECAY = 0.999;
    private static final double MIN_DECREASE = 0.6;

    /** The rate grows by this share for each second since the latest late period, so it approaches the capacity slowly. */
    private static final double GROWTH_PER_SECOND = 0.01;

    /** The time in which the stores work off the batches that were acknowledged earlier. */
    private static final long DRAIN_NANOS = 3_000_000_000L;

    /** Each workspace has the rate for itself, so that no batch waits behind another workspace's import. */
    private final Map<String, Long> nextStartNanosByWorkspaceId = new HashMap<>();

    private double maxCostPerSecond = Double.POSITIVE_INFINITY;
    private double minCostPerSecond = MIN_COST_PER_SECOND;
    private double recentCostPerSecond;
    private double baseNanos;
    private double previousMeanNanos;
    private long lastLateNanos;

    /** The end of the latest period with batches above the lowest rate. */
    private long importEndNanos;

    private long periodStartNanos;
    private long periodCost;
    private long latencySumNanos;
    private int sampleCount;

    ImportPacer(long nowNanos) {
        lastLateNanos = nowNanos;
        periodStartNanos = nowNanos;
        importEndNanos = nowNanos - DRAIN_NANOS;
    }

    /** Returns the delay of a batch in nanoseconds. Above {@link #MAX_DELAY_NANOS}, it has reserved nothing and must be refused. */
    long reserveStart(String workspaceId, int cost, long nowNanos) {
        advancePeriod(nowNanos);
        long delayNanos = Math.max(0, nextStartNanosByWorkspaceId.getOrDefault(workspaceId, nowNanos) - nowNanos);
        if (delayNanos <= MAX_DELAY_NANOS) {
            periodCost += cost;
            nextStartNanosByWorkspaceId.put(
                    workspaceId,
                    nowNanos + delayNanos + Math.min(MAX_INTERVAL_NANOS, (long) (1e9 * cost / maxCostPerSecond)));
        }
        return delayNanos;
    }

    /** {@code latencyNanos} includes the time in the queues. */
    void recordSample(long latencyNanos, long nowNanos) {
        advancePeriod(nowNanos);
        latencySumNanos += Math.min(MAX_SAMPLE_NANOS, latencyNanos);
        sampleCount++;
    }

    private void advancePeriod(long nowNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < (sampleCount < MIN_SAMPLE_COUNT ? MAX_PERIOD_NANOS : MIN_PERIOD_NANOS)) {
            return;
        }
        if (periodCost > 0 && maxCostPerSecond > minCostPerSecond) {
            importEndNanos = nowNanos;
        }
        double costPerSecond = 1e9 * (double) periodCost / (double) elapsedNanos;
        recentCostPerSecond += (costPerSecond - recentCostPerSecond) / 8;
        minCostPerSecond = Math.max(
                MIN_COST_PER_SECOND, Math.max(MIN_RATE_DECAY * minCostPerSecond, MIN_SHARE * recentCostPerSecond));
        double meanNanos = sampleCount < MIN_SAMPLE_COUNT ? baseNanos : (double) latencySumNanos / sampleCount;
        if (nowNanos - importEndNanos >= DRAIN_NANOS) {
            baseNanos += (meanNanos - baseNanos) / 2;
        } else if (meanNanos < baseNanos) {
            baseNanos += (meanNanos - baseNanos) / 8;
        }
        double ratio = Math.max(TARGET_NANOS, BASE_TOLERANCE * baseNanos) / Math.max(1, meanNanos);
        if (ratio >= 1) {
            maxCostPerSecond *= 1 + GROWTH_PER_SECOND * (double) (nowNanos - lastLateNanos) / 1e9;
        } else if (meanNanos > MIN_DECREASE * previousMeanNanos && recentCostPerSecond >= 1) {
            lastLateNanos = nowNanos;
            double usedRate = Math.min(maxCostPerSecond, 1.5 * Math.max(costPerSecond, recentCostPerSecond));
            maxCostPerSecond = Math.max(minCostPerSecond, usedRate * Math.max(MIN_DECREASE, Math.sqrt(ratio)));
        }
        nextStartNanosByWorkspaceId.values().removeIf(startNanos -> startNanos - nowNanos <= 0);
        previousMeanNanos = meanNanos;
        periodStartNanos = nowNanos;
        periodCost = 0;
        latencySumNanos = 0;
        sampleCount = 0;
    }
}
