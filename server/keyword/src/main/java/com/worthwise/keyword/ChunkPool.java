package com.worthwise.keyword;

import java.util.Arrays;
import org.apache.lucene.util.IntroSelector;

/**
 * Keeps the best of the chunks that are offered in the order of their numbers. A chunk's <em>number</em> counts through all sources of
 * a search. Its <em>key</em> combines its score and number, so that a higher key ranks first, and a lower number wins a tie.
 */
final class ChunkPool {
    private final int capacity;
    private final long endKey;
    private long[] keys = new long[64];
    private int count;
    private int threshold;

    /** The pool ignores keys from {@code endKey} up. */
    ChunkPool(int capacity, long endKey) {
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
        return threshold;
    }

    void offerChunk(int score, int chunkNumber) {
        long key = createKey(score, chunkNumber);
        if (key >= endKey) {
            return;
        }
        if (count == keys.length) {
            keys = Arrays.copyOf(keys, 2 * count);
        }
        keys[count++] = key;
    }

    /** Raises the threshold. Call it when all chunks below some number have been offered, and none above. */
    void updateThreshold() {
        if (count >= 2 * capacity) {
            dropWorstKeys();
        }
    }

    /** Returns the best keys in ascending order. Fewer than the capacity are all that were offered. */
    long[] listKeys() {
        if (count > capacity) {
            dropWorstKeys();
        }
        long[] sortedKeys = Arrays.copyOf(keys, count);
        Arrays.sort(sortedKeys);
        return sortedKeys;
    }

    private void dropWorstKeys() {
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
        }.select(0, count, capacity - 1);
        count = capacity;
        threshold = getScore(keys[capacity - 1]);
    }
}
