package com.worthwise.keyword;

import java.util.Arrays;
import org.apache.lucene.util.IntroSelector;

/**
 * Keeps the best of the chunks that are offered, in any order. A chunk's <em>number</em> counts through all sources of
 * a search. Its <em>key</em> combines its score and number, so that a higher key ranks first, and a lower number wins a tie.
 */
final class ChunkPool {
    /** The chunks that it keeps beyond the share of its capacity that the chunks so far have. */
    private static final int SPARE_COUNT = 48;

    private final int capacity;
    private final long chunkCount;
    private final long endKey;
    private long[] keys;
    private int count;
    private long finishedChunkCount;

    /** Lower keys have been dropped. */
    private long minKey;

    /** The search has {@code chunkCount} chunks. The pool ignores keys from {@code endKey} up. */
    ChunkPool(int capacity, long chunkCount, long endKey, SearchBuffers buffers) {
        keys = buffers.poolKeys;
        this.chunkCount = chunkCount;
        this.capacity = capacity;
        this.endKey = endKey;
    }

    static long createKey(int score, int chunkNumber) {
        return (long) score << Integer.SIZE | (Integer.MAX_VALUE - chunkNumber);
    }

    static int getScore(long key) {
        return (int) (key >>> Integer.SIZE);
    }

    static int getChunkNumber(long key) {
        return Integer.MAX_VALUE - (int) key;
    }

    static void sortByChunkNumber(long[] keys) {
        Arrays.setAll(keys, index -> (long) getChunkNumber(keys[index]) << Integer.SIZE | getScore(keys[index]));
        Arrays.sort(keys);
        Arrays.setAll(keys, index -> createKey((int) keys[index], (int) (keys[index] >>> Integer.SIZE)));
    }

    /** Returns the score that a further chunk must exceed. */
    int getThreshold() {
        return Math.max(0, getScore(minKey) - 1);
    }

    void offerChunk(int score, int chunkNumber) {
        long key = createKey(score, chunkNumber);
        if (key >= endKey || key < minKey) {
            return;
        }
        if (count == keys.length) {
            keys = Arrays.copyOf(keys, 2 * count);
        }
        keys[count++] = key;
        // The first window passes every match.
        if (count >= 2L * Math.max(capacity, SPARE_COUNT)) {
            dropWorstKeys(capacity);
        }
    }

    /**
     * Raises the threshold, after the chunks of the current source below {@code endOrdinal} have been offered. Documents are in the order of their hashes,
     * so the best chunks are spread evenly, and the threshold can rise early. If they are not, the pool ends with fewer chunks.
     */
    void updateThreshold(int endOrdinal) {
        if (count < 2 * Math.min(capacity, SPARE_COUNT)) {
            return;
        }
        int keptCount =
                (int) Math.min(capacity, SPARE_COUNT + capacity * (finishedChunkCount + endOrdinal) / chunkCount);
        if (count >= 2 * keptCount) {
            dropWorstKeys(keptCount);
        }
    }

    void finishSource(int sourceChunkCount) {
        finishedChunkCount += sourceChunkCount;
    }

    /** Returns true if no chunk was dropped. Call it after {@link #listKeys}. */
    boolean isComplete() {
        return minKey == 0;
    }

    /** Returns at most the capacity of the best keys, in ascending order. */
    long[] listKeys() {
        if (count > capacity) {
            dropWorstKeys(capacity);
        }
        long[] sortedKeys = Arrays.copyOf(keys, count);
        Arrays.sort(sortedKeys);
        return sortedKeys;
    }

    private void dropWorstKeys(int keptCount) {
        new IntroSelector() {
            private long pivot;

            @Override
            protected void setPivot(int index) {
                pivot = keys[index];
            }

            @Override
            protected int comparePivot(int index) {
                return Long.compare(keys[index], pivot);
            }

            @Override
            protected void swap(int left, int right) {
                long key = keys[left];
                keys[left] = keys[right];
                keys[right] = key;
            }
        }.select(0, count, keptCount - 1);
        count = keptCount;
        minKey = keys[keptCount - 1];
    }
}
