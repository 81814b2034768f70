package com.worthwise.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The centroids in descending order of their scores for one query. It sorts them by their signs, and scores them with all
 * planes only somewhat ahead of the ranks that the search requests.
 */
final class CentroidRanking {
    private static final int BUCKET_COUNT = 512;
    private static final int MIN_LOOKAHEAD_COUNT = 128;
    private static final float LOOKAHEAD_SHARE = 0.2f;
    private static final float STEP_SHARE = 0.125f;
    private static final int PREFETCH_COUNT = 32;

    private final CentroidTable centroids;
    private final VectorCodec.CodeScorer scorer;
    private final Prefetcher prefetcher;
    private final short[] idsBySignRank;

    /** The negated scores and the IDs of the first {@link #scoredCount} of {@link #idsBySignRank}. */
    private long[] ranked = {};

    private int scoredCount;

    /** The number of ranks that can no longer change. */
    private int finalCount;

    /** Ranks the centroids of {@code ids}, or all if that is null. {@code query} has four planes. */
    CentroidRanking(CentroidTable centroids, BitPlanes query, ResidualScorer residualScorer, short @Nullable [] ids) {
        this.centroids = centroids;
        scorer = residualScorer.centroidScorer;
        prefetcher = residualScorer.prefetcher;
        idsBySignRank = ids == null ? centroids.sortBySigns(query, BUCKET_COUNT) : ids;
        if (ids != null) {
            rankCentroids(ids.length);
        }
    }

    int getCount() {
        return idsBySignRank.length;
    }

    int getId(int rank) {
        return (int) ranked[rank];
    }

    float getScore(int rank) {
        return -Ranking.getValue(ranked[rank]);
    }

    /** Makes the first {@code rankCount} ranks valid. */
    void rankCentroids(int rankCount) {
        int requiredCount =
                Math.min(getCount(), rankCount + (int) (LOOKAHEAD_SHARE * (float) rankCount) + MIN_LOOKAHEAD_COUNT);
        if (scoredCount < requiredCount) {
            scoreCentroids(Math.min(getCount(), requiredCount + (int) (STEP_SHARE * (float) requiredCount)));
            Arrays.sort(ranked, finalCount, scoredCount);
        }
        finalCount = Math.max(finalCount, rankCount);
    }

    private void scoreCentroids(int count) {
        ranked = LongArrays.grow(ranked, count);
        while (scoredCount < count) {
            int end = Math.min(count, scoredCount + PREFETCH_COUNT);
            centroids.prefetchCentroids(idsBySignRank, scoredCount, end, prefetcher);
            for (; scoredCount < end; scoredCount++) {
                int id = idsBySignRank[scoredCount];
                ranked[scoredCount] = Ranking.packRanked(-centroids.scoreCentroid(scorer, id), id);
            }
        }
    }
}
