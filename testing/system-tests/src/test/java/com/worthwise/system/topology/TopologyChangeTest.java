package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ReplicaBalance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits, repairs, growth and drains of a whole simulated cluster. */
@Execution(ExecutionMode.CONCURRENT)
class TopologyChangeTest {
    private static final String BUSY = LoadedCluster.BUSY_WORKSPACE_ID;

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void splitsAStoreThreeTimesInARowWithoutRefusingAWrite(String store) {
        LoadedCluster loaded = new LoadedCluster(1, SimulatedCluster.SEPARATE_ROLES, Map.of());
        long parentEpoch = loaded.listShards(store, BUSY).getFirst().epoch();
        loaded.load.startTraffic();
        Stream.generate(() -> loaded.startSplit(store)).limit(3).toList().forEach(loaded::waitForSuccess);
        assertThat(loaded.listShards(store, BUSY)).hasSize(4).allMatch(shard -> shard.epoch() > parentEpoch);
        loaded.checkPromises();
        assertThat(loaded.load.getOutcomeCounts().keySet()).noneMatch(outcome -> outcome.matches(".* (429|5..)"));
    }

    @Test
    void childOfASplitIsNoProblemBeforeItsFirstReports() {
        LoadedCluster loaded = new LoadedCluster(2, "all=3", Map.of());
        String operationId = loaded.startSplit("log");
        for (int step = 0; step < 500; step++) {
            loaded.cluster.waitFor(Duration.ofMillis(20));
            assertThat(loaded.operator.findStatus("").orElseThrow().problems())
                    .noneMatch(problem -> problem.kind().equals("partition_unavailable"));
        }
        loaded.waitForSuccess(operationId);
    }

    @Test
    void handoverOfALeadershipIsNoProblem() {
        LoadedCluster loaded = new LoadedCluster(2, "all=3", Map.of("log.initial_partition_count", "12"));
        String successorName = "node-3";
        Map<Long, PartitionReplicaStatus> statusesByPartitionId = new TreeMap<>();
        Simulation simulation = loaded.cluster.getSimulation();
        // The successor reports a leadership after its former leader has reported the loss.
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof HeartbeatRequest heartbeat) {
                if (heartbeat.getNode().getName().equals(successorName)) {
                    simulation.schedule(Duration.ofMillis(200), () -> deliver.accept(heartbeat));
                    return;
                }
                heartbeat.getPartitionReplicasList().stream()
                        .filter(status -> status.getLeader()
                                && heartbeat.getNode().getName().equals("node-1"))
                        .forEach(status -> statusesByPartitionId.put(status.getPartitionId(), status));
            }
            deliver.accept(message.payload());
        });
        loaded.cluster.waitFor(Duration.ofSeconds(5));
        assertThat(statusesByPartitionId).isNotEmpty();

        for (PartitionReplicaStatus status : List.copyOf(statusesByPartitionId.values())) {
            loaded.cluster.callNode(
                    "node-1",
                    LogMethods.CHANGE_MEMBERSHIP,
                    ChangeMembershipRequest.newBuilder()
                            .setPartitionId(status.getPartitionId())
                            .setAction(ChangeMembershipRequest.Action.TRANSFER_LEADERSHIP)
                            .setReplica(status.getMembersList().stream()
                                    .map(PartitionReplicaStatus.Member::getReplica)
                                    .filter(replica ->
                                            replica.getAddress().equals(SimulatedCluster.getAddress(successorName)))
                                    .findFirst()
                                    .orElseThrow())
                            .setExpectedMembershipIndex(status.getMembershipIndex())
                            .build());
            for (int step = 0; step < 40; step++) {
                loaded.cluster.waitFor(Duration.ofMillis(20));
                assertThat(loaded.operator.findStatus("").orElseThrow().problems())
                        .noneMatch(problem -> problem.kind().equals("partition_unavailable"));
            }
        }
    }

    @Test
    void givesAWorkspaceItsOwnPartitionWithoutEmbeddingAgain() {
        LoadedCluster loaded = new LoadedCluster(2, "all=3", Map.of());
        loaded.load.auditWorkspaces();
        long embeddedCount = loaded.operator.getEmbeddedChunkCount();
        for (String store : List.of("vector", "log", "log")) {
            loaded.waitForSuccess(loaded.startSplit(store));
        }
        assertThat(loaded.listShards("log", "")).hasSize(4);
        assertThat(loaded.listShards("log", BUSY).getFirst().startKey())
                .isEqualTo(KeyRanges.formatKey(Keys.createWorkspaceKey(BUSY)));
        loaded.checkPromises();
        assertThat(loaded.operator.getEmbeddedChunkCount()).isEqualTo(embeddedCount);
    }

    @Test
    void splitsDuringAnEmbedderBacklog() {
        LoadedCluster loaded = new LoadedCluster(3, SimulatedCluster.SEPARATE_ROLES, Map.of());
        loaded.operator.configureEmbedder(Map.of("max_inputs_per_second", 0));
        loaded.load.addPages(loaded.load.getWorkspaces().getFirst(), 200);
        loaded.load.startTraffic();
        loaded.waitForSuccess(loaded.startSplit("vector"));
        loaded.waitForSuccess(loaded.startSplit("log"));
        assertThat(loaded.listShards("vector", BUSY))
                .allMatch(shard -> shard.replicas().getFirst().pendingCount() > 0);
        loaded.operator.configureEmbedder(Map.of("max_inputs_per_second", 1_000_000));
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "text", "metadata", "vector"})
    void leavesNoRowOfAWorkspaceThatIsDeletedDuringItsSplit(String store) {
        LoadedCluster loaded = new LoadedCluster(4, SimulatedCluster.SEPARATE_ROLES, Map.of());
        for (int index = 0; index < 20; index++) {
            loaded.operator.sendRequest(
                    "PUT", "/v1/workspaces/deleted/documents/page-" + index, Map.of("text", "page " + index));
        }
        String operationId =
                loaded.operator.startOperation("splits", Map.of("store", store, "workspace_id", "deleted"));
        loaded.waitForStatus(
                "the copy",
                status -> status.operations().stream()
                        .anyMatch(operation -> operation.detail().startsWith("copying")));
        assertThat(loaded.operator
                        .sendRequest("DELETE", "/v1/workspaces/deleted", null)
                        .status())
                .isEqualTo(200);
        loaded.waitForSuccess(operationId);
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void catchesUpAStoreThatWasPausedAcrossALogSplit(String store) {
        LoadedCluster loaded = new LoadedCluster(5, SimulatedCluster.SEPARATE_ROLES, Map.of());
        Simulation simulation = loaded.cluster.getSimulation();
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ChangePartitionRequest change && change.hasSplitPartition()) {
                loaded.cluster.pauseNode(store + "-1");
            }
            deliver.accept(message.payload());
        });
        loaded.load.startTraffic();
        loaded.waitForSuccess(loaded.startSplit("log"));
        loaded.waitForStatus("the paused node to be down", status -> !status.isEveryReplicaServing());
        loaded.cluster.resumeNode(store + "-1");
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    @Test
    void splitsShardsAndPartitionsBySizeAndByLoad() {
        LoadedCluster loaded = new LoadedCluster(
                6,
                "all=3",
                Map.of(
                        "shard.max_chunks",
                        "80",
                        "partition.hot_workspace_writes_per_second",
                        "2",
                        "balance.load_window",
                        "2s"));
        loaded.load.startTraffic();
        String busyKey = KeyRanges.formatKey(Keys.createWorkspaceKey(BUSY));
        loaded.waitForStatus(
                "the hot workspace's partition",
                status -> status.shards().stream()
                        .anyMatch(shard -> shard.store().equals("log") && busyKey.equals(shard.startKey())));
        loaded.load.stopTraffic();
        loaded.waitForStatus(
                "small shards",
                status -> LoadedCluster.isSettled(status)
                        && status.shards().stream()
                                .flatMap(shard -> shard.replicas().stream())
                                .allMatch(replica -> replica.chunkCount() <= 80));
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitsAShardIntoSeveralPartsWithOneCopy(boolean killsOwner) {
        LoadedCluster loaded =
                new LoadedCluster(11, "log=3,text=2,metadata=2,vector=4,gateway=2", Map.of("shard.max_chunks", "400"));
        ClusterStatus.Shard source = loaded.listShards("vector", BUSY).getFirst();
        List<Integer> targetCounts = new ArrayList<>();
        AtomicBoolean importing = new AtomicBoolean(true);
        loaded.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ChangePartitionRequest change
                    && source.shardId()
                            .equals(Long.toString(change.getPrepareTransition().getSourceShardId()))) {
                targetCounts.add(change.getPrepareTransition().getTargetsCount());
            }
            // Without the replicas' reports, the controller learns of the whole import at once.
            deliver.accept(
                    importing.get() && message.payload() instanceof HeartbeatRequest heartbeat
                            ? heartbeat.toBuilder().clearStoreReplicas().build()
                            : message.payload());
        });
        loaded.load.addPages(loaded.load.getWorkspaces().getFirst(), 500);
        importing.set(false);
        loaded.load.startTraffic();
        loaded.waitForStatus("the prepare record", _ -> !targetCounts.isEmpty());
        if (killsOwner) {
            loaded.cluster.killNode(source.leader());
        }
        loaded.waitForStatus(
                "the cut-over",
                status -> LoadedCluster.isSettled(status)
                        && status.shards().stream()
                                .noneMatch(shard -> shard.shardId().equals(source.shardId())));
        // The loss of a target aborts the split, and a repair of the source precedes the second attempt.
        assertThat(List.of(targetCounts.getFirst(), targetCounts.getLast())).allMatch(count -> count >= 4);
        if (!killsOwner) {
            assertThat(targetCounts).hasSize(1);
        }
        loaded.checkPromises();
    }

    @Test
    void splitsAPartitionThatExceedsItsSize() {
        LoadedCluster loaded = new LoadedCluster(
                7, "all=3", Map.of("partition.max_bytes", "64KiB", "log.initial_partition_count", "1"));
        loaded.load.startTraffic();
        loaded.waitForStatus(
                "three partitions",
                status -> status.shards().stream()
                                .filter(shard -> shard.store().equals("log"))
                                .count()
                        >= 3);
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "text", "metadata", "vector"})
    void replacesThreeDestroyedNodesInTurn(String role) {
        LoadedCluster loaded = new LoadedCluster(8, SimulatedCluster.SEPARATE_ROLES, Map.of());
        loaded.load.startTraffic();
        for (int number = 1; number <= 3; number++) {
            String name = role + "-" + number;
            loaded.joinNode(role);
            loaded.cluster.killNode(name);
            loaded.waitForStatus(
                    "the replacement of " + name,
                    status -> LoadedCluster.isSettled(status)
                            && !countReplicas(status, role).containsKey(name));
        }
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void rebuildsAStoreThatLostEveryReplicaFromTheLog(String store) {
        LoadedCluster loaded = new LoadedCluster(9, SimulatedCluster.SEPARATE_ROLES, Map.of());
        loaded.load.startTraffic();
        loaded.cluster.listNodes(store).forEach(loaded.cluster::killNode);
        Set<String> replacements =
                Stream.generate(() -> loaded.cluster.addNode(store)).limit(2).collect(Collectors.toSet());
        loaded.waitForStatus(
                "the rebuild",
                status -> LoadedCluster.isSettled(status)
                        && countReplicas(status, store).keySet().equals(replacements));
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void keepsADrainRunningUntilItsLostDestinationIsReplaced(String store) {
        LoadedCluster loaded = new LoadedCluster(12, SimulatedCluster.SEPARATE_ROLES, Map.of());
        loaded.load.startTraffic();
        String destinationName = loaded.joinNode(store);
        String operationId = loaded.startDrain(store + "-1");
        loaded.cluster.killNode(destinationName);
        loaded.cluster.waitFor(Duration.ofSeconds(30));
        ClusterStatus status = loaded.waitForStatus("the status", _ -> true);
        assertThat(status.operations()).anyMatch(operation -> operation.detail().contains("add a node first"));
        assertThat(loaded.listShards(store, ""))
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .filteredOn(ClusterStatus.Replica::isServing)
                        .extracting(ClusterStatus.Replica::node)
                        .containsExactlyInAnyOrder(store + "-1", store + "-2"));
        loaded.cluster.addNode(store);
        loaded.waitForSuccess(operationId);
        loaded.checkPromises();
    }

    @Test
    void returnsLeadershipToARestartedNodeOnlyAfterItsWarmUp() {
        LoadedCluster loaded = new LoadedCluster(13, "all=3", Map.of());
        Predicate<ClusterStatus> hasLeadership =
                status -> status.shards().stream().anyMatch(shard -> "node-2".equals(shard.leader()));
        loaded.cluster.killNode("node-2");
        loaded.waitForStatus("the failover", hasLeadership.negate());
        loaded.cluster.startNode("node-2");
        loaded.cluster.waitFor(Duration.ofSeconds(15));
        assertThat(loaded.waitUntilSettled()).matches(hasLeadership.negate());
        loaded.waitForStatus("leadership to return", hasLeadership);
    }

    @Test
    void growsFromOneNodeToThreeReplicas() {
        LoadedCluster loaded = new LoadedCluster(10, "all=1,gateway=1", Map.of());
        loaded.load.startTraffic();
        loaded.cluster.addNode("all");
        loaded.cluster.addNode("all");
        loaded.waitUntilSettled();
        loaded.joinNode("all");
        loaded.cluster.killNode("node-1");
        loaded.waitForStatus(
                "the replacement",
                status -> LoadedCluster.isSettled(status)
                        && !countReplicas(status, "log").containsKey("node-1"));
        loaded.cluster.startNode("node-1");
        loaded.waitForStatus(
                "replicas to return",
                status -> LoadedCluster.isSettled(status)
                        && countReplicas(status, "log").containsKey("node-1"));
        loaded.checkPromises();
    }

    @Test
    void doublesBalancesAndShrinksUnderLoad() {
        LoadedCluster loaded = new LoadedCluster(11, "all=3", Map.of("log.initial_partition_count", "6"));
        loaded.load.startTraffic();
        IntStream.range(0, 3).forEach(_ -> loaded.cluster.addNode("all"));
        loaded.waitForStatus("balance", status -> LoadedCluster.isSettled(status) && isBalanced(status, 6));
        Stream.of("node-1", "node-2", "node-3").map(loaded::startDrain).toList().forEach(loaded::waitForSuccess);
        ClusterStatus status = loaded.waitUntilSettled();
        assertThat(status.nodes()).extracting(ClusterStatus.Node::name).containsExactly("node-4", "node-5", "node-6");
        assertThat(isBalanced(status, 3)).isTrue();
        assertThat(loaded.load.getOutcomeCounts().keySet()).noneMatch(outcome -> outcome.matches(".* (429|5..)"));

        loaded.checkPromises();
    }

    private static boolean isBalanced(ClusterStatus status, int nodeCount) {
        return status.nodes().size() == nodeCount && ReplicaBalance.isBalanced(status);
    }

    private static Map<String, Long> countReplicas(ClusterStatus status, String store) {
        return status.shards().stream()
                .filter(shard -> shard.store().equals(store))
                .flatMap(shard -> shard.replicas().stream())
                .collect(Collectors.groupingBy(ClusterStatus.Replica::node, Collectors.counting()));
    }
}
