package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded vectors, with and without cluster structure. */
final class TestVectors {
    private static final int TOPIC_COUNT = 150;

    private final SplittableRandom random;
    private final int dimensions;
    private final List<float[]> topics = new ArrayList<>();

    TestVectors(long seed, int dimensions) {
        random = new SplittableRandom(seed);
        this.dimensions = dimensions;
        for (int index = 0; index < TOPIC_COUNT; index++) {
            topics.add(createIsotropic());
        }
    }

    float[] createIsotropic() {
        float[] vector = new float[dimensions];
        for (int index = 0; index < dimensions; index++) {
            vector[index] = (float) random.nextGaussian();
        }
        return normalizeVector(vector);
    }

    /** Returns a mixture of a main topic, a second topic and noise, whose topics lie in [first, first + count). */
    float[] createTopical(int firstTopic, int topicCount) {
        float[] main = topics.get((firstTopic + random.nextInt(topicCount)) % TOPIC_COUNT);
        float[] second = topics.get((firstTopic + random.nextInt(topicCount)) % TOPIC_COUNT);
        return addVectors(addVectors(main, second, 0.5f), createIsotropic(), 0.7f);
    }

    static float[] addVectors(float[] left, float[] right, float rightWeight) {
        float[] sum = new float[left.length];
        for (int index = 0; index < sum.length; index++) {
            sum[index] = left[index] + rightWeight * right[index];
        }
        return normalizeVector(sum);
    }

    static float computeInnerProduct(float[] left, float[] right) {
        float sum = 0;
        for (int index = 0; index < left.length; index++) {
            sum += left[index] * right[index];
        }
        return sum;
    }

    static float[] normalizeVector(float[] vector) {
        float norm = (float) Math.sqrt(computeInnerProduct(vector, vector));
        for (int index = 0; index < vector.length; index++) {
            vector[index] /= norm;
        }
        return vector;
    }
}
