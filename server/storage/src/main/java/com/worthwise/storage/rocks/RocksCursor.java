package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.storage.file.IoStatistics;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A bounded RocksDB iterator. */
final class RocksCursor implements DatabaseReader.Cursor, RocksHandle.Dependent {
    /** RocksDB ends such a read at the upper bound. By default it reads one block, and doubles that from the third on. */
    private static final long SCAN_READ_BYTES = 256 << 10;

    private final RocksHandle handle;
    private final Table table;
    private final ReadOptions options;
    private final @Nullable Slice upperBound;
    private final RocksIterator iterator;
    private final byte[] startKey;
    private byte @Nullable [] seekKey;
    private boolean onRow;
    private boolean freed;

    /** Takes ownership of {@code options}. */
    RocksCursor(
            RocksHandle handle, RocksDB database, Table table, ReadOptions options, byte[] startKey, byte[] endKey) {
        this.handle = handle;
        this.table = table;
        this.options = options;
        this.startKey = startKey;
        seekKey = startKey;
        upperBound = endKey.length == 0 ? null : new Slice(endKey);
        if (upperBound != null) {
            options.setIterateUpperBound(upperBound);
        }
        if (table.layout() == Table.Layout.SCANNED_VALUES) {
            options.setReadaheadSize(SCAN_READ_BYTES);
        }
        // Such a scan would evict the blocks that requests need. A queue is read again from its start.
        if (endKey.length == 0 && table.layout() != Table.Layout.QUEUE) {
            options.setFillCache(false);
        }
        iterator = database.newIterator(handle.getFamily(table), options);
    }

    @Override
    public boolean advance() {
        return handle.callGuarded(_ -> {
            if (freed) {
                throw new DiskException(DiskException.Kind.CLOSED, "the cursor is closed", null);
            }
            if (seekKey != null) {
                iterator.seek(seekKey);
                seekKey = null;
            } else if (onRow) {
                iterator.next();
            }
            handle.recordReads(table, IoStatistics.Activity.SCAN);
            onRow = iterator.isValid();
            if (!onRow) {
                iterator.status();
            }
            return onRow;
        });
    }

    @Override
    public void seek(byte[] key) {
        seekKey = Arrays.compareUnsigned(key, startKey) < 0 ? startKey : key;
    }

    @Override
    public byte[] getKey() {
        return handle.callGuarded(_ -> getPositionedIterator().key());
    }

    @Override
    public byte[] getValue() {
        return handle.callGuarded(_ -> getPositionedIterator().value());
    }

    @Override
    public int readValue(byte[] buffer) {
        return handle.callGuarded(_ -> getPositionedIterator().value(buffer));
    }

    @Override
    public void close() {
        handle.releaseDependent(this);
    }

    @Override
    public void freeNativeObjects(RocksDB database) {
        freed = true;
        onRow = false;
        iterator.close();
        options.close();
        if (upperBound != null) {
            upperBound.close();
        }
    }

    private RocksIterator getPositionedIterator() {
        if (!onRow) {
            throw new IllegalStateException("the cursor is not on a row");
        }
        return iterator;
    }
}
