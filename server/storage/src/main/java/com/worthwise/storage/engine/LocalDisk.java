package com.worthwise.storage.engine;

import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.ThreadTaskRunner;
import com.worthwise.storage.cache.RowMemory;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.rocks.RocksRowStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The storage engine on a directory of the local file system, with RocksDB as its row store. */
public final class LocalDisk extends StorageEngine {
    // RocksDB gets the fixed bytes and its share, within the maximum. A cached row takes less memory than its part of
    // the cached blocks.
    private static final long ROCKSDB_FIXED_BYTES = 24 << 20;
    private static final double ROCKSDB_SHARE = 0.27;
    private static final double MAX_ROCKSDB_SHARE = 0.75;

    private static final int WRITE_BACK_DIVISOR = 20;
    private static final int CACHE_LINE_BYTES = 64;
    private static final long WRITE_BACK_BYTES = 4 << 20;
    private static final long MIN_BLOB_FILE_BYTES = 4 << 20;
    /** Relative to the memory of the engine, which is about the size of the page cache. */
    private static final int MAX_CACHED_BLOB_RATIO = 4;

    /** A reference and the key of its part take about 130 bytes. This is a list of seven UUIDs. */
    private static final int MIN_INTERNED_BYTES = 256;

    private final LocalVolume volume;
    private final MemoryGovernor.Borrower memoryBorrower;

    /** All databases share {@code memoryBytes} for the row caches, the write buffers, the memtables and the block cache. */
    public LocalDisk(Path root, long memoryBytes) {
        this(root, memoryBytes, 0, false);
    }

    /**
     * @param maxBorrowedBytes what the row cache can use beyond {@code memoryBytes}: see {@link #getMemoryBorrower}
     * @param compressesAllRows the setting {@code storage.compress_all_rows}
     */
    public LocalDisk(Path root, long memoryBytes, long maxBorrowedBytes, boolean compressesAllRows) {
        this(new LocalVolume(root), memoryBytes, createRowMemory(memoryBytes, maxBorrowedBytes), compressesAllRows);
    }

    private LocalDisk(LocalVolume volume, long memoryBytes, RowMemory rowMemory, boolean compressesAllRows) {
        super(
                volume,
                new RocksRowStore(volume, ThreadTaskRunner.INSTANCE, computeRocksBytes(memoryBytes), compressesAllRows),
                ThreadTaskRunner.INSTANCE,
                rowMemory,
                WRITE_BACK_BYTES,
                MIN_BLOB_FILE_BYTES,
                MAX_CACHED_BLOB_RATIO * memoryBytes,
                MIN_INTERNED_BYTES);
        this.volume = volume;
        memoryBorrower = rowMemory.getMemoryBorrower();
        volume.getStatistics().registerMemory("borrowed", memoryBorrower::getBorrowedBytes);
    }

    /** Returns the row cache, which borrows nothing until it is given a limit. */
    public MemoryGovernor.Borrower getMemoryBorrower() {
        return memoryBorrower;
    }

    public void registerMeters(MeterRegistry registry) {
        volume.getStatistics().registerMeters(registry);
    }

    /** Returns the sum of the sizes of all files in the directory. It reads every subdirectory. */
    public long measureUsedBytes() {
        return volume.measureUsedBytes();
    }

    private static RowMemory createRowMemory(long memoryBytes, long maxBorrowedBytes) {
        long writeBackBytes = memoryBytes / WRITE_BACK_DIVISOR;
        return new RowMemory(
                memoryBytes - computeRocksBytes(memoryBytes) - writeBackBytes * 5 / 4,
                maxBorrowedBytes,
                new BufferBudget(writeBackBytes, ThreadTaskRunner.INSTANCE),
                size -> Arena.global().allocate(size, CACHE_LINE_BYTES).asByteBuffer());
    }

    private static long computeRocksBytes(long memoryBytes) {
        return (long) Math.min(MAX_ROCKSDB_SHARE * memoryBytes, ROCKSDB_FIXED_BYTES + ROCKSDB_SHARE * memoryBytes);
    }
}
