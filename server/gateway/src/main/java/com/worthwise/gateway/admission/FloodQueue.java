package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of one kind and one suspect within their {@link FloodWindow}, in order. Those that revoke access are never
 * refused, so only their admission pool bounds the queue. Thread-safe.
 */
final class FloodQueue {
    /** A client that resends at once would otherwise occupy a network thread with refusals. */
    private static final Duration REFUSAL_DELAY = Duration.ofMillis(50);

    private static final double MIN_DURATION_WEIGHT = 0.05;
    private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

    private final RequestKind kind;
    private final Clock clock;
    private final EventLoop timer;
    private final FloodWindow window;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private int runningCount;
    private double meanDurationNanos;

    /** True between two requests of a window below 1. */
    private boolean paused;

    // These describe the current period.
    private boolean queueing = true;
    private int arrivedCount;
    private int servedCount;
    private int refusedCount;
    private int downstreamRefusedCount;
    private int peakRunningCount;
    private boolean waited;

    private record Waiter(long enqueuedNanos, CompletableFuture<Boolean> admission) {}

    FloodQueue(RequestKind kind, @Nullable FloodOnset onset, double regularRate, Clock clock, EventLoop timer) {
        this.kind = kind;
        window = new FloodWindow(kind, onset, regularRate);
        this.clock = clock;
        this.timer = timer;
    }

    static ApiException createRefusal() {
        return new ApiException(
                ErrorCode.OVERLOADED,
                "the workspace's requests exceed its share of the cluster, and delay other workspaces");
    }

    /** Returns a future that fails with a refusal, or else the caller must call {@link #finishRequest}. */
    synchronized CompletableFuture<Boolean> startRequest() {
        arrivedCount++;
        if (waiters.isEmpty() && tryStart()) {
            return CompletableFuture.completedFuture(true);
        }
        waited = true;
        CompletableFuture<Boolean> admission = new CompletableFuture<>();
        if (isFull()) {
            recordRefusal();
            timer.schedule(REFUSAL_DELAY, () -> admission.completeExceptionally(createRefusal()));
        } else {
            queueing = true;
            // The window tells a flood by its excess, whether that is refused or waits.
            refusedCount += exceedsMaxWait() ? 1 : 0;
            waiters.add(new Waiter(clock.getMonotonicNanos(), admission));
        }
        return admission;
    }

    /** Returns true if a further request must be refused. */
    synchronized boolean isFull() {
        return !kind.revokesAccess() && exceedsMaxWait();
    }

    private boolean exceedsMaxWait() {
        return window.isLimited()
                && !waiters.isEmpty()
                && (waiters.size() + 1) * meanDurationNanos / window.getSize() > (double) kind.maxWaitNanos;
    }

    /** Counts a request that was refused before {@link #startRequest}. */
    synchronized void recordEarlyRefusal() {
        arrivedCount++;
        recordRefusal();
    }

    private void recordRefusal() {
        queueing = true;
        refusedCount++;
    }

    synchronized void recordQueueing() {
        queueing = true;
    }

    void finishRequest(long durationNanos, boolean refused) {
        synchronized (this) {
            runningCount--;
            if (refused) {
                recordRefusal();
                downstreamRefusedCount++;
            } else {
                servedCount++;
                // The first requests of a period weigh more, so that the mean of a slow flow is recent too.
                double weight = meanDurationNanos == 0 ? 1 : Math.max(MIN_DURATION_WEIGHT, 1.0 / (servedCount + 1));
                meanDurationNanos += weight * ((double) durationNanos - meanDurationNanos);
            }
            if (window.getSize() < 1 && runningCount == 0) {
                paused = true;
                long pauseNanos = (long) ((double) durationNanos * (1 / window.getSize() - 1));
                timer.schedule(Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE_NANOS)), this::endPause);
            }
        }
        startWaiters();
    }

    /** Adapts the window, and returns false if the queue is not needed any more. */
    boolean finishPeriod(Contention contention) {
        synchronized (this) {
            window.recordPeriod(
                    new FloodWindow.Demand(
                            queueing,
                            waited,
                            arrivedCount,
                            servedCount,
                            refusedCount,
                            downstreamRefusedCount,
                            peakRunningCount,
                            meanDurationNanos),
                    contention);
            queueing = !waiters.isEmpty();
            waited = queueing;
            downstreamRefusedCount = 0;
            arrivedCount = 0;
            servedCount = 0;
            refusedCount = 0;
            peakRunningCount = runningCount;
            if (window.isExpired() && waiters.isEmpty()) {
                return false;
            }
        }
        startWaiters();
        return true;
    }

    synchronized boolean isLimited() {
        return window.isLimited();
    }

    private void endPause() {
        synchronized (this) {
            paused = false;
        }
        startWaiters();
    }

    private void startWaiters() {
        List<Waiter> started = new ArrayList<>();
        List<Waiter> expired = new ArrayList<>();
        synchronized (this) {
            long minEnqueuedNanos = clock.getMonotonicNanos() - 2 * kind.maxWaitNanos;
            while (!waiters.isEmpty()) {
                if (window.isLimited()
                        && !kind.revokesAccess()
                        && waiters.getFirst().enqueuedNanos() - minEnqueuedNanos < 0) {
                    recordRefusal();
                    expired.add(waiters.removeFirst());
                } else if (tryStart()) {
                    started.add(waiters.removeFirst());
                } else {
                    break;
                }
            }
        }
        started.forEach(waiter -> waiter.admission().complete(true));
        expired.forEach(waiter -> waiter.admission().completeExceptionally(createRefusal()));
    }

    private boolean tryStart() {
        if (paused || runningCount + 1 > Math.max(1, window.getSize())) {
            return false;
        }
        runningCount++;
        peakRunningCount = Math.max(peakRunningCount, runningCount);
        return true;
    }
}
