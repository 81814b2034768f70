package com.worthwise.vector.extent;

import com.worthwise.protocol.message.EstimatedChunks;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The chunks of one search with the best estimated scores, by their handles. */
public final class ScoreEstimates {
    private final int capacity;
    private final PriorityQueue<Entry> heap = new PriorityQueue<>(Comparator.comparingDouble(Entry::score));

    private record Entry(float score, long documentHash, int chunkTag) {}

    public ScoreEstimates(int capacity) {
        this.capacity = capacity;
    }

    public void offerChunk(float score, long documentHash, int chunkTag) {
        if (score > getMinScore()) {
            heap.add(new Entry(score, documentHash, chunkTag));
            if (heap.size() > capacity) {
                heap.remove();
            }
        }
    }

    public EstimatedChunks buildMessage() {
        EstimatedChunks.Builder chunks = EstimatedChunks.newBuilder();
        for (Entry entry : heap) {
            chunks.addDocumentHashes(entry.documentHash)
                    .addChunkTags(entry.chunkTag)
                    .addScores(entry.score);
        }
        return chunks.build();
    }

    int getCapacity() {
        return capacity;
    }

    /** Returns the score that a further chunk must exceed. */
    float getMinScore() {
        return heap.size() < capacity ? Float.NEGATIVE_INFINITY : heap.element().score;
    }
}
