package com.worthwise.extent;

import org.jspecify.annotations.Nullable;

/** Reads the entries of one layer, or of several, in key order. It has no position before the first {@link #seek}. */
public interface EntryCursor {
    /** Moves to the first entry at or after {@code key}. */
    void seek(byte[] key);

    /** Returns the key of the current entry, or null at the end. */
    byte @Nullable [] getKey();

    /** Returns the current entry and moves to the next. */
    DocumentEntry takeEntry();
}
