package com.worthwise.runtime.disk;

import org.jspecify.annotations.Nullable;

/**
 * Locates the part of a {@link Table}'s values that many rows have in common, so that the storage engine can store each
 * distinct part once. Readers always get whole values. No value of such a table may start with the byte 0xFF.
 */
public interface Interning {
    /** A range of the bytes of a value. */
    record Part(int offset, int length) {}

    /** Returns the part of {@code value} that other rows can have too, or null if there is none. */
    @Nullable
    Part findPart(byte[] key, byte[] value);

    /** Returns the length of the prefix of {@code key} that is its scope. Only rows with equal scopes share a part. */
    int getScopeLength(byte[] key);
}
