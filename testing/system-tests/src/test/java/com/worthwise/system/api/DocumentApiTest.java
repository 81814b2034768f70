package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ClusterExtension.class)
class DocumentApiTest {
    private final ApiClient client;
    private final TestWorkspace workspace;
    private final TestWorkspace viaOtherGateway;

    DocumentApiTest(ClusterFile cluster) {
        client = ApiClient.connectToGateway(cluster, 0);
        workspace = client.createWorkspace();
        viaOtherGateway = new TestWorkspace(ApiClient.connectToGateway(cluster, 1), workspace.id());
    }

    @Test
    void returnsEveryFieldThroughAnotherGateway() {
        String text = " Zürich \"q\" \\ 😀\r\n\r\n" + TestWorkspace.createPage("alpha", 3) + "\t\n";
        JsonNode attributes = ApiClient.parseJson(
                "{'s': 'é😀', 'n': 1.5, 'big': 12345678901234567890, 'b': true, 'l': ['x'], 'e': []}");
        Reply put = workspace.putDocument(
                "page",
                Map.of(
                        "text",
                        text,
                        "title",
                        "Tître",
                        "readers",
                        List.of("b", "a"),
                        "attributes",
                        attributes,
                        "source_version",
                        0));
        Reply get = viaOtherGateway.getDocument("page");

        assertThat(get.getVersion()).isEqualTo(put.getVersion());
        assertThat(List.of(put, get))
                .allMatch(reply -> reply.headers().get("etag").equals(quoteVersion(put.getVersion())));
        assertThat(get.body().path("document_id").asText()).isEqualTo("page");
        assertThat(get.body().path("text").asText()).isEqualTo(text);
        assertThat(get.body().path("title").asText()).isEqualTo("Tître");
        assertThat(get.body().path("readers")).hasToString("[\"b\",\"a\"]");
        assertThat(get.body().path("attributes")).isEqualTo(attributes);
        assertThat(get.body().path("source_version")).hasToString("0");
        assertThat(get.body().path("chunks"))
                .hasSize(put.body().path("chunk_count").asInt());
    }

    @Test
    void putResetsOmittedFieldsExceptReaders() {
        assertThat(workspace
                        .putDocument("page", "{'text': ''}")
                        .requireSuccess()
                        .path("chunk_count")
                        .asInt())
                .isZero();
        JsonNode defaults = workspace.getDocument("page").requireSuccess();
        assertThat(defaults.path("readers")).hasToString("[\"*\"]");
        assertThat(defaults.path("source_version").isNull()).isTrue();

        workspace
                .putDocument("page", "{'text': 'a', 'title': 't', 'readers': ['ann'], 'attributes': {'k': 1}}")
                .requireSuccess();
        workspace.putText("page", "b");
        JsonNode replaced = workspace.getDocument("page").requireSuccess();
        assertThat(replaced.path("title").asText()).isEmpty();
        assertThat(replaced.path("attributes")).isEmpty();
        assertThat(replaced.path("readers")).hasToString("[\"ann\"]");

        workspace.deleteDocument("page").requireSuccess();
        workspace.putText("page", "c");
        assertThat(workspace.getDocument("page").body().path("readers")).hasToString("[\"ann\"]");
    }

    @Test
    void patchReplacesGivenFieldsOfLiveDocument() {
        workspace.patchDocument("page", "{'title': 'x'}").requireProblem(404, "not_found");
        workspace
                .putDocument("page", "{'text': 'a', 'title': 't', 'attributes': {'old': 1}}")
                .requireSuccess();
        Reply patch = workspace.patchDocument("page", "{'attributes': {'new': 2}, 'readers': []}");

        Reply get = workspace.getDocument("page");
        assertThat(patch.headers()).containsEntry("etag", quoteVersion(get.getVersion()));
        assertThat(get.body().path("attributes")).hasToString("{\"new\":2}");
        assertThat(get.body().path("readers")).isEmpty();
        assertThat(get.body().path("title").asText()).isEqualTo("t");
        assertThat(get.body().path("text").asText()).isEqualTo("a");
        workspace.deleteDocument("page").requireSuccess();
        workspace.patchDocument("page", "{'title': 'x'}").requireProblem(404, "not_found");
        workspace.getDocument("page").requireProblem(404, "not_found");
    }

    @Test
    void versionsRiseAcrossDeletesAndGateways() {
        assertThat(List.of(
                        workspace.deleteDocument("absent").getVersion(),
                        viaOtherGateway.putText("page", "a"),
                        workspace.putText("page", "a"),
                        viaOtherGateway.deleteDocument("page").getVersion(),
                        workspace.deleteDocument("page").getVersion(),
                        viaOtherGateway.putText("page", "a"),
                        workspace.deleteWorkspace().getVersion()))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void conditionalWriteNeedsTheLiveVersion() {
        workspace.putDocument("page", "{'text': 'a'}", "If-Match", "\"1\"").requireProblem(412, "version_mismatch");
        String first = quoteVersion(workspace.putText("page", "a"));
        String second = quoteVersion(workspace
                .putDocument("page", "{'text': 'b'}", "If-Match", first)
                .getVersion());
        workspace.putDocument("page", "{'text': 'c'}", "If-Match", first).requireProblem(412, "version_mismatch");
        workspace.patchDocument("page", "{'title': 'c'}", "If-Match", first).requireProblem(412, "version_mismatch");
        workspace.deleteDocument("page", "If-Match", first).requireProblem(412, "version_mismatch");
        String deletion = quoteVersion(
                workspace.deleteDocument("page", "If-Match", second).getVersion());
        workspace.putDocument("page", "{'text': 'd'}", "If-Match", deletion).requireProblem(412, "version_mismatch");
    }

    @Test
    void oneOfConcurrentConditionalWritesWins() {
        String version = quoteVersion(workspace.putText("page", "a"));
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 20)
                .mapToObj(index -> client.startRequest(
                        "PUT", workspace.getDocumentPath("page"), Map.of("text", "t" + index), "If-Match", version))
                .toList();
        assertThat(replies)
                .map(reply -> reply.join().status())
                .containsOnly(200, 412)
                .containsOnlyOnce(200);
    }

    @Test
    void sourceVersionOrdersAndDeduplicatesWrites() {
        long version = workspace
                .putDocument("page", "{'text': 'a', 'source_version': 5, 'attributes': {'x': 1, 'y': 2}}")
                .getVersion();
        workspace.putDocument("page", "{'text': 'a', 'source_version': 4}").requireProblem(409, "stale_source_version");
        workspace
                .putDocument("page", "{'text': 'b', 'source_version': 5}")
                .requireProblem(409, "source_version_conflict");
        deleteWithSourceVersion(5).requireProblem(409, "source_version_conflict");
        long laterVersion =
                workspace.patchDocument("page", "{'title': 'later'}").getVersion();

        Reply retry = viaOtherGateway.putDocument(
                "page", "{'attributes': {'y': 2, 'x': 1}, 'title': '', 'text': 'a', 'source_version': 5}");
        assertThat(retry.getVersion()).isEqualTo(version);
        assertThat(workspace.getDocument("page").getVersion()).isEqualTo(laterVersion);
        assertThat(workspace.getDocument("page").body().path("source_version").asLong())
                .isEqualTo(5);
        long replacingVersion = workspace.putText("page", "later");
        viaOtherGateway
                .putDocument("page", "{'text': 'a', 'source_version': 5, 'attributes': {'x': 1, 'y': 2}}")
                .requireProblem(409, "stale_source_version");
        assertThat(workspace.getDocument("page").getVersion()).isEqualTo(replacingVersion);
        assertThat(workspace.getDocument("page").body().path("source_version").asLong())
                .isEqualTo(5);

        assertThat(deleteWithSourceVersion(7).getVersion())
                .isEqualTo(deleteWithSourceVersion(7).getVersion());
        workspace.putDocument("page", "{'text': 'a', 'source_version': 6}").requireProblem(409, "stale_source_version");
        workspace
                .putDocument("page", "{'text': '', 'source_version': 7}")
                .requireProblem(409, "source_version_conflict");
        workspace
                .putDocument("page", "{'text': 'a', 'source_version': 9007199254740991}")
                .requireSuccess();
    }

    @Test
    void retryIsComparedAfterTheDefaultOfReaders() {
        long version = workspace
                .putDocument("open", "{'text': 'a', 'source_version': 1}")
                .getVersion();
        assertThat(workspace
                        .putDocument("open", "{'text': 'a', 'source_version': 1, 'readers': ['*']}")
                        .getVersion())
                .isEqualTo(version);
        workspace
                .putDocument("open", "{'text': 'a', 'source_version': 1, 'readers': ['ann']}")
                .requireProblem(409, "source_version_conflict");
        workspace.patchDocument("open", "{'readers': ['bob']}").requireSuccess();
        assertThat(workspace
                        .putDocument("open", "{'text': 'a', 'source_version': 1}")
                        .getVersion())
                .isEqualTo(version);

        workspace.putDocument("open", "{'text': 'a', 'source_version': 2}").requireSuccess();
        workspace
                .putDocument("open", "{'text': 'a', 'source_version': 2, 'readers': ['*']}")
                .requireProblem(409, "source_version_conflict");
    }

    @Test
    void deletedWorkspaceRefusesRequestsUntilReopenedEmpty() {
        workspace.getWorkspace().requireProblem(404, "not_found");
        long created = client.sendRequest("PUT", workspace.getPath()).getVersion();
        assertThat(client.sendRequest("PUT", workspace.getPath()).getVersion()).isEqualTo(created);
        workspace
                .putDocument("page", "{'text': 'a', 'source_version': 9, 'readers': ['ann']}")
                .requireSuccess();
        long deleted = workspace.deleteWorkspace().getVersion();

        assertThat(workspace.deleteWorkspace().getVersion()).isEqualTo(deleted);
        for (Reply reply : List.of(
                workspace.getWorkspace(),
                workspace.getDocument("page"),
                client.sendRequest("GET", workspace.getPath() + "/documents"),
                workspace.putDocument("page", "{'text': 'late'}"),
                workspace.patchDocument("page", "{'title': 'late'}"),
                workspace.deleteDocument("page"),
                client.sendRequest("PUT", workspace.getPath()),
                client.sendRequest("PUT", workspace.getPath(), "", "If-Match", quoteVersion(created)))) {
            assertThat(reply.requireProblem(410, "workspace_deleted")
                            .path("deleted_version")
                            .asLong())
                    .isEqualTo(deleted);
        }
        assertThat(client.writeBatch(List.of(workspace.createOperation("delete", "page")))
                        .getFirst()
                        .path("deleted_version")
                        .asLong())
                .isEqualTo(deleted);

        assertThat(client.sendRequest("PUT", workspace.getPath(), "", "If-Match", quoteVersion(deleted))
                        .getVersion())
                .isGreaterThan(deleted);
        assertThat(workspace
                        .getWorkspace()
                        .requireSuccess()
                        .path("document_count")
                        .asLong())
                .isZero();
        workspace.getDocument("page").requireProblem(404, "not_found");
        workspace.putDocument("page", "{'text': 'new', 'source_version': 1}").requireSuccess();
        assertThat(workspace.searchAllChunks().listHitValues("text")).containsExactly("new");
    }

    @Test
    void listsAndCountsLiveDocuments() {
        workspace.writeOperations(
                300, index -> workspace.createOperation("put", "d" + index, "text", "t", "source_version", index));
        workspace.writeOperations(100, index -> workspace.createOperation("delete", "d" + index));
        workspace.putText("d299", TestWorkspace.createPage("p", 3));

        List<String> ids = new ArrayList<>();
        String query = "";
        for (int pageIndex = 0; pageIndex < 2; pageIndex++) {
            JsonNode page = client.sendRequest("GET", workspace.getPath() + "/documents" + query)
                    .requireSuccess();
            assertThat(page.path("documents")).hasSize(100).allSatisfy(entry -> {
                assertThat(entry.path("document_id").asText()).isEqualTo("d" + entry.path("source_version"));
                ids.add(entry.path("document_id").asText());
            });
            assertThat(page.path("next_cursor").isNull()).isEqualTo(pageIndex == 1);
            query = "?cursor=" + page.path("next_cursor").asText();
        }
        assertThat(ids)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(100, 300).mapToObj(index -> "d" + index).toList());
        assertThat(client.sendRequest("GET", workspace.getPath() + "/documents?limit=7")
                        .body()
                        .path("documents"))
                .hasSize(7);
        JsonNode counts = workspace.getWorkspace().requireSuccess();
        assertThat(counts.path("document_count").asLong()).isEqualTo(200);
        assertThat(counts.path("chunk_count").asLong()).isEqualTo(202);
    }

    @Test
    void batchAppliesOperationsInOrderAndFailsThemAlone() {
        TestWorkspace other = client.createWorkspace();
        List<JsonNode> results = client.writeBatch(List.of(
                workspace.createOperation("put", "a", "text", "one"),
                workspace.createOperation(
                        "put", "b", "attributes", Map.of("nested", Map.of("x", List.of(1))), "text", "bad"),
                workspace.createOperation("patch", "a", "title", "patched"),
                other.createOperation("put", "a", "text", "other"),
                workspace.createOperation("patch", "absent", "title", "x"),
                "not an object",
                workspace.createOperation("delete", "a", "if_version", 1L << 50),
                workspace.createOperation("delete", "a"),
                workspace.createOperation("upsert", "a"),
                workspace.createOperation("put", "c", "text", "x", "title", "t".repeat(4097)),
                workspace.createOperation("delete", "a", "text", "x"),
                workspace.createOperation("put", "a", "text", "two")));

        assertThat(results)
                .map(result -> result.path("status").asInt())
                .containsExactly(200, 400, 200, 200, 404, 400, 412, 200, 400, 413, 400, 200);
        assertThat(List.of(0, 2, 7, 11))
                .map(index -> results.get(index).path("version").asLong())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(workspace.getDocument("a").getVersion())
                .isEqualTo(results.getLast().path("version").asLong());
        assertThat(other.getDocument("a").requireSuccess().path("text").asText())
                .isEqualTo("other");
        workspace.getDocument("b").requireProblem(404, "not_found");
    }

    @Test
    void batchHasAtMost10000Operations() {
        List<Map<String, Object>> operations =
                Collections.nCopies(10_001, workspace.createOperation("put", "a", "text", "t"));
        client.sendRequest("POST", "/v1/batch", Map.of("operations", operations))
                .requireProblem(413, "too_large", "operations");
        workspace.getWorkspace().requireProblem(404, "not_found");
        assertThat(client.writeBatch(operations.subList(0, 10_000)))
                .map(result -> result.required("version").asLong())
                .hasSize(10_000)
                .isSorted();
    }

    @Test
    void identifiersAreCaseSensitiveAndPercentEncoded() {
        TestWorkspace unusual = new TestWorkspace(client, workspace.id() + "/é ?#%");
        List<String> ids =
                List.of("Page", "page", "a/b", "a%2Fb", "a b", "a+b", "...", "../x", "😀", "é".repeat(128), "search");
        ids.forEach(id -> unusual.putText(id, "text of " + id));
        for (String id : ids) {
            assertThat(unusual.getDocument(id).requireSuccess().path("text").asText())
                    .isEqualTo("text of " + id);
        }
        assertThat(client.sendRequest("GET", unusual.getPath() + "/documents/a+b")
                        .body()
                        .path("document_id")
                        .asText())
                .isEqualTo("a+b");
        assertThat(unusual.searchAllChunks().listHitValues("document_id")).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void refusesAPathThatAProxyHasResolved() {
        workspace.putText("keep", "text");
        String sentPath = workspace.getPath() + "/documents/x%2F..%2Fkeep";

        for (String path : List.of(workspace.getDocumentPath("keep"), workspace.getPath())) {
            client.sendRequest("DELETE", path, new byte[0], "Worthwise-Path", sentPath)
                    .requireProblem(400, "invalid_request");
        }
        client.sendRequest(
                        "DELETE",
                        sentPath.replace("%2F", "%2f") + "?source_version=1",
                        new byte[0],
                        "Worthwise-Path",
                        sentPath)
                .requireSuccess();

        workspace.getDocument("keep").requireSuccess();
    }

    private Reply deleteWithSourceVersion(long sourceVersion) {
        return client.sendRequest("DELETE", workspace.getDocumentPath("page") + "?source_version=" + sourceVersion);
    }

    private static String quoteVersion(long version) {
        return "\"" + version + "\"";
    }
}
