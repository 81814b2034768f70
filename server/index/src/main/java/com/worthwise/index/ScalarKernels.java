package com.worthwise.index;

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
    public long estimatePostings(long[] groups, int groupCount, PostingQuery query, long[] estimates) {
        long[] planes = query.words;
        int wordCount = planes.length / COARSE_PLANE_COUNT;
        long matches = 0;
        for (int position = 0; position < groupCount * GROUP_SIZE; position++) {
            int start = Kernels.getWordOffset(position, wordCount + 1);
            int distance = 0;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                distance += computeWordDistance(groups[start + wordIndex * GROUP_SIZE], planes, wordIndex, wordCount);
            }
            long weights = groups[start + wordCount * GROUP_SIZE];
            long signWeight = Posting.getSignWeight(weights);
            long estimate = Posting.getMeanWeight(weights) * query.meanFactor
                    + Posting.getCentroidWeight(weights) * query.centroidFactor
                    + signWeight * (query.signOffset + distance * query.distanceFactor);
            estimates[position] = estimate;
            if (estimate >= query.minEstimate || estimate + signWeight * query.marginFactor >= query.minBound) {
                matches |= 1L << position;
            }
        }
        return matches;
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
