package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KernelsTest {
    private final List<Kernels> implementations = List.of(new ScalarKernels(), new SimdKernels());
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 6, 12, 13, 24, 48})
    void codeDistanceEqualsScalarComputation(int wordCount) {
        for (int planeCount = 1; planeCount <= 8; planeCount++) {
            int offset = random.nextInt(20);
            byte[] code = new byte[offset + planeCount * wordCount * Long.BYTES];
            random.nextBytes(code);
            long[] shifts = random.longs((long) planeCount * wordCount, 0, 8).toArray();
            long[] query = random.longs(8L * shifts.length).toArray();
            ByteBuffer words = ByteBuffer.wrap(code).order(ByteOrder.LITTLE_ENDIAN);
            long expected = 0;
            for (int index = 0; index < query.length; index++) {
                int wordIndex = index % shifts.length;
                long distance = Long.bitCount(words.getLong(offset + wordIndex * Long.BYTES) ^ query[index]);
                expected += distance << (shifts[wordIndex] + 7 - index / shifts.length);
            }
            for (Kernels kernels : implementations) {
                assertThat(kernels.computeCodeDistance(code, offset, shifts, query))
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12, 48})
    void listDistancesEqualScalarComputation(int wordCount) {
        implementations.forEach(kernels -> checkListDistances(kernels, wordCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 192, 768, 1024})
    void transformsAreIdentical(int dimensions) {
        float[] expected = new TestVectors(1, dimensions).createIsotropic();
        float[] actual = expected.clone();
        new ScalarKernels().transformSegments(expected, Rotation.computeSegmentLength(dimensions));
        new SimdKernels().transformSegments(actual, Rotation.computeSegmentLength(dimensions));
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void selectionDoesNotChangeResults() {
        VectorCodec codec = new VectorCodec(768);
        float[] vector = new TestVectors(1, 768).createIsotropic();
        byte[] code = codec.encodeVector(vector);
        float score = codec.prepareQuery(vector).scoreCode(code, 0, code.length);
        // The clock runs 50 times too fast, which limits the selection to a few seconds.
        KernelSelection.selectKernels(codec, () -> 50 * System.nanoTime(), Thread::onSpinWait);
        assertThat(codec.encodeVector(vector)).isEqualTo(code);
        assertThat(codec.prepareQuery(vector).scoreCode(code, 0, code.length)).isCloseTo(score, within(0f));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12, 48})
    void postingEstimatesAreIdentical(int wordCount) {
        PostingQuery query = new PostingQuery(random.longs(4L * wordCount).toArray());
        query.meanFactor = random.nextInt();
        query.signOffset = random.nextInt();
        query.distanceFactor = random.nextInt(1 << 16);
        query.marginFactor = random.nextInt();
        query.minEstimate = 1L << 44;
        long[] words = random.longs(64L * (wordCount + 1)).toArray();
        MemorySegment memory =
                NativeMemory.allocateBytes((long) words.length * Long.BYTES).copyFrom(MemorySegment.ofArray(words));
        PostingBatch expected = new PostingBatch();
        PostingBatch actual = new PostingBatch();
        for (int group = 0; group < PostingBatch.MAX_GROUP_COUNT; group++) {
            long address = memory.address() + random.nextLong(8) * (wordCount + 1) * CodeList.WORD_STRIDE;
            long centroidFactor = random.nextInt();
            for (PostingBatch batch : List.of(expected, actual)) {
                batch.addresses[group] = address;
                batch.centroidFactors[group] = centroidFactor;
                batch.groupCount++;
            }
            new ScalarKernels().estimatePostings(expected, query);
            new SimdKernels().estimatePostings(actual, query);
            assertThat(actual.estimates).isEqualTo(expected.estimates);
            assertThat(actual.matches).isEqualTo(expected.matches);
        }
        NativeMemory.freeBytes(memory);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 192, 768, 8192})
    void levelsAndInnerProductsAreIdentical(int dimensions) {
        float[] vector = new TestVectors(1, dimensions).createIsotropic();
        // The largest coordinates are clipped.
        float stepsPerUnit = 60 * (float) Math.sqrt(dimensions);
        for (int planeCount = 1; planeCount <= 8; planeCount++) {
            List<Object[]> results = new ArrayList<>();
            for (Kernels kernels : implementations) {
                byte[] levels = new byte[dimensions];
                long[] sums = new long[2];
                float[] decoded = new float[dimensions];
                kernels.quantizeValues(vector, stepsPerUnit, 8, planeCount, levels, sums);
                int squaredNorm = kernels.convertLevels(levels, planeCount, decoded);
                float product = kernels.computeInnerProduct(vector, decoded);
                assertThat(product / Math.sqrt(squaredNorm)).isBetween(planeCount < 3 ? 0.7 : 0.95, 1.0);
                results.add(new Object[] {levels, sums, decoded, squaredNorm, product});
            }
            assertThat(results.getLast()).isEqualTo(results.getFirst());
        }
    }

    private void checkListDistances(Kernels kernels, int wordCount) {
        long[] interleaved = new long[48 * wordCount];
        List<long[]> codes = new ArrayList<>();
        for (int size = 1; size <= 41; size++) {
            codes.add(random.longs(wordCount).toArray());
            for (int index = 0; index < wordCount; index++) {
                interleaved[Kernels.getWordOffset(size - 1, wordCount) + index * Kernels.GROUP_SIZE] =
                        codes.getLast()[index];
            }
            long[] query = random.longs(4L * wordCount).toArray();
            long[] weighted = new long[Kernels.roundUpToGroup(size)];
            long[] hamming = new long[weighted.length];
            kernels.computeQueryDistances(interleaved, size, query, weighted);
            kernels.computeHammingDistances(interleaved, size, Arrays.copyOf(query, wordCount), hamming);
            for (int position = 0; position < size; position++) {
                long[] byPlane = new long[4];
                for (int index = 0; index < query.length; index++) {
                    byPlane[index / wordCount] += Long.bitCount(codes.get(position)[index % wordCount] ^ query[index]);
                }
                assertThat(hamming[position]).isEqualTo(byPlane[0]);
                assertThat(weighted[position]).isEqualTo(8 * byPlane[0] + 4 * byPlane[1] + 2 * byPlane[2] + byPlane[3]);
            }
        }
    }
}
