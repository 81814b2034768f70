package com.worthwise.index;

/** A direction in {@link Kernels#COARSE_PLANE_COUNT} planes. It estimates the cosine to the vector of a sign code. */
final class CoarseQuery {
    private final BitPlanes planes;
    private final long maxProduct;
    private final float signScale;

    CoarseQuery(BitPlanes direction) {
        planes = direction.truncatePlanes(Kernels.COARSE_PLANE_COUNT);
        int dimensions = planes.getWordsPerPlane() * Long.SIZE;
        maxProduct = planes.getMaxInnerProduct(1);
        // After the rotation, the inner product of a unit vector with its own signs is close to sqrt(2 * d / pi).
        signScale = planes.scale() / (float) Math.sqrt(2 * dimensions / Math.PI);
    }

    BitPlanes getPlanes() {
        return planes;
    }

    float estimateScore(long distance) {
        return (float) (maxProduct - 2 * distance) * signScale;
    }
}
