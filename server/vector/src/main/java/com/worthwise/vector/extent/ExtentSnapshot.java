package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.MergingCursor;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A snapshot of an {@link ExtentDatabase}. Its files stay open until it and all its cursors are closed. */
final class ExtentSnapshot implements Database.Snapshot {
    private final Database.Snapshot rows;
    private final LayerSet.View layers;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Keeps the buffers of the last closed cursor, because a verification opens one for each document in key order. */
    private final AtomicReference<@Nullable MergingCursor> idleCursor = new AtomicReference<>();

    ExtentSnapshot(Database.Snapshot rows, LayerSet.View layers) {
        this.rows = rows;
        this.layers = layers;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        if (!table.equals(VectorTables.VECTORS)) {
            return rows.getValue(table, key);
        }
        try (Cursor cursor = openCursor(table, key, Arrays.copyOf(key, key.length + 1))) {
            return cursor.advance() ? cursor.getValue() : null;
        }
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        if (!table.equals(VectorTables.VECTORS)) {
            return rows.getValues(table, keys);
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(getValue(table, key)));
        return values;
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        if (closed.get()) {
            throw LayerSet.createClosedFailure();
        }
        return table.equals(VectorTables.VECTORS)
                ? new VectorCursor(startKey, endKey)
                : rows.openCursor(table, startKey, endKey);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            releaseReference();
            rows.close();
        }
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            layers.close();
        }
    }

    /** Presents the live vectors as rows of {@link VectorRows}. */
    private final class VectorCursor implements Cursor {
        private final MergingCursor entries =
                Objects.requireNonNullElseGet(idleCursor.getAndSet(null), layers::openCursor);
        private final byte[] startKey;
        private final byte[] endKey;
        private byte[] minKey;
        private boolean positioned;
        private boolean cursorClosed;
        private ByteString documentKey = ByteString.EMPTY;
        private Iterator<byte[]> vectors = Collections.emptyIterator();
        private byte[] key = {};
        private byte[] value = {};

        VectorCursor(byte[] startKey, byte[] endKey) {
            this.startKey = startKey;
            this.endKey = endKey;
            minKey = startKey;
            referenceCount.incrementAndGet();
        }

        @Override
        public boolean advance() {
            if (!positioned) {
                ByteString boundary = UnsafeByteOperations.unsafeWrap(minKey);
                ByteString workspaceKey = Keys.findWorkspaceKey(boundary);
                entries.seek(
                        workspaceKey == null
                                ? minKey
                                : Arrays.copyOf(minKey, Math.min(minKey.length, workspaceKey.size() + Long.BYTES)));
                vectors = Collections.emptyIterator();
                positioned = true;
            }
            do {
                while (!vectors.hasNext()) {
                    if (!isBelowEnd(entries.getKey())) {
                        return false;
                    }
                    DocumentEntry entry = entries.takeEntry();
                    documentKey = entry.getKey();
                    vectors = entry.items.iterator();
                }
                value = vectors.next();
                key = VectorRows.createKey(documentKey, VectorRows.getHash(value));
            } while (Arrays.compareUnsigned(key, minKey) < 0);
            return isBelowEnd(key);
        }

        @Override
        public void seek(byte[] targetKey) {
            minKey = Arrays.compareUnsigned(targetKey, startKey) < 0 ? startKey : targetKey;
            positioned = false;
        }

        @Override
        public byte[] getKey() {
            return key;
        }

        @Override
        public byte[] getValue() {
            return value;
        }

        @Override
        public int readValue(byte[] buffer) {
            System.arraycopy(value, 0, buffer, 0, Math.min(value.length, buffer.length));
            return value.length;
        }

        @Override
        public void close() {
            if (!cursorClosed) {
                cursorClosed = true;
                idleCursor.set(entries);
                releaseReference();
            }
        }

        private boolean isBelowEnd(byte @Nullable [] candidateKey) {
            return candidateKey != null && (endKey.length == 0 || Arrays.compareUnsigned(candidateKey, endKey) < 0);
        }
    }
}
