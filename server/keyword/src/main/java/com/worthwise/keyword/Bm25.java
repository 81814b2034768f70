package com.worthwise.keyword;

import com.worthwise.protocol.message.KeywordStatistics;
import java.util.stream.IntStream;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;

/** The BM25 weights of one query in one workspace. Scans and postings share them, so both give a chunk the same score. */
public final class Bm25 {
    static final BM25Similarity SIMILARITY = new BM25Similarity();

    private static final BytesRef UNNAMED_TERM = new BytesRef();

    private final KeywordStatistics statistics;
    private final CollectionStatistics collection;
    private final double maxScore;

    Bm25(KeywordStatistics statistics) {
        this.statistics = statistics;
        long chunkCount = Math.max(1, statistics.getChunkCount());
        collection = new CollectionStatistics(
                "", chunkCount, chunkCount, Math.max(chunkCount, statistics.getTermCount()), chunkCount);
        maxScore = IntStream.range(0, statistics.getMatchCountsCount())
                .filter(index -> statistics.getMatchCounts(index) > 0)
                .mapToDouble(index -> SIMILARITY
                        .idfExplain(collection, createTermStatistics(index))
                        .getValue()
                        .doubleValue())
                .sum();
    }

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

    Similarity.SimScorer createScorer(int termIndex) {
        return SIMILARITY.scorer(1, collection, createTermStatistics(termIndex));
    }

    /** Returns {@code score} as a share of the highest possible one, from 0 to 1. */
    float normalizeScore(float score) {
        return (float) Math.min(1, score / maxScore);
    }

    CollectionStatistics getCollectionStatistics() {
        return collection;
    }

    /** A term can have appeared since the statistics were read, so it counts at least once. */
    TermStatistics createTermStatistics(int termIndex) {
        long matchCount = Math.clamp(statistics.getMatchCounts(termIndex), 1, collection.docCount());
        return new TermStatistics(UNNAMED_TERM, matchCount, matchCount);
    }
}
