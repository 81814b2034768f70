package com.worthwise.index;

import java.util.Arrays;

/**
 * The coordinates of a query that are largest in magnitude. At 768 dimensions, the largest sixth carry almost 60% of
 * its energy, so an entry whose signs differ in many of them cannot have a high score.
 *
 * @param rows the indexes of those coordinates' rows in {@link BitSlices}, ascending, a multiple of 8
 * @param signs for each of {@code rows}, the query's sign bit, repeated 64 times
 * @param meanMagnitude their mean magnitude, relative to the root mean square of all coordinates
 */
record SliceQuery(int[] rows, long[] signs, float meanMagnitude) {
    static final int MAX_ROW_COUNT = Integer.getInteger("rows", 128);

    /** In standard deviations of the number of mismatches. */
    private static final double MARGIN = Double.parseDouble(System.getProperty("mg", "2"));

    static SliceQuery selectCoordinates(float[] rotated) {
        long[] order = new long[rotated.length];
        double squaredNorm = Double.MIN_NORMAL;
        for (int index = 0; index < rotated.length; index++) {
            order[index] = Ranking.packRanked(-Math.abs(rotated[index]), BitPlanes.swapBitOrder(index));
            squaredNorm += rotated[index] * rotated[index];
        }
        Arrays.sort(order);
        int[] rows = new int[Math.min(MAX_ROW_COUNT, rotated.length / 2)];
        Arrays.setAll(rows, rank -> (int) order[rank]);
        Arrays.sort(rows);
        long[] signs = new long[rows.length];
        double magnitudeSum = 0;
        for (int index = 0; index < rows.length; index++) {
            float value = rotated[BitPlanes.swapBitOrder(rows[index])];
            signs[index] = value >= 0 ? -1 : 0;
            magnitudeSum += Math.abs(value);
        }
        return new SliceQuery(
                rows, signs, (float) (magnitudeSum / rows.length / Math.sqrt(squaredNorm / rotated.length)));
    }

    /** Returns the number of mismatched signs that an entry with {@code score} is unlikely to exceed. */
    int computeMaxMismatchCount(float score) {
        // Given the query's coordinate, the entry's is Gaussian, and this many standard deviations from changing sign.
        double cosine = Math.clamp(score, -0.8, 0.8);
        double deviation = meanMagnitude * cosine / Math.sqrt(1 - cosine * cosine);
        // The logistic approximation of the normal tail, which errs upward for large deviations.
        double probability = 1 / (1 + StrictMath.exp(1.6 * deviation));
        double mean = rows.length * probability;
        return Math.min(rows.length, (int) (mean + MARGIN * Math.sqrt(mean * (1 - probability))));
    }
}
