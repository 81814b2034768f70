package com.worthwise.control.operation;

import com.worthwise.control.planner.StepTarget;
import com.worthwise.control.state.LeaderContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The shards and partitions that an automatic split found no key for, such as a shard with one large document. */
final class SplitBackoff {
    private static final long DELAY_MILLIS = 60_000;

    private final LeaderContext context;
    private final Map<StepTarget, Long> retryMillisByStepTarget = new HashMap<>();

    SplitBackoff(LeaderContext context) {
        this.context = context;
    }

    void deferStepTarget(StepTarget stepTarget) {
        retryMillisByStepTarget.put(stepTarget, context.getNowMillis() + DELAY_MILLIS);
    }

    Set<StepTarget> listStepTargets() {
        retryMillisByStepTarget.values().removeIf(retryMillis -> retryMillis <= context.getNowMillis());
        return new HashSet<>(retryMillisByStepTarget.keySet());
    }
}
