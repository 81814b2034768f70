package com.worthwise.index;

import java.util.Arrays;

/** Selects the few distinct entries of some lists that are nearest to a sign code by Hamming distance. Reusable. */
final class NearestCodes {
    private static final int WEIGHT_SCALE = 32;

    /** Each element is a distance above an entry ID, in ascending order. */
    private final long[] nearest;

    private long[] distances = {};
    private long[] baseDistances = {};
    private int size;

    NearestCodes(int capacity) {
        nearest = new long[capacity];
        clearEntries();
    }

    void clearEntries() {
        Arrays.fill(nearest, Long.MAX_VALUE);
        size = 0;
    }

    void scanList(CodeList list, long[] signCode) {
        distances = computeDistances(list, signCode, distances);
        selectNearest(list);
    }

    /** Selects by the distance to {@code signCode} minus {@code weight}, from -2 to 2, times that to {@code base}. */
    void scanListForResidual(CodeList list, long[] signCode, long[] base, float weight) {
        distances = computeDistances(list, signCode, distances);
        baseDistances = computeDistances(list, base, baseDistances);
        long scaledWeight = (long) (weight * WEIGHT_SCALE);
        // The offset keeps the results positive.
        long offset = 2L * WEIGHT_SCALE * Long.SIZE * base.length;
        for (int position = 0; position < list.getSize(); position++) {
            distances[position] = offset + distances[position] * WEIGHT_SCALE - scaledWeight * baseDistances[position];
        }
        selectNearest(list);
    }

    /** Returns {@code buffer}, or a larger array, with the distances. */
    private static long[] computeDistances(CodeList list, long[] signCode, long[] buffer) {
        int count = list.getSize();
        long[] result = buffer.length < count ? new long[Kernels.roundUpToGroup(2 * count)] : buffer;
        KernelSelection.getHammingKernels().computeHammingDistances(list.getCodes(), count, signCode, result);
        return result;
    }

    private void selectNearest(CodeList list) {
        int count = list.getSize();
        long limit = nearest[nearest.length - 1] >>> Integer.SIZE;
        for (int position = 0; position < count; position++) {
            if (distances[position] < limit) {
                insertElement(distances[position] << Integer.SIZE | list.getEntryId(position));
                limit = nearest[nearest.length - 1] >>> Integer.SIZE;
            }
        }
    }

    int getSize() {
        return size;
    }

    int getEntryId(int rank) {
        return (int) nearest[rank];
    }

    private void insertElement(long element) {
        for (long other : nearest) {
            if (other == element) {
                return;
            }
        }
        // Without branches, which would be mispredicted.
        long carried = element;
        for (int rank = 0; rank < nearest.length; rank++) {
            long difference = carried - nearest[rank];
            long decrease = difference & (difference >> (Long.SIZE - 1));
            nearest[rank] += decrease;
            carried -= decrease;
        }
        size = Math.min(size + 1, nearest.length);
    }
}
