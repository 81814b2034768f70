package com.worthwise.index;

/** The clusters in descending order of their centroids' scores for one query. */
final class ProbeOrder {
    private static final int MIN_PROBE_COUNT = 16;

    /** Scores are rounded to this many steps per unit, far finer than their error, for a counting sort. */
    private static final int STEPS_PER_UNIT = 1024;

    private final int[] clusterIds;
    private final int tiedCount;

    ProbeOrder(CoarseQuery query, CentroidCodes centroids, int clusterCount) {
        VectorCodec.CodeScorer scorer = centroids.getCodec().createScorer(query.getPlanes());
        int[] steps = new int[clusterCount];
        int[] nextRanks = new int[2 * STEPS_PER_UNIT + 2];
        for (int clusterId = 0; clusterId < clusterCount; clusterId++) {
            int step = (int) ((1 - centroids.scoreCentroid(clusterId, scorer)) * STEPS_PER_UNIT);
            steps[clusterId] = Math.clamp(step, 0, 2 * STEPS_PER_UNIT);
        }
        for (int step : steps) {
            nextRanks[step + 1]++;
        }
        for (int step = 1; step < nextRanks.length; step++) {
            nextRanks[step] += nextRanks[step - 1];
        }
        clusterIds = new int[clusterCount];
        for (int clusterId = 0; clusterId < clusterCount; clusterId++) {
            clusterIds[nextRanks[steps[clusterId]]++] = clusterId;
        }
        int lastTiedStep = steps[clusterIds[0]] + (int) (query.getStandardError() * STEPS_PER_UNIT);
        tiedCount = nextRanks[Math.min(lastTiedStep, 2 * STEPS_PER_UNIT)];
    }

    int getClusterId(int rank) {
        return clusterIds[rank];
    }

    /**
     * Returns how many clusters every search probes. Those that tie with the best, within the error of a sign code, come
     * on top: near-duplicates fill many clusters with one centroid, and must not use up the probes.
     */
    int getMinProbeCount() {
        return tiedCount + MIN_PROBE_COUNT;
    }
}
