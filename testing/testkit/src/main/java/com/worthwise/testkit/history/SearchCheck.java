package com.worthwise.testkit.history;

import com.worthwise.client.model.Freshness;
import com.worthwise.client.model.SearchMode;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.SearchResponse.Hit;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.SearchRules;
import com.worthwise.testkit.history.HistoryChecker.Origin;
import com.worthwise.testkit.history.HistoryChecker.ReadStart;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The checks of one search response. */
final class SearchCheck {

    private static final int MIN_DISTINCTIVE_QUERY_LENGTH = 200;

    private final HistoryChecker checker;
    private final Probe probe;
    private final ReadStart start;
    private final SearchResponse response;
    private final WorkspaceHistory workspace;
    private final SearchRules rules;

    SearchCheck(HistoryChecker checker, Probe probe, ReadStart start, SearchResponse response) {
        this.checker = checker;
        this.probe = probe;
        this.start = start;
        this.response = response;
        workspace = probe.document().workspace;
        rules = new SearchRules(probe.topK(), this::report);
    }

    void runChecks(int dimensions) {
        response.hits().forEach(this::checkHit);
        if (probe.mode() == SearchMode.VECTOR) {
            checkScores(dimensions);
        }
        checkFreshness();
        if (!response.partial()) {
            checkCompleteness();
        }
    }

    private void checkHit(Hit hit) {
        ChunkHash hash = hashText(hit.text());
        rules.checkHit(hit.documentId(), hit.version(), hash.high(), hit.score());
        if (probe.maxHitsPerDocument() != 0
                && rules.getChunkIds(hit.documentId()).size() > probe.maxHitsPerDocument()) {
            report(
                    Promise.HITS_ARE_LIMITED,
                    hit.documentId() + " exceeds max_hits_per_document=" + probe.maxHitsPerDocument());
        }
        if (hit.documentId().startsWith(HistoryChecker.UNTRACKED_ID_PREFIX)) {
            return;
        }
        int index = hit.documentId().matches("page-\\d{1,9}")
                ? Integer.parseInt(hit.documentId().substring("page-".length()))
                : -1;
        if (index < 0 || index >= workspace.getDocuments().size()) {
            report(Promise.CONTENT_MATCHES_VERSION, "unknown document " + hit.documentId());
            return;
        }
        DocumentHistory document = workspace.getDocuments().get(index);
        Write newer = HistoryChecker.findNewerChange(document, start, hit.version());
        if (newer != null) {
            Promise ackedPromise = newer.kind.isDeletion() ? Promise.NO_DELETED_HIT : Promise.NO_STALE_HIT;
            report(
                    newer.ackedTick < start.tick() ? ackedPromise : Promise.VERSIONS_NEVER_GO_BACKWARDS,
                    "hit at version " + hit.version() + " after " + newer);
        }
        Origin origin = checker.observeDocument(document, hit.version(), hit.title(), hit.attributes());
        if (origin == null) {
            return;
        }
        PageContent content = origin.put().content;
        if (!hash.toString().equals(hit.chunkHash())
                || hit.chunkIndex() >= content.getChunkCount()
                || content.getChunkHash(hit.chunkIndex()) != hash.high()) {
            report(Promise.CONTENT_MATCHES_VERSION, "chunk " + hit.chunkIndex() + " is not that of " + origin.put());
        }
        if (!probe.admitsAccess(origin.write().access)) {
            report(Promise.HIT_IS_PERMITTED, origin.write() + " has " + origin.write().access);
        }
    }

    private void checkScores(int dimensions) {
        float[] query = FakeEmbedding.embedText(probe.query(), dimensions);
        for (Hit hit : response.hits()) {
            rules.checkScore(hit.score(), query, hit.text().getBytes(StandardCharsets.UTF_8));
        }
    }

    private void checkFreshness() {
        Freshness freshness = response.freshness();
        rules.checkFreshness(
                freshness.committedVersion(),
                freshness.searchableVersion(),
                freshness.lagMs(),
                start.observedVersion());
        long minLagMillis = TimeUnit.NANOSECONDS.toMillis(
                workspace.getAckAgeNanos(freshness.searchableVersion(), freshness.committedVersion(), start.nanos()));
        if ((!response.partial() && freshness.searchableVersion() < probe.minVersion())
                || freshness.lagMs() < minLagMillis) {
            report(
                    Promise.FRESHNESS_IS_TRUTHFUL,
                    freshness + " with version " + start.observedVersion() + " seen, min_version " + probe.minVersion()
                            + " and a change that is " + minLagMillis + " ms old");
        }
    }

    /** Returns whether the probed chunk must rank among the first {@code top_k}. */
    private boolean isProbedChunkAmongBest() {
        boolean hasDistinctiveTerms = probe.query().length() >= MIN_DISTINCTIVE_QUERY_LENGTH;
        return switch (probe.mode()) {
            case VECTOR -> probe.exact() && response.hits().getLast().score() <= 1 - 2 * SearchRules.SCORE_TOLERANCE;
            case KEYWORD -> hasDistinctiveTerms;
            case HYBRID -> probe.exact() && hasDistinctiveTerms;
        };
    }

    /**
     * Of the settled, searchable documents, a response must hold the probed chunk. A short one must hold every chunk,
     * unless it has only those that match a keyword.
     */
    private void checkCompleteness() {
        boolean full = response.hits().size() >= probe.topK();
        if (full && !isProbedChunkAmongBest()) {
            return;
        }
        boolean expectsEveryChunk = !full && probe.mode() != SearchMode.KEYWORD;
        long probedHash = hashText(probe.query()).high();
        for (DocumentHistory document : expectsEveryChunk ? workspace.getDocuments() : List.of(probe.document())) {
            Write settled = document.findSettledWrite();
            Write put = settled == null ? null : document.findTextWrite(settled);
            if (settled == null
                    || put == null
                    || settled.version > response.freshness().searchableVersion()
                    || !probe.admitsAccess(settled.access)
                    || (probe.maxHitsPerDocument() != 0
                            && rules.getChunkIds(document.getId()).size() == probe.maxHitsPerDocument())) {
                continue;
            }
            for (int chunkIndex = 0; chunkIndex < put.content.getChunkCount(); chunkIndex++) {
                long hash = put.content.getChunkHash(chunkIndex);
                if ((expectsEveryChunk || hash == probedHash)
                        && !rules.getChunkIds(document.getId()).contains(hash)) {
                    report(
                            Promise.SEARCH_IS_COMPLETE,
                            "chunk " + chunkIndex + " of " + settled + " is missing from "
                                    + response.hits().size() + " hits for top_k " + probe.topK() + " with "
                                    + response.freshness());
                    return;
                }
            }
        }
    }

    private void report(Promise promise, String description) {
        checker.getViolations().addViolation(promise, probe.mode() + " search in " + workspace + ": " + description);
    }

    private static ChunkHash hashText(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ChunkHash.hashText(bytes, 0, bytes.length);
    }
}
