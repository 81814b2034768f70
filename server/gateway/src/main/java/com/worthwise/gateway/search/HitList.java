package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The hits of one search, with at most {@code max_hits_per_document} of each document. */
final class HitList {
    private final int maxHitsPerDocument;
    private final List<Hit> hits = new ArrayList<>();
    private final Map<ByteString, Integer> hitCountsByDocument = new HashMap<>();

    private boolean hasReopenedDocument;

    HitList(int maxHitsPerDocument) {
        this.maxHitsPerDocument = maxHitsPerDocument;
    }

    boolean isDocumentFull(ByteString documentKey) {
        return hitCountsByDocument.getOrDefault(documentKey, 0) >= maxHitsPerDocument;
    }

    Set<ByteString> listFullDocuments() {
        return hitCountsByDocument.keySet().stream()
                .filter(this::isDocumentFull)
                .collect(Collectors.toSet());
    }

    /** Returns true if a document has lost a hit after it was full, so that its other candidates may have been discarded. */
    boolean hasReopenedDocument() {
        return hasReopenedDocument;
    }

    /** Ignores {@code hit} if its document is full, so add the better hits first. */
    void addHit(Hit hit) {
        ByteString documentKey = hit.candidate().getDocumentKey();
        if (!isDocumentFull(documentKey)) {
            hitCountsByDocument.merge(documentKey, 1, Integer::sum);
            hits.add(hit);
        }
    }

    /** Replaces each hit with the result of {@code mapper}, and removes it if that is null. */
    void replaceHits(Function<Hit, @Nullable Hit> mapper) {
        List<Hit> previousHits = List.copyOf(hits);
        Set<ByteString> fullDocuments = listFullDocuments();
        hits.clear();
        hitCountsByDocument.clear();
        for (Hit previous : previousHits) {
            Hit hit = mapper.apply(previous);
            if (hit != null) {
                addHit(hit);
            }
        }
        hasReopenedDocument |= !fullDocuments.stream().allMatch(this::isDocumentFull);
    }

    int getHitCount() {
        return hits.size();
    }

    /** Returns at most {@code count} hits, in descending score. */
    List<Hit> listBestHits(int count) {
        hits.sort((left, right) -> CandidatePool.BY_DESCENDING_SCORE.compare(left.candidate(), right.candidate()));
        return hits.subList(0, Math.min(hits.size(), count));
    }
}
