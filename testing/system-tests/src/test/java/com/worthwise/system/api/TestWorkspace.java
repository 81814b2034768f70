package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The requests on one workspace. */
record TestWorkspace(ApiClient client, String id) {
    /** Returns paragraphs that are one chunk each, since no two fit into one. Each repeats {@code marker} with its index. */
    static String createPage(String marker, int paragraphCount) {
        return IntStream.range(0, paragraphCount)
                .mapToObj(index ->
                        (marker + index + " ").repeat(700).substring(0, 700).strip())
                .collect(Collectors.joining("\n\n"));
    }

    String getPath() {
        return "/v1/workspaces/" + ApiClient.encodeSegment(id);
    }

    String getDocumentPath(String documentId) {
        return getPath() + "/documents/" + ApiClient.encodeSegment(documentId);
    }

    Reply putDocument(String documentId, Object body, String... headers) {
        return client.sendRequest("PUT", getDocumentPath(documentId), body, headers);
    }

    long putText(String documentId, String text) {
        return putDocument(documentId, Map.of("text", text)).getVersion();
    }

    Reply patchDocument(String documentId, Object body, String... headers) {
        return client.sendRequest("PATCH", getDocumentPath(documentId), body, headers);
    }

    Reply deleteDocument(String documentId, String... headers) {
        return client.sendRequest("DELETE", getDocumentPath(documentId), "", headers);
    }

    Reply getDocument(String documentId) {
        return client.sendRequest("GET", getDocumentPath(documentId));
    }

    Reply getWorkspace() {
        return client.sendRequest("GET", getPath());
    }

    Reply deleteWorkspace() {
        return client.sendRequest("DELETE", getPath());
    }

    /** Returns a batch operation. {@code fields} alternates names and values. */
    Map<String, Object> createOperation(String kind, String documentId, Object... fields) {
        Map<String, Object> operation =
                new TreeMap<>(Map.of("op", kind, "workspace_id", id, "document_id", documentId));
        for (int index = 0; index < fields.length; index += 2) {
            operation.put((String) fields[index], fields[index + 1]);
        }
        return operation;
    }

    /** Writes the operation for each index in one batch, all of which must succeed. */
    void writeOperations(int count, IntFunction<Map<String, Object>> createOperation) {
        assertThat(client.writeBatch(
                        IntStream.range(0, count).mapToObj(createOperation).toList()))
                .hasSize(count)
                .allMatch(result -> result.path("status").asInt() == 200);
    }

    Reply searchDocuments(Object body) {
        return client.waitForReply(startSearch(body));
    }

    CompletableFuture<Reply> startSearch(Object body) {
        return client.startRequest("POST", getPath() + "/search", body);
    }

    /** Searches once every write so far is searchable, and requires a complete response. */
    Reply searchLatest(Object body) {
        ObjectNode request = (ObjectNode) ApiClient.parseJson(body);
        long version = getWorkspace().getFreshness("committed_version");
        Reply reply = searchDocuments(request.put("min_version", version).put("timeout_ms", 60_000));
        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.getFreshness("searchable_version")).isEqualTo(version);
        assertThat(reply.getFreshness("lag_ms")).isZero();
        return reply;
    }

    /** Returns every chunk that the default principals can find, once every write so far is searchable. */
    Reply searchAllChunks() {
        return searchLatest("{'query': 'anything', 'top_k': 1000, 'exact': true}");
    }

    /** Requires that the stores hold exactly the rows of the log, and returns the number of checked documents. */
    long verifyStores() {
        JsonNode result = client.waitForOperation(
                        client.sendRequest("POST", "/v1/admin/verifications", Map.of("workspace_id", id)))
                .required("result");
        assertThat(List.of("missing_count", "orphaned_count", "mismatched_count"))
                .as(result::toString)
                .allMatch(field -> result.required(field).asLong() == 0);
        return result.required("checked_document_count").asLong();
    }
}
