package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.launcher.CertificateAuthority;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SIGHUP to the nodes of a running cluster. */
@Timeout(600)
final class ReloadTest {
    private static final Pattern RELOAD_RESULT = Pattern.compile("reloaded the settings.*|the reload failed.*");

    @TempDir
    Path directory;

    @Test
    void replacesTheAuthorityAndKeepsTheCertificateAfterEachMistake() throws Exception {
        Map<String, String> active = issueCertificate("old", "127.0.0.1");
        Map<String, String> renewed = issueCertificate("new", "127.0.0.1");
        Path caFile = Files.copy(Path.of(active.get("tls.ca_file")), directory.resolve("authorities.pem"));
        Path newCaFile = Path.of(renewed.get("tls.ca_file"));
        ClusterSpec spec =
                ClusterSpec.parseNodes("all=3").withSettings(active).withSetting("tls.ca_file", caFile.toString());
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec)) {
            LocalCluster cluster = temporary.getCluster();
            copyFiles(renewed, active, "tls.key_file");
            assertThat(reloadNode(cluster, "node-1")).contains("the reload failed");
            copyFiles(renewed, active, "tls.certificate_file");
            assertThat(reloadNode(cluster, "node-1")).contains("the reload failed", "peers would reject");
            Files.writeString(caFile, Files.readString(caFile) + Files.readString(newCaFile));
            copyFiles(issueCertificate("new", "localhost"), active, "tls.certificate_file", "tls.key_file");
            assertThat(reloadNode(cluster, "node-1")).contains("the reload failed", "host=127.0.0.1");
            putPage(cluster, Path.of(active.get("tls.ca_file")));
            assertThatThrownBy(() -> putPage(cluster, newCaFile)).hasMessageContaining("PKIX");

            copyFiles(renewed, active, "tls.certificate_file", "tls.key_file");
            for (String name : List.of("node-1", "node-2")) {
                assertThat(reloadNode(cluster, name)).startsWith("reloaded");
            }

            // The restarted node trusts only the new authority, and is needed for a majority.
            Files.copy(newCaFile, caFile, StandardCopyOption.REPLACE_EXISTING);
            cluster.stopNode("node-3");
            cluster.startNode("node-3");
            assertThat(cluster.waitUntilHealthy(Duration.ofMinutes(2))).isTrue();
            cluster.stopNode("node-2");
            putPage(cluster, newCaFile);
        }
    }

    @Test
    void appliesTheEmbedderKeyAndReloadableSettingsTogetherOrNotAtAll() throws Exception {
        List<String> receivedKeys = new CopyOnWriteArrayList<>();
        HttpServer embedder = startRefusingEmbedder(receivedKeys);
        Path keyFile = Files.writeString(directory.resolve("key"), "first\n");
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting("embedder.api_key_file", keyFile.toString())
                .withSetting(
                        "embedder.query_url",
                        "http://127.0.0.1:" + embedder.getAddress().getPort() + "/embeddings");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = createClientWithoutRetries(temporary.getCluster())) {
            LocalCluster cluster = temporary.getCluster();
            Path configFile = cluster.getDirectory().resolve("config/node-1.properties");
            String config = Files.readString(configFile) + "\nshard.max_chunks=100\nnetwork.thread_count=3\n";
            IntStream.range(0, 150)
                    .forEach(index -> client.putDocument("w", "d" + index, DocumentWrite.ofText("text " + index)));
            long shardCount = countShards(client);

            Files.writeString(keyFile, "second\n");
            Files.writeString(configFile, config + "repair.delay=soon\n");
            assertThat(reloadNode(cluster, "node-1")).contains("the reload failed", "repair.delay");
            assertThatThrownBy(() -> client.searchWorkspace("w", SearchRequest.ofQuery("one")))
                    .hasMessageContaining("401");
            assertThat(receivedKeys).containsOnly("Bearer first");

            Files.writeString(configFile, config);
            assertThat(reloadNode(cluster, "node-1")).contains("changedKeys=[shard.max_chunks]");
            assertThatThrownBy(() -> client.searchWorkspace("w", SearchRequest.ofQuery("two")))
                    .hasMessageContaining("401");
            assertThat(receivedKeys).last().isEqualTo("Bearer second");
            assertThat(cluster.getLogFile("node-1"))
                    .content()
                    .contains("only after a restart: keys=[network.thread_count]");
            assertThat(Polling.waitUntil(Duration.ofMinutes(2), () -> countShards(client) > shardCount))
                    .isTrue();
        } finally {
            embedder.stop(0);
        }
    }

    @Test
    void appliesTheKeyOfANamedEmbedder() throws Exception {
        List<String> receivedKeys = new CopyOnWriteArrayList<>();
        HttpServer embedder = startRefusingEmbedder(receivedKeys);
        Path keyFile = Files.writeString(directory.resolve("key"), "first\n");
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting("embedder.document_url", "")
                .withSetting("embedders.next.api_key_file", keyFile.toString())
                .withSetting(
                        "embedders.next.document_url",
                        "http://127.0.0.1:" + embedder.getAddress().getPort() + "/embeddings");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = createClientWithoutRetries(temporary.getCluster())) {
            LocalCluster cluster = temporary.getCluster();
            Path configFile = cluster.getDirectory().resolve("config/node-1.properties");
            Path secondFile = Files.writeString(directory.resolve("second-key"), "second\n");
            assertThatThrownBy(() -> client.searchWorkspace("w", SearchRequest.ofQuery("one")))
                    .hasMessageContaining("401");
            assertThat(receivedKeys).containsOnly("Bearer first");

            Files.writeString(
                    configFile,
                    Files.readString(configFile).replace(keyFile.toString(), secondFile.toString())
                            + "\nembedders.later.dimensions=8\n");
            assertThat(reloadNode(cluster, "node-1")).contains("changedKeys=[embedders.next.api_key_file]");

            assertThatThrownBy(() -> client.searchWorkspace("w", SearchRequest.ofQuery("two")))
                    .hasMessageContaining("401");
            assertThat(receivedKeys).last().isEqualTo("Bearer second");
            assertThat(cluster.getLogFile("node-1"))
                    .content()
                    .contains("only after a restart: keys=[embedders.later.dimensions]");
        } finally {
            embedder.stop(0);
        }
    }

    /** Starts a server that adds the key of each request to {@code receivedKeys}, and answers 401. */
    private static HttpServer startRefusingEmbedder(List<String> receivedKeys) throws IOException {
        HttpServer embedder = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            receivedKeys.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(401, -1);
            exchange.close();
        });
        embedder.start();
        return embedder;
    }

    private static long countShards(WorthwiseClient client) {
        return client.getAdmin().getClusterStatus(null).shards().size();
    }

    private static WorthwiseClient createClientWithoutRetries(LocalCluster cluster) {
        return cluster.readClusterFile()
                .createClientBuilder()
                .setRetryTimeout(Duration.ZERO)
                .build();
    }

    /** A new client, so that it makes a new handshake. */
    private static void putPage(LocalCluster cluster, Path caFile) {
        ClusterFile file = cluster.readClusterFile();
        try (WorthwiseClient client = file.createClientBuilder()
                .setGateways(List.of(file.gateways().getFirst()))
                .setCaFile(caFile)
                .build()) {
            client.putDocument("w", "page", DocumentWrite.ofText("text").withSourceVersion(1));
        }
    }

    /** Returns the line in which the node logs the result. */
    private static String reloadNode(LocalCluster cluster, String name) throws IOException, InterruptedException {
        int previousCount = listResults(cluster, name).size();
        long pid = cluster.findProcess(name).orElseThrow().pid();
        CommandResult.runProcess(cluster.getDirectory(), Map.of(), "sh", "-c", "kill -HUP " + pid)
                .requireOutput();
        Polling.waitUntil(
                Duration.ofSeconds(30), () -> listResults(cluster, name).size() > previousCount);
        assertThat(listResults(cluster, name)).hasSize(previousCount + 1);
        return listResults(cluster, name).getLast();
    }

    private static List<String> listResults(LocalCluster cluster, String name) {
        return RELOAD_RESULT
                .matcher(contentOf(cluster.getLogFile(name).toFile()))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private Map<String, String> issueCertificate(String authorityName, String host) throws IOException {
        return CertificateAuthority.loadOrCreate(directory.resolve(authorityName))
                .issueCertificate(List.of(host), Duration.ofDays(2));
    }

    private static void copyFiles(Map<String, String> source, Map<String, String> target, String... keys)
            throws IOException {
        for (String key : keys) {
            Files.copy(Path.of(source.get(key)), Path.of(target.get(key)), StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
