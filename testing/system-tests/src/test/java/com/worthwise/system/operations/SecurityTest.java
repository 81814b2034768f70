package com.worthwise.system.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.cli.WorthwiseMain;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ApiKey;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.PortRange;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.node.NodeProcess;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.system.cli.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class SecurityTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String PRIVATE_WORD = "confidentialword";
    private static final String PRIVATE_TEXT = "The merger is " + PRIVATE_WORD + " until March.";
    private static final String DOCUMENT_PATH = "/v1/workspaces/private/documents/page";
    private static final String SEARCH_PATH = "/v1/workspaces/private/search";

    private record Request(String method, String path, String body) {}

    private static final List<Request> READS = List.of(
            new Request("GET", DOCUMENT_PATH, ""),
            new Request("GET", "/v1/workspaces/private", ""),
            new Request("GET", "/v1/workspaces/private/documents", ""),
            new Request("POST", SEARCH_PATH, "{\"query\": \"merger\"}"));
    private static final List<Request> WRITES = List.of(
            new Request("PUT", DOCUMENT_PATH, "{\"text\": \"replaced\"}"),
            new Request("PATCH", DOCUMENT_PATH, "{\"title\": \"replaced\"}"),
            new Request("DELETE", DOCUMENT_PATH, ""),
            new Request("DELETE", "/v1/workspaces/private", ""));
    private static final List<Request> ADMINISTRATION = List.of(
            new Request("GET", "/v1/admin/cluster", ""),
            new Request("GET", "/v1/admin/keys", ""),
            new Request("POST", "/v1/admin/keys", "{\"scopes\": [\"admin\"]}"));

    @TempDir
    Path directory;

    @Test
    void unauthorizedKeyGetsNothingOnAnyPort() {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(
                        ClusterSpec.parseNodes("log=1,text+metadata+vector=1,gateway=2"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            long version = putPrivateDocument(client);
            ApiKey revokedKey = client.getAdmin().createKey("revoked", List.of("admin"), List.of());
            ClusterFile cluster = temporary.getCluster().readClusterFile();
            for (String url : cluster.gateways()) {
                assertThat(Polling.waitUntil(
                                TIMEOUT,
                                () -> NodeHttp.sendRequest("GET", url + DOCUMENT_PATH, revokedKey.key(), "")
                                        .body()
                                        .contains(PRIVATE_WORD)))
                        .isTrue();
            }
            client.getAdmin().revokeKey(revokedKey.keyId());
            String otherWorkspaceKey = client.getAdmin()
                    .createKey("other", List.of("read", "write"), List.of("other"))
                    .key();
            String readKey = client.getAdmin()
                    .createKey("read", List.of("read"), List.of())
                    .key();
            String writeKey = client.getAdmin()
                    .createKey("write", List.of("write"), List.of())
                    .key();

            for (ClusterFile.Node node : cluster.nodes()) {
                for (List<Request> requests : List.of(READS, WRITES, ADMINISTRATION)) {
                    for (String key : List.of("", "wrong", cluster.readApiKey() + "0", revokedKey.key())) {
                        assertRefused(node, requests, key, 401);
                    }
                    assertRefused(node, requests, otherWorkspaceKey, 403);
                }
                assertRefused(node, WRITES, readKey, 403);
                assertRefused(node, READS, writeKey, 403);
                assertRefused(node, ADMINISTRATION, readKey, 403);
                assertRefused(node, ADMINISTRATION, writeKey, 403);
                assertThat(NodeHttp.fetchUrl(node.url() + "/metrics").body())
                        .contains("worthwise_")
                        .doesNotContain(PRIVATE_WORD, "private");
            }
            assertThat(client.getDocument("private", "page").orElseThrow().version())
                    .isEqualTo(version);
        }
    }

    @Test
    void refusesNodeAndDataDirectoryOfAnotherCluster() {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            long version = putPrivateDocument(client);
            Map<String, String> ownIdentity =
                    Map.of("cluster.name", "worthwise", "security.secret_file", "cluster.secret");
            for (Map<String, String> difference :
                    List.of(Map.of("cluster.name", "other"), Map.of("security.secret_file", "other.secret"))) {
                cluster.updateSettings(difference);
                Settings foreignSettings = new Settings(cluster.computeNodeSettings());
                String foreignKey = NodeProcess.loadSecret(foreignSettings).deriveAdministratorKey(foreignSettings);
                String name = cluster.addNode(List.of("gateway"));
                assertThat(Polling.waitUntil(
                                TIMEOUT,
                                () -> readFile(cluster.getLogFile(name)).contains("secret")))
                        .as(() -> readFile(cluster.getLogFile(name)))
                        .isTrue();
                assertThat(NodeHttp.sendRequest(
                                        "GET",
                                        "http://" + cluster.getListenAddress(name) + DOCUMENT_PATH,
                                        foreignKey,
                                        "")
                                .statusCode())
                        .isEqualTo(503);
                assertThat(client.getAdmin().getClusterStatus(null).nodes()).hasSize(1);
                cluster.removeNode(name);

                cluster.stopNode("node-1");
                assertThatThrownBy(() -> cluster.startNode("node-1"))
                        .hasMessageContaining("belongs to another cluster");
                cluster.updateSettings(ownIdentity);
                cluster.startCluster();
                assertThat(client.getDocument("private", "page").orElseThrow().version())
                        .isEqualTo(version);
            }
        }
    }

    @Test
    void newAdministratorKeyVersionRetiresThePreviousKey() {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"))) {
            LocalCluster cluster = temporary.getCluster();
            ClusterFile file = cluster.readClusterFile();
            String previousKey = file.readApiKey();
            cluster.stopCluster();
            cluster.updateSettings(Map.of("security.administrator_key_version", "2"));
            cluster.startCluster();
            assertRefused(file.nodes().getFirst(), ADMINISTRATION, previousKey, 401);
            try (WorthwiseClient client = cluster.createClient()) {
                assertThat(client.getAdmin().listKeys()).isEmpty();
            }
        }
    }

    @Test
    void refusesPlaintextBeyondLoopback() throws IOException, InterruptedException {
        // The port is taken, so the node could not listen on it even if the check were missing.
        try (PortRange ports = PortRange.reserveFreeRange();
                ServerSocket socket = new ServerSocket(ports.getBasePort(), 1, InetAddress.getByName("127.0.0.1"))) {
            String address = "127.0.0.1:" + socket.getLocalPort();
            CommandResult result = CommandResult.runProcess(
                    directory,
                    Map.of(),
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    WorthwiseMain.class.getName(),
                    "node",
                    "--roles=log",
                    "--data-dir=data",
                    "--listen=0.0.0.0:" + socket.getLocalPort(),
                    "--advertise=" + address,
                    "--seeds=" + address,
                    "--set=security.secret_file=" + directory.resolve("secret"));
            assertThat(result.exitCode()).isNotZero();
            assertThat(result.errors()).contains("without TLS", "security.allow_plaintext=true");
        }
    }

    @Test
    void logsHoldNoTextOrKeyAndDataHoldsNoKey() throws IOException, InterruptedException {
        String embedderKey = "embedder-key-4c1f9b";
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting(
                        "embedder.api_key_file",
                        Files.writeString(directory.resolve("key"), embedderKey).toString())
                .withJavaOptions(List.of("-Dorg.slf4j.simpleLogger.log.com.worthwise=trace"));
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = temporary.getCluster().createClient();
                FakeEmbedderControl embedder = new FakeEmbedderControl(
                        temporary.getCluster().readClusterFile().embedder())) {
            LocalCluster cluster = temporary.getCluster();
            String url = cluster.readClusterFile().gateways().getFirst();
            String key = client.getAdmin()
                    .createKey("application", List.of("read", "write"), List.of())
                    .key();
            putPrivateDocument(client);
            for (String body : List.of(
                    "{\"text\": " + PRIVATE_WORD + "}",
                    "{\"" + PRIVATE_WORD + "\": 1}",
                    "{\"text\": [\"" + PRIVATE_TEXT)) {
                assertThat(NodeHttp.sendRequest("PUT", url + DOCUMENT_PATH, key, body)
                                .statusCode())
                        .isEqualTo(400);
            }
            assertThat(NodeHttp.sendRequest("GET", url + DOCUMENT_PATH, key + "0", "")
                            .statusCode())
                    .isEqualTo(401);

            embedder.updateConfig("{\"documents\": {\"error_rate\": 1}, \"queries\": {\"error_rate\": 1}}");
            client.putDocument("private", "failing", DocumentWrite.ofText("Also " + PRIVATE_TEXT));
            assertThat(NodeHttp.sendRequest("POST", url + SEARCH_PATH, key, "{\"query\": \"" + PRIVATE_TEXT + "\"}")
                            .statusCode())
                    .isGreaterThanOrEqualTo(400);
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> readFile(cluster.getLogFile("node-1")).matches("(?s).*WARN[^\\n]*[Ee]mbed.*")))
                    .as(() -> "the failure is logged: " + readFile(cluster.getLogFile("node-1")))
                    .isTrue();
            cluster.killNode("node-1");
            cluster.startCluster();
            cluster.stopCluster();

            String[] keys = {
                key,
                embedderKey,
                cluster.readClusterFile().readApiKey(),
                readFile(cluster.getDirectory().resolve("cluster.secret")).strip()
            };
            for (Path file : listFiles(cluster.getDirectory().resolve("logs"))) {
                assertThat(readFile(file))
                        .as(file.toString())
                        .doesNotContain(PRIVATE_WORD)
                        .doesNotContain(keys);
            }
            for (Path file : listFiles(cluster.getDirectory().resolve("nodes"))) {
                String content = readFile(file);
                assertThat(keys).as(file.toString()).noneMatch(content::contains);
                if (file.getFileName().toString().startsWith("LOG")) {
                    assertThat(content).as(file.toString()).doesNotContain(PRIVATE_WORD);
                }
            }
        }
    }

    private static long putPrivateDocument(WorthwiseClient client) {
        long version = client.putDocument(
                        "private", "page", DocumentWrite.ofText(PRIVATE_TEXT).withTitle(PRIVATE_WORD))
                .version();
        assertThat(client.searchWorkspace(
                                "private",
                                SearchRequest.ofQuery(PRIVATE_WORD)
                                        .withMinVersion(version)
                                        .withTimeout(Duration.ofMinutes(1)))
                        .hits())
                .hasSize(1);
        return version;
    }

    /** A node without the gateway role answers 404 instead of {@code gatewayStatus}. */
    private static void assertRefused(ClusterFile.Node node, List<Request> requests, String key, int gatewayStatus) {
        for (Request request : requests) {
            HttpResponse<String> response =
                    NodeHttp.sendRequest(request.method(), node.url() + request.path(), key, request.body());
            assertThat(response.statusCode())
                    .as("%s on %s with key \"%s\"", request, node.name(), key)
                    .isEqualTo(node.roles().contains("gateway") ? gatewayStatus : 404);
            assertThat(response.body()).doesNotContain(PRIVATE_WORD);
        }
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            List<Path> files = paths.filter(Files::isRegularFile).toList();
            assertThat(files).isNotEmpty();
            return files;
        }
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
