package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.routing.health.ProblemKind;
import com.worthwise.system.cli.CommandResult;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Causes outages of real processes, and checks {@code status}, the metrics and the alerts that promtool derives from them. */
@EnabledIfEnvironmentVariable(named = AlertRules.PROMTOOL_VARIABLE, matches = ".+")
@Timeout(600)
final class OutageTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    private static Path directory;

    private static Path backupDirectory;
    private static TemporaryCluster temporary;
    private static LocalCluster cluster;
    private static WorthwiseClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        backupDirectory = BackupOutage.createDirectory(directory);
        temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3")
                .withSetting("backup.url", backupDirectory.toUri().toString())
                .withSetting("backup.interval", "1s"));
        cluster = temporary.getCluster();
        client = cluster.createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        temporary.close();
    }

    @BeforeEach
    void waitUntilHealthy() {
        cluster.startCluster();
        waitUntil("a healthy status", () -> runStatus().endsWith("Healthy: no problem is reported."));
    }

    @Test
    void lostMajorityIsAnOutageOfThePartitions() throws Exception {
        List.of("node-2", "node-3").forEach(cluster::killNode);

        Map<String, String> scrapes = waitForMetric(ProblemKind.PARTITION_UNAVAILABLE);

        assertThat(scrapes.get("node-1")).containsPattern("(?m)^worthwise_control_partitions_leaderless [1-9]");
        waitUntil("a node that is not ready", () -> scrapeNodes().get("node-1").contains("worthwise_node_ready 0"));
        HttpResponse<String> status = sendRequest("GET", "/v1/admin/cluster", "");
        assertThat(status.statusCode()).isEqualTo(503);
        assertThat(status.body()).contains("so their requests fail", "partition_unavailable");
        assertThat(AlertRules.listFiringAlerts(scrapes, 1, directory)).contains("WorthwisePartitionLeaderless");
    }

    @Test
    void oneLostNodeIsNoOutage() throws Exception {
        cluster.killNode("node-3");

        Map<String, String> scrapes = waitForProblem(ProblemKind.NODE_DOWN, "node node-3 is down");

        assertThat(AlertRules.listFiringAlerts(scrapes, 2, directory)).contains("WorthwiseNodeDown");
        waitUntil(
                "only the problems of a lost node",
                () -> client.getAdmin().getClusterStatus(null).problems().stream()
                        .map(ClusterStatus.ClusterProblem::kind)
                        .toList()
                        .equals(List.of("node_down", "redundancy_reduced")));
    }

    @Test
    void stoppedEmbedderIsNamed() throws Exception {
        cluster.stopNode(LocalCluster.EMBEDDER_NAME);
        client.putDocument("w", "pending", DocumentWrite.ofText("waits for the embedder"));

        Map<String, String> scrapes = waitForProblem(ProblemKind.EMBEDDER_FAILING, "the embedder calls of node");

        assertThat(AlertRules.listFiringAlerts(scrapes, 2, directory)).contains("WorthwiseEmbedderDown");
    }

    @Test
    void failingBackupIsNamedAlsoByTheNextLeader() throws Exception {
        try (BackupOutage _ = new BackupOutage(backupDirectory)) {
            client.putDocument("w", "unprotected", DocumentWrite.ofText("not in the backup"));
            waitForProblem(ProblemKind.BACKUP_FAILING, "node ");
            String leaderName = client.getAdmin()
                    .getClusterStatusJson(null)
                    .path("controller_leader")
                    .asText();

            cluster.stopNode(leaderName);
            Map<String, String> scrapes = waitForProblem(ProblemKind.BACKUP_FAILING, "node ");

            assertThat(AlertRules.listFiringAlerts(scrapes, 5, directory)).contains("WorthwiseBackupLagging");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "partition_unavailable, WorthwisePartitionLeaderless",
        "shard_unavailable, WorthwiseShardUnavailable",
        "restore_incomplete, WorthwiseRestoreIncomplete",
        "timeline_conflict, WorthwiseTimelineConflict",
        "documents_damaged, WorthwiseDocumentsDamaged",
        "node_down, WorthwiseNodeSilent",
        "state_unknown, WorthwiseNodeSilent",
        "redundancy_reduced, WorthwiseRedundancyReduced",
        "requests_failing, WorthwiseRequestsRefused",
        "erasure_blocked, WorthwiseErasureBlocked",
        "backup_lagging, WorthwiseBackupLagging"
    })
    void problemOfTheLeaderFiresOnlyItsAlert(String kind, String alertName) throws Exception {
        Map<String, String> scrapes = Map.of("a", "worthwise_control_leader 1\n" + formatSample(kind));

        assertThat(AlertRules.listFiringAlerts(scrapes, 30, directory)).containsExactly(alertName);
    }

    @Test
    void nodeThatIsCutOffFromAWorkingClusterReportsNoOutage() throws Exception {
        Map<String, String> scrapes = Map.of(
                "a",
                "worthwise_control_leader 1",
                "b",
                formatSample("controller_unreachable") + formatSample("partition_unavailable"));

        assertThat(AlertRules.listFiringAlerts(scrapes, 30, directory)).containsExactly("WorthwiseNodeIsolated");
    }

    private static String formatSample(String kind) {
        return "worthwise_problems{kind=\"" + kind + "\"} 1\n";
    }

    /** Returns scrapes that have the problem. */
    private static Map<String, String> waitForProblem(ProblemKind kind, String expectedDetail) {
        waitUntil(kind + " in the status", () -> {
            String output = runStatus();
            return output.contains(kind.formatName() + ": " + expectedDetail) && !output.contains("Healthy");
        });
        return waitForMetric(kind);
    }

    private static Map<String, String> waitForMetric(ProblemKind kind) {
        Pattern sample = Pattern.compile("worthwise_problems\\{kind=\"" + kind.formatName() + "\"} [1-9]");
        Map<String, String> scrapes = new TreeMap<>();
        waitUntil(kind + " in the metrics", () -> {
            scrapes.putAll(scrapeNodes());
            return scrapes.values().stream().anyMatch(sample.asPredicate());
        });
        return scrapes;
    }

    private static Map<String, String> scrapeNodes() {
        ClusterFile file = cluster.readClusterFile();
        Map<String, String> scrapes = new TreeMap<>();
        for (int index = 0; index < file.nodes().size(); index++) {
            String name = file.nodes().get(index).name();
            scrapes.put(
                    name,
                    cluster.isRunning(name)
                            ? NodeHttp.fetchUrl(file.gateways().get(index) + "/metrics")
                                    .body()
                            : "");
        }
        return scrapes;
    }

    private static HttpResponse<String> sendRequest(String method, String path, String body) {
        ClusterFile file = cluster.readClusterFile();
        return NodeHttp.sendRequest(method, file.gateways().getFirst() + path, file.readApiKey(), body);
    }

    private static String runStatus() {
        return CommandResult.runOnCluster(cluster, "status").output().strip();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(TIMEOUT, condition))
                .as(() -> description + "; status: " + runStatus())
                .isTrue();
    }
}
