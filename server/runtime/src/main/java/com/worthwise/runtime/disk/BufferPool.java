package com.worthwise.runtime.disk;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bounded number of buffers, which it allocates on demand and never frees. The last one released is reused first. Thread-safe. */
public final class BufferPool {
    private final ReentrantLock lock = new ReentrantLock();
    private final Deque<ByteBuffer> idleBuffers = new ArrayDeque<>();
    private final Supplier<ByteBuffer> allocator;
    private long unallocatedCount;

    public BufferPool(long maxBufferCount, Supplier<ByteBuffer> allocator) {
        unallocatedCount = maxBufferCount;
        this.allocator = allocator;
    }

    /** Returns a cleared buffer with arbitrary content, or null if all are in use. The caller must release it. */
    public @Nullable ByteBuffer tryAcquireBuffer() {
        lock.lock();
        try {
            if (idleBuffers.isEmpty() && unallocatedCount > 0) {
                idleBuffers.push(allocator.get());
                unallocatedCount--;
            }
            return idleBuffers.isEmpty() ? null : idleBuffers.pop().clear();
        } finally {
            lock.unlock();
        }
    }

    /** Takes back a result of {@link #tryAcquireBuffer}, and ignores null. */
    public void releaseBuffer(@Nullable ByteBuffer buffer) {
        if (buffer != null) {
            lock.lock();
            try {
                idleBuffers.push(buffer);
            } finally {
                lock.unlock();
            }
        }
    }
}
