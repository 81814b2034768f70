package com.worthwise.gateway.search;

/** How many candidates a search requests from a vector shard. The cost of the shard's search grows with the count. */
final class CandidateCounts {
    private CandidateCounts() {}

    /** Returns enough for one shard to supply all {@code topK} hits, although the join drops a few candidates. */
    static int computeFullCount(int topK) {
        return topK + 4 + topK / 8;
    }

    /** Returns two more than a shard's expected share of the hits plus two standard deviations. */
    static int computeFirstCount(int topK, int shardCount) {
        // The first and the last shard also hold other workspaces, so they count as one.
        double expectedCount = (double) topK / Math.max(1, shardCount - 1);
        int firstCount = (int) (expectedCount + 2 * Math.sqrt(expectedCount)) + 2;
        return firstCount < topK ? firstCount : computeFullCount(topK);
    }
}
