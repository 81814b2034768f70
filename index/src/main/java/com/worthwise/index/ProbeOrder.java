package com.worthwise.index;

import java.util.Arrays;

/** The clusters in descending order of their centroids' scores for one query. */
final class ProbeOrder {
    private static final int MIN_PROBE_COUNT = 16;
    private static final int MIN_PROBE_DIVISOR = 64;

    /** The density of results is assumed to fall by a factor of e for each such decrease of the centroid's score. */
    private static final double SCORE_DECAY = 0.04;

    private final Clusters clusters;
    private final long[] order;

    /** For each rank, the relative number of results expected in the clusters from that rank on. */
    private final double[] remainingWeights;

    private final int tiedCount;

    ProbeOrder(QueryVector query, Clusters clusters) {
        this.clusters = clusters;
        float[] scores = new float[clusters.getIdCount()];
        order = new long[scores.length];
        for (int clusterIndex = 0; clusterIndex < scores.length; clusterIndex++) {
            scores[clusterIndex] = clusters.scoreCentroid(clusterIndex, query);
            order[clusterIndex] = Ranking.packRanked(-scores[clusterIndex], clusterIndex);
        }
        Arrays.sort(order);
        remainingWeights = new double[order.length + 1];
        int nearBestCount = 0;
        for (int rank = order.length - 1; rank >= 0; rank--) {
            float deficit = scores[(int) order[0]] - scores[(int) order[rank]];
            remainingWeights[rank] =
                    remainingWeights[rank + 1] + getCluster(rank).getSize() * Math.exp(-deficit / SCORE_DECAY);
            nearBestCount += deficit < query.getStandardError() ? 1 : 0;
        }
        tiedCount = nearBestCount;
    }

    CodeList getCluster(int rank) {
        return clusters.getMembers((int) order[rank]);
    }

    /**
     * Returns how many clusters every search probes. Those that tie with the best, within the error of a sign code, come
     * on top: near-duplicates fill many clusters with one centroid, and must not use up the probes.
     */
    int getMinProbeCount() {
        return tiedCount + Math.max(MIN_PROBE_COUNT, order.length / MIN_PROBE_DIVISOR);
    }

    /** Returns the results expected after {@code probeCount} clusters, relative to the last {@code recentCount} of them. */
    double computeRemainingRatio(int probeCount, int recentCount) {
        double remaining = remainingWeights[probeCount];
        return remaining / (remainingWeights[probeCount - recentCount] - remaining);
    }
}
