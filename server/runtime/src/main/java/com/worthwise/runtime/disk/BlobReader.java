package com.worthwise.runtime.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A snapshot that resolves the references of large values. It owns one pin of its files. */
final class BlobReader implements Database.Snapshot {
    /** A read from the page cache takes a few microseconds, and one from an SSD 50 or more. */
    private static final long MAX_CACHED_READ_NANOS = 40_000;

    private final Database.Snapshot rows;
    private final BlobDirectory.FileSet files;
    private final AtomicBoolean closed = new AtomicBoolean();

    BlobReader(Database.Snapshot rows, BlobDirectory.FileSet files) {
        this.rows = rows;
        this.files = files;
    }

    static boolean hasBlobs(Table table) {
        return table.layout() == Table.Layout.LARGE_VALUES || table.layout() == Table.Layout.ARCHIVED_VALUES;
    }

    /** After the first value that misses the page cache, it requests all others from the disk at once. */
    static List<byte @Nullable []> readValues(BlobDirectory.FileSet files, List<byte @Nullable []> referenceRows) {
        List<byte @Nullable []> values = new ArrayList<>(referenceRows.size());
        boolean prefetched = false;
        for (byte[] row : referenceRows) {
            long startNanos = System.nanoTime();
            values.add(row == null ? null : files.readValue(row));
            if (!prefetched && System.nanoTime() - startNanos > MAX_CACHED_READ_NANOS) {
                prefetched = true;
                referenceRows.stream()
                        .skip(values.size())
                        .filter(Objects::nonNull)
                        .forEach(files::prefetchValue);
            }
        }
        return values;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        List<byte @Nullable []> values = rows.getValues(table, keys);
        return hasBlobs(table) ? readValues(files, values) : values;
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
            return files.readValue(references.getValue());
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
