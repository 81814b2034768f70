package com.worthwise.index;

/**
 * The entries whose full codes a search may have to score, in descending order of the scores that they may have. The
 * caller scores them in that order until {@link #isWorthScoring} returns false.
 *
 * @param complete true only if no other entry of the index passes the filter
 * @param scannedCount the number of sign codes that the search read
 */
public record Shortlist(int[] documentIds, int[] chunkTags, float[] upperBounds, boolean complete, int scannedCount) {
    /** Returns true if the entry at {@code rank} has a real chance of scoring above {@code minResultScore}. */
    public boolean isWorthScoring(int rank, float minResultScore) {
        return upperBounds[rank] >= minResultScore;
    }
}
