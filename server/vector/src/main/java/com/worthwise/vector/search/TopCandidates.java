package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.text.ChunkHash;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/** The best candidates of one search. Ties go by key and hash, so every replica selects the same ones. */
final class TopCandidates {

    private final int capacity;
    private final PriorityQueue<Entry> heap = new PriorityQueue<>((left, right) -> compareEntries(right, left));
    private float minScore = Float.NEGATIVE_INFINITY;

    TopCandidates(int capacity) {
        this.capacity = capacity;
    }

    int getCapacity() {
        return capacity;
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
        entries.sort(TopCandidates::compareEntries);
        for (Entry entry : entries) {
            response.addCandidates(Candidate.newBuilder()
                    .setDocumentKey(entry.documentKey)
                    .setChunkHash(entry.hash.toBytes())
                    .setVersion(entry.version)
                    .setScore(entry.score));
        }
    }

    private static int compareEntries(Entry left, Entry right) {
        int order = Float.compare(right.score, left.score);
        order = order != 0 ? order : Keys.compareKeys(left.documentKey, right.documentKey);
        return order != 0 ? order : Long.compare(left.hash.high(), right.hash.high());
    }

    private record Entry(float score, ByteString documentKey, ChunkHash hash, long version) {}
}
