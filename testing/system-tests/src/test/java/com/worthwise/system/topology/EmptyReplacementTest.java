package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition has no replica left, while a running node has some of its keys in a replica of another partition. */
@Execution(ExecutionMode.CONCURRENT)
class EmptyReplacementTest {
    private static final List<String> WORKSPACE_IDS = SplitCluster.listWorkspacesInKeyOrder();

    private SplitCluster split;
    private SimulatedCluster cluster;

    /** The child of workspace 6 is followed by another one, which no survivor knows. */
    @ParameterizedTest
    @ValueSource(ints = {6, 11})
    void leaderlessChildThatTheControllerHasMissedKeepsItsKeys(int workspaceIndex) {
        startCluster(7);
        String workspaceId = WORKSPACE_IDS.get(workspaceIndex);
        List<String> voterNames = split.listControllerVoterNames();
        String holderName = split.listSpareNames().stream()
                .filter(name -> !voterNames.contains(name))
                .findFirst()
                .orElseThrow();
        String staleName = split.listSpareNames().stream()
                .filter(voterNames::contains)
                .findFirst()
                .orElseThrow();
        String parentOnlyName = split.followerNames.getFirst();
        cluster.killNode(staleName);
        cluster.waitFor(Duration.ofSeconds(5));
        split.splitPartition(WORKSPACE_IDS.get(9));
        split.splitPartition(WORKSPACE_IDS.get(6));
        cluster.destroyNode(parentOnlyName);
        cluster.waitFor(Duration.ofSeconds(5));
        String childId =
                split.replaceMember(workspaceId, parentOnlyName, holderName).shardId();
        split.writePages(1);
        split.textsByWorkspace.replaceAll(
                (id, text) -> split.getPartition(id).shardId().equals(childId) ? text : "");
        List<String> lostNames = Stream.concat(
                        voterNames.stream(), Stream.of(split.leaderName, split.followerNames.getLast()))
                .filter(name -> !name.equals(staleName))
                .distinct()
                .toList();
        lostNames.forEach(cluster::destroyNode);
        cluster.startNode(staleName);
        cluster.waitFor(Duration.ofSeconds(3));

        assertThat(split.recoverWithDataLoss(staleName, parentOnlyName).getPendingReason())
                .contains("on " + holderName + " has keys of it");
        Stream.concat(lostNames.stream().filter(name -> !name.equals(parentOnlyName)), Stream.of(parentOnlyName))
                .forEach(name -> assertThat(
                                split.recoverWithDataLoss(staleName, name).getPendingGroupIdsList())
                        .isEmpty());

        split.assertPagesReadable();
        split.writePages(1);
        split.assertPagesReadable();
    }

    @Test
    void leaderlessParentThatHasMissedTheSplitKeepsTheKeysOfALostChild() {
        startCluster(7);
        String workspaceId = WORKSPACE_IDS.getLast();
        String survivorName = split.followerNames.getFirst();
        List<String> voterNames = split.listControllerVoterNames();
        String spareName = split.listSpareNames().stream()
                .filter(name -> !voterNames.contains(name))
                .findFirst()
                .orElseThrow();
        cluster.killNode(survivorName);
        split.splitPartition(workspaceId);
        split.replaceMember(workspaceId, survivorName, spareName);
        cluster.waitFor(Duration.ofSeconds(3));
        List<String> lostNames = List.of(spareName, split.leaderName, split.followerNames.getLast());
        lostNames.forEach(cluster::destroyNode);
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(5));
        // An empty partition needs the controller.
        cluster.callNode(survivorName, ConsensusMethods.TRUST_DISKS, Empty.getDefaultInstance());

        lostNames.forEach(
                name -> assertThat(SplitCluster.listEmptiedPartitionIds(split.recoverWithDataLoss(survivorName, name)))
                        .isEmpty());

        split.assertPagesReadable();
    }

    @Test
    void quarantinedReplicaPreventsAnEmptyPartitionUntilItIsRestored() {
        startCluster(7);
        String holderName = split.followerNames.getFirst();
        String survivorName = split.followerNames.getLast();
        cluster.killNode(holderName);
        cluster.destroyNode(split.leaderName);
        cluster.waitFor(Duration.ofSeconds(5));
        // The replacement gets no second replica.
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof CreatePartitionReplicaRequest)) {
                deliver.accept(message.payload());
            }
        });
        long replacementId = forcePartition(survivorName, 1).getNewPartitionId();
        cluster.startNode(holderName);
        cluster.waitFor(Duration.ofSeconds(10));
        cluster.destroyNode(survivorName);
        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.waitFor(Duration.ofSeconds(10));

        String name = cluster.callNode(
                        holderName, ConsensusMethods.MANAGE_QUARANTINE, QuarantineRequest.getDefaultInstance())
                .getReplicas(0)
                .getName();
        assertThatThrownBy(() -> forcePartition(holderName, replacementId))
                .hasMessageContaining("quarantined replica " + name);
        cluster.callNode(
                holderName,
                ConsensusMethods.MANAGE_QUARANTINE,
                QuarantineRequest.newBuilder().setRestoredName(name).build());
        forcePartition(holderName, 1);

        split.assertPagesReadable();
    }

    private void startCluster(int logNodeCount) {
        split = new SplitCluster(logNodeCount, Map.of());
        cluster = split.cluster;
    }

    private PartitionReplacement forcePartition(String calledName, long partitionId) {
        return cluster.callNode(
                calledName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(partitionId).build());
    }
}
