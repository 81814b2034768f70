package com.worthwise.index;

/**
 * The entries whose full codes a search may have to score, in descending order of their estimated scores. The caller
 * scores them in that order until {@link #isWorthScoring} returns false.
 *
 * @param complete true if no other entry of the index passes the filter
 * @param scannedCount the number of sign codes that the search read
 */
public record Shortlist(int[] entryIds, float[] estimates, float standardError, boolean complete, int scannedCount) {
    /** In standard errors. */
    private static final float RERANK_MARGIN = 2.25f;

    /** Returns true if the entry at {@code rank} has a real chance of scoring above {@code minResultScore}. */
    public boolean isWorthScoring(int rank, float minResultScore) {
        return estimates[rank] + RERANK_MARGIN * standardError >= minResultScore;
    }
}
