package com.worthwise.runtime.disk;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store without a write-ahead log. Thread-safe. A write is visible at once and durable after the
 * next flush, which covers all tables atomically. The database also flushes by itself when its buffers fill.
 */
public interface Database extends DatabaseReader, CheckpointSource, AutoCloseable {
    /** Applies {@code batch} atomically. */
    void write(WriteBatch batch);

    /** Blocks until all earlier writes are durable. */
    void flush();

    /** Returns false only if every flush that ends after this call includes all earlier writes. */
    default boolean hasUnfinishedFlush() {
        return true;
    }

    /** Returns the value of {@code key} that would survive a crash now. */
    byte @Nullable [] getDurableValue(Table table, byte[] key);

    /** Returns a view of all rows. It can cost as much as a large write, so prefer reads by key on a hot path. */
    Snapshot createSnapshot();

    /** Returns a view that is current for the keys that start with {@code keyPrefix}, and may be older for others. */
    default Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return createSnapshot();
    }

    /**
     * Blocks while the range is compacted, which releases the space of deleted rows. Empty keys are unbounded. Like {@link
     * #eraseObsoleteData}, it fails as NO_SPACE if the disk cannot hold the rewritten files.
     */
    void compactRange(Table table, byte[] startKey, byte[] endKey);

    /** The same, but returns false in place of NO_SPACE. */
    default boolean tryCompactRange(Table table, byte[] startKey, byte[] endKey) {
        try {
            compactRange(table, startKey, endKey);
            return true;
        } catch (DiskException e) {
            if (e.isSpaceRefusal()) {
                return false;
            }
            throw e;
        }
    }

    /**
     * Flushes and rewrites the database in the background. The result completes, on any thread, once none of its files
     * holds a key or value that was deleted or replaced before this call. That includes waiting until the snapshots and
     * cursors that can read them are closed. A checkpoint is a separate database, and is not affected.
     */
    CompletableFuture<Void> eraseObsoleteData();

    /** Returns the approximate bytes of the range, blob files excluded. An empty {@code endKey} is unbounded. */
    long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey);

    /** Reads every file and checks its checksums. */
    void verifyChecksums();

    /** Closes without flushing. Later calls, also on open cursors and snapshots, fail with {@code CLOSED}. */
    @Override
    void close();

    /** An immutable view of the database. */
    interface Snapshot extends DatabaseReader, AutoCloseable {
        @Override
        void close();
    }
}
