package com.worthwise.testkit.workload;

import com.worthwise.client.model.SearchMode;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.SearchRules;
import com.worthwise.testkit.check.Violation;
import com.worthwise.testkit.workload.SearchResult.Freshness;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.util.List;
import java.util.function.Consumer;

/** Checks a search response against the writes that its client knows of. Thread-safe. */
final class ResponseChecker {

    private final PageStates pages;
    private final int dimensions;
    private final Consumer<Violation> listener;

    ResponseChecker(PageStates pages, int dimensions, Consumer<Violation> listener) {
        this.pages = pages;
        this.dimensions = dimensions;
        this.listener = listener;
    }

    void checkResponse(Search search, SearchResult result) {
        List<Hit> hits = result.hits();
        long nowNanos = pages.getClock().getMonotonicNanos();
        SearchRules rules =
                new SearchRules(search.getTopK(), (promise, detail) -> reportViolation(promise, search, detail));
        for (Hit hit : hits) {
            // No generated page repeats a chunk, so the offset identifies it.
            rules.checkHit(hit.documentId(), hit.version(), hit.startByte(), hit.score());
            PageId id = search.parseDocumentId(hit.documentId());
            Promise violation = id == null || id.slot() < 0 || hit.version() < 1
                    ? Promise.CONTENT_MATCHES_VERSION
                    : pages.readHistory(search.workspace, id.slot()).checkHit(search, id, hit, nowNanos);
            if (violation != null) {
                reportHit(violation, search, hit);
            }
        }
        if (!hits.isEmpty() && search.getMode() == SearchMode.VECTOR) {
            checkScore(rules, search, hits.get(Math.floorMod(search.getQuery().hashCode(), hits.size())));
        }
        if (result.freshness() instanceof Freshness(long committedVersion, long searchableVersion, long lagMillis)) {
            rules.checkFreshness(committedVersion, searchableVersion, lagMillis, search.ackedWorkspaceVersion);
        }
        if (hits.size() < search.getTopK() && result.claimsToBeCurrent() && search.getMode() != SearchMode.KEYWORD) {
            checkCompleteness(search, rules);
        }
    }

    /** Embedding is the costly part of a check, so one hit of each response has its score checked. */
    private void checkScore(SearchRules rules, Search search, Hit hit) {
        rules.checkScore(hit.score(), FakeEmbedding.embedText(search.getQuery(), dimensions), hit.text());
    }

    /** A response with too few hits must hold every chunk of each readable page that did not change meanwhile. */
    private void checkCompleteness(Search search, SearchRules rules) {
        for (int slot = 0; slot < pages.getSlotCount(search.workspace); slot++) {
            Page page = pages.readHistory(search.workspace, slot).getPageUnchangedSince(search.startNanos);
            if (page == null || !search.admitsPage(page)) {
                continue;
            }
            String documentId = page.getDocumentId();
            int hitCount = rules.getChunkIds(documentId).size();
            if (hitCount != page.getChunkCount()) {
                reportViolation(
                        Promise.SEARCH_IS_COMPLETE,
                        search,
                        "documentId=" + documentId + " hitCount=" + hitCount + " chunkCount=" + page.getChunkCount());
                return;
            }
        }
    }

    private void reportHit(Promise promise, Search search, Hit hit) {
        reportViolation(
                promise,
                search,
                "documentId=" + hit.documentId() + " version=" + hit.version() + " startByte=" + hit.startByte());
    }

    private void reportViolation(Promise promise, Search search, String detail) {
        listener.accept(new Violation(
                promise, "workspaceId=" + search.getWorkspaceId() + " topK=" + search.getTopK() + " " + detail));
    }
}
