package com.worthwise.testkit.workload;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights. Immutable. */
final class WeightedSampler {
    private final double[] cumulativeWeights;

    WeightedSampler(double[] weights) {
        cumulativeWeights = weights.clone();
        for (int i = 1; i < weights.length; i++) {
            cumulativeWeights[i] += cumulativeWeights[i - 1];
        }
    }

    WeightedSampler(List<Double> weights) {
        this(weights.stream().mapToDouble(Double::doubleValue).toArray());
    }

    /** Draws from 0 to {@code count} exclusive, by the continuous approximation of a Zipf distribution. */
    static int drawZipfIndex(RandomGenerator random, int count, double exponent) {
        double power = exponent == 1 ? 1e-6 : 1 - exponent;
        double low = Math.pow(0.5, power);
        double rank = Math.pow(low + random.nextDouble() * (Math.pow(count + 0.5, power) - low), 1 / power);
        return Math.clamp(Math.round(rank) - 1, 0, count - 1);
    }

    double getTotalWeight() {
        return cumulativeWeights.length == 0 ? 0 : cumulativeWeights[cumulativeWeights.length - 1];
    }

    /** The total weight must be positive. */
    int drawIndex(RandomGenerator random) {
        int position;
        do {
            position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
            // An exact match could be an index of weight 0.
        } while (position >= 0);
        return -position - 1;
    }
}
