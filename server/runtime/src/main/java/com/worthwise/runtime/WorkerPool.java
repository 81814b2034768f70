package com.worthwise.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs short tasks on as few threads as keep them from waiting. Waking a thread costs about as much as a typical task,
 * so a task joins the queue of the threads that are awake. More are woken when the queue is long or has stood still,
 * which is the case behind a long scan or a read from disk.
 */
final class WorkerPool implements Executor {
    private static final int QUEUED_TASKS_PER_THREAD = 32;
    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(3);

    private final Executor threads;
    private final EventLoop timer;
    private final int maxThreadCount;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int activeThreadCount;
    private long startedCount;
    private boolean checkScheduled;

    /** {@code threads} must give each task a thread of its own. The tasks of this pool must not throw. */
    WorkerPool(Executor threads, EventLoop timer, int maxThreadCount) {
        this.threads = threads;
        this.timer = timer;
        this.maxThreadCount = maxThreadCount;
    }

    @Override
    public void execute(Runnable task) {
        int newThreadCount;
        synchronized (this) {
            tasks.add(task);
            newThreadCount = tasks.size() > activeThreadCount * QUEUED_TASKS_PER_THREAD ? reserveThreads(1) : 0;
            if (newThreadCount == 0 || tasks.size() > 1) {
                scheduleCheck();
            }
        }
        startThreads(newThreadCount);
    }

    private void scheduleCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            long expectedStartedCount = startedCount + tasks.size();
            timer.schedule(MAX_QUEUE_DELAY, () -> checkProgress(expectedStartedCount));
        }
    }

    /** Wakes a thread for each task that was already queued when the check was scheduled. */
    private void checkProgress(long expectedStartedCount) {
        int newThreadCount;
        synchronized (this) {
            checkScheduled = false;
            newThreadCount = reserveThreads(expectedStartedCount - startedCount);
            if (!tasks.isEmpty()) {
                scheduleCheck();
            }
        }
        startThreads(newThreadCount);
    }

    private int reserveThreads(long requestedCount) {
        int count = Math.clamp(requestedCount, 0, maxThreadCount - activeThreadCount);
        activeThreadCount += count;
        return count;
    }

    private void startThreads(int count) {
        for (int index = 0; index < count; index++) {
            threads.execute(this::runTasks);
        }
    }

    private void runTasks() {
        for (Runnable task = takeTask(); task != null; task = takeTask()) {
            task.run();
        }
    }

    private synchronized @Nullable Runnable takeTask() {
        if (tasks.isEmpty()) {
            activeThreadCount--;
            return null;
        }
        startedCount++;
        return tasks.remove();
    }
}
