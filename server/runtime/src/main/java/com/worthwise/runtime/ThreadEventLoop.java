package com.worthwise.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on a daemon thread of its own. Scheduling or cancelling a timeout does not wake the thread unless it is
 * the earliest one.
 */
public final class ThreadEventLoop implements EventLoop {
    private static final long FINE_STEP_NANOS = 2_000_000;

    /** Timers fire between two polls of the network threads, so that the next poll sends their messages. */
    private static final long PHASE_NANOS = 1_000_000;

    private static final long COARSE_STEP_NANOS = 10_000_000;
    private static final long LONG_DELAY_NANOS = 25_000_000;

    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> failureHandler;
    private final boolean roundsDelays;
    private final LongSupplier loadDelayNanos;
    private volatile @Nullable Thread thread;

    /** {@code failureHandler} receives every exception that escapes a task. */
    public ThreadEventLoop(String name, Consumer<Throwable> failureHandler) {
        this(name, true, failureHandler);
    }

    /** If {@code roundsDelays} is false, each timer fires at its own time, and can cost a wake-up. */
    ThreadEventLoop(String name, boolean roundsDelays, Consumer<Throwable> failureHandler) {
        this(name, roundsDelays, () -> 0, failureHandler);
    }

    /** Short delays are rounded to {@code loadDelayNanos} while that exceeds the usual step. */
    ThreadEventLoop(
            String name, boolean roundsDelays, LongSupplier loadDelayNanos, Consumer<Throwable> failureHandler) {
        this.loadDelayNanos = loadDelayNanos;
        this.roundsDelays = roundsDelays;
        this.failureHandler = failureHandler;
        ThreadFactory threadFactory = new DefaultThreadFactory(name, true);
        executor = new ScheduledThreadPoolExecutor(
                1, task -> thread = threadFactory.newThread(task), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        long delayNanos = roundsDelays ? roundDelayNanos(delay.toNanos()) : delay.toNanos();
        Future<?> future = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public boolean isCurrentThread() {
        return Thread.currentThread().equals(thread);
    }

    /** Does not interrupt the running task, because an interrupt closes a file channel. */
    @Override
    public void close() {
        executor.shutdown();
    }

    /** Extends a delay to the next step of 2 ms, or of 10 ms if it is long, so that timers share wake-ups. */
    private long roundDelayNanos(long delayNanos) {
        long stepNanos = delayNanos < LONG_DELAY_NANOS
                ? Math.max(FINE_STEP_NANOS, loadDelayNanos.getAsLong())
                : COARSE_STEP_NANOS;
        return delayNanos <= 0
                ? 0
                : delayNanos + Math.floorMod(PHASE_NANOS - (System.nanoTime() + delayNanos), stepNanos);
    }

    private void runTask(Runnable task) {
        try {
            if (!executor.isShutdown()) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }
}
