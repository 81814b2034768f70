package com.worthwise.extent;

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
    private long provisionalBytes;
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

    /** Returns true if it has memory that outranks every section, which lasts until {@link #requestMemory}. */
    public boolean requestProvisionalMemory(long sizeBytes) {
        synchronized (cache) {
            if (provisionalBytes == 0 && sizeBytes > 0 && !closed && cache.addProvisionalBytes(sizeBytes)) {
                provisionalBytes = sizeBytes;
                entry = entry == null ? new ReservedEntry() : entry;
                cache.putEntry(entry, sizeBytes, savedCost, Double.POSITIVE_INFINITY);
            }
            return provisionalBytes > 0;
        }
    }

    /** Requests or resizes the memory, which spares each search {@code savedReadCount} disk reads. */
    public void requestMemory(long sizeBytes, double savedReadCount) {
        synchronized (cache) {
            endProvisionalUse();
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
            if (provisionalBytes > 0 && !cache.addProvisionalBytes(sizeBytes - provisionalBytes)) {
                releaseMemory();
            } else if (entry != null) {
                provisionalBytes = provisionalBytes > 0 ? sizeBytes : 0;
                cache.putEntry(entry, sizeBytes, savedCost, provisionalBytes > 0 ? Double.POSITIVE_INFINITY : logRate);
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

    private void endProvisionalUse() {
        cache.addProvisionalBytes(-provisionalBytes);
        provisionalBytes = 0;
    }

    private final class ReservedEntry extends SectionCache.Entry {
        @Override
        void handleRemoval() {
            endProvisionalUse();
            entry = null;
            releaseListener.run();
        }
    }
}
