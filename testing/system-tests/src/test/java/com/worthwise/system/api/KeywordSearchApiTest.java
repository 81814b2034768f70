package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.system.ClusterExtension;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(ClusterExtension.class)
class KeywordSearchApiTest {
    private final ApiClient client;
    private final TestWorkspace workspace;
    private final FakeEmbedderControl embedder;

    KeywordSearchApiTest(ClusterFile cluster, FakeEmbedderControl embedder) {
        client = ApiClient.connectToGateway(cluster, 0);
        workspace = client.createWorkspace();
        this.embedder = embedder;
    }

    @AfterEach
    void restoreEmbedder() throws Exception {
        embedder.updateConfig("{\"documents\": {\"max_inputs_per_second\": null}, \"queries\": {\"error_rate\": 0}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyword", "hybrid"})
    void ranksWholeIdentifierFirst(String mode) {
        workspace.writeOperations(
                60,
                index -> workspace.createOperation("put", "d" + index, "text", "Patched CVE-2021-" + (44200 + index)));

        Reply reply = workspace.searchLatest(Map.of("mode", mode, "query", "cve-2021-44228"));
        assertThat(reply.listHitValues("document_id"))
                .hasSize(10)
                .startsWith("d28")
                .doesNotHaveDuplicates();
        assertThat(reply.listHitValues("score")).map(Double::valueOf).isSortedAccordingTo(Comparator.reverseOrder());
    }

    @ParameterizedTest
    @ValueSource(ints = {39, 41, 200})
    void hybridSearchRanksEqualKeywordMatchesFirst(int matchCount) {
        workspace.writeOperations(
                matchCount,
                index -> workspace.createOperation(
                        "put", "match" + index, "title", "Retrospective", "text", "What went well"));
        workspace.writeOperations(
                300, index -> workspace.createOperation("put", "other" + index, "text", "Note w" + index));

        Reply reply = workspace.searchLatest(Map.of("mode", "hybrid", "query", "retrospective"));

        assertThat(reply.listHitValues("document_id")).hasSize(10).allMatch(id -> id.startsWith("match"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyword", "hybrid"})
    void documentWithOnlyATitleGivesOneEmptyHit(String mode) {
        workspace
                .putDocument("page", "{'title': 'Quarterly budget', 'text': ''}")
                .requireSuccess();
        workspace
                .putDocument("hidden", "{'title': 'Secret budget', 'text': '', 'readers': ['ann']}")
                .requireSuccess();

        Reply reply = workspace.searchLatest(Map.of("mode", mode, "query", "budgets"));
        assertThat(reply.listHitValues("title")).containsExactly("Quarterly budget");
        assertThat(reply.listHitValues("text")).containsExactly("");
        assertThat(reply.listHitValues("chunk_index")).containsExactly("0");

        workspace
                .putDocument("page", "{'title': 'Quarterly budget', 'text': 'numbers'}")
                .requireSuccess();
        assertThat(workspace
                        .searchLatest(Map.of("mode", mode, "query", "budgets"))
                        .listHitValues("text"))
                .containsExactly("numbers");
    }

    @ParameterizedTest
    @CsvSource({"keyword,512,false", "keyword,513,true", "hybrid,513,true", "vector,513,false"})
    void searchThatIgnoresTermsIsPartial(String mode, int wordCount, boolean expectedPartial) {
        long version = workspace.putDocument("page", "{'text': 'w0'}").getVersion();
        String query =
                IntStream.range(0, wordCount).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));

        Reply reply = workspace.searchDocuments(
                Map.of("mode", mode, "query", query, "min_version", version, "timeout_ms", 60_000));

        assertThat(reply.listHitValues("document_id")).containsExactly("page");
        assertThat(reply.isPartial()).isEqualTo(expectedPartial);
    }

    @Test
    void followsPatchesAndDeletes() {
        workspace
                .putDocument("page", "{'title': 'Apollo', 'text': 'launch notes'}")
                .requireSuccess();
        assertThat(findDocuments("'query': 'apollo'")).containsExactly("page");

        workspace
                .patchDocument("page", "{'title': 'Gemini', 'attributes': {'year': 1965}}")
                .requireSuccess();
        assertThat(findDocuments("'query': 'apollo'")).isEmpty();
        assertThat(findDocuments("'query': 'gemini', 'filter': {'year': {'lt': 1966}}"))
                .containsExactly("page");
        assertThat(findDocuments("'query': 'gemini', 'filter': {'year': {'lt': 1965}}"))
                .isEmpty();

        workspace.patchDocument("page", "{'readers': ['ann']}").requireSuccess();
        assertThat(findDocuments("'query': 'launch'")).isEmpty();
        assertThat(findDocuments("'query': 'launch', 'principals': ['ann']")).containsExactly("page");

        workspace.deleteDocument("page").requireSuccess();
        assertThat(findDocuments("'query': 'launch', 'principals': ['ann']")).isEmpty();
    }

    @Test
    void needsNoEmbedder() throws Exception {
        embedder.setDocumentRate(0);
        embedder.updateConfig("{\"queries\": {\"error_rate\": 1}}");
        workspace.putText("page", "written during the outage");

        assertThat(findDocuments("'query': 'outage'")).containsExactly("page");
        workspace
                .searchDocuments("{'mode': 'hybrid', 'query': 'outage', 'timeout_ms': 300}")
                .requireProblem(503, "unavailable", "embedder");
    }

    @ParameterizedTest
    @ValueSource(strings = {"vector", "keyword", "hybrid"})
    void limitsHitsPerDocumentAndStillReturnsTopK(String mode) {
        for (int page = 0; page < 6; page++) {
            String words = "apple ".repeat(110 - 20 * page) + "other ".repeat(20 * page + 5);
            workspace.putText(
                    "d" + page,
                    IntStream.range(0, page == 0 ? 300 : 4)
                            .mapToObj(index -> words + "item" + index)
                            .collect(Collectors.joining("\n\n")));
        }

        assertThat(workspace
                        .searchLatest(Map.of("mode", mode, "query", "apple", "max_hits_per_document", 2))
                        .listHitValues("document_id"))
                .containsExactly("d0", "d0", "d1", "d1", "d2", "d2", "d3", "d3", "d4", "d4");
        assertThat(workspace
                        .searchLatest(Map.of("mode", mode, "query", "apple", "max_hits_per_document", 1))
                        .listHitValues("document_id"))
                .containsExactly("d0", "d1", "d2", "d3", "d4", "d5");
    }

    /** The 300 chunks with the words in another order outrank those with the phrase. */
    @ParameterizedTest
    @ValueSource(strings = {"keyword", "hybrid"})
    void returnsExactlyTheChunksWithEveryPhrase(String mode) {
        workspace.writeOperations(
                300, index -> workspace.createOperation("put", "other" + index, "text", "Plan launch w" + index));
        workspace.putText("text", "Much later, after a long and winding story: LAUNCH, plan-B is ready");
        workspace
                .putDocument("title", "{'title': 'Launch plan', 'text': 'Nothing at all is ready for anybody today'}")
                .requireSuccess();
        workspace.putText("plural", "Launch plans");
        workspace.putText("unrelated", "Lunch is ready");

        assertThat(findWithPhrases(mode, "launch plan")).containsExactlyInAnyOrder("text", "title");
        assertThat(findWithPhrases(mode, "launch plan", "B is ready")).containsExactly("text");
        assertThat(findWithPhrases(mode, "b")).containsExactly("text");
        assertThat(findWithPhrases(mode, "plan launch")).hasSize(10).allMatch(id -> id.startsWith("other"));
        assertThat(findWithPhrases(mode, "launch zebra")).isEmpty();
        // Only a keyword hit needs a term of the query.
        assertThat(findWithPhrases(mode, "lunch is"))
                .isEqualTo(mode.equals("hybrid") ? List.of("unrelated") : List.of());
    }

    @Test
    void vectorReplacesTheEmbeddingOfAHybridQuery() throws Exception {
        workspace.putText("byKeyword", "apple harvest");
        workspace.putText("byVector", "submarine periscope");
        workspace.writeOperations(
                60, index -> workspace.createOperation("put", "other" + index, "text", "Note w" + index));
        embedder.updateConfig("{\"queries\": {\"error_rate\": 1}}");
        byte[] text = "submarine periscope".getBytes(StandardCharsets.UTF_8);
        float[] vector = FakeEmbedding.embedText(text, 0, text.length, 768);

        Reply reply = workspace.searchLatest(Map.of("mode", "hybrid", "query", "apple", "vector", vector, "top_k", 2));

        assertThat(reply.listHitValues("document_id")).containsExactlyInAnyOrder("byKeyword", "byVector");
        workspace
                .searchDocuments(Map.of("mode", "keyword", "query", "apple", "vector", vector))
                .requireInvalid("query", "vector");
    }

    /** Most of the best vectors belong to one document, so the second search needs those that the first only estimates. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void estimatesGiveTheRankingOfAnExactSearch(int maxHitsPerDocument) {
        workspace.putText(
                "long",
                IntStream.range(0, 45)
                        .mapToObj(index -> "apple pear ".repeat(60 + index) + "item" + index)
                        .collect(Collectors.joining("\n\n")));
        workspace.writeOperations(
                50,
                index -> workspace.createOperation(
                        "put", "d" + index, "text", "apple pear" + (" w" + index + "x").repeat(1 + index)));
        Map<String, Object> search = new HashMap<>(
                Map.of("mode", "hybrid", "query", "apple pear", "max_hits_per_document", maxHitsPerDocument));

        List<String> hashes = workspace.searchLatest(search).listHitValues("chunk_hash");

        search.put("exact", true);
        assertThat(hashes).hasSize(10).isEqualTo(workspace.searchLatest(search).listHitValues("chunk_hash"));
    }

    @Test
    void scoresIgnoreOtherWorkspaces() {
        workspace.putText("a", "apple banana");
        workspace.putText("b", "banana cherry date");
        String search = "{'mode': 'keyword', 'query': 'apple banana'}";
        List<String> scores = workspace.searchLatest(search).listHitValues("score");

        for (int count = 0; count < 20; count++) {
            TestWorkspace other = client.createWorkspace();
            other.putText("a", "apple apple");
            other.searchLatest(search);
        }
        assertThat(workspace.searchLatest(search).listHitValues("score"))
                .hasSize(2)
                .isEqualTo(scores);
    }

    /** The two words have the same hash. */
    @Test
    void hashCollisionGivesNoHit() {
        workspace.putText("page", "k44117");
        assertThat(findDocuments("'query': 'k74281'")).isEmpty();
        assertThat(findDocuments("'query': 'k44117'")).containsExactly("page");
    }

    @Test
    void queryWithoutTermsHasNoHits() {
        workspace.putText("page", "what?!");
        assertThat(findDocuments("'query': '?!'")).isEmpty();
    }

    @Test
    void rejectsInvalidFields() {
        workspace.searchDocuments("{'mode': 'fuzzy', 'query': 'a'}").requireInvalid("mode", "fuzzy");
        workspace.searchDocuments("{'mode': 1, 'query': 'a'}").requireInvalid("mode");
        workspace.searchDocuments("{'mode': 'keyword'}").requireInvalid("keyword", "query");
        workspace.searchDocuments("{'mode': 'hybrid'}").requireInvalid("hybrid", "query");
        workspace.searchDocuments("{'query': 'a', 'max_hits_per_document': 0}").requireInvalid("max_hits_per_document");
        workspace.searchDocuments("{'query': 'a', 'phrases': ['a']}").requireInvalid("phrases", "keyword");
        workspace
                .searchDocuments("{'mode': 'hybrid', 'query': 'a', 'phrases': 'a'}")
                .requireInvalid("phrases");
        workspace
                .searchDocuments("{'mode': 'hybrid', 'query': 'a', 'phrases': ['?']}")
                .requireInvalid("phrases", "word");
    }

    private List<String> findWithPhrases(String mode, String... phrases) {
        Reply reply = workspace.searchLatest(Map.of("mode", mode, "query", "plan launch", "phrases", List.of(phrases)));
        assertThat(reply.isPartial()).isFalse();
        return reply.listHitValues("document_id");
    }

    private List<String> findDocuments(String fields) {
        return workspace.searchLatest("{'mode': 'keyword', " + fields + "}").listHitValues("document_id");
    }
}
