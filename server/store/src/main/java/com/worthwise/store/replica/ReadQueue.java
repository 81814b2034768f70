package com.worthwise.store.replica;

import com.worthwise.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Orders the reads that wait for a thread. Thread-safe.
 *
 * <p>A short queue is served in order. A long one is served newest first, and the oldest reads expire without running.
 * In order, an overloaded store would spend all its time on reads whose callers are about to time out. The reads of
 * light workspaces precede those of a workspace that fills the queue, and have reserved threads, because that workspace's
 * reads can hold all others for seconds.
 */
final class ReadQueue {
    private static final long MAX_IN_ORDER_WAIT_MILLIS = 100;

    /** For this long after an expiry, the queue counts as overloaded, and reads expire sooner. */
    private static final long OVERLOAD_MILLIS = 1000;

    private static final int OVERLOAD_WAIT_DIVISOR = 4;

    private final Clock clock;
    private final Executor executor;
    private final Executor reservedExecutor;
    private final Deque<QueuedRead> lightReads = new ArrayDeque<>();
    private final Deque<QueuedRead> otherReads = new ArrayDeque<>();
    private long overloadedUntilMillis = Long.MIN_VALUE;

    private record QueuedRead(long enqueuedMillis, long maxWaitMillis, Runnable onRun, Runnable onExpiry) {}

    ReadQueue(Clock clock, Executor executor, Executor reservedExecutor) {
        this.clock = clock;
        this.executor = executor;
        this.reservedExecutor = reservedExecutor;
    }

    /** Calls either {@code onRun}, within {@code maxWaitMillis}, or {@code onExpiry}. */
    void addRead(boolean lightWorkspace, long maxWaitMillis, Runnable onRun, Runnable onExpiry) {
        QueuedRead read = new QueuedRead(clock.getMonotonicMillis(), maxWaitMillis, onRun, onExpiry);
        synchronized (this) {
            (lightWorkspace ? lightReads : otherReads).addLast(read);
        }
        executor.execute(() -> takeAction(false).run());
        if (lightWorkspace) {
            reservedExecutor.execute(() -> takeAction(true).run());
        }
    }

    /** Removes one read unless a reserved thread has, because the executor holds one task for each. */
    private synchronized Runnable takeAction(boolean lightOnly) {
        long nowMillis = clock.getMonotonicMillis();
        boolean otherExpired = !otherReads.isEmpty() && isExpired(otherReads.getFirst(), nowMillis);
        Deque<QueuedRead> reads = !lightOnly && (lightReads.isEmpty() || otherExpired) ? otherReads : lightReads;
        if (reads.isEmpty()) {
            return () -> {};
        }
        QueuedRead oldest = reads.getFirst();
        boolean takeOldest =
                nowMillis - oldest.enqueuedMillis() <= MAX_IN_ORDER_WAIT_MILLIS || isExpired(oldest, nowMillis);
        QueuedRead read = takeOldest ? reads.removeFirst() : reads.removeLast();
        if (!isExpired(read, nowMillis)) {
            return read.onRun();
        }
        // One caller's short timeout is no evidence of an overload.
        if (nowMillis - read.enqueuedMillis() > MAX_IN_ORDER_WAIT_MILLIS) {
            overloadedUntilMillis = nowMillis + OVERLOAD_MILLIS;
        }
        return read.onExpiry();
    }

    private boolean isExpired(QueuedRead read, long nowMillis) {
        int divisor = nowMillis < overloadedUntilMillis ? OVERLOAD_WAIT_DIVISOR : 1;
        return nowMillis - read.enqueuedMillis() > read.maxWaitMillis() / divisor;
    }
}
