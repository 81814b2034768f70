package com.worthwise.index;

/** A direction in {@link Kernels#COARSE_PLANE_COUNT} planes. It estimates the cosine to the vector of a sign code. */
final class CoarseQuery implements SignEstimator {
    private final BitPlanes planes;
    private final long maxProduct;
    private final float signScale;
    private final float standardError;

    CoarseQuery(float[] rotated) {
        planes = BitPlanes.quantizeVector(rotated, Kernels.COARSE_PLANE_COUNT);
        maxProduct = planes.getMaxInnerProduct(1);
        // After the rotation, the inner product of a unit vector with its own signs is close to sqrt(2 * d / pi).
        signScale = planes.scale() / (float) Math.sqrt(2 * rotated.length / Math.PI);
        standardError = (float) Math.sqrt((Math.PI / 2 - 1) / rotated.length);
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
