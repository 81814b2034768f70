package com.worthwise.index;

/** The inner loops of encoding and searching. All implementations give identical results. */
interface Kernels {
    /** The number of sign codes whose words are interleaved, so that one load reads one word of each. */
    int GROUP_SIZE = 8;

    /** The planes of a query that {@link #computeQueryDistances} takes. */
    int COARSE_PLANE_COUNT = 4;

    int PARTIAL_SUM_COUNT = 16;

    /**
     * Returns the sum, over every pair of a code plane and a query plane, of their Hamming distance times both weights.
     *
     * @param shifts for each word of the code, the base-2 logarithm of its plane's weight
     * @param queryWords each query plane, most significant first, repeated to the length of {@code shifts}
     */
    long computeCodeDistance(byte[] code, int offset, long[] shifts, long[] queryWords);

    /** Writes the weighted distance from the four planes of {@code query} to each of {@code count} interleaved codes. */
    void computeQueryDistances(long[] codes, int count, long[] query, long[] distances);

    /** Writes the estimates and the matches of {@code batch}. */
    void estimatePostings(PostingBatch batch, PostingQuery query);

    /** Writes the Hamming distance from {@code signCode} to each of {@code count} interleaved codes. */
    void computeHammingDistances(long[] codes, int count, long[] signCode, long[] distances);

    /** Applies an unnormalized Walsh-Hadamard transform across segments of {@code segmentLength}, a multiple of 8. */
    void transformSegments(float[] values, int segmentLength);

    /**
     * Quantizes {@code values}, a multiple of 64, to {@code planeCount} bits each. A value times {@code stepsPerUnit} is a
     * fixed-point number whose range has {@code rangeBits}, at most 12, and it is clipped to that range for its level.
     * With both as odd integers centered on 0, {@code sums} gets the sum of the squared numbers and that of number times level.
     */
    void quantizeValues(float[] values, float stepsPerUnit, int rangeBits, int planeCount, byte[] levels, long[] sums);

    /** Writes {@code levels}, a multiple of 64, as odd integers centered on 0. Returns the sum of their squares. */
    int convertLevels(byte[] levels, int planeCount, float[] values);

    /** The length must be a multiple of {@link #PARTIAL_SUM_COUNT}, which fixes the order of the additions. */
    float computeInnerProduct(float[] left, float[] right);

    /** Returns the index of the first word of the code at {@code position}. Its words are GROUP_SIZE apart. */
    static int getWordOffset(int position, int wordCount) {
        return (position & -GROUP_SIZE) * wordCount + (position & (GROUP_SIZE - 1));
    }

    static int roundUpToGroup(int count) {
        return (count + GROUP_SIZE - 1) & -GROUP_SIZE;
    }
}
