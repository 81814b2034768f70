package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {100, 768, 3072})
    void estimatesOfPackedCodesHaveTheStatedError(int dimensions) {
        VectorCodec codec = new VectorCodec(dimensions);
        TestVectors generator = new TestVectors(dimensions, dimensions);
        float[] queryValues = generator.createIsotropic();
        QueryVector query = codec.prepareQuery(queryValues);
        PlaneEstimator estimator = new PlaneEstimator(query);
        int sampleCount = 400;
        double errorSum = 0;
        double squaredErrorSum = 0;

        for (int sample = 0; sample < sampleCount; sample++) {
            float[] vector = generator.createIsotropic();
            for (int index = 0; index < dimensions; index++) {
                vector[index] += queryValues[index] * sample / sampleCount;
            }
            byte[] code = codec.encodeVector(vector);
            byte[] packed = new byte[2 * code.length];
            new CodePacker(codec).packCode(code, 0, true, packed);
            MemorySegment record = MemorySegment.ofArray(packed);
            double error = estimator.estimateFromPackedCode(estimator.computeDistance(record, 0), record, 0)
                    - query.scoreCode(code, 0, code.length);
            errorSum += error;
            squaredErrorSum += error * error;
        }

        double standardError = estimator.getStandardError(2, 0);
        assertThat(Math.abs(errorSum / sampleCount)).isLessThan(0.5 * standardError);
        assertThat(Math.sqrt(squaredErrorSum / sampleCount)).isLessThan(1.2 * standardError);
    }
}
