package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.message.ListDocumentsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares filters and {@code document_ids} with {@link ReferenceFilter}, while documents change. */
class FilterSimulationTest {
    private static final int DOCUMENT_COUNT = 200;
    private static final List<String> MODES = List.of("vector", "keyword", "hybrid");
    private static final List<String> COLLIDING_IDS = List.of("ppaoaghpefcloljc", "blcnpolnlbjooogi");

    private final Map<String, JsonNode> liveAttributesById = new TreeMap<>();
    private final Map<String, JsonNode> readableAttributesById = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void searchesReturnExactlyTheMatchingDocuments(long seed, boolean indexed) {
        SimulatedApi api = startCluster(seed, indexed);
        FilterGenerator generator = new FilterGenerator(new SplittableRandom(seed));
        int selectiveCount = 0;
        for (int round = 0; round < 4; round++) {
            changeDocuments(api.workspace, generator, round == 0 ? 2 * DOCUMENT_COUNT : DOCUMENT_COUNT / 2);
            if (round == 1) {
                api.waitForOperation(api.client.sendRequest("POST", "/v1/admin/compactions", Map.of()));
            } else if (round == 3) {
                List.of("vector", "text", "metadata").forEach(api::splitShard);
            }
            loadIndexes(api);
            double staleCount = api.readCounter("search.stale.candidates");
            for (int index = 0; index < 60; index++) {
                selectiveCount += compareSearch(api.workspace, generator, MODES.get(index % MODES.size())) ? 1 : 0;
            }
            // The final check would hide a scan that ignores the filter.
            assertThat(api.readCounter("search.stale.candidates")).isEqualTo(staleCount);
        }
        assertThat(selectiveCount).isGreaterThan(100);
        assertThat(countIndexSearches(api) > 40).isEqualTo(indexed);
    }

    @Test
    void listingsReturnExactlyTheMatchingDocumentsWhileTheStoresLag() {
        SimulatedApi api = startCluster(5, false);
        FilterGenerator generator = new FilterGenerator(new SplittableRandom(5));
        String path = api.workspace.getPath() + "/list";
        api.client.sendRequest("POST", path, "{}").requireProblem(404, "not_found");
        api.stallFeed("metadata");
        for (int round = 0; round < 40; round++) {
            changeDocuments(api.workspace, generator, 30);
            JsonNode filter = ApiClient.parseJson(generator.createFilter(3));
            Map<String, Object> request = new HashMap<>(Map.of("filter", filter, "limit", 25));
            List<String> listedIds = new ArrayList<>();
            for (boolean more = true; more; ) {
                JsonNode page = api.client.sendRequest("POST", path, request).requireSuccess();
                listedIds.addAll(page.required("documents").findValuesAsText("document_id"));
                request.put("cursor", page.required("next_cursor"));
                more = !page.required("next_cursor").isNull();
                assertThat(page.required("documents").size()).isBetween(more ? 25 : 0, 25);
            }
            assertThat(listedIds)
                    .as(filter::toString)
                    .containsExactlyInAnyOrderElementsOf(liveAttributesById.keySet().stream()
                            .filter(id -> ReferenceFilter.matchesAttributes(filter, liveAttributesById.get(id)))
                            .toList());
        }
        api.client.sendRequest("POST", path, "{'cursor': 'AAAA'}").requireInvalid("cursor");
        api.client.sendRequest("POST", path, "{'limit': 1001}").requireInvalid("limit");
        api.client.sendRequest("POST", path, "{'principals': []}").requireInvalid("principals");
        api.workspace.deleteWorkspace();
        api.client.sendRequest("POST", path, "{}").requireProblem(410, "workspace_deleted");
    }

    @Test
    void listingWithACostlyFilterReadsFewRowsAtATime() {
        SimulatedApi api = startCluster(6, false);
        api.workspace.writeOperations(1000, index -> api.workspace.createOperation("put", "page" + index, "text", ""));
        List<Object> responses = new ArrayList<>();
        api.dropMessages(
                message -> message.payload() instanceof ListDocumentsResponse response && !responses.add(response));
        List<?> operands = IntStream.range(0, 1000)
                .mapToObj(index -> Map.of("k" + index, 1))
                .toList();

        JsonNode page = api.client
                .sendRequest("POST", api.workspace.getPath() + "/list", Map.of("filter", Map.of("$or", operands)))
                .requireSuccess();

        assertThat(page.required("next_cursor").isNull()).isTrue();
        assertThat(responses).hasSizeGreaterThan(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void documentIdsWithEqualHashesAreDistinguished(boolean indexed) {
        SimulatedApi api = startCluster(3, indexed);
        api.workspace.writeOperations(
                40, index -> api.workspace.createOperation("put", "page" + index, "text", "plan " + index));
        COLLIDING_IDS.forEach(id -> api.workspace.putText(id, "plan " + id));
        loadIndexes(api);

        for (String mode : MODES) {
            for (String id : COLLIDING_IDS) {
                Reply reply = api.workspace.searchLatest(
                        Map.of("query", "plan", "mode", mode, "document_ids", List.of(id, id, "absent")));
                assertThat(reply.listHitValues("document_id")).as(mode).containsExactly(id);
            }
        }
    }

    @Test
    void negationUsesCurrentAttributesWhileTheScannedStoresLag() {
        SimulatedApi api = startCluster(4, false);
        api.workspace.putText("archived", "plan one");
        api.workspace.putText("deleted", "plan two");
        api.workspace.putDocument("restored", "{'text': 'plan three', 'attributes': {'archived': true}}");
        api.waitUntilSettled();
        api.stallFeed("vector");
        api.workspace.patchDocument("archived", "{'attributes': {'archived': true}}");
        api.workspace.deleteDocument("deleted");
        long version =
                api.workspace.patchDocument("restored", "{'attributes': {}}").getVersion();

        for (String filter : List.of("{'$not': {'archived': true}}", "{'archived': {'exists': false}}")) {
            Reply reply = api.workspace.searchDocuments("{'query': 'plan', 'filter': " + filter + "}");
            assertThat(reply.listHitValues("document_id")).isEmpty();
            assertThat(reply.getFreshness("searchable_version")).isLessThan(version);
        }
    }

    private static SimulatedApi startCluster(long seed, boolean indexed) {
        return new SimulatedApi(seed, indexed ? Map.of("vector.cache_threshold_chunks", "10") : Map.of());
    }

    private static void loadIndexes(SimulatedApi api) {
        for (int count = 0; count < 4; count++) {
            api.workspace.searchLatest("{'query': 'plan'}");
            api.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private static double countIndexSearches(SimulatedApi api) {
        return List.of("vector-1", "vector-2").stream()
                .mapToDouble(name -> api.cluster
                        .findProcess(name)
                        .getMeterRegistry()
                        .get("worthwise.vector.searches.index")
                        .counter()
                        .count())
                .sum();
    }

    private void changeDocuments(TestWorkspace workspace, FilterGenerator generator, int changeCount) {
        workspace.writeOperations(changeCount, _ -> {
            String id = "page" + generator.random().nextInt(DOCUMENT_COUNT);
            Map<String, Object> attributes = generator.createAttributes();
            boolean readable = readableAttributesById.remove(id) != null;
            int kind = generator.random().nextInt(8);
            if (kind == 0) {
                liveAttributesById.remove(id);
                return workspace.createOperation("delete", id);
            }
            liveAttributesById.put(id, ApiClient.parseJson(attributes));
            List<String> readers = List.of(kind == 1 ? "user:other" : "*");
            if (kind != 1) {
                readableAttributesById.put(id, ApiClient.parseJson(attributes));
            }
            return readable && generator.random().nextBoolean()
                    ? workspace.createOperation("patch", id, "attributes", attributes, "readers", readers)
                    : workspace.createOperation(
                            "put", id, "text", "plan " + id + " " + kind, "attributes", attributes, "readers", readers);
        });
    }

    /** Returns true if the search selects some of the readable documents, but not all. */
    private boolean compareSearch(TestWorkspace workspace, FilterGenerator generator, String mode) {
        JsonNode filter = ApiClient.parseJson(generator.createFilter(3));
        Map<String, Object> request = new HashMap<>(Map.of("query", "plan", "mode", mode, "filter", filter));
        int idDivisor = generator.selectElement(List.of(1, 1, 1, 2, 40));
        List<String> documentIds = IntStream.range(0, DOCUMENT_COUNT)
                .filter(_ -> generator.random().nextInt(idDivisor) == 0)
                .mapToObj(index -> "page" + index)
                .toList();
        if (idDivisor > 1) {
            request.put("document_ids", documentIds);
        }
        int topK = generator.selectElement(List.of(5, DOCUMENT_COUNT));
        request.put("top_k", topK);
        request.put("exact", generator.random().nextInt(3) == 0);
        List<String> expectedIds = documentIds.stream()
                .filter(id -> readableAttributesById.containsKey(id)
                        && ReferenceFilter.matchesAttributes(filter, readableAttributesById.get(id)))
                .toList();

        assertThat(workspace.searchLatest(request).listHitValues("document_id"))
                .as(request::toString)
                .doesNotHaveDuplicates()
                .isSubsetOf(expectedIds)
                .hasSize(Math.min(topK, expectedIds.size()));
        return !expectedIds.isEmpty() && expectedIds.size() < readableAttributesById.size();
    }
}
