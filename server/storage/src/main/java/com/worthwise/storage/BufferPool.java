package com.worthwise.storage;

import java.nio.ByteBuffer;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Supplier;

/** Reuses buffers of one size, the most recently released first. Thread-safe. */
public final class BufferPool {
    private final BlockingDeque<ByteBuffer> idleBuffers;
    private final Supplier<ByteBuffer> allocator;

    public BufferPool(int maxIdleCount, Supplier<ByteBuffer> allocator) {
        idleBuffers = new LinkedBlockingDeque<>(maxIdleCount);
        this.allocator = allocator;
    }

    /** Returns a buffer at position 0, with arbitrary content. */
    public ByteBuffer acquireBuffer() {
        ByteBuffer buffer = idleBuffers.pollFirst();
        return buffer == null ? allocator.get() : buffer.clear();
    }

    public void releaseBuffer(ByteBuffer buffer) {
        idleBuffers.offerFirst(buffer);
    }
}
