package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ClusterDirectory;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerServiceTest {
    private static final Settings SETTINGS =
            Settings.DEFAULTS.with(ControlSettings.REPAIR_DELAY, "10s").with(ControlSettings.STALL_TIMEOUT, "40s");

    @Test
    void placesOnceEveryRoleHasJoinedAndNoFurtherNodeArrives() {
        FakeCluster cluster = new FakeCluster(1, SETTINGS);
        IntStream.range(0, 3)
                .forEach(index -> cluster.startNode(
                        FakeCluster.getAddress(index), "node" + index, List.of(Role.LOG, Role.TEXT, Role.METADATA)));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getStatus().getOperations(0).getDetail()).contains("vector role");
        cluster.startNode("vector1:7400", "vector1", List.of(Role.VECTOR));
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.startNode("vector2:7400", "vector2", List.of(Role.VECTOR));
        cluster.waitUntil("all shards are placed", () -> cluster.getStatus().getShardsCount() == 4 * 6);
        assertThat(cluster.model.listReplicaSets(Role.VECTOR)).allMatch(addresses -> addresses.size() == 2);
    }

    @Test
    void placesNoPartitionsThatExceedTheMemoryOfANode() {
        FakeCluster cluster = new FakeCluster(1, SETTINGS.with(ControlSettings.INITIAL_PARTITION_COUNT, "125"));
        cluster.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof HeartbeatRequest heartbeat
                                ? heartbeat.toBuilder().setMaxReplicaCount(357).build()
                                : message.payload()));
        IntStream.range(0, 3)
                .forEach(index -> cluster.startNode(
                        FakeCluster.getAddress(index),
                        "node" + index,
                        List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getStatus().getShardsList()).isEmpty();
        assertThat(cluster.getStatus().getOperations(0).getDetail())
                .contains("has memory for 357", "log.initial_partition_count");
    }

    @Test
    void plansAPartitionAgainIfAMemberIsLostBeforeItsCreation() {
        FakeCluster cluster = new FakeCluster(1, SETTINGS.with(ControlSettings.EXPECTED_NODE_COUNT, "5"));
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.method().equals(LogMethods.CREATE_PARTITION_REPLICA)) {
                cluster.nodes.get(FakeCluster.getAddress(4)).kill();
            }
            deliver.accept(message.payload());
        });
        IntStream.range(0, 5).forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(cluster.getStatus().getShardsList())
                .hasSize(4 * 10)
                .flatExtracting(ClusterStatus.Shard::getReplicasList)
                .allMatch(replica -> replica.getState().equals("serving"));
    }

    @Test
    void declaresNoNodeDeadAfterAPauseOfTheWholeControllerGroup() {
        FakeCluster cluster = FakeCluster.startCluster(6, SETTINGS);
        List<ShardDescriptor> shards = cluster.model.listShards();
        List<SimulatedNode> seeds = cluster.nodes.values().stream().limit(3).toList();
        seeds.forEach(SimulatedNode::pause);
        cluster.simulation.runFor(Duration.ofMinutes(2));
        seeds.forEach(SimulatedNode::resume);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.model.listShards()).isEqualTo(shards);
    }

    @Test
    void replacesTheEmbeddingOwnerWithinSecondsEvenIfItLedTheController() {
        FakeCluster cluster = FakeCluster.startCluster(4, SETTINGS);
        SimulatedNode leader = cluster.getLeader();
        BooleanSupplier ownsShard = () -> cluster.model.listShards().stream()
                .anyMatch(shard -> Transitions.getOwnerAddress(shard).equals(leader.getAddress()));
        assertThat(ownsShard.getAsBoolean()).isTrue();
        leader.crash();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(ownsShard.getAsBoolean()).isFalse();
    }

    @Test
    void survivesTheLossOfEverySeedInTurn() {
        FakeCluster cluster = FakeCluster.startCluster(6, SETTINGS);
        ApiKey key = ApiKey.newBuilder().setKeyId("k1").build();
        cluster.callController(ControlMethods.PUT_API_KEY, key);
        for (int index = 0; index < 3; index++) {
            cluster.nodes.get(FakeCluster.getAddress(index)).crash();
            cluster.simulation.runFor(Duration.ofSeconds(40));
        }
        assertThat(cluster.lastResponses.get(FakeCluster.getAddress(5)).getControllerAddressesList())
                .containsExactlyInAnyOrder(
                        FakeCluster.getAddress(3), FakeCluster.getAddress(4), FakeCluster.getAddress(5));
        assertThat(cluster.callController(ControlMethods.LIST_API_KEYS, Empty.getDefaultInstance())
                        .getApiKeysList())
                .containsExactly(key);
    }

    @Test
    void rebuildsItsDirectoryInsteadOfPlacingAgainAfterLosingEveryDisk() {
        FakeCluster cluster = FakeCluster.startCluster(6, SETTINGS);
        List<ShardDescriptor> shards = cluster.model.listShards();
        // The operator deletes the history files, and lets the seeds found the controller again.
        cluster.histories.clear();
        restartWithEmptyDisks(cluster, 6);
        assertThat(cluster.model.listShards())
                .extracting(ShardDescriptor::getReplicasList)
                .isEqualTo(shards.stream().map(ShardDescriptor::getReplicasList).toList());
        assertThat(cluster.callController(ControlMethods.LOCATE_PARTITION, LocatePartitionRequest.getDefaultInstance())
                        .getPartitionId())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seedsWithEmptyDisksJoinTheOtherVotersInsteadOfFoundingAgain(boolean seedHistoryLost) {
        FakeCluster cluster = FakeCluster.startCluster(6, SETTINGS);
        ApiKey key = ApiKey.newBuilder().setKeyId("key").build();
        cluster.callController(ControlMethods.PUT_API_KEY, key);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        if (seedHistoryLost) {
            IntStream.range(0, 3)
                    .forEach(index -> cluster.histories.put(FakeCluster.getAddress(index), SeedHistory.NONE));
        }
        restartWithEmptyDisks(cluster, 3);
        assertThat(cluster.callController(ControlMethods.LIST_API_KEYS, Empty.getDefaultInstance())
                        .getApiKeysList())
                .containsExactly(key);
    }

    private static void restartWithEmptyDisks(FakeCluster cluster, int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            cluster.nodes.get(FakeCluster.getAddress(index)).crash();
            cluster.simulation.replaceDisk(FakeCluster.getAddress(index), new SimulatedDisk());
        }
        IntStream.range(0, nodeCount).forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void refusesADuplicateNameUntilItsHolderIsLost() {
        FakeCluster cluster = FakeCluster.startCluster(5, SETTINGS);
        HeartbeatRequest heartbeat = HeartbeatRequest.newBuilder()
                .setNode(NodeDescriptor.newBuilder().setName("node3").setAddress("other:7400"))
                .build();
        assertThatThrownBy(() -> cluster.callController(ControlMethods.HEARTBEAT, heartbeat))
                .hasMessageContaining("node name \"node3\" is in use by the node at node3:7400");
        cluster.nodes.get(FakeCluster.getAddress(3)).crash();
        cluster.simulation.runFor(Duration.ofSeconds(15));
        cluster.callController(ControlMethods.HEARTBEAT, heartbeat);
        assertThat(cluster.getStatus().getNodesList())
                .extracting(node -> node.getNode().getName())
                .contains("node3", "node3@node3:7400");
    }

    @Test
    void sendsOnlyChangedDirectoryEntriesAndKeepsAKeyRevoked() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder()
                .setNode(NodeDescriptor.newBuilder()
                        .setName("gateway")
                        .setAddress("gateway:7400")
                        .addRoles(Role.GATEWAY));
        ClusterDirectory full = cluster.callController(ControlMethods.HEARTBEAT, heartbeat.build())
                .getDirectory();
        assertThat(full.getPartitionsCount()).isEqualTo(6);
        heartbeat.setDirectoryVersion(full.getVersion());
        assertThat(cluster.callController(ControlMethods.HEARTBEAT, heartbeat.build())
                        .hasDirectory())
                .isFalse();

        ApiKey revoked = ApiKey.newBuilder().setKeyId("k1").setRevoked(true).build();
        cluster.callController(ControlMethods.PUT_API_KEY, revoked);
        cluster.callController(
                ControlMethods.PUT_API_KEY,
                revoked.toBuilder().setRevoked(false).build());
        cluster.waitForOperation(cluster.startOperation(createLogSplit("acme")));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        ClusterDirectory changes = cluster.callController(ControlMethods.HEARTBEAT, heartbeat.build())
                .getDirectory();
        assertThat(changes.getIncremental()).isTrue();
        assertThat(changes.getPartitionsCount()).isEqualTo(2);
        assertThat(changes.getApiKeysList()).containsExactly(revoked);
    }

    /** After a lossy recovery, the controller reaches versions that a paused gateway has from the lost entries. */
    @Test
    void sendsTheWholeDirectoryToANodeWhoseVersionItDidNotSend() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        long version = fetchDirectory(cluster, "new", 0).getVersion();

        assertThat(fetchDirectory(cluster, "lower", version - 1).getPartitionsList())
                .hasSize(6);
        assertThat(fetchDirectory(cluster, "equal", version).getPartitionsList())
                .hasSize(6);
    }

    private static ClusterDirectory fetchDirectory(FakeCluster cluster, String nodeName, long knownVersion) {
        HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder().setDirectoryVersion(knownVersion);
        heartbeat.getNodeBuilder().setName(nodeName).setAddress(nodeName + ":7400");
        return cluster.callController(ControlMethods.HEARTBEAT, heartbeat.build())
                .getDirectory();
    }

    @Test
    void splitsALogPartitionOnceForARepeatedRequestAndFailsWhenNothingIsLeft() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        StartOperationRequest request =
                createLogSplit("acme").setOperationId("same").build();
        cluster.callController(ControlMethods.START_OPERATION, request);
        cluster.waitForOperation("same");
        assertThat(cluster.callController(ControlMethods.START_OPERATION, request)
                        .getState())
                .isEqualTo(OperationStatus.State.SUCCEEDED);
        assertThat(cluster.model.partitions).hasSize(7);
        cluster.waitForOperation(cluster.startOperation(createLogSplit("acme")));
        assertThat(cluster.waitForOperation(cluster.startOperation(createLogSplit("acme")))
                        .getDetail())
                .contains("already has a log partition of its own");
        assertThat(cluster.model.partitions).hasSize(8);
    }

    @Test
    void drainsANodeByItsHost() {
        FakeCluster cluster = FakeCluster.startCluster(4, SETTINGS);
        cluster.startNode("c.example.com:7400", "c.example.com:7400", List.of(Role.GATEWAY));
        cluster.waitUntil("the node has joined", () -> cluster.getStatus().getNodesCount() == 5);

        OperationStatus drain = cluster.waitForOperation(cluster.startOperation(createDrain("c.example.com")));

        assertThat(drain.getDetail()).isEqualTo("node c.example.com:7400 holds no replica and can be stopped");
    }

    @Test
    void refusesADrainThatLeavesTooFewNodesAndForgetsADrainedNode() {
        FakeCluster cluster = FakeCluster.startCluster(4, SETTINGS);
        String operationId = cluster.startOperation(createDrain("node0"));
        assertThatThrownBy(() -> cluster.startOperation(createDrain("node1"))).hasMessageContaining("add a node first");
        assertThatThrownBy(() -> cluster.startOperation(createDrain("absent")))
                .hasMessageContaining("no node is named");
        assertThat(cluster.waitForOperation(operationId).getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getStatus().getNodesList())
                .extracting(node -> node.getNode().getName())
                .containsExactly("node1", "node2", "node3");
        assertThat(cluster.lastResponses.get(FakeCluster.getAddress(0)).getAssignmentsList())
                .isEmpty();
    }

    @Test
    void explainsADrainThatLostItsDestinationAndFinishesItWhenANodeJoins() {
        FakeCluster cluster = FakeCluster.startCluster(4, SETTINGS);
        cluster.nodes.get(FakeCluster.getAddress(3)).crash();
        String operationId = cluster.startOperation(createDrain("node2"));
        cluster.waitUntil(
                "the drain is blocked",
                () -> cluster.getOperation(operationId).getDetail().contains("add a node first"));
        cluster.startNode(4);
        assertThat(cluster.waitForOperation(operationId).getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
    }

    @Test
    void explainsADrainThatWaitsForDiskSpace() {
        FakeCluster cluster = FakeCluster.startCluster(4, SETTINGS);
        for (int index = 0; index < 3; index++) {
            String address = FakeCluster.getAddress(index);
            cluster.nodes.get(address).getDisk().writeRecord("ballast", new byte[32 << 20]);
            SimulatedDisk disk = cluster.simulation.getDisk(address);
            disk.setTotalBytes(disk.getUsedBytes() + (3 << 20));
        }
        cluster.simulation.runFor(Duration.ofSeconds(15));
        String operationId = cluster.startOperation(createDrain("node3"));
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getOperation(operationId).getDetail()).contains("placement.min_free_disk", "node0");
    }

    @Test
    void splitsToSpreadShardsOnlyOnceNodesStopJoining() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        cluster.model
                .listShards()
                .forEach(shard -> cluster.model.chunkCountsByShardId.put(shard.getShardId(), 100_000L));
        for (int index = 3; index < 6; index++) {
            cluster.startNode(index);
            cluster.simulation.runFor(Duration.ofSeconds(25));
        }
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.model.countReplicas(Role.TEXT).values()).hasSize(6).containsOnly(2L);
        cluster.startNode(6);
        cluster.simulation.runFor(Duration.ofSeconds(90));
        assertThat(cluster.model.countReplicas(Role.TEXT).values()).hasSize(7).containsOnly(2L);
    }

    @Test
    void cutsOverOnlyWhenTheNewReplicasThemselvesConfirm() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        cluster.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof StoreReplicaStatus status
                                ? status.toBuilder()
                                        .setState(StoreReplicaStatus.State.COPYING)
                                        .build()
                                : message.payload()));
        String operationId = cluster.startOperation(createLogSplit("acme"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.model.listShards()).hasSize(3 * 6);
        cluster.simulation.getNetwork().removeInterceptor();
        cluster.waitForOperation(operationId);
        assertThat(cluster.model.listShards()).hasSize(3 * 7);
    }

    @Test
    void leavesAPauseOfTheProcessOutOfTheLivenessClock() {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode("node:7400", SETTINGS);
        LeaderContext context = new LeaderContext(node, node.getTimer(), null, null, null);
        node.getTimer().scheduleRepeatedly(Duration.ofMillis(250), context::getNowMillis);
        simulation.runFor(Duration.ofSeconds(10));
        node.pause();
        simulation.runFor(Duration.ofSeconds(40));
        node.resume();
        assertThat(context.getNowMillis()).isBetween(10_000L, 10_500L);
    }

    /** Each of 256 keys is one document, and each replica reports one orphan for every document that it compares. */
    @Test
    void comparesEveryKeyOnceOnEveryReplicaAcrossSplitsAndTheLossOfTheLeader() {
        FakeCluster cluster = FakeCluster.startCluster(5, SETTINGS);
        cluster.verifier = (address, request) -> {
            if (cluster.simulation.getRandom().nextInt(4) == 0) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "catching up");
            }
            List<ByteString> keys = IntStream.range(0, 256)
                    .mapToObj(value -> ByteString.copyFrom(new byte[] {(byte) value, 1}))
                    .filter(key -> KeyRanges.containsKey(request.getRange(), key))
                    .toList();
            int count = Math.min(keys.size(), 1 + Math.floorMod(address.hashCode(), 3));
            VerifyReplicaResponse.Builder response = VerifyReplicaResponse.newBuilder();
            response.getCountsBuilder().setCheckedDocumentCount(count).setOrphanedCount(count);
            return count < keys.size() ? response.setNextKey(keys.get(count)).build() : response.build();
        };
        String operationId = cluster.startOperation(createVerification());
        cluster.startOperation(createLogSplit("acme"));
        cluster.simulation.runFor(Duration.ofMillis(1600));
        assertThat(cluster.getOperation(operationId).getProgress()).isStrictlyBetween(0f, 1f);
        cluster.getLeader().crash();
        OperationStatus status = cluster.waitForOperation(operationId);
        assertThat(status.getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
        assertThat(status.getVerification().getCheckedDocumentCount()).isEqualTo(256);
        assertThat(status.getVerification().getOrphanedCount()).isEqualTo(256 * 3 * 2);
    }

    @Test
    void failsAVerificationAndDelaysACompactionThatCannotReachAReplica() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS.with(ControlSettings.REPAIR_DELAY, "1h"));
        cluster.nodes.get(FakeCluster.getAddress(1)).crash();
        OperationStatus verification = cluster.waitForOperation(cluster.startOperation(createVerification()));
        assertThat(verification.getState()).isEqualTo(OperationStatus.State.FAILED);
        assertThat(verification.getDetail()).contains("node node1 is down");
        String compactionId = cluster.startOperation(StartOperationRequest.newBuilder()
                .setCompaction(StartOperationRequest.Compaction.getDefaultInstance()));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getOperation(compactionId).getState()).isEqualTo(OperationStatus.State.RUNNING);
        assertThat(cluster.getOperation(compactionId).getDetail()).contains("node node1 is down");
        cluster.startNode(1);
        assertThat(cluster.waitForOperation(compactionId).getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
    }

    @Test
    void failsACompactionWhileALostNodeHoldsReplicas() {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        cluster.nodes.get(FakeCluster.getAddress(1)).crash();
        OperationStatus compaction = cluster.waitForOperation(cluster.startOperation(StartOperationRequest.newBuilder()
                .setCompaction(StartOperationRequest.Compaction.getDefaultInstance())));
        assertThat(compaction.getState()).isEqualTo(OperationStatus.State.FAILED);
        assertThat(compaction.getDetail()).contains("node node1 is down");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsTheHistoryAndCopiesItToAReplicaWithAnEmptyDisk(boolean seedHistoryLost) {
        FakeCluster cluster = FakeCluster.startCluster(3, SETTINGS);
        List<String> operationIds = new ArrayList<>();
        for (int count = 1; count <= ControllerState.MAX_FINISHED_OPERATIONS + 100; count++) {
            operationIds.add(cluster.startOperation(createVerification()));
            if (count % 100 == 0) {
                cluster.waitForOperation(operationIds.getLast());
            }
        }
        for (int index = 0; index < 3; index++) {
            cluster.nodes.get(FakeCluster.getAddress(index)).crash();
            cluster.simulation.replaceDisk(FakeCluster.getAddress(index), new SimulatedDisk());
            if (seedHistoryLost) {
                cluster.histories.put(FakeCluster.getAddress(index), SeedHistory.NONE);
            }
            cluster.startNode(index);
            cluster.simulation.runFor(Duration.ofSeconds(10));
        }
        assertThatThrownBy(() -> cluster.getOperation(operationIds.get(99)))
                .hasMessageContaining("finished too long ago");
        assertThat(cluster.getOperation(operationIds.get(100)).getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
    }

    private static StartOperationRequest.Builder createLogSplit(String workspaceId) {
        return StartOperationRequest.newBuilder()
                .setSplit(StartOperationRequest.Split.newBuilder()
                        .setStore(Role.LOG)
                        .setWorkspaceKey(Keys.createWorkspaceKey(workspaceId)));
    }

    private static StartOperationRequest.Builder createDrain(String nodeName) {
        return StartOperationRequest.newBuilder()
                .setDrain(StartOperationRequest.Drain.newBuilder().setNodeName(nodeName));
    }

    private static StartOperationRequest.Builder createVerification() {
        return StartOperationRequest.newBuilder()
                .setVerification(StartOperationRequest.Verification.getDefaultInstance());
    }
}
