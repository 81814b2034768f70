package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Host names and proxies, with real nodes. Names resolve through a hosts file, and only to loopback addresses. */
@Timeout(600)
final class HostNetworkTest {
    private static final int TLS_HANDSHAKE_RECORD = 22;

    @TempDir
    Path directory;

    @Test
    void resolvesNamesAtEveryConnectionAndTriesEachAddress() throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 notes_node_1 notes_node_2\n");
        ClusterSpec spec =
                ClusterSpec.parseNodes("all=1,gateway=1").withJavaOptions(List.of("-Djdk.net.hosts.file=" + hostsFile));
        try (TemporaryCluster temporary = TemporaryCluster.createCluster(directory, spec)) {
            LocalCluster cluster = temporary.getCluster();
            int nodeNumber = 1;
            for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
                cluster.setAdvertisedAddress(
                        node.name(),
                        cluster.getListenAddress(node.name()).replace("127.0.0.1", "notes_node_" + nodeNumber++));
            }
            String embedderUrl = cluster.readClusterFile().embedder().replace("127.0.0.1", "notes_embedder");
            cluster.updateSettings(Map.of("embedder.document_url", embedderUrl + "/documents/v1/embeddings"));
            cluster.startCluster();
            try (WorthwiseClient client = cluster.createClient();
                    ServerSocket oldEmbedder = new ServerSocket(
                            URI.create(cluster.readClusterFile().embedder()).getPort(),
                            50,
                            InetAddress.ofLiteral("127.0.0.2"))) {
                String nodeHosts = Files.readString(hostsFile);
                Files.writeString(hostsFile, nodeHosts + "127.0.0.2 notes_embedder\n");
                long version = client.putDocument("w", "page", DocumentWrite.ofText("quarterly figures"))
                        .version();
                try (Socket _ = oldEmbedder.accept()) {
                    Files.writeString(hostsFile, nodeHosts + "127.0.0.3 notes_embedder\n127.0.0.1 notes_embedder\n");
                }

                SearchRequest search =
                        SearchRequest.ofQuery("figures").withMinVersion(version).withTimeout(Duration.ofMinutes(1));
                assertThat(client.searchWorkspace("w", search).hits()).hasSize(1);
                oldEmbedder.setSoTimeout(1);
                assertThatIOException().as("no retry went to the old address").isThrownBy(oldEmbedder::accept);
            }
        }
    }

    @Test
    void sendsPlainRequestsThroughAProxyWithTheConfiguredKeyHeader() throws IOException {
        try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                TemporaryCluster _ = startClusterWithPage("http", proxy);
                Socket connection = proxy.accept()) {
            assertThat(readHead(connection.getInputStream()))
                    .startsWith("POST http://model.test/deployments/d/embeddings?api-version=1 HTTP/1.1\r\n")
                    .contains("\r\napi-key: embedder-key\r\n", "\r\nhost: model.test\r\n")
                    .doesNotContain("authorization");
        }
    }

    @Test
    void tunnelsEncryptedRequestsThroughAProxy() throws IOException {
        try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                TemporaryCluster _ = startClusterWithPage("https", proxy);
                Socket connection = proxy.accept()) {
            assertThat(readHead(connection.getInputStream()))
                    .startsWith("CONNECT model.test:443 HTTP/1.1\r\n")
                    .doesNotContain("embedder-key");
            connection.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(connection.getInputStream().read()).isEqualTo(TLS_HANDSHAKE_RECORD);
        }
    }

    private TemporaryCluster startClusterWithPage(String scheme, ServerSocket proxy) throws IOException {
        proxy.setSoTimeout(120_000);
        TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1")
                .withSetting("embedder.document_url", scheme + "://model.test/deployments/d/embeddings?api-version=1")
                .withSetting(
                        "embedder.api_key_file",
                        Files.writeString(directory.resolve("key"), "embedder-key\n")
                                .toString())
                .withSetting("embedder.api_key_header", "api-key")
                .withJavaOptions(List.of(
                        "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                        "-D" + scheme + ".proxyHost=127.0.0.1",
                        "-D" + scheme + ".proxyPort=" + proxy.getLocalPort())));
        try (WorthwiseClient client = temporary.getCluster().createClient()) {
            client.putDocument("w", "page", DocumentWrite.ofText("quarterly figures"));
        }
        return temporary;
    }

    private static String readHead(InputStream input) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int nextByte = input.read();
            assertThat(nextByte).isNotNegative();
            head.append((char) nextByte);
        }
        return head.toString();
    }
}
