package com.worthwise.testkit.workload;

import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.BruteForceSearch.Recall;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.ToDoubleFunction;

/**
 * The best chunks of one search, from the exact scores of every chunk that it may return. It fuses them by the formula in
 * the package gateway.search, and shares no code with the gateway. Thread-safe.
 */
final class ExactRanking {
    /** The order of summation differs between interpreted and compiled code. */
    private static final double ROUNDING_TOLERANCE = 1e-6;

    private static final int EXTRA_CANDIDATE_COUNT = 30;
    private static final double SHORT_QUERY_WEIGHT = 6;
    private static final double MAX_BASELINE = 0.99;

    private final SearchMode mode;
    private final double vectorWeight;
    private final Candidates vectors;
    private final Candidates keywords;

    /** The scores of one chunk. {@code keyword} is 0 if the chunk has no term of the query. */
    record Scores(double vector, double keyword) {}

    ExactRanking(SearchMode mode, String query, int topK) {
        this.mode = mode;
        vectorWeight = 1 / (2 + SHORT_QUERY_WEIGHT / Math.max(1, new StringTokenizer(query).countTokens()));
        vectors = new Candidates(Scores::vector, topK + EXTRA_CANDIDATE_COUNT);
        keywords = new Candidates(Scores::keyword, topK + EXTRA_CANDIDATE_COUNT);
    }

    void offerChunk(Scores chunk) {
        if (mode != SearchMode.KEYWORD) {
            vectors.offerChunk(chunk);
        }
        if (mode != SearchMode.VECTOR && chunk.keyword > 0) {
            keywords.offerChunk(chunk);
        }
    }

    /** Compares {@code hits} with the best {@code count} of the offered chunks. Chunks with equal scores are interchangeable. */
    Recall computeRecall(List<Scores> hits, int count) {
        // Two chunks can have equal scores.
        Set<Scores> candidates = Collections.newSetFromMap(new IdentityHashMap<>());
        candidates.addAll(vectors.chunks);
        candidates.addAll(keywords.chunks);
        List<Double> expectedScores = candidates.stream()
                .map(chunk -> computeScore(chunk, false))
                .sorted(Comparator.reverseOrder())
                .limit(Math.max(0, count))
                .toList();
        long foundCount = hits.stream()
                .filter(hit -> !expectedScores.isEmpty()
                        && computeScore(hit, true) >= expectedScores.getLast() - ROUNDING_TOLERANCE)
                .count();
        return new Recall((int) Math.min(foundCount, expectedScores.size()), expectedScores.size());
    }

    /** {@code winsTies} decides whether a chunk is a candidate if it ties with one that is not. */
    private double computeScore(Scores chunk, boolean winsTies) {
        return switch (mode) {
            case VECTOR -> chunk.vector;
            case KEYWORD -> chunk.keyword;
            case HYBRID ->
                vectorWeight * vectors.scaleScore(chunk, vectors.getBaseline(), winsTies)
                        + (1 - vectorWeight)
                                * keywords.scaleScore(
                                        chunk, keywords.isTruncated() ? keywords.getBaseline() / 2 : 0, winsTies);
        };
    }

    /** The best chunks by one kind of score. */
    private static final class Candidates {
        private final ToDoubleFunction<Scores> scorer;
        private final int capacity;
        private final PriorityQueue<Scores> chunks;
        private volatile double maxOmittedScore = Double.NEGATIVE_INFINITY;

        Candidates(ToDoubleFunction<Scores> scorer, int capacity) {
            this.scorer = scorer;
            this.capacity = capacity;
            chunks = new PriorityQueue<>(Comparator.comparingDouble(scorer));
        }

        void offerChunk(Scores chunk) {
            if (scorer.applyAsDouble(chunk) > maxOmittedScore) {
                addChunk(chunk);
            }
        }

        boolean isTruncated() {
            return maxOmittedScore > Double.NEGATIVE_INFINITY;
        }

        double getBaseline() {
            return Math.min(getMinScore(), MAX_BASELINE);
        }

        double scaleScore(Scores chunk, double baseline, boolean winsTies) {
            double score = scorer.applyAsDouble(chunk);
            boolean isCandidate = winsTies
                    ? score >= getMinScore() - ROUNDING_TOLERANCE
                    : score > maxOmittedScore + ROUNDING_TOLERANCE;
            return isCandidate ? (score - baseline) / (1 - baseline) : 0;
        }

        private double getMinScore() {
            return chunks.isEmpty() ? Double.POSITIVE_INFINITY : scorer.applyAsDouble(chunks.element());
        }

        private synchronized void addChunk(Scores chunk) {
            chunks.add(chunk);
            if (chunks.size() > capacity) {
                maxOmittedScore = Math.max(maxOmittedScore, scorer.applyAsDouble(chunks.remove()));
            }
        }
    }
}
