package com.worthwise.vector.extent;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;

/** Reuses the large arrays of reads, which would otherwise be most of what searches allocate. Thread-safe. */
final class ReadBuffers {
    private static final int MIN_POOLED_BYTES = 8 << 10;
    private static final int MAX_POOLED_BYTES = 480 << 10;
    private static final int MAX_IDLE_BYTES_PER_SIZE = 2 << 20;

    private final Map<Integer, Queue<byte[]>> idleBuffersBySize = new ConcurrentHashMap<>();

    /** Returns an array of at least {@code sizeBytes}, with any content. */
    byte[] acquireBuffer(int sizeBytes) {
        if (!isPooled(sizeBytes)) {
            return new byte[sizeBytes];
        }
        int roundedBytes = Math.min(MAX_POOLED_BYTES, 2 * Integer.highestOneBit(sizeBytes - 1));
        byte[] buffer = getIdleBuffers(roundedBytes).poll();
        return buffer == null ? new byte[roundedBytes] : buffer;
    }

    void releaseBuffer(byte[] buffer) {
        if (isPooled(buffer.length)) {
            getIdleBuffers(buffer.length).offer(buffer);
        }
    }

    private static boolean isPooled(int sizeBytes) {
        return sizeBytes > MIN_POOLED_BYTES && sizeBytes <= MAX_POOLED_BYTES;
    }

    private Queue<byte[]> getIdleBuffers(int sizeBytes) {
        return idleBuffersBySize.computeIfAbsent(
                sizeBytes, _ -> new ArrayBlockingQueue<>(MAX_IDLE_BYTES_PER_SIZE / Math.max(sizeBytes, 64 << 10)));
    }
}
