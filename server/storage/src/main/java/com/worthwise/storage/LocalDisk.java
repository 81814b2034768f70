package com.worthwise.storage;

import com.worthwise.storage.cache.RowMemory;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.rocks.RocksRowStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The storage engine on a directory of the local file system, with RocksDB as its row store. */
public final class LocalDisk extends StorageEngine {
    /** The row caches save CPU, but memtables and cached blocks save disk I/O, so those come first. */
    private static final long PREFERRED_ROCKS_BYTES = 256 << 20;

    private static final int CACHE_LINE_BYTES = 64;
    private static final long WRITE_BACK_BYTES = 4 << 20;
    private static final long MIN_BLOB_FILE_BYTES = 4 << 20;
    /** Relative to the memory of the engine, which is about the size of the page cache. */
    private static final int MAX_CACHED_BLOB_RATIO = 4;

    private final LocalVolume volume;

    /** All databases share {@code memoryBytes} for the row caches, the memtables and the block cache. */
    public LocalDisk(Path root, long memoryBytes) {
        this(
                new LocalVolume(root),
                memoryBytes,
                Math.clamp((memoryBytes - PREFERRED_ROCKS_BYTES) / 2, memoryBytes / 32, memoryBytes / 3));
    }

    private LocalDisk(LocalVolume volume, long memoryBytes, long rowCacheBytes) {
        super(
                volume,
                new RocksRowStore(volume, ThreadTaskRunner.INSTANCE, memoryBytes - rowCacheBytes),
                ThreadTaskRunner.INSTANCE,
                new RowMemory(
                        rowCacheBytes,
                        memoryBytes / 16,
                        size -> Arena.global().allocate(size, CACHE_LINE_BYTES).asByteBuffer()),
                WRITE_BACK_BYTES,
                MIN_BLOB_FILE_BYTES,
                MAX_CACHED_BLOB_RATIO * memoryBytes);
        this.volume = volume;
    }

    public void registerMeters(MeterRegistry registry) {
        volume.getStatistics().registerMeters(registry);
    }

    /** Returns the sum of the sizes of all files in the directory. It reads every subdirectory. */
    public long measureUsedBytes() {
        return volume.measureUsedBytes();
    }
}
