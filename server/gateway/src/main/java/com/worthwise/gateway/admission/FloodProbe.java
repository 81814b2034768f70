package com.worthwise.gateway.admission;

import com.worthwise.routing.tenant.ContentionMonitor;

/**
 * Finds out whether a throttled flow can be served in full, when the throttling does not help the other workspaces. Not thread-safe.
 *
 * <p>A slow node or a cold start delays them whatever the window is. So a probe enlarges the window in steps until it no longer binds.
 * It fails if the flow is still behind its arrivals when its own duration rises, or the share of the others' requests that are late.
 * A probe of a real flood delays the others, so it waits longer after a failure, and while the flow offers three times as much as
 * it was ever served. A flow that halves its rate is probed soon. So is one that keeps its regular rate, even if the
 * others are fast, because it was throttled for a failover or a stall.
 */
final class FloodProbe {
    private static final int PERIODS_PER_SECOND = (int) (1000 / ContentionMonitor.PERIOD.toMillis());
    private static final int MIN_DELAY_PERIOD_COUNT = 2 * PERIODS_PER_SECOND;
    private static final int FLOOD_DELAY_PERIOD_COUNT = 15 * PERIODS_PER_SECOND;
    private static final int MAX_DELAY_PERIOD_COUNT = 30 * PERIODS_PER_SECOND;
    private static final int BACKOFF_FACTOR = 4;
    private static final double FLOOD_OFFERED_RATIO = 3;
    private static final double REGULAR_OFFERED_RATIO = 1.5;

    /** The requests of a flow that fails this many probes far below its offered rate have become more costly. */
    private static final int MAX_FLOOD_LIKE_FAILURE_COUNT = 2;

    private static final double MIN_GROWTH_FACTOR = 1.1;
    private static final double MAX_LATE_SHARE_INCREASE = 0.3;
    private static final double LATE_SHARE_WEIGHT = 0.3;

    private final RequestKind kind;
    private final double regularCount;
    private int floodLikeFailureCount;
    private boolean regular;
    private int delayPeriodCount = MIN_DELAY_PERIOD_COUNT;
    private int ineffectivePeriodCount;
    private double peakOfferedCount;
    private double peakServedCount;
    private boolean floodLike;
    private boolean subsided;
    private double lateShare;

    // These describe the running probe.
    private boolean running;
    private double initialSize;
    private double initialDurationNanos;
    private double initialLateShare;
    private int stepServedCount;

    /** {@code regularCount} is the flow's earlier served rate, in the unit of {@link #recordRates}. */
    FloodProbe(RequestKind kind, double regularCount) {
        this.regularCount = regularCount;
        this.kind = kind;
    }

    /** Returns true if the flow offers about what it was served before, so that it has probably not caused the overload. */
    boolean isRegular() {
        return regular;
    }

    boolean isRunning() {
        return running;
    }

    /** Call it in every period. The counts are proportional to the flow's recent rates, and {@code offeredCount} includes refusals. */
    void recordRates(double offeredCount, double servedCount, Contention contention) {
        if (!contention.counts().isEmpty()) {
            lateShare += LATE_SHARE_WEIGHT * (contention.computeLateShare() - lateShare);
        }
        peakServedCount = Math.max(peakServedCount, servedCount);
        peakOfferedCount = Math.max(peakOfferedCount, offeredCount);
        floodLike = offeredCount > FLOOD_OFFERED_RATIO * peakServedCount;
        regular = offeredCount <= REGULAR_OFFERED_RATIO * regularCount
                && floodLikeFailureCount < MAX_FLOOD_LIKE_FAILURE_COUNT;
        subsided = offeredCount < peakOfferedCount / 2;
    }

    /** Records a throttled period outside of a probe, and starts one if {@code ineffective} has prevailed for long enough. */
    void recordPeriod(boolean ineffective, double size, double meanDurationNanos) {
        ineffectivePeriodCount = Math.max(0, ineffectivePeriodCount + (ineffective ? 1 : -1));
        int requiredCount = Math.max(delayPeriodCount, floodLike ? FLOOD_DELAY_PERIOD_COUNT : 0);
        if (ineffectivePeriodCount >= (subsided || regular ? MIN_DELAY_PERIOD_COUNT : requiredCount)) {
            running = true;
            initialSize = size;
            initialDurationNanos = meanDurationNanos;
            initialLateShare = lateShare;
            stepServedCount = 0;
        }
    }

    /** Returns the window for the next period of a running probe, which ends if the flow saturates something. */
    double computeNextSize(double size, FloodWindow.Demand demand) {
        if (size <= 2) {
            // So few requests do not queue behind each other, and the mean of a smaller window can be outdated.
            initialDurationNanos = Math.max(initialDurationNanos, demand.meanDurationNanos());
        }
        double excessNanos = demand.meanDurationNanos() - initialDurationNanos;
        double maxExcessNanos = Math.max(initialDurationNanos / 2, (double) kind.queueingNanos);
        boolean saturated = excessNanos > maxExcessNanos
                || (!regular && lateShare > initialLateShare + MAX_LATE_SHARE_INCREASE)
                || demand.downstreamRefusedCount() > demand.servedCount();
        if (!saturated) {
            // The duration shows the effect of a step only after a full window has completed.
            stepServedCount += demand.servedCount();
            if (stepServedCount < Math.floor(size)) {
                return size;
            }
            stepServedCount = 0;
            double headroom = 1 - Math.max(0, excessNanos) / maxExcessNanos;
            return Math.max(1, size * Math.max(MIN_GROWTH_FACTOR, 1 + headroom * headroom));
        }
        if (demand.isKeepingUp()) {
            return size;
        }
        running = false;
        floodLikeFailureCount += floodLike ? 1 : 0;
        peakOfferedCount = 0;
        ineffectivePeriodCount = 0;
        delayPeriodCount = Math.min(MAX_DELAY_PERIOD_COUNT, BACKOFF_FACTOR * delayPeriodCount);
        return initialSize;
    }
}
