package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.testkit.workload.TextGenerator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One indexed workspace in several vector shards. The memory is too small for residual planes. */
class DividedWorkspaceSimulationTest {
    private static final int SHARD_COUNT = 6;
    private static final int QUERY_COUNT = 30;

    private SimulatedApi api = createApi(Map.of());
    private TestWorkspace workspace = api.workspace;

    @Test
    void shardsTogetherReadAboutAsManyFullCodesAsOne() {
        writePages(1000);
        double undividedCount = measureReranks();

        splitVectors();

        assertThat(measureReranks()).isLessThan(1.5 * undividedCount);
    }

    @Test
    void hybridSearchReducesItsVectorScansOnlyIfKeywordsSupplyTheHits() {
        writePages(1000);
        splitVectors();
        Set<Boolean> reductions = new HashSet<>();
        api.dropMessages(message -> {
            if (message.payload() instanceof SearchVectorsRequest request && request.getEstimateCount() > 0) {
                reductions.add(request.getReducedScan());
            }
            return false;
        });

        assertThat(measureHybridRecall(page -> "unknown" + page + " absent missing"))
                .isGreaterThan(0.95);
        assertThat(reductions).containsExactly(false);
        assertThat(measureHybridRecall(page -> createParagraph(page, 0).substring(0, 60)))
                .isGreaterThan(0.95);
        assertThat(reductions).contains(true);
    }

    @Test
    void hybridSearchOfOneLargeIndexReadsOnlyTheVectorsThatDecideItsHits() {
        api = createApi(Map.of("vector.clustering_threshold_chunks", "2000"));
        workspace = api.workspace;
        writePages(1000);
        Set<Integer> hitCounts = new HashSet<>();
        api.dropMessages(message -> {
            if (message.payload() instanceof SearchVectorsRequest request && request.hasKeywordChunks()) {
                hitCounts.add(request.getKeywordChunks().getHitCount());
            }
            return false;
        });

        assertThat(measureHybridRecall(page -> createParagraph(page, 0).substring(0, 60)))
                .isGreaterThan(0.97);

        assertThat(hitCounts).containsExactly(10);
        // A search with min_version does not wait for its keywords.
        assertThat(countHybridReranks(0)).isLessThan(0.9 * countHybridReranks(1));
        assertThat(measureHybridRecall(page -> "unknown" + page + " absent missing"))
                .isGreaterThan(0.95);
    }

    @Test
    void responseIsPartialIfDeferredChunksOfOneShardAreNotScored() {
        writePages(300);
        splitVectors();
        Set<Long> epochs = new HashSet<>();
        api.dropMessages(message -> message.payload() instanceof SearchVectorsRequest request
                && request.hasDeferredChunks()
                && (epochs.isEmpty()
                        ? epochs.add(request.getTarget().getShardEpoch())
                        : epochs.contains(request.getTarget().getShardEpoch())));

        Reply reply = searchPage(0, 10, false);

        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.listHitValues("chunk_hash")).hasSize(10);
    }

    @Test
    void deferredChunksOfDocumentsWithEqualHashesAreFound() {
        List<String> collidingIds = List.of("ppaoaghpefcloljc", "blcnpolnlbjooogi");
        workspace.writeOperations(
                collidingIds.size(),
                page -> workspace.createOperation(
                        "put",
                        collidingIds.get(page),
                        "text",
                        IntStream.range(0, 1000)
                                .mapToObj(index -> createParagraph(1000 + page, index))
                                .collect(Collectors.joining("\n\n"))));
        writePages(50);
        api.splitShard("vector");
        loadIndexes();
        Set<Boolean> filterPresence = new HashSet<>();
        api.dropMessages(message -> {
            if (message.payload() instanceof SearchVectorsRequest request && request.hasDeferredChunks()) {
                filterPresence.add(request.hasFilter());
            }
            return false;
        });

        assertThat(measureReranks()).isPositive();
        assertThat(filterPresence).containsExactly(true);
    }

    @Test
    void verificationVisitsTheShardsConcurrently() {
        writePages(50);
        splitVectors();
        Set<ByteString> startKeys = new HashSet<>();
        api.dropMessages(message -> {
            if (message.payload() instanceof VerifyReplicaRequest request) {
                startKeys.add(request.getRange().getStartKey());
                return true;
            }
            return false;
        });

        api.client.sendRequest("POST", "/v1/admin/verifications", Map.of()).requireStatus(202);
        api.simulation.runFor(Duration.ofSeconds(2));

        assertThat(startKeys).filteredOn(key -> !Keys.isWorkspaceBoundary(key)).hasSizeGreaterThan(1);
    }

    private static SimulatedApi createApi(Map<String, String> otherSettings) {
        Map<String, String> settings = new TreeMap<>(otherSettings);
        settings.put("vector.cache_threshold_chunks", "50");
        settings.put("vector.index_cache_size", "64MiB");
        settings.put("storage.memory", "64KiB");
        return new SimulatedApi(1, settings);
    }

    private void writePages(int pageCount) {
        workspace.writeOperations(
                pageCount,
                page -> workspace.createOperation(
                        "put",
                        "page" + page,
                        "text",
                        IntStream.range(0, 8)
                                .mapToObj(index -> createParagraph(page, index))
                                .collect(Collectors.joining("\n\n"))));
        loadIndexes();
    }

    private void splitVectors() {
        for (int count = 1; count < SHARD_COUNT; count++) {
            api.splitShard("vector");
        }
        loadIndexes();
    }

    private void loadIndexes() {
        for (int page = 0; page < 10; page++) {
            searchPage(page, 10, false);
            api.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    /** Also requires the recall. */
    private double measureReranks() {
        double previousCount = sumCounter("searches.index_reranks");
        int foundCount = 0;
        int expectedCount = 0;
        for (int page = 0; page < QUERY_COUNT; page++) {
            int topK = page % 3 == 0 ? 50 : 10;
            List<String> expected = searchPage(page, topK, true).listHitValues("chunk_hash");
            double scanCount = sumCounter("searches.scan");
            List<String> found = searchPage(page, topK, false).listHitValues("chunk_hash");
            assertThat(sumCounter("searches.scan")).isEqualTo(scanCount);
            assertThat(found).hasSize(topK).doesNotHaveDuplicates();
            foundCount += (int) found.stream().filter(expected::contains).count();
            expectedCount += topK;
        }
        assertThat((double) foundCount / expectedCount).isGreaterThan(0.98);
        return sumCounter("searches.index_reranks") - previousCount;
    }

    private double measureHybridRecall(IntFunction<String> createQuery) {
        long foundCount = 0;
        for (int page = 0; page < QUERY_COUNT; page++) {
            String request = "{'query': '" + createQuery.apply(page) + "', 'mode': 'hybrid', 'top_k': 10, 'exact': ";
            List<String> expected = workspace.searchDocuments(request + "true}").listHitValues("chunk_hash");
            List<String> found = workspace.searchDocuments(request + "false}").listHitValues("chunk_hash");
            assertThat(found).hasSize(10).doesNotHaveDuplicates();
            foundCount += found.stream().filter(expected::contains).count();
        }
        return foundCount / (10.0 * QUERY_COUNT);
    }

    private double countHybridReranks(long minVersion) {
        double previousCount = sumCounter("searches.index_reranks");
        for (int page = 0; page < QUERY_COUNT; page++) {
            workspace
                    .searchDocuments("{'query': '%s', 'mode': 'hybrid', 'min_version': %d}"
                            .formatted(createParagraph(page, 0).substring(0, 60), minVersion))
                    .requireStatus(200);
        }
        return sumCounter("searches.index_reranks") - previousCount;
    }

    private Reply searchPage(int page, int topK, boolean exact) {
        return workspace.searchDocuments("{'query': '%s', 'top_k': %d, 'exact': %b}"
                .formatted(createParagraph(page, 0).substring(0, 120), topK, exact));
    }

    private double sumCounter(String name) {
        return api.cluster.listNodes("vector").stream()
                .mapToDouble(node -> api.cluster
                        .findProcess(node)
                        .getMeterRegistry()
                        .get("worthwise.vector." + name)
                        .counter()
                        .count())
                .sum();
    }

    private static String createParagraph(int page, int index) {
        return new String(TextGenerator.createParagraph(page, index, 800), StandardCharsets.US_ASCII);
    }
}
