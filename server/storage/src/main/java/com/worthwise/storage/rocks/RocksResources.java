package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.file.LocalVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options, memory and threads that all databases of a node share. They live as long as the process. */
final class RocksResources {
    private static final long MIB = 1 << 20;
    private static final long MAX_BACKGROUND_BYTES_PER_SECOND = 2560 * MIB;
    private static final long RATE_LIMITER_REFILL_MICROS = 4000;
    private static final long MAX_MEMTABLE_BYTES = 64 * MIB;

    /** What the memtables leave for indexes, filters, and the data blocks of cursors and snapshots. */
    private static final long PREFERRED_BLOCK_BYTES = 20 * MIB;

    private static final int MAX_CACHE_SHARD_COUNT = 16;

    /**
     * The charges for memtables fall on random shards. In a small one they can leave no room for an index block of up to 1 MiB,
     * which each get would then read from its file again.
     */
    private static final long MIN_CACHE_SHARD_BYTES = 40 * MIB;
    /** Blocks that are read only once cannot evict this part. */
    private static final double PROTECTED_CACHE_SHARE = 0.35;

    /** Below this, the fixed cost of hundreds of databases exceeds the memory, so the options minimize that cost. */
    private static final long SMALL_ENGINE_BYTES = 54 * MIB;

    /** Below this, the options also minimize the open files, for 60% more written bytes. */
    private static final long MINIMAL_ENGINE_BYTES = 38 * MIB;

    private static final int COMPRESSED_BLOCK_BYTES = 8 << 10;

    static {
        loadNativeLibrary();
    }

    /** Holds data, index and filter blocks, and is charged for the memtables. */
    final Cache cache;

    final BufferBudget memtableBudget;
    final CompactionLimit compactionLimit;
    final DBOptions databaseOptions;
    final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    final ReadOptions readOptions = new ReadOptions();
    final ReadOptions uncachedReadOptions = new ReadOptions().setFillCache(false);

    /** A log file would take 170 KiB for each database: a buffer, and a copy of all options for its next rotation. */
    private final RocksLogger logger = new RocksLogger();

    private final Map<Table.Layout, ColumnFamilyOptions> tableOptions = new EnumMap<>(Table.Layout.class);

    RocksResources(long memoryBytes, boolean compressesAllRows, Executor executor, DiskSpace space) {
        compactionLimit = new CompactionLimit(space);
        int shardCount =
                Integer.highestOneBit(Math.clamp(memoryBytes / MIN_CACHE_SHARD_BYTES, 1, MAX_CACHE_SHARD_COUNT));
        cache = new LRUCache(memoryBytes, Integer.numberOfTrailingZeros(shardCount), false, PROTECTED_CACHE_SHARE);
        long memtableBytes =
                Math.clamp(memoryBytes - PREFERRED_BLOCK_BYTES, memoryBytes * 60 / 100, memoryBytes * 3 / 4);
        memtableBudget = new BufferBudget(memtableBytes, executor);
        space.addUnflushedByteCounter(memtableBudget::getTotalBytes);
        int threadCount =
                Math.clamp(Math.min(Runtime.getRuntime().availableProcessors() / 2, memoryBytes / (128 * MIB)), 2, 6);
        Env.getDefault()
                .setBackgroundThreads(threadCount, Priority.LOW)
                .setBackgroundThreads(threadCount, Priority.HIGH);
        databaseOptions = new DBOptions()
                .setMaxManifestFileSize(RocksManifest.MIN_REPLACED_BYTES)
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setAllowConcurrentMemtableWrite(false)
                .setEnableWriteThreadAdaptiveYield(false)
                .setAvoidUnnecessaryBlockingIO(true)
                // It flushes only if the unused parts of memtables, which memtableBudget omits, are large.
                .setWriteBufferManager(new WriteBufferManager(memtableBytes * 5 / 4, cache))
                .setRateLimiter(createRateLimiter())
                .setSstFileManager(compactionLimit.fileManager)
                .setMaxBackgroundJobs(4)
                // Each input file of each compaction holds this much of the page cache.
                .setCompactionReadaheadSize(Math.min(2 * MIB, Long.highestOneBit(memoryBytes / 512)))
                .setMaxFileOpeningThreads(2)
                .setTableCacheNumshardbits(0)
                .setBytesPerSync(MIB)
                .setAllowFAllocate(false)
                // Each database holds two such buffers, of at most 64 KiB, for its manifest and its unused WAL.
                .setWritableFileMaxBufferSize(memoryBytes < SMALL_ENGINE_BYTES ? 8 << 10 : MIB)
                .setLogger(logger)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        for (Table.Layout layout : Table.Layout.values()) {
            tableOptions.put(layout, createTableOptions(layout, cache, memoryBytes, compressesAllRows));
        }
    }

    ColumnFamilyOptions getTableOptions(Table.Layout layout) {
        return Objects.requireNonNull(tableOptions.get(layout));
    }

    /**
     * Spreads flushes and compactions over time, since all replicas of a log node flush at once. RocksDB tunes the
     * limit to the demand, by 5% every 100 refills, between a twentieth of the maximum and the maximum.
     */
    private static RateLimiter createRateLimiter() {
        return new RateLimiter(
                MAX_BACKGROUND_BYTES_PER_SECOND,
                RATE_LIMITER_REFILL_MICROS,
                RateLimiter.DEFAULT_FAIRNESS,
                RateLimiterMode.WRITES_ONLY,
                true);
    }

    private static ColumnFamilyOptions createTableOptions(
            Table.Layout layout, Cache cache, long memoryBytes, boolean compressesAllRows) {
        // An unaligned block costs one more page in each read from the disk.
        BlockBasedTableConfig format = new BlockBasedTableConfig()
                .setFormatVersion(StoredFormat.ROCKSDB_TABLE_VERSION)
                .setBlockAlign(true)
                .setBlockCache(cache)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setPinTopLevelIndexAndFilter(true);
        ColumnFamilyOptions options = new ColumnFamilyOptions()
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(MAX_MEMTABLE_BYTES)
                // Each table of each replica has a partly used block.
                .setArenaBlockSize(Math.clamp(Long.highestOneBit(memoryBytes / 4096), 16 << 10, MIB / 4))
                .setMaxWriteBufferNumber(4)
                // Keys are random, so each compaction of level 0 rewrites the whole next level.
                .setLevel0FileNumCompactionTrigger(18)
                .setLevel0SlowdownWritesTrigger(WriteStallLimits.SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(WriteStallLimits.STOP_FILE_COUNT)
                // Small memtables make level 0 small, so the next level must be small too.
                .setMaxBytesForLevelBase(
                        memoryBytes < SMALL_ENGINE_BYTES ? memoryBytes / 2 : Math.min(memoryBytes, 1024 * MIB));
        switch (layout) {
            case SMALL_VALUES -> tuneForPointReads(options, format, memoryBytes);
            case LARGE_VALUES -> {
                // The reference cache serves most reads.
                tuneForPointReads(options, format, memoryBytes);
                options.setLevel0FileNumCompactionTrigger(12).setOptimizeFiltersForHits(true);
            }
            case CLUSTERED_VALUES -> {
                tuneForPointReads(options, format, memoryBytes);
                format.setBlockSize(16_384);
                // Each file of level 0 holds some rows of a request. The rows exist, so the last level needs no filter.
                options.setLevel0FileNumCompactionTrigger(6).setOptimizeFiltersForHits(true);
            }
            case WRITE_MOSTLY_VALUES, ARCHIVED_VALUES -> {
                // Such an index is usually evicted. Two levels make a miss small, but would slow frequent reads by 15%.
                format.setIndexType(IndexType.kTwoLevelIndexSearch);
                format.setFilterPolicy(new BloomFilter(10));
                options.setLevel0FileNumCompactionTrigger(20).setOptimizeFiltersForHits(true);
            }
            case QUEUE -> format.setFilterPolicy(new BloomFilter(10));
            case SCANNED_VALUES -> {
                // A search without cached full codes reads hundreds of these rows by key.
                tuneForPointReads(options, format, memoryBytes);
                format.setBlockSize(16_384).setBlockRestartInterval(8);
            }
        }
        if (memoryBytes < SMALL_ENGINE_BYTES) {
            // The first blocks of empty memtables would exceed their budget, and each write would cause a flush.
            options.setArenaBlockSize(4 << 10);
        }
        if (memoryBytes < MINIMAL_ENGINE_BYTES) {
            // So would their filters. Each open file takes about 12 KiB outside the cache.
            options.setMemtablePrefixBloomSizeRatio(0).setLevel0FileNumCompactionTrigger(4);
        }
        boolean readOften = layout == Table.Layout.SMALL_VALUES
                || layout == Table.Layout.CLUSTERED_VALUES
                || layout == Table.Layout.SCANNED_VALUES;
        if (!readOften || compressesAllRows) {
            compressLastLevel(options, format);
        }
        return options.setTableFormatConfig(format);
    }

    /** Compression stores the repeated IDs and readers of a block once. The upper levels are rewritten too soon for it to pay. */
    private static void compressLastLevel(ColumnFamilyOptions options, BlockBasedTableConfig format) {
        format.setBlockAlign(false).setBlockSize(COMPRESSED_BLOCK_BYTES).setBlockRestartInterval(16);
        options.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBottommostCompressionOptions(
                        new CompressionOptions().setLevel(1).setEnabled(true));
    }

    private static void tuneForPointReads(ColumnFamilyOptions options, BlockBasedTableConfig format, long memoryBytes) {
        format.setFilterPolicy(new BloomFilter(10))
                .setBlockRestartInterval(4)
                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
        // Each table of each replica allocates the Bloom filter of its memtable.
        long filterBytes = Math.clamp(memoryBytes / 8192, 8 << 10, 128 << 10);
        options.setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio((double) filterBytes / MAX_MEMTABLE_BYTES);
    }

    /** Deletes the extracted library once it is mapped, so that a killed process leaves no copy behind. */
    private static void loadNativeLibrary() {
        try {
            Path directory = Files.createTempDirectory("worthwise-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
                RocksDB.loadLibrary();
            } finally {
                new LocalVolume(directory).deleteTree("");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot load the RocksDB library", e);
        }
    }
}
