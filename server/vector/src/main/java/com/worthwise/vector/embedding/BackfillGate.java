package com.worthwise.vector.embedding;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Holds the tasks of a node's backfill replicas in front of one {@link EmbeddingScheduler}, so that the chunk of an edit never
 * queues behind them. Thread-safe. Its queue is bounded by the replicas' resident chunks.
 *
 * <p>The scheduler has at most a window of batches from here, which leaves a quarter of its call slots free. The window halves
 * after an interval in which the node was congested or its tasks queued at the server, and otherwise grows.
 * It keeps one batch, because the lag of a failed previous embedder
 * ends only with the backfill.
 */
public final class BackfillGate {
    private static final long ADJUSTMENT_INTERVAL_MILLIS = 500;
    private static final Duration RATE_POLL_INTERVAL = Duration.ofMillis(250);
    private static final long MAX_PAUSE_MILLIS = 2000;
    private static final double MAX_SLOT_SHARE = 0.75;
    private static final double WINDOW_GROWTH = 1.125;
    private static final double MIN_ALLOWED_DELAY_MILLIS = 150;

    /** With the smallest window, the baseline follows a server that has become slower by this share in each interval. */
    private static final double BASELINE_DRIFT = 1.0 / 64;

    private static final double NANOS_PER_SECOND = 1e9;

    private final EmbeddingScheduler scheduler;
    private final int batchSize;
    private final BackfillSignals signals;
    private final Clock clock;
    private final EventLoop timer;

    /** Its unit is a nanosecond, because the rate changes. */
    private final Throttle throttle;

    private final SequencedSet<EmbeddingTask> waitingTasks = new LinkedHashSet<>();
    private final Map<EmbeddingTask, Long> admissionMillisByTask = new HashMap<>();
    private double windowBatchCount = 1;
    private long adjustmentMillis;
    private long latencySumMillis;
    private int latencyCount;

    /** The time from a task's admission to its result while nothing queues. */
    private double baselineMillis = Double.POSITIVE_INFINITY;

    private boolean paused;

    public BackfillGate(
            EmbeddingScheduler scheduler, int batchSize, BackfillSignals signals, NodeEnvironment environment) {
        this.scheduler = scheduler;
        this.batchSize = batchSize;
        this.signals = signals;
        clock = environment.getClock();
        timer = environment.getTimer();
        throttle = new Throttle(clock, (long) NANOS_PER_SECOND);
        adjustmentMillis = clock.getMonotonicMillis();
    }

    void submitTasks(List<EmbeddingTask> tasks) {
        synchronized (this) {
            waitingTasks.addAll(tasks);
        }
        admitTasks();
    }

    /** Forgets {@code tasks}, which the scheduler has returned. */
    void finishTasks(List<EmbeddingTask> tasks) {
        long nowMillis = clock.getMonotonicMillis();
        synchronized (this) {
            for (EmbeddingTask task : tasks) {
                Long admissionMillis = admissionMillisByTask.remove(task);
                if (admissionMillis != null) {
                    latencySumMillis += nowMillis - admissionMillis;
                    latencyCount++;
                }
            }
        }
        admitTasks();
    }

    /** Forgets {@code tasks}, and returns those that had not reached the scheduler. */
    List<EmbeddingTask> removeTasks(Collection<EmbeddingTask> tasks) {
        List<EmbeddingTask> unsentTasks = new ArrayList<>();
        synchronized (this) {
            for (EmbeddingTask task : tasks) {
                if (admissionMillisByTask.remove(task) == null && waitingTasks.remove(task)) {
                    unsentTasks.add(task);
                }
            }
        }
        admitTasks();
        return unsentTasks;
    }

    private void admitTasks() {
        List<EmbeddingTask> tasks = takeTasks(scheduler.getCallLimit());
        if (!tasks.isEmpty()) {
            scheduler.submitTasks(tasks);
        }
    }

    private synchronized List<EmbeddingTask> takeTasks(int callLimit) {
        if (paused || waitingTasks.isEmpty()) {
            return List.of();
        }
        double chunksPerSecond = signals.getChunksPerSecond();
        if (chunksPerSecond == 0) {
            pauseFor(RATE_POLL_INTERVAL);
            return List.of();
        }
        long nowMillis = clock.getMonotonicMillis();
        adjustWindow(callLimit, nowMillis);
        List<EmbeddingTask> tasks = new ArrayList<>();
        // A low rate gets batches of at most a second, so that a new limit applies soon.
        int maxCount = Math.clamp((long) chunksPerSecond, 1, batchSize);
        while (!paused
                && !waitingTasks.isEmpty()
                && admissionMillisByTask.size() < ((int) windowBatchCount) * batchSize) {
            int count = Math.min(maxCount, waitingTasks.size());
            for (int index = 0; index < count; index++) {
                tasks.add(waitingTasks.removeFirst());
                admissionMillisByTask.put(tasks.getLast(), nowMillis);
            }
            Duration delay = throttle.chargeUnits(
                    (long) (count * NANOS_PER_SECOND / chunksPerSecond), clock.getMonotonicNanos());
            if (delay.toMillis() > 0) {
                pauseFor(delay);
            }
        }
        return tasks;
    }

    private void adjustWindow(int callLimit, long nowMillis) {
        if (nowMillis - adjustmentMillis >= ADJUSTMENT_INTERVAL_MILLIS && latencyCount > 0) {
            double meanMillis = (double) latencySumMillis / latencyCount;
            latencySumMillis = 0;
            latencyCount = 0;
            baselineMillis = Math.min(baselineMillis, meanMillis);
            if (windowBatchCount < 2) {
                baselineMillis += BASELINE_DRIFT * (meanMillis - baselineMillis);
            }
            boolean queueing = meanMillis > baselineMillis + Math.max(MIN_ALLOWED_DELAY_MILLIS, baselineMillis / 2);
            windowBatchCount = queueing || signals.hasCongestionSince(adjustmentMillis)
                    ? windowBatchCount / 2
                    : windowBatchCount * WINDOW_GROWTH + 1;
            adjustmentMillis = nowMillis;
            if (queueing && windowBatchCount < 1) {
                // The smallest windows of all nodes together can still fill a slow server's queue.
                pauseFor(Duration.ofMillis(Math.min(MAX_PAUSE_MILLIS, (long) (2 * (meanMillis - baselineMillis)))));
            }
        }
        windowBatchCount = Math.max(1, Math.min(windowBatchCount, MAX_SLOT_SHARE * callLimit));
    }

    private void pauseFor(Duration delay) {
        paused = true;
        timer.schedule(delay, () -> {
            synchronized (this) {
                paused = false;
            }
            admitTasks();
        });
    }
}
