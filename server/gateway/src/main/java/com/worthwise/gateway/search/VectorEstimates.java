package com.worthwise.gateway.search;

import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.EstimatedChunks;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.text.ChunkHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The vector scores that a hybrid search knows: those of the shards' candidates, and estimates for the next best chunks, which cost no
 * read of their vectors. An estimate names its chunk by a handle only, so it can raise a keyword candidate but cannot be a hit.
 * Thread-safe.
 */
final class VectorEstimates {
    private final Map<Handle, Float> scoresByHandle = new HashMap<>();
    private boolean hasEstimates;
    private int requiredCount;
    private boolean scanReduced;

    private record Handle(long documentHash, int chunkTag) {
        static Handle fromCandidate(Candidate candidate) {
            return new Handle(
                    Keys.getDocumentHash(candidate.getDocumentKey()),
                    ChunkHash.fromBytes(candidate.getChunkHash()).getTag());
        }
    }

    /** Makes the first scan estimate the best {@code count} chunks, and lets it miss some of them if {@code reduced}. */
    synchronized void planScan(int count, boolean reduced) {
        requiredCount = count;
        scanReduced = reduced;
    }

    synchronized int getRequiredCount() {
        return requiredCount;
    }

    synchronized boolean isScanReduced() {
        return scanReduced;
    }

    synchronized void addResponse(SearchVectorsResponse response) {
        float lowestScore = Float.POSITIVE_INFINITY;
        for (Candidate candidate : response.getCandidatesList()) {
            lowestScore = candidate.getScore();
            scoresByHandle.put(Handle.fromCandidate(candidate), lowestScore);
        }
        hasEstimates |= response.hasEstimatedChunks();
        EstimatedChunks chunks = response.getEstimatedChunks();
        for (int index = 0; index < chunks.getScoresCount(); index++) {
            // A chunk with a higher score would be a candidate.
            scoresByHandle.putIfAbsent(
                    new Handle(chunks.getDocumentHashes(index), chunks.getChunkTags(index)),
                    Math.min(lowestScore, chunks.getScores(index)));
        }
    }

    /** Returns false if no shard gave estimates, as for an exact search. */
    synchronized boolean hasEstimates() {
        return hasEstimates && !scoresByHandle.isEmpty();
    }

    /** Returns the lowest of the best {@code count} scores. */
    synchronized float findCutoffScore(int count) {
        List<Float> scores = new ArrayList<>(scoresByHandle.values());
        scores.sort(Comparator.reverseOrder());
        return scores.get(Math.min(count, scores.size()) - 1);
    }

    /** Returns negative infinity for an unknown chunk. */
    synchronized float getScore(Candidate candidate) {
        return candidate.getChunkHash().isEmpty()
                ? Float.NEGATIVE_INFINITY
                : scoresByHandle.getOrDefault(Handle.fromCandidate(candidate), Float.NEGATIVE_INFINITY);
    }
}
