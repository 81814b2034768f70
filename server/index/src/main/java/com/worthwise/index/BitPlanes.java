package com.worthwise.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A vector quantized to {@code planeCount} bits per coordinate, most significant plane first.
 *
 * <p>A bit stands for +1 or -1 times the weight of its plane, so a coordinate is an odd integer and the first plane is
 * its sign. Coordinate {@code 64 * w + 8 * k + j} is bit {@code 8 * j + k} of word {@code w} of each plane, an order
 * that converts from and to bytes with shifts and masks alone.
 *
 * @param scale turns an inner product with the integer coordinates into an unbiased estimate of the inner product with
 *     the unit vector (the RaBitQ estimator)
 */
record BitPlanes(long[] words, int planeCount, float scale) {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final long LOWEST_BIT_OF_EACH_BYTE = 0x0101010101010101L;

    /** The most bits at which the squares of 64 coordinates add up within an int. */
    private static final int FIXED_POINT_BITS = 12;

    /** Quantizes {@code values}, a multiple of 64 finite numbers, to 1 to 8 planes. A zero vector gets scale 0. */
    static BitPlanes quantizeVector(float[] values, int planeCount) {
        int maxMagnitudeBits = 0;
        for (float value : values) {
            maxMagnitudeBits = Math.max(maxMagnitudeBits, Float.floatToRawIntBits(value) & Integer.MAX_VALUE);
        }
        int halfRange = 1 << (FIXED_POINT_BITS - 1);
        float stepsPerUnit =
                maxMagnitudeBits == 0 ? 0 : 0.9999f * (float) halfRange / Float.intBitsToFloat(maxMagnitudeBits);
        byte[] levels = EncodingBuffers.getBuffers(values.length).levels();
        long[] sums = new long[2];
        KernelSelection.getLevelKernels()
                .quantizeValues(values, stepsPerUnit, FIXED_POINT_BITS, planeCount, levels, sums);
        float scale = maxMagnitudeBits == 0 ? 0 : (float) (Math.sqrt((double) sums[0]) / (double) sums[1]);
        return new BitPlanes(packLevels(levels, planeCount), planeCount, scale);
    }

    static float computeSignCosine(long[] leftSigns, long[] rightSigns) {
        int distance = 0;
        for (int wordIndex = 0; wordIndex < leftSigns.length; wordIndex++) {
            distance += Long.bitCount(leftSigns[wordIndex] ^ rightSigns[wordIndex]);
        }
        return 1 - 2f * (float) distance / (float) (leftSigns.length * Long.SIZE);
    }

    /** The length must be a multiple of 64. */
    static float computeInnerProduct(float[] left, float[] right) {
        return KernelSelection.getLevelKernels().computeInnerProduct(left, right);
    }

    /** Returns the integer coordinates, normalized to unit length. */
    float[] decodeUnitVector() {
        return decodeUnitVector(new float[getWordsPerPlane() * Long.SIZE]);
    }

    /** The same, in {@code vector}. */
    float[] decodeUnitVector(float[] vector) {
        int wordsPerPlane = getWordsPerPlane();
        byte[] levels = EncodingBuffers.getBuffers(wordsPerPlane * Long.SIZE).levels();
        long[] rows = new long[Byte.SIZE];
        for (int wordIndex = 0; wordIndex < wordsPerPlane; wordIndex++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                rows[bit] = bit < planeCount ? words[(planeCount - 1 - bit) * wordsPerPlane + wordIndex] : 0;
            }
            transposeBits(rows);
            for (int group = 0; group < Byte.SIZE; group++) {
                LONG_VIEW.set(levels, wordIndex * Long.SIZE + group * Long.BYTES, rows[group]);
            }
        }

        int squaredNorm = KernelSelection.getLevelKernels().convertLevels(levels, planeCount, vector);
        float factor = (float) (1 / Math.sqrt(squaredNorm));
        for (int index = 0; index < vector.length; index++) {
            vector[index] *= factor;
        }
        return vector;
    }

    /** Returns the inner product with the coordinates of +1 and -1 in the plane at {@code offset} of {@code signs}. */
    float computeSignProduct(long[] signs, int offset) {
        int wordsPerPlane = getWordsPerPlane();
        long distance = 0;
        for (int start = 0; start < words.length; start += wordsPerPlane) {
            distance *= 2;
            for (int wordIndex = 0; wordIndex < wordsPerPlane; wordIndex++) {
                distance += Long.bitCount(words[start + wordIndex] ^ signs[offset + wordIndex]);
            }
        }
        return (float) (getMaxInnerProduct(1) - 2 * distance) * scale;
    }

    /** Returns the {@code keptCount} most significant planes. */
    BitPlanes truncatePlanes(int keptCount) {
        return new BitPlanes(
                Arrays.copyOf(words, keptCount * getWordsPerPlane()),
                keptCount,
                scale * (float) (1 << (planeCount - keptCount)));
    }

    /** Returns the coordinates from word {@code startIndex} up to word {@code endIndex}, with the same scale. */
    BitPlanes sliceWords(int startIndex, int endIndex) {
        int count = endIndex - startIndex;
        long[] slice = new long[planeCount * count];
        for (int plane = 0; plane < planeCount; plane++) {
            System.arraycopy(words, plane * getWordsPerPlane() + startIndex, slice, plane * count, count);
        }
        return new BitPlanes(slice, planeCount, scale);
    }

    int getWordsPerPlane() {
        return words.length / planeCount;
    }

    /** Returns the inner product of the integer coordinates with an identical sign pattern of {@code otherPlaneCount}. */
    long getMaxInnerProduct(int otherPlaneCount) {
        return computeMaxInnerProduct(getWordsPerPlane(), planeCount, otherPlaneCount);
    }

    static long computeMaxInnerProduct(int wordsPerPlane, int planeCount, int otherPlaneCount) {
        return (long) Long.SIZE * wordsPerPlane * ((1 << planeCount) - 1) * ((1 << otherPlaneCount) - 1);
    }

    static long[] packLevels(byte[] levels, int planeCount) {
        int wordsPerPlane = levels.length / Long.SIZE;
        long[] words = new long[planeCount * wordsPerPlane];
        long[] rows = new long[Byte.SIZE];
        for (int wordIndex = 0; wordIndex < wordsPerPlane; wordIndex++) {
            for (int group = 0; group < Byte.SIZE; group++) {
                rows[group] = (long) LONG_VIEW.get(levels, wordIndex * Long.SIZE + group * Long.BYTES);
            }
            transposeBits(rows);
            for (int plane = 0; plane < planeCount; plane++) {
                words[plane * wordsPerPlane + wordIndex] = rows[planeCount - 1 - plane];
            }
        }
        return words;
    }

    /** In each byte position of the eight {@code rows}, exchanges bit i of row j with bit j of row i. */
    private static void transposeBits(long[] rows) {
        for (int pair = 0; pair < 4; pair++) {
            swapBits(rows, 2 * pair, 1, 0x5555555555555555L);
        }
        for (int pair = 0; pair < 4; pair++) {
            swapBits(rows, pair + (pair & 2), 2, 0x3333333333333333L);
        }
        for (int pair = 0; pair < 4; pair++) {
            swapBits(rows, pair, 4, 0x0F0F0F0F0F0F0F0FL);
        }
    }

    private static void swapBits(long[] rows, int row, int distance, long mask) {
        long difference = ((rows[row] >>> distance) ^ rows[row + distance]) & mask;
        rows[row + distance] ^= difference;
        rows[row] ^= difference << distance;
    }
}
