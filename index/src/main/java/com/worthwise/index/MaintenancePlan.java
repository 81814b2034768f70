package com.worthwise.index;

import java.util.List;

/** The changes that {@link CodeIndex#planMaintenance} has computed. Only that index can interpret them. */
public record MaintenancePlan(int dissolutionCount, List<Move> moves, List<Integer> refinedClusters) {
    /** {@code signCode} tells whether {@code entryId} has been reused since. */
    public record Move(int entryId, long[] signCode, int clusterIndex) {}
}
