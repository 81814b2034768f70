package com.worthwise.index;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when one search has probed enough clusters: when the second half of the probes has added few of the best
 * entries. The smaller the probed share of the index, the fewer, because probing on then costs little and the rest can
 * still hold many. Data without cluster structure and selective filters thus get a longer scan instead of lower recall.
 */
final class StopRule {
    /** The fewest best entries by which convergence is judged, since a handful would be too small a sample. */
    private static final int MIN_SAMPLE_COUNT = 256;

    /** The end of the sample converges last, so the results must lie well before it. */
    private static final int SAMPLE_COUNT_PER_RESULT = 4;

    /** The share of the best entries that the second half of the probes may have added, near the end of the index. */
    private static final double MAX_RECENT_SHARE = 0.13;

    /** The limit falls with this power of the probed share. */
    private static final double PROBED_SHARE_EXPONENT = 0.7;

    /** The probes grow by this fraction between checks, so they double in CHECKS_PER_DOUBLING. */
    private static final int GROWTH_DIVISOR = 8;

    private static final int CHECKS_PER_DOUBLING = 6;

    private final Queue<long[]> earlierSamples = new ArrayDeque<>();

    static int computeSampleCount(int resultCount) {
        return Math.clamp((long) SAMPLE_COUNT_PER_RESULT * resultCount, MIN_SAMPLE_COUNT, Integer.MAX_VALUE);
    }

    static int computeNextProbeCount(int probeCount) {
        return probeCount + Math.max(1, probeCount / GROWTH_DIVISOR);
    }

    /** Call it once for each probe count. It retains {@code sample}, the best candidates so far in ascending order. */
    boolean checkConvergence(long[] sample, double probedShare) {
        earlierSamples.add(sample);
        if (earlierSamples.size() <= CHECKS_PER_DOUBLING) {
            return false;
        }
        long[] earlier = earlierSamples.remove();
        int recentCount = 0;
        int earlierIndex = 0;
        // An earlier candidate leaves the sample only from its end.
        for (long candidate : sample) {
            if (earlierIndex < earlier.length && earlier[earlierIndex] == candidate) {
                earlierIndex++;
            } else {
                recentCount++;
            }
        }
        // Half an entry is added because finding none is no proof of a rate of zero.
        return recentCount + 0.5
                <= MAX_RECENT_SHARE * StrictMath.pow(probedShare, PROBED_SHARE_EXPONENT) * sample.length;
    }
}
