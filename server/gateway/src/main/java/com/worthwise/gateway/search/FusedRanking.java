package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.concurrent.CompletableFuture;

/**
 * The ranking of a hybrid search: a weighted mean of a chunk's scaled vector and keyword scores.
 *
 * <p>Both kinds of score end at 1 for a perfect match. Each is scaled so that 1 stays 1, and its baseline, the assumed score of a
 * chunk outside its first candidates, becomes 0. A ranking therefore decides only as far as its best chunks stand out from its
 * others. Candidates of later rounds are scaled from the lowest of the first round, and so follow those.
 */
final class FusedRanking implements Ranking {
    /** The candidates of each source beyond the requested count. They set its baseline. */
    private static final int EXTRA_CANDIDATE_COUNT = 30;

    /** A source learns of full documents only between rounds. */
    private static final int MAX_ROUND_SIZE = 4096;

    /** The weight of keywords relative to vectors is 1 plus this, divided by the query's words. Short queries name things. */
    private static final float SHORT_QUERY_WEIGHT = 6;

    /** For scripts without spaces. */
    private static final int IDEOGRAPHS_PER_WORD = 2;

    private final List<Source> sources;
    private final Set<ChunkKey> fusedChunks = new HashSet<>();
    private final Deque<Candidate> unusedCandidates = new ArrayDeque<>();
    private int roundSize;

    private static final class Source {
        final ShardRanking ranking;
        final Set<ChunkKey> takenChunks = new HashSet<>();
        final float weight;
        /** The lowest score of the first round. */
        float cutoffScore = Float.NaN;

        Source(ShardRanking ranking, float weight) {
            this.weight = weight;
            this.ranking = ranking;
        }
    }

    FusedRanking(ShardRanking vectors, ShardRanking keywords, String query) {
        float vectorWeight = 1 / (2 + SHORT_QUERY_WEIGHT / countWords(query));
        sources = List.of(new Source(vectors, vectorWeight), new Source(keywords, 1 - vectorWeight));
    }

    @Override
    public CompletableFuture<?> start(int count) {
        roundSize = count + EXTRA_CANDIDATE_COUNT;
        return CompletableFuture.allOf(
                        sources.getFirst().ranking.start(roundSize),
                        sources.getLast().ranking.start(roundSize))
                .thenCompose(_ -> refill());
    }

    @Override
    public List<Candidate> takeCandidates(int maxCount) {
        List<Candidate> taken = new ArrayList<>();
        while (taken.size() < maxCount && !unusedCandidates.isEmpty()) {
            taken.add(unusedCandidates.removeFirst());
        }
        return taken;
    }

    @Override
    public CompletableFuture<?> refill() {
        int count = roundSize;
        roundSize = Math.min(2 * roundSize, MAX_ROUND_SIZE);
        return Futures.collectResults(sources.stream()
                        .map(source -> readCandidates(source.ranking, count, new ArrayList<>())
                                .thenApply(candidates -> scaleScores(source, candidates)))
                        .toList())
                .thenAccept(this::fuseCandidates);
    }

    @Override
    public void skipDocuments(Set<ByteString> documentKeys) {
        fusedChunks.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
        for (Source source : sources) {
            source.takenChunks.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
            source.ranking.skipDocuments(documentKeys);
        }
    }

    @Override
    public boolean isExhausted() {
        return unusedCandidates.isEmpty() && sources.stream().allMatch(source -> source.ranking.isExhausted());
    }

    @Override
    public boolean acceptsHit(Hit hit) {
        ChunkKey chunk = ChunkKey.fromCandidate(hit.candidate());
        boolean accepted = sources.stream()
                .anyMatch(source -> source.takenChunks.contains(chunk) && source.ranking.acceptsHit(hit));
        if (!accepted) {
            // The other source can still return the chunk in a later round.
            fusedChunks.remove(chunk);
        }
        return accepted;
    }

    @Override
    public List<ShardRanking> listSources() {
        return sources.stream().map(source -> source.ranking).toList();
    }

    private static int countWords(String query) {
        long ideographCount =
                query.codePoints().filter(Character::isIdeographic).count();
        return Math.max(1, new StringTokenizer(query).countTokens()) + (int) ideographCount / IDEOGRAPHS_PER_WORD;
    }

    private static CompletableFuture<List<Candidate>> readCandidates(
            ShardRanking ranking, int count, List<Candidate> candidates) {
        candidates.addAll(ranking.takeCandidates(count - candidates.size()));
        return candidates.size() == count || ranking.isExhausted()
                ? CompletableFuture.completedFuture(candidates)
                : ranking.refill().thenCompose(_ -> readCandidates(ranking, count, candidates));
    }

    private static List<Candidate> scaleScores(Source source, List<Candidate> candidates) {
        float baseline = source.cutoffScore;
        if (Float.isNaN(baseline) && !candidates.isEmpty()) {
            source.cutoffScore = Math.min(candidates.getLast().getScore(), 0.99f);
            baseline = estimateMissingScore(source);
        }
        List<Candidate> scaled = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            source.takenChunks.add(ChunkKey.fromCandidate(candidate));
            float score = (candidate.getScore() - baseline) / (1 - baseline);
            scaled.add(candidate.toBuilder().setScore(score * source.weight).build());
        }
        return scaled;
    }

    /**
     * A chunk that a keyword ranking lacks has a score from 0, without any term of the query, to the cutoff. Assuming the cutoff
     * would give matches with equal scores no advantage over chunks that do not match.
     */
    private static float estimateMissingScore(Source source) {
        if (source.ranking.getStore() != Role.TEXT) {
            return source.cutoffScore;
        }
        return source.ranking.isExhausted() ? 0 : source.cutoffScore / 2;
    }

    private void fuseCandidates(List<List<Candidate>> scaledRankings) {
        Map<ChunkKey, Candidate> candidatesByChunk = new LinkedHashMap<>();
        for (List<Candidate> candidates : scaledRankings) {
            candidates.forEach(candidate ->
                    candidatesByChunk.merge(ChunkKey.fromCandidate(candidate), candidate, FusedRanking::addScores));
        }
        candidatesByChunk.keySet().removeIf(chunk -> !fusedChunks.add(chunk));
        candidatesByChunk.values().stream()
                .sorted(CandidatePool.BY_DESCENDING_SCORE)
                .forEach(unusedCandidates::add);
    }

    /** Below the baselines, a sum would penalize a chunk for being in both rankings. */
    private static Candidate addScores(Candidate left, Candidate right) {
        float maxScore = Math.max(left.getScore(), right.getScore());
        return left.toBuilder()
                .setScore(Math.max(maxScore, left.getScore() + right.getScore()))
                .build();
    }
}
