package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;

/** A random-access file. A crash can lose any part of what was written since the last {@link #sync}. */
public interface DiskFile extends AutoCloseable {
    int BLOCK_BYTES = 4096;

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

    /**
     * Advises that the file will seldom be read, so that a write may bypass the page cache if its offset, length and direct buffer
     * are aligned to {@link #BLOCK_BYTES}. Such a write waits for the device, but is still not durable before {@link #sync}.
     */
    default void bypassPageCache() {}

    /** Advises the operating system to evict the synced content of this file from the page cache. */
    default void dropCachedPages() {}

    @Override
    void close();
}
