package com.worthwise.vector.extent;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.doubles.DoubleHeaps;

/** The highest {@code capacity} of some scores. */
final class BestScores {
    private final int capacity;
    private double[] heap = {};
    private int size;

    BestScores(int capacity) {
        this.capacity = capacity;
    }

    BestScores createCopy() {
        BestScores copy = new BestScores(capacity);
        copy.heap = heap.clone();
        copy.size = size;
        return copy;
    }

    /** Returns the lowest of them, or negative infinity while there are fewer. */
    float getBound() {
        return size < capacity ? Float.NEGATIVE_INFINITY : (float) heap[0];
    }

    void addScore(float score) {
        if (score > getBound() && size == capacity) {
            heap[0] = score;
            DoubleHeaps.downHeap(heap, size, 0, null);
        } else if (score > getBound()) {
            heap = DoubleArrays.grow(heap, size + 1);
            heap[size++] = score;
            DoubleHeaps.upHeap(heap, size, size - 1, null);
        }
    }
}
