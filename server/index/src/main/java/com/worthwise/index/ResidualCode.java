package com.worthwise.index;

/**
 * The residual of a vector from a centroid, quantized uniformly. The first plane holds its signs, and every prefix of the
 * planes is close to the best quantizer of that size for a Gaussian.
 *
 * @param residualWeights for each prefix, the weight of its integer coordinates divided by the root of the dimension count
 * @param centroidWeights for each prefix, the weight of the centroid
 */
record ResidualCode(long[] words, float[] residualWeights, float[] centroidWeights) {
    static final int MAX_PLANE_COUNT = 1 + CodeIndex.MAX_RESIDUAL_PLANE_COUNT;

    /** The step of the finest quantizer, in standard deviations of a coordinate. */
    private static final float STEP = 0.56f;

    private static final int FRACTION_BITS = 5;

    /** Encodes {@code residual}, which is a vector less {@code projection} times the unit vector {@code centroid}. */
    static ResidualCode encodeResidual(
            float[] residual, float residualLength, float projection, BitPlanes centroid, int planeCount) {
        float dimensionRoot = (float) Math.sqrt(residual.length);
        float stepsPerUnit = (1 << FRACTION_BITS) * dimensionRoot / (STEP * residualLength);
        byte[] levels = EncodingBuffers.getBuffers(residual.length).levels();
        float[] residualWeights = new float[planeCount];
        long[] sums = new long[2];
        for (int plane = 0; plane < planeCount; plane++) {
            KernelSelection.getLevelKernels()
                    .quantizeValues(residual, stepsPerUnit, MAX_PLANE_COUNT + FRACTION_BITS, plane + 1, levels, sums);
            residualWeights[plane] =
                    residualLength * dimensionRoot * (float) (Math.sqrt((double) sums[0]) / (double) sums[1]);
        }
        long[] words = BitPlanes.packLevels(levels, planeCount);
        float[] centroidWeights = new float[planeCount];
        float centroidProduct = 0;
        for (int plane = 0; plane < planeCount; plane++) {
            // The residual is orthogonal to the centroid but its code is not, which is a known part of the code's
            // error.
            centroidProduct =
                    2 * centroidProduct + centroid.computeSignProduct(words, plane * centroid.getWordsPerPlane());
            centroidWeights[plane] = projection - residualWeights[plane] / dimensionRoot * centroidProduct;
        }
        return new ResidualCode(words, residualWeights, centroidWeights);
    }
}
