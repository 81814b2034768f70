package com.worthwise.index;

import java.util.Arrays;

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

    private static final int FRACTION_BITS = 8;

    /** Encodes {@code residual}, which is a vector less {@code projection} times the unit vector {@code centroid}. */
    static ResidualCode encodeResidual(
            float[] residual, float residualLength, float projection, BitPlanes centroid, int planeCount) {
        float dimensionRoot = (float) Math.sqrt(residual.length);
        float stepsPerUnit = (1 << FRACTION_BITS) * dimensionRoot / (STEP * residualLength);
        EncodingBuffers buffers = EncodingBuffers.getBuffers(residual.length);
        int[] steps = buffers.steps();
        for (int index = 0; index < steps.length; index++) {
            steps[index] = (int) (residual[index] * stepsPerUnit);
        }
        byte[] levels = buffers.levels();
        for (int index = 0; index < steps.length; index++) {
            levels[index] = (byte) computeLevel(steps[index]);
        }
        int wordCount = residual.length / Long.SIZE;
        long[] words = Arrays.copyOf(BitPlanes.packLevels(levels, MAX_PLANE_COUNT), planeCount * wordCount);
        float[] residualWeights = new float[planeCount];
        float[] centroidWeights = new float[planeCount];
        float centroidProduct = 0;
        for (int plane = 0; plane < planeCount; plane++) {
            int ownProduct = computeOwnProduct(steps, plane + 1);
            float scale = ownProduct == 0 ? 0 : residualLength * residualLength * stepsPerUnit / (float) ownProduct;
            residualWeights[plane] = scale * dimensionRoot;
            // The residual is orthogonal to the centroid but its code is not, which is a known part of the code's
            // error.
            centroidProduct = 2 * centroidProduct + centroid.computeSignProduct(words, plane * wordCount);
            centroidWeights[plane] = projection - scale * centroidProduct;
        }
        return new ResidualCode(words, residualWeights, centroidWeights);
    }

    private static int computeLevel(int step) {
        return Math.min(
                Math.max((step >> FRACTION_BITS) + (1 << (MAX_PLANE_COUNT - 1)), 0), (1 << MAX_PLANE_COUNT) - 1);
    }

    private static int computeOwnProduct(int[] steps, int planeCount) {
        int shift = MAX_PLANE_COUNT - planeCount;
        int offset = 1 - (1 << planeCount);
        int product = 0;
        for (int step : steps) {
            product += step * (2 * (computeLevel(step) >> shift) + offset);
        }
        return product;
    }
}
