package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskSpace;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Keeps RocksDB from stalling writes for a compaction that {@link CompactionLimit} postpones. Such a stall would block an event
 * loop, and with it the deletions that free space. Thread-safe.
 */
final class WriteStallLimits {
    static final int SLOWDOWN_FILE_COUNT = 30;
    static final int STOP_FILE_COUNT = 50;
    private static final int CHECKED_FILE_COUNT = 24;
    private static final int UNLIMITED_FILE_COUNT = 1 << 30;

    private final Set<ColumnFamilyHandle> unlimitedFamilies = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Call it before the first write and before each flush. */
    synchronized void updateLimits(RocksDB database, ColumnFamilyHandle family, DiskSpace space)
            throws RocksDBException {
        boolean unlimited = unlimitedFamilies.contains(family);
        if (Integer.parseInt(database.getProperty(family, "rocksdb.num-files-at-level0")) < CHECKED_FILE_COUNT) {
            if (unlimited) {
                setLimits(database, family, SLOWDOWN_FILE_COUNT, STOP_FILE_COUNT);
                unlimitedFamilies.remove(family);
            }
        } else if (!unlimited
                && space.getRewriteBytes() < database.getLongProperty(family, "rocksdb.live-sst-files-size")) {
            setLimits(database, family, UNLIMITED_FILE_COUNT, UNLIMITED_FILE_COUNT);
            unlimitedFamilies.add(family);
        }
    }

    private static void setLimits(RocksDB database, ColumnFamilyHandle family, int slowdownCount, int stopCount)
            throws RocksDBException {
        database.setOptions(
                family,
                MutableColumnFamilyOptions.builder()
                        .setLevel0SlowdownWritesTrigger(slowdownCount)
                        .setLevel0StopWritesTrigger(stopCount)
                        .build());
    }
}
