package com.worthwise.runtime;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An event loop on a daemon thread of its own. */
public final class ThreadEventLoop implements EventLoop {
    private final DefaultEventExecutor executor;
    private final Consumer<Throwable> failureHandler;
    private volatile boolean closed;

    /** {@code failureHandler} receives every exception that escapes a task. */
    public ThreadEventLoop(String name, Consumer<Throwable> failureHandler) {
        this.executor = new DefaultEventExecutor(new DefaultThreadFactory(name, true));
        this.failureHandler = failureHandler;
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(() -> runTask(task));
        } catch (RejectedExecutionException _) {
            // The loop is closed, so the task is discarded.
        }
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        try {
            Future<?> future = executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
            return () -> future.cancel(false);
        } catch (RejectedExecutionException _) {
            return () -> {};
        }
    }

    @Override
    public boolean isCurrentThread() {
        return executor.inEventLoop();
    }

    @Override
    public void close() {
        closed = true;
        executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private void runTask(Runnable task) {
        try {
            if (!closed) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }
}
