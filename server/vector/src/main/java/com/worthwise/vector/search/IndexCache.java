package com.worthwise.vector.search;

import com.worthwise.vector.metrics.VectorMetrics;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory budget of all workspace indexes of a node. Thread-safe. The index of a workspace that is too large to scan
 * is essential and is never evicted, which would thrash.
 */
public final class IndexCache {
    /** An amount of memory on and outside the heap. */
    public record Size(long heapBytes, long nativeBytes) {
        static final Size ZERO = new Size(0, 0);

        long getTotalBytes() {
            return heapBytes + nativeBytes;
        }

        private Size addSize(Size other, int factor) {
            return new Size(heapBytes + factor * other.heapBytes, nativeBytes + factor * other.nativeBytes);
        }
    }

    /** One use of memory. {@code evictionAction} runs under the cache's lock. */
    static final class Reservation {
        private final Runnable evictionAction;
        private Size size = Size.ZERO;

        Reservation(Runnable evictionAction) {
            this.evictionAction = evictionAction;
        }
    }

    private final Size capacity;
    private final long maxTotalBytes;
    private final VectorMetrics metrics;

    /** The least recently used first. */
    private final SequencedSet<Reservation> evictable = new LinkedHashSet<>();

    private volatile Size used = Size.ZERO;
    private Size essentialUsed = Size.ZERO;

    public IndexCache(Size capacity, long maxTotalBytes, VectorMetrics metrics) {
        this.capacity = capacity;
        this.maxTotalBytes = maxTotalBytes;
        this.metrics = metrics;
    }

    public long getUsedNativeBytes() {
        return used.nativeBytes;
    }

    /** Sets the size of {@code reservation}. Returns false, with it released, if evictions cannot free enough. */
    synchronized boolean reserveMemory(Reservation reservation, boolean essential, Size size) {
        releaseMemory(reservation);
        if (!canReserve(size)) {
            return false;
        }
        while (!isWithinCapacity(used.addSize(size, 1))) {
            Reservation victim = evictable.getFirst();
            releaseMemory(victim);
            victim.evictionAction.run();
            metrics.indexEvictions.increment();
        }
        reservation.size = size;
        if (!essential) {
            evictable.add(reservation);
        }
        addUsedSize(size, essential, 1);
        return true;
    }

    synchronized void recordUse(Reservation reservation) {
        if (evictable.contains(reservation)) {
            evictable.addLast(reservation);
        }
    }

    synchronized void releaseMemory(Reservation reservation) {
        addUsedSize(reservation.size, !evictable.remove(reservation), -1);
        reservation.size = Size.ZERO;
    }

    synchronized boolean canReserve(Size size) {
        return isWithinCapacity(essentialUsed.addSize(size, 1));
    }

    private boolean isWithinCapacity(Size size) {
        return size.heapBytes <= capacity.heapBytes
                && size.nativeBytes <= capacity.nativeBytes
                && size.getTotalBytes() <= maxTotalBytes;
    }

    private synchronized void addUsedSize(Size size, boolean essential, int factor) {
        used = used.addSize(size, factor);
        essentialUsed = essentialUsed.addSize(size, essential ? factor : 0);
        metrics.indexBytes.set(used.getTotalBytes());
    }
}
