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

    /** Returns the weighted distance of the code at {@code offset}, for its words from {@code firstWordIndex} on. */
    static int computeQueryDistance(long[] codes, int offset, int wordStride, int firstWordIndex, long[] query) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        int distance = 0;
        for (int wordIndex = firstWordIndex; wordIndex < wordCount; wordIndex++) {
            long word = codes[offset + wordIndex * wordStride];
            distance += 8 * Long.bitCount(word ^ query[wordIndex])
                    + 4 * Long.bitCount(word ^ query[wordCount + wordIndex])
                    + 2 * Long.bitCount(word ^ query[2 * wordCount + wordIndex])
                    + Long.bitCount(word ^ query[3 * wordCount + wordIndex]);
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
            distances[position] =
                    computeQueryDistance(codes, Kernels.getWordOffset(position, wordCount), GROUP_SIZE, 0, query);
        }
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
    public void computeSelectedDistances(long[] codes, int[] positions, int count, long[] query, long[] distances) {
        for (int index = 0; index < count; index++) {
            distances[index] =
                    computeQueryDistance(codes, positions[index] * (query.length / COARSE_PLANE_COUNT), 1, 0, query);
        }
    }

    /**
     * Counts in bit-sliced 8-bit counters that start at {@code 255 - maxMismatchCount}, so a position matches unless its
     * counter overflows. Carry-save adders reduce eight rows to one carry into the upper five bits.
     */
    @Override
    public void findSliceMatches(BitSlices slices, SliceQuery query, int maxMismatchCount, long[] matches) {
        long[] words = slices.words();
        int[] rows = query.rows();
        long[] counter = new long[Byte.SIZE];
        long[] carries = new long[Byte.SIZE];
        for (int column = 0; column < slices.wordsPerRow(); column++) {
            for (int bit = 0; bit < counter.length; bit++) {
                counter[bit] = (maxMismatchCount >> bit & 1) - 1L;
            }
            long overflow = 0;
            for (int start = 0; start < rows.length; start += carries.length) {
                for (int index = 0; index < carries.length; index++) {
                    carries[index] =
                            words[rows[start + index] * slices.wordsPerRow() + column] ^ query.signs()[start + index];
                }
                int bit = 0;
                for (int pairCount = carries.length / 2; pairCount > 0; pairCount /= 2, bit++) {
                    for (int pair = 0; pair < pairCount; pair++) {
                        long parity = carries[2 * pair] ^ carries[2 * pair + 1];
                        carries[pair] = (carries[2 * pair] & ~parity) | (counter[bit] & parity);
                        counter[bit] ^= parity;
                    }
                }
                long carry = carries[0];
                for (; bit < counter.length; bit++) {
                    counter[bit] ^= carry;
                    carry &= ~counter[bit];
                }
                overflow |= carry;
            }
            matches[column] = ~overflow;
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
