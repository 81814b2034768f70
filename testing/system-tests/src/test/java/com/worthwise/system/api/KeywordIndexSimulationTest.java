package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.workload.ExactBm25;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyword searches of a cluster, compared with a plain scan of the pages. All times are virtual. */
class KeywordIndexSimulationTest {
    private static final int DOCUMENT_COUNT = 120;
    private static final int WORD_COUNT = 60;

    private static final Map<String, String> SETTINGS =
            Map.of("copy.min_file_copy_size", "0", "store.flush_interval", "5s");

    private final Map<String, Page> pagesById = new TreeMap<>();
    private SimulatedApi api;
    private TestWorkspace workspace;
    private SplittableRandom random;

    /** Unless it is empty, half of the new titles are this. */
    private String identifier = "";

    /** {@code paragraphs} are the chunks. */
    private record Page(String title, List<String> paragraphs, String reader, int size) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void scoresEqualAPlainScanThroughEditsCrashesAndSplits(long seed) {
        startCluster(seed);
        for (int round = 0; round < 40; round++) {
            editPages(random.nextInt(30));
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

    /** Its text replicas are created before cluster version 5 is active. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void newClusterFindsAnIdentifierPartOfItsFirstPage(long seed) {
        api = new SimulatedApi(seed, SETTINGS);
        workspace = api.workspace;
        putPage("first", new Page("Notes", List.of("Use OAuth2Client here."), "u0", 9));

        Reply reply = workspace.searchLatest("{'mode': 'keyword', 'query': 'oauth', 'principals': ['u0']}");

        assertThat(reply.listHitValues("document_id")).containsExactly("first");
    }

    /** Each search is complete, and the scores for the words that both analyses have never change. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void finalizationExtendsThePostingsThroughEditsAndCrashes(long seed) {
        Simulation simulation = new Simulation(seed);
        simulation
                .getNetwork()
                .setInterceptor(
                        (message, deliver) -> deliver.accept(SimulatedCluster.reportOldestVersion(message.payload())));
        identifier = "OAuth2Client";
        startCluster(
                seed,
                new SimulatedApi(
                        seed,
                        new SimulatedCluster(
                                simulation, SimulatedCluster.SEPARATE_ROLES, SETTINGS, 0, new SimulatedObjectStore()),
                        "gateway-1"));
        editPages(60);
        assertThat(workspace
                        .searchLatest("{'mode': 'keyword', 'query': 'oauth', 'principals': ['u0']}")
                        .listHitValues("document_id"))
                .isEmpty();

        simulation.getNetwork().setInterceptor((message, deliver) -> deliver.accept(message.payload()));
        simulation.runFor(Duration.ofSeconds(3));
        api.client.sendRequest("POST", "/v1/admin/upgrade/finalizations", Map.of());
        for (int round = 0; round < 30; round++) {
            editPages(20);
            simulation.runFor(Duration.ofMillis(random.nextInt(500)));
            if (random.nextInt(6) == 0) {
                crashTextNodes();
            }
            assertSearchMatchesPages();
        }
        runOperation("verifications");

        assertSearchMatchesPages(List.of("oauth"), page -> page.title.contains(identifier));
        assertThat(sumCounter("discarded.indexes")).isZero();
    }

    @Test
    void longTitleCountsForEveryChunkWhileThePageGrowsPastItsLimitAndShrinks() {
        startCluster(1);
        String title = "word ".repeat(818) + "end";
        List<String> paragraphs =
                Stream.generate(this::createParagraph).limit(1030).toList();
        for (int paragraphCount : List.of(1020, 1030, 1021)) {
            putPage("long", new Page(title, paragraphs.subList(0, paragraphCount), "u0", 9));
            Reply reply =
                    workspace.searchLatest("{'mode': 'keyword', 'query': 'end', 'top_k': 50, 'principals': ['u0']}");
            assertThat(reply.listHitValues("document_id")).hasSize(paragraphCount == 1030 ? 1 : 50);
            runOperation("verifications");
        }
    }

    @Test
    void splitsKeepTheScores() {
        startCluster(1);
        List<Double> expectedScores = listScores();
        assertThat(expectedScores).hasSize(50);

        for (int count = 0; count < 2; count++) {
            api.splitShard("text");
            long indexedCount = sumCounter("indexed.chunks");
            assertThat(listScores()).isEqualTo(expectedScores);
            api.simulation.runFor(Duration.ofSeconds(10));
            assertThat(sumCounter("indexed.chunks")).isEqualTo(indexedCount);
        }
    }

    @Test
    void eachReplicaIndexesOnlyTheNewChunksOfAChange() {
        startCluster(1);
        long expectedCount = sumCounter("indexed.chunks");

        for (int index = 0; index < 20; index++) {
            Page page = pagesById.get("d" + index);
            List<String> paragraphs = new ArrayList<>(page.paragraphs);
            paragraphs.add(createParagraph());
            putPage("d" + index, new Page(page.title, paragraphs, page.reader, page.size));
            workspace
                    .patchDocument("d" + index, "{'title': 'renamed', 'readers': ['ann'], 'attributes': {'size': 11}}")
                    .requireSuccess();
        }
        api.waitUntilSettled();

        assertThat(sumCounter("indexed.chunks")).isEqualTo(expectedCount + 2 * 20);
    }

    @Test
    void titleThatChangesAndReturnsWithinABatchOfTheFeedKeepsItsTerms() {
        startCluster(1);
        for (List<String> titles :
                List.of(List.of("w1", "w2", "w2"), List.of("w2", "w3", "w2"), List.of("w2", "w2", "w4"))) {
            Page page = pagesById.get("d0");
            workspace.writeOperations(
                    titles.size(),
                    index -> workspace.createOperation(
                            "patch",
                            "d0",
                            "title",
                            titles.get(index),
                            "attributes",
                            Map.of("size", 7 + index),
                            "readers",
                            List.of("u0")));
            pagesById.put("d0", new Page(titles.getLast(), page.paragraphs, "u0", 9));
            assertSearchMatchesPages(List.of("w1", "w2", "w3", "w4"));
        }
        runOperation("verifications");
    }

    @Test
    void freshnessIsTruthful() {
        startCluster(1);
        Map<String, Long> versionsById = new TreeMap<>();

        for (int index = 0; index < 100; index++) {
            versionsById.put("new" + index, workspace.putText("new" + index, "apollo"));
            api.simulation.runFor(Duration.ofMillis(random.nextInt(150)));
            Reply reply = workspace.searchDocuments("{'mode': 'keyword', 'query': 'apollo', 'top_k': 100}");
            long searchableVersion = reply.getFreshness("searchable_version");
            assertThat(reply.listHitValues("document_id"))
                    .containsAll(versionsById.keySet().stream()
                            .filter(id -> versionsById.get(id) <= searchableVersion)
                            .toList());
            assertThat(reply.getFreshness("lag_ms")).isLessThan(2500);
        }
    }

    @Test
    void longListOfReadersApplies() {
        startCluster(1);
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
    void restartAndMoveKeepThePostings() {
        startCluster(1);
        long builtCount = sumCounter("indexed.chunks");
        crashTextNodes();
        for (String node : List.of("text-1", "text-2")) {
            api.cluster.addNode("text");
            api.simulation.runFor(Duration.ofSeconds(5));
            runOperation("drains", Map.of("node", node));
        }

        assertSearchMatchesPages();

        assertThat(sumCounter("indexed.chunks")).isEqualTo(builtCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void damagedPostingsAreBuiltAgain(long seed) {
        startCluster(seed);
        runOperation("compactions");
        for (String node : List.of("text-1", "text-2")) {
            api.cluster.killNode(node);
            SimulatedDisk disk = getDisk(node);
            listPostingsPaths(disk).stream().forEach(path -> disk.corruptPath(path, random));

            api.cluster.startNode(node);
        }
        assertSearchMatchesPages();
        workspace.deleteDocument("d0").requireSuccess();
        pagesById.remove("d0");
        runOperation("compactions");

        assertThat(sumCounter("discarded.indexes")).isEqualTo(2);
        assertThat(api.cluster.sumCounter("worthwise.store.rebuilds")).isZero();
        api.simulation.runFor(Duration.ofSeconds(5));

        assertSearchMatchesPages();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void postingsOfManyRemovedChunksAreCollectedWithoutFurtherChanges(boolean deletesPage) {
        startCluster(1);
        workspace
                .putDocument(
                        "long",
                        Map.of("text", TestWorkspace.createPage("gemini", 1000), "readers", List.of("zq1reader")))
                .requireSuccess();
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(readPostings()).contains("zq1reader");

        if (deletesPage) {
            workspace.deleteDocument("long").requireSuccess();
        } else {
            workspace
                    .putDocument("long", "{'text': 'short', 'readers': ['ann']}")
                    .requireSuccess();
        }
        api.simulation.runFor(Duration.ofSeconds(20));

        assertThat(readPostings().contains("zq1reader")).isFalse();
    }

    @Test
    void compactionErasesIdsAndReadersFromThePostings() {
        startCluster(1);
        workspace.writeOperations(200, index -> switch (index) {
            case 100 -> workspace.createOperation("put", "a", "text", "text", "readers", List.of("zq1reader"));
            case 101 -> workspace.createOperation("put", "zq2document", "text", "text");
            default -> workspace.createOperation("put", "kept" + index, "text", "text");
        });
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(readPostings()).contains("zq1reader", "zq2document");

        workspace.patchDocument("a", "{'readers': ['ann']}").requireSuccess();
        workspace.deleteDocument("zq2document").requireSuccess();
        runOperation("compactions");
        assertThat(readPostings()).doesNotContain("zq1reader", "zq2document").contains("kept");

        workspace.deleteWorkspace().requireSuccess();
        runOperation("compactions");
        assertThat(readPostings()).doesNotContain("kept").hasSizeLessThan(100);
    }

    @Test
    void laggingTextStoreGivesNoHitOnReplacedContent() {
        startCluster(1);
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

    @Test
    void replacedTitleScoresOnlyWhileItsChangeIsReportedAsLag() {
        startCluster(1);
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

    private void startCluster(long seed) {
        startCluster(seed, new SimulatedApi(seed, SETTINGS));
    }

    private void startCluster(long seed, SimulatedApi startedApi) {
        api = startedApi;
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

    private void editPages(int editCount) {
        for (int count = 0; count < editCount; count++) {
            editPage("d" + random.nextInt(DOCUMENT_COUNT));
        }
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
                !identifier.isEmpty() && random.nextBoolean() ? identifier : chooseWord(),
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
        assertSearchMatchesPages(Stream.generate(this::chooseWord).limit(10).toList());
    }

    private void assertSearchMatchesPages(List<String> words) {
        assertSearchMatchesPages(words, page -> words.contains(page.title));
    }

    private void assertSearchMatchesPages(List<String> words, Predicate<Page> titleMatches) {
        int minSize = random.nextInt(5);
        String query = String.join(" ", words);
        ExactBm25 scan = new ExactBm25(List.of(query));
        Map<String, ExactBm25.ChunkTerms> matchesByHit = new HashMap<>();
        pagesById.forEach((id, page) -> {
            for (String text : page.paragraphs.isEmpty() ? List.of("") : page.paragraphs) {
                ExactBm25.ChunkTerms terms = scan.analyzeChunk(page.title, text.getBytes(StandardCharsets.UTF_8));
                scan.addChunk(terms);
                if (!page.reader.equals("u2")
                        && page.size > minSize
                        && (titleMatches.test(page) || words.contains(text.split(" ", -1)[0]))) {
                    matchesByHit.put(id + " " + text.hashCode(), terms);
                }
            }
        });

        Reply reply = workspace.searchLatest(Map.of(
                "mode",
                "keyword",
                "query",
                query,
                "top_k",
                1000,
                "principals",
                List.of("u0", "u1"),
                "filter",
                Map.of("size", Map.of("gt", minSize))));
        List<JsonNode> hits = reply.body().path("hits").valueStream().toList();
        Function<JsonNode, String> describeHit = hit -> hit.path("document_id").asText() + " "
                + hit.path("text").asText().hashCode();
        assertThat(hits).map(describeHit).isNotEmpty().containsExactlyInAnyOrderElementsOf(matchesByHit.keySet());
        ToDoubleFunction<ExactBm25.ChunkTerms> scorer = scan.createScorer(query);
        for (JsonNode hit : hits) {
            assertThat(hit.path("score").asDouble())
                    .isCloseTo(scorer.applyAsDouble(matchesByHit.get(describeHit.apply(hit))), Offset.offset(1e-5));
        }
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
                .filter(path -> path.contains("/segments/") || path.contains("/journal/"))
                .toList();
    }

    private SimulatedDisk getDisk(String node) {
        return api.simulation.getDisk(SimulatedCluster.getAddress(node));
    }

    private long sumCounter(String name) {
        return api.cluster.sumCounter("worthwise.keyword." + name);
    }
}
