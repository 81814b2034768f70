package com.worthwise.vector.search;

import com.worthwise.vector.metrics.VectorMetrics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The memory budget of all workspace indexes of a node. Thread-safe. */
public final class IndexCache {
    /** While the cache is full, one miss in this many is admitted, which favors frequent searches and limits loading. */
    private static final int ADMISSION_INTERVAL = 16;

    /** What memory is used for, in ascending order of the search time that a byte saves. */
    enum Tier {
        /** Full codes, which spare a search every database read. */
        FULL_CODES,
        /** Sign codes, which reduce a scan to a few hundred reads. */
        SIGN_CODES,
        /** Sign codes of a workspace that is too large to scan. They never evict each other, which would thrash. */
        ESSENTIAL_SIGN_CODES
    }

    /** One use of memory. {@code evictionAction} runs under the cache's lock. */
    static final class Reservation {
        private final Runnable evictionAction;
        private @Nullable Tier tier;
        private long sizeBytes;
        private long lastUseNumber;

        Reservation(Runnable evictionAction) {
            this.evictionAction = evictionAction;
        }
    }

    private final long capacityBytes;
    private final long maxEssentialBytes;
    private final VectorMetrics metrics;

    /** By tier, the least recently used first. */
    private final List<SequencedSet<Reservation>> reservations =
            List.of(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());

    private final long[] usedBytesByTier = new long[Tier.values().length];
    private long usedBytes;
    private long missCount;
    private long useCount;

    /** Essential sign codes alone may exceed {@code capacityBytes}, up to {@code maxEssentialBytes}. */
    public IndexCache(long capacityBytes, long maxEssentialBytes, VectorMetrics metrics) {
        this.maxEssentialBytes = maxEssentialBytes;
        this.capacityBytes = capacityBytes;
        this.metrics = metrics;
    }

    synchronized boolean hasFreeMemory(long sizeBytes) {
        return sizeBytes <= capacityBytes - usedBytes;
    }

    /** Returns true if half of the capacity would stay free for the workspaces that this node is asked to search. */
    synchronized boolean hasStandbyMemory(long sizeBytes) {
        return hasFreeMemory(sizeBytes + capacityBytes / 2);
    }

    synchronized long getUseCount() {
        return useCount;
    }

    /** Returns true if {@code sizeBytes} fit without evicting full codes that were used after {@code sinceUseCount}. */
    synchronized boolean hasIdleMemory(long sizeBytes, long sinceUseCount) {
        long missingBytes = sizeBytes - (capacityBytes - usedBytes);
        for (Reservation reservation : reservations.get(Tier.FULL_CODES.ordinal())) {
            if (missingBytes <= 0 || reservation.lastUseNumber > sinceUseCount) {
                break;
            }
            missingBytes -= reservation.sizeBytes;
        }
        return missingBytes <= 0;
    }

    /** Returns true if the full codes of a workspace that a search has just scanned should be loaded. */
    synchronized boolean admitMiss(long sizeBytes) {
        return hasFreeMemory(sizeBytes)
                || (++missCount % ADMISSION_INTERVAL == 0 && canReserve(Tier.FULL_CODES, sizeBytes));
    }

    /**
     * Sets the size and tier of {@code reservation}, evicting lower tiers and then its own, the least recently used
     * first. Returns false, with the reservation released, if that cannot free enough.
     */
    synchronized boolean reserveMemory(Reservation reservation, Tier tier, long sizeBytes) {
        releaseMemory(reservation);
        if (!canReserve(tier, sizeBytes)) {
            return false;
        }
        for (SequencedSet<Reservation> victims : reservations.subList(0, Tier.ESSENTIAL_SIGN_CODES.ordinal())) {
            while (!hasFreeMemory(sizeBytes) && !victims.isEmpty()) {
                Reservation victim = victims.getFirst();
                releaseMemory(victim);
                victim.evictionAction.run();
                metrics.indexEvictions.increment();
            }
        }
        reservation.tier = tier;
        reservation.sizeBytes = sizeBytes;
        reservation.lastUseNumber = ++useCount;
        reservations.get(tier.ordinal()).add(reservation);
        addUsedBytes(tier, sizeBytes);
        return true;
    }

    synchronized void recordUse(Reservation reservation) {
        if (reservation.tier != null) {
            reservations.get(reservation.tier.ordinal()).addLast(reservation);
            reservation.lastUseNumber = ++useCount;
        }
    }

    synchronized void releaseMemory(Reservation reservation) {
        if (reservation.tier != null) {
            reservations.get(reservation.tier.ordinal()).remove(reservation);
            addUsedBytes(reservation.tier, -reservation.sizeBytes);
            reservation.tier = null;
        }
    }

    synchronized boolean canReserve(Tier tier, long sizeBytes) {
        long limitBytes = tier == Tier.ESSENTIAL_SIGN_CODES ? maxEssentialBytes : capacityBytes;
        long availableBytes = limitBytes - usedBytesByTier[Tier.ESSENTIAL_SIGN_CODES.ordinal()];
        return sizeBytes <= availableBytes - (tier == Tier.FULL_CODES ? usedBytesByTier[Tier.SIGN_CODES.ordinal()] : 0);
    }

    private void addUsedBytes(Tier tier, long difference) {
        usedBytesByTier[tier.ordinal()] += difference;
        usedBytes += difference;
        metrics.indexBytes.set(usedBytes);
    }
}
