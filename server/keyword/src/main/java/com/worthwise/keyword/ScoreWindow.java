package com.worthwise.keyword;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Sums the scores of up to {@link ListPage#WINDOW_SIZE} consecutive chunks, and notes those whose sum passes a threshold. */
final class ScoreWindow {
    /** The threshold minus the sum, so the first addition that makes it negative is the one that passes the threshold. */
    final int[] margins;

    private final char[] passedOffsets;
    private int passedCount;
    private int threshold;

    ScoreWindow(int chunkCount) {
        margins = new int[Math.min(chunkCount, ListPage.WINDOW_SIZE)];
        passedOffsets = new char[margins.length];
    }

    void startWindow(int newThreshold) {
        threshold = newThreshold;
        passedCount = 0;
        Arrays.fill(margins, newThreshold);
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

    /** Offers {@code pool} the chunks that passed the threshold and whose ordinals are {@code allowed}. */
    void offerChunks(int windowStart, IntPredicate allowed, int firstChunkNumber, ChunkPool pool) {
        for (int index = 0; index < passedCount; index++) {
            int offset = passedOffsets[index];
            if (allowed.test(windowStart + offset)) {
                pool.offerChunk(threshold - margins[offset], firstChunkNumber + windowStart + offset);
            }
        }
        pool.updateThreshold(firstChunkNumber + windowStart + margins.length);
    }
}
