package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.keyword.PostingsResources;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyword searches and splits while the postings are absent, outdated or far behind the rows. All times are virtual. */
class KeywordAvailabilitySimulationTest {
    private static final List<String> TEXT_NODES = List.of("text-1", "text-2");
    /** Too many for a scan, also after a split. */
    private static final int PAGE_COUNT = 200;

    private static final String SEARCH = "{'mode': 'keyword', 'query': 'apollo'}";

    private final SimulatedApi api = new SimulatedApi(
            1,
            Map.of(
                    "keyword.index_threshold_chunks",
                    "16",
                    "store.flush_interval",
                    "5s",
                    "operation.stall_timeout",
                    "8s"));
    private final TestWorkspace workspace = api.workspace;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchDuringTheFirstBuildIsPartialAndReportsItsLag(boolean spansShards) {
        long firstVersion = workspace.putText("first", "apollo");
        long firstMillis = api.getNowMillis();
        writePages();
        if (spansShards) {
            api.splitShard("text");
        }
        delayIndexing(TEXT_NODES, 30);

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
    void searchDuringABuildFindsTheIndexedPages() {
        writeLongPages();
        delayIndexing(TEXT_NODES, 10);
        workspace.searchDocuments(SEARCH);
        api.simulation.runFor(Duration.ofSeconds(12));

        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.listHitValues("document_id")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replicaWithoutPostingsAnswersOnlyAfterAFailover(int slowIndex) {
        writePages();
        delayIndexing(List.of(TEXT_NODES.get(slowIndex)), 40);
        assertThat(workspace.searchDocuments(SEARCH).isPartial()).isFalse();

        api.cluster.killNode(TEXT_NODES.get(1 - slowIndex));
        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.getFreshness("lag_ms")).isGreaterThan(3000);
        assertThat(workspace.searchLatest(SEARCH).listHitValues("document_id")).hasSize(10);
    }

    @Test
    void splitCompletesIfItsPostingsTakeLongerThanTheStallTimeout() {
        writeLongPages();
        workspace.searchLatest(SEARCH);
        delayIndexing(TEXT_NODES, 3);

        long startMillis = api.getNowMillis();
        api.splitShard("text");
        assertThat(api.getNowMillis() - startMillis).isGreaterThan(11_000);
        assertThat(workspace.searchDocuments(SEARCH).isPartial()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfManyChunksIsIndexedWithoutFurtherChanges(boolean deletesPage) {
        buildPostings();
        workspace.putText("long", TestWorkspace.createPage("gemini", 100) + " 0zq1marker9");
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(postingsContain("zq1marker9")).isTrue();

        if (deletesPage) {
            workspace.deleteDocument("long").requireSuccess();
        } else {
            workspace.putText("long", "short");
        }
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(postingsContain("zq1marker9")).isFalse();
    }

    @Test
    void bulkChangeThatIsNotIndexedGivesNoOutdatedCandidates() {
        workspace.putText("public", "apollo has the lowest score here");
        buildPostings();
        delayIndexing(TEXT_NODES, 60);
        workspace.writeOperations(
                PAGE_COUNT,
                index -> index % 2 == 0
                        ? workspace.createOperation("patch", "d" + index, "readers", List.of("ann"))
                        : workspace.createOperation("delete", "d" + index));
        api.waitUntilSettled();

        Reply reply = workspace.searchDocuments(SEARCH);
        assertThat(reply.listHitValues("document_id")).containsExactly("public");
        assertThat(reply.getFreshness("lag_ms")).isGreaterThan(3000);
        assertThat(api.readCounter("search.stale.candidates")).isZero();
    }

    @Test
    void postingsOfAnEarlierFormatAreBuiltAgainWithoutASearch() {
        buildPostings();
        long builtCount = api.cluster.sumCounter("worthwise.keyword.indexed.chunks");
        for (String node : TEXT_NODES) {
            writeFirstFormatVersion(node);
            api.cluster.killNode(node);
            api.cluster.startNode(node);
        }
        api.simulation.runFor(Duration.ofSeconds(20));

        assertThat(api.cluster.sumCounter("worthwise.keyword.indexed.chunks"))
                .isPositive()
                .isEqualTo(2 * builtCount);
        assertThat(api.cluster.sumCounter("worthwise.keyword.discarded.indexes"))
                .isZero();
        assertThat(workspace.searchLatest(SEARCH).listHitValues("document_id")).hasSize(10);
    }

    private void writePages() {
        workspace.writeOperations(PAGE_COUNT, index -> workspace.createOperation("put", "d" + index, "text", "apollo"));
        api.waitUntilSettled();
    }

    /** Their postings take six steps of the indexer. Equal chunks are embedded only once. */
    private void writeLongPages() {
        String text = ("apollo ".repeat(95) + "\n\n").repeat(2100);
        for (int index = 0; index < 24; index++) {
            workspace.putText("d" + index, text);
        }
        api.waitUntilSettled();
    }

    private void buildPostings() {
        writePages();
        workspace.searchLatest(SEARCH);
        api.simulation.runFor(Duration.ofSeconds(20));
    }

    private void delayIndexing(List<String> nodes, int secondsPerStep) {
        nodes.forEach(node -> api.cluster
                .findProcess(node)
                .delayWorkerPools(PostingsResources.INDEXING_CORE_SHARE, Duration.ofSeconds(secondsPerStep)));
    }

    private boolean postingsContain(String text) {
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress(TEXT_NODES.getFirst()));
        return disk.listPaths().stream()
                .anyMatch(path ->
                        path.contains("/keyword/") && new String(disk.readPath(path), ISO_8859_1).contains(text));
    }

    /** The commit file is one block. It ends with Lucene's checksum, and then the block's. */
    private void writeFirstFormatVersion(String node) {
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress(node));
        String path = disk.listPaths().stream()
                .filter(name -> name.contains("/keyword/segments_"))
                .findFirst()
                .orElseThrow();
        ByteBuffer content = ByteBuffer.wrap(disk.readPath(path));
        String key = "format_version";
        content.put(new String(content.array(), ISO_8859_1).indexOf(key) + key.length() + 1, (byte) '1');
        int blockEnd = content.limit() - Integer.BYTES;
        Checksum luceneChecksum = new CRC32();
        luceneChecksum.update(content.array(), 0, blockEnd - Long.BYTES);
        content.putLong(blockEnd - Long.BYTES, luceneChecksum.getValue());
        Checksum blockChecksum = new CRC32C();
        blockChecksum.update(content.array(), 0, blockEnd);
        content.putInt(blockEnd, (int) blockChecksum.getValue());
        try (DiskFile file = api.cluster.findProcess(node).getDisk().openFile(path)) {
            file.write(0, content);
            file.sync();
        }
    }
}
