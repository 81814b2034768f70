package com.worthwise.keyword;

import com.worthwise.protocol.message.KeywordStatistics;
import java.util.function.IntPredicate;
import org.apache.lucene.util.SmallFloat;

/**
 * The BM25 weights of one query in one workspace, with Lucene's formula and constants. Scores are integers, so that their sum does not
 * depend on the order of the terms. Immutable.
 */
final class TermWeights {
    private static final float SATURATION = 1.2f;
    private static final float LENGTH_WEIGHT = 0.75f;
    /** The sum of the weights. */
    private static final int MAX_SCORE = 1 << 30;

    private static final float[] LENGTHS_BY_NORM = new float[1 << Byte.SIZE];

    static {
        for (int norm = 0; norm < LENGTHS_BY_NORM.length; norm++) {
            LENGTHS_BY_NORM[norm] = SmallFloat.byte4ToInt((byte) norm);
        }
    }

    private final float[] weights;
    private final float dampingPerTerm;

    /** A term can have appeared since {@code statistics} were read, so one for which {@code hasMatch} holds counts at least once. */
    TermWeights(KeywordStatistics statistics, IntPredicate hasMatch) {
        long chunkCount = Math.max(1, statistics.getChunkCount());
        dampingPerTerm = SATURATION * LENGTH_WEIGHT * chunkCount / Math.max(chunkCount, statistics.getTermCount());
        weights = new float[statistics.getMatchCountsCount()];
        double totalWeight = 0;
        for (int index = 0; index < weights.length; index++) {
            if (statistics.getMatchCounts(index) > 0 || hasMatch.test(index)) {
                long matchCount = Math.clamp(statistics.getMatchCounts(index), 1, chunkCount);
                weights[index] = (float) Math.log((chunkCount + 1) / (matchCount + 0.5));
                totalWeight += weights[index];
            }
        }
        for (int index = 0; totalWeight > 0 && index < weights.length; index++) {
            weights[index] = (float) (weights[index] / totalWeight * MAX_SCORE);
        }
    }

    /** Returns a sum of scores as a share of the highest possible one, from 0 to 1. */
    static float normalizeScore(int score) {
        return Math.min(1, (float) score / MAX_SCORE);
    }

    /** Returns at least 1, so that 0 means no match. */
    int computeScore(int termIndex, char impact) {
        float frequency = Postings.getFrequency(impact);
        float damping = SATURATION * (1 - LENGTH_WEIGHT) + dampingPerTerm * LENGTHS_BY_NORM[Postings.getNorm(impact)];
        return 1 + (int) (weights[termIndex] * frequency / (frequency + damping));
    }

    int getMaxScore(int termIndex) {
        return 1 + (int) weights[termIndex];
    }
}
