package com.worthwise.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on a daemon thread of its own. Scheduling or cancelling a timeout does not wake the thread unless it is
 * the earliest one.
 */
public final class ThreadEventLoop implements EventLoop {
    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> failureHandler;
    private volatile @Nullable Thread thread;

    /** {@code failureHandler} receives every exception that escapes a task. */
    public ThreadEventLoop(String name, Consumer<Throwable> failureHandler) {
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
        Future<?> future = executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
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
