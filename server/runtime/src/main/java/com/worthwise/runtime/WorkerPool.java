package com.worthwise.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs short tasks on as few threads as keep them from waiting. Waking a thread costs about as much as a typical task,
 * so a task joins the queue of the threads that are awake. Another is woken when the durations of recent tasks predict a
 * long wait, as they do when tasks read the disk, or when the queue has not advanced.
 */
final class WorkerPool implements Executor {
    private static final int QUEUED_TASKS_PER_THREAD = 32;

    /** About 20 times the CPU time of a wake-up, which bounds the share of wake-ups in the pool's time. */
    private static final long MAX_EXPECTED_WAIT_NANOS = 750_000;

    /** Limits the effect of one garbage collection on {@link #meanTaskNanos}. */
    private static final long MAX_SAMPLE_NANOS = 5_000_000;

    private static final int SAMPLE_WEIGHT_DIVISOR = 32;
    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(3);

    /**
     * Beyond this count the pool grows slowly. Tasks also seem long when the cores are busy, and then a thread for each
     * would only take memory.
     */
    static final int EAGER_THREAD_COUNT = Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

    /** The growth at a check if no task has started since the previous one, so that all threads may be blocked. */
    private static final int STALLED_GROWTH_COUNT = 4;

    private final Executor threads;
    private final EventLoop timer;
    private final Clock clock;
    private final int maxThreadCount;
    private final LongSupplier loadDelayNanos;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int activeThreadCount;
    private int wakingThreadCount;
    private long startedCount;
    private long meanTaskNanos;
    private boolean checkScheduled;

    /** {@code threads} must give each task a thread of its own. The tasks of this pool must not throw. */
    WorkerPool(Executor threads, EventLoop timer, Clock clock, int maxThreadCount) {
        this(threads, timer, clock, maxThreadCount, () -> 0);
    }

    /** A task may wait longer by half of {@code loadDelayNanos}, so that one thread serves what arrives in one poll. */
    WorkerPool(Executor threads, EventLoop timer, Clock clock, int maxThreadCount, LongSupplier loadDelayNanos) {
        this.loadDelayNanos = loadDelayNanos;
        this.threads = threads;
        this.timer = timer;
        this.clock = clock;
        this.maxThreadCount = maxThreadCount;
    }

    @Override
    public void execute(Runnable task) {
        int newThreadCount;
        synchronized (this) {
            tasks.add(task);
            boolean threadNeeded = tasks.size() > activeThreadCount * QUEUED_TASKS_PER_THREAD
                    || tasks.size() * meanTaskNanos
                            > activeThreadCount * (MAX_EXPECTED_WAIT_NANOS + loadDelayNanos.getAsLong() / 2);
            newThreadCount = threadNeeded && activeThreadCount < EAGER_THREAD_COUNT ? reserveThreads(1) : 0;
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
            long earlierStartedCount = startedCount;
            timer.schedule(
                    MAX_QUEUE_DELAY.plusNanos(loadDelayNanos.getAsLong() / 2),
                    () -> checkProgress(earlierStartedCount, expectedStartedCount));
        }
    }

    /** Wakes a thread for each task that was already queued when the check was scheduled. */
    private void checkProgress(long earlierStartedCount, long expectedStartedCount) {
        int newThreadCount;
        synchronized (this) {
            checkScheduled = false;
            // A thread that was woken and has not run yet is waiting for a core.
            int growthCount =
                    wakingThreadCount > 0 ? 0 : startedCount == earlierStartedCount ? STALLED_GROWTH_COUNT : 1;
            newThreadCount = reserveThreads(Math.min(
                    expectedStartedCount - startedCount,
                    Math.max(growthCount, EAGER_THREAD_COUNT - activeThreadCount)));
            if (!tasks.isEmpty()) {
                scheduleCheck();
            }
        }
        startThreads(newThreadCount);
    }

    private int reserveThreads(long requestedCount) {
        int count = Math.clamp(requestedCount, 0, maxThreadCount - activeThreadCount);
        activeThreadCount += count;
        wakingThreadCount += count;
        return count;
    }

    private void startThreads(int count) {
        for (int index = 0; index < count; index++) {
            threads.execute(this::runTasks);
        }
    }

    private void runTasks() {
        long startNanos = clock.getMonotonicNanos();
        Runnable task = takeFirstTask();
        while (task != null) {
            task.run();
            long endNanos = clock.getMonotonicNanos();
            task = recordAndTakeTask(endNanos - startNanos);
            startNanos = endNanos;
        }
    }

    private synchronized @Nullable Runnable takeFirstTask() {
        wakingThreadCount--;
        return takeTask();
    }

    private synchronized @Nullable Runnable recordAndTakeTask(long finishedTaskNanos) {
        meanTaskNanos += (Math.min(finishedTaskNanos, MAX_SAMPLE_NANOS) - meanTaskNanos) / SAMPLE_WEIGHT_DIVISOR;
        return takeTask();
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
