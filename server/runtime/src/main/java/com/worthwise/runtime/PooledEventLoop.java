package com.worthwise.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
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
    /** The timer is shared, and until their deadlines it would keep everything that these tasks refer to reachable. */
    private final Set<DelayedTask> delayedTasks = new HashSet<>();

    private boolean submitted;
    private boolean closed;
    private @Nullable Thread thread;

    private final class DelayedTask implements Runnable, ScheduledTask {
        private final Runnable task;
        private @Nullable ScheduledTask timeout;

        DelayedTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (removeDelayedTask(this)) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            if (removeDelayedTask(this) && timeout != null) {
                timeout.cancel();
            }
        }
    }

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
        DelayedTask delayedTask = new DelayedTask(task);
        synchronized (this) {
            if (!closed) {
                delayedTasks.add(delayedTask);
                delayedTask.timeout = timer.schedule(delay, () -> execute(delayedTask));
            }
        }
        return delayedTask;
    }

    @Override
    public synchronized boolean isCurrentThread() {
        return Thread.currentThread().equals(thread);
    }

    @Override
    public synchronized void close() {
        closed = true;
        tasks.clear();
        List.copyOf(delayedTasks).forEach(DelayedTask::cancel);
    }

    private synchronized boolean removeDelayedTask(DelayedTask task) {
        return delayedTasks.remove(task);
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
