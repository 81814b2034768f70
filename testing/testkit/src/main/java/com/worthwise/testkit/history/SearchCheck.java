package com.worthwise.testkit.history;

import com.worthwise.client.model.Freshness;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.SearchResponse.Hit;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.testkit.history.HistoryChecker.Origin;
import com.worthwise.testkit.history.HistoryChecker.ReadStart;
import com.worthwise.testkit.workload.BruteForceSearch;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The checks of one search response. */
final class SearchCheck {
    private static final double SCORE_TOLERANCE = 0.01;

    private final HistoryChecker checker;
    private final Probe probe;
    private final ReadStart start;
    private final SearchResponse response;
    private final WorkspaceHistory workspace;
    private final Set<ChunkId> foundChunks = new HashSet<>();
    private final Map<String, Long> versionsByDocumentId = new HashMap<>();

    private record ChunkId(String documentId, long hash) {}

    SearchCheck(HistoryChecker checker, Probe probe, ReadStart start, SearchResponse response) {
        this.checker = checker;
        this.probe = probe;
        this.start = start;
        this.response = response;
        workspace = probe.document().workspace;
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
        if (!foundChunks.add(new ChunkId(hit.documentId(), hash.high()))
                || versionsByDocumentId.computeIfAbsent(hit.documentId(), _ -> hit.version()) != hit.version()) {
            report(Promise.NO_DUPLICATE_HIT, hit.documentId() + " appears twice, at version " + hit.version());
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
        double previousScore = Double.POSITIVE_INFINITY;
        for (Hit hit : response.hits()) {
            double cosine = BruteForceSearch.computeDotProduct(query, FakeEmbedding.embedText(hit.text(), dimensions));
            if (hit.score() > previousScore || Math.abs(hit.score() - cosine) > SCORE_TOLERANCE) {
                report(
                        Promise.SCORES_ARE_CORRECT,
                        "score " + hit.score() + " after " + previousScore + " for cosine " + cosine);
            }
            previousScore = hit.score();
        }
    }

    private void checkFreshness() {
        Freshness freshness = response.freshness();
        long highestHitVersion =
                response.hits().stream().mapToLong(Hit::version).max().orElse(0);
        long minLagMillis = TimeUnit.NANOSECONDS.toMillis(
                workspace.getAckAgeNanos(freshness.searchableVersion(), freshness.committedVersion(), start.nanos()));
        if (freshness.committedVersion() < Math.max(start.observedVersion(), highestHitVersion)
                || freshness.searchableVersion() > freshness.committedVersion()
                || (!response.partial() && freshness.searchableVersion() < probe.minVersion())
                || (freshness.lagMs() == 0) != (freshness.searchableVersion() == freshness.committedVersion())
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
        if (response.hits().size() > probe.topK()) {
            report(Promise.RESPONSE_FOLLOWS_API, response.hits().size() + " hits for top_k " + probe.topK());
        }
        if (full && (!probe.exact() || response.hits().getLast().score() > 1 - 2 * SCORE_TOLERANCE)) {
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
                if ((!full || hash == probedHash) && !foundChunks.contains(new ChunkId(document.getId(), hash))) {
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
