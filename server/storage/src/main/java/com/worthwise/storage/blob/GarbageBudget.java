package com.worthwise.storage.blob;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the garbage in the blob files of all databases of a node together. Not thread-safe. Collecting the database
 * with the largest share staggers the collections, so each can release much while the total stays constant.
 *
 * @param <D> identifies a database
 */
final class GarbageBudget<D> {
    /** Of the live bytes. A collection copies about 0.4 bytes, divided by this ratio, for each byte that it releases. */
    private static final double MAX_GARBAGE_RATIO = 0.15;

    /** A node with little data allows a higher ratio, up to this amount, which is negligible on any disk. */
    private static final long SMALL_NODE_GARBAGE_BYTES = 256 << 20;

    private static final double SMALL_NODE_GARBAGE_RATIO = 0.4;

    private final long minGarbageBytes;
    private final Map<D, Usage> usageByDatabase = new LinkedHashMap<>();

    record Usage(long liveBytes, long garbageBytes) {
        double getGarbageRatio() {
            return garbageBytes / (liveBytes + 1.0);
        }
    }

    /** A database with less than {@code minGarbageBytes} is never selected. */
    GarbageBudget(long minGarbageBytes) {
        this.minGarbageBytes = minGarbageBytes;
    }

    void putUsage(D database, Usage usage) {
        usageByDatabase.put(database, usage);
    }

    void removeDatabase(D database) {
        usageByDatabase.remove(database);
    }

    /** Returns the allowed garbage as a share of the live bytes. */
    double getAllowedRatio() {
        long liveBytes =
                usageByDatabase.values().stream().mapToLong(Usage::liveBytes).sum();
        return Math.clamp(SMALL_NODE_GARBAGE_BYTES / (liveBytes + 1.0), MAX_GARBAGE_RATIO, SMALL_NODE_GARBAGE_RATIO);
    }

    /** Returns the database to collect besides {@code collectingDatabases}. One that is mostly garbage is always due. */
    Optional<D> selectDatabase(Set<D> collectingDatabases) {
        double allowedRatio = getAllowedRatio();
        double excessBytes = 0;
        for (Map.Entry<D, Usage> entry : usageByDatabase.entrySet()) {
            Usage usage = entry.getValue();
            excessBytes += (collectingDatabases.contains(entry.getKey()) ? 0 : usage.garbageBytes)
                    - allowedRatio * usage.liveBytes;
        }
        double minRatio = excessBytes > 0 ? allowedRatio : 1;
        return usageByDatabase.entrySet().stream()
                .filter(entry -> !collectingDatabases.contains(entry.getKey())
                        && entry.getValue().garbageBytes >= minGarbageBytes
                        && entry.getValue().getGarbageRatio() >= minRatio)
                .max(Comparator.comparingDouble(entry -> entry.getValue().getGarbageRatio()))
                .map(Map.Entry::getKey);
    }
}
