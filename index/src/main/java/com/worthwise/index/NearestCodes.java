package com.worthwise.index;

import java.util.Arrays;

/** Selects the few distinct entries of some lists that are nearest to a sign code by Hamming distance. Reusable. */
final class NearestCodes {
    /** Each element is a distance above an entry ID, in ascending order. */
    private final long[] nearest;

    private long[] distances = {};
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
        int count = list.getSize();
        if (distances.length < count) {
            distances = new long[Kernels.roundUpToGroup(2 * count)];
        }
        KernelSelection.getHammingKernels().computeHammingDistances(list.getCodes(), count, signCode, distances);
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
