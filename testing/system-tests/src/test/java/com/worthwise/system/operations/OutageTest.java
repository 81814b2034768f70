package com.worthwise.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.WorkspaceLimits;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.protocol.text.PageText;
import com.worthwise.routing.health.ProblemKind;
import com.worthwise.system.cli.CommandResult;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;

/** Causes outages of real processes, and checks {@code status}, the console, the metrics and the alerts that promtool derives from them. */
@EnabledIfEnvironmentVariable(named = AlertRules.PROMTOOL_VARIABLE, matches = ".+")
@Timeout(600)
final class OutageTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String PAGE_TEXT = "The quarterly figures of the northern office are 4711 and 2027.";

    @TempDir
    private static Path directory;

    private static Path backupDirectory;
    private static TemporaryCluster temporary;
    private static LocalCluster cluster;
    private static WorthwiseClient client;
    private static ChromeDriver browser;

    @BeforeAll
    static void startCluster() throws IOException {
        backupDirectory = BackupOutage.createDirectory(directory);
        temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3")
                .withSetting("backup.url", backupDirectory.toUri().toString())
                .withSetting("backup.interval", "1s"));
        cluster = temporary.getCluster();
        client = cluster.createClient();
        browser = ConsoleBrowser.startBrowser();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        temporary.close();
        browser.quit();
    }

    @BeforeEach
    void waitUntilHealthy() {
        cluster.startCluster();
        waitUntil(cluster, "a healthy status", () -> runStatus(cluster).endsWith("Healthy: no problem is reported."));
    }

    @Test
    void lostMajorityIsAnOutageOfThePartitions() throws Exception {
        List.of("node-2", "node-3").forEach(cluster::killNode);

        waitForMetric(cluster, ProblemKind.PARTITION_UNAVAILABLE);

        // A scrape reads its gauges in turn, so the first one with the problem can have earlier values too.
        Map<String, String> scrapes = scrapeNodes(cluster);
        assertThat(scrapes.get("node-1")).containsPattern("(?m)^worthwise_control_partitions_leaderless [1-9]");
        waitUntil(
                cluster,
                "a node that is not ready",
                () -> scrapeNodes(cluster).get("node-1").contains("worthwise_node_ready 0"));
        HttpResponse<String> status = sendRequest("GET", "/v1/admin/cluster", "");
        assertThat(status.statusCode()).isEqualTo(503);
        assertThat(status.body()).contains("so their requests fail", "partition_unavailable");
        assertThat(runStatus(cluster)).contains("so their requests fail").doesNotContain("Healthy");
        waitForConsole(cluster, "so their requests fail");
        assertThat(AlertRules.listFiringAlerts(scrapes, 1, directory)).contains("WorthwisePartitionLeaderless");
    }

    @Test
    void oneLostNodeIsNoOutage() throws Exception {
        cluster.killNode("node-3");

        assertThat(listAlerts(cluster, ProblemKind.NODE_DOWN, "node node-3 is down", 2))
                .contains("WorthwiseNodeDown");
        waitUntil(
                cluster,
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

        assertThat(listAlerts(cluster, ProblemKind.EMBEDDER_FAILING, "the embedder calls of node", 2))
                .contains("WorthwiseEmbedderDown");
        assertThat(listAlerts(cluster, ProblemKind.STORE_LAGGING, "vector shard ", 10))
                .contains("WorthwiseStoreLagging");
    }

    @Test
    void failingBackupIsNamedAlsoByTheNextLeader() throws Exception {
        try (BackupOutage _ = new BackupOutage(backupDirectory)) {
            client.putDocument("w", "unprotected", DocumentWrite.ofText("not in the backup"));
            waitForProblem(cluster, ProblemKind.BACKUP_FAILING, "node ");
            String leaderName = client.getAdmin()
                    .getClusterStatusJson(null)
                    .path("controller_leader")
                    .asText();

            cluster.stopNode(leaderName);

            assertThat(listAlerts(cluster, ProblemKind.BACKUP_FAILING, "node ", 5))
                    .contains("WorthwiseBackupLagging");
        }
    }

    @Test
    void refusedRequestsAreNamed() throws Exception {
        client.createWorkspace("limited");
        client.getAdmin().putLimits("limited", new WorkspaceLimits(0L, null, null));
        try (ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> _ = sender.scheduleWithFixedDelay(
                    () -> sendRequest("POST", "/v1/workspaces/limited/search", "{\"query\": \"any\"}"),
                    0,
                    100,
                    TimeUnit.MILLISECONDS);

            assertThat(listAlerts(cluster, ProblemKind.REQUESTS_FAILING, "", 15))
                    .contains("WorthwiseRequestsRefused");
        }
    }

    @Test
    void shardWithoutAReplicaIsNamed() throws Exception {
        try (TemporaryCluster separate =
                startWithPage(ClusterSpec.parseNodes("log+text+metadata+gateway=1,vector=1"))) {
            separate.getCluster().killNode("vector-1");

            assertThat(listAlerts(separate.getCluster(), ProblemKind.SHARD_UNAVAILABLE, "vector shard ", 1))
                    .contains("WorthwiseShardUnavailable");
        }
    }

    /** A node that is restarted without its role can neither open nor delete that role's replicas. */
    @Test
    void failingErasureIsNamed() throws Exception {
        try (TemporaryCluster separate =
                startWithPage(ClusterSpec.parseNodes("all=1,text+gateway=1").withSetting("erasure.max_delay", "8s"))) {
            LocalCluster nodes = separate.getCluster();
            nodes.stopNode("text-gateway-1");
            Path layout = nodes.getDirectory().resolve("launcher.json");
            Files.writeString(layout, Files.readString(layout).replaceFirst("\\[\\s*\"text\",", "["));
            nodes.startNode("text-gateway-1");

            assertThat(listAlerts(nodes, ProblemKind.ERASURE_BLOCKED, "node text-gateway-1: cannot erase", 30))
                    .contains("WorthwiseErasureBlocked");
            assertThat(listAlerts(nodes, ProblemKind.ERASURE_OVERDUE, "node ", 15))
                    .contains("WorthwiseErasureOverdue");
        }
    }

    @Test
    void otherEmbedderPrefixIsNamed() throws Exception {
        try (TemporaryCluster separate = startWithPage(ClusterSpec.parseNodes("all=1"))) {
            LocalCluster node = separate.getCluster();
            node.stopNode("node-1");
            node.updateSettings(Map.of("embedder.document_prefix", "other:"));
            node.startCluster();

            assertThat(listAlerts(node, ProblemKind.MODEL_MISMATCH, "Embedding has stopped on node-1", 1))
                    .contains("WorthwiseEmbedderModelMismatch");
        }
    }

    /** No request reads the page, so only the scrub finds the damage. */
    @Test
    void damagedPageIsNamed() throws Exception {
        try (TemporaryCluster separate = startWithPage(ClusterSpec.parseNodes("all=1"))) {
            LocalCluster node = separate.getCluster();
            node.stopNode("node-1");
            FileDamage.flipBit(node.getDataDirectory("node-1"), PageText.compressText(PAGE_TEXT.getBytes(UTF_8)));
            node.startCluster();

            assertThat(listAlerts(node, ProblemKind.DOCUMENTS_DAMAGED, "node node-1: log partition ", 1))
                    .contains("WorthwiseDocumentsDamaged");
            assertThat(CommandResult.runOnCluster(node, "verify").exitCode()).isOne();
        }
    }

    @Test
    void failedRestoreIsNamed(@TempDir Path bucket) throws Exception {
        String url = bucket.toUri().toString();
        try (TemporaryCluster source =
                startWithPage(ClusterSpec.parseNodes("all=1").withSetting("backup.url", url))) {
            CommandResult.runOnCluster(source.getCluster(), "backup", "flush").requireOutput();
        }
        Files.move(bucket.resolve("data"), directory.resolve("removed-objects"));
        try (TemporaryCluster target = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"))) {
            assertThat(CommandResult.runOnCluster(target.getCluster(), "restore", "--from", url)
                            .exitCode())
                    .isOne();

            assertThat(listAlerts(target.getCluster(), ProblemKind.RESTORE_INCOMPLETE, "log partition ", 5))
                    .contains("WorthwiseRestoreIncomplete");
        }
    }

    @Test
    void nodeThatMissedARecoveryIsNamedAndThenItsQuarantine() throws Exception {
        try (TemporaryCluster separate =
                startWithPage(ClusterSpec.parseNodes("all=3").withSetting("log.initial_partition_count", "1"))) {
            LocalCluster nodes = separate.getCluster();
            List.of("node-2", "node-3").forEach(nodes::killNode);
            CommandResult.runOnCluster(
                            nodes, "recover", "--node", "node-1", "--lost-node", "node-2", "--accept-data-loss")
                    .requireOutput();
            nodes.startNode("node-3");

            assertThat(listAlerts(nodes, ProblemKind.TIMELINE_CONFLICT, "node node-3", 1))
                    .contains("WorthwiseTimelineConflict");

            CommandResult.runOnCluster(nodes, "recover", "--node", "node-1", "--adopt-node", "node-3")
                    .requireOutput();

            assertThat(listAlerts(nodes, ProblemKind.REPLICA_QUARANTINED, "node node-3", 15))
                    .contains("WorthwiseReplicaQuarantined");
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

    /** Starts a cluster that has one searchable page. */
    private static TemporaryCluster startWithPage(ClusterSpec spec) {
        TemporaryCluster separate = TemporaryCluster.startCluster(spec);
        try (WorthwiseClient writer = separate.getCluster().createClient()) {
            long version = writer.putDocument("w", "page", DocumentWrite.ofText(PAGE_TEXT))
                    .version();
            writer.searchWorkspace(
                    "w", SearchRequest.ofQuery("any").withMinVersion(version).withTimeout(Duration.ofMinutes(1)));
            return separate;
        } catch (RuntimeException e) {
            separate.close();
            throw e;
        }
    }

    /** Waits for the problem, and returns the alerts that fire once it has lasted for {@code minutes}. */
    private static List<String> listAlerts(LocalCluster nodes, ProblemKind kind, String expectedDetail, int minutes)
            throws IOException, InterruptedException {
        return AlertRules.listFiringAlerts(waitForProblem(nodes, kind, expectedDetail), minutes, directory);
    }

    /** Waits until {@code status}, the console and the metrics have the problem, and returns those scrapes. */
    private static Map<String, String> waitForProblem(LocalCluster nodes, ProblemKind kind, String expectedDetail) {
        waitUntil(nodes, kind + " in the status", () -> {
            String output = runStatus(nodes);
            return output.contains(kind.formatName() + ": " + expectedDetail) && !output.contains("Healthy");
        });
        waitForConsole(nodes, kind.getSummary(), ": " + expectedDetail);
        return waitForMetric(nodes, kind);
    }

    /** Signs in at a running gateway during the outage, as the person on call does. */
    private static void waitForConsole(LocalCluster nodes, String... expectedTexts) {
        ClusterFile file = nodes.readClusterFile();
        ClusterFile.Node gateway = file.nodes().stream()
                .filter(node -> node.roles().contains("gateway") && nodes.isRunning(node.name()))
                .findFirst()
                .orElseThrow();
        browser.get(gateway.url() + "/console");
        browser.findElement(By.id("api-key")).sendKeys(file.readApiKey(), Keys.ENTER);
        assertThat(Polling.waitUntil(
                        TIMEOUT,
                        () -> Stream.of(expectedTexts).allMatch(ConsoleBrowser.readText(browser, "#problems")::contains)
                                && browser.findElement(By.id("problems")).isDisplayed()
                                && !ConsoleBrowser.readText(browser, "#health").contains("Healthy")))
                .as(() -> "the console shows: "
                        + browser.findElement(By.tagName("body")).getText())
                .isTrue();
        browser.get("about:blank");
    }

    private static Map<String, String> waitForMetric(LocalCluster nodes, ProblemKind kind) {
        Pattern sample = Pattern.compile("worthwise_problems\\{kind=\"" + kind.formatName() + "\"} [1-9]");
        Map<String, String> scrapes = new TreeMap<>();
        waitUntil(nodes, kind + " in the metrics", () -> {
            scrapes.putAll(scrapeNodes(nodes));
            return scrapes.values().stream().anyMatch(sample.asPredicate());
        });
        return scrapes;
    }

    private static Map<String, String> scrapeNodes(LocalCluster nodes) {
        Map<String, String> scrapes = new TreeMap<>();
        for (ClusterFile.Node node : nodes.readClusterFile().nodes()) {
            scrapes.put(
                    node.name(),
                    nodes.isRunning(node.name())
                            ? NodeHttp.fetchUrl(node.url() + "/metrics").body()
                            : "");
        }
        return scrapes;
    }

    private static HttpResponse<String> sendRequest(String method, String path, String body) {
        ClusterFile file = cluster.readClusterFile();
        return NodeHttp.sendRequest(method, file.gateways().getFirst() + path, file.readApiKey(), body);
    }

    private static String runStatus(LocalCluster nodes) {
        CommandResult result = CommandResult.runOnCluster(nodes, "status");
        return (result.errors() + result.output()).strip();
    }

    private static void waitUntil(LocalCluster nodes, String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(TIMEOUT, condition))
                .as(() -> description + "; status: " + runStatus(nodes))
                .isTrue();
    }
}
