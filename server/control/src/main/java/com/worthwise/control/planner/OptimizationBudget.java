package com.worthwise.control.planner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Admits an optimization only after the planner has proposed one for its node for several load windows, so that the gain
 * is likely to last, and only within a budget of copied bytes.
 */
public final class OptimizationBudget {
    private static final int PERSISTENCE_WINDOW_COUNT = 6;

    /** Optimizations may copy this share of the stored bytes in each period. */
    private static final double COPIED_SHARE = 0.01;

    private static final long PERIOD_MILLIS = Duration.ofMinutes(20).toMillis();

    private final long loadWindowMillis;
    private final Map<String, Proposals> proposalsByAddress = new HashMap<>();
    private long nextStartMillis;

    private record Proposals(long firstMillis, long lastMillis) {}

    public OptimizationBudget(long loadWindowMillis) {
        this.loadWindowMillis = loadWindowMillis;
    }

    /** Returns the steps of {@code plan} without the optimizations that have to wait. */
    public List<Step> selectSteps(Planner.Plan plan, long nowMillis) {
        proposalsByAddress.values().removeIf(proposals -> nowMillis - proposals.lastMillis() > loadWindowMillis);
        List<Step> steps = new ArrayList<>(plan.steps());
        for (Planner.Optimization optimization : plan.optimizations()) {
            Proposals proposals = proposalsByAddress.merge(
                    optimization.address(),
                    new Proposals(nowMillis, nowMillis),
                    (earlier, _) -> new Proposals(earlier.firstMillis(), nowMillis));
            if (nowMillis < nextStartMillis
                    || nowMillis - proposals.firstMillis() < PERSISTENCE_WINDOW_COUNT * loadWindowMillis) {
                steps.removeAll(optimization.steps());
            } else {
                double share = (double) optimization.copiedBytes() / (double) Math.max(1, plan.storedBytes());
                nextStartMillis = nowMillis + Math.round(Math.min(1, share / COPIED_SHARE) * (double) PERIOD_MILLIS);
            }
        }
        return steps;
    }
}
