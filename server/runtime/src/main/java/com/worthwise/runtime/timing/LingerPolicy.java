package com.worthwise.runtime.timing;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import java.time.Duration;

/**
 * Runs a flush at most once in each linger interval, however often it is requested. A request in an interval without a
 * flush is not delayed, so batching adds latency under load only. Intervals start at multiples of the linger on the
 * monotonic clock, so the delayed flushes of a node share one wake-up, socket write and fsync. Thread-safe.
 */
public final class LingerPolicy {
    private final EventLoop loop;
    private final Clock clock;
    private final long lingerNanos;
    private final Runnable flush;
    private long nextFlushNanos;
    private boolean scheduled;

    public LingerPolicy(EventLoop loop, Clock clock, Duration linger, Runnable flush) {
        this.loop = loop;
        this.clock = clock;
        this.lingerNanos = Math.max(1, linger.toNanos());
        this.flush = flush;
        nextFlushNanos = clock.getMonotonicNanos();
    }

    /** Flushes on the calling thread if no delay is due, and otherwise on the loop. */
    public void requestFlush() {
        if (reserveImmediateFlush()) {
            runFlush();
        }
    }

    /** Flushes on the loop, never within this call. */
    public void scheduleFlush() {
        if (reserveImmediateFlush()) {
            loop.execute(this::runFlush);
        }
    }

    /** Returns false if a flush is already pending, or if this call has scheduled a delayed one. */
    private synchronized boolean reserveImmediateFlush() {
        if (scheduled) {
            return false;
        }
        scheduled = true;
        long nowNanos = clock.getMonotonicNanos();
        long delayNanos = nextFlushNanos - nowNanos;
        if (delayNanos > 0) {
            nextFlushNanos += lingerNanos;
            loop.schedule(Duration.ofNanos(delayNanos), this::runFlush);
            return false;
        }
        nextFlushNanos = nowNanos - Math.floorMod(nowNanos, lingerNanos) + lingerNanos;
        return true;
    }

    private void runFlush() {
        synchronized (this) {
            scheduled = false;
        }
        flush.run();
    }
}
