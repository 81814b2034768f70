package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.testkit.fault.ReplicaBalance;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Under the reference mix, doubles the nodes, waits until replicas and bytes are balanced, and drains the added nodes.
 * Scale 1 is about 300,000 pages and 25,000 writes a second.
 */
final class Resize implements Scenario {
    private static final double PEAK_WRITES_PER_SECOND = 25_000;
    private static final double LARGEST_PAGE_COUNT = 50_000;
    private static final int WORKSPACE_COUNT = 200;
    private static final Duration BALANCE_TIMEOUT = Duration.ofMinutes(15);
    /** Below this scale, the shards are so small that the controller neither splits nor swaps them for their size. */
    private static final double MIN_BYTE_CHECK_SCALE = 0.5;

    @Override
    public double getDefaultScale() {
        return 0.02;
    }

    @Override
    public String getDefaultNodes() {
        return "all=3";
    }

    @Override
    public void runScenario(ScenarioRun run) {
        LocalCluster cluster = run.cluster.getLocalCluster();
        CheckedLoad load = run.createLoad(
                run.createWorkspaceIds("team", WORKSPACE_COUNT),
                ScenarioRun.createReferenceShape(run.getWriteRate(PEAK_WRITES_PER_SECOND * run.scale), 0),
                (int) (LARGEST_PAGE_COUNT * run.scale));
        load.startTraffic();
        load.getClient().setLatencyRecording(true);

        Duration growthStart = run.getElapsed();
        List<String> addedNames = cluster.readClusterFile().nodes().stream()
                .map(node -> cluster.addNode(node.roles()))
                .toList();
        waitUntilBalanced(run, "doubled", 2 * addedNames.size(), growthStart);

        Duration drainStart = run.getElapsed();
        List<String> drainIds = addedNames.stream()
                .map(name -> run.operator.startOperation("drains", Map.of("node", name)))
                .toList();
        for (String drainId : drainIds) {
            Operation drain = run.operator.waitForOperation(drainId, ScenarioRun.LONG_TIMEOUT);
            run.requireCondition(drain.isSucceeded(), "a drain ended with " + drain);
        }
        run.cluster.checkProcesses();
        addedNames.forEach(cluster::removeNode);
        waitUntilBalanced(run, "drained", addedNames.size(), drainStart);

        load.stopTraffic();
        long failedCount = load.getOutcomeCounts().entrySet().stream()
                .filter(outcome -> outcome.getKey().matches("write (?!200|404|412).*"))
                .mapToLong(Map.Entry::getValue)
                .sum();
        run.requireNoFailedWrites(load, failedCount);
        run.recordFigure("search_p99_ms", load.readOnLoop(() -> load.getClient().getSearchLatencyMillis(99)));
    }

    private static void waitUntilBalanced(ScenarioRun run, String phase, int nodeCount, Duration start) {
        ClusterStatus status = run.operator.waitForValue(
                "balanced replicas and bytes on " + nodeCount + " nodes",
                BALANCE_TIMEOUT,
                () -> run.operator
                        .findStatus("")
                        .filter(current -> current.nodes().size() == nodeCount
                                && current.isEveryReplicaServing()
                                && current.operations().isEmpty()
                                && ReplicaBalance.isBalanced(current)
                                && (run.scale < MIN_BYTE_CHECK_SCALE || ReplicaBalance.hasBalancedBytes(current))));
        run.recordFigure(phase + "_seconds", run.getElapsed().minus(start).toSeconds());
        run.recordFigure(
                phase + "_replica_deviation_percent",
                Math.round(100 * ReplicaBalance.computeMaxDeviation(status, _ -> 1)));
        run.recordFigure(
                phase + "_byte_deviation_percent",
                Math.round(100 * ReplicaBalance.computeMaxDeviation(status, ClusterStatus.Replica::sizeBytes)));
    }
}
