package com.worthwise.gateway.admission;

/**
 * Bounds a flow that may be the beginning of a flood, until that is decided. Not thread-safe.
 *
 * <p>What a flood starts before it is recognized takes many seconds to finish, so the excess waits at the gateway meanwhile, and none
 * of it is refused. The bound grows while the flow is fast, or the other workspaces are and its duration does not rise. It ends when no other workspace is active, or
 * when the flow is served about as fast as it arrives, as for a burst or a client that awaits its responses.
 */
final class FloodOnset {
    private static final int MAX_PERIOD_COUNT = 12;

    /** The recent rate of a new flow is too low before this many periods. */
    private static final int MIN_RATE_PERIOD_COUNT = 3;

    private static final double FLOOD_ARRIVAL_RATIO = 3;

    /** A period in which the flow falls behind scores 1, and 2 beyond {@link #FLOOD_ARRIVAL_RATIO}. */
    private static final int MIN_OVERLOAD_SCORE = 4;

    private static final double MAX_DURATION_RATIO = 1.5;
    private static final double FAST_GROWTH_FACTOR = 1.5;
    private static final double SLOW_GROWTH_FACTOR = 1.25;

    private final RequestKind kind;
    private double size;
    private double minDurationNanos = Double.POSITIVE_INFINITY;
    private int periodCount;
    private int overloadScore;

    enum Verdict {
        UNDECIDED,
        HARMLESS,
        OVERLOAD,
        FLOOD
    }

    FloodOnset(RequestKind kind, double size) {
        this.kind = kind;
        this.size = size;
    }

    /** Returns the number of requests that may run. */
    double getSize() {
        return size;
    }

    /** {@code regular} is true if the flow offers about what it was served before. */
    Verdict recordPeriod(FloodWindow.Demand demand, Contention contention, boolean regular) {
        if (!contention.othersActive()
                || (regular && periodCount >= MIN_RATE_PERIOD_COUNT)
                || (demand.waited() && demand.isKeepingUp())) {
            return Verdict.HARMLESS;
        }
        // Without a completion, the flow can be waiting for an election.
        boolean behind = demand.waited() && demand.meanDurationNanos() > 0;
        if (++periodCount > MAX_PERIOD_COUNT) {
            return behind && overloadScore >= MIN_OVERLOAD_SCORE ? Verdict.OVERLOAD : Verdict.HARMLESS;
        }
        if (!behind) {
            return Verdict.UNDECIDED;
        }
        minDurationNanos = Math.min(minDurationNanos, demand.meanDurationNanos());
        boolean fast = demand.meanDurationNanos() < (double) kind.queueingNanos / 2;
        boolean othersFast = !contention.counts().isEmpty() && !contention.areOthersSlow();
        boolean steady = demand.meanDurationNanos() < MAX_DURATION_RATIO * minDurationNanos;
        if (fast || (othersFast && steady)) {
            // A write is acknowledged before the stores apply it, so its duration does not show that they have
            // capacity.
            size = Math.min(
                    size + demand.servedCount(),
                    size * (othersFast && steady ? FAST_GROWTH_FACTOR : SLOW_GROWTH_FACTOR));
            return Verdict.UNDECIDED;
        }
        boolean flooding = demand.arrivedCount() > FLOOD_ARRIVAL_RATIO * demand.servedCount();
        if (contention.isDominant()) {
            overloadScore += flooding ? 2 : 1;
        }
        if (overloadScore < MIN_OVERLOAD_SCORE || !contention.areOthersSlow()) {
            return Verdict.UNDECIDED;
        }
        return flooding ? Verdict.FLOOD : Verdict.OVERLOAD;
    }
}
