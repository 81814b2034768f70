package com.worthwise.vector.extent;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/** Lists the indexes of some distances in batches. Each has larger distances than the one before, and ascending indexes. */
final class DistanceOrder {
    /** A distance that is never listed. The caller can write it to the array at any time. */
    static final int EXCLUDED = -1;

    private static final int BUCKET_BITS = 8;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;

    private final int[] distances;
    private final int count;
    private final int minDistance;
    private final int shift;
    /** The last element counts the excluded distances. */
    private final int[] bucketSizes = new int[BUCKET_COUNT + 1];

    private int nextBucket;

    /** Lists the first {@code count} of {@code distances}. */
    DistanceOrder(int[] distances, int count) {
        this.distances = distances;
        this.count = count;
        int min = Integer.MAX_VALUE;
        int max = 0;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, distances[index] & Integer.MAX_VALUE);
            max = Math.max(max, distances[index]);
        }
        minDistance = Math.min(min, max);
        shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(max - minDistance) - BUCKET_BITS);
        for (int index = 0; index < count; index++) {
            bucketSizes[Math.min(((distances[index] & Integer.MAX_VALUE) - minDistance) >> shift, BUCKET_COUNT)]++;
        }
    }

    /**
     * Replaces {@code indexes} by the next batch, which ends after about {@code batchSize} indexes or where the distances fail the
     * monotonic {@code isPromising}. Returns false if no promising distance was left.
     */
    boolean takeBatch(long batchSize, IntPredicate isPromising, IntArrayList indexes) {
        int startDistance = getDistance(nextBucket);
        int takenCount = 0;
        while (nextBucket < BUCKET_COUNT && takenCount < batchSize && isPromising.test(getDistance(nextBucket))) {
            takenCount += bucketSizes[nextBucket++];
        }
        if (takenCount == 0) {
            return false;
        }
        indexes.size(takenCount);
        indexes.size(selectIndexes(startDistance, getDistance(nextBucket) - startDistance, indexes.elements()));
        return true;
    }

    private int selectIndexes(int startDistance, int width, int[] indexes) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            if (Integer.compareUnsigned(distances[index] - startDistance, width) < 0) {
                indexes[selectedCount++] = index;
            }
        }
        return selectedCount;
    }

    private int getDistance(int bucket) {
        return minDistance + (bucket << shift);
    }
}
