package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.KeywordChunks;
import com.worthwise.protocol.message.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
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
    private final @Nullable VectorEstimates estimates;
    /** True if the keyword ranking has every chunk that can be a hit, as for phrases. */
    private final boolean keywordsListAllHits;

    private final Map<ChunkKey, Chunk> chunksByKey = HashMap.newHashMap(2 * EXTRA_CANDIDATE_COUNT);
    private final Deque<ScaledCandidate> unusedCandidates = new ArrayDeque<>();
    private int roundSize;
    private int firstRoundSize;
    private int skippedDocumentCount;
    /** The scaled keyword candidates that wait for the first round's estimated vectors to be read, or null after that. */
    private @Nullable List<ScaledCandidate> firstKeywordCandidates;

    private static final class Source {
        final ShardRanking ranking;
        /** This source's bit in the masks of a {@link Chunk}. */
        final int mask;

        final float weight;
        /** The lowest score of the first round. */
        float cutoffScore = Float.NaN;

        Source(ShardRanking ranking, int mask, float weight) {
            this.ranking = ranking;
            this.mask = mask;
            this.weight = weight;
        }
    }

    /** A chunk that a source has returned. */
    private static final class Chunk {
        final ChunkKey key;
        int takenMask;
        /** Outlasts {@link #skipDocuments}, because a hit is tested again if its title changes before its context is read. */
        int acceptedMask;

        boolean queued;

        /** During {@link #fuseCandidates}, the chunk's first candidate, which collects the scores. */
        @Nullable
        ScaledCandidate fusedCandidate;

        Chunk(ChunkKey key) {
            this.key = key;
        }
    }

    /** Most candidates are never taken, so their messages keep the source's score. */
    private static final class ScaledCandidate {
        final Chunk chunk;
        final Candidate candidate;
        final float score;
        float fusedScore;

        ScaledCandidate(Chunk chunk, Candidate candidate, Source source, float sourceScore, float baseline) {
            this.chunk = chunk;
            this.candidate = candidate;
            score = (sourceScore - baseline) / (1 - baseline) * source.weight;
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
        vectors = new Source(vectorRanking, 1, vectorWeight);
        keywords = new Source(keywordRanking, 2, 1 - vectorWeight);
        this.estimates = estimates;
        this.keywordsListAllHits = keywordsListAllHits;
    }

    @Override
    public CompletableFuture<?> start(int count) {
        roundSize = count + EXTRA_CANDIDATE_COUNT;
        firstRoundSize = roundSize;
        if (estimates != null && vectors.ranking.isWorthDelaying()) {
            return startKeywords()
                    .thenCompose(_ -> readCandidates(keywords, roundSize))
                    .thenCompose(candidates ->
                            startVectorsAfterKeywords(count, scaleScores(keywords, candidates), estimates));
        }
        if (estimates != null) {
            estimates.planScan(roundSize, false);
        }
        return CompletableFuture.allOf(vectors.ranking.start(estimates == null ? roundSize : count), startKeywords())
                .thenCompose(_ -> estimates == null || !estimates.hasEstimates()
                        ? readRound()
                        : readCandidates(keywords, roundSize)
                                .thenAccept(
                                        candidates -> fuseWithEstimates(scaleScores(keywords, candidates), estimates)));
    }

    @Override
    public List<Candidate> takeCandidates(int maxCount) {
        List<Candidate> taken = new ArrayList<>(Math.min(maxCount, unusedCandidates.size()));
        while (taken.size() < maxCount && !unusedCandidates.isEmpty()) {
            ScaledCandidate next = unusedCandidates.removeFirst();
            taken.add(next.candidate.toBuilder().setScore(next.fusedScore).build());
        }
        return taken;
    }

    @Override
    public CompletableFuture<?> refill() {
        List<ScaledCandidate> keywordCandidates = firstKeywordCandidates;
        if (keywordCandidates == null) {
            return readRound();
        }
        firstKeywordCandidates = null;
        int takenCount = (int) chunksByKey.values().stream()
                .filter(chunk -> (chunk.takenMask & vectors.mask) != 0)
                .count();
        return readVectorsAndFuse(Math.max(1, startNextRound() - takenCount), keywordCandidates);
    }

    @Override
    public void skipDocuments(Set<ByteString> documentKeys) {
        if (documentKeys.size() > skippedDocumentCount) {
            // The last round has filled documents, and a longer one would mostly list further chunks of the next ones.
            skippedDocumentCount = documentKeys.size();
            roundSize = firstRoundSize;
        }
        for (Iterator<Chunk> chunks = chunksByKey.values().iterator(); chunks.hasNext(); ) {
            Chunk chunk = chunks.next();
            if (documentKeys.contains(chunk.key.documentKey())) {
                chunk.takenMask = 0;
                chunk.queued = false;
                if (chunk.acceptedMask == 0) {
                    chunks.remove();
                }
            }
        }
        if (firstKeywordCandidates != null) {
            firstKeywordCandidates.removeIf(scaled -> scaled.chunk.takenMask == 0);
        }
        vectors.ranking.skipDocuments(documentKeys);
        keywords.ranking.skipDocuments(documentKeys);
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
        Chunk chunk = chunksByKey.get(ChunkKey.fromCandidate(hit.candidate()));
        if (chunk == null) {
            return false;
        }
        if (tryAcceptHit(vectors, chunk, hit) || tryAcceptHit(keywords, chunk, hit)) {
            return true;
        }
        // The other source can still return the chunk in a later round.
        chunk.queued = false;
        return false;
    }

    @Override
    public List<ShardRanking> listSources() {
        return List.of(vectors.ranking, keywords.ranking);
    }

    private static boolean tryAcceptHit(Source source, Chunk chunk, Hit hit) {
        boolean accepted =
                ((chunk.takenMask | chunk.acceptedMask) & source.mask) != 0 && source.ranking.acceptsHit(hit);
        chunk.acceptedMask |= accepted ? source.mask : 0;
        return accepted;
    }

    /** The extra candidates replace those that the join drops. One more than the round shows whether there are further matches. */
    private CompletableFuture<?> startKeywords() {
        return keywords.ranking.start(roundSize, roundSize + 1);
    }

    /** The vectors of a large workspace cost most of a search, and hardly change its hits if {@code count} keyword candidates are strong. */
    private CompletableFuture<?> startVectorsAfterKeywords(
            int count, List<ScaledCandidate> keywordCandidates, VectorEstimates knownScores) {
        boolean reduced = keywordCandidates.size() >= count
                && keywordCandidates.get(count - 1).score >= MIN_STRONG_KEYWORD_SCORE * vectors.weight;
        knownScores.planScan(roundSize, reduced);
        knownScores.setKeywordChunks(describeKeywordChunks(count, keywordCandidates));
        return vectors.ranking
                .start(reduced ? Math.ceilDiv(count, REDUCED_CANDIDATE_DIVISOR) : count)
                .thenCompose(_ -> {
                    if (knownScores.hasEstimates()) {
                        fuseWithEstimates(keywordCandidates, knownScores);
                        return CompletableFuture.completedFuture(null);
                    }
                    return readVectorsAndFuse(startNextRound(), keywordCandidates);
                });
    }

    private KeywordChunks describeKeywordChunks(int hitCount, List<ScaledCandidate> keywordCandidates) {
        KeywordChunks.Builder chunks = KeywordChunks.newBuilder().setHitCount(hitCount);
        for (ScaledCandidate scaled : keywordCandidates) {
            chunks.addDocumentHashes(Keys.getDocumentHash(scaled.candidate.getDocumentKey()))
                    .addChunkTags(ChunkKey.getChunkTag(scaled.candidate))
                    .addScores(scaled.score / vectors.weight);
        }
        return chunks.build();
    }

    /** Returns the size of the round. */
    private int startNextRound() {
        int count = roundSize;
        roundSize = Math.min(2 * roundSize, MAX_ROUND_SIZE);
        return count;
    }

    private CompletableFuture<Void> readRound() {
        int count = startNextRound();
        return readCandidates(vectors, count)
                .thenAcceptBoth(
                        readCandidates(keywords, count),
                        (left, right) -> fuseCandidates(
                                scaleScores(vectors, left), scaleScores(keywords, right), Float.NEGATIVE_INFINITY));
    }

    private CompletableFuture<Void> readVectorsAndFuse(int count, List<ScaledCandidate> keywordCandidates) {
        return readCandidates(vectors, count)
                .thenAccept(candidates ->
                        fuseCandidates(scaleScores(vectors, candidates), keywordCandidates, Float.NEGATIVE_INFINITY));
    }

    private void fuseWithEstimates(List<ScaledCandidate> keywordCandidates, VectorEstimates knownScores) {
        float lowestScore = knownScores.findCutoffScore(roundSize);
        vectors.cutoffScore = Math.min(lowestScore, MAX_CUTOFF_SCORE);
        List<ScaledCandidate> vectorCandidates = scaleScores(vectors, vectors.ranking.takeCandidates(roundSize));
        float minScore = Float.NEGATIVE_INFINITY;
        boolean complete = vectors.ranking.isExhausted() || hasAllHits();
        if (complete) {
            startNextRound();
        } else {
            // A chunk that has only an estimate would precede the candidates below the last exact score.
            minScore = vectorCandidates.isEmpty() ? Float.POSITIVE_INFINITY : vectorCandidates.getLast().score;
        }
        for (ScaledCandidate scaled : keywordCandidates) {
            float score = knownScores.getScore(scaled.chunk.key);
            if (score >= lowestScore && (scaled.chunk.takenMask & vectors.mask) == 0) {
                // The estimate makes it a vector candidate, whose text needs no term of the query.
                scaled.chunk.acceptedMask |= vectors.mask;
                vectorCandidates.add(
                        new ScaledCandidate(scaled.chunk, scaled.candidate, vectors, score, vectors.cutoffScore));
            }
        }
        fuseCandidates(vectorCandidates, keywordCandidates, minScore);
        if (!complete) {
            keywordCandidates.removeIf(scaled -> scaled.chunk.queued);
            firstKeywordCandidates = keywordCandidates;
        }
    }

    private boolean hasAllHits() {
        return keywordsListAllHits && keywords.ranking.isExhausted();
    }

    private static int countWords(String query) {
        int ideographCount = 0;
        for (int index = 0; index < query.length(); index++) {
            // The second half of a surrogate pair is no ideograph.
            ideographCount +=
                    query.charAt(index) > Byte.MAX_VALUE && Character.isIdeographic(query.codePointAt(index)) ? 1 : 0;
        }
        return Math.max(1, new StringTokenizer(query).countTokens()) + ideographCount / IDEOGRAPHS_PER_WORD;
    }

    private static CompletableFuture<List<Candidate>> readCandidates(Source source, int count) {
        return appendCandidates(source.ranking, count, new ArrayList<>());
    }

    private static CompletableFuture<List<Candidate>> appendCandidates(
            ShardRanking ranking, int count, List<Candidate> candidates) {
        candidates.addAll(ranking.takeCandidates(count - candidates.size()));
        return candidates.size() == count || ranking.isExhausted()
                ? CompletableFuture.completedFuture(candidates)
                : ranking.refill().thenCompose(_ -> appendCandidates(ranking, count, candidates));
    }

    /** The sources share {@link #chunksByKey}, so call it only while neither is being read. */
    private List<ScaledCandidate> scaleScores(Source source, List<Candidate> candidates) {
        float baseline = source.cutoffScore;
        if (Float.isNaN(baseline) && !candidates.isEmpty()) {
            source.cutoffScore = Math.min(candidates.getLast().getScore(), MAX_CUTOFF_SCORE);
            baseline = estimateMissingScore(source);
        }
        List<ScaledCandidate> scaled = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            Chunk chunk = chunksByKey.computeIfAbsent(ChunkKey.fromCandidate(candidate), Chunk::new);
            chunk.takenMask |= source.mask;
            scaled.add(new ScaledCandidate(chunk, candidate, source, candidate.getScore(), baseline));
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

    /** Queues the new chunks of two scaled rankings whose fused scores are at least {@code minScore}. */
    private void fuseCandidates(
            List<ScaledCandidate> vectorCandidates, List<ScaledCandidate> keywordCandidates, float minScore) {
        List<ScaledCandidate> fused = new ArrayList<>(vectorCandidates.size() + keywordCandidates.size());
        addScores(vectorCandidates, fused);
        addScores(keywordCandidates, fused);
        int requiredMask = hasAllHits() ? keywords.mask : 0;
        List<ScaledCandidate> selected = new ArrayList<>(fused.size());
        for (ScaledCandidate scaled : fused) {
            Chunk chunk = scaled.chunk;
            chunk.fusedCandidate = null;
            if (scaled.fusedScore >= minScore && (chunk.takenMask & requiredMask) == requiredMask && !chunk.queued) {
                chunk.queued = true;
                selected.add(scaled);
            }
        }
        selected.sort((left, right) -> Float.compare(right.fusedScore, left.fusedScore));
        unusedCandidates.addAll(selected);
    }

    /** Adds the first candidate of each chunk to {@code fused}, and the score of a later one to that. */
    private static void addScores(List<ScaledCandidate> candidates, List<ScaledCandidate> fused) {
        for (ScaledCandidate scaled : candidates) {
            ScaledCandidate first = scaled.chunk.fusedCandidate;
            if (first == null) {
                scaled.chunk.fusedCandidate = scaled;
                scaled.fusedScore = scaled.score;
                fused.add(scaled);
            } else {
                // Below the baselines, a sum would penalize a chunk for being in both rankings.
                first.fusedScore = Math.max(Math.max(first.fusedScore, scaled.score), first.fusedScore + scaled.score);
            }
        }
    }
}
