package com.worthwise.storage.rocks;

import com.worthwise.storage.file.IoStatistics;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;

/** Attributes the blocks that RocksDB reads from files, which it counts for each thread. */
final class BlockReadCounter {
    private static final ThreadLocal<BlockReadCounter> THREAD_COUNTER = new ThreadLocal<>();

    private final PerfContext context;
    private long reportedCount;
    private long reportedBytes;
    private long indexAndFilterReadCount;

    private BlockReadCounter(RocksDB database) {
        database.setPerfLevel(PerfLevel.ENABLE_COUNT);
        context = database.getPerfContext();
    }

    /** Adds the reads that the calling thread has made since its previous call to {@code source}. Returns true if one was of
     * an index or a filter. It ignores a virtual thread. */
    static boolean recordReads(RocksDB database, IoStatistics.Source source, IoStatistics.Activity activity) {
        BlockReadCounter counter = THREAD_COUNTER.get();
        if (counter == null) {
            // The native context ends with the carrier thread, which a virtual thread can outlive.
            if (Thread.currentThread().isVirtual()) {
                return false;
            }
            counter = new BlockReadCounter(database);
            THREAD_COUNTER.set(counter);
        }
        long readCount = counter.context.getBlockReadCount();
        if (readCount != counter.reportedCount) {
            long readBytes = counter.context.getBlockReadByte();
            source.getCounters(activity)
                    .recordReads(readCount - counter.reportedCount, readBytes - counter.reportedBytes);
            counter.reportedCount = readCount;
            counter.reportedBytes = readBytes;
            long previousCount = counter.indexAndFilterReadCount;
            counter.indexAndFilterReadCount =
                    counter.context.getIndexBlockReadCount() + counter.context.getFilterBlockReadCount();
            return counter.indexAndFilterReadCount != previousCount;
        }
        return false;
    }
}
