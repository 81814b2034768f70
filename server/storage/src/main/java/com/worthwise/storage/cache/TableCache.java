package com.worthwise.storage.cache;

import org.jspecify.annotations.Nullable;

/** A cache of rows by namespace and key, for all databases of a node. Thread-safe. A value can be {@link RowCache#ABSENT}. */
interface TableCache {
    /** Returns a copy of the value, or null if the row is not cached. */
    byte @Nullable [] findValue(long namespace, RowKey key);

    /** Adds or replaces a value that was read. */
    void putValue(long namespace, RowKey key, byte[] value);

    /** Like {@link #putValue}, but the cache may prefer the values that it has. */
    void offerValue(long namespace, RowKey key, byte[] value);

    /** Records a write, after which the cache has either {@code value} or nothing for {@code key}. */
    void updateValue(long namespace, RowKey key, byte[] value);

    /** Loads the memory that lookups of {@code keys} will read into the processor's cache. */
    void prefetchRows(long namespace, RowKey[] keys);
}
