package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Holds the alert rules, the dashboard and the manual against the metrics of a real node. */
@Timeout(600)
final class MonitoringTest {
    private static final Path RULES_FILE = Path.of("../../deploy/alerts.yml");
    private static final Path DASHBOARD_FILE = Path.of("../../deploy/grafana-dashboard.json");
    private static final Path OPERATIONS_PAGE = Path.of("../../docs/operations.md");
    private static final Path RECOVERY_PAGE = Path.of("../../docs/recovery.md");
    private static final Pattern SELECTOR = Pattern.compile("((?:worthwise|process)_\\w+)(?:\\{([^}]*)})?");
    private static final Pattern LABEL_MATCHER = Pattern.compile("(\\w+)(?:=~?|!=)\"([^\"]*)\"");

    private static TemporaryCluster temporary;
    private static ClusterFile cluster;

    @BeforeAll
    static void startCluster() {
        temporary = TemporaryCluster.startCluster(
                ClusterSpec.parseNodes("all=1").withSetting("backlog.max_chunks_per_workspace", "5"));
        cluster = temporary.getCluster().readClusterFile();
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    @Test
    void everyNamedMetricAndLabelValueExists() throws IOException {
        checkSelectors(
                Files.readString(RULES_FILE) + Files.readString(OPERATIONS_PAGE) + Files.readString(RECOVERY_PAGE), 30);
    }

    @Test
    void everyMetricOfTheDashboardExists() throws IOException {
        List<String> expressions =
                new ObjectMapper().readTree(DASHBOARD_FILE.toFile()).findValuesAsText("expr");

        // Prometheus adds the label job.
        checkSelectors(String.join("\n", expressions).replace("job=\"$job\"", ""), 20);
    }

    private static void checkSelectors(String text, int minSelectorCount) {
        List<String> samples = scrapeSamples();
        List<MatchResult> selectors = SELECTOR.matcher(text).results().toList();
        assertThat(selectors).hasSizeGreaterThan(minSelectorCount);
        for (MatchResult selector : selectors) {
            List<String> series = selectSeries(samples, selector.group(1));
            assertThat(series).as(selector.group()).isNotEmpty();
            for (MatchResult matcher :
                    LABEL_MATCHER.matcher(selector.group()).results().toList()) {
                for (String value : matcher.group(2).split("\\|", -1)) {
                    assertThat(series)
                            .as(selector.group())
                            .anyMatch(line -> line.contains(matcher.group(1) + "=\"" + value + "\""));
                }
            }
        }
    }

    @Test
    void everyAlertDescribesItsResponse() throws IOException {
        List<String> sections = List.of(Files.readString(RULES_FILE).split("- alert: ", -1));
        // The description's text must be indented further than its key, or the next key would match.
        assertThat(sections.subList(1, sections.size()))
                .isNotEmpty()
                .allSatisfy(rule -> assertThat(rule).containsPattern("\\n( +)description: >-\\n\\1 +\\w"));
    }

    @Test
    void metricsFollowEmbedderStall() throws IOException, InterruptedException {
        try (WorthwiseClient client = temporary.getCluster().createClient();
                FakeEmbedderControl embedder = new FakeEmbedderControl(cluster.embedder())) {
            waitForMetric("worthwise_node_ready", "", value -> value == 1);
            long version = client.putDocument("w", "page", DocumentWrite.ofText("unchanged"))
                    .version();
            client.searchWorkspace(
                    "w",
                    SearchRequest.ofQuery("unchanged").withMinVersion(version).withTimeout(Duration.ofMinutes(1)));
            client.putDocument("w", "page", DocumentWrite.ofText("unchanged").withTitle("renamed"));
            waitForMetric("worthwise_vector_chunks_unchanged_total", "", value -> value == 1);

            embedder.setDocumentRate(0);
            int status = 200;
            for (int index = 0; status == 200 && index < 100; index++) {
                status = NodeHttp.sendRequest(
                                "PUT",
                                cluster.gateways().getFirst() + "/v1/workspaces/w/documents/" + index,
                                cluster.readApiKey(),
                                "{\"text\": \"pending" + index + "\"}")
                        .statusCode();
            }
            waitForMetric("worthwise_gateway_writes_failed_total", "backlog_full", value -> value == 1);
            waitForMetric("worthwise_log_backlog_chunks", "", value -> value > 0);
            waitForMetric("worthwise_store_lag_seconds", "vector", value -> value > 2);

            embedder.setDocumentRate(null);
            waitForMetric("worthwise_log_backlog_chunks", "", value -> value == 0);
            waitForMetric("worthwise_store_lag_seconds", "vector", value -> value < 2);
        }
    }

    private static void waitForMetric(String name, String labelValue, DoublePredicate condition) {
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> selectSeries(scrapeSamples(), name).stream()
                                .filter(line -> line.contains(labelValue))
                                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                                .anyMatch(condition)))
                .as(() -> name + ": " + selectSeries(scrapeSamples(), name))
                .isTrue();
    }

    private static List<String> scrapeSamples() {
        return NodeHttp.fetchUrl(cluster.gateways().getFirst() + "/metrics")
                .body()
                .lines()
                .toList();
    }

    private static List<String> selectSeries(List<String> samples, String name) {
        return samples.stream()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .toList();
    }
}
