package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;

/** A random-access file. A crash can lose any part of what was written since the last {@link #sync}. */
public interface DiskFile extends AutoCloseable {
    /** Writes all remaining bytes of {@code source} at {@code offset}. */
    void write(long offset, ByteBuffer source);

    /** Reads from {@code offset} until {@code target} is full or the file ends, and returns the byte count. */
    int read(long offset, ByteBuffer target);

    long getSizeBytes();

    void truncate(long sizeBytes);

    /** Makes all earlier writes durable (fdatasync). */
    void sync();

    /** Starts to read a range into the page cache. The operating system then no longer reads ahead in this file. */
    default void prefetchRange(long offset, int length) {}

    /** Advises the operating system to evict the synced content of this file from the page cache. */
    default void dropCachedPages() {}

    @Override
    void close();
}
