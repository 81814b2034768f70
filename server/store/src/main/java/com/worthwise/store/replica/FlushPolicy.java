package com.worthwise.store.replica;

import java.time.Duration;

/**
 * Decides at regular checks whether a replica flushes. Each flush adds a file to every table, and a few such files cause a
 * compaction, so a replica with few writes waits until it has more. The bytes that it waits for bound its replay after a crash.
 */
final class FlushPolicy {
    static final long MIN_FLUSHED_BYTES = 2 << 20;
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(30);

    private final Duration checkInterval;
    private final long maxCheckCount;
    private long checkCount;
    private long checkedBytes;
    private long flushedBytes;

    FlushPolicy(Duration maxFlushInterval) {
        checkInterval = maxFlushInterval.compareTo(MAX_CHECK_INTERVAL) < 0 ? maxFlushInterval : MAX_CHECK_INTERVAL;
        maxCheckCount = maxFlushInterval.dividedBy(MAX_CHECK_INTERVAL);
        // The first check flushes, because a replica that has never flushed is copied again after a crash.
        checkCount = maxCheckCount;
    }

    Duration getCheckInterval() {
        return checkInterval;
    }

    /** Returns true if the caller must flush now. {@code writtenBytes} is the total of all the replica's writes. */
    boolean checkFlushDue(long writtenBytes) {
        // The flush of an idle replica releases its buffers, and does nothing if it has none.
        boolean idle = writtenBytes == checkedBytes;
        checkedBytes = writtenBytes;
        if (++checkCount < maxCheckCount && !idle && writtenBytes - flushedBytes < MIN_FLUSHED_BYTES) {
            return false;
        }
        checkCount = 0;
        flushedBytes = writtenBytes;
        return true;
    }
}
