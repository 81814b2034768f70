package com.worthwise.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that borrows a thread from a pool while it has tasks. The replicas of a node mostly become busy at the
 * same moments, so one thread with warm caches serves several of them in turn.
 */
final class PooledEventLoop implements EventLoop {
    private final Executor pool;
    private final EventLoop timer;
    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean submitted;
    private boolean closed;
    private @Nullable Thread thread;

    /** {@code failureHandler} receives every exception that escapes a task. */
    PooledEventLoop(Executor pool, EventLoop timer, Consumer<Throwable> failureHandler) {
        this.pool = pool;
        this.timer = timer;
        this.failureHandler = failureHandler;
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            if (closed) {
                return;
            }
            tasks.add(task);
            if (submitted) {
                return;
            }
            submitted = true;
        }
        pool.execute(this::runTasks);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        ScheduledTask timeout = timer.schedule(
                delay,
                () -> execute(() -> {
                    if (!cancelled.get()) {
                        task.run();
                    }
                }));
        return () -> {
            cancelled.set(true);
            timeout.cancel();
        };
    }

    @Override
    public synchronized boolean isCurrentThread() {
        return Thread.currentThread().equals(thread);
    }

    @Override
    public synchronized void close() {
        closed = true;
        tasks.clear();
    }

    private void runTasks() {
        for (Runnable task = takeTask(); task != null; task = takeTask()) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                failureHandler.accept(e);
            }
        }
    }

    private synchronized @Nullable Runnable takeTask() {
        submitted = !tasks.isEmpty();
        thread = submitted ? Thread.currentThread() : null;
        return tasks.poll();
    }
}
