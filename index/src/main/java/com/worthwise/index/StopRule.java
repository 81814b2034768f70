package com.worthwise.index;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * Decides when one search has probed enough clusters: when the second half of the probes has added few of the best
 * entries. The smaller the probed share of the index, the fewer, because probing on then costs little and the rest can
 * still hold many. Data without cluster structure and selective filters thus get a longer scan instead of lower recall.
 */
final class StopRule {
    /** The fewest best entries by which convergence is judged, since a handful would be too small a sample. */
    static int MIN_SAMPLE_COUNT = 256;

    /** The share of the best entries that the second half of the probes may have added, near the end of the index. */
    static double MAX_RECENT_SHARE = 0.17;

    static double POW = 0.7, PRIOR = 0.5;

    /** The probes grow by this fraction between checks, so they double in CHECKS_PER_DOUBLING. */
    private static final int GROWTH_DIVISOR = 8;

    private static final int CHECKS_PER_DOUBLING = 6;

    private final Queue<long[]> earlierSamples = new ArrayDeque<>();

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
        for (long candidate : sample) {
            recentCount += Arrays.binarySearch(earlier, candidate) < 0 ? 1 : 0;
        }
        // Half an entry is added because finding none is no proof of a rate of zero.
        return recentCount + PRIOR <= MAX_RECENT_SHARE * Math.pow(probedShare, POW) * sample.length;
    }
}
