package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyword searches of a workspace that has postings. All times are virtual. */
class KeywordIndexSimulationTest {
    private static final int DOCUMENT_COUNT = 120;
    private static final int WORD_COUNT = 60;

    private final Map<String, Page> pagesById = new TreeMap<>();
    private SimulatedApi api;
    private TestWorkspace workspace;
    private SplittableRandom random;

    /** {@code paragraphs} are the chunks. */
    private record Page(String title, List<String> paragraphs, String reader, int size) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void findsExactlyTheMatchesThroughEditsCrashesAndSplits(long seed) {
        startCluster(seed, 128, seed % 2 == 0);
        for (int round = 0; round < 40; round++) {
            for (int count = random.nextInt(30); count > 0; count--) {
                editPage("d" + random.nextInt(DOCUMENT_COUNT));
            }
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> crashTextNodes();
                case 3 -> {
                    if (round < 20) {
                        api.splitShard("text");
                    }
                }
                case 4 -> {
                    long version = workspace.deleteWorkspace().getVersion();
                    api.client
                            .sendRequest("PUT", workspace.getPath(), "", "If-Match", "\"" + version + "\"")
                            .requireSuccess();
                    pagesById.clear();
                    writePages();
                }
                default -> api.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
            }
            assertSearchMatchesPages();
            assertSearchMatchesPages();
        }
        runOperation("verifications");
        assertThat(sumCounter("index.searches")).isGreaterThan(30);
        assertThat(sumCounter("discarded.indexes")).isZero();
    }

    @Test
    void scoresAreTheSameForAScanForPostingsAndAfterSplits() {
        startCluster(1, 16_384);
        List<Double> scanned = listScores();
        assertThat(sumCounter("indexed.chunks")).isZero();

        startCluster(1, 64);
        assertThat(listScores()).hasSize(50).isEqualTo(scanned);
        assertThat(sumCounter("scanned.chunks")).isZero();
        for (int count = 0; count < 2; count++) {
            api.splitShard("text");
            assertThat(listScores()).isEqualTo(scanned);
        }
        assertThat(sumCounter("scanned.chunks")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuedDocumentsCountOnceInTheStatistics(boolean spansShards) {
        startCluster(1, 128);
        if (spansShards) {
            api.splitShard("text");
        }
        List<Double> expectedScores = listScores();
        String documentId = pagesById.keySet().stream()
                .filter(id -> pagesById.get(id).paragraphs.size() == 1)
                .findFirst()
                .orElseThrow();

        workspace.patchDocument(documentId, "{'attributes': {'size': 11}}").requireSuccess();

        assertThat(listScores()).isEqualTo(expectedScores);
        assertThat(sumCounter("scanned.chunks")).isPositive();
    }

    @Test
    void indexesOnlyChangedChunksAndOnlyOnceASearchNeedsThem() {
        startCluster(1, 256);
        long builtCount = sumCounter("indexed.chunks");
        for (int index = 0; index < 20; index++) {
            Page page = pagesById.get("d" + index);
            List<String> paragraphs = new ArrayList<>(page.paragraphs);
            paragraphs.add(createParagraph());
            putPage("d" + index, new Page(page.title, paragraphs, page.reader, page.size));
        }
        api.simulation.runFor(Duration.ofMinutes(1));
        assertThat(sumCounter("indexed.chunks")).isEqualTo(builtCount);

        Reply first = workspace.searchDocuments("{'mode': 'keyword', 'query': 'w1'}");
        assertThat(first.getFreshness("lag_ms")).isZero();
        api.simulation.runFor(Duration.ofSeconds(1));
        assertThat(sumCounter("indexed.chunks")).isEqualTo(builtCount + 20);
    }

    @Test
    void freshnessIsTruthfulWhileThePostingsTrailTheRows() {
        startCluster(1, 256);
        Map<String, Long> versionsById = new TreeMap<>();
        int laggingCount = 0;
        for (int index = 0; index < 100; index++) {
            versionsById.put("new" + index, workspace.putText("new" + index, "apollo"));
            api.simulation.runFor(Duration.ofMillis(random.nextInt(60, 150)));
            Reply reply = workspace.searchDocuments("{'mode': 'keyword', 'query': 'apollo', 'top_k': 100}");
            long searchableVersion = reply.getFreshness("searchable_version");
            assertThat(reply.listHitValues("document_id"))
                    .containsAll(versionsById.keySet().stream()
                            .filter(id -> versionsById.get(id) <= searchableVersion)
                            .toList());
            assertThat(reply.getFreshness("lag_ms")).isLessThan(2500);
            laggingCount += reply.listHitValues("document_id").size() < index ? 1 : 0;
        }
        assertThat(laggingCount).isPositive();
    }

    @Test
    void readersThatAreTooManyToIndexStillApply() {
        startCluster(1, 64);
        List<String> readers =
                IntStream.range(0, 1000).mapToObj(index -> "reader" + index).toList();
        workspace
                .putDocument(
                        "long",
                        Map.of("title", "apollo", "text", TestWorkspace.createPage("a", 200), "readers", readers))
                .requireSuccess();
        workspace.putText("public", "apollo " + createParagraph());
        api.waitUntilSettled();

        assertThat(workspace
                        .searchLatest("{'mode': 'keyword', 'query': 'apollo'}")
                        .listHitValues("document_id"))
                .containsExactly("public");
        assertThat(api.readCounter("search.stale.candidates")).isZero();
        assertThat(workspace
                        .searchLatest("{'mode': 'keyword', 'query': 'apollo', 'principals': ['reader7']}")
                        .listHitValues("document_id"))
                .hasSize(10)
                .containsOnly("long");
    }

    @Test
    void firstSearchBuildsThePostingsAndASplitKeepsThem() {
        startCluster(1, 16, false);
        api.waitUntilSettled();
        api.splitShard("text");
        assertThat(sumCounter("indexed.chunks")).isZero();

        assertSearchMatchesPages();
        api.splitShard("text");
        long builtCount = sumCounter("indexed.chunks");
        assertSearchMatchesPages();
        assertThat(sumCounter("indexed.chunks")).isPositive().isEqualTo(builtCount);
        assertThat(sumCounter("scanned.chunks")).isZero();
    }

    @Test
    void restartAndMoveKeepThePostings() {
        startCluster(1, 64);
        long builtCount = sumCounter("indexed.chunks");
        crashTextNodes();
        for (String node : List.of("text-1", "text-2")) {
            api.cluster.addNode("text");
            api.simulation.runFor(Duration.ofSeconds(5));
            runOperation("drains", Map.of("node", node));
        }

        assertSearchMatchesPages();
        assertThat(sumCounter("scanned.chunks")).isZero();
        assertThat(sumCounter("indexed.chunks")).isEqualTo(builtCount);
    }

    @Test
    void damagedPostingsAreBuiltAgain() {
        startCluster(1, 64);
        for (String node : List.of("text-1", "text-2")) {
            api.cluster.killNode(node);
            SimulatedDisk disk = getDisk(node);
            listPostingsPaths(disk).stream()
                    .filter(path -> path.endsWith(".cfs"))
                    .forEach(path -> disk.corruptPath(path, random));
            api.cluster.startNode(node);
        }
        assertSearchMatchesPages();
        workspace.deleteDocument("d0").requireSuccess();
        pagesById.remove("d0");
        runOperation("compactions");

        assertThat(sumCounter("discarded.indexes")).isEqualTo(2);
        assertThat(api.cluster.sumCounter("worthwise.store.rebuilds")).isZero();
        api.simulation.runFor(Duration.ofSeconds(5));
        long scannedCount = sumCounter("scanned.chunks");
        assertSearchMatchesPages();
        assertThat(sumCounter("scanned.chunks")).isEqualTo(scannedCount);
    }

    @Test
    void compactionErasesTermsFromThePostings() {
        startCluster(1, 1);
        // The live documents keep the segment from being dropped whole.
        workspace.writeOperations(200, index -> switch (index) {
            case 100 -> workspace.createOperation("put", "a", "text", "kept", "title", "0zq1title9");
            case 101 -> workspace.createOperation("put", "b", "text", "1zq2text9");
            default -> workspace.createOperation("put", "live" + index, "text", "kept");
        });
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(readPostings()).contains("zq1title9", "zq2text9");

        workspace.patchDocument("a", "{'title': 'other'}").requireSuccess();
        workspace.deleteDocument("b").requireSuccess();
        runOperation("compactions");
        assertThat(readPostings()).doesNotContain("zq1title9", "zq2text9").contains("kept");

        workspace.deleteWorkspace().requireSuccess();
        runOperation("compactions");
        assertThat(readPostings()).doesNotContain("kept");
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 16_384})
    void laggingTextStoreGivesNoHitOnReplacedContent(int threshold) {
        startCluster(1, threshold);
        for (String id : List.of("renamed", "hidden", "deleted", "filled", "kept")) {
            workspace
                    .putDocument(id, Map.of("title", "apollo", "text", id.equals("kept") ? "apollo" : ""))
                    .requireSuccess();
        }
        api.waitUntilSettled();
        api.stallFeed("text");
        long version = workspace.patchDocument("renamed", "{'title': 'gemini'}").getVersion();
        workspace.patchDocument("kept", "{'title': 'gemini'}").requireSuccess();
        workspace.patchDocument("hidden", "{'readers': ['ann']}").requireSuccess();
        workspace.deleteDocument("deleted").requireSuccess();
        workspace.putDocument("filled", "{'title': 'apollo', 'text': 'text'}").requireSuccess();

        Reply reply = workspace.searchDocuments("{'mode': 'keyword', 'query': 'apollo'}");
        assertThat(reply.listHitValues("document_id")).containsExactly("kept");
        assertThat(reply.getFreshness("searchable_version")).isLessThan(version);
        assertThat(workspace
                        .searchDocuments("{'mode': 'hybrid', 'query': 'apollo', 'timeout_ms': 10000}")
                        .listHitValues("document_id"))
                .startsWith("kept")
                .doesNotContain("renamed", "hidden", "deleted", "filled");
    }

    @ParameterizedTest
    @ValueSource(ints = {256, 16_384})
    void replacedTitleScoresOnlyWhileItsChangeIsReportedAsLag(int threshold) {
        startCluster(1, threshold);
        workspace
                .putDocument("renamed", "{'title': 'apollo', 'text': 'apollo'}")
                .requireSuccess();
        workspace.putText("other", "apollo apollo");
        api.waitUntilSettled();
        api.stallFeed("text");
        long version = workspace.patchDocument("renamed", "{'title': 'gemini'}").getVersion();
        String query = "{'mode': 'keyword', 'query': 'apollo'}";

        Reply reply = workspace.searchDocuments(query);
        assertThat(reply.listHitValues("document_id")).containsExactly("renamed", "other");
        assertThat(reply.getFreshness("searchable_version")).isLessThan(version);

        api.simulation.getNetwork().removeInterceptor();
        assertThat(workspace.searchLatest(query).listHitValues("document_id")).containsExactly("other", "renamed");
    }

    private void startCluster(long seed, int threshold) {
        startCluster(seed, threshold, true);
    }

    private void startCluster(long seed, int threshold, boolean eagerIndexing) {
        api = new SimulatedApi(
                seed,
                Map.of(
                        "keyword.index_threshold_chunks",
                        Integer.toString(threshold),
                        "keyword.eager_indexing",
                        Boolean.toString(eagerIndexing),
                        "copy.min_file_copy_size",
                        "0",
                        "store.flush_interval",
                        "5s"));
        workspace = api.workspace;
        random = new SplittableRandom(seed);
        writePages();
        api.simulation.runFor(Duration.ofSeconds(20));
    }

    private void writePages() {
        workspace.writeOperations(DOCUMENT_COUNT, index -> {
            Page page = createPage();
            pagesById.put("d" + index, page);
            Map<String, Object> operation = workspace.createOperation("put", "d" + index);
            operation.putAll(formatPage(page));
            return operation;
        });
    }

    private void editPage(String id) {
        Page old = pagesById.get(id);
        Page next = createPage();
        switch (old == null ? 0 : random.nextInt(5)) {
            case 0 -> putPage(id, next);
            case 1 -> {
                putPage(
                        id,
                        new Page(
                                old.title,
                                Stream.concat(
                                                next.paragraphs.stream(),
                                                old.paragraphs.stream().skip(1))
                                        .toList(),
                                old.reader,
                                old.size));
            }
            case 2 -> {
                workspace.patchDocument(id, Map.of("title", next.title)).requireSuccess();
                pagesById.put(id, new Page(next.title, old.paragraphs, old.reader, old.size));
            }
            case 3 -> {
                workspace
                        .patchDocument(
                                id, Map.of("readers", List.of(next.reader), "attributes", Map.of("size", next.size)))
                        .requireSuccess();
                pagesById.put(id, new Page(old.title, old.paragraphs, next.reader, next.size));
            }
            default -> {
                workspace.deleteDocument(id).requireSuccess();
                pagesById.remove(id);
            }
        }
    }

    private void putPage(String id, Page page) {
        workspace.putDocument(id, formatPage(page)).requireSuccess();
        pagesById.put(id, page);
    }

    private static Map<String, Object> formatPage(Page page) {
        return Map.of(
                "title",
                page.title,
                "text",
                String.join("\n\n", page.paragraphs),
                "readers",
                List.of(page.reader),
                "attributes",
                Map.of("size", page.size));
    }

    private Page createPage() {
        return new Page(
                chooseWord(),
                Stream.generate(this::createParagraph).limit(random.nextInt(5)).toList(),
                "u" + random.nextInt(3),
                random.nextInt(10));
    }

    /** No two paragraphs fit into one chunk. */
    private String createParagraph() {
        return (chooseWord() + " ").repeat(random.nextInt(1, 4)) + "filler ".repeat(random.nextInt(100, 150)) + "x"
                + random.nextInt(1 << 30);
    }

    private String chooseWord() {
        return "w" + random.nextInt(WORD_COUNT);
    }

    private void assertSearchMatchesPages() {
        List<String> words = Stream.generate(this::chooseWord).limit(10).toList();
        int minSize = random.nextInt(5);
        List<String> expected = new ArrayList<>();
        pagesById.forEach((id, page) -> {
            for (String text : page.paragraphs.isEmpty() ? List.of("") : page.paragraphs) {
                if (!page.reader.equals("u2")
                        && page.size > minSize
                        && (words.contains(page.title) || words.contains(text.split(" ", -1)[0]))) {
                    expected.add(id + " " + text.hashCode());
                }
            }
        });
        Reply reply = workspace.searchLatest(Map.of(
                "mode",
                "keyword",
                "query",
                String.join(" ", words),
                "top_k",
                1000,
                "principals",
                List.of("u0", "u1"),
                "filter",
                Map.of("size", Map.of("gt", minSize))));
        assertThat(reply.body()
                        .path("hits")
                        .valueStream()
                        .map(hit -> hit.path("document_id").asText() + " "
                                + hit.path("text").asText().hashCode()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private List<Double> listScores() {
        return workspace
                .searchLatest("{'mode': 'keyword', 'query': 'w1 w2 w3 filler', 'top_k': 50, 'principals': ['u0']}")
                .listHitValues("score")
                .stream()
                .map(Double::valueOf)
                .toList();
    }

    /** Lets each node crash at one of its next disk operations, or else a little later. */
    private void crashTextNodes() {
        List<String> nodes = List.of("text-1", "text-2");
        nodes.forEach(node -> api.cluster.findProcess(node).crashAtDiskOperation(random.nextInt(1, 100)));
        api.simulation.runFor(Duration.ofMillis(random.nextInt(6000)));
        nodes.forEach(api.cluster::killNode);
        nodes.forEach(api.cluster::startNode);
    }

    private void runOperation(String kind) {
        runOperation(kind, Map.of());
    }

    private void runOperation(String kind, Object body) {
        String uri = "/v1/admin/operations/"
                + api.client
                        .sendRequest("POST", "/v1/admin/" + kind, body)
                        .requireStatus(202)
                        .path("operation_id")
                        .asText();
        api.simulation.runFor(Duration.ofSeconds(40));
        JsonNode operation = api.client.sendRequest("GET", uri).requireSuccess();
        assertThat(operation.path("state").asText()).as(operation::toString).isEqualTo("succeeded");
        assertThat(operation.at("/result/mismatched_count").asLong())
                .as(operation::toString)
                .isZero();
    }

    private String readPostings() {
        SimulatedDisk disk = getDisk("text-1");
        return listPostingsPaths(disk).stream()
                .map(path -> new String(disk.readPath(path), StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
    }

    private static List<String> listPostingsPaths(SimulatedDisk disk) {
        return disk.listPaths().stream()
                .filter(path -> path.contains("/keyword/"))
                .toList();
    }

    private SimulatedDisk getDisk(String node) {
        return api.simulation.getDisk(SimulatedCluster.getAddress(node));
    }

    private long sumCounter(String name) {
        return api.cluster.sumCounter("worthwise.keyword." + name);
    }
}
