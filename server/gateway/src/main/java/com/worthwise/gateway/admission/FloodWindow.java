package com.worthwise.gateway.admission;

import com.worthwise.protocol.message.LatencyCounts;
import com.worthwise.routing.tenant.ContentionMonitor;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many requests of one kind and one suspect may run at a gateway. Not thread-safe.
 *
 * <p>The window is infinite until the suspect's requests have queued for a second, it demands twice as much of a node as the other
 * workspaces together, and those are active. Then each slow request of another workspace shrinks it, and each fast one enlarges it, which balances where about 3% are
 * slow. A suspect that sends less than three times what is served can be the cluster's regular load, so it yields only to requests
 * that are late. If the others stay delayed nevertheless, a {@link FloodProbe} takes over.
 */
final class FloodWindow {
    private static final int MIN_QUEUEING_PERIOD_COUNT = 4;

    /** A flow at its regular rate outlasts an election or a blocked fsync without refusals. */
    private static final int MIN_REGULAR_QUEUEING_PERIOD_COUNT = 16;

    private static final int MIN_LATE_COUNT = 3;
    private static final int IDLE_PERIOD_COUNT = 12;

    /** A flow that is not mostly refused is limited only with this many requests running, and this much time of work. */
    private static final int MIN_BACKLOG_COUNT = 64;

    private static final double BACKLOG_NANOS = 750e6;

    /** About 16 refusals a second. Fewer are no flood, whatever their share. */
    private static final int MIN_FLOOD_REFUSED_COUNT = 20;

    /** A workspace that demands less of every node is a part of the regular load, and cannot have caused an overload alone. */
    private static final double MIN_DEMAND_RATIO = 2;

    /** A flow with fewer completions in a period can be waiting for an election. */
    private static final int MIN_SURGE_SERVED_COUNT = 4;

    private static final double SLOW_FACTOR = 0.75;
    private static final double FAST_FACTOR = 1.01;
    private static final double UNCONTENDED_FACTOR = 1.5;

    /** The requests of a period count as this many, so that the speed of the control does not depend on their rate. */
    private static final double NOMINAL_REQUEST_COUNT = 10;

    private static final double MAX_REQUEST_WEIGHT = 2;
    private static final double MIN_FLOOD_SIZE = 0.125;
    private static final double HISTORY_WEIGHT = 0.8;

    private final RequestKind kind;

    /** The regular rate in the unit of {@link #recentServedCount}. */
    private final double regularCount;

    private @Nullable FloodOnset onset;
    private FloodProbe probe;
    private double size = Double.POSITIVE_INFINITY;
    private int queueingPeriodCount;
    private int quietPeriodCount;
    private int lateCount;
    private int fastPeriodCount;
    private int periodsWithoutOthersCount;
    private int periodsWithoutWaitCount;
    private double recentArrivedCount;
    private double recentServedCount;
    private double recentRefusedCount;

    /**
     * What the suspect's requests did in one period.
     *
     * @param queueing true if one was slow, was refused, or waited for the window
     * @param waited true if one found the window full
     * @param downstreamRefusedCount the part of {@code refusedCount} that the window had admitted
     */
    record Demand(
            boolean queueing,
            boolean waited,
            int arrivedCount,
            int servedCount,
            int refusedCount,
            int downstreamRefusedCount,
            int peakRunningCount,
            double meanDurationNanos) {
        /** Returns true if requests are served about as fast as they arrive. */
        boolean isKeepingUp() {
            return 2 * arrivedCount <= 3 * servedCount;
        }
    }

    /** {@code regularRate} is the flow's served requests per second before it began to queue. */
    FloodWindow(RequestKind kind, @Nullable FloodOnset onset, double regularRate) {
        regularCount = regularRate * (double) ContentionMonitor.PERIOD.toMillis() / 1000 / (1 - HISTORY_WEIGHT);
        this.onset = onset;
        this.kind = kind;
        probe = new FloodProbe(kind, regularCount);
    }

    /** Returns the number of requests that may run. Below 1, it is the share of the time in which one may. */
    double getSize() {
        return onset == null ? size : onset.getSize();
    }

    /** Returns true if requests may be refused. During a {@link FloodOnset} they only wait. */
    boolean isLimited() {
        return Double.isFinite(size);
    }

    /** Returns true if no request has queued for so long that the workspace is no suspect any more. */
    boolean isExpired() {
        return quietPeriodCount >= (isLimited() ? IDLE_PERIOD_COUNT : MIN_QUEUEING_PERIOD_COUNT);
    }

    void recordPeriod(Demand demand, Contention contention) {
        quietPeriodCount = demand.queueing() ? 0 : quietPeriodCount + 1;
        recentArrivedCount = HISTORY_WEIGHT * recentArrivedCount + demand.arrivedCount();
        recentServedCount = HISTORY_WEIGHT * recentServedCount + demand.servedCount();
        recentRefusedCount = HISTORY_WEIGHT * recentRefusedCount + demand.refusedCount();
        periodsWithoutOthersCount = contention.counts().isEmpty() ? periodsWithoutOthersCount + 1 : 0;
        if (!contention.counts().isEmpty()) {
            fastPeriodCount = contention.counts().stream().allMatch(counts -> counts.getSlowCount() == 0)
                    ? fastPeriodCount + 1
                    : 0;
        }
        probe.recordRates(recentArrivedCount, recentServedCount, contention);
        boolean flooding = recentRefusedCount > Math.max(MIN_FLOOD_REFUSED_COUNT, 2 * recentServedCount);
        if (onset != null) {
            FloodOnset.Verdict verdict = onset.recordPeriod(demand, contention, probe.isRegular());
            size = switch (verdict) {
                case UNDECIDED, HARMLESS -> Double.POSITIVE_INFINITY;
                case OVERLOAD -> onset.getSize();
                case FLOOD -> MIN_FLOOD_SIZE;
            };
            onset = verdict == FloodOnset.Verdict.UNDECIDED ? onset : null;
            return;
        }
        if (!isLimited()) {
            size = computeInitialSize(demand, contention, flooding);
            if (!isLimited() && !probe.isRegular() && isSurging(demand, contention)) {
                onset = new FloodOnset(
                        kind,
                        Math.max(
                                1,
                                demand.servedCount()
                                        * (double) kind.queueingNanos
                                        / (double) ContentionMonitor.PERIOD.toNanos()));
            }
        }
        if (isLimited()) {
            adaptSize(demand, contention, flooding);
        }
    }

    /** Returns true if a flow that already costs a node twice as much as the others falls behind its arrivals, and they are slow. */
    private boolean isSurging(Demand demand, Contention contention) {
        return demand.servedCount() >= MIN_SURGE_SERVED_COUNT
                && demand.arrivedCount() > 2 * demand.servedCount()
                && demand.meanDurationNanos() > (double) kind.queueingNanos
                && contention.costShare() >= MIN_DEMAND_RATIO * (1 - contention.costShare())
                && contention.areOthersSlow();
    }

    private double computeInitialSize(Demand demand, Contention contention, boolean flooding) {
        boolean sustained = quietPeriodCount < 2 && isDemandExcessive(contention);
        queueingPeriodCount = sustained ? queueingPeriodCount + 1 : 0;
        lateCount = sustained
                ? lateCount
                        + contention.counts().stream()
                                .mapToInt(LatencyCounts::getLateCount)
                                .sum()
                : 0;
        if (queueingPeriodCount < (probe.isRegular() ? MIN_REGULAR_QUEUEING_PERIOD_COUNT : MIN_QUEUEING_PERIOD_COUNT)
                || contention.counts().isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        if (flooding) {
            // The other workspaces' usual latency can be unknown, and shows only at a small window.
            return MIN_FLOOD_SIZE;
        }
        double servedPerNano = recentServedCount * (1 - HISTORY_WEIGHT) / (double) ContentionMonitor.PERIOD.toNanos();
        if (demand.peakRunningCount() < Math.max(MIN_BACKLOG_COUNT, servedPerNano * BACKLOG_NANOS)
                || lateCount < MIN_LATE_COUNT
                || computeFactor(contention, false) >= 1) {
            return Double.POSITIVE_INFINITY;
        }
        // By Little's law, this many running requests sustain the served rate without queueing.
        return Math.max(1, servedPerNano * (double) kind.queueingNanos);
    }

    /** Returns true if the suspects would cost some node {@link #MIN_DEMAND_RATIO} times as much as the others, if nothing were refused. */
    private boolean isDemandExcessive(Contention contention) {
        double offeredRatio = 1 + recentRefusedCount / Math.max(1, recentServedCount);
        return contention.costShare() * offeredRatio >= MIN_DEMAND_RATIO * (1 - contention.costShare());
    }

    private void adaptSize(Demand demand, Contention contention, boolean flooding) {
        // A window that the requests do not fill must not grow, or it would take long to become effective again.
        double fillableSize = 2.0 * Math.max(1, demand.peakRunningCount()) + 1;
        // Nor may it outgrow the completions, which show its effect.
        double maxSize = Math.min(fillableSize, Math.max(1, size) + demand.servedCount());
        boolean drained = demand.peakRunningCount() <= 2 * size + 1;
        if (probe.isRunning()) {
            size = Math.min(fillableSize, probe.computeNextSize(size, demand));
        } else {
            size = Math.clamp(
                    Math.min(size, maxSize) * computeFactor(contention, flooding),
                    flooding ? MIN_FLOOD_SIZE : Math.min(size, 1),
                    maxSize);
            probe.recordPeriod(
                    drained && demand.refusedCount() > 0 && (probe.isRegular() || areOthersDelayed(contention)),
                    size,
                    demand.meanDurationNanos());
        }
        periodsWithoutWaitCount = demand.waited() || demand.refusedCount() > 0 ? 0 : periodsWithoutWaitCount + 1;
        if (periodsWithoutOthersCount >= 2 * IDLE_PERIOD_COUNT
                || periodsWithoutWaitCount >= (probe.isRunning() ? MIN_QUEUEING_PERIOD_COUNT : IDLE_PERIOD_COUNT)) {
            size = Double.POSITIVE_INFINITY;
            queueingPeriodCount = 0;
            lateCount = 0;
            periodsWithoutWaitCount = 0;
            probe = new FloodProbe(kind, regularCount);
        }
    }

    /** Returns true if more of the other workspaces' requests are late than the control permits, or most are slow. */
    private static boolean areOthersDelayed(Contention contention) {
        return contention.counts().stream()
                .anyMatch(counts ->
                        computeDelayFactor(counts, false) < 1 || 2 * counts.getSlowCount() > counts.getRequestCount());
    }

    private double computeFactor(Contention contention, boolean flooding) {
        if (periodsWithoutOthersCount >= IDLE_PERIOD_COUNT || (fastPeriodCount >= IDLE_PERIOD_COUNT && size < 1)) {
            return UNCONTENDED_FACTOR;
        }
        if (!contention.isDominant()) {
            // The stores' work for earlier writes is not measured, and can be what delays the others.
            return areOthersDelayed(contention) ? 1 : Math.pow(FAST_FACTOR, NOMINAL_REQUEST_COUNT);
        }
        return contention.counts().stream()
                .mapToDouble(counts -> computeDelayFactor(counts, flooding))
                .min()
                .orElse(1);
    }

    private static double computeDelayFactor(LatencyCounts counts, boolean flooding) {
        if (!flooding && counts.getSlowCount() == 0) {
            return UNCONTENDED_FACTOR;
        }
        int delayedCount = counts.getLateCount() + (flooding ? counts.getSlowCount() : 0);
        double weight = Math.min(MAX_REQUEST_WEIGHT, NOMINAL_REQUEST_COUNT / counts.getRequestCount());
        return Math.pow(SLOW_FACTOR, weight * delayedCount)
                * Math.pow(FAST_FACTOR, weight * Math.max(0, counts.getRequestCount() - delayedCount));
    }
}
