package com.worthwise.index;

/** A direction in {@link Kernels#COARSE_PLANE_COUNT} planes. It estimates the cosine to the vector of a sign code. */
final class CoarseQuery implements SignEstimator {
    private final BitPlanes planes;
    private final long maxProduct;
    private final float signScale;
    private final float standardError;

    CoarseQuery(BitPlanes direction) {
        planes = direction.truncatePlanes(Kernels.COARSE_PLANE_COUNT);
        int dimensions = planes.getWordsPerPlane() * Long.SIZE;
        maxProduct = planes.getMaxInnerProduct(1);
        // After the rotation, the inner product of a unit vector with its own signs is close to sqrt(2 * d / pi).
        signScale = planes.scale() / (float) Math.sqrt(2 * dimensions / Math.PI);
        standardError = (float) Math.sqrt((Math.PI / 2 - 1) / dimensions);
    }

    BitPlanes getPlanes() {
        return planes;
    }

    @Override
    public void computeDistances(CodeList list, long[] distances) {
        KernelSelection.getQueryKernels()
                .computeQueryDistances(list.getCodes(), list.getSize(), planes.words(), distances);
    }

    @Override
    public float estimateScore(long distance) {
        return (float) (maxProduct - 2 * distance) * signScale;
    }

    @Override
    public float getStandardError() {
        return standardError;
    }

    @Override
    public int convertToDistance(float scoreDifference) {
        return signScale == 0 ? 0 : (int) (scoreDifference / (2 * signScale));
    }
}
