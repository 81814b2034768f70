package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A simulated cluster with pages in several workspaces, and checked traffic on them. */
final class LoadedCluster {
    static final String BUSY_WORKSPACE_ID = "workspace-0";
    static final List<String> STORES = List.of("log", "text", "metadata", "vector");

    final SimulatedCluster cluster;
    final ClusterOperator operator;
    final CheckedLoad load;

    private final Violations violations = new Violations();

    LoadedCluster(long seed, String topology, Map<String, String> settings) {
        this(seed, topology, settings, new CheckedTraffic.Shape(15, 5, 3, 0));
    }

    LoadedCluster(long seed, String topology, Map<String, String> settings, CheckedTraffic.Shape shape) {
        this(seed, topology, settings, shape, 0);
    }

    LoadedCluster(long seed, String topology, Map<String, String> settings, CheckedTraffic.Shape shape, int zoneCount) {
        Map<String, String> allSettings = new TreeMap<>(Map.of("repair.delay", "4s"));
        allSettings.putAll(settings);
        cluster = new SimulatedCluster(seed, topology, allSettings, zoneCount);
        operator = cluster.getOperator();
        List<String> workspaceIds =
                IntStream.range(0, 8).mapToObj(index -> "workspace-" + index).toList();
        load = new CheckedLoad(cluster, violations, new SplittableRandom(seed), workspaceIds, shape, 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 5));
        load.addPages(load.getWorkspaces().getFirst(), 50);
    }

    /** Returns once the node has registered, so that it no longer depends on the seeds. */
    String joinNode(String role) {
        String name = cluster.addNode(role);
        waitForStatus(
                name + " to join",
                status -> status.nodes().stream().anyMatch(node -> node.name().equals(name)));
        return name;
    }

    String startSplit(String store) {
        return operator.startOperation("splits", Map.of("store", store, "workspace_id", BUSY_WORKSPACE_ID));
    }

    String startDrain(String nodeName) {
        return operator.startOperation("drains", Map.of("node", nodeName));
    }

    void waitForSuccess(String operationId) {
        Operation operation = operator.waitForOperation(operationId, ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(operation.isSucceeded()).as("%s", operation).isTrue();
    }

    ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
        return operator.waitForValue(
                description,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> operator.findStatus("").filter(condition));
    }

    /** Waits until no operation runs and every shard has its full number of replicas, all serving. */
    ClusterStatus waitUntilSettled() {
        return waitForStatus("all replicas to serve", LoadedCluster::isSettled);
    }

    static boolean isSettled(ClusterStatus status) {
        return status.operations().isEmpty()
                && status.shards().stream()
                        .allMatch(shard ->
                                shard.replicas().size() == (shard.store().equals("log") ? 3 : 2)
                                        && shard.replicas().stream().allMatch(ClusterStatus.Replica::isServing));
    }

    List<ClusterStatus.Shard> listShards(String store, String workspaceId) {
        return operator
                .waitForValue("the status", ClusterOperator.RECOVERY_TIMEOUT, () -> operator.findStatus(workspaceId))
                .shards()
                .stream()
                .filter(shard -> shard.store().equals(store))
                .toList();
    }

    /** Stops the traffic, and checks every answer so far, the final documents, and the rows of every store replica. */
    void checkPromises() {
        load.stopTraffic();
        checkViolations();
        load.auditWorkspaces();
        Operation verification = load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);
        checkViolations();
        assertThat(verification.result().checkedDocumentCount()).isPositive();
    }

    void checkViolations() {
        assertThat(violations.getExamples()).isEmpty();
    }
}
