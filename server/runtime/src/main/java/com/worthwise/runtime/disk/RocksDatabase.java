package com.worthwise.runtime.disk;

import com.worthwise.runtime.format.RowFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationReason;

/** A RocksDB database with one column family for each table. */
final class RocksDatabase implements Database {
    /** RocksDB requires this column family, whether or not the caller lists it. */
    static final Table FORMAT_TABLE = RowFormat.FORMAT_TABLE;

    private static final byte[] NO_KEY = {};
    // IDs are UTF-8, which has no byte 0xFF, so every key is below this one.
    private static final byte[] MAX_KEY = new byte[64];

    static {
        Arrays.fill(MAX_KEY, (byte) 0xFF);
    }

    private final Path root;
    private final List<Table> tables;
    private final RocksResources resources;
    private final RocksHandle handle;
    private final RocksReader reader;
    private final RocksEraser eraser;
    private final Map<String, Integer> familyIds = new HashMap<>();

    private static final class FlushListener extends AbstractEventListener {
        private final Runnable flushHook;

        FlushListener(Runnable flushHook) {
            super(EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED);
            this.flushHook = flushHook;
        }

        @Override
        public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
            if (file.getReason() != TableFileCreationReason.COMPACTION) {
                flushHook.run();
            }
        }
    }

    private RocksDatabase(Path root, List<Table> tables, RocksResources resources, RocksHandle handle) {
        this.root = root;
        this.tables = tables;
        this.resources = resources;
        this.handle = handle;
        reader = new RocksReader(handle, resources.readOptions, null);
        eraser = new RocksEraser(this, handle, tables);
        for (Table table : tables) {
            familyIds.put(table.name(), handle.getFamily(table).getID());
        }
    }

    /**
     * Opens the database in {@code directory}. Checkpoint paths are relative to {@code root}. Each flush, also an
     * automatic one, runs {@code flushHook} after it has selected its rows and before they become durable.
     */
    static RocksDatabase openDatabase(
            Path root, Path directory, List<Table> tables, RocksResources resources, @Nullable Runnable flushHook) {
        List<Table> allTables = new ArrayList<>(tables);
        allTables.remove(FORMAT_TABLE);
        allTables.addFirst(FORMAT_TABLE);
        List<ColumnFamilyDescriptor> descriptors = allTables.stream()
                .map(table -> new ColumnFamilyDescriptor(
                        table.name().getBytes(StandardCharsets.UTF_8), resources.getTableOptions(table.layout())))
                .toList();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        RocksDB rocks;
        List<AbstractEventListener> listeners = flushHook == null ? List.of() : List.of(new FlushListener(flushHook));
        try (DBOptions options = new DBOptions(resources.databaseOptions)) {
            rocks = RocksDB.open(options.setListeners(listeners), directory.toString(), descriptors, handles);
        } catch (RocksDBException e) {
            listeners.forEach(AbstractEventListener::close);
            throw RocksHandle.translateFailure(directory, e);
        }
        Map<String, ColumnFamilyHandle> families = new HashMap<>();
        for (int index = 0; index < allTables.size(); index++) {
            families.put(allTables.get(index).name(), handles.get(index));
        }
        return new RocksDatabase(
                root, List.copyOf(tables), resources, new RocksHandle(directory, rocks, families, listeners));
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return reader.getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return reader.getValues(table, keys);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return reader.openCursor(table, startKey, endKey);
    }

    @Override
    public void write(WriteBatch batch) {
        handle.runGuarded(database -> {
            try (org.rocksdb.WriteBatch nativeBatch = new org.rocksdb.WriteBatch(RocksBatchEncoder.encodeBatch(
                    batch, table -> Objects.requireNonNull(familyIds.get(table.name()))))) {
                database.write(resources.writeOptions, nativeBatch);
            }
        });
    }

    @Override
    public void flush() {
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
        Path directory = root.resolve(path);
        flush();
        try {
            LocalDisk.createDirectories(LocalDisk.getParent(directory));
            handle.runGuarded(database -> {
                try (Checkpoint checkpoint = Checkpoint.create(database)) {
                    checkpoint.createCheckpoint(directory.toString());
                }
            });
            LocalDisk.syncDirectory(LocalDisk.getParent(directory));
        } catch (IOException e) {
            throw LocalDisk.createFailure("create checkpoint", directory, e);
        }
    }

    @Override
    public synchronized void compactRange(Table table, byte[] startKey, byte[] endKey) {
        flush();
        compactFiles(table, startKey, endKey, BottommostLevelCompaction.kForceOptimized);
    }

    void compactFiles(Table table, byte[] startKey, byte[] endKey, BottommostLevelCompaction lastLevelMode) {
        handle.runGuarded(database -> {
            ColumnFamilyHandle family = handle.getFamily(table);
            try (CompactRangeOptions options = new CompactRangeOptions()
                    .setExclusiveManualCompaction(false)
                    .setBottommostLevelCompaction(lastLevelMode)) {
                database.compactRange(
                        family, startKey.length == 0 ? null : startKey, endKey.length == 0 ? null : endKey, options);
            }
        });
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(eraser::eraseObsoleteRows, LocalDisk.EXECUTOR);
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
                readAllRows(new RocksReader(handle, options, null), table);
            }
        }
    }

    static void readAllRows(DatabaseReader reader, Table table) {
        try (Cursor cursor = reader.openCursor(table, NO_KEY, NO_KEY)) {
            while (cursor.advance()) {
                cursor.readValue(NO_KEY);
            }
        }
    }

    @Override
    public void close() {
        handle.close();
    }

    static byte[] getUpperBound(byte[] endKey) {
        return endKey.length == 0 ? MAX_KEY : endKey;
    }
}
