package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaneEstimatorTest {
    private static final int CODE_OFFSET = 19;

    @ParameterizedTest
    @CsvSource({"768, 0", "768, 1", "768, 32", "768, 77", "7, 33", "100, 9", "3072, 40", "8192, 40"})
    void batchedDistancesOfArraysEqualSingleDistances(int dimensions, int vectorCount) {
        VectorCodec codec = new VectorCodec(dimensions);
        TestVectors generator = new TestVectors(dimensions, dimensions);
        List<byte[]> records = Stream.generate(() -> ByteBuffer.allocate(CODE_OFFSET + codec.getCodeBytes())
                        .put(CODE_OFFSET, codec.encodeVector(generator.createIsotropic()))
                        .array())
                .limit(vectorCount)
                .toList();
        PlaneEstimator estimator = new PlaneEstimator(codec.prepareQuery(generator.createIsotropic()));
        int[] expectedDistances = records.stream()
                .mapToInt(record -> estimator.computeDistance(MemorySegment.ofArray(record), CODE_OFFSET))
                .toArray();

        int[] distances = new int[vectorCount];
        estimator.computeSignDistances(records::get, _ -> CODE_OFFSET, distances, 0, distances.length);

        assertThat(distances).isEqualTo(expectedDistances);
    }
}
