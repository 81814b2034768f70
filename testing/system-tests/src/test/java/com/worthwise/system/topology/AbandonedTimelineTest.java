package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.vector.embedding.PullServer;
import com.worthwise.vector.message.PullVectorsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A history that was given up, by an operator or by a recovery before the upgrade, does not affect the one that continues. */
@Execution(ExecutionMode.CONCURRENT)
class AbandonedTimelineTest {
    private SplitCluster split;
    private SimulatedCluster cluster;
    private long restoredPartitionId;

    /** A vector replica probes its peers between its node's move and its own retirement. This sends such probes. */
    @Test
    void ownerOfTheAbandonedTimelineFencesNoVectorReplica() {
        startCluster(3, "10m");
        Map<Long, String> addressesByReplicaId = new TreeMap<>();
        PullVectorsRequest.Builder probe =
                PullVectorsRequest.newBuilder().setOwnerEpoch(PartitionEpochs.FORCED_RECOVERY_INCREMENT + 1);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof PullVectorsRequest pull) {
                probe.setModelIdentity(pull.getModelIdentity());
            } else if (message.payload() instanceof HeartbeatRequest heartbeat
                    && message.sender().startsWith("vector")) {
                heartbeat
                        .getStoreReplicasList()
                        .forEach(status -> addressesByReplicaId.put(status.getReplicaId(), message.sender()));
            }
            deliver.accept(message.payload());
        });
        cluster.listNodes("vector").forEach(cluster::killNode);
        startNodes(cluster.listNodes("vector"));
        cluster.getSimulation().getNetwork().removeInterceptor();
        assertThat(addressesByReplicaId).isNotEmpty();
        assertThat(probe.getModelIdentity()).isNotEmpty();

        SimulatedNode sender = cluster.getSimulation().startNode("prober:1", Settings.DEFAULTS);
        addressesByReplicaId.forEach((replicaId, address) -> sender.getTransport()
                .send(
                        address,
                        PullServer.PULL_VECTORS,
                        probe.setReplicaId(replicaId).build()));
        cluster.waitFor(Duration.ofSeconds(1));
        split.writePages(1);

        assertPagesSearchable();
    }

    @Test
    void laterRecoveryReusesNoAbandonedVersionAfterEveryNodeHasRestarted() {
        startCluster(3, "10m");
        recoverAtLeader();
        long abandonedVersion = split.writePage("w0");
        abandonRecovery();
        assertThat(split.writePage("w0")).isLessThan(abandonedVersion);
        cluster.waitFor(Duration.ofMinutes(3));
        split.compactWithoutQuarantinedReplicas();

        List<String> names = split.listOtherNodes();
        names.forEach(cluster::killNode);
        String lostName = split.followerNames.getLast();
        startNodes(names.stream().filter(name -> !name.equals(lostName)).toList());
        split.recoverWithDataLoss(split.followerNames.getFirst(), lostName);

        assertThat(split.writePage("w0")).isGreaterThan(abandonedVersion);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void secondClusterOfARecoveryBeforeTheUpgradeStaysOutUntilItIsAdopted(int declaredCount) {
        List<String> lostNames = forkBeforeUpgrade(declaredCount);

        assertThat(lostNames)
                .allSatisfy(name -> assertThat(cluster.getNode(name).describeTimelineConflict())
                        .contains("--adopt-node"));
        assertThat(cluster.getNode(split.leaderName).isReadyForRequests()).isTrue();
        split.writePages(1);

        lostNames.forEach(name -> split.adoptNode(split.leaderName, name, false));
        split.assertPagesReadable();
        assertPagesSearchable();
    }

    @Test
    void secondClusterOfARecoveryBeforeTheUpgradeContinuesOnlyWithEmptiedStores() {
        List<String> lostNames = forkBeforeUpgrade(3);
        cluster.killNode(split.leaderName);
        cluster.waitFor(Duration.ofSeconds(3));

        split.recoverWithDataLoss(lostNames.getFirst(), split.leaderName);

        assertThatThrownBy(() -> split.adoptNode(lostNames.getFirst(), "text-1", true))
                .hasMessageContaining("empty data directory");
        List<String> emptiedNames = split.listOtherNodes().stream()
                .filter(name -> !lostNames.contains(name))
                .toList();
        emptiedNames.forEach(cluster::killNode);
        emptiedNames.forEach(cluster::emptyDisk);
        startNodes(emptiedNames);
        split.assertPagesReadable();
        assertPagesSearchable();
    }

    @Test
    void twoRecoveriesBeforeTheUpgradeDoNotBothServe() {
        startCluster(3, "5s");
        String secondName = split.followerNames.getFirst();
        String destroyedName = split.followerNames.getLast();
        isolateLeader();
        cluster.destroyNode(destroyedName);
        cluster.waitFor(Duration.ofSeconds(5));
        split.followerNames.forEach(name -> split.recoverWithDataLoss(split.leaderName, name));
        List.of(split.leaderName, destroyedName).forEach(name -> split.recoverWithDataLoss(secondName, name));

        restartWithoutTimelines();

        assertThat(List.of(split.leaderName, secondName))
                .filteredOn(
                        name -> cluster.getNode(name).describeTimelineConflict().isEmpty())
                .hasSize(1);
    }

    @Test
    void heartbeatFromBeforeTheAdoptionAddsNoAbandonedPartition() {
        startCluster(3, "5s");
        recoverAtLeader();
        startNodes(split.followerNames);
        List<HeartbeatRequest> heartbeats = new ArrayList<>();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof HeartbeatRequest heartbeat
                    && heartbeat.getNode().getName().equals(split.leaderName)) {
                heartbeats.add(heartbeat);
                deliver.accept(heartbeats.getFirst());
            } else {
                deliver.accept(message.payload());
            }
        });
        cluster.waitFor(Duration.ofSeconds(1));
        assertThat(heartbeats.getFirst().getPartitionReplicasList()).isNotEmpty();

        split.adoptNode(split.followerNames.getFirst(), split.leaderName, true);
        cluster.waitFor(Duration.ofSeconds(10));
        cluster.getSimulation().getNetwork().removeInterceptor();

        cluster.listNodes("gateway").forEach(name -> split.adoptNode(split.followerNames.getFirst(), name, true));
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(split.getPartition("w0").shardId()).isEqualTo("1");
    }

    /** The adopted node is isolated for 1 s, and then quarantines its replicas and stores the timeline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void adoptionIsRepeatedAfterACrash(boolean quarantineStarted) {
        startCluster(3, "5s");
        recoverAtLeader();
        startNodes(split.followerNames);
        String adoptedName = split.followerNames.getFirst();
        SimulatedNode sender = cluster.getSimulation().startNode("sender:1", Settings.DEFAULTS);
        sender.getTransport()
                .send(
                        SimulatedCluster.getAddress(split.leaderName),
                        TimelineMethods.ADOPT_NODE,
                        AdoptNodeRequest.newBuilder().setNode(adoptedName).build());
        cluster.waitFor(Duration.ofMillis(500));
        for (int step = 0; quarantineStarted && step < 50_000 && !hasQuarantinedReplica(adoptedName); step++) {
            cluster.waitFor(Duration.ofMillis(1));
        }
        assertThat(hasQuarantinedReplica(adoptedName)).isEqualTo(quarantineStarted);
        cluster.killNode(adoptedName);
        startNodes(List.of(adoptedName));

        split.followerNames.forEach(name -> split.adoptNode(split.leaderName, name, false));

        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(split.operator.waitUntilHealthy().nodes())
                .filteredOn(node -> split.followerNames.contains(node.name()))
                .map(node -> node.quarantinedReplicas().size())
                .containsExactly(2, 2);
        split.assertPagesReadable();
    }

    @Test
    void restoredReplicaOfAReplacedPartitionTakesNoKeyAndIsKept() {
        startCluster(3, "5s");
        recoverAtLeader();
        startNodes(split.followerNames);
        split.followerNames.forEach(name -> split.adoptNode(split.leaderName, name, false));
        cluster.waitFor(Duration.ofSeconds(20));

        split.followerNames.forEach(this::restorePartitionReplica);

        assertRestoredReplicaHasNoEffect(split.followerNames.getFirst());
    }

    @Test
    void replicaOfAnAbandonedRecoveryIsKeptButNotRestored() {
        startCluster(3, "5s");
        Map<String, String> oldTextsByWorkspace = Map.copyOf(split.textsByWorkspace);
        recoverAtLeader();
        startNodes(split.followerNames);
        split.adoptNode(split.followerNames.getFirst(), split.leaderName, true);
        split.listOtherNodes().stream()
                .filter(name -> !split.followerNames.contains(name))
                .forEach(name -> split.adoptNode(split.followerNames.getFirst(), name, true));
        split.textsByWorkspace.putAll(oldTextsByWorkspace);
        split.assertPagesReadable();
        split.writePages(1);

        assertThatThrownBy(() -> restorePartitionReplica(split.leaderName)).hasMessageContaining("could displace");

        assertRestoredReplicaHasNoEffect(split.leaderName);
    }

    private void restorePartitionReplica(String name) {
        QuarantinedReplica replica = cluster.callNode(
                        name, ConsensusMethods.MANAGE_QUARANTINE, QuarantineRequest.getDefaultInstance())
                .getReplicasList()
                .getLast();
        restoredPartitionId = replica.getGroupId();
        assertThat(restoredPartitionId).isPositive();
        cluster.callNode(
                name,
                ConsensusMethods.MANAGE_QUARANTINE,
                QuarantineRequest.newBuilder()
                        .setRestoredName(replica.getName())
                        .build());
    }

    private void assertRestoredReplicaHasNoEffect(String name) {
        cluster.waitFor(Duration.ofSeconds(30));
        cluster.listNodes("gateway").forEach(cluster::killNode);
        startNodes(cluster.listNodes("gateway"));
        split.assertPagesReadable();
        assertThat(split.listPaths(name))
                .anyMatch(path -> path.matches("raft/(state|quarantine)/" + restoredPartitionId + "\\b.*"));
    }

    private boolean hasQuarantinedReplica(String name) {
        return split.listPaths(name).stream().anyMatch(path -> path.contains("quarantine/"));
    }

    /** Restarts two clusters without their timeline files, as an upgrade does. Returns the log nodes that missed the recovery. */
    private List<String> forkBeforeUpgrade(int declaredCount) {
        startCluster(4, "5s");
        isolateLeader();
        cluster.waitFor(Duration.ofSeconds(40));
        split.writePages(1);
        List<String> lostNames = split.listOtherNodes().stream()
                .filter(cluster.listNodes("log")::contains)
                .toList();
        lostNames.stream()
                .sorted(Comparator.comparing(name -> !split.followerNames.contains(name)))
                .limit(declaredCount)
                .forEach(name -> split.recoverWithDataLoss(split.leaderName, name));
        restartWithoutTimelines();
        return lostNames;
    }

    private void isolateLeader() {
        for (String name : split.listOtherNodes()) {
            cluster.blockLink(split.leaderName, name);
            cluster.blockLink(name, split.leaderName);
        }
    }

    private void restartWithoutTimelines() {
        List<String> names = Stream.concat(Stream.of(split.leaderName), split.listOtherNodes().stream())
                .toList();
        names.forEach(cluster::killNode);
        for (String name : names) {
            SimulatedNode node =
                    cluster.getSimulation().startNode(SimulatedCluster.getAddress(name), Settings.DEFAULTS);
            List.of("timeline", "timeline.spare").forEach(node.getDisk()::deletePath);
            node.kill();
        }
        startNodes(names);
        split.writePages(1);
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(3));
    }

    private void startCluster(int logNodeCount, String repairDelay) {
        split = new SplitCluster(logNodeCount, Map.of("repair.delay", repairDelay));
        cluster = split.cluster;
    }

    private void recoverAtLeader() {
        split.followerNames.forEach(cluster::killNode);
        split.followerNames.forEach(name -> split.recoverWithDataLoss(split.leaderName, name));
        split.writePages(1);
    }

    private void abandonRecovery() {
        cluster.killNode(split.leaderName);
        startNodes(split.followerNames);
        split.recoverWithDataLoss(split.followerNames.getFirst(), split.leaderName);
    }

    private void startNodes(List<String> names) {
        names.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));
    }

    private void assertPagesSearchable() {
        cluster.waitFor(Duration.ofSeconds(30));
        split.textsByWorkspace.forEach((workspaceId, text) -> {
            Reply reply = split.operator.sendRequest(
                    "POST", "/v1/workspaces/" + workspaceId + "/search", Map.of("query", text));
            assertThat(reply.parseTree().at("/hits/0/text").asText())
                    .as("%s %s", workspaceId, reply.parseTree())
                    .isNotEmpty()
                    .isSubstringOf(text);
        });
    }
}
