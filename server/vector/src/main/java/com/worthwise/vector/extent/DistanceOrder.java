package com.worthwise.vector.extent;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lists the indexes of some distances in nearly ascending order, and sorts only as many as are taken. */
final class DistanceOrder {
    private static final int BUCKET_BITS = 8;
    private static final int GROWTH_FACTOR = 6;

    private final int @Nullable [] selectedIndexes;
    private final int[] distances;
    private final int minDistance;
    private final int shift;
    private final int[] bucketSizes = new int[1 << BUCKET_BITS];
    private int[] sortedIndexes = {};
    private int position;
    private int nextBucket;
    private int remainingCount;
    private long batchSize;

    /** Lists {@code selectedIndexes}, or all indexes if that is null. It sorts about {@code expectedCount} at first. */
    DistanceOrder(int[] allDistances, int @Nullable [] selectedIndexes, long expectedCount) {
        this.selectedIndexes = selectedIndexes;
        distances = selectedIndexes == null
                ? allDistances
                : Arrays.stream(selectedIndexes)
                        .map(index -> allDistances[index])
                        .toArray();
        remainingCount = distances.length;
        batchSize = expectedCount;
        int min = Integer.MAX_VALUE;
        int max = 0;
        for (int distance : distances) {
            min = Math.min(min, distance);
            max = Math.max(max, distance);
        }
        minDistance = min;
        shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(max - min) - BUCKET_BITS);
        for (int distance : distances) {
            bucketSizes[(distance - min) >> shift]++;
        }
    }

    boolean hasNext() {
        return remainingCount > 0;
    }

    /** Returns the index that {@link #skipIndex} removes. There must be one. */
    int peekIndex() {
        return selectedIndexes == null ? peekPosition() : selectedIndexes[peekPosition()];
    }

    /** Returns the same as an index of {@link #distances}. */
    private int peekPosition() {
        if (position == sortedIndexes.length) {
            sortNextBuckets();
        }
        return sortedIndexes[position];
    }

    /** Returns a lower bound on the remaining distances. There must be one. */
    int peekMinDistance() {
        return minDistance + ((distances[peekPosition()] - minDistance) >> shift << shift);
    }

    void skipIndex() {
        position++;
        remainingCount--;
    }

    private void sortNextBuckets() {
        int firstBucket = nextBucket;
        int count = 0;
        for (; nextBucket < bucketSizes.length && count < batchSize; nextBucket++) {
            // From here on, the element is the bucket's next position.
            int size = bucketSizes[nextBucket];
            bucketSizes[nextBucket] = count;
            count += size;
        }
        sortedIndexes = new int[count];
        for (int index = 0, endBucket = nextBucket; index < distances.length; index++) {
            int bucket = (distances[index] - minDistance) >> shift;
            if (bucket < endBucket && bucket >= firstBucket) {
                sortedIndexes[bucketSizes[bucket]++] = index;
            }
        }
        position = 0;
        batchSize *= GROWTH_FACTOR;
    }
}
