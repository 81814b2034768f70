package com.worthwise.storage.cache;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.BufferBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Adds a row cache and a write-back buffer to a database. The buffer is drained as one batch in key order, which costs
 * a fraction of many small batches in random order. A cursor, snapshot or flush drains it first, so none of them sees a
 * difference, and a crash still leaves whole batches.
 *
 * <p>The monitor serializes writes, and {@code drainLock} serializes drains. Writes fill a second buffer during a drain.
 * {@code stateLock} makes a batch visible to reads by key atomically; the delegate is read and drained into without it.
 */
public final class CachingDatabase implements Database {
    private static final int LOAD_STEP_ROW_COUNT = 512;

    private final Database delegate;
    private final List<Table> tables;
    private final Executor executor;
    private final RowMemory memory;
    private final long maxBufferedBytes;
    private final Map<String, TableState> tablesByName = new HashMap<>();
    private final StampedLock stateLock = new StampedLock();
    private final ReentrantLock drainLock = new ReentrantLock();
    private final BufferBudget.Buffer budgetedBuffer;

    private WriteBuffer activeBuffer;
    /** Older than {@code activeBuffer}. It is empty unless a drain is running or has failed. */
    private WriteBuffer drainingBuffer;

    /** Grows whenever rows can have reached the delegate. */
    private long delegateChangeCount;

    private volatile boolean closed;

    private static final class TableState {
        final int index;
        final @Nullable TableCache cache;
        /** True if a miss costs less, because one block holds several rows of a read. */
        final boolean readsNeighbors;

        long namespace;

        TableState(Table table, int index, RowMemory memory) {
            this.index = index;
            readsNeighbors = table.layout() != Table.Layout.SMALL_VALUES;
            cache = switch (table.layout()) {
                case SMALL_VALUES, CLUSTERED_VALUES -> memory.getRowCache();
                case LARGE_VALUES -> memory.getReferenceCache();
                case WRITE_MOSTLY_VALUES, ARCHIVED_VALUES, SCANNED_VALUES, QUEUE -> null;
            };
            namespace = memory.createNamespace();
        }
    }

    /** A buffer above {@code maxBufferedBytes} is drained in the background. At twice that size, the writer drains it. */
    public CachingDatabase(
            Database delegate, List<Table> tables, RowMemory memory, long maxBufferedBytes, Executor executor) {
        this.tables = List.copyOf(tables);
        this.executor = executor;
        this.delegate = delegate;
        this.memory = memory;
        this.maxBufferedBytes = maxBufferedBytes;
        tables.forEach(table -> tablesByName.put(table.name(), new TableState(table, tables.indexOf(table), memory)));
        activeBuffer = new WriteBuffer(memory.blockPool);
        drainingBuffer = new WriteBuffer(memory.blockPool);
        budgetedBuffer = memory.writeBackBudget.addBuffer(this::drainBuffer);
        tables.stream()
                .filter(table -> table.layout() == Table.Layout.LARGE_VALUES)
                .forEach(table -> executor.execute(() -> loadReferences(table)));
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        TableState state = getTableState(table);
        RowKey[] rowKeys = RowKey.wrapKeys(keys);
        List<byte @Nullable []> values = new ArrayList<>(rowKeys.length);
        List<byte[]> missingKeys = new ArrayList<>();
        long observedChangeCount;
        long stamp = stateLock.readLock();
        try {
            checkOpen();
            observedChangeCount = delegateChangeCount;
            if (state.cache != null) {
                state.cache.prefetchRows(state.namespace, rowKeys);
            }
            for (RowKey key : rowKeys) {
                byte[] value = findValue(state, key);
                values.add(value);
                if (value == null) {
                    missingKeys.add(key.bytes);
                }
            }
        } finally {
            stateLock.unlockRead(stamp);
        }
        if (!missingKeys.isEmpty()) {
            addMissingValues(state, rowKeys, values, delegate.getValues(table, missingKeys), observedChangeCount);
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
        Iterator<RowKey> rowKeys = prefetchRows(batch).iterator();
        long bufferedBytes;
        long stamp = stateLock.writeLock();
        try {
            if (!buffered) {
                delegateChangeCount++;
                delegate.write(batch);
            }
            applyMutations(batch, rowKeys, buffered);
            bufferedBytes = activeBuffer.getSizeBytes();
            budgetedBuffer.setSizeBytes(bufferedBytes + drainingBuffer.getSizeBytes());
        } finally {
            stateLock.unlockWrite(stamp);
        }
        memory.writeBackBudget.releaseLargestIfDue();
        if (bufferedBytes > 2 * maxBufferedBytes || memory.writeBackBudget.isExceeded()) {
            drainBuffer();
        } else if (bufferedBytes > maxBufferedBytes) {
            budgetedBuffer.releaseInBackground();
        }
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return getDrainedDelegate().openCursor(table, startKey, endKey);
    }

    @Override
    public boolean hasUnfinishedFlush() {
        return getDrainedDelegate().hasUnfinishedFlush();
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
            buffered = activeBuffer.mayContainPrefix(keyPrefix) || drainingBuffer.mayContainPrefix(keyPrefix);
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
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(this::drainBuffer, executor).thenCompose(_ -> delegate.eraseObsoleteData());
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
        // First, because it ends a write stall of a drain.
        delegate.close();
        synchronized (this) {
            drainLock.lock();
            try {
                rotateBuffers(true);
                rotateBuffers(false);
                budgetedBuffer.close();
            } finally {
                drainLock.unlock();
            }
        }
    }

    /** Copies the rows of {@code table} to the reference cache, until that is nearly full. */
    private void loadReferences(Table table) {
        try {
            for (byte[] startKey = {}; startKey != null; ) {
                startKey = loadNextReferences(table, startKey);
            }
        } catch (DiskException _) {
            // Reads fill the cache instead, and report a lasting failure.
        }
    }

    /** Returns the key at which the load continues, or null. */
    private byte @Nullable [] loadNextReferences(Table table, byte[] startKey) {
        long stamp = stateLock.readLock();
        long observedChangeCount = delegateChangeCount;
        stateLock.unlockRead(stamp);
        List<RowKey> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        byte[] nextKey = null;
        try (Cursor cursor = delegate.openCursor(table, startKey, new byte[0])) {
            while (nextKey == null && cursor.advance()) {
                if (keys.size() == LOAD_STEP_ROW_COUNT) {
                    nextKey = cursor.getKey();
                } else {
                    keys.add(new RowKey(cursor.getKey()));
                    values.add(cursor.getValue());
                }
            }
        }
        TableState state = getTableState(table);
        int refusedCount = 0;
        stamp = stateLock.readLock();
        try {
            // Unless a drain has ended meanwhile, every later write of a row is still in a buffer.
            for (int index = 0; index < keys.size() && delegateChangeCount == observedChangeCount; index++) {
                RowKey key = keys.get(index);
                if (findValue(state, key) == null
                        && !memory.getReferenceCache().tryAddValue(state.namespace, key, values.get(index))) {
                    refusedCount++;
                }
            }
        } finally {
            stateLock.unlockRead(stamp);
        }
        return refusedCount > LOAD_STEP_ROW_COUNT * 3 / 4 ? null : nextKey;
    }

    /** Replaces the nulls of {@code values} by {@code loadedValues}, and caches those unless a write may be newer. */
    private void addMissingValues(
            TableState state,
            RowKey[] keys,
            List<byte @Nullable []> values,
            List<byte @Nullable []> loadedValues,
            long observedChangeCount) {
        long stamp = stateLock.readLock();
        try {
            for (int index = 0, loadedIndex = 0; index < keys.length; index++) {
                if (values.get(index) == null) {
                    byte[] loaded = loadedValues.get(loadedIndex++);
                    byte[] value = loaded == null ? RowCache.ABSENT : loaded;
                    values.set(index, value);
                    // Unless a drain has ended meanwhile, every later write of the row is still in a buffer.
                    if (state.cache != null
                            && delegateChangeCount == observedChangeCount
                            && findBufferedValue(state, keys[index]) == null) {
                        if (state.readsNeighbors) {
                            state.cache.offerValue(state.namespace, keys[index], value);
                        } else {
                            state.cache.putValue(state.namespace, keys[index], value);
                        }
                    }
                }
            }
        } finally {
            stateLock.unlockRead(stamp);
        }
    }

    private byte @Nullable [] findValue(TableState state, RowKey key) {
        byte[] value = state.cache == null ? null : state.cache.findValue(state.namespace, key);
        return value == null ? findBufferedValue(state, key) : value;
    }

    private byte @Nullable [] findBufferedValue(TableState state, RowKey key) {
        byte[] value = activeBuffer.findValue(state.index, key);
        return value == null ? drainingBuffer.findValue(state.index, key) : value;
    }

    /** Returns the keys of the puts and deletes in order, after loading their cached rows into the processor's cache. */
    private List<RowKey> prefetchRows(WriteBatch batch) {
        List<RowKey> keys = new ArrayList<>(batch.getMutations().size());
        long[] hashes = new long[batch.getMutations().size()];
        int hashCount = 0;
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.RowMutation row) {
                keys.add(new RowKey(row.key()));
                TableState state = getTableState(row.table());
                if (state.cache instanceof RowCache) {
                    hashes[hashCount++] = RowCache.computeHash(state.namespace, keys.getLast());
                }
            }
        }
        memory.getRowCache().prefetchRows(hashes, hashCount);
        return keys;
    }

    /** Updates the rows that are cached and, if {@code buffered}, the buffer. */
    private void applyMutations(WriteBatch batch, Iterator<RowKey> rowKeys, boolean buffered) {
        List<WriteBatch.Mutation> mutations = batch.getMutations();
        for (int index = 0; index < mutations.size(); index++) {
            switch (mutations.get(index)) {
                case WriteBatch.Put put ->
                    putRow(put.table(), rowKeys.next(), put.value(), buffered, batch.isInsertion(index));
                case WriteBatch.Delete delete ->
                    putRow(delete.table(), rowKeys.next(), RowCache.ABSENT, buffered, false);
                case WriteBatch.DeleteRange range -> getTableState(range.table()).namespace = memory.createNamespace();
            }
        }
    }

    private void putRow(Table table, RowKey rowKey, byte[] value, boolean buffered, boolean inserted) {
        TableState state = getTableState(table);
        if (state.cache != null) {
            state.cache.updateValue(state.namespace, rowKey, value);
        }
        if (buffered) {
            activeBuffer.putRow(state.index, rowKey, value, inserted);
        }
    }

    private Database getDrainedDelegate() {
        drainBuffer();
        return delegate;
    }

    private void drainBuffer() {
        drainLock.lock();
        try {
            writeDrainingBuffer();
            rotateBuffers(true);
            writeDrainingBuffer();
        } finally {
            drainLock.unlock();
        }
    }

    private void writeDrainingBuffer() {
        if (drainingBuffer.getSizeBytes() > 0) {
            delegate.write(drainingBuffer.createSortedBatch(tables));
            rotateBuffers(false);
        }
    }

    /** Discards the draining buffer. If {@code startsDrain}, the active one takes its place. */
    private void rotateBuffers(boolean startsDrain) {
        long stamp = stateLock.writeLock();
        try {
            delegateChangeCount++;
            budgetedBuffer.setSizeBytes(activeBuffer.getSizeBytes());
            WriteBuffer emptyBuffer = drainingBuffer;
            emptyBuffer.clearRows();
            if (startsDrain) {
                drainingBuffer = activeBuffer;
                activeBuffer = emptyBuffer;
            }
        } finally {
            stateLock.unlockWrite(stamp);
        }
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
