package com.worthwise.index;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.doubles.DoubleHeaps;

/** The highest scores of a stream. */
public final class TopScores {
    private static final int MAX_INITIAL_LENGTH = 256;

    private final int capacity;
    private double[] heap;
    private int size;
    private float minScore = Float.NEGATIVE_INFINITY;

    public TopScores(int capacity) {
        this.capacity = capacity;
        heap = new double[Math.min(capacity, MAX_INITIAL_LENGTH)];
    }

    public TopScores createCopy() {
        TopScores copy = new TopScores(capacity);
        for (int index = 0; index < size; index++) {
            copy.addScore((float) heap[index]);
        }
        return copy;
    }

    /** Returns the lowest of the {@code capacity} highest scores, or negative infinity while there are fewer. */
    public float getMinScore() {
        return minScore;
    }

    public void addScore(float score) {
        if (!(score > minScore)) {
            return;
        }
        if (size == capacity) {
            heap[0] = score;
            DoubleHeaps.downHeap(heap, size, 0, null);
        } else {
            heap = DoubleArrays.grow(heap, size + 1);
            heap[size++] = score;
            // Scores tend to arrive in descending order, so each would rise to the root.
            if (size == capacity) {
                DoubleHeaps.makeHeap(heap, size, null);
            }
        }
        minScore = size == capacity ? (float) heap[0] : minScore;
    }
}
