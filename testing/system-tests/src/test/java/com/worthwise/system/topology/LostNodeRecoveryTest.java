package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.consensus.message.TrustDisksResponse;
import com.worthwise.consensus.message.WaitingReplica;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.CheckedTraffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of {@code worthwise recover} in a whole simulated cluster, under checked traffic. */
@Execution(ExecutionMode.CONCURRENT)
class LostNodeRecoveryTest {
    private static final long SKIPPED_VERSION_COUNT = 1L << 36;

    private LoadedCluster loaded;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"node-2", "node-3"})
    void continuesFromTheBestLogWhicheverNodeIsCalled(String calledName) {
        leaveLatestWritesInTheWalOfNode2();

        RecoverLostNodeResponse response = recoverLostNode(calledName, "node-1", false);

        assertThat(response.getRecoveredGroupIdsList()).containsExactly(0L, 1L, 2L);
        ClusterStatus status = waitUntilHealthyWithout("node-1");
        loaded.checkPromises();
        assertThat(listLogReplicas(status))
                .hasSize(4)
                .allMatch(replica -> replica.appliedVersion() > SKIPPED_VERSION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusHasAProblemUntilTheLostLogNodeIsReplaced(boolean losesMajority) {
        leaveLatestWritesInTheWalOfNode2();
        if (losesMajority) {
            cluster.destroyNode("node-3");
            recoverLostNode("node-2", "node-3", true);
        }
        recoverLostNode("node-2", "node-1", losesMajority);

        loaded.waitForStatus(
                "the problem",
                status -> status.problems().stream()
                        .anyMatch(problem ->
                                problem.detail().contains("only " + (losesMajority ? 1 : 2) + " of 3 log nodes")));

        loaded.joinNode("all");
        if (losesMajority) {
            loaded.joinNode("all");
        }
        loaded.waitForStatus("a status without a problem", ClusterStatus::isHealthy);
    }

    @Test
    void forcesOneGroupAtTheBestLogAndShowsUnappliedEntries() {
        leaveLatestWritesInTheWalOfNode2();

        forceGroup("node-3", 0);
        cluster.waitFor(Duration.ofSeconds(8));
        for (ClusterStatus.Shard shard : loaded.listShards("log", "")) {
            assertThat(findReplica(shard, "node-2").logIndex())
                    .isGreaterThan(findReplica(shard, "node-3").logIndex());
            forceGroup("node-3", Long.parseLong(shard.shardId()));
        }

        recoverLostNode("node-3", "node-1", false);
        waitUntilHealthyWithout("node-1");
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 7})
    void restoresServiceAfterAPowerLossFromWhichOneMachineNeverReturns(int nodeCount) {
        startTraffic(nodeCount);
        cluster.destroyNode("node-1");
        List<String> names = cluster.listNodes("log");
        names.forEach(cluster::killNode);
        names.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(5));

        RecoverLostNodeResponse response = recoverLostNode(names.getLast(), "node-1", false);

        assertThat(response.getRecoveredGroupIdsList()).isNotEmpty();
        assertThat(response.getLossyGroupIdsList()).isEmpty();
        waitUntilHealthyWithout("node-1");
        loaded.checkPromises();
    }

    @Test
    void needsConsentIfOnlyOneMemberHasItsState() {
        startTraffic(3);
        loaded.load.stopTraffic();
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.destroyNode("node-1");
        cluster.killNode("node-2");
        cluster.emptyDisk("node-2");
        cluster.startNode("node-2");
        cluster.waitFor(Duration.ofSeconds(3));

        assertThat(recoverLostNode("node-2", "node-1", false).getRefusedGroupIdsList())
                .containsExactly(0L, 1L, 2L);
        assertThat(loaded.operator.findStatus("")).isEmpty();
        assertThat(recoverLostNode("node-2", "node-1", true).getLossyGroupIdsList())
                .containsExactly(0L, 1L, 2L);
        waitUntilHealthyWithout("node-1");
        loaded.checkPromises();
    }

    @Test
    void needsConsentIfAMemberHasLostItsWalAndManifest() {
        startTraffic(3);
        loaded.operator.waitForOperation(
                loaded.operator.startOperation("compactions", Map.of()), Duration.ofMinutes(2));
        cluster.killNode("node-3");
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.destroyNode("node-1");
        cluster.killNode("node-2");
        SimulatedNode process =
                cluster.getSimulation().startNode(SimulatedCluster.getAddress("node-2"), Settings.DEFAULTS);
        List.of("raft/wal", "raft/wal-manifest").forEach(process.getDisk()::deletePath);
        process.kill();
        List.of("node-2", "node-3").forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(8));

        assertThat(trustDisks("node-3").getWaitingReplicasList()).isNotEmpty();
        assertThat(recoverLostNode("node-3", "node-1", false).getRefusedGroupIdsList())
                .containsExactly(0L, 1L, 2L);
    }

    @Test
    void trustInDisksReportsRunningGroupsWithoutAMajority() {
        startTraffic(3);
        List.of("node-1", "node-2").forEach(cluster::killNode);
        cluster.waitFor(Duration.ofSeconds(10));

        assertThat(trustDisks("node-3").getWaitingReplicasList())
                .extracting(WaitingReplica::getGroupId)
                .containsExactly(0L, 1L, 2L);
    }

    @Test
    void verifiesTheLastNodeAndNamesTheRemovedOnes() {
        startTraffic(3);
        loaded.load.stopTraffic();
        cluster.waitFor(Duration.ofSeconds(5));
        List<String> lostNames = List.of("node-1", "node-2");
        lostNames.forEach(cluster::destroyNode);
        lostNames.forEach(name -> recoverLostNode("node-3", name, true));

        Operation verification = loaded.operator.waitForOperation(
                loaded.operator.startOperation("verifications", Map.of()), Duration.ofMinutes(2));

        assertThat(verification.isSucceeded()).isTrue();
        assertThat(verification.detail())
                .startsWith("every store replica agrees with the log")
                .contains("The replicas of removed nodes were not compared");
    }

    @Test
    void drainInALostZoneNamesTheOtherNodesToDrain() {
        loaded = new LoadedCluster(
                1, "all=6", Map.of("log.initial_partition_count", "3"), new CheckedTraffic.Shape(10, 5, 3, 0), 3);
        cluster = loaded.cluster;
        List<String> lostNames = cluster.listNodes("log").stream()
                .filter(name -> cluster.getFailureDomain(name).equals("zone-0"))
                .toList();
        lostNames.forEach(cluster::destroyNode);
        cluster.waitFor(Duration.ofSeconds(10));

        String firstId = loaded.startDrain(lostNames.getFirst());
        cluster.waitFor(Duration.ofSeconds(20));

        assertThat(loaded.operator.findStatus("").orElseThrow().operations())
                .anyMatch(
                        operation -> String.valueOf(operation.detail()).endsWith("also drain " + lostNames.getLast()));
        loaded.waitForSuccess(loaded.startDrain(lostNames.getLast()));
        loaded.waitForSuccess(firstId);
    }

    private TrustDisksResponse trustDisks(String calledName) {
        return cluster.callNode(calledName, ConsensusMethods.TRUST_DISKS, Empty.getDefaultInstance());
    }

    @Test
    void recoversFromTwoLostMachinesWithOneCommandForEach() {
        startTraffic(5);
        loaded.load.stopTraffic();
        cluster.waitFor(Duration.ofSeconds(5));
        List<String> lostNames = loaded.listShards("log", "").getFirst().replicas().stream()
                .map(ClusterStatus.Replica::node)
                .limit(2)
                .toList();
        lostNames.forEach(cluster::destroyNode);
        List<String> names = cluster.listNodes("log");
        names.forEach(cluster::killNode);
        names.forEach(cluster::startNode);

        assertThat(recoverLostNode(names.getFirst(), lostNames.getFirst(), false)
                        .getRefusedGroupIdsList())
                .contains(1L)
                .doesNotContain(0L);
        lostNames.forEach(
                name -> assertThat(recoverLostNode(names.getFirst(), name, true).getPendingGroupIdsList())
                        .isEmpty());
        assertThat(loaded.waitUntilSettled().nodes()).hasSize(3);
        loaded.checkPromises();
    }

    @Test
    void reusesNoNodeEpochThatTheControllerHasLost() {
        startTraffic(3);
        cluster.getSimulation().getNetwork().isolateMachine(SimulatedCluster.getAddress("node-3"));
        cluster.waitFor(Duration.ofSeconds(3));
        String leaderName = loaded.operator.waitForValue(
                "the controller leader",
                Duration.ofMinutes(1),
                () -> Optional.ofNullable(loaded.operator
                        .sendRequest("GET", "/v1/admin/cluster", null)
                        .parseTree()
                        .path("controller_leader")
                        .textValue()));
        RegisterNodeRequest.Builder request = RegisterNodeRequest.newBuilder().setAddress("node-4:1");
        long lostEpoch = cluster.callNode(
                        leaderName,
                        ControlMethods.REGISTER_NODE,
                        request.setRegistrationId(1).build())
                .getNodeEpoch();
        cluster.destroyNode("node-1");
        cluster.destroyNode("node-2");
        cluster.healPartitions();
        recoverLostNode("node-3", "node-1", true);

        assertThat(cluster.callNode(
                                "node-3",
                                ControlMethods.REGISTER_NODE,
                                request.setRegistrationId(2).build())
                        .getPreviousNodeEpoch())
                .isGreaterThan(lostEpoch);
    }

    @Test
    void refusesARunningNodeAndAnUnknownName() {
        startTraffic(3);

        assertThatThrownBy(() -> recoverLostNode("node-2", "node-1", true)).hasMessageContaining("is running");
        assertThatThrownBy(() -> recoverLostNode("node-2", "node-9", true)).hasMessageContaining("\"node-9\"");
        loaded.checkPromises();
    }

    @Test
    void letsALostNodeRejoinOnlyWithAnEmptyDisk() {
        leaveLatestWritesInTheWalOfNode2();
        recoverLostNode("node-2", "node-1", false);
        cluster.getSimulation().allowHalts(cause -> cause.getMessage().contains("declared lost"));

        cluster.startNode("node-1");
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(cluster.findProcess("node-1")).isNull();

        cluster.emptyDisk("node-1");
        cluster.startNode("node-1");
        assertThat(loaded.waitUntilSettled().nodes()).hasSize(3);
        loaded.checkPromises();
    }

    @Test
    void seedThatHasRejoinedRestartsWithAnEmptyDiskBesideALostNode() {
        startTraffic(3);
        cluster.killNode("node-2");
        cluster.waitFor(Duration.ofSeconds(5));
        recoverLostNode("node-1", "node-2", false);
        cluster.emptyDisk("node-2");
        cluster.startNode("node-2");
        loaded.waitUntilSettled();
        cluster.waitFor(Duration.ofSeconds(15));
        cluster.killNode("node-3");
        cluster.waitFor(Duration.ofSeconds(10));

        cluster.killNode("node-2");
        cluster.emptyDisk("node-2");
        // A leader that has not stepped down yet would assign the replica.
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.startNode("node-2");
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(loaded.operator
                        .sendRequest("PUT", SplitCluster.getPagePath("w0"), Map.of("text", "text"))
                        .status())
                .isEqualTo(200);
        cluster.startNode("node-3");
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    @Test
    void lostNodesWithAControllerOfTheirOwnStopServingWhenTheNetworkHeals() {
        loaded = new LoadedCluster(1, "all=4", Map.of());
        cluster = loaded.cluster;
        loaded.waitUntilSettled();
        List<String> lostNames = List.of("node-2", "node-3", "node-4");
        for (String name : lostNames) {
            cluster.blockLink("node-1", name);
            cluster.blockLink(name, "node-1");
        }
        cluster.waitFor(Duration.ofSeconds(40));
        lostNames.forEach(name -> recoverLostNode("node-1", name, true));
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(5));

        assertThat(lostNames)
                .noneMatch(
                        name -> cluster.getNode(name).describeTimelineConflict().isEmpty());
        assertThat(cluster.getNode("node-1").isReadyForRequests()).isTrue();
        lostNames.forEach(cluster::killNode);
        lostNames.forEach(cluster::emptyDisk);
        lostNames.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));
        assertThat(loaded.operator.waitUntilHealthy().nodes()).hasSize(4);
    }

    private void startTraffic(int nodeCount) {
        loaded = new LoadedCluster(1, "all=" + nodeCount, Map.of("repair.delay", "10m"));
        cluster = loaded.cluster;
        loaded.load.startTraffic();
        cluster.waitFor(Duration.ofSeconds(3));
    }

    private void leaveLatestWritesInTheWalOfNode2() {
        startTraffic(3);
        cluster.getSimulation().getNetwork().isolateMachine(SimulatedCluster.getAddress("node-3"));
        cluster.waitFor(Duration.ofSeconds(10));
        cluster.destroyNode("node-1");
        cluster.killNode("node-2");
        cluster.startNode("node-2");
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(3));
    }

    private RecoverLostNodeResponse recoverLostNode(String calledName, String lostName, boolean dataLossAccepted) {
        return cluster.callNode(
                calledName,
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(lostName)
                        .setAcceptDataLoss(dataLossAccepted)
                        .build());
    }

    private void forceGroup(String calledName, long groupId) {
        cluster.callNode(
                calledName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
    }

    private ClusterStatus waitUntilHealthyWithout(String name) {
        ClusterStatus status = loaded.operator.waitUntilHealthy();
        assertThat(status.nodes()).noneMatch(node -> node.name().equals(name));
        return status;
    }

    private static Stream<ClusterStatus.Replica> listLogReplicas(ClusterStatus status) {
        return status.shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .flatMap(shard -> shard.replicas().stream());
    }

    private static ClusterStatus.Replica findReplica(ClusterStatus.Shard shard, String name) {
        return shard.replicas().stream()
                .filter(replica -> replica.node().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
