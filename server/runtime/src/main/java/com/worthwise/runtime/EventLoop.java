package com.worthwise.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs tasks one at a time, in submission order. Tasks submitted after {@link #close} are discarded. */
public interface EventLoop extends Executor, AutoCloseable {
    /** Runs {@code task} on this loop after {@code delay} of monotonic time. */
    ScheduledTask schedule(Duration delay, Runnable task);

    /** Runs {@code task} with {@code interval} before the first run and between runs, until the loop is closed. */
    default void scheduleRepeatedly(Duration interval, Runnable task) {
        schedule(interval, () -> {
            task.run();
            scheduleRepeatedly(interval, task);
        });
    }

    boolean isCurrentThread();

    /** Discards queued and scheduled tasks, without waiting for the running one. */
    @Override
    void close();

    /** Handle of a delayed task. */
    interface ScheduledTask {
        /** Prevents the task from running unless it has started. */
        void cancel();
    }
}
