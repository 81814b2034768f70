package com.worthwise.extent.file;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Estimates how often each workspace is searched, in constant memory (a count-min sketch). Thread-safe.
 *
 * <p>Instead of decaying old searches, it gives new ones an exponentially growing weight, and keeps base-2 logarithms.
 * So an estimate stays comparable with all later ones.
 */
final class SearchRates {
    /** Relative to the weight of a new search. One search alone gives 0, and two consecutive ones nearly 1. */
    private static final double MIN_REPEATED_LOG_RATE = 0.25;

    private static final double LOG_2 = StrictMath.log(2);

    private final double[] logWeights;
    private long searchCount;

    /** The weight of a search halves, relative to a new one, with every {@code counterCount} searches. */
    SearchRates(int counterCount) {
        logWeights = new double[counterCount];
        Arrays.fill(logWeights, Double.NEGATIVE_INFINITY);
    }

    /** Counts a search, and returns the logarithm of the workspace's rate. */
    synchronized double recordSearch(ByteString workspaceKey) {
        long hash = HashCommon.mix(workspaceKey.asReadOnlyByteBuffer().getLong());
        int firstIndex = Math.floorMod((int) hash, logWeights.length);
        int secondIndex = Math.floorMod(hash >> Integer.SIZE, logWeights.length);
        double newLogWeight = (double) ++searchCount / logWeights.length;
        double relativeWeight =
                StrictMath.pow(2, Math.min(logWeights[firstIndex], logWeights[secondIndex]) - newLogWeight);
        double logRate = newLogWeight + computeLog2(1 + relativeWeight);
        logWeights[firstIndex] = Math.max(logWeights[firstIndex], logRate);
        logWeights[secondIndex] = Math.max(logWeights[secondIndex], logRate);
        return logRate;
    }

    /** Returns true if {@code logRate}, a recent result of {@link #recordSearch}, includes an earlier recent search. */
    synchronized boolean isRepeatedSearch(double logRate) {
        return logRate - (double) searchCount / logWeights.length >= MIN_REPEATED_LOG_RATE;
    }

    static double computeLog2(double value) {
        return StrictMath.log(value) / LOG_2;
    }
}
