package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VectorCodecTest {
    @ParameterizedTest
    @ValueSource(
            ints = {1, 2, 7, 16, 64, 65, 100, 128, 129, 320, 384, 512, 513, 768, 1000, 1536, 3008, 3072, 4096, 8192})
    void scoresAreWithinOneHundredthOfCosine(int dimensions) {
        VectorCodec codec = new VectorCodec(dimensions);
        TestVectors generator = new TestVectors(dimensions, dimensions);
        float[] constant = new float[dimensions];
        Arrays.fill(constant, 1);
        List<float[]> vectors = new ArrayList<>(List.of(TestVectors.normalizeVector(constant)));
        for (int index = 0; index < 12; index++) {
            float[] oneHot = new float[dimensions];
            oneHot[index * 37 % dimensions] = index % 2 == 0 ? 1 : -1;
            vectors.add(oneHot);
            vectors.add(generator.createIsotropic());
            vectors.add(generator.createTopical(0, 3));
            vectors.add(TestVectors.addVectors(oneHot, generator.createIsotropic(), 0.3f));
        }
        List<byte[]> codes = vectors.stream().map(codec::encodeVector).toList();
        for (float[] vector : vectors) {
            QueryVector query = codec.prepareQuery(vector);
            for (int index = 0; index < vectors.size(); index++) {
                assertThat(query.scoreCode(codes.get(index), 0, codec.getCodeBytes()))
                        .isCloseTo(TestVectors.computeInnerProduct(vector, vectors.get(index)), within(0.01f));
            }
        }
    }

    @Test
    void codesOfStoredDataKeepTheirMeaning() {
        float[] vector = new float[768];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (float) (index * index % 101 - 50);
        }
        byte[] code = new VectorCodec(768).encodeVector(vector);
        assertThat(code).hasSize(580);
        assertThat(Arrays.hashCode(code))
                .as("a change of this value is a change of the storage format")
                .isEqualTo(440970570);
    }

    @ParameterizedTest
    @CsvSource({"0, 580", "0.5, 580", "1.5, 776"})
    void topicalVectorsAreRefinedOnlyWithALargeCommonComponent(float commonWeight, int expectedCodeBytes) {
        AdaptiveEncoder encoder = new AdaptiveEncoder(new VectorCodec(768));
        TestVectors generator = new TestVectors(1, 768);
        float[] common = generator.createIsotropic();

        assertThat(Stream.generate(() -> TestVectors.addVectors(generator.createTopical(0, 100), common, commonWeight))
                        .limit(2000)
                        .map(vector -> encoder.encodeVector(vector).length)
                        .toList()
                        .subList(100, 2000))
                .containsOnly(expectedCodeBytes);
    }

    @Test
    void randomVectorsAreRefined() {
        VectorCodec codec = new VectorCodec(768);
        AdaptiveEncoder encoder = new AdaptiveEncoder(codec);

        assertThat(Stream.generate(new TestVectors(1, 768)::createIsotropic)
                        .limit(6000)
                        .map(vector -> encoder.encodeVector(vector).length)
                        .toList()
                        .subList(1100, 6000))
                .containsOnly(codec.getRefinedCodeBytes());
    }

    @Test
    void zeroVectorScoresZero() {
        VectorCodec codec = new VectorCodec(3);
        byte[] code = codec.encodeVector(new float[] {1, 2, 3});
        assertThat(codec.prepareQuery(new float[3]).scoreCode(code, 0, code.length))
                .isCloseTo(0, within(0f));
    }

    @Test
    void rejectsOtherDimensionCount() {
        assertThatThrownBy(() -> new VectorCodec(3).encodeVector(new float[4]))
                .hasMessage("vector has 4 dimensions: expected 3");
    }
}
