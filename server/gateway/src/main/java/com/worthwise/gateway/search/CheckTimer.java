package com.worthwise.gateway.search;

import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a check on each future that is incomplete after one fixed delay. Thread-safe.
 *
 * <p>Nearly all complete sooner. A timer task for each would cost a heap insertion, a removal and often a wake-up, so
 * they share one task, which runs at most four times per delay.
 */
final class CheckTimer {
    private static final int MAX_RUNS_PER_DELAY = 4;

    private final NodeEnvironment environment;
    private final long delayMillis;
    private final Deque<Check> checks = new ArrayDeque<>();
    private boolean scheduled;

    private record Check(long dueMillis, CompletableFuture<?> future, Runnable task) {}

    CheckTimer(NodeEnvironment environment, Duration delay) {
        this.environment = environment;
        delayMillis = Math.max(1, delay.toMillis());
    }

    /** Runs {@code task} after the delay, or at an earlier {@code deadlineMillis}, unless {@code future} is complete. */
    void scheduleCheck(CompletableFuture<?> future, long deadlineMillis, Runnable task) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        Check check = new Check(nowMillis + delayMillis, future, task);
        if (deadlineMillis - check.dueMillis() < delayMillis / MAX_RUNS_PER_DELAY) {
            environment
                    .getTimer()
                    .schedule(Duration.ofMillis(Math.max(1, deadlineMillis - nowMillis)), () -> runCheck(check));
            return;
        }
        synchronized (this) {
            checks.addLast(check);
            if (!scheduled) {
                scheduled = true;
                environment.getTimer().schedule(Duration.ofMillis(delayMillis), this::runDueChecks);
            }
        }
    }

    private void runDueChecks() {
        long nowMillis = environment.getClock().getMonotonicMillis();
        for (Check check = takeDueCheck(nowMillis); check != null; check = takeDueCheck(nowMillis)) {
            runCheck(check);
        }
    }

    /** Before it returns null, schedules the next run if there is one. */
    private synchronized @Nullable Check takeDueCheck(long nowMillis) {
        while (!checks.isEmpty() && checks.getFirst().future().isDone()) {
            checks.removeFirst();
        }
        if (checks.isEmpty()) {
            scheduled = false;
            return null;
        }
        long remainingMillis = checks.getFirst().dueMillis() - nowMillis;
        if (remainingMillis <= 0) {
            return checks.removeFirst();
        }
        environment
                .getTimer()
                .schedule(
                        Duration.ofMillis(Math.max(remainingMillis, delayMillis / MAX_RUNS_PER_DELAY)),
                        this::runDueChecks);
        return null;
    }

    private static void runCheck(Check check) {
        if (!check.future().isDone()) {
            check.task().run();
        }
    }
}
