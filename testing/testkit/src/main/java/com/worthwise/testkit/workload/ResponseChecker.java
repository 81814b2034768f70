package com.worthwise.testkit.workload;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.testkit.workload.SearchResult.Freshness;
import com.worthwise.testkit.workload.SearchResult.Hit;
import com.worthwise.testkit.workload.Violation.Kind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks a search response against the writes that its client knows of. Thread-safe. */
final class ResponseChecker {
    private static final double SCORE_TOLERANCE = 0.01;

    private final PageStates pages;
    private final int dimensions;
    private final Consumer<Violation> listener;

    private record DocumentHits(long version, IntList startBytes) {}

    ResponseChecker(PageStates pages, int dimensions, Consumer<Violation> listener) {
        this.pages = pages;
        this.dimensions = dimensions;
        this.listener = listener;
    }

    void checkResponse(Search search, SearchResult result) {
        List<Hit> hits = result.hits();
        long nowNanos = pages.getClock().getMonotonicNanos();
        Map<String, DocumentHits> hitsByDocument = HashMap.newHashMap(hits.size());
        double previousScore = Double.POSITIVE_INFINITY;
        long highestVersion = search.ackedWorkspaceVersion;
        for (Hit hit : hits) {
            DocumentHits document = hitsByDocument.computeIfAbsent(
                    hit.documentId(), _ -> new DocumentHits(hit.version(), new IntArrayList(4)));
            // No generated page repeats a chunk, so the offset identifies it.
            if (document.version() != hit.version() || document.startBytes().contains(hit.startByte())) {
                reportHit(Kind.DUPLICATE, search, hit);
            }
            document.startBytes().add(hit.startByte());
            if (hit.score() > previousScore) {
                reportHit(Kind.ORDER, search, hit);
            }
            previousScore = hit.score();
            highestVersion = Math.max(highestVersion, hit.version());
            PageId id = PageId.parseDocumentId(search.workspace, hit.documentId());
            Kind violation = id == null || id.slot() < 0 || hit.version() < 1
                    ? Kind.CONTENT
                    : pages.readHistory(search.workspace, id.slot()).checkHit(search, id, hit, nowNanos);
            if (violation != null) {
                reportHit(violation, search, hit);
            }
        }
        if (!hits.isEmpty()) {
            checkScore(search, hits.get(Math.floorMod(search.getQuery().hashCode(), hits.size())));
        }
        if (result.freshness() != null) {
            checkFreshness(search, result.freshness(), highestVersion);
        }
        if (hits.size() > search.getTopK()) {
            reportViolation(Kind.HIT_COUNT, search, "hitCount=" + hits.size());
        } else if (hits.size() < search.getTopK() && result.claimsToBeCurrent()) {
            checkCompleteness(search, hitsByDocument);
        }
    }

    /** Embedding is the costly part of a check, so one hit of each response has its score checked. */
    private void checkScore(Search search, Hit hit) {
        float expected = BruteForceSearch.computeDotProduct(
                FakeEmbedding.embedText(search.getQuery(), dimensions),
                FakeEmbedding.embedText(hit.text(), 0, hit.text().length, dimensions));
        if (!(Math.abs(expected - hit.score()) <= SCORE_TOLERANCE)) {
            reportViolation(Kind.SCORE, search, "score=" + hit.score() + " expectedScore=" + expected);
        }
    }

    private void checkFreshness(Search search, Freshness freshness, long highestKnownVersion) {
        if (freshness.committedVersion() < highestKnownVersion
                || freshness.searchableVersion() > freshness.committedVersion()
                || (freshness.lagMillis() == 0) != (freshness.searchableVersion() == freshness.committedVersion())) {
            reportViolation(Kind.FRESHNESS, search, freshness + " highestKnownVersion=" + highestKnownVersion);
        }
    }

    /** A response with too few hits must hold every chunk of each readable page that did not change meanwhile. */
    private void checkCompleteness(Search search, Map<String, DocumentHits> hitsByDocument) {
        for (int slot = 0; slot < pages.getSlotCount(search.workspace); slot++) {
            Page page = pages.readHistory(search.workspace, slot).getPageUnchangedSince(search.startNanos);
            if (page == null || !page.isReadableBy(search.users)) {
                continue;
            }
            String documentId = page.getId().getDocumentId();
            DocumentHits document = hitsByDocument.get(documentId);
            int hitCount = document == null ? 0 : document.startBytes().size();
            if (hitCount != page.getChunkCount()) {
                reportViolation(
                        Kind.HIT_COUNT,
                        search,
                        "documentId=" + documentId + " hitCount=" + hitCount + " chunkCount=" + page.getChunkCount());
                return;
            }
        }
    }

    private void reportHit(Kind kind, Search search, Hit hit) {
        reportViolation(
                kind,
                search,
                "documentId=" + hit.documentId() + " version=" + hit.version() + " startByte=" + hit.startByte());
    }

    private void reportViolation(Kind kind, Search search, String detail) {
        listener.accept(new Violation(
                kind, "workspaceId=" + search.getWorkspaceId() + " topK=" + search.getTopK() + " " + detail));
    }
}
