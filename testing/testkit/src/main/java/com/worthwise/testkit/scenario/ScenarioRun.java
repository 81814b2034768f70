package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.ProcessCluster;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.history.CheckedTraffic;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The cluster, the loads and the results of one run of a scenario. */
final class ScenarioRun {
    static final Duration LONG_TIMEOUT = Duration.ofHours(2);

    private static final Duration TRAFFIC_LOG_INTERVAL = Duration.ofSeconds(10);
    private static final int MEDIAN_PARAGRAPH_COUNT = 5;

    final ProcessCluster cluster;
    final ClusterOperator operator;
    final ScenarioOptions options;
    final double scale;
    final SplittableRandom random;
    final Violations violations;
    /** Operations outside the checked loads. */
    final LongAdder bulkOperationCount = new LongAdder();

    private final PrintWriter progress;
    private final long startNanos;
    private final String runId;
    private final List<CheckedLoad> loads = new ArrayList<>();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final Map<String, ApiConnection> nodeConnections = new HashMap<>();

    ScenarioRun(
            ProcessCluster cluster,
            Violations violations,
            ScenarioOptions options,
            double scale,
            PrintWriter progress) {
        this.cluster = cluster;
        this.violations = violations;
        this.options = options;
        this.scale = scale;
        this.progress = progress;
        operator = new ClusterOperator(cluster);
        random = new SplittableRandom(options.seed);
        startNanos = cluster.getClock().getMonotonicNanos();
        runId = Long.toString(cluster.getClock().getWallClockMillis(), Character.MAX_RADIX);
    }

    /** Returns an ID that no earlier run on the same cluster has used. */
    String createWorkspaceId(String name) {
        return name + "-" + runId;
    }

    List<String> createWorkspaceIds(String name, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> createWorkspaceId(name + index))
                .toList();
    }

    double getWriteRate(double defaultWritesPerSecond) {
        return Objects.requireNonNullElse(options.writesPerSecond, defaultWritesPerSecond);
    }

    /** Returns traffic with 25 writes to 6 searches. */
    static CheckedTraffic.Shape createReferenceShape(double writesPerSecond, double workspaceDeletionRate) {
        return createShape(writesPerSecond, writesPerSecond * 6 / 25, workspaceDeletionRate);
    }

    static CheckedTraffic.Shape createShape(
            double writesPerSecond, double searchesPerSecond, double workspaceDeletionRate) {
        return new CheckedTraffic.Shape(
                writesPerSecond, searchesPerSecond, MEDIAN_PARAGRAPH_COUNT, workspaceDeletionRate);
    }

    /** Creates a load whose first workspace has {@code pageCount} pages, the n-th 1/n as many. It is not started. */
    CheckedLoad createLoad(List<String> workspaceIds, CheckedTraffic.Shape shape, int pageCount) {
        CheckedLoad load =
                new CheckedLoad(cluster, violations, random.split(), workspaceIds, shape, options.paragraphBytes);
        loads.add(load);
        for (int index = 0; index < workspaceIds.size(); index++) {
            load.addPages(load.getWorkspaces().get(index), Math.max(1, pageCount / (index + 1)));
        }
        return load;
    }

    void requireCondition(boolean condition, String failureDescription) {
        if (!condition) {
            violations.addViolation(Promise.SCENARIO_REQUIREMENT, failureDescription);
        }
    }

    /** Records {@code failedCount} and the causes that {@code load} saw. Only external faults may fail a write. */
    void requireNoFailedWrites(CheckedLoad load, long failedCount) {
        recordFigure("failed_write_count", failedCount);
        recordFigure("failed_write_causes", load.readOnLoop(load.getClient()::getWriteFailureCounts));
        requireCondition(failedCount == 0 || options.externalFaults, failedCount + " writes were refused or failed");
    }

    void recordLatency(String name, long millis, long limitMillis) {
        recordFigure(name, millis);
        requireCondition(
                options.latencyLimitsIgnored || millis <= limitMillis,
                name + " is " + millis + ": the limit is " + limitMillis);
    }

    void recordFigure(String name, Object value) {
        figures.put(name, value);
        logProgress(name + " = " + value);
    }

    void logProgress(String message) {
        progress.printf("%7.1f s  %s%n", getElapsed().toMillis() / 1000.0, message);
    }

    /** Logs the outcomes of {@code load} periodically while it runs, so that an interrupted run keeps them. */
    void logTraffic(CheckedLoad load) {
        load.getClient().getConnection().getLoop().schedule(TRAFFIC_LOG_INTERVAL, () -> {
            if (load.isRunning()) {
                logProgress(load.getClient().finishInterval() + " bulk=" + bulkOperationCount.sum());
                logTraffic(load);
            }
        });
    }

    Duration getElapsed() {
        return Duration.ofNanos(cluster.getClock().getMonotonicNanos() - startNanos);
    }

    ClusterStatus getStatus(String workspaceId) {
        return operator.waitForValue(
                "the cluster's status", ClusterOperator.RECOVERY_TIMEOUT, () -> operator.findStatus(workspaceId));
    }

    /** Returns the sum of all series of {@code metricName} on the nodes that answer. */
    long sumMetric(String metricName) {
        return (long) getStatus("").nodes().stream()
                .mapToDouble(node -> sumSeries(readMetrics(node), metricName))
                .sum();
    }

    /** Returns the series at {@code /metrics} of {@code node}, one on each line, or none if it does not answer. */
    List<String> readMetrics(ClusterStatus.Node node) {
        ApiConnection connection = nodeConnections.computeIfAbsent(
                node.name(), name -> cluster.connectToNode(name, String.valueOf(node.address())));
        Reply reply = cluster.runOnLoop(connection.getLoop(), () -> connection.sendRequest("GET", "/metrics", null));
        return new String(reply.response().body(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> reply.status() == 200 && !line.startsWith("#"))
                .toList();
    }

    static double sumSeries(List<String> series, String metricName) {
        return series.stream()
                .filter(line -> line.startsWith(metricName + " ") || line.startsWith(metricName + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Stops the traffic, and checks that the cluster has converged on the acknowledged writes. */
    void auditCluster() {
        logProgress("auditing");
        loads.forEach(CheckedLoad::stopTraffic);
        operator.waitUntilStable();
        loads.forEach(CheckedLoad::auditWorkspaces);
        logProgress("verifying");
        Operation verification = loads.getFirst().verifyStores(LONG_TIMEOUT);
        recordFigure("verification", Objects.requireNonNullElse(verification.result(), verification.state()));
    }

    Map<String, Object> createReport(String scenarioName) {
        Map<String, Long> outcomeCounts = new TreeMap<>();
        loads.forEach(load ->
                load.getOutcomeCounts().forEach((outcome, count) -> outcomeCounts.merge(outcome, count, Long::sum)));
        Map<String, Object> report = new LinkedHashMap<>();
        report.put("scenario", scenarioName);
        report.put("scale", scale);
        report.put("seed", options.seed);
        report.put("duration_seconds", getElapsed().toSeconds());
        report.putAll(figures);
        report.put("outcome_counts", outcomeCounts);
        report.put(
                "operation_count",
                bulkOperationCount.sum()
                        + outcomeCounts.values().stream()
                                .mapToLong(Long::longValue)
                                .sum());
        report.put("violation_count", violations.getTotalCount());
        report.put("violations", violations.getExamples());
        return report;
    }
}
