package com.worthwise.index;

import java.util.Arrays;

/** The kernels as plain loops, which are usable at every tier of the JIT compiler. */
final class ScalarKernels implements Kernels {
    /** Returns the part of {@link #computeCodeDistance} for the words from {@code firstWordIndex} on. */
    static long computeDistanceFrom(int firstWordIndex, byte[] code, int offset, long[] shifts, long[] queryWords) {
        long distance = 0;
        for (int wordIndex = firstWordIndex; wordIndex < shifts.length; wordIndex++) {
            long word = (long) BitPlanes.LONG_VIEW.get(code, offset + wordIndex * Long.BYTES);
            long sum = 0;
            for (int queryIndex = wordIndex; queryIndex < queryWords.length; queryIndex += shifts.length) {
                sum = 2 * sum + Long.bitCount(word ^ queryWords[queryIndex]);
            }
            distance += sum << shifts[wordIndex];
        }
        return distance;
    }

    @Override
    public long computeCodeDistance(byte[] code, int offset, long[] shifts, long[] queryWords) {
        return computeDistanceFrom(0, code, offset, shifts, queryWords);
    }

    @Override
    public void computeQueryDistances(long[] codes, int count, long[] query, long[] distances) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        for (int position = 0; position < count; position++) {
            int start = Kernels.getWordOffset(position, wordCount);
            int distance = 0;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                distance += computeWordDistance(codes[start + wordIndex * GROUP_SIZE], query, wordIndex, wordCount);
            }
            distances[position] = distance;
        }
    }

    @Override
    public void estimatePostings(PostingBatch batch, PostingQuery query) {
        long[] planes = query.words;
        int wordCount = planes.length / COARSE_PLANE_COUNT;
        Arrays.fill(batch.matches, 0);
        for (int position = 0; position < batch.groupCount * GROUP_SIZE; position++) {
            long start = batch.addresses[position / GROUP_SIZE] + (long) (position % GROUP_SIZE) * Long.BYTES;
            int distance = 0;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                distance += computeWordDistance(
                        NativeMemory.readLong(start + wordIndex * CodeList.WORD_STRIDE), planes, wordIndex, wordCount);
            }
            long weights = NativeMemory.readLong(start + wordCount * CodeList.WORD_STRIDE);
            long signWeight = Posting.getSignWeight(weights);
            long estimate = Posting.getMeanWeight(weights) * query.meanFactor
                    + Posting.getCentroidWeight(weights) * batch.centroidFactors[position / GROUP_SIZE]
                    + signWeight * (query.signOffset + distance * query.distanceFactor);
            batch.estimates[position] = estimate;
            if (estimate >= query.minEstimate || estimate + signWeight * query.marginFactor >= query.minBound) {
                batch.matches[position / Long.SIZE] |= 1L << position;
            }
        }
    }

    private static int computeWordDistance(long word, long[] query, int wordIndex, int wordCount) {
        return 8 * Long.bitCount(word ^ query[wordIndex])
                + 4 * Long.bitCount(word ^ query[wordCount + wordIndex])
                + 2 * Long.bitCount(word ^ query[2 * wordCount + wordIndex])
                + Long.bitCount(word ^ query[3 * wordCount + wordIndex]);
    }

    @Override
    public void computeHammingDistances(long[] codes, int count, long[] signCode, long[] distances) {
        for (int position = 0; position < count; position++) {
            int start = Kernels.getWordOffset(position, signCode.length);
            int distance = 0;
            for (int wordIndex = 0; wordIndex < signCode.length; wordIndex++) {
                distance += Long.bitCount(codes[start + wordIndex * GROUP_SIZE] ^ signCode[wordIndex]);
            }
            distances[position] = distance;
        }
    }

    @Override
    public void quantizeValues(
            float[] values, float stepsPerUnit, int rangeBits, int planeCount, byte[] levels, long[] sums) {
        int halfRange = 1 << (rangeBits - 1);
        int maxLevel = (1 << planeCount) - 1;
        long squaredNorm = 0;
        long innerProduct = 0;
        for (int start = 0; start < values.length; start += Long.SIZE) {
            int partialNorm = 0;
            int partialProduct = 0;
            for (int index = start; index < start + Long.SIZE; index++) {
                int step = (int) (values[index] * stepsPerUnit + (float) halfRange);
                int level = Math.min(Math.max(step >> (rangeBits - planeCount), 0), maxLevel);
                int number = 2 * (step - halfRange) + 1;
                levels[index] = (byte) level;
                partialNorm += number * number;
                partialProduct += number * (2 * level - maxLevel);
            }
            squaredNorm += partialNorm;
            innerProduct += partialProduct;
        }
        sums[0] = squaredNorm;
        sums[1] = innerProduct;
    }

    @Override
    public int convertLevels(byte[] levels, int planeCount, float[] values) {
        int squaredNorm = 0;
        for (int index = 0; index < values.length; index++) {
            int value = 2 * Byte.toUnsignedInt(levels[index]) + 1 - (1 << planeCount);
            squaredNorm += value * value;
            values[index] = (float) value;
        }
        return squaredNorm;
    }

    @Override
    public float computeInnerProduct(float[] left, float[] right) {
        float[] sums = new float[PARTIAL_SUM_COUNT];
        for (int start = 0; start < left.length; start += PARTIAL_SUM_COUNT) {
            for (int lane = 0; lane < PARTIAL_SUM_COUNT; lane++) {
                sums[lane] += left[start + lane] * right[start + lane];
            }
        }
        return addPartialSums(sums);
    }

    static float addPartialSums(float[] sums) {
        float total = 0;
        for (int lane = 0; lane < PARTIAL_SUM_COUNT; lane += 4) {
            total += (sums[lane] + sums[lane + 1]) + (sums[lane + 2] + sums[lane + 3]);
        }
        return total;
    }

    @Override
    public void transformSegments(float[] values, int segmentLength) {
        for (int stride = segmentLength; stride < values.length; stride *= 2) {
            for (int start = 0; start < values.length; start += 2 * stride) {
                for (int index = start; index < start + stride; index++) {
                    float left = values[index];
                    float right = values[index + stride];
                    values[index] = left + right;
                    values[index + stride] = left - right;
                }
            }
        }
    }
}
