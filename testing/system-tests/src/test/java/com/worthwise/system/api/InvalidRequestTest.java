package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(ClusterExtension.class)
class InvalidRequestTest {
    private final ApiClient client;
    private final TestWorkspace workspace;

    InvalidRequestTest(ClusterFile cluster) {
        client = ApiClient.connectToGateway(cluster, 0);
        workspace = client.createWorkspace();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                                  | text is required
            ``                                                  | request body
            []                                                  | request body
            {'text': 'a'} {}                                    | content after
            {'text': 'a'                                        | not valid JSON
            {'text': 'a',}                                      | not valid JSON
            {'text': 'a', 'titel': 'b'}                         | titel
            {'text': 'a', 'if_version': 1}                      | if_version
            {'text': 1}                                         | text must be a string
            {'text': 'a', 'title': null}                        | title must be a string, but is null
            {'text': 'a', 'text': 'b'}                          | duplicate key "text"
            {'text': 'a\\ud83d'}                                | text has a lone surrogate
            {'text': '\\ude00\\ud83d'}                          | text has a lone surrogate
            {'text': 'a', 'attributes': {'\\ud83d': 1}}         | surrogate
            {'text': 'a', 'readers': 'ann'}                     | readers
            {'text': 'a', 'readers': [null]}                    | readers
            {'text': 'a', 'attributes': {'k': 1, 'k': 2}}       | duplicate key "k"
            {'text': 'a', 'attributes': {'k': [null]}}          | "k" in attributes
            {'text': 'a', 'attributes': {'k': {}}}              | "k" in attributes
            {'text': 'a', 'attributes': {'k': [1]}}             | "k" in attributes
            {'text': 'a', 'attributes': {'k': 1e999}}           | "k" in attributes
            {'text': 'a', 'attributes': {'k': 1e-99999999999}}  | "k" in attributes
            {'text': 'a', 'attributes': {'k': NaN}}             | NaN
            {'text': 'a', 'source_version': -1}                 | source_version
            {'text': 'a', 'source_version': 1.5}                | source_version
            {'text': 'a', 'source_version': '1'}                | source_version
            {'text': 'a', 'source_version': 9007199254740992}   | source_version
            {'text': 'a', 'source_version': 99999999999999999999999} | source_version
            """)
    void refusesInvalidPutWithoutWriting(String body, String expectedDetail) {
        workspace.putDocument("page", body).requireInvalid(expectedDetail);
        workspace.getWorkspace().requireProblem(404, "not_found");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                                          | query and vector
            {'query': ''}                               | query
            {'vector': [1, 2]}                          | vector must have 768 dimensions, but has 2
            {'vector': ['1']}                           | vector
            {'query': 'a', 'topk': 1}                   | topk
            {'query': 'a', 'top_k': 0}                  | top_k
            {'query': 'a', 'top_k': 1001}               | top_k
            {'query': 'a', 'top_k': true}               | top_k
            {'query': 'a', 'timeout_ms': 60001}         | timeout_ms
            {'query': 'a', 'min_version': -1}           | min_version
            {'query': 'a', 'exact': 1}                  | exact
            {'query': 'a', 'principals': null}          | principals
            {'query': 'a', 'filter': {'k': null}}       | filter on "k"
            {'query': 'a', 'filter': {'k': {}}}         | filter on "k"
            {'query': 'a', 'filter': {'k': [[1]]}}      | filter on "k"
            {'query': 'a', 'filter': {'$or': {'k': 1}}} | $or in filter must be a list
            {'query': 'a', 'filter': {'$and': [1]}}     | an element of $and in filter must be an object
            {'query': 'a', 'filter': {'$not': [{}]}}    | $not in filter must be an object
            {'query': 'a', 'filter': {'$not': null}}    | $not
            {'query': 'a', 'filter': {'k': {'exists': 1}}} | exists in the filter on "k"
            {'query': 'a', 'filter': {'k': {'prefix': 1}}} | prefix in the filter on "k"
            {'query': 'a', 'filter': {'k': {'prefix': 'a', 'gt': 1}}} | has a number bound and a prefix
            {'query': 'a', 'context_chunks': 6}         | context_chunks must be an integer from 0 to 5
            {'query': 'a', 'explain_document_id': ''}   | explain_document_id
            {'query': 'a', 'document_ids': 'd'}         | document_ids must be a list
            {'query': 'a', 'document_ids': ['']}        | an element of document_ids
            {'query': 'a', 'filter': {'k': {'ne': 1}}}  | "ne"
            {'query': 'a', 'filter': {'k': {'gt': true}}} | gt
            {'query': 'a', 'filter': {'k': {'gt': 1, 'lte': '5'}}} | filter on "k" has a number bound and a string bound
            {'query': 'a', 'filter': {'k': {'gte': '', 'lt': 0}}}  | filter on "k" has a number bound and a string bound
            """)
    void refusesInvalidSearch(String body, String expectedDetail) {
        workspace.searchDocuments(body).requireInvalid(expectedDetail);
    }

    @Test
    void refusesZeroVectorAndVectorWithQuery() {
        workspace.searchDocuments(Map.of("vector", new float[768])).requireInvalid("zeros");
        workspace
                .searchDocuments(Map.of("vector", Collections.nCopies(768, 1), "query", "a"))
                .requireInvalid("query and vector");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ff", "c080", "eda080", "f4908080", "e282"})
    void refusesMalformedUtf8(String hex) {
        workspace
                .putDocument("page", HexFormat.of().parseHex("7b2274657874223a22" + hex + "227d"))
                .requireInvalid("UTF-8 at byte 9");
        client.sendRequest("GET", workspace.getPath() + "/documents/" + hex.replaceAll("..", "%$0"))
                .requireInvalid("document_id", "UTF-8");
    }

    @Test
    void refusesBodyInAnotherEncoding() {
        workspace
                .putDocument("page", "{\"text\": \"a\"}".getBytes(StandardCharsets.UTF_16LE))
                .requireInvalid("JSON");
    }

    @Test
    void refusesInvalidIdentifiers() {
        for (String id : List.of("", ".", "..", "x".repeat(257), "é".repeat(129), "a\nb", "\0", "\u007f", "\u0085")) {
            workspace.putDocument(id, "{'text': 'a'}").requireInvalid("document_id");
            new TestWorkspace(client, id).getWorkspace().requireInvalid("workspace_id");
            assertThat(client.writeBatch(List.of(workspace.createOperation("delete", id)))
                            .getFirst()
                            .path("detail")
                            .asText())
                    .contains("document_id");
        }
    }

    @Test
    void refusesUnsupportedParametersHeadersAndFields() {
        String documents = workspace.getPath() + "/documents";
        client.sendRequest("PUT", documents + "/a?source_version=1", "{'text': 'a'}")
                .requireInvalid("source_version");
        client.sendRequest("DELETE", documents + "/a?source_version=x").requireInvalid("source_version");
        client.sendRequest("DELETE", documents + "/a?source_version=1&source_version=2")
                .requireInvalid("duplicate");
        client.sendRequest("DELETE", documents + "/a", "{'source_version': 1}").requireInvalid("source_version");
        for (String query : List.of("limit=0", "limit=1001", "limit=", "cursor=garbage", "cursor=*", "offset=1")) {
            client.sendRequest("GET", documents + "?" + query).requireInvalid(query.split("=", -1)[0]);
        }
        for (String header : List.of("If-None-Match", "If-Unmodified-Since", "If-Modified-Since", "If-Range")) {
            workspace.putDocument("a", "{'text': 'a'}", header, "*").requireInvalid(header);
        }
        for (String value : List.of("*", "5", "W/\"5\"", "\"5\", \"6\"", "\"x\"", "\"")) {
            workspace.putDocument("a", "{'text': 'a'}", "If-Match", value).requireInvalid("If-Match");
        }
        client.sendRequest("DELETE", workspace.getPath(), "", "If-Match", "\"1\"")
                .requireInvalid("If-Match");
        workspace.patchDocument("a", "{'text': 'a'}").requireInvalid("text");
        workspace.patchDocument("a", "{'source_version': -1}").requireInvalid("source_version");
        client.sendRequest("POST", "/v1/batch", "{}").requireInvalid("operations");
        client.sendRequest(
                        "POST",
                        "/v1/batch",
                        Map.of("operations", List.of(workspace.createOperation("delete", "a")), "atomic", true))
                .requireInvalid("atomic");
        workspace.getWorkspace().requireProblem(404, "not_found");
    }

    @Test
    void refusesUnknownPathAndMethod() {
        client.sendRequest("GET", workspace.getPath() + "/documents/a/b").requireProblem(404, "not_found", "%2F");
        Reply reply = client.sendRequest("GET", "/v1/batch");
        reply.requireProblem(405, "method_not_allowed");
        assertThat(reply.headers()).containsEntry("allow", "POST");
    }

    @Test
    void acceptsEachLimitAndRefusesOneMore() {
        checkLimit("text", 4 << 20, size -> workspace.putDocument("a", Map.of("text", createText(size))));
        checkLimit("title", 4 << 10, size -> workspace.putDocument("a", Map.of("text", "", "title", createText(size))));
        checkLimit(
                "readers",
                1000,
                count -> workspace.patchDocument("a", Map.of("readers", Collections.nCopies(count, "r"))));
        checkLimit(
                "attributes",
                16 << 10,
                size -> workspace.patchDocument(
                        "a", Map.of("attributes", Map.of("😀", "😀" + createText(size - "{'':''}".length() - 8)))));
        checkLimit(
                "query",
                8 << 10,
                size -> workspace.searchDocuments(Map.of("query", createText(size), "timeout_ms", 60_000)));
        checkLimit(
                "principals",
                10_000,
                count -> workspace.searchDocuments(
                        Map.of("query", "a", "principals", Collections.nCopies(count, "p"), "timeout_ms", 60_000)));
        checkLimit("body", 32 << 20, size -> workspace.putDocument("a", "{'text':''}" + " ".repeat(size - 11)));
    }

    @Test
    void limitsReadersPrincipalsAndFilterValues() {
        checkLimit(
                "readers",
                1024,
                size -> workspace.putDocument("d", Map.of("text", "", "readers", List.of(createText(size)))));
        checkLimit(
                "principals",
                1024,
                size -> workspace.searchDocuments(Map.of("query", "a", "principals", List.of(createText(size)))));
        checkLimit(
                "filter",
                16 << 10,
                size -> workspace.searchDocuments(Map.of("query", "a", "filter", Map.of("a", createText(size)))));
        workspace
                .searchDocuments(
                        Map.of("query", "a", "filter", Map.of("a", Collections.nCopies(1000, createText(9000)))))
                .requireProblem(413, "too_large", "filter");
    }

    @Test
    void limitsFilterExpressionsAndDocumentIds() {
        workspace.putDocument("d", "{'text': 'a', 'attributes': {'k': 7}}");
        workspace.searchAllChunks();
        Function<Object, Reply> search = filter -> workspace.searchDocuments(Map.of("query", "a", "filter", filter));
        checkLimit("levels", 32, depth -> {
            Object filter = Map.of("k", Map.of("exists", false));
            for (int level = 0; level < depth; level++) {
                filter = Map.of("k", 7, "$or", List.of(filter, Map.of("other", 1)));
            }
            return search.apply(filter);
        });
        checkLimit(
                "conditions and groups",
                1024,
                count -> search.apply(Map.of(
                        "k",
                        7,
                        "$or",
                        IntStream.range(1, count)
                                .mapToObj(index -> Map.of("k" + index, 1))
                                .toList())));
        checkLimit(
                "document_ids",
                10_000,
                count -> workspace.searchDocuments(
                        Map.of("query", "a", "document_ids", Collections.nCopies(count, "d"))));
        Reply equalities = search.apply(Map.of(
                "$or",
                IntStream.range(0, 5000).mapToObj(index -> Map.of("k", index)).toList()));
        assertThat(equalities.listHitValues("document_id")).containsExactly("d");
    }

    @Test
    void largeBatchKeepsItsOrderAndWritesNothingIfItsEndIsMalformed() {
        List<Map<String, Object>> operations = IntStream.range(0, 6000)
                .mapToObj(index -> workspace.createOperation(
                        "put", "d" + index % 7, "text", index == 5000 ? index : "t" + index, "title", createText(4000)))
                .toList();
        byte[] body = Json.encodeValue(Map.of("operations", operations));
        client.sendRequest("POST", "/v1/batch", Arrays.copyOf(body, body.length - 3))
                .requireInvalid("not valid JSON");
        workspace.getWorkspace().requireProblem(404, "not_found");

        List<JsonNode> results = new ArrayList<>(client.writeBatch(operations));

        assertThat(results.remove(5000).path("detail").asText()).contains("text must be a string");
        assertThat(results).hasSize(5999).allMatch(result -> result.has("version"));
        assertThat(workspace.getDocument("d0").requireSuccess().path("text").asText())
                .isEqualTo("t5999");
    }

    @Test
    void loneSurrogateInANameFailsOnlyItsOperation() {
        String put = "{'op': 'put', 'workspace_id': '" + ClusterExtension.createWorkspaceId()
                + "', 'document_id': 'd', 'text': '', 'attributes': ";
        String body = "{'operations': [" + put + "{'a\\ud83d': '\\ud83d', '\\ude00': 1}}, " + put
                + "{'\\ud83d\\ude00': 1}}]}";

        JsonNode results =
                client.sendRequest("POST", "/v1/batch", body).requireSuccess().required("results");

        assertThat(results.path(0).path("detail").asText()).contains("in attributes has a lone surrogate");
        assertThat(results.path(1).path("status").asInt()).isEqualTo(200);
    }

    private static void checkLimit(String name, int limit, IntFunction<Reply> sendRequest) {
        sendRequest.apply(limit).requireSuccess();
        sendRequest.apply(limit + 1).requireProblem(413, "too_large", name);
    }

    /** Limits count bytes, so this text has half as many characters. */
    private static String createText(int sizeBytes) {
        return "é".repeat(sizeBytes / 2) + "a".repeat(sizeBytes % 2);
    }
}
