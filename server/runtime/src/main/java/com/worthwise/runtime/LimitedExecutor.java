package com.worthwise.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Keeps at most {@code maxTaskCount} of its tasks queued or running in a shared pool. Each further task enters the pool's queue
 * when an earlier one ends, so a backlog here delays the pool's other users by no more than that many tasks. Thread-safe.
 */
final class LimitedExecutor implements Executor {
    private final Executor pool;
    private final int maxTaskCount;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int submittedCount;

    /** The tasks of this executor must not throw. */
    LimitedExecutor(Executor pool, int maxTaskCount) {
        this.pool = pool;
        this.maxTaskCount = maxTaskCount;
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            if (submittedCount == maxTaskCount) {
                waitingTasks.add(task);
                return;
            }
            submittedCount++;
        }
        submitTask(task);
    }

    private void submitTask(Runnable task) {
        pool.execute(() -> {
            task.run();
            submitNextTask();
        });
    }

    private void submitNextTask() {
        Runnable next;
        synchronized (this) {
            next = waitingTasks.poll();
            if (next == null) {
                submittedCount--;
                return;
            }
        }
        submitTask(next);
    }
}
