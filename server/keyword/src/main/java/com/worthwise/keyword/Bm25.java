package com.worthwise.keyword;

import com.worthwise.protocol.message.KeywordStatistics;

/** The statistics of BM25 in a workspace with several shards. {@link TermWeights} has the formula. */
public final class Bm25 {
    private Bm25() {}

    /** Returns the statistics of two disjoint parts of a workspace together. */
    public static KeywordStatistics addStatistics(KeywordStatistics left, KeywordStatistics right) {
        KeywordStatistics.Builder sum = KeywordStatistics.newBuilder()
                .setChunkCount(left.getChunkCount() + right.getChunkCount())
                .setTermCount(left.getTermCount() + right.getTermCount());
        for (int index = 0; index < left.getMatchCountsCount(); index++) {
            sum.addMatchCounts(left.getMatchCounts(index) + right.getMatchCounts(index));
        }
        return sum.build();
    }
}
