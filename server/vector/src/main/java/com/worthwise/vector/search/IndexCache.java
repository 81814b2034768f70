package com.worthwise.vector.search;

import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.vector.metrics.VectorMetrics;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The memory budget of all workspace indexes of a node. Thread-safe. A reservation evicts those of lower priorities. An essential
 * one also evicts other essential ones of under half its size, so that evictions cannot form a cycle. The index of a
 * reembedding evicts no essential one, and yields to any that serves.
 */
public final class IndexCache implements MemoryGovernor.Indexes {
    /** An amount of memory on and outside the heap. */
    public record Size(long heapBytes, long nativeBytes) {
        static final Size ZERO = new Size(0, 0);

        long getTotalBytes() {
            return heapBytes + nativeBytes;
        }

        Size addSize(Size other, int factor) {
            return new Size(heapBytes + factor * other.heapBytes, nativeBytes + factor * other.nativeBytes);
        }
    }

    /** In ascending order. */
    enum Priority {
        /** The index of a workspace that searches could scan instead. It also evicts the least recently used of its kind. */
        EVICTABLE,
        /** The first residual plane of an index, without which each search reads five times as many records. */
        PLANE,
        /** The lists and the document table of a workspace that is too large to scan. */
        ESSENTIAL
    }

    /** One use of memory. {@code evictionAction} runs under the cache's lock. */
    static final class Reservation {
        private final Runnable evictionAction;
        private final BooleanSupplier isBackfill;
        private Size size = Size.ZERO;
        private long sectionBytes;

        Reservation(Runnable evictionAction) {
            this(evictionAction, () -> false);
        }

        Reservation(Runnable evictionAction, BooleanSupplier isBackfill) {
            this.evictionAction = evictionAction;
            this.isBackfill = isBackfill;
        }
    }

    private final Size capacity;
    private final long maxEvictableNativeBytes;
    private final long codeCacheBytes;
    private final long maxTotalBytes;
    private final VectorMetrics metrics;

    /** The least recently used first. */
    private final SequencedSet<Reservation> evictable = new LinkedHashSet<>();

    private final SequencedSet<Reservation> planes = new LinkedHashSet<>();
    private final SequencedSet<Reservation> essentials = new LinkedHashSet<>();

    private volatile LongSupplier admittedBytes = () -> Long.MAX_VALUE;
    private volatile Size used = Size.ZERO;
    private volatile long sectionBytes;

    /** An evictable reservation is granted only while all indexes together stay within {@code maxEvictableNativeBytes}, and its plane
     * only within {@code codeCacheBytes}, the vector store's share of {@code storage.memory}. */
    public IndexCache(
            Size capacity,
            long maxEvictableNativeBytes,
            long codeCacheBytes,
            long maxTotalBytes,
            VectorMetrics metrics) {
        this.maxEvictableNativeBytes = maxEvictableNativeBytes;
        this.capacity = capacity;
        this.codeCacheBytes = codeCacheBytes;
        this.maxTotalBytes = maxTotalBytes;
        this.metrics = metrics;
    }

    /** Returns the bytes that the indexes of large workspaces may take. */
    public long getCapacityBytes() {
        return Math.min(capacity.nativeBytes, maxTotalBytes);
    }

    /** Returns the part of {@link #getCapacityBytes} that {@code size} fills, on or outside the heap, whichever is the larger share. */
    long computeCapacityShareBytes(Size size) {
        double heapShare = (double) size.heapBytes / (double) Math.max(1, capacity.heapBytes);
        return Math.max(size.nativeBytes, (long) (heapShare * (double) getCapacityBytes()));
    }

    /** Grants a new reservation only while all together stay within {@code maxNativeBytes}. A granted one may grow beyond. */
    public void limitAdmission(LongSupplier maxNativeBytes) {
        admittedBytes = maxNativeBytes;
    }

    @Override
    public long getUsedNativeBytes() {
        return used.nativeBytes;
    }

    @Override
    public long getDisplaceableBytes() {
        return Math.clamp(metrics.cacheBytes.get() - sectionBytes, 0, Math.max(0, getSpareCodeBytes()));
    }

    @Override
    public synchronized void evictIndexes(long maxNativeBytes) {
        while (used.nativeBytes > maxNativeBytes) {
            evictReservation();
        }
    }

    /** Sets the size of {@code reservation}. Returns false, with it released, if evictions cannot free enough. */
    synchronized boolean reserveMemory(Reservation reservation, Priority priority, Size size) {
        long maxNativeBytes = isGranted(reservation) ? Long.MAX_VALUE : admittedBytes.getAsLong();
        releaseMemory(reservation);
        if (!canReserve(priority, reservation.isBackfill.getAsBoolean(), size, maxNativeBytes)) {
            return false;
        }
        while (!isWithinCapacity(used.addSize(size, 1), priority, maxNativeBytes)) {
            evictReservation();
        }
        reservation.size = size;
        (priority == Priority.ESSENTIAL ? essentials : priority == Priority.PLANE ? planes : evictable)
                .add(reservation);
        addUsedSize(size, 1);
        return true;
    }

    /** Returns what the indexes leave of {@code codeCacheBytes}, which can be negative. A limit on their total is a budget of its own. */
    @Override
    public long getSpareCodeBytes() {
        return codeCacheBytes - (maxTotalBytes == Long.MAX_VALUE ? used.nativeBytes : 0);
    }

    /**
     * Returns the capacity of the cache of extents: the reserved document sections, and what the indexes leave of {@code codeCacheBytes}.
     * Edits add sections without changing a reservation, so they may also grow by half into the memory that no index has taken.
     */
    public long computeExtentCacheBytes(long withheldBytes) {
        long reservedBytes = sectionBytes;
        long growthBytes = Math.min(reservedBytes / 2, capacity.nativeBytes - used.nativeBytes);
        return reservedBytes + Math.max(0, Math.max(getSpareCodeBytes(), growthBytes) - withheldBytes);
    }

    /** Returns the memory that is reserved for the document sections of the indexed workspaces. */
    public long getSectionBytes() {
        return sectionBytes;
    }

    /** Marks {@code sizeBytes} of a granted {@code reservation} as memory for document sections, until it changes. */
    synchronized void lendSectionBytes(Reservation reservation, long sizeBytes) {
        reservation.sectionBytes = sizeBytes;
        sectionBytes += sizeBytes;
    }

    synchronized void recordUse(Reservation reservation) {
        if (evictable.contains(reservation)) {
            evictable.addLast(reservation);
        }
    }

    synchronized void releaseMemory(Reservation reservation) {
        evictable.remove(reservation);
        planes.remove(reservation);
        essentials.remove(reservation);
        addUsedSize(reservation.size, -1);
        reservation.size = Size.ZERO;
        sectionBytes -= reservation.sectionBytes;
        reservation.sectionBytes = 0;
    }

    /** Returns true if the plane of a small index fits without an eviction. */
    synchronized boolean hasFreeMemory(Size size) {
        return used.nativeBytes + size.nativeBytes <= codeCacheBytes
                && isWithinCapacity(used.addSize(size, 1), Priority.EVICTABLE, admittedBytes.getAsLong());
    }

    synchronized boolean isGranted(Reservation reservation) {
        return reservation.size.getTotalBytes() > 0;
    }

    boolean canReserve(Priority priority, boolean backfill, Size size) {
        return canReserve(priority, backfill, size, admittedBytes.getAsLong());
    }

    private synchronized boolean canReserve(Priority priority, boolean backfill, Size size, long maxNativeBytes) {
        Size required = size;
        boolean essential = priority == Priority.ESSENTIAL;
        for (Reservation other : planes) {
            required = essential ? required : required.addSize(other.size, 1);
        }
        for (Reservation other : essentials) {
            if (!essential
                    || backfill
                    || (!other.isBackfill.getAsBoolean() && 2 * other.size.getTotalBytes() >= size.getTotalBytes())) {
                required = required.addSize(other.size, 1);
            }
        }
        return isWithinCapacity(required, priority, maxNativeBytes);
    }

    private void evictReservation() {
        Reservation victim = evictable.isEmpty()
                ? Collections.min(
                        planes.isEmpty() ? essentials : planes,
                        Comparator.<Reservation, Boolean>comparing(other -> !other.isBackfill.getAsBoolean())
                                .thenComparingLong(other -> other.size.getTotalBytes()))
                : evictable.getFirst();
        releaseMemory(victim);
        victim.evictionAction.run();
        metrics.indexEvictions.increment();
    }

    private boolean isWithinCapacity(Size size, Priority priority, long maxNativeBytes) {
        return size.heapBytes <= capacity.heapBytes
                && size.nativeBytes <= maxNativeBytes
                && size.nativeBytes <= (priority == Priority.EVICTABLE ? maxEvictableNativeBytes : capacity.nativeBytes)
                && size.getTotalBytes() <= maxTotalBytes;
    }

    private synchronized void addUsedSize(Size size, int factor) {
        used = used.addSize(size, factor);
        metrics.indexBytes.set(used.getTotalBytes());
    }
}
