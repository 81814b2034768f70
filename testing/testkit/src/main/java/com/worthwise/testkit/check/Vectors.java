package com.worthwise.testkit.check;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Arithmetic in float32, independent of the server's quantized codes. */
public final class Vectors {
    private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_PREFERRED;

    private Vectors() {}

    public static float computeDotProduct(float[] left, float[] right) {
        FloatVector sums = FloatVector.zero(SPECIES);
        int i = 0;
        for (; i < SPECIES.loopBound(left.length); i += SPECIES.length()) {
            sums = sums.add(FloatVector.fromArray(SPECIES, left, i).mul(FloatVector.fromArray(SPECIES, right, i)));
        }
        float sum = sums.reduceLanes(VectorOperators.ADD);
        for (; i < left.length; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
