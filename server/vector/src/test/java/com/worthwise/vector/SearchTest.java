package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.createSearch;
import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.store.ReadCost;
import com.worthwise.testkit.workload.TextGenerator;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTest {
    private static final Settings SMALL_THRESHOLDS = Settings.DEFAULTS
            .with(VectorSettings.CACHE_THRESHOLD, "100")
            .with(VectorSettings.CLUSTERING_THRESHOLD, "3000");

    private final SplittableRandom random = new SplittableRandom(4);
    private final Map<ByteString, String> textsByHash = new HashMap<>();
    private VectorCluster cluster = new VectorCluster(4, SMALL_THRESHOLDS);

    @ParameterizedTest
    @CsvSource({"10, true", "300, true", "300, false", "3000, true", "3000, false"})
    void searchAgreesWithExactSearchUnderChurn(int documentCount, boolean hasIndex) {
        cluster = new VectorCluster(4, SMALL_THRESHOLDS.with(VectorSettings.CACHE_THRESHOLD, hasIndex ? "1" : "50000"));
        IntStream.range(0, documentCount).forEach(document -> putPage("w", document));
        loadIndex("w");
        int foundCount = 0;
        int expectedCount = 0;
        for (int round = 0; round < 20; round++) {
            for (int count = 0; count <= documentCount / 20; count++) {
                putPage("w", random.nextInt(documentCount));
            }
            cluster.log.deleteDocument("w", "page" + random.nextInt(documentCount));
            cluster.waitUntilEmbedded(2, Duration.ofSeconds(10));
            String query = createText(random.nextInt(documentCount));
            List<Candidate> exact = cluster.searchReplica(
                            2, createSearch("w", query, 20).setExact(true))
                    .getCandidatesList();
            SearchVectorsRequest.Builder search = createSearch("w", query, 20);
            search.getTargetBuilder().setMinVersion(cluster.log.history.size());
            List<Candidate> indexed = cluster.searchReplica(2, search).getCandidatesList();
            assertThat(indexed)
                    .hasSameSizeAs(exact)
                    .doesNotHaveDuplicates()
                    .isSortedAccordingTo(
                            Comparator.comparingDouble(Candidate::getScore).reversed());
            for (Candidate candidate : indexed) {
                assertThat(candidate.getVersion())
                        .isEqualTo(cluster.log
                                .liveDocuments
                                .get(candidate.getDocumentKey())
                                .getVersion());
                float cosine = TestRequests.computeInnerProduct(
                        FakeEmbedding.embedText(query, ScriptedEmbedder.DIMENSIONS),
                        FakeEmbedding.embedText(
                                textsByHash.get(candidate.getChunkHash()), ScriptedEmbedder.DIMENSIONS));
                assertThat(candidate.getScore()).isCloseTo(cosine, within(0.01f));
            }
            foundCount += (int) indexed.stream().filter(exact::contains).count();
            expectedCount += exact.size();
        }
        assertThat((double) foundCount / expectedCount).isGreaterThan(0.97);
        assertThat(cluster.getReplica(2).getMeter("searches.index")).isEqualTo(hasIndex ? 20 : 0);

        cluster.assertConverged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectiveFilterFindsAllItsDocuments(boolean exact) {
        IntStream.range(0, 3000).forEach(document -> putPage("w", document));
        loadIndex("w");
        AttributeValue value =
                AttributeValue.newBuilder().setStringValue("draft").build();
        List<ByteString> expectedKeys = new ArrayList<>();
        for (int document = 0; document < 3000; document += 1000) {
            expectedKeys.add(cluster.log
                    .patchAttribute(
                            "w",
                            "page" + document,
                            Attribute.newBuilder()
                                    .setName("state")
                                    .setValue(value)
                                    .build())
                    .getKey());
        }
        cluster.log.patchReaders("w", "page0", "ann");
        cluster.runFor(50);
        SearchVectorsRequest.Builder search =
                createSearch("w", createText(5), 50).setExact(exact);
        search.getFilterBuilder().addConditionsBuilder().setName("state").addAnyOf(value);
        double previousReadCount = cluster.getReplica(2).getMeter("searches.read_vectors");
        double previousScanCount = cluster.getReplica(2).getMeter("searches.scan");
        SearchVectorsResponse all = cluster.searchReplica(2, search);
        assertThat(cluster.getReplica(2).getMeter("searches.scan")).isEqualTo(previousScanCount);
        assertThat(cluster.getReplica(2).getMeter("searches.read_vectors") - previousReadCount)
                .isLessThan(200);
        assertThat(all.getCandidatesList())
                .extracting(Candidate::getDocumentKey)
                .hasSize(8)
                .hasSameElementsAs(expectedKeys.subList(1, 3));
        assertThat(all.getExhausted()).isTrue();
        SearchVectorsResponse best = cluster.searchReplica(2, search.setCandidateCount(3));
        assertThat(best.getCandidatesList()).isEqualTo(all.getCandidatesList().subList(0, 3));
        assertThat(best.getExhausted()).isFalse();
    }

    @Test
    void cachedReadersFilterAsStoredOnesDo() {
        IntStream.range(0, 300).forEach(document -> putPage("w", document));
        loadIndex("w");
        for (int round = 0; round < 20; round++) {
            for (int count = 0; count < 60; count++) {
                cluster.log.patchReaders(
                        "w", "page" + random.nextInt(300), count % 5 == 0 ? "*" : "user" + random.nextInt(100));
            }
            cluster.runFor(50);
            SearchVectorsRequest.Builder search = createSearch("w", createText(round), 2000);
            search.getFilterBuilder().clearPrincipals().addPrincipals(round % 2 == 0 ? "*" : "nobody");
            random.ints(5, 0, 100).forEach(user -> search.getFilterBuilder().addPrincipals("user" + user));
            assertThat(cluster.searchReplica(2, search).getCandidatesList())
                    .isEqualTo(cluster.searchReplica(2, search.setExact(true)).getCandidatesList());
        }
        assertThat(cluster.getReplica(2).getMeter("searches.index")).isEqualTo(20);
    }

    @Test
    void selectiveFilterOfAScanFollowsTheNewestReadersInEveryLayer() {
        cluster = new VectorCluster(4, Settings.DEFAULTS);
        IntStream.range(0, 600).forEach(document -> putPage("w", document));
        TestReplica replica = cluster.getReplica(2);
        SplittableRandom random = new SplittableRandom(1);
        Set<Integer> guestPages = new TreeSet<>();
        for (int round = 0; round < 12; round++) {
            for (int page : random.ints(4, 0, 12).toArray()) {
                boolean shared = guestPages.add(page) || !guestPages.remove(page);
                cluster.log.patchReaders("w", "page" + page, shared ? "guest" : "*");
            }
            cluster.assertConverged();
            // The second flush finds the replica idle, and writes its buffer as a segment.
            IntStream.range(0, round % 3).forEach(_ -> replica.database.flush());
            SearchVectorsRequest.Builder search = createSearch("w", createText(round), 100);
            search.getFilterBuilder().clearPrincipals().addPrincipals("guest");

            SearchVectorsResponse response = cluster.searchReplica(2, search);

            assertThat(response.getCandidatesList())
                    .hasSize(4 * guestPages.size())
                    .isEqualTo(cluster.searchReplica(2, search.setExact(true)).getCandidatesList());
            assertThat(response.getExhausted()).isTrue();
        }
        assertThat(replica.getMeter("searches.index")).isZero();
    }

    @Test
    void copiesOfATemplateDoNotHideUniquePages() {
        String template = createText(0);
        for (int document = 0; document < 8000; document++) {
            cluster.log.putDocument("w", "copy" + document, template);
        }
        loadIndex("w");
        List<String> texts = IntStream.range(0, 100)
                .mapToObj(index -> template + " unique" + index + " marker" + index)
                .toList();
        texts.forEach(text -> cluster.log.putDocument("w", "page" + text.hashCode(), text));
        cluster.assertConverged();
        for (String text : texts) {
            SearchVectorsResponse response = cluster.searchReplica(2, createSearch("w", text, 10));
            assertThat(response.getCandidatesCount()).isEqualTo(10);
            assertThat(response.getCandidates(0).getChunkHash()).isEqualTo(hashText(text));
        }
    }

    @ParameterizedTest
    @CsvSource({"10, 1", "100, 0"})
    void workspaceBelowTheThresholdGetsAnIndexOnlyIfItIsScannedFrequently(int intervalMillis, int expectedLoadCount) {
        IntStream.range(0, 10).forEach(document -> putPage("w", document));
        cluster.assertConverged();

        for (int count = 0; count < 200; count++) {
            cluster.searchReplica(2, createSearch("w", "any", 1));
            cluster.runFor(intervalMillis);
        }

        assertThat(cluster.getReplica(2).getMeter("index.loads")).isEqualTo(expectedLoadCount);
    }

    @Test
    void deletedWorkspaceLeavesTheCache() {
        IntStream.range(0, 100).forEach(document -> putPage("w", document));
        loadIndex("w");
        assertThat(cluster.getReplica(2).getMeter("index.bytes")).isPositive();
        cluster.log.deleteWorkspace("w");
        cluster.log.putDocument("w", "page1", "recreated");
        cluster.assertConverged();
        assertThat(cluster.getReplica(2).getMeter("index.bytes")).isZero();
        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("recreated"));
    }

    @Test
    void cacheStaysWithinItsBudget() {
        cluster = new VectorCluster(4, SMALL_THRESHOLDS.with(VectorSettings.INDEX_CACHE_SIZE, "256KiB"));
        for (int workspace = 0; workspace < 10; workspace++) {
            for (int document = 0; document < 200; document++) {
                putPage("w" + workspace, document);
            }
            loadIndex("w" + workspace);
            assertThat(cluster.getReplica(2).getMeter("index.bytes")).isBetween(1.0, 256 * 1024.0);
        }
        assertThat(cluster.getReplica(2).getMeter("index.evictions")).isPositive();
        assertThat(cluster.listHashes(2, "w0")).hasSize(800);
    }

    @Test
    void largeWorkspaceIsLoadedWithoutASearchAndBeforeServing() {
        cluster.importDocuments("w", 8000, 8);
        cluster.assertConverged();
        cluster.runFor(1000);
        assertThat(cluster.getReplica(2).getMeter("index.loads")).isEqualTo(1);
        cluster.getReplica(2).database.flush();
        cluster.restartReplica(2);
        TestReplica replica = cluster.getReplica(2);
        cluster.simulation.runUntil(
                "it is ready", Duration.ofSeconds(10), () -> replica.isCaughtUp() && replica.store.isReadyToServe());
        assertThat(cluster.searchReplica(2, createSearch("w", "document77 chunk3", 10))
                        .getCandidates(0)
                        .getChunkHash())
                .isEqualTo(hashText("w document77 chunk3"));
        assertThat(replica.getMeter("searches.scan")).isZero();

        cluster.log.putDocument("w", "document77", "replacement text");
        cluster.assertConverged();
        cluster.runFor(1000);
        cluster.searchReplica(2, createSearch("w", "replacement text", 10));
        cluster.runFor(1000);
        double readCount = replica.getMeter("searches.read_vectors");
        assertThat(cluster.searchReplica(2, createSearch("w", "replacement text", 10))
                        .getCandidates(0)
                        .getChunkHash())
                .isEqualTo(hashText("replacement text"));
        assertThat(replica.getMeter("searches.read_vectors")).isEqualTo(readCount);
    }

    /** Until a merge, a document whose vectors reached a later segment than its header takes more memory. */
    @ParameterizedTest
    @CsvSource({"27MiB,true,1", "27MiB,true,4", "30MiB,false,4"})
    void largeWorkspacesDoNotEvictEachOthersFullCodes(String storageMemory, boolean merged, long seed) {
        // Two thirds of the full codes or more are read from the disk.
        TestReplica replica = searchTwoLargeWorkspaces(seed, storageMemory, merged, 1500, 220);

        assertThat(replica.getMeter("searches.cached_vectors")).isGreaterThan(2 * 64_000);
        assertThat(replica.getMeter("cache.evictions")).isLessThan(20);
        // Each workspace gains its second plane once.
        assertThat(replica.getMeter("index.plane_loads")).isLessThanOrEqualTo(2);
    }

    @Test
    void largeWorkspacesDoNotEvictEachOthersResidualPlanes() {
        TestReplica replica = searchTwoLargeWorkspaces(4, "24MiB", false, 1000, 150);

        assertThat(replica.getMeter("index.plane_loads")).isBetween(1.0, 4.0);
        for (String workspaceId : List.of("v", "w")) {
            double previousCount = replica.getMeter("searches.index_reranks");
            cluster.searchReplica(2, createSearch(workspaceId, "document0", 1000));
            // With both planes a search scores about 2,100 full codes, and with one about 3,700.
            assertThat(replica.getMeter("searches.index_reranks") - previousCount)
                    .as(workspaceId)
                    .isBetween(1000.0, 2500.0);
        }
    }

    /** Requires that no index is ever evicted, and nothing at all in the second half of the rounds. */
    private TestReplica searchTwoLargeWorkspaces(
            long seed, String storageMemory, boolean merged, int candidateCount, int roundCount) {
        cluster = new VectorCluster(seed, Settings.DEFAULTS.with(RuntimeSettings.STORAGE_MEMORY, storageMemory));
        List<String> workspaceIds = List.of("v", "w");
        workspaceIds.forEach(workspaceId -> cluster.importDocuments(workspaceId, 8000, 8));
        workspaceIds.forEach(this::loadIndex);
        TestReplica replica = cluster.getReplica(2);
        if (merged) {
            cluster.simulation.waitForResult(replica.database.eraseObsoleteData());
        }
        double initialEvictionCount = 0;
        for (int round = 0; round < roundCount; round++) {
            if (round == roundCount / 2) {
                initialEvictionCount = replica.getMeter("cache.evictions");
            }
            for (String workspaceId : workspaceIds) {
                cluster.searchReplica(2, createSearch(workspaceId, "document" + round, candidateCount));
            }
            cluster.runFor(20);
        }
        assertThat(replica.getMeter("searches.read_vectors")).isGreaterThan(2 * 64_000);
        assertThat(replica.getMeter("cache.evictions")).isEqualTo(initialEvictionCount);
        assertThat(replica.getMeter("index.evictions")).isZero();
        return replica;
    }

    @Test
    void frequentlySearchedIndexGetsItsSecondPlaneFromTheCacheAndReturnsIt() {
        cluster = new VectorCluster(4, SMALL_THRESHOLDS.with(RuntimeSettings.STORAGE_MEMORY, "4MiB"));
        IntStream.range(0, 4000).forEach(document -> putPage("w", document));
        loadIndex("w");
        TestReplica replica = cluster.getReplica(2);
        double initialCount = countScoredVectors(15);
        assertThat(replica.getMeter("index.plane_loads")).isZero();
        countScoredVectors(200);
        assertThat(replica.getMeter("index.plane_loads")).isBetween(1.0, 2.0);
        IntStream.range(0, 2000).forEach(document -> putPage("w", document));
        cluster.assertConverged();
        assertThat(countScoredVectors(15)).isLessThan(0.75 * initialCount);
        assertThat(replica.getMeter("cache.bytes") + replica.getMeter("index.bytes"))
                .isLessThan(4 << 20);

        double cacheBytes = replica.getMeter("cache.bytes");
        cluster.log.deleteWorkspace("w");
        cluster.assertConverged();
        assertThat(replica.getMeter("cache.bytes")).isLessThan(cacheBytes - 16_000 * 20);
    }

    @Test
    void largeIndexIsLoadedWithItsFirstResidualPlaneAndKeepsItWhileIdle() {
        cluster.importDocuments("w", 8000, 8);
        cluster.assertConverged();
        cluster.runFor(120_000);
        TestReplica replica = cluster.getReplica(2);

        // Without a plane, a search scores over 1,000 full codes.
        assertThat(countScoredVectors(5)).isLessThan(5 * 500);
        assertThat(replica.getMeter("index.plane_loads")).isZero();
    }

    @Test
    void indexThatWouldSaturateTheDiskKeepsItsPlanesAgainstMoreFrequentScans() {
        cluster = new VectorCluster(
                4,
                SMALL_THRESHOLDS
                        .with(VectorSettings.CACHE_THRESHOLD, "15000")
                        .with(RuntimeSettings.STORAGE_MEMORY, "4MiB"));
        IntStream.range(0, 4000).forEach(document -> putPage("w", document));
        int smallCount = 300;
        IntStream.range(0, 12 * smallCount).forEach(document -> putPage("v" + document % smallCount, document));
        loadIndex("w");
        for (int search = 0; search < 40 * smallCount; search++) {
            cluster.searchReplica(2, createSearch("v" + search % smallCount, "any", 1));
        }

        countScoredVectors(35);
        cluster.runFor(1000);
        for (int search = 0; search < 40 * smallCount; search++) {
            cluster.searchReplica(2, createSearch("v" + search % smallCount, "any", 1));
        }

        // Without a plane, a search scores about 200 full codes.
        assertThat(countScoredVectors(10) / 10).isLessThan(50);
    }

    private double countScoredVectors(int searchCount) {
        TestReplica replica = cluster.getReplica(2);
        double previousCount = replica.getMeter("searches.index_reranks");
        for (int search = 0; search < searchCount; search++) {
            cluster.searchReplica(2, createSearch("w", createText(search), 10));
            cluster.runFor(20);
        }
        return replica.getMeter("searches.index_reranks") - previousCount;
    }

    @Test
    void refusedWorkspaceIsLoadedOnceItFitsAndItsSearchCostFollows() {
        cluster = new VectorCluster(4, Settings.DEFAULTS.with(VectorSettings.INDEX_CACHE_SIZE, "7MiB"));
        for (String workspaceId : List.of("v", "w")) {
            cluster.importDocuments(workspaceId, 8000, 8);
            loadIndex(workspaceId);
        }
        assertThat(estimateCost("small", true)).isEqualTo(ReadCost.SHORT_SCAN);
        assertThat(estimateCost("v", false)).isEqualTo(ReadCost.LONG_SCAN);
        assertThat(estimateCost("v", true)).isEqualTo(ReadCost.FULL_SCAN);
        assertThat(estimateCost("w", false)).isEqualTo(ReadCost.FULL_SCAN);
        cluster.log.deleteWorkspace("v");
        cluster.runFor(2000);
        assertThat(estimateCost("w", false)).isEqualTo(ReadCost.LONG_SCAN);
    }

    @Test
    void indexThatLoadsDuringAnImportReservesTheImportedEntries() {
        cluster = new VectorCluster(4, Settings.DEFAULTS);
        TestReplica replica = cluster.getReplica(2);
        cluster.importDocuments("w", 20_000, 8);
        double[] reservedBytes = {0};

        cluster.simulation.runUntil("the index is loaded", Duration.ofMinutes(5), () -> {
            boolean loaded = replica.getMeter("index.loads") > 0;
            reservedBytes[0] = loaded ? reservedBytes[0] : replica.getMeter("index.bytes");
            return loaded;
        });

        assertThat(reservedBytes[0]).isGreaterThan(0.95 * replica.getMeter("index.bytes"));
    }

    @Test
    void scansYieldToTheLoadOfTheirIndex() {
        cluster = new VectorCluster(4, Settings.DEFAULTS.with(VectorSettings.INDEX_CACHE_SIZE, "7MiB"));
        for (String workspaceId : List.of("v", "w")) {
            cluster.importDocuments(workspaceId, 8000, 8);
            loadIndex(workspaceId);
        }
        cluster.log.deleteWorkspace("v");

        cluster.simulation.runUntil(
                "the load begins", Duration.ofSeconds(10), () -> estimateCost("w", false) != ReadCost.FULL_SCAN);

        assertThat(estimateCost("w", false)).isEqualTo(ReadCost.SCAN_DURING_LOAD);
    }

    @Test
    void codebookSurvivesARestartUntilAnErasureFollowsARemoval() {
        IntStream.range(0, 300).forEach(document -> putPage("w", document));
        loadIndex("w");
        eraseRemovedContent();
        assertThat(cluster.getReplica(2).getMeter("index.trainings")).isEqualTo(1);

        cluster.getReplica(2).database.flush();
        cluster.restartReplica(2);
        loadIndex("w");
        assertThat(cluster.getReplica(2).getMeter("index.loads")).isEqualTo(1);
        assertThat(cluster.getReplica(2).getMeter("index.trainings")).isZero();

        cluster.log.deleteDocument("w", "page0");
        eraseRemovedContent();
        assertThat(cluster.getReplica(2).getMeter("index.trainings")).isEqualTo(1);
        assertThat(cluster.listHashes(2, "w")).hasSize(4 * 299);
        assertThat(cluster.getReplica(2).countRows(VectorTables.MODEL))
                .as("the model, a header and a codebook")
                .isEqualTo(3);

        cluster.log.deleteWorkspace("w");
        eraseRemovedContent();
        assertThat(cluster.getReplica(2).countRows(VectorTables.MODEL)).isEqualTo(1);
    }

    @Test
    void replicaTakesItsPeersCodebookAndTrainsAnotherWhenItHasDoubled() {
        IntStream.range(0, 300).forEach(document -> putPage("w", document));
        loadIndex("w");
        cluster.searchReplica(1, createSearch("w", "any", 1));
        cluster.runFor(1000);
        assertThat(cluster.getReplica(1).getMeter("index.loads")).isEqualTo(1);
        assertThat(cluster.getReplica(1).getMeter("index.trainings")).isZero();

        IntStream.range(200, 700).forEach(document -> putPage("w", document));
        loadIndex("w");
        assertThat(cluster.getReplica(1).getMeter("index.trainings")).isEqualTo(1);
        assertThat(cluster.listHashes(1, "w")).hasSize(4 * 700);
    }

    @Test
    void newVectorsOfAVeryLargeWorkspaceGetRefinedCodes() {
        cluster = new VectorCluster(4, SMALL_THRESHOLDS.with(VectorSettings.REFINEMENT_THRESHOLD, "300"));
        IntStream.range(0, 100).forEach(document -> putPage("w", document));
        cluster.assertConverged();
        cluster.searchReplica(1, createSearch("w", "any", 1));
        cluster.runFor(1000);
        List.of("v", "w").forEach(workspaceId -> cluster.log.putDocument(workspaceId, "new", "new text"));
        cluster.assertConverged();
        VectorCodec codec = new VectorCodec(ScriptedEmbedder.DIMENSIONS);
        assertThat(List.of("v", "w"))
                .map(workspaceId -> VectorRows.createKey(
                        Keys.createDocumentKey(Keys.createWorkspaceKey(workspaceId), "new"),
                        ChunkHash.fromBytes(hashText("new text"))))
                .map(key -> VectorRows.getCode(cluster.getReplica(2).database.getValue(VectorTables.VECTORS, key))
                        .size())
                .containsExactly(codec.getCodeBytes(), codec.getRefinedCodeBytes());
    }

    private void eraseRemovedContent() {
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        CompletableFuture<?> erasure = replica.startErasure();
        cluster.runFor(1000);
        assertThat(erasure).isCompleted();
    }

    private ReadCost estimateCost(String workspaceId, boolean exact) {
        return ((VectorStore) cluster.getReplica(2).store)
                .estimateSearchCost(
                        createSearch(workspaceId, "any", 10).setExact(exact).build());
    }

    @Test
    void refusesQueryOfAnotherModelOrDimensionCount() {
        assertThatThrownBy(() ->
                        cluster.searchReplica(1, createSearch("w", "text", 10).setModel("other")))
                .hasMessageContaining("the query has model=other dimensions=128, but the vectors have model=scripted");
        assertThatThrownBy(() -> cluster.searchReplica(
                        1, TestRequests.createSearch(Keys.createWorkspaceKey("w"), new float[64], 10)))
                .hasMessageContaining("dimensions=64, but");
    }

    private void loadIndex(String workspaceId) {
        cluster.assertConverged();
        cluster.searchReplica(2, createSearch(workspaceId, "any", 1));
        cluster.runFor(1000);
    }

    private void putPage(String workspaceId, int document) {
        String[] chunks = Stream.generate(() -> createText(document)).limit(4).toArray(String[]::new);
        Arrays.stream(chunks).forEach(chunk -> textsByHash.put(hashText(chunk), chunk));
        cluster.log.putDocument(workspaceId, "page" + document, chunks);
    }

    private String createText(int document) {
        return new String(
                TextGenerator.createParagraph(document, random.nextInt(1 << 20), 400), StandardCharsets.US_ASCII);
    }
}
