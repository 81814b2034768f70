package com.worthwise.runtime.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bounded cache of values that are derived from stored rows. It can drop any of them at any time. Thread-safe. */
public interface ValueCache {
    /** Returns the values of {@code keys} in order, with null for one that is not cached. */
    List<byte @Nullable []> findValues(List<byte[]> keys);

    void putValue(byte[] key, byte[] value);
}
