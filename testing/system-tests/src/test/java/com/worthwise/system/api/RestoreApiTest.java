package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The batch operations {@code restore} and {@code restrict}. */
@ExtendWith(ClusterExtension.class)
class RestoreApiTest {
    private final ApiClient client;
    private final TestWorkspace workspace;

    RestoreApiTest(ClusterFile cluster) {
        client = ApiClient.connectToGateway(cluster, 0);
        workspace = client.createWorkspace();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {", 'readers': ['*'], 'source_version': 1", ", 'source_version': 1", ", 'readers': ['*']", ""})
    void replayOfAWriteThatAnOverwriteUndidApplies(String recordFields) {
        String restriction = "'text': 'two', 'readers': ['hr'], 'source_version': 2";
        writePage("put", restriction, 200);
        writePage("restore", "'overwrite': true, 'text': 'one'" + recordFields, 200);
        assertField("source_version", recordFields.contains("source_version") ? "1" : "null");

        writePage("put", restriction, 200);

        assertField("text", "'two'");
        assertField("readers", "['hr']");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put    | 'text': 'one', 'readers': ['*'] | 'text': 'one', 'readers': ['*'], 'source_version': 1
            put    | 'text': 'one', 'readers': ['*'] | 'text': 'one', 'source_version': 1
            put    | 'text': 'one'                   | 'text': 'one', 'readers': ['*']
            patch  | 'readers': ['*']                | 'text': 'one', 'readers': ['*'], 'source_version': 1
            patch  | 'title': ''                     | 'text': 'one', 'readers': ['*'], 'source_version': 1
            delete | 'if_deleted_version': 0         | 'deleted': true, 'source_version': 1
            """)
    void overwriteOfEqualContentLowersTheSourceVersions(String operationName, String fields, String record) {
        writePage("put", "'text': 'one', 'readers': ['*'], 'source_version': 1", 200);
        writePage(operationName, fields + ", 'source_version': 9", 200);

        assertThat(writePage("restore", "'overwrite': true, " + record, 200).has("unchanged"))
                .isFalse();
        assertThat(writePage("restore", "'overwrite': true, " + record, 200).has("unchanged"))
                .isTrue();

        writePage("put", "'text': 'two', 'title': 'Two', 'readers': ['hr'], 'source_version': 2", 200);
        assertField("title", "'Two'");
        assertField("readers", "['hr']");
        assertField("source_version", "2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put    | 'text': 'two'
            patch  | 'readers': ['hr']
            patch  | 'title': 'Two'
            patch  | 'attributes': {'n': 2}
            delete | 'if_deleted_version': 0
            """)
    void restoreKeepsAChangeWithoutASourceVersion(String operationName, String fields) {
        String record = "'text': 'one', 'readers': ['*'], 'keep_changes': true";
        writePage("restore", record, 200);
        assertThat(writePage("restore", record, 200).has("unchanged")).isTrue();
        JsonNode version = writePage(operationName, fields, 200).required("version");

        assertThat(writePage("restore", record, 409).required("stored_version")).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void conflictHasTheStoredSourceVersion(int sourceVersion) {
        writePage("delete", "'source_version': 5", 200);

        JsonNode result = writePage("put", "'text': 'late', 'source_version': " + sourceVersion, 409);

        assertThat(result.required("stored_source_version").asLong()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "patch", "restore"})
    void nullAttributesAreDropped(String operationName) {
        writePage("put", "'text': 'one', 'attributes': {'a': 1, 'b': 1}", 200);

        writePage(
                operationName,
                (operationName.equals("patch") ? "" : "'text': 'two', ")
                        + "'readers': ['hr'], 'attributes': {'a': null, 'c': 2}",
                200);

        assertField("attributes", "{'c': 2}");
        assertField("readers", "['hr']");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ['*']          | ['hr']          | 2 | ['hr']
            ['*', 'guest'] | ['*']           | 2 | ['*']
            ['ann', 'bob'] | ['bob', 'eve']  | 2 | ['bob']
            ['ann']        | ['*']           | 2 | ['ann']
            ['*']          | ['hr']          | 1 | ['*']
            """)
    void restrictionNarrowsOlderReadersAndLeavesThePutRetryable(
            String stored, String requested, int sourceVersion, String expected) {
        writePage("put", "'text': 'one', 'source_version': 1, 'readers': " + stored, 200);

        writePage("restrict", "'source_version': " + sourceVersion + ", 'readers': " + requested, 200);
        assertField("readers", expected);

        writePage("put", "'text': 'two', 'source_version': 2, 'readers': " + requested, 200);
        assertField("readers", requested);
    }

    @Test
    void restrictionNarrowsTheReadersThatATombstoneKeeps() {
        writePage("put", "'text': 'one', 'readers': ['*']", 200);
        writePage("delete", "'source_version': 1", 200);

        writePage("restrict", "'source_version': 2, 'readers': ['hr']", 200);

        workspace.getDocument("page").requireProblem(404, "not_found");
        assertThat(readRestrictedCount()).isOne();
        writePage("put", "'text': 'two'", 200);
        assertField("readers", "['hr']");
    }

    @ParameterizedTest
    @CsvSource({"put,4,['hr']", "patch,4,['hr']", "put,5,['*']", "put,null,['*']"})
    void restrictionNarrowsTheReadersOfAnOlderWrite(String operationName, String sourceVersion, String expected) {
        writePage("put", "'text': 'one', 'source_version': 1, 'readers': ['hr']", 200);
        writePage("restrict", "'source_version': 5, 'readers': ['hr']", 200);
        assertThat(writePage("restrict", "'source_version': 5, 'readers': ['hr']", 200)
                        .path("unchanged")
                        .asBoolean())
                .isTrue();

        writePage(
                operationName,
                (operationName.equals("put") ? "'text': 'two', " : "")
                        + (sourceVersion.equals("null") ? "" : "'source_version': " + sourceVersion + ", ")
                        + "'readers': ['*']",
                200);

        assertField("readers", expected);
    }

    @Test
    void olderWriteKeepsEveryRestrictionAndStaysRepeatable() {
        writePage("restrict", "'source_version': 5, 'readers': ['ann']", 200);
        writePage("restrict", "'source_version': 9, 'readers': ['ann', 'bob']", 200);
        String put = "'text': 'one', 'source_version': 2, 'readers': ['*']";

        long version = writePage("put", put, 200).required("version").asLong();

        assertField("readers", "['ann']");
        assertThat(writePage("put", put, 200).required("version").asLong()).isEqualTo(version);
    }

    @Test
    void olderRestoreUndoesNoRestrictionUnlessItOverwrites() {
        writePage("put", "'text': 'one', 'source_version': 1, 'readers': ['*']", 200);
        writePage("restrict", "'source_version': 5, 'readers': ['ann']", 200);

        writePage("restore", "'text': 'two', 'source_version': 2, 'readers': ['*']", 409);
        writePage("restore", "'text': 'two', 'source_version': 2, 'readers': ['ann']", 200);
        writePage("put", "'text': 'three', 'source_version': 3, 'readers': ['*']", 200);
        assertField("readers", "['ann']");

        writePage("restore", "'text': 'two', 'source_version': 2, 'readers': ['*'], 'overwrite': true", 200);
        writePage("put", "'text': 'three', 'source_version': 3, 'readers': ['bob']", 200);
        assertField("readers", "['bob']");
    }

    @ParameterizedTest
    @CsvSource({"true, false, false", "true, true, false", "false, false, false", "true, false, true"})
    void restoreFromAnExportKeepsTheSourceVersionsOfRestrictions(
            boolean pageExists, boolean overwrites, boolean copyIsEqual) {
        if (pageExists) {
            writePage("put", "'text': 'one', 'source_version': 1, 'readers': ['*']", 200);
        }
        writePage("restrict", "'source_version': 5, 'readers': ['ann', 'bob']", 200);
        writePage("restrict", "'source_version': 7, 'readers': ['ann', 'eve']", 200);
        ObjectNode record = (ObjectNode) client.sendRequest("GET", "/v1/workspaces/" + workspace.id() + "/records")
                .requireSuccess()
                .requiredAt("/records/0");
        record.put("op", "restore").put("workspace_id", workspace.id()).put("document_id", "copy");
        if (copyIsEqual) {
            // As a release without restrictions has exported it.
            ObjectNode formerRecord = record.deepCopy();
            formerRecord.withObjectProperty("field_sources").remove("restrictions");
            sendOperation(formerRecord.toString(), 200);
        }
        String restore = record.put("overwrite", overwrites).toString();
        JsonNode version = sendOperation(restore, 200).required("version");
        assertThat(sendOperation(restore, 200).required("version")).isEqualTo(version);

        Map<Integer, String> readersBySourceVersion =
                new TreeMap<>(Map.of(2, "['ann']", 6, "['ann', 'eve']", 8, "['*']"));
        readersBySourceVersion.forEach((sourceVersion, expectedJson) -> {
            writeDocument("copy", "put", "'text': 'two', 'readers': ['*'], 'source_version': " + sourceVersion, 200);
            assertThat(workspace.getDocument("copy").requireSuccess().required("readers"))
                    .isEqualTo(ApiClient.parseJson(expectedJson));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"['*', 'guest']", "['*']", ""})
    void olderPublicWriteBringsBackNoRemovedReader(String storedReaders) {
        if (!storedReaders.isEmpty()) {
            writePage("put", "'text': 'one', 'source_version': 1, 'readers': " + storedReaders, 200);
        }
        writePage("restrict", "'source_version': 10, 'readers': ['*']", 200);

        writePage("put", "'text': 'two', 'source_version': 5, 'readers': ['*', 'guest']", 200);

        assertField("readers", "['*']");
    }

    @Test
    void restrictionOfAnAbsentDocumentReturnsAnExistingVersion() {
        long version = workspace.putText("other", "one");

        assertThat(writePage("restrict", "'readers': ['hr']", 200)
                        .required("version")
                        .asLong())
                .isEqualTo(version);
    }

    @Test
    void mismatchCountsRestrictedDocumentsAndTombstones() {
        assertThat(readRestrictedCount()).isZero();
        writePage("put", "'text': 'one', 'readers': ['hr']", 200);
        writePage("delete", "'source_version': 1", 200);
        assertThat(readRestrictedCount()).isOne();
        writePage("put", "'text': 'one', 'readers': ['hr', '*']", 200);
        assertThat(readRestrictedCount()).isZero();
    }

    private long readRestrictedCount() {
        return writePage("patch", "'if_version': " + (1L << 52), 412)
                .required("restricted_count")
                .asLong();
    }

    private JsonNode writePage(String operationName, String fields, int expectedStatus) {
        return writeDocument("page", operationName, fields, expectedStatus);
    }

    private JsonNode writeDocument(String documentId, String operationName, String fields, int expectedStatus) {
        return sendOperation(
                "{'op': '%s', 'workspace_id': '%s', 'document_id': '%s', %s}"
                        .formatted(operationName, workspace.id(), documentId, fields),
                expectedStatus);
    }

    private JsonNode sendOperation(String operation, int expectedStatus) {
        String body = "{'operations': [" + operation + "]}";
        JsonNode result =
                client.sendRequest("POST", "/v1/batch", body).requireSuccess().requiredAt("/results/0");
        assertThat(result.required("status").asInt()).as("%s", result).isEqualTo(expectedStatus);
        return result;
    }

    private void assertField(String name, String expectedJson) {
        assertThat(workspace.getDocument("page").requireSuccess().required(name))
                .isEqualTo(ApiClient.parseJson(expectedJson));
    }
}
