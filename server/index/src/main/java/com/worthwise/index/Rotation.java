package com.worthwise.index;

import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.Random;

/**
 * A fixed pseudo-random orthogonal transform, up to a constant factor. It makes the coordinates of any vector
 * approximately Gaussian, so that one scalar quantizer suits every model without training.
 *
 * <p>Each round permutes the coordinates, flips signs and applies a Walsh-Hadamard transform across equal segments.
 * The segments are a multiple of eight floats long, so every butterfly is a SIMD operation. The transform is part of
 * the storage format: {@link Random} specifies its algorithm, and the arithmetic does not depend on the SIMD width.
 */
final class Rotation {
    private static final long SEED = 0x776f727468L;
    private static final int SEGMENT_ALIGNMENT = 8;

    private final int dimensions;
    private final int segmentLength;
    private final int[][] permutations;
    private final float[][] multipliers;

    /** {@code dimensions} must be a multiple of 64. */
    Rotation(int dimensions) {
        this.dimensions = dimensions;
        segmentLength = computeSegmentLength(dimensions);
        int segmentCount = dimensions / segmentLength;
        int roundCount = 1;
        for (int mixedCount = 1; mixedCount < dimensions; mixedCount *= segmentCount) {
            roundCount++;
        }
        permutations = new int[roundCount][dimensions];
        multipliers = new float[roundCount][dimensions];
        float magnitude = (float) (1 / Math.sqrt(segmentCount));
        Random random = new Random(SEED);
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < dimensions; index++) {
                int other = random.nextInt(index + 1);
                permutations[round][index] = permutations[round][other];
                permutations[round][other] = index;
                multipliers[round][index] = random.nextBoolean() ? magnitude : -magnitude;
            }
        }
    }

    static int computeSegmentLength(int dimensions) {
        return dimensions / Integer.lowestOneBit(dimensions / SEGMENT_ALIGNMENT);
    }

    /** Returns the rotation of {@code vector} padded with zeros. The thread's next call overwrites the result. */
    float[] rotateVector(FloatBuffer vector) {
        EncodingBuffers buffers = EncodingBuffers.getBuffers(dimensions);
        float[] source = buffers.firstValues();
        float[] target = buffers.secondValues();
        Arrays.fill(source, vector.remaining(), dimensions, 0);
        vector.get(source, 0, vector.remaining());
        for (int round = 0; round < permutations.length; round++) {
            int[] permutation = permutations[round];
            float[] multiplier = multipliers[round];
            for (int index = 0; index < target.length; index++) {
                target[index] = source[permutation[index]] * multiplier[index];
            }
            KernelSelection.getTransformKernels().transformSegments(target, segmentLength);
            float[] previous = source;
            source = target;
            target = previous;
        }
        return source;
    }
}
