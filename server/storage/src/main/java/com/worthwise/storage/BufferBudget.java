package com.worthwise.storage;

import com.worthwise.runtime.disk.DiskException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the sum of one kind of buffer over the databases of a node. Thread-safe. Near the bound it releases the largest
 * buffer in the background, which makes the batches twice as large as releasing that of the current writer would.
 */
public final class BufferBudget {
    private static final double RELEASE_THRESHOLD = 0.8;

    private final long maxBytes;
    private final Executor executor;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong releasingBytes = new AtomicLong();
    private final Set<Buffer> buffers = new LinkedHashSet<>();

    /** The buffer of one database. */
    public final class Buffer {
        private final Runnable release;
        private final AtomicLong sizeBytes = new AtomicLong();
        private volatile boolean releasing;

        private Buffer(Runnable release) {
            this.release = release;
        }

        public void setSizeBytes(long byteCount) {
            totalBytes.addAndGet(byteCount - sizeBytes.getAndSet(byteCount));
        }

        /** Starts a release, unless one is running. */
        public void releaseInBackground() {
            synchronized (BufferBudget.this) {
                if (releasing) {
                    return;
                }
                releasing = true;
            }
            long initialBytes = sizeBytes.get();
            releasingBytes.addAndGet(initialBytes);
            executor.execute(() -> {
                try {
                    release.run();
                } catch (DiskException _) {
                    // The content stays buffered, and the next write or flush of the database reports the failure.
                } finally {
                    releasingBytes.addAndGet(-initialBytes);
                    releasing = false;
                }
            });
        }

        public void close() {
            setSizeBytes(0);
            synchronized (BufferBudget.this) {
                buffers.remove(this);
            }
        }
    }

    public BufferBudget(long maxBytes, Executor executor) {
        this.maxBytes = maxBytes;
        this.executor = executor;
    }

    /** {@code release} must block until it has emptied the buffer and set its size. */
    public synchronized Buffer addBuffer(Runnable release) {
        Buffer buffer = new Buffer(release);
        buffers.add(buffer);
        return buffer;
    }

    /** Returns true if the releases do not keep up, so that writers must slow down. */
    public boolean isExceeded() {
        return totalBytes.get() > maxBytes;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public long getTotalBytes() {
        return totalBytes.get();
    }

    /** Call it after a buffer has grown, without a lock that a release needs. */
    public void releaseLargestIfDue() {
        if (totalBytes.get() - releasingBytes.get() <= RELEASE_THRESHOLD * maxBytes) {
            return;
        }
        Buffer largest = null;
        long remainingBytes = 0;
        synchronized (this) {
            for (Buffer buffer : buffers) {
                if (!buffer.releasing) {
                    remainingBytes += buffer.sizeBytes.get();
                    largest = largest == null || buffer.sizeBytes.get() > largest.sizeBytes.get() ? buffer : largest;
                }
            }
        }
        if (largest != null && remainingBytes > RELEASE_THRESHOLD * maxBytes) {
            largest.releaseInBackground();
        }
    }
}
