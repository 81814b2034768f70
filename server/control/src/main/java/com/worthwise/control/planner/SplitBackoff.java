package com.worthwise.control.planner;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the next attempt of a split whose copies ran out of disk space. The abort frees that space, so the planner would
 * repeat the attempt at once and forever if its estimate is too low, as when nodes share a disk.
 */
public final class SplitBackoff {
    private static final Logger LOGGER = LoggerFactory.getLogger(SplitBackoff.class);
    private static final long FIRST_DELAY_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final long MAX_DELAY_MILLIS = Duration.ofMinutes(16).toMillis();
    private static final long RETENTION_MILLIS = Duration.ofDays(1).toMillis();

    private final Map<StepTarget, Abort> abortsByTarget = new HashMap<>();

    private record Abort(long transitionId, long timeMillis, long delayMillis) {}

    /** Records {@code step} if it aborts a split for lack of space, and returns false if it is a split that has to wait. */
    public boolean admitStep(Step step, long nowMillis) {
        Abort previous = abortsByTarget.get(step.stepTarget());
        if (step instanceof Step.AbortTransition abort
                && abort.transition().getTargetsCount() > 1
                && abort.reason().endsWith(ShardRules.LOW_DISK_PROBLEM)
                && (previous == null
                        || previous.transitionId() != abort.transition().getTransitionId())) {
            long delayMillis =
                    previous == null ? FIRST_DELAY_MILLIS : Math.min(MAX_DELAY_MILLIS, 2 * previous.delayMillis());
            abortsByTarget.values().removeIf(entry -> nowMillis - entry.timeMillis() > RETENTION_MILLIS);
            abortsByTarget.put(
                    step.stepTarget(), new Abort(abort.transition().getTransitionId(), nowMillis, delayMillis));
            LOGGER.warn(
                    "a split waits for disk space: shardId={} delayMillis={} {}",
                    step.stepTarget().shardId(),
                    delayMillis,
                    abort.reason());
        }
        return !(step instanceof Step.SplitShard)
                || previous == null
                || nowMillis - previous.timeMillis() >= previous.delayMillis();
    }
}
