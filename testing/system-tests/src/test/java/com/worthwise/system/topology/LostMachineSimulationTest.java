package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while a machine is gone for good, without an operator. Times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class LostMachineSimulationTest {
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(60);

    private LoadedCluster loaded;
    private SimulatedCluster cluster;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 16})
    void resumesAfterACleanStopFromWhichTheControllerLeaderNeverReturns(int nodeCount) {
        startTraffic(1, nodeCount, "1h");
        String lostName = readStatus().path("controller_leader").asText();
        cluster.stopNodes(listNodes());
        cluster.destroyNode(lostName);
        listNodes().forEach(cluster::startNode);

        waitUntilReplicasServe();
        checkAnswers();
    }

    @ParameterizedTest
    @CsvSource({"5, 5, 1", "5, 4, 1", "3, 4, 1", "5, 4, 2", "5, 4, 4"})
    void resumesAfterCrashesSecondsAfterTheControllerLeaderIsDestroyed(
            int nodeCount, int delaySeconds, int crashCount) {
        startTraffic(1, nodeCount, "1h");
        String lostName = readStatus().path("controller_leader").asText();
        // No connection is refused, as with a machine that has lost power.
        cluster.getSimulation().getNetwork().isolateMachine(SimulatedCluster.getAddress(lostName));
        cluster.destroyNode(lostName);
        cluster.waitFor(Duration.ofSeconds(delaySeconds));
        List<String> crashedNames = List.copyOf(listNodes().subList(0, crashCount));
        crashedNames.forEach(cluster::killNode);
        crashedNames.forEach(cluster::startNode);

        waitUntilReplicasServe();
        checkAnswers();
    }

    @Test
    void rejoinsFromADiskThatIsOlderThanBothOfItsPeers() {
        startTraffic(1, 3, "1h");
        cluster.saveDisk("node-1");
        for (String name : List.of("node-2", "node-3")) {
            loaded.joinNode("all");
            loaded.waitForSuccess(loaded.startDrain(name));
            cluster.destroyNode(name);
        }
        loaded.waitUntilSettled();
        cluster.killNode("node-1");
        cluster.restoreDisk("node-1");
        cluster.startNode("node-1");

        waitUntilReplicasServe();
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    @Test
    void staysInTheLoadBalancerWhilePartitionsAreStalled() {
        startTraffic(1, 5, "1h");
        cluster.destroyNode("node-1");
        listNodes().forEach(cluster::killNode);
        listNodes().forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(20));

        assertThat(listNodes())
                .allMatch(name -> cluster.getNode(name).isReadyForRequests())
                .anyMatch(name -> !cluster.getNode(name).areReplicasReady());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseThroughRestartsWithAnyDiskAndSplits(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        startTraffic(seed, 5 + random.nextInt(2), random.nextBoolean() ? "1h" : "20s");
        listNodes().forEach(cluster::saveDisk);
        cluster.destroyNode(listNodes().get(random.nextInt(5)));
        for (int step = 0; step < 8; step++) {
            // A new leader, or the child of a split, needs this long to fence the lost machine.
            cluster.waitFor(Duration.ofSeconds(5));
            String name = listNodes().get(random.nextInt(listNodes().size()));
            switch (random.nextInt(6)) {
                case 0 ->
                    loaded.operator.waitForOperation(
                            loaded.operator.startOperation(
                                    "splits", Map.of("store", "log", "workspace_id", "workspace-" + step)),
                            ClusterOperator.RECOVERY_TIMEOUT);
                case 1 -> {
                    cluster.stopNodes(listNodes());
                    listNodes().forEach(cluster::saveDisk);
                }
                case 2 -> listNodes().forEach(cluster::killNode);
                case 3 -> {
                    cluster.killNode(name);
                    cluster.emptyDisk(name);
                }
                default -> {
                    cluster.killNode(name);
                    cluster.restoreDisk(name);
                }
            }
            listNodes().forEach(cluster::startNode);
            waitUntilReplicasServe();
        }
        checkAnswers();
    }

    private void startTraffic(long seed, int nodeCount, String repairDelay) {
        loaded = new LoadedCluster(
                seed,
                "all=" + nodeCount,
                Map.of("repair.delay", repairDelay, "log.initial_partition_count", String.valueOf(nodeCount)));
        cluster = loaded.cluster;
        loaded.load.startTraffic();
        loaded.operator.waitForValue(
                "all controller voters",
                RESUME_TIMEOUT,
                () -> Optional.of(readStatus().path("controller_voters"))
                        .filter(voters -> voters.size() == Math.min(5, nodeCount)));
        cluster.waitFor(Duration.ofSeconds(2));
    }

    private JsonNode readStatus() {
        return loaded.operator.sendRequest("GET", "/v1/admin/cluster", null).parseTree();
    }

    private List<String> listNodes() {
        return cluster.listNodes("log");
    }

    private void waitUntilReplicasServe() {
        loaded.operator.waitForValue(
                "every remaining replica to serve",
                RESUME_TIMEOUT,
                () -> Optional.of(listNodes())
                        .filter(names -> names.stream()
                                .allMatch(name -> cluster.getNode(name).areReplicasReady())));
    }

    /** A verification would wait for the replicas of the lost machine. */
    private void checkAnswers() {
        loaded.load.stopTraffic();
        loaded.load.getWorkspaces().forEach(workspace -> loaded.load.addPages(workspace, 1));
        loaded.load.auditWorkspaces();
        loaded.checkViolations();
    }
}
