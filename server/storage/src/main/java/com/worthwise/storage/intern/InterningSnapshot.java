package com.worthwise.storage.intern;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A snapshot that resolves the references to interned parts. Its cursors can outlive it, as those of any snapshot can. */
final class InterningSnapshot implements Database.Snapshot {
    private final Database.Snapshot rows;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Counts this object until it is closed, and its open cursors that resolve references. */
    private final AtomicInteger userCount = new AtomicInteger(1);

    InterningSnapshot(Database.Snapshot rows) {
        this.rows = rows;
    }

    /** Returns the values of {@code storedRows}, which are those of {@code keys}, or null if {@code readPart} lacks a part. */
    static @Nullable List<byte @Nullable []> resolveRows(
            Interning interning,
            List<byte[]> keys,
            List<byte @Nullable []> storedRows,
            Function<byte[], byte @Nullable []> readPart) {
        List<byte @Nullable []> values = storedRows;
        Map<ByteBuffer, byte[]> partsByKey = null;
        for (int index = 0; index < keys.size(); index++) {
            byte[] row = storedRows.get(index);
            if (row == null || !PartReference.isReference(row)) {
                continue;
            }
            if (partsByKey == null) {
                partsByKey = new HashMap<>();
                values = new ArrayList<>(storedRows);
            }
            byte[] key = keys.get(index);
            byte[] partKey = PartReference.createPartKey(key, interning.getScopeLength(key), row);
            byte[] part = partsByKey.computeIfAbsent(ByteBuffer.wrap(partKey), _ -> readPart.apply(partKey));
            if (part == null) {
                return null;
            }
            values.set(index, PartReference.joinValue(row, part));
        }
        return values;
    }

    static DiskException createMissingPartError(Table table) {
        return new DiskException(
                DiskException.Kind.CORRUPT, "a row of table=" + table.name() + " refers to an absent part", null);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        checkOpen();
        List<byte @Nullable []> values = rows.getValues(table, keys);
        Interning interning = table.interning();
        if (interning != null) {
            values = resolveRows(interning, keys, values, this::readPart);
        }
        if (values == null) {
            throw createMissingPartError(table);
        }
        return values;
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        checkOpen();
        Cursor cursor = rows.openCursor(table, startKey, endKey);
        Interning interning = table.interning();
        if (interning == null) {
            return cursor;
        }
        userCount.incrementAndGet();
        return new ResolvingCursor(table, interning, cursor);
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            releaseRows();
        }
    }

    private byte @Nullable [] readPart(byte[] partKey) {
        return rows.getValue(InterningDatabase.PARTS, partKey);
    }

    private void releaseRows() {
        if (userCount.decrementAndGet() == 0) {
            rows.close();
        }
    }

    private void checkOpen() {
        if (closed.get()) {
            throw new DiskException(DiskException.Kind.CLOSED, "the snapshot is closed", null);
        }
    }

    private final class ResolvingCursor implements Cursor {
        private final Table table;
        private final Interning interning;
        private final Cursor storedRows;
        private final AtomicBoolean released = new AtomicBoolean();

        // Neighboring rows often refer to the same part.
        private byte[] lastPartKey = {};
        private byte[] lastPart = {};

        ResolvingCursor(Table table, Interning interning, Cursor storedRows) {
            this.table = table;
            this.interning = interning;
            this.storedRows = storedRows;
        }

        @Override
        public boolean advance() {
            return storedRows.advance();
        }

        @Override
        public void seek(byte[] key) {
            storedRows.seek(key);
        }

        @Override
        public byte[] getKey() {
            return storedRows.getKey();
        }

        @Override
        public byte[] getValue() {
            byte[] row = storedRows.getValue();
            return PartReference.isReference(row) ? resolveRow(row) : row;
        }

        /** It reads the part only if {@code buffer} reaches it. */
        @Override
        public int readValue(byte[] buffer) {
            byte[] start = buffer.length > 0 ? buffer : new byte[1];
            int length = storedRows.readValue(start);
            if (length == 0 || !PartReference.isReference(start)) {
                return length;
            }
            byte[] row = storedRows.getValue();
            length = PartReference.getValueLength(row);
            if (buffer.length <= PartReference.getPartOffset(row)) {
                System.arraycopy(row, PartReference.HEADER_BYTES, buffer, 0, buffer.length);
            } else {
                System.arraycopy(resolveRow(row), 0, buffer, 0, Math.min(length, buffer.length));
            }
            return length;
        }

        @Override
        public void close() {
            if (!released.getAndSet(true)) {
                storedRows.close();
                releaseRows();
            }
        }

        private byte[] resolveRow(byte[] row) {
            byte[] key = storedRows.getKey();
            byte[] partKey = PartReference.createPartKey(key, interning.getScopeLength(key), row);
            if (!Arrays.equals(partKey, lastPartKey)) {
                byte[] part = readPart(partKey);
                if (part == null) {
                    throw createMissingPartError(table);
                }
                lastPartKey = partKey;
                lastPart = part;
            }
            return PartReference.joinValue(row, lastPart);
        }
    }
}
