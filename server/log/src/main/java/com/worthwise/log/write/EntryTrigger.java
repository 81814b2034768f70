package com.worthwise.log.write;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.timing.BatchScale;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the prepared requests of a partition become an entry. They wait for the previous entry and for the requests that workers
 * are still preparing, but at most for the linger. So an idle partition adds no delay, and entries grow with the commit time.
 * Unless the node is idle, they also wait for the rest of their round, by {@link BatchScale}.
 * A token bucket allows two entries for each linger, in case the requests of a round do not arrive together. That interval grows by
 * {@link BatchScale} too, because the workers of a busy node spread a round over its whole length. Thread-safe.
 */
final class EntryTrigger {
    /** With the default settings, the wait for the rest of a round is a tenth of the interval between rounds. */
    private static final int ROUND_WAIT_DIVISOR = 10;

    private final EventLoop loop;
    private final DoubleSupplier cpuUtilization;
    private final Clock clock;
    private final WriteQueue queue;
    private final Duration linger;
    private final Runnable proposeEntries;
    private EventLoop.@Nullable ScheduledTask lingerTask;
    private boolean lingerExpired;
    private int unappliedEntryCount;
    /** The time from which the bucket has a token. */
    private long nextEntryNanos;

    /** {@code proposeEntries} runs on {@code loop}, and must propose entries while {@link #isEntryDue} and nothing else blocks it. */
    EntryTrigger(
            EventLoop loop,
            Clock clock,
            DoubleSupplier cpuUtilization,
            WriteQueue queue,
            Duration linger,
            Runnable proposeEntries) {
        this.loop = loop;
        this.cpuUtilization = cpuUtilization;
        this.clock = clock;
        nextEntryNanos = clock.getMonotonicNanos() - BatchScale.MAX_FACTOR * linger.toNanos();
        this.queue = queue;
        this.linger = linger;
        this.proposeEntries = proposeEntries;
    }

    /** Call it after a worker has finished a request, with or without success. */
    void handlePreparedWrite() {
        if (isEntryDue()) {
            loop.execute(proposeEntries);
        }
    }

    /** If requests wait and are not due, it starts their linger. */
    synchronized boolean isEntryDue() {
        if (!queue.hasPreparedWrite()) {
            lingerExpired = false;
            if (lingerTask != null) {
                lingerTask.cancel();
                lingerTask = null;
            }
            return false;
        }
        long waitNanos = nextEntryNanos - clock.getMonotonicNanos();
        int factor = BatchScale.computeFactor(cpuUtilization.getAsDouble());
        waitNanos = Math.max(waitNanos, factor * linger.toNanos() / ROUND_WAIT_DIVISOR);
        if (lingerExpired
                || queue.hasFullEntry()
                || (waitNanos <= 0 && unappliedEntryCount == 0 && !queue.hasReservedWrite())) {
            return true;
        }
        if (lingerTask == null) {
            lingerTask = loop.schedule(waitNanos > 0 ? Duration.ofNanos(waitNanos) : linger, this::expireLinger);
        }
        return false;
    }

    synchronized int getUnappliedEntryCount() {
        return unappliedEntryCount;
    }

    synchronized void recordProposedEntry() {
        unappliedEntryCount++;
        long nowNanos = clock.getMonotonicNanos();
        long spacingNanos = linger.toNanos() / 2 * Math.max(1, BatchScale.computeFactor(cpuUtilization.getAsDouble()));
        nextEntryNanos = Math.clamp(nextEntryNanos, nowNanos - spacingNanos, nowNanos) + spacingNanos;
    }

    synchronized void recordFinishedEntry() {
        unappliedEntryCount--;
    }

    private void expireLinger() {
        synchronized (this) {
            lingerTask = null;
            lingerExpired = true;
        }
        proposeEntries.run();
    }
}
