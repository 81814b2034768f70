package com.worthwise.index;

/**
 * A vector as one list stores it: the signs in the {@code code} of its residual from the list's centroid, and four 16-bit {@code
 * weights}. For a query {@code q} whose remainder beside the mean direction is {@code r}:
 *
 * <pre>score = meanWeight * (q . mean) + centroidWeight * (r . centroid) + signWeight * (r . signs) / sqrt(dimensions)</pre>
 *
 * The fourth weight is the cosine to the centroid, by which a list is sorted.
 */
record Posting(int centroidId, ResidualCode code, long weights) {
    /** The value of 1 in a weight. */
    static final float WEIGHT_UNIT = 1 << 14;

    static long packWeights(float meanWeight, float centroidWeight, float signWeight, float cosine) {
        return quantizeWeight(meanWeight)
                | quantizeWeight(centroidWeight) << 16
                | quantizeWeight(signWeight) << 32
                | quantizeWeight(cosine) << 48;
    }

    static short getMeanWeight(long weights) {
        return (short) weights;
    }

    static short getCentroidWeight(long weights) {
        return (short) (weights >> 16);
    }

    static short getSignWeight(long weights) {
        return (short) (weights >> 32);
    }

    static float getCosine(long weights) {
        return (float) (weights >> 48) / WEIGHT_UNIT;
    }

    private static long quantizeWeight(float value) {
        return Math.clamp(Math.round(value * WEIGHT_UNIT), Short.MIN_VALUE, Short.MAX_VALUE) & 0xFFFFL;
    }
}
