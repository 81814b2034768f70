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
