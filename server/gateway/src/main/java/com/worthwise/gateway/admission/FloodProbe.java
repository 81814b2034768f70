package com.worthwise.gateway.admission;

import com.worthwise.routing.tenant.ContentionMonitor;

/**
 * Finds out whether a throttled flow can be served in full, when the throttling does not help the other workspaces. Not thread-safe.
 *
 * <p>A slow node or a cold start delays them whatever the window is. The flow's own requests then decide: the window doubles in each
 * period of a probe, until it no longer binds or their duration rises. After a failed probe, the next one waits four times as long,
 * unless the flow has halved its rate.
 */
final class FloodProbe {
    private static final int MIN_DELAY_PERIOD_COUNT = 8;
    private static final int MAX_DELAY_PERIOD_COUNT = (int) (30_000 / ContentionMonitor.PERIOD.toMillis());
    private static final int BACKOFF_FACTOR = 4;
    private static final double MAX_DURATION_RATIO = 2;

    private final RequestKind kind;
    private int delayPeriodCount = MIN_DELAY_PERIOD_COUNT;
    private int ineffectivePeriodCount;
    private boolean running;
    private double initialSize;
    private double probedOfferedCount;
    private double maxDurationNanos;

    FloodProbe(RequestKind kind) {
        this.kind = kind;
    }

    boolean isRunning() {
        return running;
    }

    /** Records a period outside of a probe, and starts one if {@code ineffective} has prevailed for long enough. {@code offeredCount} is proportional to the flow's rate, refusals included. */
    void recordPeriod(boolean ineffective, double size, double offeredCount, double meanDurationNanos) {
        if (offeredCount < probedOfferedCount / 2) {
            delayPeriodCount = MIN_DELAY_PERIOD_COUNT;
        }
        ineffectivePeriodCount = Math.max(0, ineffectivePeriodCount + (ineffective ? 1 : -1));
        if (ineffectivePeriodCount >= delayPeriodCount) {
            running = true;
            initialSize = size;
            probedOfferedCount = offeredCount;
            maxDurationNanos =
                    Math.max(MAX_DURATION_RATIO * meanDurationNanos, meanDurationNanos + (double) kind.queueingNanos);
        }
    }

    /** Returns the window for the next period of a running probe, which ends if the flow saturates something. */
    double computeNextSize(double size, FloodWindow.Demand demand) {
        // Without refusals, the duration rises only while the waiting requests drain.
        if (demand.refusedCount() == 0
                || (demand.meanDurationNanos() <= maxDurationNanos
                        && demand.downstreamRefusedCount() <= demand.servedCount())) {
            return Math.max(1, 2 * size);
        }
        running = false;
        ineffectivePeriodCount = 0;
        delayPeriodCount = Math.min(MAX_DELAY_PERIOD_COUNT, BACKOFF_FACTOR * delayPeriodCount);
        return initialSize;
    }
}
