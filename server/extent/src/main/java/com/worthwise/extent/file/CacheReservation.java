package com.worthwise.extent.file;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Memory that its user allocates, and that competes with the sections of the node's cache for their budget. Thread-safe. */
public final class CacheReservation implements AutoCloseable {
    /** Filling the memory costs reads of its own, so gaining it requires four times the search rate of keeping it. */
    private static final double ADMISSION_MARGIN = 2;

    private final SectionCache cache;
    private final ByteString rateKey;
    private final Runnable releaseListener;

    // Guarded by cache.
    private SectionCache.@Nullable Entry entry;
    private double logRate = Double.NEGATIVE_INFINITY;
    private double savedCost = 1;

    private boolean closed;

    public CacheReservation(SectionCache cache, Runnable releaseListener) {
        this.cache = cache;
        this.releaseListener = releaseListener;
        rateKey = cache.createRateKey();
    }

    /** Counts a search that the memory serves, or would serve. */
    public void recordSearch() {
        synchronized (cache) {
            logRate = cache.recordSearch(rateKey);
        }
    }

    /** Requests or resizes the memory, which spares each search {@code savedReadCount} disk reads. */
    public void requestMemory(long sizeBytes, double savedReadCount) {
        synchronized (cache) {
            savedCost = savedReadCount * SectionCache.READ_COST_BYTES;
            if (entry == null && !closed && cache.isAdmissible(sizeBytes, savedCost, logRate - ADMISSION_MARGIN)) {
                entry = new ReservedEntry();
            }
            if (entry != null) {
                cache.putEntry(entry, sizeBytes, savedCost, logRate);
            }
        }
    }

    /** Changes the size of granted memory at an equal saving. It may lose the memory. */
    public void resizeMemory(long sizeBytes) {
        synchronized (cache) {
            if (entry != null) {
                cache.putEntry(entry, sizeBytes, savedCost, logRate);
            }
        }
    }

    public boolean isGranted() {
        synchronized (cache) {
            return entry != null;
        }
    }

    public void releaseMemory() {
        synchronized (cache) {
            if (entry != null) {
                cache.removeEntry(entry);
            }
        }
    }

    /** Releases the memory, and refuses later requests. */
    @Override
    public void close() {
        synchronized (cache) {
            closed = true;
            releaseMemory();
        }
    }

    private final class ReservedEntry extends SectionCache.Entry {
        @Override
        void handleRemoval() {
            entry = null;
            releaseListener.run();
        }
    }
}
