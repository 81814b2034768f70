package com.worthwise.index;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Weighted Hamming distances on the widest SIMD registers of the machine, up to 512 bits. Results are exact. */
final class Kernels {
    /** The number of sign codes whose words are interleaved, so that one load reads one word of each. */
    static final int GROUP_SIZE = 8;

    /** The planes of a query that {@link #computeQueryDistances} takes. */
    static final int COARSE_PLANE_COUNT = 4;

    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.length() > GROUP_SIZE ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);

    private Kernels() {}

    /**
     * Returns the sum, over every pair of a code plane and a query plane, of their Hamming distance times both weights.
     *
     * @param shifts for each word of the code, the base-2 logarithm of its plane's weight
     * @param queryWords each query plane, most significant first, repeated to the length of {@code shifts}
     */
    static long computeCodeDistance(byte[] code, int offset, long[] shifts, long[] queryWords) {
        int wordCount = shifts.length;
        LongVector total = LongVector.zero(LONGS);
        int wordIndex = 0;
        for (; wordIndex < LONGS.loopBound(wordCount); wordIndex += LONGS.length()) {
            LongVector words = ByteVector.fromArray(BYTES, code, offset + wordIndex * Long.BYTES)
                    .reinterpretAsLongs();
            LongVector sum = LongVector.zero(LONGS);
            for (int queryIndex = wordIndex; queryIndex < queryWords.length; queryIndex += wordCount) {
                LongVector query = LongVector.fromArray(LONGS, queryWords, queryIndex);
                sum = sum.add(sum).add(words.lanewise(XOR, query).lanewise(BIT_COUNT));
            }
            total = total.add(sum.lanewise(LSHL, LongVector.fromArray(LONGS, shifts, wordIndex)));
        }
        long distance = total.reduceLanes(ADD);
        for (; wordIndex < wordCount; wordIndex++) {
            long word = (long) BitPlanes.LONG_VIEW.get(code, offset + wordIndex * Long.BYTES);
            long sum = 0;
            for (int queryIndex = wordIndex; queryIndex < queryWords.length; queryIndex += wordCount) {
                sum = 2 * sum + Long.bitCount(word ^ queryWords[queryIndex]);
            }
            distance += sum << shifts[wordIndex];
        }
        return distance;
    }

    /** Writes the weighted distance from the four planes of {@code query} to each of {@code count} interleaved codes. */
    static void computeQueryDistances(long[] codes, int count, long[] query, long[] distances) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        for (int position = 0; position < count; position += LONGS.length()) {
            int start = getWordOffset(position, wordCount);
            LongVector sum0 = LongVector.zero(LONGS);
            LongVector sum1 = sum0;
            LongVector sum2 = sum0;
            LongVector sum3 = sum0;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                LongVector words = LongVector.fromArray(LONGS, codes, start + wordIndex * GROUP_SIZE);
                sum0 = sum0.add(words.lanewise(XOR, query[wordIndex]).lanewise(BIT_COUNT));
                sum1 = sum1.add(
                        words.lanewise(XOR, query[wordCount + wordIndex]).lanewise(BIT_COUNT));
                sum2 = sum2.add(
                        words.lanewise(XOR, query[2 * wordCount + wordIndex]).lanewise(BIT_COUNT));
                sum3 = sum3.add(
                        words.lanewise(XOR, query[3 * wordCount + wordIndex]).lanewise(BIT_COUNT));
            }
            sum0.lanewise(LSHL, 3)
                    .add(sum1.lanewise(LSHL, 2))
                    .add(sum2.lanewise(LSHL, 1))
                    .add(sum3)
                    .intoArray(distances, position);
        }
    }

    /** Writes the Hamming distance from {@code signCode} to each of {@code count} interleaved codes. */
    static void computeHammingDistances(long[] codes, int count, long[] signCode, long[] distances) {
        for (int position = 0; position < count; position += LONGS.length()) {
            int start = getWordOffset(position, signCode.length);
            LongVector sum = LongVector.zero(LONGS);
            for (int wordIndex = 0; wordIndex < signCode.length; wordIndex++) {
                LongVector words = LongVector.fromArray(LONGS, codes, start + wordIndex * GROUP_SIZE);
                sum = sum.add(words.lanewise(XOR, signCode[wordIndex]).lanewise(BIT_COUNT));
            }
            sum.intoArray(distances, position);
        }
    }

    /** Returns the index of the first word of the code at {@code position}. Its words are GROUP_SIZE apart. */
    static int getWordOffset(int position, int wordCount) {
        return (position & -GROUP_SIZE) * wordCount + (position & (GROUP_SIZE - 1));
    }

    static int roundUpToGroup(int count) {
        return (count + GROUP_SIZE - 1) & -GROUP_SIZE;
    }
}
