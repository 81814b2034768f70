package com.worthwise.log.write;

import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the prepared requests of a partition become an entry. They wait for the previous entry and for the requests that workers
 * are still preparing, but at most for the linger. So an idle partition adds no delay, and entries grow with the commit time.
 * Thread-safe.
 */
final class EntryTrigger {
    private final EventLoop loop;
    private final WriteQueue queue;
    private final Duration linger;
    private final Runnable proposeEntries;
    private EventLoop.@Nullable ScheduledTask lingerTask;
    private boolean lingerExpired;
    private int unappliedEntryCount;

    /** {@code proposeEntries} runs on {@code loop}, and must propose entries while {@link #isEntryDue} and nothing else blocks it. */
    EntryTrigger(EventLoop loop, WriteQueue queue, Duration linger, Runnable proposeEntries) {
        this.loop = loop;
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
        if (lingerExpired || queue.hasFullEntry() || (unappliedEntryCount == 0 && !queue.hasReservedWrite())) {
            return true;
        }
        if (lingerTask == null) {
            lingerTask = loop.schedule(linger, this::expireLinger);
        }
        return false;
    }

    synchronized int getUnappliedEntryCount() {
        return unappliedEntryCount;
    }

    synchronized void recordProposedEntry() {
        unappliedEntryCount++;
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
