package com.worthwise.vector.extent;

import com.worthwise.index.Ranking;
import com.worthwise.protocol.message.EstimatedChunks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeaps;

/** The chunks of one search with the best estimated scores, by their handles. */
public final class ScoreEstimates {
    private static final int MAX_INITIAL_LENGTH = 256;

    private final int capacity;
    /** Each score with the index of its handle, packed by {@link Ranking}. It is a heap once it is full. */
    private long[] ranked;

    private long[] documentHashes;
    private int[] chunkTags;
    private int size;
    private float minScore = Float.NEGATIVE_INFINITY;

    public ScoreEstimates(int capacity) {
        this.capacity = capacity;
        ranked = new long[Math.clamp(capacity, 0, MAX_INITIAL_LENGTH)];
        documentHashes = new long[ranked.length];
        chunkTags = new int[ranked.length];
    }

    public void offerChunk(float score, long documentHash, int chunkTag) {
        if (!(score > minScore)) {
            return;
        }
        int index = size == capacity ? (int) ranked[0] : size;
        if (size == capacity) {
            ranked[0] = Ranking.packRanked(score, index);
            LongHeaps.downHeap(ranked, size, 0, null);
        } else {
            ranked = LongArrays.grow(ranked, ++size);
            documentHashes = LongArrays.grow(documentHashes, size);
            chunkTags = IntArrays.grow(chunkTags, size);
            ranked[index] = Ranking.packRanked(score, index);
            if (size == capacity) {
                LongHeaps.makeHeap(ranked, size, null);
            }
        }
        documentHashes[index] = documentHash;
        chunkTags[index] = chunkTag;
        minScore = size == capacity ? Ranking.getValue(ranked[0]) : minScore;
    }

    public EstimatedChunks buildMessage() {
        EstimatedChunks.Builder chunks = EstimatedChunks.newBuilder();
        for (int rank = 0; rank < size; rank++) {
            chunks.addDocumentHashes(documentHashes[(int) ranked[rank]])
                    .addChunkTags(chunkTags[(int) ranked[rank]])
                    .addScores(Ranking.getValue(ranked[rank]));
        }
        return chunks.build();
    }

    int getCapacity() {
        return capacity;
    }

    /** Returns the score that a further chunk must exceed. */
    public float getMinScore() {
        return minScore;
    }
}
