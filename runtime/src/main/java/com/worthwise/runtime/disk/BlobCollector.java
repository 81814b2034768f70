package com.worthwise.runtime.disk;

import java.util.concurrent.locks.ReentrantLock;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Controls the garbage collection of one table's blob files. Thread-safe. RocksDB moves the live blobs of the oldest
 * files in every compaction, however little garbage they hold, so this class enables that only while there is enough.
 */
final class BlobCollector {
    /** The share of blob files, oldest first, whose live blobs an automatic compaction moves. */
    private static final double AGE_CUTOFF = 0.25;

    private static final double MAX_GARBAGE_RATIO = 0.15;
    private static final double MAX_GARBAGE_RATIO_AFTER_MANUAL_COMPACTION = 0.1;

    private final ColumnFamilyHandle family;
    private final ReentrantLock lock = new ReentrantLock();
    private double ageCutoff;

    /** The table was opened with an age cutoff of 0. */
    BlobCollector(ColumnFamilyHandle family) {
        this.family = family;
    }

    /** Enables or disables the collection in automatic compactions, unless a manual one is running. */
    void adjustCollection(RocksDB database) throws RocksDBException {
        if (lock.tryLock()) {
            try {
                setAgeCutoff(database, exceedsGarbageRatio(database, MAX_GARBAGE_RATIO) ? AGE_CUTOFF : 0);
            } finally {
                lock.unlock();
            }
        }
    }

    /** Rewrites all blob files if they hold much garbage. A file mixes all key ranges, so a part would free nothing. */
    void collectAllFiles(RocksDB database, CompactRangeOptions options) throws RocksDBException {
        lock.lock();
        try {
            if (exceedsGarbageRatio(database, MAX_GARBAGE_RATIO_AFTER_MANUAL_COMPACTION)) {
                setAgeCutoff(database, 1);
                database.compactRange(family, null, null, options);
                setAgeCutoff(database, 0);
            }
        } finally {
            lock.unlock();
        }
    }

    private boolean exceedsGarbageRatio(RocksDB database, double ratio) throws RocksDBException {
        return database.getLongProperty(family, "rocksdb.live-blob-file-garbage-size")
                > ratio * database.getLongProperty(family, "rocksdb.live-blob-file-size");
    }

    private void setAgeCutoff(RocksDB database, double cutoff) throws RocksDBException {
        if (cutoff != ageCutoff) {
            database.setOptions(
                    family,
                    MutableColumnFamilyOptions.builder()
                            .setBlobGarbageCollectionAgeCutoff(cutoff)
                            .build());
            ageCutoff = cutoff;
        }
    }
}
