package com.worthwise.index;

/** A unit vector as {@code meanProjection} times a mean direction, plus an orthogonal {@code remainder} of {@code length}. */
record CenteredVector(float meanProjection, float[] remainder, float length) {
    /** The thread's next call overwrites the remainder of the result. */
    static CenteredVector centerVector(BitPlanes planes, float[] meanDirection) {
        float[] vector = planes.decodeUnitVector(
                EncodingBuffers.getBuffers(meanDirection.length).remainder());
        float projection = BitPlanes.computeInnerProduct(vector, meanDirection);
        for (int index = 0; index < vector.length; index++) {
            vector[index] -= projection * meanDirection[index];
        }
        return new CenteredVector(projection, vector, computeSine(projection));
    }

    /** The result is positive, so that it can be a divisor. */
    static float computeSine(float cosine) {
        return (float) Math.sqrt(Math.max(1e-6f, 1 - cosine * cosine));
    }
}
