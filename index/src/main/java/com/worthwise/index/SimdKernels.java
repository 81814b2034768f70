package com.worthwise.index;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The kernels on the widest SIMD registers of the machine, up to 512 bits. */
final class SimdKernels implements Kernels {
    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.length() > GROUP_SIZE ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);

    /** For one sign code, whose word count is rarely a multiple of 8. */
    private static final VectorSpecies<Long> NARROW_LONGS = LONGS.length() > 4 ? LongVector.SPECIES_256 : LONGS;

    private static final VectorSpecies<Float> FLOATS =
            FloatVector.SPECIES_PREFERRED.length() >= 8 ? FloatVector.SPECIES_256 : FloatVector.SPECIES_128;

    @Override
    public long computeCodeDistance(byte[] code, int offset, long[] shifts, long[] queryWords) {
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
        return total.reduceLanes(ADD) + ScalarKernels.computeDistanceFrom(wordIndex, code, offset, shifts, queryWords);
    }

    @Override
    public void computeQueryDistances(long[] codes, int count, long[] query, long[] distances) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        for (int position = 0; position < count; position += LONGS.length()) {
            int start = Kernels.getWordOffset(position, wordCount);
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

    @Override
    public void computeHammingDistances(long[] codes, int count, long[] signCode, long[] distances) {
        for (int position = 0; position < count; position += LONGS.length()) {
            int start = Kernels.getWordOffset(position, signCode.length);
            LongVector sum = LongVector.zero(LONGS);
            for (int wordIndex = 0; wordIndex < signCode.length; wordIndex++) {
                LongVector words = LongVector.fromArray(LONGS, codes, start + wordIndex * GROUP_SIZE);
                sum = sum.add(words.lanewise(XOR, signCode[wordIndex]).lanewise(BIT_COUNT));
            }
            sum.intoArray(distances, position);
        }
    }

    @Override
    public void computeSelectedDistances(long[] codes, int[] positions, int count, long[] query, long[] distances) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        // Java has no prefetch. These loads overlap the cache misses of all codes, and their results are overwritten.
        for (int index = 0; index < count; index++) {
            int offset = positions[index] * wordCount;
            distances[index] = codes[offset] + codes[offset + wordCount / 2] + codes[offset + wordCount - 1];
        }
        for (int index = 0; index < count; index++) {
            int offset = positions[index] * wordCount;
            LongVector sum = LongVector.zero(NARROW_LONGS);
            int wordIndex = 0;
            for (; wordIndex < NARROW_LONGS.loopBound(wordCount); wordIndex += NARROW_LONGS.length()) {
                LongVector words = LongVector.fromArray(NARROW_LONGS, codes, offset + wordIndex);
                for (int plane = 0; plane < COARSE_PLANE_COUNT; plane++) {
                    sum = sum.add(LongVector.fromArray(NARROW_LONGS, query, plane * wordCount + wordIndex)
                            .lanewise(XOR, words)
                            .lanewise(BIT_COUNT)
                            .lanewise(LSHL, COARSE_PLANE_COUNT - 1L - plane));
                }
            }
            distances[index] =
                    sum.reduceLanes(ADD) + ScalarKernels.computeQueryDistance(codes, offset, 1, wordIndex, query);
        }
    }

    /** Without helper methods, because a vector that crosses a call that is not inlined becomes a heap object. */
    @Override
    public void findSliceMatches(BitSlices slices, SliceQuery query, int maxMismatchCount, long[] matches) {
        long[] words = slices.words();
        int wordsPerRow = slices.wordsPerRow();
        int[] rows = query.rows();
        long[] signs = query.signs();
        if (TOUCH) {
            long s = 0;
            for (int row : rows) {
                int o = row * wordsPerRow;
                for (int c = 0; c < wordsPerRow; c += 8) s += words[o + c];
                s += words[o + wordsPerRow - 1];
            }
            matches[0] = s;
        }
        for (int column = 0; column < wordsPerRow; column += LONGS.length()) {
            LongVector bit0 = LongVector.broadcast(LONGS, (maxMismatchCount >> 0 & 1) - 1L);
            LongVector bit1 = LongVector.broadcast(LONGS, (maxMismatchCount >> 1 & 1) - 1L);
            LongVector bit2 = LongVector.broadcast(LONGS, (maxMismatchCount >> 2 & 1) - 1L);
            LongVector bit3 = LongVector.broadcast(LONGS, (maxMismatchCount >> 3 & 1) - 1L);
            LongVector bit4 = LongVector.broadcast(LONGS, (maxMismatchCount >> 4 & 1) - 1L);
            LongVector bit5 = LongVector.broadcast(LONGS, (maxMismatchCount >> 5 & 1) - 1L);
            LongVector bit6 = LongVector.broadcast(LONGS, (maxMismatchCount >> 6 & 1) - 1L);
            LongVector bit7 = LongVector.broadcast(LONGS, (maxMismatchCount >> 7 & 1) - 1L);

            LongVector overflow = LongVector.zero(LONGS);
            for (int index = 0; index < rows.length; index += 4) {
                LongVector row0 = LongVector.fromArray(LONGS, words, rows[index] * wordsPerRow + column)
                        .lanewise(XOR, signs[index]);
                LongVector row1 = LongVector.fromArray(LONGS, words, rows[index + 1] * wordsPerRow + column)
                        .lanewise(XOR, signs[index + 1]);
                LongVector row2 = LongVector.fromArray(LONGS, words, rows[index + 2] * wordsPerRow + column)
                        .lanewise(XOR, signs[index + 2]);
                LongVector row3 = LongVector.fromArray(LONGS, words, rows[index + 3] * wordsPerRow + column)
                        .lanewise(XOR, signs[index + 3]);

                LongVector parity = row0.lanewise(XOR, row1);
                LongVector firstCarry = row0.bitwiseBlend(bit0, parity);
                bit0 = bit0.lanewise(XOR, parity);
                parity = row2.lanewise(XOR, row3);
                LongVector secondCarry = row2.bitwiseBlend(bit0, parity);
                bit0 = bit0.lanewise(XOR, parity);
                parity = firstCarry.lanewise(XOR, secondCarry);
                LongVector carry2 = firstCarry.bitwiseBlend(bit1, parity);
                bit1 = bit1.lanewise(XOR, parity);
                LongVector carry3 = bit2.and(carry2);
                bit2 = bit2.lanewise(XOR, carry2);
                LongVector carry4 = bit3.and(carry3);
                bit3 = bit3.lanewise(XOR, carry3);
                LongVector carry5 = bit4.and(carry4);
                bit4 = bit4.lanewise(XOR, carry4);
                LongVector carry6 = bit5.and(carry5);
                bit5 = bit5.lanewise(XOR, carry5);
                LongVector carry7 = bit6.and(carry6);
                bit6 = bit6.lanewise(XOR, carry6);
                LongVector carry8 = bit7.and(carry7);
                bit7 = bit7.lanewise(XOR, carry7);

                overflow = overflow.or(carry8);
            }
            overflow.lanewise(XOR, -1L).intoArray(matches, column);
        }
    }

    static final boolean TOUCH = Boolean.getBoolean("touch");

    @Override
    public void transformSegments(float[] values, int segmentLength) {
        for (int stride = segmentLength; stride < values.length; stride *= 2) {
            for (int start = 0; start < values.length; start += 2 * stride) {
                for (int index = start; index < start + stride; index += FLOATS.length()) {
                    FloatVector left = FloatVector.fromArray(FLOATS, values, index);
                    FloatVector right = FloatVector.fromArray(FLOATS, values, index + stride);
                    left.add(right).intoArray(values, index);
                    left.sub(right).intoArray(values, index + stride);
                }
            }
        }
    }
}
