package com.worthwise.index;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.B2I;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2B;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The kernels on the widest SIMD registers of the machine, up to 512 bits. */
final class SimdKernels implements Kernels {
    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.length() > GROUP_SIZE ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);

    private static final VectorSpecies<Float> FLOATS =
            FloatVector.SPECIES_PREFERRED.length() >= 8 ? FloatVector.SPECIES_256 : FloatVector.SPECIES_128;

    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    /** The narrowest vector of bytes has 8 lanes, so narrower registers cannot convert it. */
    private static final boolean CONVERTS_BYTES = FLOATS.length() == ByteVector.SPECIES_64.length();

    private static final ScalarKernels SCALAR = new ScalarKernels();

    /** Returns false if the JVM has no SIMD population count, which needs AVX2 on x86, and so would emulate it. */
    static boolean isSupported() {
        return LONGS.vectorBitSize() >= (System.getProperty("os.arch", "").equals("aarch64") ? 128 : 256);
    }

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

    /** Reads both halves of the list at once, since two streams get more memory bandwidth. They may overlap by a step. */
    @Override
    public void computeQueryDistances(long[] codes, int count, long[] query, long[] distances) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        int halfCount = Math.ceilDiv(count, LONGS.length()) / 2 * LONGS.length();
        for (int position = 0; position < count - halfCount; position += LONGS.length()) {
            int lowStart = Kernels.getWordOffset(position, wordCount);
            int highStart = Kernels.getWordOffset(position + halfCount, wordCount);
            LongVector zero = LongVector.zero(LONGS);
            LongVector lowSum0 = zero;
            LongVector lowSum1 = zero;
            LongVector lowSum2 = zero;
            LongVector lowSum3 = zero;
            LongVector highSum0 = zero;
            LongVector highSum1 = zero;
            LongVector highSum2 = zero;
            LongVector highSum3 = zero;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                LongVector low = LongVector.fromArray(LONGS, codes, lowStart + wordIndex * GROUP_SIZE);
                LongVector high = LongVector.fromArray(LONGS, codes, highStart + wordIndex * GROUP_SIZE);
                LongVector plane0 = LongVector.broadcast(LONGS, query[wordIndex]);
                lowSum0 = lowSum0.add(low.lanewise(XOR, plane0).lanewise(BIT_COUNT));
                highSum0 = highSum0.add(high.lanewise(XOR, plane0).lanewise(BIT_COUNT));
                LongVector plane1 = LongVector.broadcast(LONGS, query[wordCount + wordIndex]);
                lowSum1 = lowSum1.add(low.lanewise(XOR, plane1).lanewise(BIT_COUNT));
                highSum1 = highSum1.add(high.lanewise(XOR, plane1).lanewise(BIT_COUNT));
                LongVector plane2 = LongVector.broadcast(LONGS, query[2 * wordCount + wordIndex]);
                lowSum2 = lowSum2.add(low.lanewise(XOR, plane2).lanewise(BIT_COUNT));
                highSum2 = highSum2.add(high.lanewise(XOR, plane2).lanewise(BIT_COUNT));
                LongVector plane3 = LongVector.broadcast(LONGS, query[3 * wordCount + wordIndex]);
                lowSum3 = lowSum3.add(low.lanewise(XOR, plane3).lanewise(BIT_COUNT));
                highSum3 = highSum3.add(high.lanewise(XOR, plane3).lanewise(BIT_COUNT));
            }
            lowSum0.lanewise(LSHL, 3)
                    .add(lowSum1.lanewise(LSHL, 2))
                    .add(lowSum2.lanewise(LSHL, 1))
                    .add(lowSum3)
                    .intoArray(distances, position);
            highSum0.lanewise(LSHL, 3)
                    .add(highSum1.lanewise(LSHL, 2))
                    .add(highSum2.lanewise(LSHL, 1))
                    .add(highSum3)
                    .intoArray(distances, position + halfCount);
        }
    }

    @Override
    public void estimatePostings(PostingBatch batch, PostingQuery query) {
        // Several methods, because one would exceed the compiler's inlining limit and allocate its vectors.
        int wordCount = query.words.length / COARSE_PLANE_COUNT;
        Arrays.fill(batch.estimates, 0, batch.groupCount * GROUP_SIZE, 0);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            addWordDistances(batch, query.words, wordIndex);
        }
        weighDistances(batch, query);
    }

    private static LongVector readWords(long address) {
        return LongVector.fromMemorySegment(LONGS, NativeMemory.ALL, address, ByteOrder.nativeOrder());
    }

    /** One word of every group in each pass keeps the query in registers. */
    private static void addWordDistances(PostingBatch batch, long[] query, int wordIndex) {
        int wordCount = query.length / COARSE_PLANE_COUNT;
        LongVector plane0 = LongVector.broadcast(LONGS, query[wordIndex]);
        LongVector plane1 = LongVector.broadcast(LONGS, query[wordCount + wordIndex]);
        LongVector plane2 = LongVector.broadcast(LONGS, query[2 * wordCount + wordIndex]);
        LongVector plane3 = LongVector.broadcast(LONGS, query[3 * wordCount + wordIndex]);
        long[] addresses = batch.addresses;
        long[] distances = batch.estimates;
        for (int lane = 0; lane < GROUP_SIZE; lane += LONGS.length()) {
            long offset = wordIndex * CodeList.WORD_STRIDE + (long) lane * Long.BYTES;
            for (int group = 0, groupCount = batch.groupCount; group < groupCount; group++) {
                LongVector words = readWords(addresses[group] + offset);
                LongVector sum = words.lanewise(XOR, plane0).lanewise(BIT_COUNT);
                sum = sum.add(sum).add(words.lanewise(XOR, plane1).lanewise(BIT_COUNT));
                sum = sum.add(sum).add(words.lanewise(XOR, plane2).lanewise(BIT_COUNT));
                sum = sum.add(sum).add(words.lanewise(XOR, plane3).lanewise(BIT_COUNT));
                sum.add(LongVector.fromArray(LONGS, distances, group * GROUP_SIZE + lane))
                        .intoArray(distances, group * GROUP_SIZE + lane);
            }
        }
    }

    /** Replaces each distance in the estimates of {@code batch} by its estimate. */
    private static void weighDistances(PostingBatch batch, PostingQuery query) {
        long weightOffset = query.words.length / COARSE_PLANE_COUNT * CodeList.WORD_STRIDE;
        LongVector distanceFactor = LongVector.broadcast(LONGS, query.distanceFactor);
        LongVector signOffset = LongVector.broadcast(LONGS, query.signOffset);
        LongVector meanFactor = LongVector.broadcast(LONGS, query.meanFactor);
        LongVector marginFactor = LongVector.broadcast(LONGS, -query.marginFactor);
        LongVector minBound = LongVector.broadcast(LONGS, query.minBound);
        LongVector minEstimate = LongVector.broadcast(LONGS, query.minEstimate);
        long[] values = batch.estimates;
        Arrays.fill(batch.matches, 0);
        for (int position = 0, count = batch.groupCount * GROUP_SIZE; position < count; position += LONGS.length()) {
            int group = position / GROUP_SIZE;
            LongVector weights = readWords(
                    batch.addresses[group] + weightOffset + (long) (position & (GROUP_SIZE - 1)) * Long.BYTES);
            LongVector signWeights = weights.lanewise(LSHL, 16).lanewise(ASHR, 48);
            LongVector estimates = LongVector.fromArray(LONGS, values, position)
                    .mul(distanceFactor)
                    .add(signOffset)
                    .mul(signWeights)
                    .add(weights.lanewise(LSHL, 32).lanewise(ASHR, 48).mul(batch.centroidFactors[group]))
                    .add(weights.lanewise(LSHL, 48).lanewise(ASHR, 48).mul(meanFactor));
            estimates.intoArray(values, position);
            LongVector thresholds = signWeights.mul(marginFactor).add(minBound).min(minEstimate);
            batch.matches[position >> 6] |= estimates.compare(GE, thresholds).toLong() << position;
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
    public void quantizeValues(
            float[] values, float stepsPerUnit, int rangeBits, int planeCount, byte[] levels, long[] sums) {
        if (!CONVERTS_BYTES) {
            SCALAR.quantizeValues(values, stepsPerUnit, rangeBits, planeCount, levels, sums);
            return;
        }
        int halfRange = 1 << (rangeBits - 1);
        int maxLevel = (1 << planeCount) - 1;
        long squaredNorm = 0;
        long innerProduct = 0;
        for (int start = 0; start < values.length; start += Long.SIZE) {
            IntVector partialNorm = IntVector.zero(INTS);
            IntVector partialProduct = partialNorm;
            for (int index = start; index < start + Long.SIZE; index += INTS.length()) {
                IntVector steps = (IntVector) FloatVector.fromArray(FLOATS, values, index)
                        .mul(stepsPerUnit)
                        .add((float) halfRange)
                        .convert(F2I, 0);
                IntVector level =
                        steps.lanewise(ASHR, rangeBits - planeCount).max(0).min(maxLevel);
                IntVector number = steps.add(steps).add(1 - 2 * halfRange);
                ((ByteVector) level.convertShape(I2B, ByteVector.SPECIES_64, 0)).intoArray(levels, index);
                partialNorm = partialNorm.add(number.mul(number));
                partialProduct = partialProduct.add(number.mul(level.add(level).add(-maxLevel)));
            }
            squaredNorm += partialNorm.reduceLanes(ADD);
            innerProduct += partialProduct.reduceLanes(ADD);
        }
        sums[0] = squaredNorm;
        sums[1] = innerProduct;
    }

    @Override
    public int convertLevels(byte[] levels, int planeCount, float[] values) {
        if (!CONVERTS_BYTES) {
            return SCALAR.convertLevels(levels, planeCount, values);
        }
        IntVector squaredNorm = IntVector.zero(INTS);
        for (int index = 0; index < values.length; index += INTS.length()) {
            IntVector level = ((IntVector) ByteVector.fromArray(ByteVector.SPECIES_64, levels, index)
                            .convertShape(B2I, INTS, 0))
                    .and(0xFF);
            IntVector value = level.add(level).add(1 - (1 << planeCount));
            squaredNorm = squaredNorm.add(value.mul(value));
            ((FloatVector) value.convert(I2F, 0)).intoArray(values, index);
        }
        return squaredNorm.reduceLanes(ADD);
    }

    @Override
    public float computeInnerProduct(float[] left, float[] right) {
        float[] sums = new float[PARTIAL_SUM_COUNT];
        for (int lane = 0; lane < PARTIAL_SUM_COUNT; lane += FLOATS.length()) {
            FloatVector sum = FloatVector.zero(FLOATS);
            for (int index = lane; index < left.length; index += PARTIAL_SUM_COUNT) {
                sum = sum.add(
                        FloatVector.fromArray(FLOATS, left, index).mul(FloatVector.fromArray(FLOATS, right, index)));
            }
            sum.intoArray(sums, lane);
        }
        return ScalarKernels.addPartialSums(sums);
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
