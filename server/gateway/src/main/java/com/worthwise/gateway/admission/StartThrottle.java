package com.worthwise.gateway.admission;

import com.worthwise.routing.node.NodeHealth;
import com.worthwise.routing.queue.CounterHistory;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.memory.FairPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * Bounds the puts and reads in flight at a new process whose cores are saturated. Thread-safe.
 *
 * <p>Code that has not been compiled yet serves a fraction of the usual rate, and the compiler gets a share of the cores like any other
 * thread. If every request is admitted, most time out after their work is done, and their threads starve the compiler. So the gateway
 * admits only what it has recently completed in half a second, and refuses the rest before it parses them.
 */
public final class StartThrottle {
    private static final Duration START_DURATION = Duration.ofMinutes(3);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final double SATURATED_UTILIZATION = 0.75;
    private static final int MIN_WINDOW_COUNT = 48;
    private static final long WINDOW_MILLIS = 500;
    private static final int RATE_WINDOW_FACTOR = 4;

    /** One burst, or a failover, fills the window for fewer checks. */
    private static final int MIN_FULL_CHECK_COUNT = 3;

    private static final int RELEASE_CHECK_COUNT = 8;

    private final NodeEnvironment environment;
    private final List<FairPool> pools = new ArrayList<>();
    private final LongAdder completedCount = new LongAdder();
    private final CounterHistory completions = new CounterHistory(RATE_WINDOW_FACTOR * WINDOW_MILLIS, 0);
    private volatile long maxInFlightCount = Long.MAX_VALUE;
    private volatile boolean refusedRecently;
    private int fullCheckCount;
    private int remainingLimitedCheckCount;

    public StartThrottle(NodeEnvironment environment) {
        this.environment = environment;
    }

    public void start() {
        runCheck(environment.getClock().getMonotonicMillis() + START_DURATION.toMillis());
    }

    /** Adds a pool whose tenants are workspaces and whose amounts are requests. Call it before {@link #start}. */
    public void addPool(FairPool requests) {
        pools.add(requests);
    }

    /**
     * Returns true if a further request of {@code workspaceId} must be refused. A light workspace may exceed the window by half, and
     * the requests of a flood do not count against it.
     */
    public boolean refusesRequest(String workspaceId) {
        long limit = maxInFlightCount;
        if (limit == Long.MAX_VALUE) {
            return false;
        }
        long count = sumPools(FairPool::getUsedAmount);
        long heavyCount = sumPools(FairPool::getWeightedMeanAmount);
        boolean light = FairPool.isLightTenant(pools, workspaceId);
        boolean refused = light ? count - heavyCount >= limit * 3 / 2 : count >= limit;
        if (refused) {
            refusedRecently = true;
        }
        return refused;
    }

    /** Records a successful put or read. */
    public void recordCompletion() {
        completedCount.increment();
    }

    private long sumPools(ToLongFunction<FairPool> getAmount) {
        return pools.stream().mapToLong(getAmount).sum();
    }

    private void runCheck(long endMillis) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        completions.recordValue(completedCount.sum(), nowMillis);
        long windowCount = Math.max(
                MIN_WINDOW_COUNT,
                (completions.getValue() - completions.getEarlierValue(nowMillis)) / RATE_WINDOW_FACTOR);
        boolean saturated = environment.getProcessCpuUtilization() >= SATURATED_UTILIZATION;
        fullCheckCount = saturated && sumPools(FairPool::getUsedAmount) >= 2 * windowCount ? fullCheckCount + 1 : 0;
        remainingLimitedCheckCount = fullCheckCount >= MIN_FULL_CHECK_COUNT
                        || (refusedRecently && (saturated || NodeHealth.isCpuSaturated(environment)))
                ? RELEASE_CHECK_COUNT
                : Math.max(0, remainingLimitedCheckCount - 1);
        refusedRecently = false;
        maxInFlightCount = remainingLimitedCheckCount > 0 && nowMillis < endMillis ? windowCount : Long.MAX_VALUE;
        if (nowMillis < endMillis) {
            environment.getTimer().schedule(CHECK_INTERVAL, () -> runCheck(endMillis));
        }
    }
}
