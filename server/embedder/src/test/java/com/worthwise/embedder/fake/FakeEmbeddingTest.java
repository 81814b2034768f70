package com.worthwise.embedder.fake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FakeEmbeddingTest {
    @ParameterizedTest
    @ValueSource(strings = {"a", "the of", " ", "?!", "😀", "日", "\u0000", "été", "42"})
    void givesEveryTextAUnitVector(String text) {
        assertThat(computeSimilarity(text, text)).isCloseTo(1, within(1e-5));
    }

    @Test
    void givesRandomBytesAUnitVectorAtAnyDimensionCount() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 2000; i++) {
            byte[] text = new byte[random.nextInt(1, 40)];
            random.nextBytes(text);
            float[] vector = FakeEmbedding.embedText(text, 0, text.length, random.nextInt(1, 130));
            assertThat(computeDotProduct(vector, vector)).isCloseTo(1, within(1e-5));
        }
    }

    @Test
    void similarityIsTheShareOfCommonTokens() {
        assertThat(computeSimilarity("quarterly budget review", "quarterly budget plan"))
                .isCloseTo(2.0 / 3, within(0.1));
        assertThat(computeSimilarity("quarterly budget", "holiday calendar")).isCloseTo(0, within(0.15));
        assertThat(computeSimilarity("東京都庁", "東京都民")).isCloseTo(2.0 / 3, within(0.1));
    }

    @Test
    void ignoresCaseStopWordsAndPunctuationOnBothTokenizerPaths() {
        float[] expected = FakeEmbedding.embedText("budget q3 api", 768);
        assertThat(FakeEmbedding.embedText("The BUDGET of Q3, and an API.", 768))
                .isEqualTo(expected);
        assertThat(FakeEmbedding.embedText("— The BUDGET of Q3, and an API…", 768))
                .isEqualTo(expected);
        assertThat(FakeEmbedding.embedText("CAFÉ", 768)).isEqualTo(FakeEmbedding.embedText("café", 768));
    }

    @Test
    void sumsMoreTokensThanAByteCounterHolds() {
        assertThat(computeSimilarity("budget ".repeat(1000), "budget")).isCloseTo(1, within(1e-5));
    }

    private static double computeSimilarity(String left, String right) {
        return computeDotProduct(FakeEmbedding.embedText(left, 768), FakeEmbedding.embedText(right, 768));
    }

    private static double computeDotProduct(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
