package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.file.IoStatistics;
import com.worthwise.storage.file.LocalVolume;
import com.worthwise.storage.file.Volume;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** A RocksDB database with one column family for each table. */
final class RocksDatabase implements Database {
    /** RocksDB requires this column family, whether or not the caller lists it. */
    static final Table FORMAT_TABLE = RowFormat.FORMAT_TABLE;

    // IDs are UTF-8, which has no byte 0xFF, so every key is below this one.
    private static final byte[] MAX_KEY = new byte[64];

    static {
        Arrays.fill(MAX_KEY, (byte) 0xFF);
    }

    /** The sequence number and skip list node of a row. */
    private static final int MEMTABLE_ROW_OVERHEAD_BYTES = 24;

    /** A flush hook may need a lock that the writer holds, so a stall must end by itself. */
    private static final int MAX_STALL_MILLIS = 500;

    private static final Set<Table.Layout> TABLE_CACHE_LAYOUTS =
            EnumSet.of(Table.Layout.SMALL_VALUES, Table.Layout.CLUSTERED_VALUES, Table.Layout.LARGE_VALUES);

    private final LocalVolume volume;
    private final Executor executor;
    private final List<Table> tables;
    private final RocksResources resources;
    private final RocksHandle handle;
    private final RocksReader reader;
    private final RocksEraser eraser;
    private final WriteStallLimits stallLimits = new WriteStallLimits();
    private final BufferBudget.Buffer memtables;
    /** Guards the two totals. */
    private final Object sizeLock = new Object();
    /** Keeps concurrent flushes from making each other repeat without end. */
    private final Lock flushLock = new ReentrantLock(true);

    private volatile boolean stallLimitsChecked;
    private long writtenBytes;
    private long flushedBytes;

    RocksDatabase(
            LocalVolume volume,
            String path,
            List<Table> tables,
            RocksResources resources,
            RocksHandle handle,
            Executor executor) {
        this.volume = volume;
        this.executor = executor;
        this.tables = tables;
        this.resources = resources;
        this.handle = handle;
        reader = new RocksReader(handle, resources.readOptions, null);
        eraser = new RocksEraser(this, handle, tables, volume, path);
        memtables = resources.memtableBudget.addBuffer(this::flush);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    /**
     * It caches no data block of a table whose rows are cached above. Few such blocks would be read again, and their turnover
     * fragments the heap of malloc, which then takes as long to allocate a block as the kernel to read it.
     */
    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        if (!TABLE_CACHE_LAYOUTS.contains(table.layout())
                || Thread.currentThread().isVirtual()) {
            return reader.getValues(table, keys);
        }
        return handle.callGuarded(_ -> {
            List<byte @Nullable []> values = handle.readValues(table, resources.uncachedReadOptions, keys);
            if (handle.recordReads(table, IoStatistics.Activity.ACCESS)) {
                // The option also keeps indexes and filters out of the cache, which every later read needs.
                handle.readValues(table, resources.readOptions, keys);
                handle.recordReads(table, IoStatistics.Activity.ACCESS);
            }
            return values;
        });
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return reader.openCursor(table, startKey, endKey);
    }

    @Override
    public void write(WriteBatch batch) {
        if (!stallLimitsChecked) {
            updateStallLimits();
        }
        waitForMemtableBudget();
        long sizeBytes = batch.getSizeBytes()
                + (long) MEMTABLE_ROW_OVERHEAD_BYTES * batch.getMutations().size();
        handle.runGuarded(database -> {
            try (org.rocksdb.WriteBatch nativeBatch = new org.rocksdb.WriteBatch(Math.toIntExact(sizeBytes))) {
                for (WriteBatch.Mutation mutation : batch.getMutations()) {
                    addMutation(nativeBatch, mutation);
                }
                database.write(resources.writeOptions, nativeBatch);
            }
            updateSize(sizeBytes, 0);
        });
        resources.memtableBudget.releaseLargestIfDue();
    }

    @Override
    public boolean hasUnfinishedFlush() {
        return handle.callGuarded(
                database -> database.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0);
    }

    private void addMutation(org.rocksdb.WriteBatch nativeBatch, WriteBatch.Mutation mutation) throws RocksDBException {
        switch (mutation) {
            case WriteBatch.Put put -> nativeBatch.put(handle.getFamily(put.table()), put.key(), put.value());
            case WriteBatch.Delete delete -> nativeBatch.delete(handle.getFamily(delete.table()), delete.key());
            case WriteBatch.DeleteRange range ->
                nativeBatch.deleteRange(
                        handle.getFamily(range.table()), range.startKey(), getUpperBound(range.endKey()));
        }
    }

    private void updateStallLimits() {
        handle.runGuarded(database -> {
            for (ColumnFamilyHandle family : handle.getFamilies()) {
                stallLimits.updateLimits(database, family, volume.getSpace());
            }
        });
        stallLimitsChecked = true;
    }

    /**
     * RocksDB 11.8 can end an atomic flush with an earlier one that is still running, because it compares each table with the
     * memtable ID of another. So only the absence of immutable memtables proves that the rows are durable.
     */
    @Override
    public void flush() {
        flushLock.lock();
        try {
            long flushingBytes;
            do {
                flushingBytes = updateSize(0, 0);
                flushMemtables();
            } while (hasUnfinishedFlush());
            long durableBytes = flushingBytes;
            handle.runGuarded(_ -> updateSize(0, durableBytes));
        } finally {
            flushLock.unlock();
        }
    }

    private void flushMemtables() {
        updateStallLimits();
        handle.runGuarded(database -> {
            try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                database.flush(options, handle.getFamilies());
            }
        });
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        try (ReadOptions options = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
            return new RocksReader(handle, options, null).getValue(table, key);
        }
    }

    @Override
    public Snapshot createSnapshot() {
        return handle.callGuarded(database -> {
            org.rocksdb.Snapshot snapshot = database.getSnapshot();
            return handle.addDependent(new RocksReader(handle, new ReadOptions().setSnapshot(snapshot), snapshot));
        });
    }

    @Override
    public void createCheckpoint(String path) {
        flush();
        volume.createDirectories(Volume.getParent(path));
        handle.runGuarded(database -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(volume.resolvePath(path).toString());
            }
        });
        volume.syncDirectory(Volume.getParent(path));
    }

    @Override
    public synchronized void compactRange(Table table, byte[] startKey, byte[] endKey) {
        flush();
        compactFiles(table, startKey, endKey, BottommostLevelCompaction.kForceOptimized);
    }

    void compactFiles(Table table, byte[] startKey, byte[] endKey, BottommostLevelCompaction lastLevelMode) {
        resources.compactionLimit.updateLimit();
        handle.runGuarded(database -> {
            ColumnFamilyHandle family = handle.getFamily(table);
            try (CompactRangeOptions options = new CompactRangeOptions()
                    .setExclusiveManualCompaction(false)
                    .setBottommostLevelCompaction(lastLevelMode)) {
                database.compactRange(
                        family, startKey.length == 0 ? null : startKey, endKey.length == 0 ? null : endKey, options);
            } catch (RocksDBException e) {
                // The Java binding has no code for the status CompactionTooLarge, which CompactionLimit causes.
                if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Undefined) {
                    throw e;
                }
                throw new DiskException(
                        DiskException.Kind.NO_SPACE,
                        "not enough free disk space to compact table " + table.name() + ": freeBytes="
                                + volume.getFreeBytes(),
                        e);
            }
        });
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(eraser::eraseObsoleteRows, executor);
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return handle.callGuarded(database -> {
            try (Slice start = new Slice(startKey);
                    Slice end = new Slice(getUpperBound(endKey))) {
                return database.getApproximateSizes(
                                handle.getFamily(table),
                                List.of(new Range(start, end)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
        });
    }

    @Override
    public long getSizeBytes() {
        return handle.callGuarded(database -> database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                + database.getAggregatedLongProperty("rocksdb.live-blob-file-size"));
    }

    @Override
    public void verifyChecksums() {
        // RocksDB.verifyChecksum skips blob files and cannot be interrupted by close, so read every row instead.
        try (ReadOptions options = new ReadOptions().setFillCache(false)) {
            for (Table table : tables) {
                new RocksReader(handle, options, null).verifyTable(table);
            }
        }
    }

    @Override
    public void close() {
        handle.close();
        memtables.close();
    }

    private void waitForMemtableBudget() {
        int stallMillis = 0;
        for (; stallMillis < MAX_STALL_MILLIS && resources.memtableBudget.isExceeded(); stallMillis++) {
            resources.memtableBudget.releaseLargestIfDue();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        if (stallMillis > 0) {
            volume.getStatistics().recordStall(stallMillis);
        }
    }

    /** Records a write, or the end of a flush of the first {@code durableBytes}. Returns all bytes written so far. */
    private long updateSize(long addedBytes, long durableBytes) {
        synchronized (sizeLock) {
            writtenBytes += addedBytes;
            flushedBytes = Math.max(flushedBytes, durableBytes);
            memtables.setSizeBytes(writtenBytes - flushedBytes);
            return writtenBytes;
        }
    }

    static byte[] getUpperBound(byte[] endKey) {
        return endKey.length == 0 ? MAX_KEY : endKey;
    }
}
