package com.worthwise.keyword;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Sums the scores of up to {@link ListPage#WINDOW_SIZE} consecutive chunks, and notes those whose sum passes a threshold. */
final class ScoreWindow {
    /** The threshold minus the sum, so the first addition that makes it negative is the one that passes the threshold. */
    final int[] margins;

    private final char[] passedOffsets;
    private int size;
    private int passedCount;
    private int threshold;

    ScoreWindow(int capacity) {
        margins = new int[capacity];
        passedOffsets = new char[capacity];
    }

    /** Sets the number of chunks in later windows, which is at most the capacity. */
    void setSize(int newSize) {
        size = newSize;
    }

    void startWindow(int newThreshold) {
        threshold = newThreshold;
        passedCount = 0;
        Arrays.fill(margins, 0, size, newThreshold);
    }

    /** {@code ownMargins} is {@link #margins}, which the caller's loop then need not load again. */
    void addScore(int[] ownMargins, int offset, int score) {
        int margin = ownMargins[offset];
        int remainder = margin - score;
        ownMargins[offset] = remainder;
        if ((remainder & ~margin) < 0) {
            passedOffsets[passedCount++] = (char) offset;
        }
    }

    int getPassedCount() {
        return passedCount;
    }

    /** Returns the offset in the window of a chunk that has passed. They are in no order. */
    int getPassedOffset(int index) {
        return passedOffsets[index];
    }

    /** Keeps the passed chunks whose ordinals are {@code allowed}. */
    void retainAllowedChunks(int windowStart, IntPredicate allowed) {
        int keptCount = 0;
        for (int index = 0; index < passedCount; index++) {
            passedOffsets[keptCount] = passedOffsets[index];
            keptCount += allowed.test(windowStart + passedOffsets[index]) ? 1 : 0;
        }
        passedCount = keptCount;
    }

    /** Keeps the passed chunks whose sum exceeds {@code minScore}. */
    void retainChunksAbove(int minScore) {
        int maxMargin = threshold - minScore;
        int keptCount = 0;
        for (int index = 0; index < passedCount; index++) {
            char offset = passedOffsets[index];
            passedOffsets[keptCount] = offset;
            // A branch would be mispredicted.
            keptCount += (margins[offset] - maxMargin) >>> 31;
        }
        passedCount = keptCount;
    }

    /** Offers {@code pool} the passed chunks. The window starts at {@code windowStart} of the source that starts at {@code firstChunkNumber}. */
    void offerChunks(int firstChunkNumber, int windowStart, ChunkPool pool) {
        for (int index = 0; index < passedCount; index++) {
            int offset = passedOffsets[index];
            pool.offerChunk(threshold - margins[offset], firstChunkNumber + windowStart + offset);
        }
        pool.updateThreshold(windowStart + size);
    }
}
