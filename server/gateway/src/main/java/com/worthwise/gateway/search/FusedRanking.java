package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Role;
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
import org.jspecify.annotations.Nullable;

/**
 * The ranking of a hybrid search: a weighted mean of a chunk's scaled vector and keyword scores.
 *
 * <p>Both kinds of score end at 1 for a perfect match. Each is scaled so that 1 stays 1, and its baseline, the assumed score of a
 * chunk outside its first candidates, becomes 0. A ranking therefore decides only as far as its best chunks stand out from its
 * others. Candidates of later rounds are scaled from the lowest of the first round, and so follow those.
 *
 * <p>Only the requested count of vectors can be hits of the first round by themselves, so the further ones are {@link VectorEstimates}.
 */
final class FusedRanking implements Ranking {
    /** The candidates of each source beyond the requested count. They set its baseline. */
    private static final int EXTRA_CANDIDATE_COUNT = 30;

    /** A source learns of full documents only between rounds. */
    private static final int MAX_ROUND_SIZE = 4096;

    /** The weight of keywords relative to vectors is 1 plus this, divided by the query's words. Short queries name things. */
    private static final float SHORT_QUERY_WEIGHT = 6;

    /** A keyword candidate is strong if a vector by itself needs this scaled score to precede it. See journal/reduced-scans.md. */
    private static final float MIN_STRONG_KEYWORD_SCORE = 0.15f;

    private static final int REDUCED_CANDIDATE_DIVISOR = 4;

    private static final float MAX_CUTOFF_SCORE = 0.99f;

    /** For scripts without spaces. */
    private static final int IDEOGRAPHS_PER_WORD = 2;

    private final Source vectors;
    private final Source keywords;
    private final List<Source> sources;
    private final @Nullable VectorEstimates estimates;
    /** True if the keyword ranking has every chunk that can be a hit, as for phrases. */
    private final boolean keywordsListAllHits;

    private final Set<ChunkKey> fusedChunks = new HashSet<>();
    private final Deque<Candidate> unusedCandidates = new ArrayDeque<>();
    private int roundSize;
    private int firstRoundSize;
    private int skippedDocumentCount;
    /** The scaled keyword candidates that wait for the first round's estimated vectors to be read, or null after that. */
    private @Nullable List<Candidate> firstKeywordCandidates;

    private static final class Source {
        final ShardRanking ranking;
        final Set<ChunkKey> takenChunks = new HashSet<>();

        /** Outlasts {@link #skipDocuments}, because a hit is tested again if its title changes before its context is read. */
        final Set<ChunkKey> acceptedChunks = new HashSet<>();

        final float weight;
        /** The lowest score of the first round. */
        float cutoffScore = Float.NaN;

        Source(ShardRanking ranking, float weight) {
            this.weight = weight;
            this.ranking = ranking;
        }
    }

    /** {@code estimates} is that of the scanner of {@code vectorRanking}. */
    FusedRanking(
            ShardRanking vectorRanking,
            @Nullable VectorEstimates estimates,
            ShardRanking keywordRanking,
            boolean keywordsListAllHits,
            String query) {
        float vectorWeight = 1 / (2 + SHORT_QUERY_WEIGHT / countWords(query));
        vectors = new Source(vectorRanking, vectorWeight);
        keywords = new Source(keywordRanking, 1 - vectorWeight);
        sources = List.of(vectors, keywords);
        this.estimates = estimates;
        this.keywordsListAllHits = keywordsListAllHits;
    }

    @Override
    public CompletableFuture<?> start(int count) {
        roundSize = count + EXTRA_CANDIDATE_COUNT;
        firstRoundSize = roundSize;
        if (estimates != null && vectors.ranking.isWorthDelaying()) {
            return keywords.ranking
                    .start(roundSize)
                    .thenCompose(_ -> readScaledCandidates(keywords, roundSize))
                    .thenCompose(candidates -> startVectorsAfterKeywords(count, candidates, estimates));
        }
        if (estimates != null) {
            estimates.planScan(roundSize, false);
        }
        return CompletableFuture.allOf(
                        vectors.ranking.start(estimates == null ? roundSize : count), keywords.ranking.start(roundSize))
                .thenCompose(_ -> estimates == null || !estimates.hasEstimates()
                        ? readRound()
                        : readScaledCandidates(keywords, roundSize)
                                .thenAccept(candidates -> fuseWithEstimates(candidates, estimates)));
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
        List<Candidate> keywordCandidates = firstKeywordCandidates;
        if (keywordCandidates == null) {
            return readRound();
        }
        firstKeywordCandidates = null;
        return readScaledCandidates(vectors, Math.max(1, startNextRound() - vectors.takenChunks.size()))
                .thenAccept(candidates -> fuseCandidates(candidates, keywordCandidates, Float.NEGATIVE_INFINITY));
    }

    @Override
    public void skipDocuments(Set<ByteString> documentKeys) {
        if (documentKeys.size() > skippedDocumentCount) {
            // The last round has filled documents, and a longer one would mostly list further chunks of the next ones.
            skippedDocumentCount = documentKeys.size();
            roundSize = firstRoundSize;
        }
        fusedChunks.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
        for (Source source : sources) {
            source.takenChunks.removeIf(chunk -> documentKeys.contains(chunk.documentKey()));
            source.ranking.skipDocuments(documentKeys);
        }
    }

    @Override
    public boolean isExhausted() {
        return unusedCandidates.isEmpty()
                && firstKeywordCandidates == null
                && keywords.ranking.isExhausted()
                && (keywordsListAllHits || vectors.ranking.isExhausted());
    }

    @Override
    public boolean acceptsHit(Hit hit) {
        ChunkKey chunk = ChunkKey.fromCandidate(hit.candidate());
        for (Source source : sources) {
            if ((source.takenChunks.contains(chunk) || source.acceptedChunks.contains(chunk))
                    && source.ranking.acceptsHit(hit)) {
                source.acceptedChunks.add(chunk);
                return true;
            }
        }
        // The other source can still return the chunk in a later round.
        fusedChunks.remove(chunk);
        return false;
    }

    @Override
    public List<ShardRanking> listSources() {
        return sources.stream().map(source -> source.ranking).toList();
    }

    /** The vectors of a divided workspace cost most of a search, and hardly change its hits if {@code count} keyword candidates are strong. */
    private CompletableFuture<?> startVectorsAfterKeywords(
            int count, List<Candidate> keywordCandidates, VectorEstimates knownScores) {
        boolean reduced = keywordCandidates.size() >= count
                && keywordCandidates.get(count - 1).getScore() >= MIN_STRONG_KEYWORD_SCORE * vectors.weight;
        knownScores.planScan(roundSize, reduced);
        return vectors.ranking
                .start(reduced ? Math.ceilDiv(count, REDUCED_CANDIDATE_DIVISOR) : count)
                .thenCompose(_ -> {
                    if (knownScores.hasEstimates()) {
                        fuseWithEstimates(keywordCandidates, knownScores);
                        return CompletableFuture.completedFuture(null);
                    }
                    return readScaledCandidates(vectors, startNextRound())
                            .thenAccept(candidates ->
                                    fuseCandidates(candidates, keywordCandidates, Float.NEGATIVE_INFINITY));
                });
    }

    /** Returns the size of the round. */
    private int startNextRound() {
        int count = roundSize;
        roundSize = Math.min(2 * roundSize, MAX_ROUND_SIZE);
        return count;
    }

    private CompletableFuture<Void> readRound() {
        int count = startNextRound();
        return readScaledCandidates(vectors, count)
                .thenAcceptBoth(
                        readScaledCandidates(keywords, count),
                        (left, right) -> fuseCandidates(left, right, Float.NEGATIVE_INFINITY));
    }

    private void fuseWithEstimates(List<Candidate> keywordCandidates, VectorEstimates knownScores) {
        float lowestScore = knownScores.findCutoffScore(roundSize);
        vectors.cutoffScore = Math.min(lowestScore, MAX_CUTOFF_SCORE);
        List<Candidate> vectorCandidates = scaleScores(vectors, vectors.ranking.takeCandidates(roundSize));
        float minScore = Float.NEGATIVE_INFINITY;
        boolean complete = vectors.ranking.isExhausted() || hasAllHits();
        if (complete) {
            startNextRound();
        } else {
            // A chunk that has only an estimate would precede the candidates below the last exact score.
            minScore = vectorCandidates.isEmpty()
                    ? Float.POSITIVE_INFINITY
                    : vectorCandidates.getLast().getScore();
        }
        for (Candidate candidate : keywordCandidates) {
            float score = knownScores.getScore(candidate);
            if (score >= lowestScore && !vectors.takenChunks.contains(ChunkKey.fromCandidate(candidate))) {
                vectorCandidates.add(scaleScore(vectors, candidate, score, vectors.cutoffScore));
            }
        }
        fuseCandidates(vectorCandidates, keywordCandidates, minScore);
        if (!complete) {
            keywordCandidates.removeIf(candidate -> fusedChunks.contains(ChunkKey.fromCandidate(candidate)));
            firstKeywordCandidates = keywordCandidates;
        }
    }

    private boolean hasAllHits() {
        return keywordsListAllHits && keywords.ranking.isExhausted();
    }

    private static CompletableFuture<List<Candidate>> readScaledCandidates(Source source, int count) {
        return readCandidates(source.ranking, count, new ArrayList<>())
                .thenApply(candidates -> scaleScores(source, candidates));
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
            source.cutoffScore = Math.min(candidates.getLast().getScore(), MAX_CUTOFF_SCORE);
            baseline = estimateMissingScore(source);
        }
        List<Candidate> scaled = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            source.takenChunks.add(ChunkKey.fromCandidate(candidate));
            scaled.add(scaleScore(source, candidate, candidate.getScore(), baseline));
        }
        return scaled;
    }

    private static Candidate scaleScore(Source source, Candidate candidate, float score, float baseline) {
        return candidate.toBuilder()
                .setScore((score - baseline) / (1 - baseline) * source.weight)
                .build();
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

    /** Queues the new chunks of two scaled rankings whose fused scores are at least {@code minScore}. */
    private void fuseCandidates(List<Candidate> vectorCandidates, List<Candidate> keywordCandidates, float minScore) {
        Map<ChunkKey, Candidate> candidatesByChunk = new LinkedHashMap<>();
        for (List<Candidate> candidates : List.of(vectorCandidates, keywordCandidates)) {
            candidates.forEach(candidate ->
                    candidatesByChunk.merge(ChunkKey.fromCandidate(candidate), candidate, FusedRanking::addScores));
        }
        candidatesByChunk.values().removeIf(candidate -> candidate.getScore() < minScore);
        if (hasAllHits()) {
            candidatesByChunk.keySet().retainAll(keywords.takenChunks);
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
