package com.worthwise.index;

import java.util.Arrays;

/** The clusters in descending order of their centroids' scores for one query. */
final class ProbeOrder {
    private static final int MIN_PROBE_COUNT = Integer.getInteger("mp", 8);

    private final Clusters clusters;
    private final long[] order;
    private final int tiedCount;

    ProbeOrder(QueryVector query, Clusters clusters) {
        this.clusters = clusters;
        float[] scores = new float[clusters.getIdCount()];
        order = new long[scores.length];
        for (int clusterId = 0; clusterId < scores.length; clusterId++) {
            scores[clusterId] = clusters.scoreCentroid(clusterId, query);
            order[clusterId] = Ranking.packRanked(-scores[clusterId], clusterId);
        }
        Arrays.sort(order);
        int rank = 0;
        while (rank < order.length && scores[(int) order[0]] - scores[(int) order[rank]] < query.getStandardError()) {
            rank++;
        }
        tiedCount = rank;
    }

    Cluster getCluster(int rank) {
        return clusters.getCluster((int) order[rank]);
    }

    /**
     * Returns how many clusters every search probes. Those that tie with the best, within the error of a sign code, come
     * on top: near-duplicates fill many clusters with one centroid, and must not use up the probes.
     */
    int getMinProbeCount() {
        return tiedCount + MIN_PROBE_COUNT;
    }
}
