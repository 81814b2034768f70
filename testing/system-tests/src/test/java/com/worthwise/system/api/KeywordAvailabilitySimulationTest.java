package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.store.text.TextStoreFactory;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyword searches, changes and splits while a backfill builds the postings. All times are virtual. */
class KeywordAvailabilitySimulationTest {
    private static final List<String> TEXT_NODES = List.of("text-1", "text-2");
    private static final int PAGE_COUNT = 200;
    private static final String SEARCH = "{'mode': 'keyword', 'query': 'apollo'}";

    private final SimulatedApi api =
            new SimulatedApi(1, Map.of("store.flush_interval", "5s", "operation.stall_timeout", "8s"));
    private final TestWorkspace workspace = api.workspace;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchDuringTheBackfillIsPartialAndReportsItsLag(boolean spansShards) {
        long firstVersion = workspace.putText("first", "apollo");
        long firstMillis = api.getNowMillis();
        writePages();
        if (spansShards) {
            api.splitShard("text");
        }
        restartWithoutPostings(TEXT_NODES, 30);

        for (String mode : List.of("keyword", "hybrid")) {
            long ageMillis = api.getNowMillis() - firstMillis;
            Reply reply = workspace.searchDocuments(Map.of("mode", mode, "query", "apollo"));
            assertThat(reply.isPartial()).isTrue();
            assertThat(reply.getFreshness("searchable_version")).isLessThan(firstVersion);
            assertThat(reply.getFreshness("lag_ms")).isBetween(ageMillis, ageMillis + 5000);
            assertThat(reply.listHitValues("document_id")).hasSize(mode.equals("hybrid") ? 10 : 0);
        }
        workspace
                .searchDocuments(Map.of("mode", "keyword", "query", "apollo", "min_version", firstVersion))
                .requireProblem(503, "version_not_searchable");
        assertThat(workspace.searchLatest(SEARCH).listHitValues("document_id")).hasSize(10);
    }

    @Test
    void searchDuringTheBackfillFindsTheIndexedPages() {
        writeLongPages();
        restartWithoutPostings(TEXT_NODES, 10);
        api.simulation.runFor(Duration.ofSeconds(12));

        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.listHitValues("document_id")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replicaWithoutPostingsAnswersOnlyAfterAFailover(int slowIndex) {
        writePages();
        restartWithoutPostings(List.of(TEXT_NODES.get(slowIndex)), 40);
        assertThat(workspace.searchDocuments(SEARCH).isPartial()).isFalse();

        api.cluster.killNode(TEXT_NODES.get(1 - slowIndex));

        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.getFreshness("lag_ms")).isGreaterThan(3000);
        assertThat(workspace.searchLatest(SEARCH).listHitValues("document_id")).hasSize(10);
    }

    @Test
    void splitDuringTheBackfillGivesCompletePostings() {
        writeLongPages();
        restartWithoutPostings(TEXT_NODES, 600);

        api.splitShard("text");

        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.listHitValues("document_id")).hasSize(10);
    }

    @Test
    void backfillResumesAfterARestart() {
        writeLongPages();
        restartWithoutPostings(TEXT_NODES, 4);
        api.simulation.runFor(Duration.ofSeconds(30));
        TEXT_NODES.forEach(api.cluster::killNode);
        long indexedCount = api.cluster.sumCounter("worthwise.keyword.indexed.chunks");
        TEXT_NODES.forEach(api.cluster::startNode);

        assertThat(workspace.searchLatest(SEARCH).listHitValues("document_id")).hasSize(10);
        api.simulation.runFor(Duration.ofSeconds(5));
        assertThat(api.cluster.sumCounter("worthwise.keyword.indexed.chunks") - indexedCount)
                .isBetween(2L, 2L * 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void changesOnBothSidesOfTheBackfillReachThePostings(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        writeLongPages();
        restartWithoutPostings(TEXT_NODES, 1);
        Set<String> expectedIds =
                IntStream.range(0, 24).mapToObj(index -> "d" + index).collect(Collectors.toSet());

        for (int count = 0; count < 30; count++) {
            String id = "d" + random.nextInt(40);
            switch (random.nextInt(3)) {
                case 0 -> workspace.putText(id, "gemini");
                case 1 -> workspace.deleteDocument(id);
                default -> workspace.putText(id, "apollo " + count);
            }
            Reply document = workspace.getDocument(id);
            expectedIds.remove(id);
            if (document.body().path("text").asText().startsWith("apollo")) {
                expectedIds.add(id);
            }
            api.simulation.runFor(Duration.ofMillis(random.nextInt(700)));
        }

        for (String node : TEXT_NODES) {
            api.simulation.runFor(Duration.ofSeconds(25));
            api.cluster.killNode(node);
            assertThat(workspace
                            .searchLatest("{'mode': 'keyword', 'query': 'apollo', 'top_k': 100}")
                            .listHitValues("document_id"))
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
            api.cluster.startNode(node);
        }
        assertThat(api.readCounter("search.stale.candidates")).isZero();
    }

    @Test
    void bulkChangeGivesNoOutdatedCandidates() {
        workspace.putText("public", "apollo has the lowest score here");
        writePages();
        api.simulation.runFor(Duration.ofSeconds(20));
        workspace.writeOperations(
                PAGE_COUNT,
                index -> index % 2 == 0
                        ? workspace.createOperation("patch", "d" + index, "readers", List.of("ann"))
                        : workspace.createOperation("delete", "d" + index));
        api.waitUntilSettled();

        assertThat(workspace.searchDocuments(SEARCH).listHitValues("document_id"))
                .containsExactly("public");
        assertThat(api.readCounter("search.stale.candidates")).isZero();
    }

    private void writePages() {
        workspace.writeOperations(PAGE_COUNT, index -> workspace.createOperation("put", "d" + index, "text", "apollo"));
        api.waitUntilSettled();
    }

    /** Each takes one step of the backfill. Equal chunks are embedded and indexed only once. */
    private void writeLongPages() {
        String text = ("apollo ".repeat(95) + "\n\n").repeat(2100);
        for (int index = 0; index < 24; index++) {
            workspace.putText("d" + index, text);
        }
        api.waitUntilSettled();
    }

    private void restartWithoutPostings(List<String> nodes, int secondsPerStep) {
        // An idle replica writes its buffer to a segment.
        api.simulation.runFor(Duration.ofSeconds(25));
        for (String node : nodes) {
            Disk disk = api.cluster.findProcess(node).getDisk();
            api.simulation.getDisk(SimulatedCluster.getAddress(node)).listPaths().stream()
                    .filter(path -> path.contains("/segments/"))
                    .forEach(disk::deletePath);
            api.cluster.killNode(node);
            api.cluster.startNode(node);
            api.cluster
                    .findProcess(node)
                    .delayWorkerPools(TextStoreFactory.BACKFILL_CORE_SHARE, Duration.ofSeconds(secondsPerStep));
        }
        api.simulation.runFor(Duration.ofSeconds(3));
    }
}
