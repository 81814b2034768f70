package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Measures each role's CPU, memory and metric series, idle and under constant traffic, with a number of one-page
 * workspaces and then with 100 times as many. Scale 1 is 30 million workspaces.
 */
final class ManyWorkspaces implements Scenario {
    private static final double WORKSPACE_COUNT = 30e6;
    private static final int GROWTH_FACTOR = 100;
    private static final int BATCH_SIZE = 2000;
    private static final int ACTIVE_WORKSPACE_COUNT = 100;

    /** Two warm-ups and four measurements share the duration. */
    private static final int WINDOW_COUNT = 6;

    private record NodeSample(long nanos, double cpuSeconds, double residentBytes, int seriesCount) {}

    @Override
    public double getDefaultScale() {
        return 0.01;
    }

    @Override
    public void runScenario(ScenarioRun run) {
        int largeCount = (int) Math.max(GROWTH_FACTOR, Math.round(WORKSPACE_COUNT * run.scale));
        Duration window = run.options.duration.dividedBy(WINDOW_COUNT);
        run.recordFigure("node_count", run.getStatus("").nodes().size());
        run.recordFigure("shard_count", run.getStatus("").shards().size());
        int createdCount = 0;
        for (int count : List.of(largeCount / GROWTH_FACTOR, largeCount)) {
            for (; createdCount < count; createdCount = Math.min(count, createdCount + BATCH_SIZE)) {
                createWorkspaces(run, createdCount, Math.min(count, createdCount + BATCH_SIZE));
            }
            run.logProgress("created " + count + " workspaces");
            CheckedLoad load = run.createLoad(
                    run.createWorkspaceIds("active" + count + "-", ACTIVE_WORKSPACE_COUNT),
                    ScenarioRun.createReferenceShape(run.getWriteRate(200), 0),
                    50);
            load.startTraffic();
            run.cluster.waitFor(window);
            measureRoles(run, "loaded_" + count, window);
            load.stopTraffic();
            measureRoles(run, "idle_" + count, window);
        }
    }

    /** The source version makes it safe to resend the whole batch. */
    private static void createWorkspaces(ScenarioRun run, int startNumber, int endNumber) {
        List<Map<String, Object>> operations = IntStream.range(startNumber, endNumber)
                .mapToObj(number -> Map.<String, Object>of(
                        "op",
                        "put",
                        "workspace_id",
                        run.createWorkspaceId("small" + number),
                        "document_id",
                        "page",
                        "source_version",
                        1,
                        "text",
                        "the only page of team" + number))
                .toList();
        run.operator.waitForValue(
                "the creation of workspaces " + startNumber + " to " + endNumber,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(run.operator.sendRequest("POST", "/v1/batch", Map.of("operations", operations)))
                        .filter(ManyWorkspaces::isFullyAcknowledged));
        run.bulkOperationCount.add(operations.size());
    }

    private static boolean isFullyAcknowledged(Reply reply) {
        return reply.status() == 200
                && reply.parseTree()
                        .path("results")
                        .valueStream()
                        .allMatch(result -> result.path("status").asInt() == 200);
    }

    private static void measureRoles(ScenarioRun run, String phase, Duration window) {
        List<ClusterStatus.Node> nodes = run.getStatus("").nodes();
        List<NodeSample> startSamples =
                nodes.stream().map(node -> readSample(run, node)).toList();
        run.cluster.waitFor(window);
        Map<String, RoleUsage> usageByRole = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            usageByRole
                    .computeIfAbsent(String.join("+", nodes.get(index).roles()), _ -> new RoleUsage())
                    .addNode(startSamples.get(index), readSample(run, nodes.get(index)));
        }
        usageByRole.forEach((role, usage) -> run.recordFigure(phase + "_" + role, usage.createFigures()));
    }

    private static NodeSample readSample(ScenarioRun run, ClusterStatus.Node node) {
        List<String> series = run.operator.waitForValue(
                "the metrics of " + node.name(),
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(run.readMetrics(node)).filter(lines -> !lines.isEmpty()));
        return new NodeSample(
                run.getElapsed().toNanos(),
                ScenarioRun.sumSeries(series, "process_cpu_seconds_total"),
                ScenarioRun.sumSeries(series, "process_resident_memory_bytes"),
                series.size());
    }

    /** The usage of the nodes with one set of roles during one window. */
    private static final class RoleUsage {
        private int nodeCount;
        private double totalMillicores;
        private double maxMillicores;
        private double totalResidentBytes;
        private long maxSeriesCount;

        void addNode(NodeSample start, NodeSample end) {
            double millicores = (end.cpuSeconds() - start.cpuSeconds()) * 1e12 / (double) (end.nanos() - start.nanos());
            nodeCount++;
            totalMillicores += millicores;
            maxMillicores = Math.max(maxMillicores, millicores);
            totalResidentBytes += end.residentBytes();
            maxSeriesCount = Math.max(maxSeriesCount, end.seriesCount());
        }

        Map<String, Long> createFigures() {
            return new TreeMap<>(Map.of(
                    "mean_millicores", Math.round(totalMillicores / nodeCount),
                    "max_millicores", Math.round(maxMillicores),
                    "mean_resident_mib", Math.round(totalResidentBytes / nodeCount / (1 << 20)),
                    "max_series_count", maxSeriesCount));
        }
    }
}
