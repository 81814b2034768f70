package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchVectorsResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The best candidates of one search. Ties go by key and hash, so every replica selects the same ones. */
final class TopCandidates {
    private static final Comparator<Entry> BEST_FIRST = Comparator.<Entry>comparingDouble(entry -> -entry.score)
            .thenComparing(Entry::documentKey, Keys::compareKeys)
            .thenComparingLong(entry -> entry.hash.high());

    private final int capacity;
    private final PriorityQueue<Entry> heap = new PriorityQueue<>(BEST_FIRST.reversed());
    private float minScore = Float.NEGATIVE_INFINITY;

    TopCandidates(int capacity) {
        this.capacity = capacity;
    }

    /** Returns the score below which a candidate is of no use. */
    float getMinScore() {
        return minScore;
    }

    boolean isFull() {
        return heap.size() == capacity;
    }

    void offerCandidate(float score, ByteString documentKey, ChunkHash hash, long version) {
        heap.add(new Entry(score, documentKey, hash, version));
        if (heap.size() > capacity) {
            heap.remove();
        }
        if (isFull()) {
            minScore = heap.element().score;
        }
    }

    void addToResponse(SearchVectorsResponse.Builder response) {
        List<Entry> entries = new ArrayList<>(heap);
        entries.sort(BEST_FIRST);
        for (Entry entry : entries) {
            response.addCandidates(Candidate.newBuilder()
                    .setDocumentKey(entry.documentKey)
                    .setChunkHash(entry.hash.toBytes())
                    .setVersion(entry.version)
                    .setScore(entry.score));
        }
    }

    private record Entry(float score, ByteString documentKey, ChunkHash hash, long version) {}
}
