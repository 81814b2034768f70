package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A snapshot that resolves the references of large values. It owns one pin of its files. */
final class BlobReader implements Database.Snapshot {
    private final Database.Snapshot rows;
    private final BlobDirectory.FileSet files;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile @Nullable BlobReadAhead readAhead;

    BlobReader(Database.Snapshot rows, BlobDirectory.FileSet files) {
        this.rows = rows;
        this.files = files;
    }

    static boolean hasBlobs(Table table) {
        return table.layout() == Table.Layout.LARGE_VALUES || table.layout() == Table.Layout.ARCHIVED_VALUES;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        BlobReadAhead current = readAhead;
        return current != null && current.table.equals(table) && !closed.get()
                ? current.getValue(key)
                : getValues(table, List.of(key)).getFirst();
    }

    @Override
    public void enableReadAhead(Table table) {
        BlobReadAhead current = readAhead;
        if (hasBlobs(table) && (current == null || !current.table.equals(table))) {
            readAhead = new BlobReadAhead(table, rows, files);
        }
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        List<byte @Nullable []> values = rows.getValues(table, keys);
        return hasBlobs(table) ? files.readValues(values) : values;
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        Cursor cursor = rows.openCursor(table, startKey, endKey);
        if (!hasBlobs(table)) {
            return cursor;
        }
        if (!files.tryPin()) {
            cursor.close();
            throw new DiskException(DiskException.Kind.CLOSED, "the snapshot is closed", null);
        }
        return new BlobCursor(cursor);
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            rows.close();
            files.close();
        }
    }

    /** Owns a pin of its own, so that it can outlive the snapshot. */
    private final class BlobCursor implements Cursor {
        private final Cursor references;
        private final AtomicBoolean released = new AtomicBoolean();

        BlobCursor(Cursor references) {
            this.references = references;
        }

        @Override
        public boolean advance() {
            return references.advance();
        }

        @Override
        public void seek(byte[] key) {
            references.seek(key);
        }

        @Override
        public byte[] getKey() {
            return references.getKey();
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(
                    files.readValues(Collections.<byte @Nullable []>singletonList(references.getValue()))
                            .getFirst());
        }

        @Override
        public int readValue(byte[] buffer) {
            byte[] value = getValue();
            System.arraycopy(value, 0, buffer, 0, Math.min(value.length, buffer.length));
            return value.length;
        }

        @Override
        public void close() {
            if (!released.getAndSet(true)) {
                references.close();
                files.close();
            }
        }
    }
}
