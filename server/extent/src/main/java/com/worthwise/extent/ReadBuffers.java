package com.worthwise.extent;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.LinkedBlockingDeque;

/** Reuses the arrays of reads, which would otherwise be most of what searches allocate. Thread-safe. */
public final class ReadBuffers {
    // With their headers, they fill a region of the collector.
    private final Pool smallPool = new Pool((128 << 10) - 64, 48);
    private final Pool largePool = new Pool((1 << 20) - 64, 10);

    /** The most recently used array comes first, because it is most likely in the processor's cache. */
    private record Pool(int arrayBytes, Deque<byte[]> idleArrays) {
        Pool(int arrayBytes, int maxIdleCount) {
            this(arrayBytes, new LinkedBlockingDeque<>(maxIdleCount));
        }
    }

    /** Hands out consecutive ranges of pooled arrays, which are valid until it is closed. For one thread. */
    public final class Allocator implements AutoCloseable {
        private final List<byte[]> arrays = new ArrayList<>();
        private byte[] current = {};
        private int usedBytes;

        /** Returns a buffer of {@code sizeBytes}, with any content, whose position is its offset in its array. */
        ByteBuffer allocateBuffer(int sizeBytes) {
            if (sizeBytes > largePool.arrayBytes) {
                return ByteBuffer.allocate(sizeBytes);
            }
            if (usedBytes + sizeBytes > current.length) {
                Pool pool = sizeBytes <= smallPool.arrayBytes && arrays.size() < 4 ? smallPool : largePool;
                byte[] idle = pool.idleArrays.pollFirst();
                current = idle == null ? new byte[pool.arrayBytes] : idle;
                arrays.add(current);
                usedBytes = 0;
            }
            usedBytes += sizeBytes;
            return ByteBuffer.wrap(current, usedBytes - sizeBytes, sizeBytes);
        }

        @Override
        public void close() {
            for (byte[] array : arrays) {
                (array.length == smallPool.arrayBytes ? smallPool : largePool).idleArrays.offerFirst(array);
            }
        }
    }
}
