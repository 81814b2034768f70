package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentList;
import com.worthwise.protocol.text.ChunkHash;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Keeps the best hits among the documents with exactly one access. */
final class HitCollector implements ScanTarget {
    private final ByteString access;
    private final int candidateCount;
    private final @Nullable ScoreEstimates estimates;
    private final PriorityQueue<Map.Entry<ModeledDatabase.Hit, Float>> best =
            new PriorityQueue<>(Map.Entry.comparingByValue());

    HitCollector(ByteString access, int candidateCount, @Nullable ScoreEstimates estimates) {
        this.estimates = estimates;
        this.access = access;
        this.candidateCount = candidateCount;
    }

    List<ModeledDatabase.Hit> listHits() {
        return best.stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList()
                .reversed();
    }

    @Override
    public int getCandidateCount() {
        return candidateCount;
    }

    @Override
    public @Nullable ScoreEstimates getEstimates() {
        return estimates;
    }

    @Override
    public float getMinScore() {
        return best.size() < candidateCount
                ? Float.NEGATIVE_INFINITY
                : best.element().getValue();
    }

    @Override
    public boolean matchesAccess(DocumentList documents, int documentIndex) {
        return documents.getAccess(documentIndex).equals(access);
    }

    @Override
    public void offerCandidate(float score, ByteString documentKey, ChunkHash hash, long version) {
        best.add(Map.entry(new ModeledDatabase.Hit(documentKey, (int) hash.low(), version), score));
        if (best.size() > candidateCount) {
            best.remove();
        }
    }

    @Override
    public void checkDeadline() {}
}
