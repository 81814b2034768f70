package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;

/** A copy of the entries that one round of maintenance of a {@link CodeIndex} assigns to clusters. */
public final class MaintenancePlan {
    final List<Move> moves = new ArrayList<>();
    final List<Integer> refinedClusters = new ArrayList<>();

    private final Centroids centroids;

    MaintenancePlan(Centroids centroids) {
        this.centroids = centroids;
    }

    /**
     * Finds the nearest clusters, which is most of the work of maintenance. It reads only the centroids, which only
     * maintenance changes, so it may run concurrently with searches, additions and removals.
     */
    public void computeMoves() {
        List<Move> entries = List.copyOf(moves);
        moves.clear();
        for (Move entry : entries) {
            int target = centroids.findNearestCluster(entry.signCode, entry.clusterIndex);
            if (entry.clusterIndex < 0 || target != entry.clusterIndex) {
                moves.add(new Move(entry.entryId, entry.signCode, Math.max(target, 0)));
            }
        }
    }

    /**
     * @param signCode tells whether {@code entryId} has been reused since
     * @param clusterIndex the entry's cluster, or -1, and after {@link #computeMoves} its target
     */
    record Move(int entryId, long[] signCode, int clusterIndex) {}
}
