package com.worthwise.gateway.search;

import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.EstimatedChunks;
import com.worthwise.protocol.message.KeywordChunks;
import com.worthwise.protocol.message.SearchVectorsResponse;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The vector scores that a hybrid search knows: those of the shards' candidates, and estimates for the next best chunks, which cost no
 * read of their vectors. An estimate names its chunk by a handle only, so it can raise a keyword candidate but cannot be a hit.
 * Thread-safe.
 */
final class VectorEstimates {
    /** Holds the estimates of {@code top_k} 10 without growing. */
    private static final int EXPECTED_CHUNK_COUNT = 48;

    private final Long2DoubleOpenHashMap scoresByHandle = new Long2DoubleOpenHashMap(EXPECTED_CHUNK_COUNT);
    private boolean hasEstimates;
    private int requiredCount;
    private boolean scanReduced;
    private @Nullable KeywordChunks keywordChunks;

    /** Makes the first scan estimate the best {@code count} chunks, and lets it miss some of them if {@code reduced}. */
    synchronized void planScan(int count, boolean reduced) {
        requiredCount = count;
        scanReduced = reduced;
    }

    /** Names the chunks that a reduced scan must not miss. */
    synchronized void setKeywordChunks(KeywordChunks chunks) {
        keywordChunks = chunks;
    }

    synchronized @Nullable KeywordChunks getKeywordChunks() {
        return keywordChunks;
    }

    synchronized int getRequiredCount() {
        return requiredCount;
    }

    synchronized boolean isScanReduced() {
        return scanReduced;
    }

    synchronized void addResponse(SearchVectorsResponse response) {
        scoresByHandle.ensureCapacity(requiredCount);
        float lowestScore = Float.POSITIVE_INFINITY;
        for (Candidate candidate : response.getCandidatesList()) {
            lowestScore = candidate.getScore();
            scoresByHandle.put(ChunkKey.computeHandle(candidate), lowestScore);
        }
        hasEstimates |= response.hasEstimatedChunks();
        EstimatedChunks chunks = response.getEstimatedChunks();
        for (int index = 0; index < chunks.getScoresCount(); index++) {
            // A chunk with a higher score would be a candidate.
            scoresByHandle.putIfAbsent(
                    ChunkKey.combineHandle(chunks.getDocumentHashes(index), chunks.getChunkTags(index)),
                    Math.min(lowestScore, chunks.getScores(index)));
        }
    }

    /** Returns false if no shard gave estimates, as for an exact search. */
    synchronized boolean hasEstimates() {
        return hasEstimates && !scoresByHandle.isEmpty();
    }

    /** Returns the lowest of the best {@code count} scores. */
    synchronized float findCutoffScore(int count) {
        double[] scores = scoresByHandle.values().toDoubleArray();
        Arrays.sort(scores);
        return (float) scores[Math.max(0, scores.length - count)];
    }

    /** Returns negative infinity for an unknown chunk. */
    synchronized float getScore(ChunkKey chunk) {
        return chunk.chunkHash().isEmpty()
                ? Float.NEGATIVE_INFINITY
                : (float) scoresByHandle.getOrDefault(chunk.handle(), Float.NEGATIVE_INFINITY);
    }
}
