package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A workspace that has postings in a text replica, or is getting them. Thread-safe.
 *
 * <p>Once it is built, the postings hold every document except those that its queue names above {@code indexedVersion}.
 */
final class IndexedWorkspace {
    /** Changes whose indexing is requested within this time do not count as deferred. */
    private static final long PROMPT_REQUEST_MILLIS = 1000;

    final ByteString key;
    /** Identifies it in the postings. A workspace that is deleted and written again gets another. */
    final int number;
    /** At least the sum of {@link DocumentReader#estimateCost} over the queue above the indexed version. */
    final AtomicLong queuedCost = new AtomicLong();

    /** As of its latest search of the postings. */
    volatile long chunkCount;

    /** True once a search during the build has found it too large for a scan. Later ones need not measure it again. */
    volatile boolean exceedsScanLimit;

    /** Set after the refresh that makes it true. */
    volatile Progress progress;

    /** True while it waits for the indexer. */
    private boolean due;

    private long indexedLogTimeMillis;
    private long deferredLogTimeMillis;

    /** {@code buildKey} is where the first pass over the documents continues, or null after that pass. */
    record Progress(long indexedVersion, @Nullable ByteString buildKey) {
        boolean isBuilt() {
            return buildKey == null;
        }
    }

    IndexedWorkspace(ByteString key, int number, Progress progress) {
        this.key = key;
        this.number = number;
        this.progress = progress;
    }

    /** Returns false if it was due already. */
    synchronized boolean markDue(long logTimeMillis) {
        if (due) {
            return false;
        }
        due = true;
        if (logTimeMillis - indexedLogTimeMillis > PROMPT_REQUEST_MILLIS) {
            deferredLogTimeMillis = logTimeMillis - PROMPT_REQUEST_MILLIS;
        }
        return true;
    }

    synchronized void markIndexed(long logTimeMillis) {
        due = false;
        indexedLogTimeMillis = logTimeMillis;
    }

    /** Queued changes before this log time are deferred: they are old because nothing asked for them, not because the indexer is late. */
    synchronized long getDeferredLogTimeMillis() {
        return deferredLogTimeMillis;
    }
}
