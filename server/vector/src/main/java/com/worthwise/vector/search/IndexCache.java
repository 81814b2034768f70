package com.worthwise.vector.search;

import com.worthwise.vector.metrics.VectorMetrics;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory budget of all workspace indexes of a node. Thread-safe. The index of a workspace that is too large to scan
 * is essential. Only one of over twice its size evicts it, so that evictions cannot form a cycle.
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

    private final SequencedSet<Reservation> essentials = new LinkedHashSet<>();

    private volatile Size used = Size.ZERO;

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
        if (!canReserve(essential, size)) {
            return false;
        }
        while (!isWithinCapacity(used.addSize(size, 1))) {
            Reservation victim = evictable.isEmpty()
                    ? Collections.min(essentials, Comparator.comparingLong(other -> other.size.getTotalBytes()))
                    : evictable.getFirst();
            releaseMemory(victim);
            victim.evictionAction.run();
            metrics.indexEvictions.increment();
        }
        reservation.size = size;
        (essential ? essentials : evictable).add(reservation);
        addUsedSize(size, 1);
        return true;
    }

    synchronized void recordUse(Reservation reservation) {
        if (evictable.contains(reservation)) {
            evictable.addLast(reservation);
        }
    }

    synchronized void releaseMemory(Reservation reservation) {
        evictable.remove(reservation);
        essentials.remove(reservation);
        addUsedSize(reservation.size, -1);
        reservation.size = Size.ZERO;
    }

    synchronized boolean canReserve(boolean essential, Size size) {
        Size required = size;
        for (Reservation other : essentials) {
            if (!essential || 2 * other.size.getTotalBytes() >= size.getTotalBytes()) {
                required = required.addSize(other.size, 1);
            }
        }
        return isWithinCapacity(required);
    }

    private boolean isWithinCapacity(Size size) {
        return size.heapBytes <= capacity.heapBytes
                && size.nativeBytes <= capacity.nativeBytes
                && size.getTotalBytes() <= maxTotalBytes;
    }

    private synchronized void addUsedSize(Size size, int factor) {
        used = used.addSize(size, factor);
        metrics.indexBytes.set(used.getTotalBytes());
    }
}
