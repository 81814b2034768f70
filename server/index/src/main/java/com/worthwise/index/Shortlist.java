package com.worthwise.index;

import java.util.Arrays;

/**
 * The entries whose full codes a search may have to score, in descending order of the scores that they may have. The
 * caller scores them in the batches that {@link #findBatchEnd} gives.
 *
 * @param expectedMinScore an estimate of the last result's score
 * @param complete true only if no other entry of the index passes the filter
 * @param scannedCount the number of sign codes that the search read
 * @param promisingCount about the number of full codes that the search would score without residual planes
 */
public record Shortlist(
        int[] documentIds,
        int[] chunkTags,
        float[] upperBounds,
        float[] estimates,
        float expectedMinScore,
        boolean complete,
        int scannedCount,
        int promisingCount) {
    /** By the number of residual planes. */
    private static final double[] RELATIVE_MARGINS = {1, 0.4, 0.15};

    /**
     * Returns the end of the batch at {@code start}, which is empty once no further entry has a real chance of scoring above
     * {@code minResultScore}. That is negative infinity while the caller lacks results. Most searches have one or two batches.
     */
    public int findBatchEnd(int start, float minResultScore) {
        if (start > 0 && minResultScore == Float.NEGATIVE_INFINITY) {
            return Math.min(upperBounds.length, 2 * start);
        }
        float minBound = start == 0 ? expectedMinScore : minResultScore;
        int end = start == 0 ? Math.min(1, upperBounds.length) : start;
        while (end < upperBounds.length && upperBounds[end] >= minBound) {
            end++;
        }
        return end;
    }

    /** Returns this list for a caller that needs the scores of only the best {@code resultCount}. */
    public Shortlist limitResults(int resultCount) {
        float[] sorted = estimates.clone();
        Arrays.sort(sorted);
        float minScore = sorted.length < resultCount ? expectedMinScore : sorted[sorted.length - resultCount];
        return new Shortlist(
                documentIds, chunkTags, upperBounds, estimates, minScore, complete, scannedCount, promisingCount);
    }

    /** Estimates the full codes that this search for {@code resultCount} results scores with {@code residualPlaneCount}. */
    public double estimateScoredCount(int resultCount, int residualPlaneCount) {
        // The number of entries within a margin of the results grows exponentially with it.
        double minCount = Math.clamp(promisingCount, 1, resultCount);
        return minCount * StrictMath.pow(promisingCount / minCount, RELATIVE_MARGINS[residualPlaneCount]);
    }
}
