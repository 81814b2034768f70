package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.TraceHeaders;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.ApiKey;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class ClientCommandsTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    ClientCommandsTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @Test
    void listsExplainsAndTimes() throws IOException {
        String first = "alpha ".repeat(130).strip();
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText(first + "\n\n" + "omega ".repeat(130)).withAttributes(Map.of("path", "/eng/a")));
        long version = client.putDocument(workspaceId, "b", DocumentWrite.ofText("omega"))
                .version();

        assertThat(runInWorkspace(
                                "search",
                                "omega",
                                "--top-k=1",
                                "--document=a",
                                "--context-chunks=1",
                                "--explain=b",
                                "--timing",
                                "--request-id=r-1",
                                "--min-version=" + version,
                                "--timeout=60s")
                        .requireOutput())
                .contains("\n      " + first + "\n      omega", "b: filter (the document is not in document_ids)")
                .containsPattern("request r-1: queue [0-9.]+ ms, embed .* join [0-9.]+ ms");
        assertThat(runInWorkspace("list", "--filter={\"$not\": {\"path\": {\"prefix\": \"/eng/\"}}}")
                        .requireOutput()
                        .lines())
                .map(line -> line.split(" +", -1)[0])
                .containsExactly("DOCUMENT", "b");
        assertThat(runInWorkspace("list", "--limit=1", "--json").requireJson().get("documents"))
                .hasSize(1);
        assertThatThrownBy(() -> client.searchWorkspace(
                        workspaceId,
                        SearchRequest.ofQuery("omega").withContextChunks(6),
                        new TraceHeaders("r-2", null)))
                .isInstanceOfSatisfying(
                        WorthwiseException.class,
                        error -> assertThat(error.getRequestId()).isEqualTo("r-2"));
    }

    @Test
    void writesFindsAndDeletesDocument() throws IOException {
        String version = runInWorkspace(
                        "put",
                        "@a/b",
                        "--text",
                        "quarterly revenue forecast",
                        "--reader",
                        "ann",
                        "--attributes",
                        "{\"year\": 2027}",
                        "--json")
                .requireJson()
                .get("version")
                .asText();
        assertThat(runInWorkspace(
                                "search",
                                "revenue",
                                "--principal",
                                "ann",
                                "--filter",
                                "{\"year\": 2027}",
                                "--min-version",
                                version,
                                "--timeout",
                                "60s")
                        .requireOutput())
                .contains("@a/b", "quarterly revenue forecast", "1 hit, up to date");
        assertThat(runInWorkspace("search", "revenue", "--json").requireJson().get("hits"))
                .isEmpty();
        runInWorkspace("patch", "@a/b", "--title", "Forecast", "--if-version", version)
                .requireOutput();
        assertThat(runInWorkspace("get", "@a/b", "--json")
                        .requireJson()
                        .get("title")
                        .asText())
                .isEqualTo("Forecast");
        assertThat(runInWorkspace("delete", "@a/b", "--if-version", version).errors())
                .contains("412 version_mismatch");
        assertThat(runInWorkspace("delete").exitCode()).isEqualTo(2);
        runInWorkspace("delete", "@a/b").requireOutput();
        assertThat(runInWorkspace("get", "@a/b").exitCode()).isEqualTo(1);
    }

    @Test
    void showsTerminalEscapesAsText() {
        String text = "clear \033[2J screen \033]0;title\007 \u009b31m <b>bold</b>";
        long version = client.putDocument(
                        workspaceId,
                        "d",
                        DocumentWrite.ofText(text).withTitle(text).withAttributes(Map.of("key", text)))
                .version();
        client.searchWorkspace(
                workspaceId,
                SearchRequest.ofQuery("screen").withMinVersion(version).withTimeout(Duration.ofMinutes(1)));
        for (CommandResult result : List.of(
                runInWorkspace("get", "d"),
                runInWorkspace("get", "d", "--json"),
                runInWorkspace("search", "screen"),
                runInWorkspace("export"))) {
            assertThat(result.requireOutput()).matches("[ -~\n]+").containsIgnoringCase("\\u001b[2J");
        }
        assertThat(runInWorkspace("get", "d", "--raw").requireOutput()).isEqualTo(text);
    }

    @Test
    void secondImportOfDirectoryEmbedsNothing(FakeEmbedderControl embedder) throws IOException, InterruptedException {
        for (int index = 0; index < 300; index++) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("part" + index % 3))
                            .resolve(index + ".md"),
                    "# Page " + index + "\n\nkeyword" + index);
        }
        assertThat(runInWorkspace("import", directory.toString(), "--wait").requireOutput())
                .startsWith("Imported 300 documents");
        assertThat(runInWorkspace("search", "keyword77", "--top-k", "1").requireOutput())
                .contains("part2/77.md  \"Page 77\"");
        // With the embedder stalled, the import becomes searchable only if it needs no embedding.
        embedder.setDocumentRate(0);
        try {
            assertThat(runInWorkspace(
                                    "search",
                                    "Page 78",
                                    "--mode",
                                    "keyword",
                                    "--max-hits-per-document",
                                    "1",
                                    "--top-k",
                                    "1")
                            .requireOutput())
                    .contains("\"Page 78\"");
            assertThat(runInWorkspace("import", directory.toString(), "--wait").requireOutput())
                    .startsWith("Imported 300 documents");
        } finally {
            embedder.setDocumentRate(null);
        }
        assertThat(runInWorkspace("verify").requireOutput())
                .contains("300 documents: 0 missing, 0 orphaned, 0 mismatched");
    }

    @Test
    void importOfExportReproducesWorkspace() throws IOException {
        List<WriteOperation> operations = new ArrayList<>();
        for (int index = 0; index < 1100; index++) {
            DocumentWrite fields = DocumentWrite.ofText("\uFEFFpage\r\n\0 \u2028 😀 " + index)
                    .withTitle("t" + index)
                    .withReaders(index % 2 == 0 ? List.of() : List.of("ann"))
                    .withAttributes(Map.of(
                            "ratio",
                            index / 7.0,
                            "count",
                            9_007_199_254_740_991L,
                            "tags",
                            List.of("a"),
                            "draft",
                            true));
            operations.add(WriteOperation.put(
                    workspaceId, "ü/" + index, index % 3 == 0 ? fields.withSourceVersion(index) : fields));
        }
        assertThat(client.writeBatch(operations)).allMatch(BatchResult::isAcknowledged);
        Path file = Files.writeString(
                directory.resolve("export.jsonl"), runInWorkspace("export").requireOutput());
        String copyId = ClusterExtension.createWorkspaceId();
        CommandResult.runOnCluster(cluster, "import", "--workspace", copyId, file.toString())
                .requireOutput();

        assertThat(CommandResult.runOnCluster(cluster, "export", "--workspace", copyId)
                        .requireOutput()
                        .lines())
                .hasSize(1102)
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(file));
        assertThat(client.getDocument(copyId, "ü/6").orElseThrow())
                .usingRecursiveComparison()
                .ignoringFields("version")
                .isEqualTo(client.getDocument(workspaceId, "ü/6").orElseThrow());
    }

    @Test
    void importReportsRejectedLinesAndKeepsLastDuplicate() throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                "{\"document_id\": \"..\", \"text\": \"\"}", "{\"document_id\": \"s\", \"text\": \"\\ud800\"}"));
        IntStream.range(0, 50)
                .forEach(index -> lines.add("{\"document_id\": \"d" + index % 5 + "\", \"text\": \"" + index + "\"}"));
        CommandResult result = runInWorkspace(
                "import", Files.write(directory.resolve("in.jsonl"), lines).toString(), "--concurrency", "1");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("Imported 50 documents", "2 failed");
        assertThat(result.errors()).contains("in.jsonl:1: ", "in.jsonl:2: ");
        assertThat(client.getDocument(workspaceId, "d4").orElseThrow().text()).isEqualTo("49");

        client.deleteWorkspace(workspaceId);
        assertThat(runInWorkspace("import", directory.resolve("in.jsonl").toString())
                        .errors())
                .contains("the import stopped", "410 workspace_deleted");
    }

    @Test
    void managesKeys() throws IOException {
        JsonNode key = runInWorkspace("key", "create", "reader", "--scopes", "read", "--json")
                .requireJson();
        try (WorthwiseClient reader = cluster.readClusterFile()
                .createClientBuilder()
                .setApiKey(key.get("key").asText())
                .build()) {
            assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> getWriteStatus(reader) == 403))
                    .isTrue();
            CommandResult.runOnCluster(
                            cluster, "key", "revoke", key.get("key_id").asText())
                    .requireOutput();
            assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> getWriteStatus(reader) == 401))
                    .isTrue();
        }
        assertThat(CommandResult.runOnCluster(cluster, "key", "list").requireOutput())
                .containsPattern(key.get("key_id").asText() + " +reader +read +revoked")
                .doesNotContain(key.get("key").asText());
    }

    @Test
    void logNamesTheWorkspaceAndTheKeyOfADeletion() throws IOException {
        ApiKey key = client.getAdmin().createKey("feed", List.of("write"), List.of());
        ClusterFile file = cluster.readClusterFile();
        try (WorthwiseClient writer = file.createClientBuilder()
                .setGateways(file.gateways().subList(0, 1))
                .setApiKey(key.key())
                .build()) {
            writer.deleteWorkspace(workspaceId);
        }

        assertThat(Files.readString(cluster.getLogFile("gateway-1")))
                .containsPattern("DELETE .*" + workspaceId + ".* key_id=" + key.keyId() + " status=200")
                .doesNotContain(key.key());
    }

    @Test
    void splitsAndCompactsShard() throws IOException {
        client.writeBatch(IntStream.range(0, 50)
                .mapToObj(index -> WriteOperation.put(workspaceId, "d" + index, DocumentWrite.ofText("page " + index)))
                .toList());
        int shardCount =
                runInWorkspace("status", "--json").requireJson().get("shards").size();
        assertThat(runInWorkspace("split", "--store", "text").requireOutput()).contains("succeeded");
        assertThat(runInWorkspace("status", "--json").requireJson().get("shards"))
                .hasSize(shardCount + 1);
        assertThat(runInWorkspace("compact").requireOutput()).contains("succeeded");
        assertThat(runInWorkspace("status").requireOutput())
                .contains("gateway-2", "EPOCH")
                .doesNotContain("Healthy");
    }

    private int getWriteStatus(WorthwiseClient writer) {
        return catchThrowableOfType(WorthwiseException.class, () -> writer.deleteDocument(workspaceId, "d"))
                .getStatus();
    }

    private CommandResult runInWorkspace(String... arguments) {
        return CommandResult.runOnCluster(
                cluster,
                Stream.concat(Stream.of(arguments), Stream.of("--workspace", workspaceId))
                        .toArray(String[]::new));
    }
}
