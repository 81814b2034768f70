package com.worthwise.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Freshness;
import com.worthwise.client.model.SearchMode;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.SearchResponse.Hit;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.Clock;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.history.HistoryChecker.ReadStart;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives each check a history that breaks its promise, and the nearest history that keeps it. */
class HistoryCheckerTest implements Clock {
    private final Violations violations = new Violations();
    private final HistoryChecker checker = new HistoryChecker(this, violations, 300);
    private final WorkspaceHistory workspace = new WorkspaceHistory("workspace");
    private final DocumentHistory document = workspace.addDocument();
    private long nowNanos;
    private Write put;
    private Probe probe;

    @BeforeEach
    void putDocument() {
        put = checker.beginPut(document, new int[] {1}, Access.PUBLIC, 0);
        checker.recordAck(put, 10);
        probe = Probe.createExactProbe(document, 0, 10);
    }

    @Test
    void acceptsCurrentHit() {
        checkSearch(new Freshness(10, 10, 0), createHit(put, 10, 1));
        assertViolated();
    }

    @Test
    void acceptsOldHitOfSearchThatBeganBeforeTheDelete() {
        ReadStart start = checker.beginRead(workspace);
        checker.recordAck(checker.beginDelete(document, 0), 11);
        new SearchCheck(
                        checker,
                        probe,
                        start,
                        new SearchResponse(List.of(createHit(put, 10, 1)), new Freshness(10, 10, 0), false))
                .runChecks(64);
        assertViolated();
    }

    @Test
    void rejectsHitOfDeletedDocument() {
        checker.recordAck(checker.beginDelete(document, 0), 11);
        checkSearch(new Freshness(11, 11, 0), createHit(put, 10, 1));
        assertViolated(Promise.NO_DELETED_HIT);
    }

    @Test
    void rejectsHitOfDeletedWorkspace() {
        checker.recordAck(checker.beginWorkspaceDeletion(workspace), 11);
        checkSearch(new Freshness(11, 11, 0), createHit(put, 10, 1));
        assertViolated(Promise.NO_DELETED_HIT);
    }

    @Test
    void rejectsHitBeforeAckedPatch() {
        checker.recordAck(checker.beginPatch(document, Access.PUBLIC, 0), 11);
        checkSearch(new Freshness(11, 11, 0), createHit(put, 10, 1));
        assertViolated(Promise.NO_STALE_HIT);
    }

    @Test
    void rejectsReturnToOlderVersionAfterUnackedWriteWasSeen() {
        Write patch = checker.beginPatch(document, Access.PUBLIC, 0);
        checkSearch(new Freshness(11, 11, 0), createHit(patch, 11, 1));
        assertViolated();
        checkSearch(new Freshness(11, 11, 0), createHit(put, 10, 1));
        assertViolated(Promise.VERSIONS_NEVER_GO_BACKWARDS);
    }

    @Test
    void rejectsAbsenceUnlessADeleteMayHaveApplied() {
        Write delete = checker.beginDelete(document, 0);
        checker.checkDocument(document, checker.beginRead(workspace), null);
        assertViolated();
        checker.recordRefusal(delete, false);
        checker.checkDocument(document, checker.beginRead(workspace), null);
        assertViolated(Promise.ACKED_WRITE_SURVIVES);
    }

    @Test
    void rejectsVisibleRefusedWrite() {
        Write patch = checker.beginPatch(document, Access.PUBLIC, 0);
        checker.recordRefusal(patch, false);
        checkSearch(new Freshness(11, 11, 0), createHit(patch, 11, 1));
        assertViolated(Promise.REFUSED_WRITE_HAS_NO_EFFECT);
    }

    @Test
    void rejectsWriteAtTwoVersions() {
        checkSearch(new Freshness(12, 12, 0), createHit(put, 12, 1));
        assertViolated(Promise.WRITE_APPLIES_ONCE);
    }

    @Test
    void rejectsIgnoredCondition() {
        checker.recordAck(checker.beginPatch(document, Access.PUBLIC, 0), 11);
        checker.recordAck(checker.beginPatch(document, Access.PUBLIC, 10), 12);
        assertViolated(Promise.CONDITION_IS_ENFORCED);
    }

    @Test
    void rejectsDuplicateHit() {
        checkSearch(new Freshness(10, 10, 0), createHit(put, 10, 1), createHit(put, 10, 1));
        assertViolated(Promise.NO_DUPLICATE_HIT);
    }

    @Test
    void rejectsOldTextLabelledWithPatchVersion() {
        checker.recordAck(checker.beginPut(document, new int[] {2}, Access.PUBLIC, 0), 11);
        Write patch = checker.beginPatch(document, Access.PUBLIC, 0);
        checker.recordAck(patch, 12);
        checkSearch(new Freshness(12, 10, 1), createHit(patch, 12, 1));
        assertViolated(Promise.CONTENT_MATCHES_VERSION);
    }

    @Test
    void rejectsHitOfAnotherReader() {
        Write patch = checker.beginPatch(document, new Access(2, 0), 0);
        checkSearch(new Freshness(11, 11, 0), createHit(patch, 11, 1));
        assertViolated(Promise.HIT_IS_PERMITTED);
    }

    @Test
    void acceptsAnyScoreButNoMissingChunkInKeywordMode() {
        probe = probe.withRanking(SearchMode.KEYWORD, 0);
        checkSearch(new Freshness(10, 10, 0), createHit(put, 10, 17));
        assertViolated();
        checkSearch(new Freshness(10, 10, 0));
        assertViolated(Promise.SEARCH_IS_COMPLETE);
    }

    @Test
    void rejectsMoreHitsOfADocumentThanRequested() {
        probe = probe.withRanking(SearchMode.HYBRID, 1);
        checkSearch(new Freshness(10, 10, 0), createHit(put, 10, 1), createHit(put, 10, 1));
        assertViolated(Promise.NO_DUPLICATE_HIT, Promise.HITS_ARE_LIMITED);
    }

    @Test
    void rejectsWrongScore() {
        checkSearch(new Freshness(10, 10, 0), createHit(put, 10, 0.98));
        assertViolated(Promise.SCORES_ARE_CORRECT);
    }

    @Test
    void rejectsEmptyResponseUnlessItReportsTheLag() {
        nowNanos += 3_000_000_000L;
        checkSearch(new Freshness(10, 9, 3000));
        assertViolated();
        checkSearch(new Freshness(10, 9, 1000));
        assertViolated(Promise.FRESHNESS_IS_TRUTHFUL);
        checkSearch(new Freshness(10, 10, 0));
        assertViolated(Promise.FRESHNESS_IS_TRUTHFUL, Promise.SEARCH_IS_COMPLETE);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    private void checkSearch(Freshness freshness, Hit... hits) {
        new SearchCheck(
                        checker,
                        probe,
                        checker.beginRead(workspace),
                        new SearchResponse(List.of(hits), freshness, false))
                .runChecks(64);
    }

    /** Returns a hit with the text of the first put and the attributes of {@code write}. */
    private Hit createHit(Write write, long version, double score) {
        byte[] text = probe.query().getBytes(UTF_8);
        String hash = ChunkHash.hashText(text, 0, text.length).toString();
        return new Hit(
                document.getId(),
                version,
                0,
                hash,
                String.valueOf(put.id),
                0,
                probe.query(),
                Map.of("write", write.id, "group", 0),
                score);
    }

    private void assertViolated(Promise... promises) {
        assertThat(violations.getCounts().keySet()).containsExactlyInAnyOrder(promises);
    }
}
