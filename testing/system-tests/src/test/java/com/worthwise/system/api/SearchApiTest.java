package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.system.ClusterExtension;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ClusterExtension.class)
class SearchApiTest {
    private final TestWorkspace workspace;
    private final FakeEmbedderControl embedder;

    SearchApiTest(ClusterFile cluster, FakeEmbedderControl embedder) {
        this.workspace = ApiClient.connectToGateway(cluster, 0).createWorkspace();
        this.embedder = embedder;
    }

    @AfterEach
    void restoreEmbedder() throws Exception {
        embedder.updateConfig("{\"documents\": {\"max_inputs_per_second\": null}, \"queries\": {\"error_rate\": 0}}");
    }

    @Test
    void hitHasTheFieldsOfItsDocument() {
        workspace.putText("other", "unrelated words entirely");
        long version = workspace
                .putDocument(
                        "page",
                        Map.of(
                                "text",
                                TestWorkspace.createPage("topic", 4),
                                "title",
                                "T",
                                "attributes",
                                Map.of("k", 1)))
                .getVersion();
        ObjectNode expected = (ObjectNode) workspace.getDocument("page").body().at("/chunks/2");
        expected.put("document_id", "page")
                .put("version", version)
                .put("title", "T")
                .putObject("attributes")
                .put("k", 1);

        ObjectNode hit = (ObjectNode)
                workspace.searchLatest("{'query': 'topic2', 'top_k': 1}").body().at("/hits/0");
        assertThat(hit.remove("score").asDouble()).isGreaterThan(0.9);
        assertThat(hit).isEqualTo(ApiClient.parseJson(expected));
    }

    @Test
    void returnsTopKByCosineSimilarityForTextAndVector() {
        workspace.writeOperations(
                40,
                index -> workspace.createOperation(
                        "put", "d" + index, "text", "shared ".repeat(index) + "words about item" + index));
        float[] vector = embedText("shared words");
        List<Double> scaled = IntStream.range(0, vector.length)
                .mapToObj(index -> vector[index] * 1e200)
                .toList();

        assertThat(workspace.searchLatest("{'query': 'shared words'}").body().path("hits"))
                .hasSize(10);
        for (Object body : List.of(
                Map.of("query", "shared words", "top_k", 100), Map.of("vector", scaled, "top_k", 100, "exact", true))) {
            Reply reply = workspace.searchLatest(body);
            assertThat(reply.listHitValues("document_id")).hasSize(40).doesNotHaveDuplicates();
            assertThat(reply.listHitValues("score"))
                    .map(Double::valueOf)
                    .isSortedAccordingTo(Comparator.reverseOrder());
            for (JsonNode hit : reply.body().path("hits")) {
                float[] chunk = embedText(hit.path("text").asText());
                double cosine = IntStream.range(0, chunk.length)
                        .mapToDouble(index -> chunk[index] * vector[index])
                        .sum();
                assertThat(hit.path("score").asDouble()).isCloseTo(cosine, within(0.01));
            }
        }
    }

    @Test
    void principalsMustShareAnEntryWithReaders() {
        workspace.putText("members", "plan");
        workspace
                .putDocument("ann", "{'text': 'plan', 'readers': ['user:ann', 'group:x']}")
                .requireSuccess();
        workspace.putDocument("nobody", "{'text': 'plan', 'readers': []}").requireSuccess();

        assertThat(findDocuments("'exact': false")).containsExactly("members");
        assertThat(findDocuments("'principals': ['*', 'user:ann']")).containsExactly("ann", "members");
        assertThat(findDocuments("'principals': ['user:ann']")).containsExactly("ann");
        assertThat(findDocuments("'principals': ['user:Ann']")).isEmpty();
        assertThat(findDocuments("'principals': []")).isEmpty();
        workspace.patchDocument("members", "{'readers': ['user:bob']}").requireSuccess();
        assertThat(workspace.searchDocuments("{'query': 'plan'}").listHitValues("document_id"))
                .isEmpty();
    }

    @Test
    void filterComparesWithoutCoercion() {
        workspace
                .putDocument("a", "{'text': 'plan', 'attributes': {'n': 1, 's': 'apple', 'b': true, 'l': ['x', 'y']}}")
                .requireSuccess();
        workspace
                .putDocument("b", "{'text': 'plan', 'attributes': {'n': 2.5, 's': '\uff5e', 'b': false, 'l': ['z']}}")
                .requireSuccess();
        workspace
                .putDocument("c", "{'text': 'plan', 'attributes': {'n': '1', 's': '😀', 'b': 1}}")
                .requireSuccess();
        Map<String, String> expectedByFilter = Map.ofEntries(
                Map.entry("", "abc"),
                Map.entry("'n': 1.0", "a"),
                Map.entry("'n': '1'", "c"),
                Map.entry("'b': true", "a"),
                Map.entry("'n': [1, 2.5]", "ab"),
                Map.entry("'n': []", ""),
                Map.entry("'n': {'gt': 1}", "b"),
                Map.entry("'n': {'gte': 1, 'lt': 2.5}", "a"),
                Map.entry("'s': {'lte': '\uff5e'}", "ab"),
                Map.entry("'l': 'y'", "a"),
                Map.entry("'l': ['x', 'z']", "ab"),
                Map.entry("'l': {'gt': 'y'}", "b"),
                Map.entry("'l': 'x', 'b': false", ""),
                Map.entry("'missing': 1", ""));
        expectedByFilter.forEach(
                (filter, expected) -> assertThat(String.join("", findDocuments("'filter': {" + filter + "}")))
                        .as(filter)
                        .isEqualTo(expected));
    }

    @Test
    void unknownOrDeletedWorkspaceHasNoHits() {
        assertThat(workspace.searchDocuments("{'query': 'plan'}").listHitValues("text"))
                .isEmpty();
        workspace.putText("page", "plan");
        assertThat(findDocuments("'top_k': 5")).containsExactly("page");
        long deleted = workspace.deleteWorkspace().getVersion();

        Reply reply = workspace.searchDocuments("{'query': 'plan'}");
        assertThat(reply.listHitValues("text")).isEmpty();
        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.getFreshness("searchable_version")).isEqualTo(deleted);
    }

    @Test
    void minVersionWaitsInUnknownWorkspace() {
        workspace
                .searchDocuments("{'query': 'plan', 'min_version': 1, 'timeout_ms': 1000}")
                .requireProblem(503, "version_not_searchable");
        CompletableFuture<Reply> search =
                workspace.startSearch("{'query': 'plan', 'min_version': 1, 'timeout_ms': 60000}");
        workspace.putText("page", "plan");
        assertThat(search.join().getFreshness("searchable_version")).isPositive();
    }

    @Test
    void unchangedChunksStaySearchableWhileAnEditWaitsForTheEmbedder() throws Exception {
        String page = TestWorkspace.createPage("old", 3);
        workspace.putText("page", page);
        workspace.searchAllChunks();
        embedder.setDocumentRate(0);
        long version = workspace.putText("page", page.replace("old1", "new1"));
        workspace
                .searchDocuments(Map.of("query", "new1", "min_version", version, "timeout_ms", 1000))
                .requireProblem(503, "version_not_searchable");
        long patchVersion =
                workspace.patchDocument("page", "{'title': 'renamed'}").getVersion();

        Reply reply = workspace.searchDocuments("{'query': 'old1', 'timeout_ms': 60000}");
        assertThat(reply.listHitValues("chunk_index")).containsExactlyInAnyOrder("0", "2");
        assertThat(reply.listHitValues("version")).containsOnly(String.valueOf(patchVersion));
        assertThat(reply.listHitValues("title")).containsOnly("renamed");
        assertThat(reply.isPartial()).isFalse();
        for (Reply report : List.of(reply, workspace.getWorkspace())) {
            assertThat(report.getFreshness("committed_version")).isEqualTo(patchVersion);
            assertThat(report.getFreshness("searchable_version")).isLessThan(version);
            assertThat(report.getFreshness("lag_ms")).isPositive();
        }
        embedder.setDocumentRate(null);
        assertThat(workspace.searchAllChunks().listHitValues("text"))
                .hasSize(3)
                .anyMatch(text -> text.startsWith("new1"));
    }

    @Test
    void failingQueryEmbedderIsRetriedUntilTheTimeout() throws Exception {
        workspace.putText("page", "plan");
        embedder.updateConfig("{\"queries\": {\"error_rate\": 0.5}}");
        for (int index = 0; index < 10; index++) {
            assertThat(findDocuments("'top_k': 1")).containsExactly("page");
        }
        embedder.updateConfig("{\"queries\": {\"error_rate\": 1}}");
        workspace
                .searchDocuments("{'query': 'plan', 'timeout_ms': 300}")
                .requireProblem(503, "unavailable", "embedder");
        assertThat(workspace.searchLatest(Map.of("vector", embedText("plan"))).listHitValues("text"))
                .containsExactly("plan");
    }

    @Test
    void refusedChunkIsReportedAndRefusedQueryIsInvalid() throws Exception {
        embedder.updateConfig(
                "{\"documents\": {\"failing_text\": \"refusedword\"}, \"queries\": {\"failing_text\": \"refusedword\"}}");
        workspace.putText("refused", "refusedword");
        workspace.putText("page", "plan");

        Reply reply = workspace.searchAllChunks();

        assertThat(reply.listHitValues("document_id")).containsExactly("page");
        assertThat(reply.getFreshness("rejected_chunk_count")).isEqualTo(1);
        assertThat(workspace.getWorkspace().getFreshness("rejected_chunk_count"))
                .isEqualTo(1);
        assertThat(workspace.getWorkspace().body().required("rejected_documents"))
                .containsExactly(ApiClient.parseJson(Map.of("document_id", "refused", "chunk_count", 1)));
        assertThat(workspace
                        .searchLatest("{'query': 'plan', 'explain_document_id': 'refused'}")
                        .body()
                        .at("/explanation/reason")
                        .asText())
                .isEqualTo("rejected");
        ApiClient client = workspace.client();
        JsonNode result = client.waitForOperation(
                        client.sendRequest("POST", "/v1/admin/verifications", Map.of("workspace_id", workspace.id())))
                .required("result");
        assertThat(result.required("rejected_chunk_count").asLong()).isEqualTo(1);
        assertThat(result.required("rejected_documents"))
                .containsExactly(ApiClient.parseJson(
                        Map.of("workspace_id", workspace.id(), "document_id", "refused", "chunk_count", 1)));
        workspace
                .searchDocuments("{'query': 'refusedword', 'timeout_ms': 60000}")
                .requireProblem(400, "invalid_request", "refuses this query");
        workspace.deleteDocument("refused");
        assertThat(workspace.searchAllChunks().getFreshness("rejected_chunk_count"))
                .isZero();
    }

    private List<String> findDocuments(String fields) {
        return workspace.searchLatest("{'query': 'plan', " + fields + "}").listHitValues("document_id").stream()
                .sorted()
                .toList();
    }

    private static float[] embedText(String text) {
        return FakeEmbedding.embedText(text, 768);
    }
}
