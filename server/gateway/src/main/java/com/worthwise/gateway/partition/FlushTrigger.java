package com.worthwise.gateway.partition;

import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;

/**
 * Runs a flush at most once per linger interval. A request after an idle interval flushes at once, so batching adds
 * latency under load only. Delayed flushes fall on multiples of the linger, so those of all partitions share one wake-up
 * and one system call for each peer. Thread-safe.
 */
public final class FlushTrigger {
    private final NodeEnvironment environment;
    private final long lingerNanos;
    private final Runnable flush;
    private long nextFlushNanos;
    private boolean scheduled;

    public FlushTrigger(NodeEnvironment environment, Duration linger, Runnable flush) {
        this.environment = environment;
        this.lingerNanos = Math.max(1, linger.toNanos());
        this.flush = flush;
        nextFlushNanos = environment.getClock().getMonotonicNanos();
    }

    public void requestFlush() {
        synchronized (this) {
            if (scheduled) {
                return;
            }
            long nowNanos = environment.getClock().getMonotonicNanos();
            long delayNanos = nextFlushNanos - nowNanos;
            if (delayNanos > 0) {
                scheduled = true;
                nextFlushNanos += lingerNanos;
                environment.getTimer().schedule(Duration.ofNanos(delayNanos), this::runScheduledFlush);
                return;
            }
            nextFlushNanos = nowNanos - Math.floorMod(nowNanos, lingerNanos) + lingerNanos;
        }
        flush.run();
    }

    private void runScheduledFlush() {
        synchronized (this) {
            scheduled = false;
        }
        flush.run();
    }
}
