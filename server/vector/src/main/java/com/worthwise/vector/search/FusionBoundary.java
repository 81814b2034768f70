package com.worthwise.vector.search;

import com.worthwise.index.Shortlist;
import com.worthwise.index.TopScores;
import com.worthwise.protocol.message.KeywordChunks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Predicts the last hit of a hybrid search from the estimates of its vectors. The exact score of a keyword candidate matters only if
 * its error can move it across that boundary, and the highest scores, which belong to certain hits, do not.
 */
final class FusionBoundary {
    private FusionBoundary() {}

    /** Returns the ranks in {@code matches} of the keyword candidates that may or may not be hits, in ascending order. */
    static IntArrayList listUncertainRanks(KeywordChunks keywords, WorkspaceIndex.Matches matches, int estimateCount) {
        Shortlist shortlist = matches.shortlist();
        float[] estimates = shortlist.estimates();
        TopScores vectorScores = new TopScores(estimateCount);
        for (float estimate : estimates) {
            vectorScores.addScore(estimate);
        }
        float baseline = vectorScores.getMinScore();
        IntArrayList uncertainRanks = new IntArrayList();
        if (!(baseline > Float.NEGATIVE_INFINITY && baseline < 1) || keywords.getHitCount() <= 0) {
            return uncertainRanks;
        }
        Long2IntOpenHashMap indexesByHandle = new Long2IntOpenHashMap(keywords.getScoresCount());
        indexesByHandle.defaultReturnValue(-1);
        // The scores of the keyword candidates, and then those of the other chunks.
        float[] fusedScores = new float[keywords.getScoresCount() + estimates.length];
        for (int index = 0; index < keywords.getScoresCount(); index++) {
            indexesByHandle.put(
                    ChunkHandles.hashHandle(keywords.getDocumentHashes(index), keywords.getChunkTags(index)), index);
            fusedScores[index] = keywords.getScores(index);
        }
        int[] keywordIndexes = new int[estimates.length];
        int fusedCount = keywords.getScoresCount();
        for (int rank = 0; rank < estimates.length; rank++) {
            keywordIndexes[rank] = indexesByHandle.get(ChunkHandles.hashHandle(
                    matches.documentHashes()[rank], shortlist.chunkTags()[rank]));
            if (estimates[rank] > baseline) {
                fusedScores[keywordIndexes[rank] < 0 ? fusedCount++ : keywordIndexes[rank]] +=
                        scaleScore(estimates[rank], baseline);
            }
        }
        if (fusedCount <= keywords.getHitCount()) {
            return uncertainRanks;
        }
        Arrays.sort(fusedScores, 0, fusedCount);
        int lastHitIndex = fusedCount - keywords.getHitCount();
        float boundary = (fusedScores[lastHitIndex] + fusedScores[lastHitIndex - 1]) / 2;
        for (int rank = 0; rank < estimates.length; rank++) {
            if (keywordIndexes[rank] >= 0) {
                float missingScore = boundary - keywords.getScores(keywordIndexes[rank]);
                float upperBound = shortlist.upperBounds()[rank];
                if (scaleScore(2 * estimates[rank] - upperBound, baseline) < missingScore
                        && missingScore < scaleScore(upperBound, baseline)) {
                    uncertainRanks.add(rank);
                }
            }
        }
        return uncertainRanks;
    }

    private static float scaleScore(float score, float baseline) {
        return Math.max(0, (score - baseline) / (1 - baseline));
    }
}
