package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.file.IoStatistics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;

/** Reads the latest state of a database, or one snapshot. */
final class RocksReader implements Database.Snapshot, RocksHandle.Dependent {
    private final RocksHandle handle;
    private final ReadOptions options;
    private final org.rocksdb.@Nullable Snapshot snapshot;
    private volatile boolean freed;

    RocksReader(RocksHandle handle, ReadOptions options, org.rocksdb.@Nullable Snapshot snapshot) {
        this.handle = handle;
        this.options = options;
        this.snapshot = snapshot;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        // RocksDB.multiGetAsList reports a failed read as an absent key, which would hide corruption.
        handle.runGuarded(_ -> {
            for (byte[] key : keys) {
                values.add(handle.readValue(table, getOptions(), key));
            }
            handle.recordReads(table, IoStatistics.Activity.ACCESS);
        });
        return values;
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return handle.callGuarded(database -> handle.addDependent(
                new RocksCursor(handle, database, table, new ReadOptions(getOptions()), startKey, endKey)));
    }

    @Override
    public void close() {
        handle.releaseDependent(this);
    }

    @Override
    public void freeNativeObjects(RocksDB database) {
        freed = true;
        database.releaseSnapshot(snapshot);
        options.close();
    }

    private ReadOptions getOptions() {
        if (freed) {
            throw new DiskException(DiskException.Kind.CLOSED, "the snapshot is closed", null);
        }
        return options;
    }
}
