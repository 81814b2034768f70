package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Adds a row cache and a write-back buffer to a database. The buffer is drained as one batch in key order, which costs
 * a fraction of many small batches in random order. A cursor, snapshot or flush drains it first, so none of them sees a
 * difference, and a crash still leaves whole batches.
 *
 * <p>The monitor serializes writes and drains. {@code stateLock} makes a batch visible to reads by key atomically; a
 * drain and a read of the delegate run without it.
 */
final class CachingDatabase implements Database {
    /** The heap that a buffered row takes beyond its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 96;

    private static final int PREFIX_HASH_BITS = 15;

    private final Database delegate;
    private final RowMemory memory;
    private final long maxBufferedBytes;
    private final Map<String, TableState> tablesByName = new HashMap<>();
    private final StampedLock stateLock = new StampedLock();
    /** Has the bit {@link #hashPrefix} of every buffered key. */
    private final BitSet bufferedPrefixes = new BitSet();

    private long writeCount;
    private long bufferedBytes;
    private volatile boolean closed;

    private static final class TableState {
        final Table table;
        final @Nullable RowCache cache;
        long namespace;
        /** The value of a deleted row is {@link RowCache#ABSENT}. */
        Map<RowKey, byte[]> bufferedRows = new HashMap<>();

        TableState(Table table, RowMemory memory) {
            this.table = table;
            cache = table.layout() == Table.Layout.SMALL_VALUES || BlobReader.hasBlobs(table)
                    ? memory.getRowCache()
                    : null;
            namespace = memory.createNamespace();
        }

        byte @Nullable [] findValue(RowKey key) {
            byte[] value = cache == null ? null : cache.findValue(namespace, key);
            if (value != null) {
                return value;
            }
            value = bufferedRows.get(key);
            return value == null || RowCache.isAbsent(value) ? value : value.clone();
        }
    }

    CachingDatabase(Database delegate, List<Table> tables, RowMemory memory, long maxBufferedBytes) {
        this.delegate = delegate;
        this.memory = memory;
        this.maxBufferedBytes = maxBufferedBytes;
        tables.forEach(table -> tablesByName.put(table.name(), new TableState(table, memory)));
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        checkOpen();
        TableState state = getTableState(table);
        RowKey[] rowKeys = RowKey.wrapKeys(keys);
        List<byte @Nullable []> values = new ArrayList<>(rowKeys.length);
        List<byte[]> missingKeys = new ArrayList<>();
        long observedWriteCount;
        long stamp = stateLock.readLock();
        try {
            observedWriteCount = writeCount;
            if (state.cache != null) {
                state.cache.prefetchRows(state.namespace, rowKeys);
            }
            for (RowKey key : rowKeys) {
                byte[] value = state.findValue(key);
                values.add(value);
                if (value == null) {
                    missingKeys.add(key.bytes);
                }
            }
        } finally {
            stateLock.unlockRead(stamp);
        }
        if (!missingKeys.isEmpty()) {
            addMissingValues(state, rowKeys, values, delegate.getValues(table, missingKeys), observedWriteCount);
        }
        for (int index = 0; index < rowKeys.length; index++) {
            if (RowCache.isAbsent(values.get(index))) {
                values.set(index, null);
            }
        }
        return values;
    }

    @Override
    public synchronized void write(WriteBatch batch) {
        checkOpen();
        boolean buffered = !batch.hasRangeDeletion();
        if (!buffered) {
            drainBuffer();
        }
        long addedBytes = 0;
        long stamp = stateLock.writeLock();
        try {
            writeCount++;
            if (!buffered) {
                delegate.write(batch);
            }
            for (WriteBatch.Mutation mutation : batch.getMutations()) {
                switch (mutation) {
                    case WriteBatch.Put(Table table, byte[] key, byte[] value) ->
                        addedBytes += putRow(table, key, value, buffered);
                    case WriteBatch.Delete(Table table, byte[] key) ->
                        addedBytes += putRow(table, key, RowCache.ABSENT, buffered);
                    case WriteBatch.DeleteRange range ->
                        getTableState(range.table()).namespace = memory.createNamespace();
                }
            }
        } finally {
            stateLock.unlockWrite(stamp);
        }
        setBufferedBytes(bufferedBytes + addedBytes);
        if (bufferedBytes > maxBufferedBytes || memory.isBufferBudgetExceeded()) {
            drainBuffer();
        }
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return getDrainedDelegate().openCursor(table, startKey, endKey);
    }

    @Override
    public void flush() {
        getDrainedDelegate().flush();
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        return delegate.getDurableValue(table, key);
    }

    @Override
    public Snapshot createSnapshot() {
        return getDrainedDelegate().createSnapshot();
    }

    @Override
    public Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        boolean buffered;
        long stamp = stateLock.readLock();
        try {
            buffered = keyPrefix.length < Long.BYTES || bufferedPrefixes.get(hashPrefix(keyPrefix));
        } finally {
            stateLock.unlockRead(stamp);
        }
        return buffered ? createSnapshot() : delegate.createSnapshot();
    }

    @Override
    public void createCheckpoint(String path) {
        getDrainedDelegate().createCheckpoint(path);
    }

    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        getDrainedDelegate().compactRange(table, startKey, endKey);
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return getDrainedDelegate().estimateRangeBytes(table, startKey, endKey);
    }

    @Override
    public long getSizeBytes() {
        return delegate.getSizeBytes();
    }

    @Override
    public void verifyChecksums() {
        delegate.verifyChecksums();
    }

    @Override
    public void close() {
        closed = true;
        // First, because it ends a write stall of a drain that holds the monitor.
        delegate.close();
        synchronized (this) {
            setBufferedBytes(0);
        }
    }

    /** Replaces the nulls of {@code values} by {@code loadedValues}, and caches those unless a write may be newer. */
    private void addMissingValues(
            TableState state,
            RowKey[] keys,
            List<byte @Nullable []> values,
            List<byte @Nullable []> loadedValues,
            long observedWriteCount) {
        long stamp = stateLock.readLock();
        try {
            for (int index = 0, loadedIndex = 0; index < keys.length; index++) {
                if (values.get(index) == null) {
                    byte[] loaded = loadedValues.get(loadedIndex++);
                    byte[] value = loaded == null ? RowCache.ABSENT : loaded;
                    values.set(index, value);
                    if (state.cache != null && writeCount == observedWriteCount) {
                        state.cache.putValue(state.namespace, keys[index], value);
                    }
                }
            }
        } finally {
            stateLock.unlockRead(stamp);
        }
    }

    /** Updates the cache and, if {@code buffered}, the buffer. Returns the growth of the buffer in bytes. */
    private long putRow(Table table, byte[] key, byte[] value, boolean buffered) {
        TableState state = getTableState(table);
        RowKey rowKey = new RowKey(key);
        if (state.cache != null) {
            state.cache.putValue(state.namespace, rowKey, value);
        }
        if (!buffered) {
            return 0;
        }
        if (key.length >= Long.BYTES) {
            bufferedPrefixes.set(hashPrefix(key));
        }
        byte[] replaced = state.bufferedRows.put(rowKey, value);
        return replaced == null ? ROW_OVERHEAD_BYTES + key.length + value.length : value.length - replaced.length;
    }

    private Database getDrainedDelegate() {
        drainBuffer();
        return delegate;
    }

    private synchronized void drainBuffer() {
        if (bufferedBytes == 0) {
            return;
        }
        WriteBatch batch = new WriteBatch();
        for (TableState state : tablesByName.values()) {
            List<Map.Entry<RowKey, byte[]>> rows = new ArrayList<>(state.bufferedRows.entrySet());
            rows.sort(Map.Entry.comparingByKey());
            for (Map.Entry<RowKey, byte[]> row : rows) {
                if (RowCache.isAbsent(row.getValue())) {
                    batch.delete(state.table, row.getKey().bytes);
                } else {
                    batch.put(state.table, row.getKey().bytes, row.getValue());
                }
            }
        }
        delegate.write(batch);
        long stamp = stateLock.writeLock();
        try {
            bufferedPrefixes.clear();
            tablesByName.values().forEach(state -> state.bufferedRows = HashMap.newHashMap(state.bufferedRows.size()));
        } finally {
            stateLock.unlockWrite(stamp);
        }
        setBufferedBytes(0);
    }

    /** Hashes the first 8 bytes of {@code key}. */
    private static int hashPrefix(byte[] key) {
        return Long.hashCode(ByteBuffer.wrap(key).getLong()) & ((1 << PREFIX_HASH_BITS) - 1);
    }

    private void setBufferedBytes(long byteCount) {
        memory.addBufferedBytes(byteCount - bufferedBytes);
        bufferedBytes = byteCount;
    }

    private TableState getTableState(Table table) {
        TableState state = tablesByName.get(table.name());
        if (state == null) {
            throw new IllegalArgumentException("the database has no table " + table.name());
        }
        return state;
    }

    private void checkOpen() {
        if (closed) {
            throw new DiskException(DiskException.Kind.CLOSED, "the database is closed", null);
        }
    }
}
