package com.worthwise.simulator;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.simulator.DatabaseContents.Rows;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Stands in for RocksDB, whose native threads and files cannot be simulated. It also flushes by itself at random. */
final class SimulatedDatabase implements Database {
    private static final int MEAN_WRITES_PER_FLUSH = 20;

    private final SimulatedVolume volume;
    private final DatabaseContents contents;
    private final Runnable flushHook;
    private final RandomGenerator random;
    private final Set<View> openSnapshots = new LinkedHashSet<>();
    private Rows rows;
    private boolean dirty;
    private boolean closed;

    SimulatedDatabase(SimulatedVolume volume, DatabaseContents contents, Runnable flushHook, RandomGenerator random) {
        this.flushHook = flushHook;
        this.volume = volume;
        this.contents = contents;
        this.random = random;
        rows = contents.flushedRows;
        checkReadable();
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void write(WriteBatch batch) {
        checkOpen();
        volume.beginOperation(0);
        if (random.nextInt(MEAN_WRITES_PER_FLUSH) == 0 && contents.randomFlushEnabled) {
            flush();
        }
        dirty = true;
        int index = 0;
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            // A real database could bring the existing row back when the inserted one is deleted.
            if (batch.isInsertion(index++)
                    && mutation instanceof WriteBatch.Put put
                    && rows.getTable(put.table()).get(put.key()) != null) {
                throw new IllegalStateException(
                        "insertion of an existing row into table=" + put.table().name());
            }
            rows = rows.applyMutation(mutation);
        }
    }

    /** A simulated flush is atomic, but callers must handle both answers. */
    @Override
    public boolean hasUnfinishedFlush() {
        return random.nextInt(4) == 0;
    }

    @Override
    public void flush() {
        checkOpen();
        if (dirty) {
            flushHook.run();
            volume.beginDurableOperation(Math.max(1, rows.sizeBytes() - contents.getSizeBytes()));
            contents.flushedRows = rows;
            dirty = false;
        }
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return new View(rows).getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return new View(rows).getValues(table, keys);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return new View(rows).openCursor(table, startKey, endKey);
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        return new View(contents.flushedRows).getValue(table, key);
    }

    @Override
    public Snapshot createSnapshot() {
        checkOpen();
        View view = new View(rows);
        if (contents.erasureWaitsForSnapshots) {
            openSnapshots.add(view);
        }
        return view;
    }

    @Override
    public void createCheckpoint(String path) {
        flush();
        volume.addCheckpoint(path, contents.createCopy());
    }

    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        verifyChecksums();
        flush();
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        try {
            verifyChecksums();
            flush();
            return CompletableFuture.allOf(
                    openSnapshots.stream().map(view -> view.closure).toArray(CompletableFuture<?>[]::new));
        } catch (DiskException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        checkOpen();
        return rows.getRange(table, startKey, endKey).entrySet().stream()
                .mapToLong(row -> row.getKey().length + row.getValue().length)
                .sum();
    }

    @Override
    public long getSizeBytes() {
        checkOpen();
        return rows.sizeBytes();
    }

    @Override
    public void verifyChecksums() {
        checkReadable();
        if (!contents.damagedValues.isEmpty()) {
            rows.streamRows().forEach(row -> checkIntact(row.getValue()));
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void checkOpen() {
        if (closed) {
            throw new DiskException(DiskException.Kind.CLOSED, "the database is closed", null);
        }
    }

    private void checkReadable() {
        checkOpen();
        if (contents.corrupt) {
            throw new DiskException(DiskException.Kind.CORRUPT, "block checksum mismatch", null);
        }
    }

    private byte[] checkIntact(byte[] value) {
        if (!contents.damagedValues.isEmpty() && contents.damagedValues.contains(value)) {
            throw new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch in the block of a row", null);
        }
        return value;
    }

    private final class View implements Snapshot {
        private final Rows viewRows;
        private final CompletableFuture<Boolean> closure = new CompletableFuture<>();

        View(Rows viewRows) {
            this.viewRows = viewRows;
        }

        @Override
        public byte @Nullable [] getValue(Table table, byte[] key) {
            checkReadable();
            byte[] value = viewRows.getTable(table).get(key);
            return value == null ? null : checkIntact(value).clone();
        }

        @Override
        public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
            List<byte @Nullable []> values = new ArrayList<>();
            keys.forEach(key -> values.add(getValue(table, key)));
            return values;
        }

        @Override
        public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
            return new RangeCursor(viewRows.getRange(table, startKey, endKey));
        }

        @Override
        public void close() {
            openSnapshots.remove(this);
            closure.complete(true);
        }
    }

    private final class RangeCursor implements Cursor {
        private final TreePMap<byte[], byte[]> range;
        private Map.@Nullable Entry<byte[], byte[]> currentRow;
        private Map.@Nullable Entry<byte[], byte[]> nextRow;

        RangeCursor(TreePMap<byte[], byte[]> range) {
            this.range = range;
            nextRow = range.isEmpty() ? null : range.firstEntry();
        }

        @Override
        public boolean advance() {
            checkReadable();
            if (nextRow != null) {
                checkIntact(nextRow.getValue());
            }
            currentRow = nextRow;
            nextRow = currentRow == null ? null : range.higherEntry(currentRow.getKey());
            return currentRow != null;
        }

        @Override
        public void seek(byte[] key) {
            nextRow = range.ceilingEntry(key);
        }

        @Override
        public byte[] getKey() {
            return Objects.requireNonNull(currentRow).getKey().clone();
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(currentRow).getValue().clone();
        }

        @Override
        public int readValue(byte[] buffer) {
            byte[] value = getValue();
            System.arraycopy(value, 0, buffer, 0, Math.min(value.length, buffer.length));
            return value.length;
        }

        @Override
        public void close() {}
    }
}
