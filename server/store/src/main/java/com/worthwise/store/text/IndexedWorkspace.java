package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A workspace that has postings in a text replica, or is getting them. Thread-safe.
 *
 * <p>Once it is built, the postings hold every document except those that its queue names above {@code indexedVersion}.
 */
final class IndexedWorkspace {
    final ByteString key;
    /** Identifies it in the postings. A workspace that is deleted and written again gets another. */
    final int number;
    /** At least the sum of {@link DocumentReader#estimateCost} over the queue above the indexed version. */
    final AtomicLong queuedCost = new AtomicLong();
    /** True while it waits for the indexer. */
    final AtomicBoolean due = new AtomicBoolean();

    /** As of its latest search of the postings. */
    volatile long chunkCount;

    /** Set after the refresh that makes it true. */
    volatile Progress progress;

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
}
