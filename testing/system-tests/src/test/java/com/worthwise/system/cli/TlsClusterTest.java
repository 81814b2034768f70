package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.cli.WorthwiseMain;
import com.worthwise.client.Json;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with the certificates of {@code worthwise certificates}, used through each client. */
@Timeout(600)
final class TlsClusterTest {
    private static final Path TYPESCRIPT_DIRECTORY = Path.of("../../clients/typescript");
    private static final Path PYTHON_DIRECTORY = Path.of("../../clients/python");

    @TempDir
    Path directory;

    @Test
    void servesEachClientOverTls() throws IOException, InterruptedException {
        ClusterSpec spec = ClusterSpec.parseNodes("all=3").withSettings(createCertificates("trusted"));
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            ClusterFile file = cluster.readClusterFile();
            assertThat(file.gateways()).allMatch(url -> url.startsWith("https://"));
            Path page = Files.writeString(directory.resolve("page.md"), "encrypted in transit");
            CommandResult.runOnCluster(cluster, "import", "--workspace", "w", page.toString(), "--wait")
                    .requireOutput();
            assertThat(client.searchWorkspace("w", SearchRequest.ofQuery("encrypted"))
                            .hits())
                    .extracting(SearchResponse.Hit::documentId)
                    .containsExactly("page.md");

            CommandResult untrusted = CommandResult.runOnCluster(
                    cluster, "status", "--ca-file", createCertificates("other").get("tls.ca_file"));
            assertThat(untrusted.errors()).contains("cannot connect", "PKIX");

            Map<String, String> environment = Map.of(
                    "WORTHWISE_URL",
                    String.join(",", file.gateways()),
                    "WORTHWISE_API_KEY",
                    file.readApiKey(),
                    "WORTHWISE_CA_FILE",
                    file.caFile(),
                    "NODE_EXTRA_CA_CERTS",
                    file.caFile());
            // A workstation has the nodes' configuration, but not the file that it names.
            // bin/worthwise would rebuild the classes that the other tests are loading.
            CommandResult.runProcess(
                            directory,
                            environment,
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            WorthwiseMain.class.getName(),
                            "quarantine",
                            "--data-dir",
                            cluster.getDirectory().toString(),
                            "--node",
                            "node-1",
                            "--set",
                            "tls.ca_file=absent.pem")
                    .requireOutput();
            if (!Files.isDirectory(TYPESCRIPT_DIRECTORY.resolve("node_modules"))) {
                CommandResult.runProcess(TYPESCRIPT_DIRECTORY, Map.of(), "npm", "ci", "--no-audit", "--no-fund")
                        .requireOutput();
            }
            CommandResult.runProcess(TYPESCRIPT_DIRECTORY, environment, "npm", "run", "test:cluster")
                    .requireOutput();
            assertThat(CommandResult.runProcess(PYTHON_DIRECTORY, environment, "pytest", "-q", "tests/test_cluster.py")
                            .requireOutput())
                    .doesNotContain("skipped");

            cluster.killNode("node-1");
            for (int index = 0; index < 6; index++) {
                long version = client.putDocument(
                                "w",
                                "d" + index,
                                DocumentWrite.ofText("failover").withSourceVersion(1))
                        .version();
                assertThat(client.getDocument("w", "d" + index).orElseThrow().version())
                        .isEqualTo(version);
            }
        }
    }

    private Map<String, String> createCertificates(String name) throws IOException {
        JsonNode result = CommandResult.runCommand(
                        "certificates",
                        "--output-dir",
                        directory.resolve(name).toString(),
                        "127.0.0.1,localhost",
                        "--json")
                .requireJson();
        return Json.MAPPER.convertValue(result.get("127.0.0.1"), new TypeReference<>() {});
    }
}
