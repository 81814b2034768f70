package com.worthwise.runtime.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to a {@link Database} or to one snapshot of it. */
public interface DatabaseReader {
    byte @Nullable [] getValue(Table table, byte[] key);

    /** Returns the values of {@code keys} in order, with null for an absent key. */
    List<byte @Nullable []> getValues(Table table, List<byte[]> keys);

    /**
     * Like {@link #getValues}, but it may read large values into the remaining part of the heap buffer {@code scratch}, whose
     * position then advances. The results are valid until the caller reuses that part.
     */
    default List<@Nullable ByteString> readValues(Table table, List<byte[]> keys, ByteBuffer scratch) {
        List<@Nullable ByteString> values = new ArrayList<>(keys.size());
        for (byte[] value : getValues(table, keys)) {
            values.add(value == null ? null : UnsafeByteOperations.unsafeWrap(value));
        }
        return values;
    }

    /** Hints that {@link #getValue} will read most rows of a range of {@code table}, in ascending order. A snapshot may then read ahead. */
    default void enableReadAhead(Table table) {}

    /** Opens a consistent view of the keys in [{@code startKey}, {@code endKey}). An empty end key is unbounded. */
    Cursor openCursor(Table table, byte[] startKey, byte[] endKey);

    /** Reads every row of {@code table}, and fails as {@code CORRUPT} at the first damaged one. */
    default void verifyTable(Table table) {
        byte[] empty = {};
        try (Cursor cursor = openCursor(table, empty, empty)) {
            while (cursor.advance()) {
                cursor.readValue(empty);
            }
        }
    }

    /** Iterates in ascending key order, starting before the first row. For use by one thread at a time. */
    interface Cursor extends AutoCloseable {
        /** Moves to the next row, and returns false if there is none. */
        boolean advance();

        /** Makes the next {@link #advance} move to the first row at or after {@code key}. */
        void seek(byte[] key);

        byte[] getKey();

        byte[] getValue();

        /** Copies as much of the value as fits into {@code buffer}, and returns the value's full length. */
        int readValue(byte[] buffer);

        @Override
        void close();
    }
}
