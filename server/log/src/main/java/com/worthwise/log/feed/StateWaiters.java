package com.worthwise.log.feed;

import com.worthwise.log.rows.AppliedState;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs tasks on the worker pool once the applied state satisfies their condition, or at their deadline. Thread-safe.
 * One timer serves all waiters, since under load nearly every wait ends with the next command.
 */
public final class StateWaiters {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final NodeEnvironment environment;
    private final Supplier<AppliedState> state;
    private List<Waiter> waiters = new ArrayList<>();
    private long timerDeadlineMillis = NO_DEADLINE;
    private boolean closed;

    private record Waiter(Predicate<AppliedState> condition, long deadlineMillis, Runnable task) {}

    public StateWaiters(NodeEnvironment environment, Supplier<AppliedState> state) {
        this.environment = environment;
        this.state = state;
    }

    /** Runs {@code task}, which must not throw, when {@code condition} holds or after {@code maxWaitMillis}. */
    public void runWhen(Predicate<AppliedState> condition, long maxWaitMillis, Runnable task) {
        synchronized (this) {
            if (maxWaitMillis > 0 && !closed && !condition.test(state.get())) {
                long nowMillis = environment.getClock().getMonotonicMillis();
                waiters.add(new Waiter(condition, nowMillis + maxWaitMillis, task));
                scheduleTimer(nowMillis + maxWaitMillis, nowMillis);
                return;
            }
        }
        environment.getWorkerExecutor().execute(task);
    }

    /** Releases the waiters whose condition holds or whose deadline has passed. Call it after each state change. */
    public void releaseWaiters() {
        List<Runnable> tasks = new ArrayList<>();
        synchronized (this) {
            if (waiters.isEmpty()) {
                return;
            }
            AppliedState applied = state.get();
            long nowMillis = environment.getClock().getMonotonicMillis();
            long nextDeadlineMillis = NO_DEADLINE;
            List<Waiter> remaining = new ArrayList<>();
            for (Waiter waiter : waiters) {
                if (closed
                        || waiter.deadlineMillis() <= nowMillis
                        || waiter.condition().test(applied)) {
                    tasks.add(waiter.task());
                } else {
                    remaining.add(waiter);
                    nextDeadlineMillis = Math.min(nextDeadlineMillis, waiter.deadlineMillis());
                }
            }
            waiters = remaining;
            scheduleTimer(nextDeadlineMillis, nowMillis);
        }
        if (!tasks.isEmpty()) {
            environment.getWorkerExecutor().execute(() -> tasks.forEach(Runnable::run));
        }
    }

    /** Releases every waiter, now and later. */
    public void close() {
        synchronized (this) {
            closed = true;
        }
        releaseWaiters();
    }

    private void scheduleTimer(long deadlineMillis, long nowMillis) {
        if (deadlineMillis >= timerDeadlineMillis) {
            return;
        }
        timerDeadlineMillis = deadlineMillis;
        environment.getTimer().schedule(Duration.ofMillis(deadlineMillis - nowMillis), () -> {
            synchronized (this) {
                if (timerDeadlineMillis == deadlineMillis) {
                    timerDeadlineMillis = NO_DEADLINE;
                }
            }
            releaseWaiters();
        });
    }
}
