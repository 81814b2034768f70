package com.worthwise.testkit.history;

import com.worthwise.client.model.Freshness;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.SearchResponse.Hit;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.SearchRules;
import com.worthwise.testkit.history.HistoryChecker.Origin;
import com.worthwise.testkit.history.HistoryChecker.ReadStart;
import com.worthwise.testkit.workload.BruteForceSearch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The checks of one search response. */
final class SearchCheck {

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
        checkScores(dimensions);
        checkFreshness();
        if (!response.partial()) {
            checkCompleteness();
        }
    }

    private void checkHit(Hit hit) {
        ChunkHash hash = hashText(hit.text());
        rules.checkHit(hit.documentId(), hit.version(), hash.high(), hit.score());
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
            double cosine = BruteForceSearch.computeDotProduct(query, FakeEmbedding.embedText(hit.text(), dimensions));
            rules.checkScore(hit.score(), cosine);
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

    /** A full response must hold the probed chunk, and a short one every chunk, of each settled, searchable document. */
    private void checkCompleteness() {
        boolean full = response.hits().size() >= probe.topK();
        if (full && (!probe.exact() || response.hits().getLast().score() > 1 - 2 * SearchRules.SCORE_TOLERANCE)) {
            return;
        }
        long probedHash = hashText(probe.query()).high();
        for (DocumentHistory document : full ? List.of(probe.document()) : workspace.getDocuments()) {
            Write settled = document.findSettledWrite();
            Write put = settled == null ? null : document.findTextWrite(settled);
            if (settled == null
                    || put == null
                    || settled.version > response.freshness().searchableVersion()
                    || !probe.admitsAccess(settled.access)) {
                continue;
            }
            for (int chunkIndex = 0; chunkIndex < put.content.getChunkCount(); chunkIndex++) {
                long hash = put.content.getChunkHash(chunkIndex);
                if ((!full || hash == probedHash)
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
        checker.getViolations().addViolation(promise, "search in " + workspace + ": " + description);
    }

    private static ChunkHash hashText(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ChunkHash.hashText(bytes, 0, bytes.length);
    }
}
