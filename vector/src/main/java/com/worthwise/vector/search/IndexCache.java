package com.worthwise.vector.search;

import com.worthwise.vector.metrics.VectorMetrics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The memory budget of all workspace indexes of a node. Thread-safe.
 *
 * <p>It evicts the least recently searched index. An essential index, one whose workspace is too large to scan within
 * the latency bound, is dropped only if the essential indexes alone outgrow the budget.
 */
public final class IndexCache {
    private final long capacityBytes;
    private final VectorMetrics metrics;
    private final LinkedHashMap<WorkspaceIndex, Reservation> optionalIndexes = new LinkedHashMap<>();
    private final LinkedHashMap<WorkspaceIndex, Reservation> essentialIndexes = new LinkedHashMap<>();
    private long usedBytes;
    private long essentialBytes;

    public IndexCache(long capacityBytes, VectorMetrics metrics) {
        this.capacityBytes = capacityBytes;
        this.metrics = metrics;
    }

    /**
     * Reserves {@code sizeBytes} for {@code index}, in place of its earlier reservation. If that is impossible, or once
     * the index is evicted, {@code dropAction} runs, under the cache's lock.
     */
    synchronized void reserveMemory(WorkspaceIndex index, long sizeBytes, boolean essential, Runnable dropAction) {
        if (index.isDropped()) {
            return;
        }
        Map<WorkspaceIndex, Reservation> indexes = essential ? essentialIndexes : optionalIndexes;
        releaseMemory(index);
        if (essentialBytes + sizeBytes > capacityBytes) {
            // Evicting one essential index for another would make them reload each other in turn.
            dropAction.run();
            return;
        }
        while (usedBytes + sizeBytes > capacityBytes) {
            Map.Entry<WorkspaceIndex, Reservation> eldest = Objects.requireNonNull(optionalIndexes.firstEntry());
            releaseMemory(eldest.getKey());
            eldest.getValue().dropAction.run();
            metrics.indexEvictions.increment();
        }
        indexes.put(index, new Reservation(sizeBytes, dropAction));
        essentialBytes += essential ? sizeBytes : 0;
        usedBytes += sizeBytes;
        metrics.indexBytes.set(usedBytes);
    }

    synchronized void recordSearch(WorkspaceIndex index) {
        Reservation reservation = optionalIndexes.remove(index);
        if (reservation != null) {
            optionalIndexes.put(index, reservation);
        }
    }

    synchronized void releaseMemory(WorkspaceIndex index) {
        Reservation essential = essentialIndexes.remove(index);
        Reservation reservation = essential != null ? essential : optionalIndexes.remove(index);
        essentialBytes -= essential == null ? 0 : essential.sizeBytes;
        usedBytes -= reservation == null ? 0 : reservation.sizeBytes;
        metrics.indexBytes.set(usedBytes);
    }

    private record Reservation(long sizeBytes, Runnable dropAction) {}
}
