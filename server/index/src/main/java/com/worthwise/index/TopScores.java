package com.worthwise.index;

import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;

/** The highest scores of a stream. */
final class TopScores {
    private final DoubleHeapPriorityQueue scores = new DoubleHeapPriorityQueue();
    private final int capacity;
    private float minScore = Float.NEGATIVE_INFINITY;

    TopScores(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the lowest of the {@code capacity} highest scores, or negative infinity while there are fewer. */
    float getMinScore() {
        return minScore;
    }

    void addScore(float score) {
        if (score > minScore) {
            if (scores.size() == capacity) {
                scores.dequeueDouble();
            }
            scores.enqueue(score);
            minScore = scores.size() == capacity ? (float) scores.firstDouble() : minScore;
        }
    }
}
