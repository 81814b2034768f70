package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(ClusterExtension.class)
class ListingApiTest {
    private static final int DOCUMENT_COUNT = 600;

    private final ApiClient client;
    private final TestWorkspace workspace;

    ListingApiTest(ClusterFile cluster) {
        client = ApiClient.connectToGateway(cluster, 0);
        workspace = client.createWorkspace();
    }

    @Test
    void listsEachWorkspaceOnceAndOnlyThoseOfTheKey() {
        List<String> ids =
                Stream.generate(ClusterExtension::createWorkspaceId).limit(40).toList();
        client.writeBatch(ids.stream()
                .map(id -> new TestWorkspace(client, id).createOperation("put", "d", "text", "t"))
                .toList());
        new TestWorkspace(client, ids.get(1)).deleteWorkspace().requireSuccess();

        for (int limit : List.of(1, 7, 1000)) {
            assertThat(listEntries(client, "/v1/workspaces", limit))
                    .map(entry -> entry.path("workspace_id").asText())
                    .containsAll(ids)
                    .doesNotHaveDuplicates();
        }
        JsonNode key = client.sendRequest(
                        "POST",
                        "/v1/admin/keys",
                        Map.of(
                                "scopes",
                                List.of("read"),
                                "workspace_ids",
                                List.of(ids.get(0), ids.get(1), "never written")))
                .requireStatus(201);
        String entry = "{'workspace_id': '%s', 'state': '%s', 'document_count': %3$d, 'chunk_count': %3$d}";
        assertThat(listEntries(
                        client.withAuthorization("Bearer " + key.path("key").asText()), "/v1/workspaces", 1))
                .containsExactlyInAnyOrder(
                        ApiClient.parseJson(entry.formatted(ids.get(0), "live", 1)),
                        ApiClient.parseJson(entry.formatted(ids.get(1), "deleted", 0)));
        client.sendRequest("GET", "/v1/workspaces?cursor=abc").requireInvalid("cursor");
        client.sendRequest("GET", "/v1/workspaces?limit=0").requireInvalid("limit");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restoredCopyAnswersLaterWritesAsTheOriginalDoes(long seed) {
        TestWorkspace copy = client.createWorkspace();
        writeRandomOperations(workspace, seed);
        List<JsonNode> records = listRecords(workspace);
        assertThat(restoreRecords(copy, records, false))
                .allMatch(result -> result.has("version") && !result.has("unchanged"));
        assertThat(restoreRecords(workspace, records, false)).allMatch(result -> result.has("unchanged"));

        assertThat(writeRandomOperations(copy, -seed))
                .isEqualTo(writeRandomOperations(workspace, -seed))
                .contains(200, 404, 409);
        assertThat(listRecords(copy)).isEqualTo(listRecords(workspace));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreSucceedsExactlyIfTheDocumentEndsAsItsRecord(boolean overwrite) {
        writeRandomOperations(workspace, 4);
        List<JsonNode> records = listRecords(workspace);
        writeRandomOperations(workspace, 5);
        Map<JsonNode, JsonNode> before = indexRecords(listRecords(workspace));

        List<JsonNode> results = restoreRecords(workspace, records, overwrite);

        Map<JsonNode, JsonNode> after = indexRecords(listRecords(workspace));
        assertThat(results.stream().allMatch(result -> result.has("version"))).isEqualTo(overwrite);
        for (int index = 0; index < records.size(); index++) {
            JsonNode id = records.get(index).get("document_id");
            if (results.get(index).has("version")) {
                assertThat(removeSources(after.get(id)))
                        .isEqualTo(removeErasedFields(removeSources(records.get(index)), after.get(id)));
                JsonNode expected = overwrite && !results.get(index).has("unchanged")
                        ? records.get(index)
                        : before.getOrDefault(id, records.get(index));
                assertThat(after.get(id).path("source_version")).isEqualTo(expected.path("source_version"));
            } else {
                assertThat(after.get(id)).isEqualTo(before.get(id));
                assertThat(removeSources(after.get(id))).isNotEqualTo(removeSources(records.get(index)));
            }
        }
    }

    @Test
    void restoreComparesTheWholeTextOfAnEditedDocument() {
        String text = TestWorkspace.createPage("p", 40);
        workspace.putText("d", text);
        workspace.putText("d", text + " edited");

        assertThat(client.writeBatch(Stream.of(" edited", " edited\n", " edited\n")
                        .map(suffix -> workspace.createOperation("restore", "d", "text", text + suffix))
                        .toList()))
                .map(result -> result.has("unchanged"))
                .containsExactly(true, false, true);
        assertThat(listRecords(workspace).getFirst().path("text").asText()).isEqualTo(text + " edited\n");
    }

    /** Returns the statuses. A document's operation with one source version is always the same, as a feed's is. */
    private List<Integer> writeRandomOperations(TestWorkspace target, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Map<String, Object>> operations = new ArrayList<>();
        for (int index = 0; index < 4 * DOCUMENT_COUNT; index++) {
            int documentIndex = random.nextInt(DOCUMENT_COUNT);
            int sourceVersion = random.nextInt(-1, 7);
            SplittableRandom content =
                    sourceVersion < 0 ? random : new SplittableRandom(10L * documentIndex + sourceVersion);
            String kind = List.of("put", "put", "patch", "patch", "delete").get(content.nextInt(5));
            Map<String, Object> operation = target.createOperation(kind, "d" + documentIndex);
            if (sourceVersion >= 0) {
                operation.put("source_version", sourceVersion);
            }
            if (kind.equals("put")) {
                operation.put("text", "text" + content.nextInt(3));
            }
            if (!kind.equals("delete")) {
                operation.put("title", "title" + content.nextInt(3));
                operation.put("readers", List.of(content.nextBoolean() ? "*" : "hr"));
                operation.put("attributes", Map.of("rank", content.nextInt(3)));
                Stream.of("title", "readers", "attributes")
                        .filter(_ -> content.nextBoolean())
                        .forEach(operation::remove);
            }
            operations.add(operation);
        }
        return client.writeBatch(operations).stream()
                .map(result -> result.path("status").asInt())
                .toList();
    }

    private List<JsonNode> restoreRecords(TestWorkspace target, List<JsonNode> records, boolean overwrite) {
        return client.writeBatch(records.stream()
                .map(record -> record.<ObjectNode>deepCopy()
                        .put("op", "restore")
                        .put("workspace_id", target.id())
                        .put("overwrite", overwrite))
                .toList());
    }

    private List<JsonNode> listRecords(TestWorkspace source) {
        return listEntries(client, source.getPath() + "/records", 250);
    }

    private static List<JsonNode> listEntries(ApiClient reader, String path, int limit) {
        List<JsonNode> entries = new ArrayList<>();
        String query = "";
        JsonNode listing;
        do {
            listing =
                    reader.sendRequest("GET", path + "?limit=" + limit + query).requireSuccess();
            JsonNode elements = listing.required(path.substring(path.lastIndexOf('/') + 1));
            assertThat(elements).hasSizeLessThanOrEqualTo(limit);
            elements.forEach(entries::add);
            query = "&cursor=" + listing.path("next_cursor").asText();
        } while (!listing.required("next_cursor").isNull());
        return entries;
    }

    private static Map<JsonNode, JsonNode> indexRecords(List<JsonNode> records) {
        return records.stream().collect(Collectors.toMap(record -> record.get("document_id"), record -> record));
    }

    /** A tombstone does not keep a field whose source version directly follows that of the delete. */
    private static JsonNode removeErasedFields(JsonNode expected, JsonNode stored) {
        return expected.<ObjectNode>deepCopy()
                .remove(Stream.of("title", "attributes")
                        .filter(field -> expected.has("deleted")
                                && getSourceVersion(stored, field) == getSourceVersion(stored, "text") + 1)
                        .toList());
    }

    private static long getSourceVersion(JsonNode record, String field) {
        String source = record.path("field_sources")
                .path(field)
                .asText(record.path("source_version").asLong(-1) + ":");
        return source.contains(":") ? Long.parseLong(source.substring(0, source.indexOf(':'))) : -1;
    }

    private static JsonNode removeSources(JsonNode record) {
        return record.<ObjectNode>deepCopy().remove(List.of("source_version", "field_sources"));
    }
}
