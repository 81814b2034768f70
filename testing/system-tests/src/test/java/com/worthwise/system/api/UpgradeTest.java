package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Operation;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.system.cli.CommandResult;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this build on the data of a release, which {@code create-upgrade-fixture} wrote. Every document, tombstone, key and
 * shard must be there, and the verification must be clean. The fixtures from {@code e4d6857} on have keyword
 * postings, and those from {@code bf7e083} on have conditional, versioned and refused writes and restores to replay.
 *
 * <p>The releases were stopped, or killed under load and during a log split. Only the backlog may be embedded, each release's
 * export must import, and the backup of 0.2.0 must restore and continue.
 */
class UpgradeTest {
    private static final Path FIXTURE_DIRECTORY =
            Path.of("src/test/resources/upgrade").toAbsolutePath();

    /** A document of the fixture, and what a read returns for it after the upgrade. */
    private record Document(JsonNode expected, Reply actual) {
        static Document readDocument(ApiClient api, JsonNode expected) {
            return new Document(expected, api.sendRequest("GET", formatUri(expected)));
        }

        static String formatUri(JsonNode expected) {
            return "/v1/workspaces/" + expected.required("workspace_id").asText() + "/documents/"
                    + expected.required("document_id").asText();
        }

        /** Returns the fields of a put, or a null node if the document is absent. */
        JsonNode getState() {
            return actual.status() == 404
                    ? NullNode.getInstance()
                    : actual.requireSuccess().<ObjectNode>deepCopy().retain("text", "title", "readers", "attributes");
        }

        List<JsonNode> listChunks(boolean embedded) {
            Predicate<JsonNode> isEmbedded = chunk ->
                    expected.required("embedded_hashes").valueStream().anyMatch(chunk.required("chunk_hash")::equals);
            return actual.body()
                    .path("chunks")
                    .valueStream()
                    .filter(embedded ? isEmbedded : isEmbedded.negate())
                    .toList();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.1.0-stopped",
                "0.1.0-killed",
                "0.1.0-splitting",
                "e4d6857-stopped",
                "e4d6857-splitting",
                "bf7e083-stopped",
                "bf7e083-splitting",
                "0.2.0-stopped",
                "0.2.0-splitting"
            })
    void losesNothingAndEmbedsNothingAgain(String fixtureName, @TempDir Path directory) throws Exception {
        JsonNode expected = extractFixture(fixtureName, directory);
        try (TemporaryCluster temporary = TemporaryCluster.openCluster(directory, Duration.ofMinutes(10))) {
            LocalCluster cluster = temporary.getCluster();
            // On a slow machine, a replica would otherwise embed the backlog too while its owner starts.
            cluster.updateSettings(Map.of("vector.owner_timeout", "60s", "cluster.failure_timeout", "20s"));

            cluster.startNode(LocalCluster.EMBEDDER_NAME);
            try (FakeEmbedderControl embedder =
                    new FakeEmbedderControl(cluster.readClusterFile().embedder())) {
                embedder.setDocumentRate(0);
                cluster.startCluster();
                ApiClient api = ApiClient.connectToGateway(cluster.readClusterFile(), 0);
                List<Document> documents = readDocuments(api, expected);
                documents.forEach(document -> checkDocument(api, document));
                documents.forEach(document -> checkChunksAreHits(api, document, true));
                documents.forEach(document -> checkChunksAreKeywordHits(api, document));
                checkClusterState(api, expected);
                if (fixtureName.endsWith("splitting")) {
                    checkSplitFinishes(
                            cluster, expected.required("split_operation_id").asText());
                }

                embedder.setDocumentRate(null);
                documents.forEach(document -> checkChunksAreHits(api, document, false));
                verifyStores(api);
                long backlogCount = documents.stream()
                        .mapToLong(document -> document.listChunks(false).size())
                        .sum();
                assertThat(sumCounter(cluster, "worthwise_vector_chunks_embedded_total"))
                        .isPositive()
                        .isEqualTo(backlogCount);
                assertThat(embedder.getDocumentInputCount()).isEqualTo(backlogCount);
                checkNoReplicaWasRebuilt(cluster);

                documents.forEach(document -> editDocument(api, document));
                api.waitForOperation(api.sendRequest("POST", "/v1/admin/compactions", "{}"));
                List<Document> editedDocuments = readDocuments(api, expected);
                cluster.killCluster();
                cluster.startCluster();
                for (Document document : editedDocuments) {
                    assertThat(Document.readDocument(api, document.expected).getState())
                            .isEqualTo(document.getState());
                    checkChunksAreHits(api, document, false);
                    checkChunksAreHits(api, document, true);
                    checkChunksAreKeywordHits(api, document);
                }
                verifyStores(api);
            } finally {
                for (var node : cluster.readClusterFile().nodes()) {
                    if (Files.exists(cluster.getLogFile(node.name()))) {
                        System.out.println(Files.readString(cluster.getLogFile(node.name())));
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0-splitting", "e4d6857-stopped", "bf7e083-stopped", "0.2.0-stopped"})
    void importsTheExportsOfARelease(String fixtureName, @TempDir Path directory) throws Exception {
        JsonNode expected = extractFixture(fixtureName, directory);
        // Release 0.1.0 exports one workspace at a time, and only its live documents.
        boolean hasDeletions = Files.exists(directory.resolve("exports/all-workspaces.jsonl"));
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
                Stream<Path> exports = Files.list(directory.resolve("exports"))) {
            LocalCluster cluster = temporary.getCluster();
            for (Path file : exports.toList()) {
                List<String> arguments = new ArrayList<>(List.of("import", file.toString()));
                if (!hasDeletions) {
                    arguments.add("--workspace=" + file.getFileName().toString().replace(".jsonl", ""));
                }
                CommandResult.runOnCluster(cluster, arguments.toArray(String[]::new))
                        .requireOutput();
            }

            ApiClient api = ApiClient.connectToGateway(cluster.readClusterFile(), 0);
            assertThat(expected.required("exported_documents")).isNotEmpty().allSatisfy(exported -> {
                Document document = Document.readDocument(api, exported);
                assertThat(exported.required("states")).containsExactly(document.getState());
                if (hasDeletions || !document.getState().isNull()) {
                    checkStaleWriteIsRefused(api, document);
                }
            });
            if (hasDeletions) {
                expected.required("deleted_versions")
                        .forEachEntry((workspaceId, _) -> api.sendRequest("GET", "/v1/workspaces/" + workspaceId)
                                .requireProblem(410, "workspace_deleted"));
            }
        }
    }

    /** The upgraded cluster continues the release's chains, before and after the finalization, and a take-over then loads them. */
    @Test
    void restoresAndContinuesTheBackupOfARelease(@TempDir Path directory, @TempDir Path bucketDirectory)
            throws Exception {
        JsonNode expected = extractFixture("0.2.0-backup", directory);
        // Closing a cluster deletes its directory.
        String url = "file://" + Files.move(directory.resolve("backup"), bucketDirectory.resolve("backup"));
        try (TemporaryCluster drill = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
                FakeEmbedderControl embedder = new FakeEmbedderControl(
                        drill.getCluster().readClusterFile().embedder())) {
            embedder.setDocumentRate(0);
            CommandResult.runOnCluster(drill.getCluster(), "restore", "--from", url)
                    .requireOutput();
            ApiClient api = ApiClient.connectToGateway(drill.getCluster().readClusterFile(), 0);
            for (Document document : readDocuments(api, expected)) {
                checkDocument(api, document);
                checkChunksAreHits(api, document, true);
                checkChunksAreKeywordHits(api, document);
            }
            checkWorkspacesAndKeys(api, expected);
        }

        List<Document> editedDocuments;
        try (TemporaryCluster upgraded = TemporaryCluster.openCluster(directory, Duration.ofMinutes(10))) {
            LocalCluster cluster = upgraded.getCluster();
            cluster.updateSettings(Map.of("backup.url", url));
            cluster.startCluster();
            ApiClient api = ApiClient.connectToGateway(cluster.readClusterFile(), 0);
            for (List<String> command : List.of(List.of("upgrade", "finalize"), List.of("backup", "verify"))) {
                readDocuments(api, expected).forEach(document -> editDocument(api, document));
                CommandResult.runOnCluster(cluster, "backup", "flush").requireOutput();
                CommandResult.runOnCluster(cluster, command.toArray(String[]::new))
                        .requireOutput();
            }
            editedDocuments = readDocuments(api, expected);
        }

        try (TemporaryCluster successor =
                TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1").withSetting("backup.url", url))) {
            CommandResult.runOnCluster(successor.getCluster(), "restore", "--from", url, "--take-over")
                    .requireOutput();
            ApiClient api = ApiClient.connectToGateway(successor.getCluster().readClusterFile(), 0);
            for (Document edited : editedDocuments) {
                Document restored = Document.readDocument(api, edited.expected);
                assertThat(restored.getState()).isEqualTo(edited.getState());
                assertThat(restored.actual.body().path("version"))
                        .isEqualTo(edited.actual.body().path("version"));
                checkChunksAreHits(api, restored, false);
                checkStaleWriteIsRefused(api, restored);
            }
            checkWorkspacesAndKeys(api, expected);
            verifyStores(api);
        }
    }

    /** Returns the expected content. */
    private static JsonNode extractFixture(String fixtureName, Path directory) throws Exception {
        String archive = FIXTURE_DIRECTORY.resolve(fixtureName + ".tar.xz").toString();
        CommandResult.runProcess(directory, Map.of(), "tar", "-xJf", archive).requireOutput();
        return ApiClient.parseJson(Files.readAllBytes(directory.resolve("expected.json")));
    }

    private static void checkSplitFinishes(LocalCluster cluster, String operationId) throws InterruptedException {
        try (WorthwiseClient client = cluster.createClient()) {
            Operation split = client.getAdmin().waitForOperation(operationId, Duration.ofMinutes(3));
            assertThat(split.state()).as(split.detail()).isEqualTo("succeeded");
        }
    }

    private static long sumCounter(LocalCluster cluster, String name) {
        HttpRequest request = new HttpRequest("GET", "/metrics", new DefaultHttpHeaders(), new byte[0]);
        return cluster.readClusterFile().nodes().stream()
                .map(node ->
                        ApiClient.sendOverNetwork(node.url(), request).join().body())
                .flatMap(body -> new String(body, StandardCharsets.UTF_8).lines())
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static List<Document> readDocuments(ApiClient api, JsonNode expected) {
        return expected.required("documents")
                .valueStream()
                .map(document -> Document.readDocument(api, document))
                .toList();
    }

    private static void checkDocument(ApiClient api, Document document) {
        String uri = Document.formatUri(document.expected);
        JsonNode states = document.expected.required("states");
        assertThat(states).as(uri).contains(document.getState());
        if (states.size() == 1 && !document.getState().isNull()) {
            assertThat(document.actual.getVersion())
                    .as(uri)
                    .isEqualTo(document.expected.required("version").asLong());
            // Only the fixtures that have versioned patches record this.
            if (document.expected.has("highest_source_version")) {
                assertThat(document.actual.body().required("source_version"))
                        .as(uri)
                        .isEqualTo(document.expected.required("highest_source_version"));
            }
        }
        checkStaleWriteIsRefused(api, document);
    }

    private static void checkStaleWriteIsRefused(ApiClient api, Document document) {
        String uri = Document.formatUri(document.expected);
        long sourceVersion = document.expected.required("source_version").asLong();
        if (sourceVersion > 0) {
            api.sendRequest("PUT", uri, Map.of("text", "stale", "source_version", sourceVersion - 1))
                    .requireProblem(409, "stale_source_version");
        }
    }

    private static void checkChunksAreHits(ApiClient api, Document document, boolean embedded) {
        for (JsonNode chunk : document.listChunks(embedded)) {
            JsonNode fields = document.actual.body();
            ObjectNode search = (ObjectNode) ApiClient.parseJson(Map.of(
                    "query", chunk.required("text"),
                    "principals", fields.required("readers"),
                    "filter", Map.of("name", document.expected.required("document_id")),
                    "timeout_ms", 60_000));
            if (!embedded) {
                search.set("min_version", fields.required("version"));
            }
            JsonNode hit = api.sendRequest(
                            "POST",
                            "/v1/workspaces/"
                                    + document.expected.required("workspace_id").asText() + "/search",
                            search)
                    .requireSuccess()
                    .required("hits")
                    .path(0);
            assertThat(hit.path("text"))
                    .as(Document.formatUri(document.expected))
                    .isEqualTo(chunk.required("text"));
            assertThat(hit.path("score").asDouble()).isGreaterThan(0.99);
            for (String field : List.of("document_id", "version", "title", "attributes")) {
                assertThat(hit.path(field)).isEqualTo(fields.required(field));
            }
        }
    }

    /** Finds every chunk by its text, and the document by its title, also while the embedder is stalled. */
    private static void checkChunksAreKeywordHits(ApiClient api, Document document) {
        JsonNode fields = document.actual.body();
        TestWorkspace workspace = new TestWorkspace(
                api, document.expected.required("workspace_id").asText());
        Function<JsonNode, Reply> search = query -> workspace.searchDocuments(Map.of(
                "mode",
                "keyword",
                "query",
                query,
                "principals",
                fields.required("readers"),
                "filter",
                Map.of("name", document.expected.required("document_id")),
                "min_version",
                fields.required("version"),
                "timeout_ms",
                60_000));
        for (JsonNode chunk : fields.path("chunks")) {
            assertThat(search.apply(chunk.required("text")).listHitValues("text"))
                    .contains(chunk.required("text").asText());
        }
        // The postings of e4d6857 lack this part of the identifier.
        if (fields.path("title").asText().contains("IOException")) {
            assertThat(search.apply(TextNode.valueOf("exception")).listHitValues("document_id"))
                    .isNotEmpty();
        }
        if (!document.getState().isNull()) {
            assertThat(search.apply(fields.required("title")).listHitValues("document_id"))
                    .containsOnly(document.expected.required("document_id").asText());
        }
    }

    private static void checkClusterState(ApiClient api, JsonNode expected) {
        checkWorkspacesAndKeys(api, expected);
        assertThat(api.sendRequest("GET", "/v1/admin/cluster?workspace_id=split")
                        .requireSuccess()
                        .required("shards"))
                .hasSize(expected.required("split_shard_count").asInt());
    }

    private static void checkWorkspacesAndKeys(ApiClient api, JsonNode expected) {
        expected.required("deleted_versions").forEachEntry((workspaceId, version) -> {
            String uri = "/v1/workspaces/" + workspaceId;
            assertThat(api.sendRequest("GET", uri)
                            .requireProblem(410, "workspace_deleted")
                            .path("deleted_version"))
                    .isEqualTo(version);
            assertThat(api.sendRequest("POST", uri + "/search", "{'query': 'w1'}")
                            .listHitValues("text"))
                    .isEmpty();
        });
        api.sendRequest("GET", "/v1/workspaces/reopened/documents/removed").requireStatus(404);
        ApiClient reader =
                api.withAuthorization("Bearer " + expected.required("key").asText());
        reader.sendRequest("GET", "/v1/workspaces/notes").requireSuccess();
        reader.sendRequest("GET", "/v1/workspaces/split").requireStatus(403);
        api.withAuthorization("Bearer " + expected.required("revoked_key").asText())
                .sendRequest("GET", "/v1/workspaces/notes")
                .requireStatus(401);
    }

    /** An edit of a long page is a delta on the base text that the release stored. */
    private static void editDocument(ApiClient api, Document document) {
        if (document.getState() instanceof ObjectNode state) {
            state.put("text", state.required("text").asText() + " upgraded");
            api.sendRequest("PUT", Document.formatUri(document.expected), state).requireSuccess();
            assertThat(Document.readDocument(api, document.expected).getState()).isEqualTo(state);
        }
    }

    private static void verifyStores(ApiClient api) {
        JsonNode result = api.waitForOperation(api.sendRequest("POST", "/v1/admin/verifications", "{}"))
                .required("result");
        assertThat(result.required("checked_document_count").asLong()).isPositive();
        for (String field : List.of("missing_count", "orphaned_count", "mismatched_count")) {
            assertThat(result.required(field).asLong()).as(field).isZero();
        }
    }

    /** A store that is rebuilt from the log would hide a migration that damages it. */
    private static void checkNoReplicaWasRebuilt(LocalCluster cluster) throws Exception {
        for (var node : cluster.readClusterFile().nodes()) {
            assertThat(Files.readAllLines(cluster.getLogFile(node.name())))
                    // Postings have no migration: a new analysis of terms builds them from the rows.
                    .filteredOn(line -> !line.contains("rebuilding a keyword index of an earlier release"))
                    .noneMatch(line -> line.matches("(?i).*(rebuild|corrupt|damaged).*"));
        }
    }
}
