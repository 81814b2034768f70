package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.RecordListing;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Export and import as a backup, between two real clusters. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class BackupTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    BackupTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @Test
    void restoredClusterRefusesWhatTheExportedOneRefused() throws IOException {
        String deletedId = ClusterExtension.createWorkspaceId();
        String emptyId = ClusterExtension.createWorkspaceId();
        Path file;
        long deletedVersion;
        try (TemporaryCluster source = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3"));
                WorthwiseClient sourceClient = source.getCluster().createClient()) {
            sourceClient.writeDocument(createPut("ordered", "secret", 1));
            sourceClient.writeDocument(
                    WriteOperation.delete(workspaceId, "ordered").withSourceVersion(2));
            sourceClient.putDocument(
                    workspaceId, "private", DocumentWrite.ofText("x").withReaders(List.of("hr")));
            sourceClient.deleteDocument(workspaceId, "private");
            sourceClient.putDocument(workspaceId, "plain", DocumentWrite.ofText("x"));
            sourceClient.deleteDocument(workspaceId, "plain");
            sourceClient.putDocument(deletedId, "d", DocumentWrite.ofText("x"));
            deletedVersion = sourceClient.deleteWorkspace(deletedId).version();
            sourceClient.createWorkspace(emptyId);
            file = Files.writeString(
                    directory.resolve("all.jsonl"),
                    CommandResult.runOnCluster(source.getCluster(), "export", "--all-workspaces")
                            .requireOutput());
        }
        assertThat(Files.readString(file)
                        .replace('"', '\'')
                        .replaceAll("'deleted_time_ms':\\d{13}", "TIME")
                        .lines())
                .containsExactlyInAnyOrder(
                        "{'export':'start'}",
                        "{'export':'end','line_count':5}",
                        "{'workspace_id':'" + workspaceId + "','document_id':'plain','deleted':true,'readers':['*']}",
                        "{'workspace_id':'" + workspaceId
                                + "','document_id':'ordered','deleted':true,'readers':['*'],'source_version':2}",
                        "{'workspace_id':'" + workspaceId
                                + "','document_id':'private','deleted':true,'readers':['hr']}",
                        "{'workspace_id':'" + deletedId + "','deleted':true,'deleted_version':" + deletedVersion
                                + ",TIME}",
                        "{'workspace_id':'" + emptyId + "','deleted':false}");

        assertCounts(CommandResult.runOnCluster(cluster, "import", file.toString(), "--json", "--wait"), 5, 0, 0);
        assertCounts(CommandResult.runOnCluster(cluster, "import", file.toString(), "--json"), 0, 5, 0);

        assertThatThrownBy(() -> client.writeDocument(createPut("ordered", "secret", 1)))
                .hasMessageContaining("409 stale_source_version");
        client.writeDocument(WriteOperation.delete(workspaceId, "ordered").withSourceVersion(2));
        assertThatThrownBy(() -> client.putDocument(deletedId, "d", DocumentWrite.ofText("x")))
                .hasMessageContaining("410 workspace_deleted");
        assertThat(client.getWorkspace(emptyId)).isPresent();
        client.putDocument(workspaceId, "private", DocumentWrite.ofText("again"));
        assertThat(client.getDocument(workspaceId, "private").orElseThrow().readers())
                .containsExactly("hr");
        assertThat(CommandResult.runOnCluster(cluster, "workspaces").requireOutput())
                .containsPattern(deletedId + " +deleted +0 +0")
                .containsPattern(workspaceId + " +live +1 +1");
    }

    @Test
    void importRefusesDeletedDocumentUnlessItOverwrites() throws IOException {
        client.writeDocument(createPut("a", "first", 5));
        client.writeDocument(createPut("b", "second", 5));
        String file = exportWorkspace();
        client.deleteDocument(workspaceId, "a");
        client.writeDocument(WriteOperation.delete(workspaceId, "b").withSourceVersion(9));

        CommandResult refused = importFile(workspaceId, file);
        assertCounts(refused, 0, 0, 2);
        assertThat(refused.errors()).contains("--overwrite");
        assertThat(client.getDocument(workspaceId, "a")).isEmpty();

        assertCounts(importFile(workspaceId, file, "--overwrite"), 2, 0, 0);
        assertCounts(importFile(workspaceId, file), 0, 2, 0);
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("first");
        assertThat(client.getDocument(workspaceId, "b").orElseThrow().sourceVersion())
                .isEqualTo(5);
        assertThatThrownBy(() -> client.writeDocument(createPut("b", "late", 4)))
                .hasMessageContaining("409");
        client.writeDocument(WriteOperation.delete(workspaceId, "b").withSourceVersion(9));
        assertThat(client.getDocument(workspaceId, "b")).isEmpty();

        client.deleteWorkspace(workspaceId);
        assertCounts(importFile(workspaceId, file, "--overwrite"), 2, 0, 0);
        assertThat(client.getDocument(workspaceId, "b").orElseThrow().text()).isEqualTo("second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportUndoesLaterChangesOnlyIfItOverwrites(boolean hasMarkers) throws IOException {
        List.of("edited", "restricted", "deleted")
                .forEach(id -> client.putDocument(workspaceId, id, DocumentWrite.ofText("old")));
        client.putDocument(workspaceId, "shared", DocumentWrite.ofText("old").withReaders(List.of("ann")));
        Path file = Path.of(exportWorkspace());
        // Either the markers or the layout of the lines identify the export.
        Files.writeString(
                file,
                hasMarkers
                        ? Files.readString(file).replace(",", ", ")
                        : Files.readString(file).replaceAll("\\{\"export.*\n", ""));
        client.putDocument(workspaceId, "edited", DocumentWrite.ofText("new"));
        client.patchDocument(workspaceId, "restricted", DocumentWrite.EMPTY.withReaders(List.of("hr")));
        client.patchDocument(workspaceId, "shared", DocumentWrite.EMPTY.withReaders(List.of("*")));
        client.deleteDocument(workspaceId, "deleted");
        RecordListing changed = client.listIntactRecords(workspaceId, 10, null);

        assertCounts(importFile(workspaceId, file.toString()), 0, 0, 4);
        assertThat(client.listIntactRecords(workspaceId, 10, null)).isEqualTo(changed);
        assertCounts(importFile(workspaceId, file.toString(), "--overwrite"), 4, 0, 0);
    }

    @Test
    void invalidLineOfAnExportRestrictsOnlyIfItOverwrites() throws IOException {
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("text"));
        Path file = Path.of(exportWorkspace());
        Files.writeString(file, Files.readString(file).replace("*", "hr").replace("title", "unknown"));

        importFile(workspaceId, file.toString());
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("*");
        importFile(workspaceId, file.toString(), "--overwrite");
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");
    }

    @Test
    void exportFillsAReopenedWorkspaceOnlyIfItOverwrites() throws IOException {
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("text"));
        client.writeDocument(createPut("b", "text", 1));
        String file = exportWorkspace();
        client.reopenWorkspace(workspaceId, client.deleteWorkspace(workspaceId).version());

        assertCounts(importFile(workspaceId, file), 0, 0, 2);
        assertThat(client.listIntactRecords(workspaceId, 10, null).records()).isEmpty();
        assertCounts(importFile(workspaceId, file, "--overwrite"), 2, 0, 0);
        assertCounts(importFile(workspaceId, file), 0, 2, 0);
    }

    @Test
    void lineAfterTheUnappliedReadersOfAnExportIsNotPublished() throws IOException {
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("old").withReaders(List.of("hr")));
        Path file = Path.of(exportWorkspace());
        Files.writeString(file, Files.readString(file) + "{\"document_id\": \"a\", \"text\": \"secret\"}");
        client.patchDocument(workspaceId, "a", DocumentWrite.EMPTY.withReaders(List.of("*")));

        CommandResult result = importFile(workspaceId, file.toString());

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("old");
        assertThat(result.errors()).contains("the stored page can be public");
    }

    @Test
    void laterOfTwoConcatenatedExportsWins() throws IOException {
        StringBuilder lines = new StringBuilder();
        for (String text : List.of("old", "new")) {
            client.putDocument(workspaceId, "a", DocumentWrite.ofText(text));
            lines.append(Files.readString(Path.of(exportWorkspace())));
        }
        String copyId = ClusterExtension.createWorkspaceId();

        assertCounts(
                importFile(
                        copyId,
                        Files.writeString(directory.resolve("both.jsonl"), lines)
                                .toString()),
                2,
                0,
                0);
        assertThat(client.getDocument(copyId, "a").orElseThrow().text()).isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource({"0, 4", "1, 4", "2, 4", "3, 4", "1, 2", "0, 2"})
    void exportWithoutSomeLinesIsReportedAsIncomplete(int startIndex, int endIndex) throws IOException {
        client.writeBatch(List.of(createPut("a", "text", 1), createPut("b", "text", 1)));
        Path file = Path.of(exportWorkspace());
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        lines.subList(startIndex, endIndex).clear();

        CommandResult result = importFile(workspaceId, Files.write(file, lines).toString());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("the input is incomplete");
        importFile(workspaceId, file.toString(), "--partial").requireOutput();
    }

    @Test
    void freshExportOfPatchedDocumentIsUnchanged() throws IOException {
        client.writeDocument(createPut("a", "text", 1));
        Map<String, Object> attributes = Map.of("ratio", new BigDecimal("0.12345678901234567890120"));
        long version = client.patchDocument(workspaceId, "a", DocumentWrite.EMPTY.withAttributes(attributes))
                .version();
        String file = exportWorkspace();

        assertCounts(importFile(workspaceId, file), 0, 1, 0);
        assertThat(Path.of(file)).content().contains("0.12345678901234567890120");
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().version()).isEqualTo(version);
    }

    @Test
    void copyOrdersDelayedAndRepeatedWritesAsTheOriginalDoes() throws IOException {
        DocumentWrite put =
                DocumentWrite.ofText("one").withReaders(List.of("*")).withSourceVersion(1);
        DocumentWrite patch = DocumentWrite.EMPTY.withReaders(List.of("hr")).withSourceVersion(3);
        client.putDocument(workspaceId, "a", put);
        client.patchDocument(workspaceId, "a", patch);
        String copyId = ClusterExtension.createWorkspaceId();
        assertCounts(importFile(copyId, exportWorkspace()), 1, 0, 0);

        for (String id : List.of(workspaceId, copyId)) {
            client.putDocument(id, "a", put);
            client.patchDocument(id, "a", patch);
            client.putDocument(
                    id,
                    "a",
                    DocumentWrite.ofText("two").withReaders(List.of("*")).withSourceVersion(2));
            assertThat(client.getDocument(id, "a").orElseThrow())
                    .extracting(Document::text, Document::readers)
                    .containsExactly("two", List.of("hr"));
        }
    }

    @Test
    void importOfATombstoneKeepsReadersThatItsDeleteDidNotSet() throws IOException {
        List<String> readers = List.of("*", "guest");
        client.writeDocument(WriteOperation.delete(workspaceId, "a").withSourceVersion(3));
        String file = exportWorkspace();
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("two").withReaders(readers).withSourceVersion(2));
        client.writeDocument(createPut("a", "four", 4));

        importFile(workspaceId, file);

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).isEqualTo(readers);
    }

    @Test
    void importDeletesLiveWorkspaceOnlyIfItOverwrites() throws IOException {
        client.writeDocument(createPut("a", "text", 1));
        String file = Files.writeString(
                        directory.resolve("deleted.jsonl"),
                        "{\"workspace_id\":\"" + workspaceId + "\",\"deleted\":true}")
                .toString();

        assertCounts(CommandResult.runOnCluster(cluster, "import", file, "--json"), 0, 0, 1);
        assertThat(importFile("other", file).errors()).contains("differs from --workspace");
        assertThat(client.getDocument(workspaceId, "a")).isPresent();
        assertCounts(CommandResult.runOnCluster(cluster, "import", file, "--json", "--overwrite"), 1, 0, 0);
        assertThatThrownBy(() -> client.getWorkspace(workspaceId)).hasMessageContaining("410");
    }

    @Test
    void importSkipsAndCountsHiddenFiles() throws IOException {
        Path root = directory.resolve(".vault");
        for (String name : List.of("a.md", ".trash/a.md", ".git/x/b.txt", "__MACOSX/._a.md", "notes/.draft.md")) {
            Files.createDirectories(root.resolve(name).getParent());
            Files.writeString(root.resolve(name), "text");
        }

        JsonNode summary = importFile(workspaceId, root.toString()).requireJson();

        assertThat(client.listDocuments(workspaceId, 10, null).documents())
                .extracting(DocumentPage.Entry::documentId)
                .containsExactly("a.md");
        assertThat(summary.required("hidden_count").asInt()).isEqualTo(4);
    }

    private WriteOperation createPut(String documentId, String text, long sourceVersion) {
        return WriteOperation.put(workspaceId, documentId, DocumentWrite.ofText(text))
                .withSourceVersion(sourceVersion);
    }

    private String exportWorkspace() throws IOException {
        String lines = CommandResult.runOnCluster(cluster, "export", "--workspace", workspaceId)
                .requireOutput();
        return Files.writeString(directory.resolve("export.jsonl"), lines).toString();
    }

    private CommandResult importFile(String targetId, String... arguments) {
        return CommandResult.runOnCluster(
                cluster,
                Stream.concat(Stream.of("import", "--json", "--workspace", targetId), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private static void assertCounts(CommandResult result, int appliedCount, int unchangedCount, int refusedCount)
            throws IOException {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(refusedCount == 0 ? 0 : 1);
        JsonNode summary = Json.MAPPER.readTree(result.output());
        assertThat(Stream.of("applied_count", "unchanged_count", "refused_count")
                        .map(name -> summary.required(name).asInt()))
                .containsExactly(appliedCount, unchangedCount, refusedCount);
    }
}
