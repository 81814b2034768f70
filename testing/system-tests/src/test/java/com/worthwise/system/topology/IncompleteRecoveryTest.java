package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Recoveries that cannot continue every group from a replica. */
class IncompleteRecoveryTest {
    @Test
    void controllerWithoutAQuorumIsReportedAsPendingForANodeThatIsNotItsVoter() {
        SplitCluster split = new SplitCluster(3, Map.of());
        String storeName = split.cluster.listNodes("text").getFirst();
        split.cluster.destroyNode(storeName);
        split.followerNames.forEach(split.cluster::destroyNode);
        split.cluster.waitFor(Duration.ofSeconds(3));

        assertThat(declareNodeLost(split, storeName).getPendingGroupIdsList()).containsExactly(0L);

        split.followerNames.forEach(name -> declareNodeLost(split, name));
        assertThat(declareNodeLost(split, storeName).getPendingGroupIdsList()).isEmpty();
    }

    @Test
    void partitionWithoutAReplicaIsReportedAsEmptied() {
        SplitCluster split = new SplitCluster(5, Map.of());

        assertThat(SplitCluster.listEmptiedPartitionIds(losePartition(split, "w0")))
                .containsExactly(1L);
    }

    @Test
    void intactWorkspaceIsErasedAfterAnotherPartitionIsAbandoned() {
        checkErasureOfAnIntactWorkspace(true);
    }

    @Test
    void intactWorkspaceIsErasedBesideTheEmptyReplicasOfAnAbandonedPartition() {
        checkErasureOfAnIntactWorkspace(false);
    }

    @Test
    void childWhoseRangeReturnsToItsParentIsNotReportedAsEmptied() {
        SplitCluster split = new SplitCluster(5, Map.of());
        String survivorName = split.followerNames.getFirst();
        List<String> lostNames = List.of(split.leaderName, split.followerNames.getLast());
        split.cluster.killNode(survivorName);
        split.splitPartition(SplitCluster.listWorkspacesInKeyOrder().get(6));
        lostNames.forEach(split.cluster::destroyNode);
        split.cluster.startNode(survivorName);
        split.cluster.waitFor(Duration.ofSeconds(3));

        lostNames.forEach(name -> assertThat(SplitCluster.listEmptiedPartitionIds(declareNodeLost(split, name)))
                .isEmpty());
    }

    @Test
    void repeatedRequestReportsTheLossAgainUntilTheAddressRejoins() {
        SplitCluster split = new SplitCluster(3, Map.of());
        String lostName = split.followerNames.getFirst();
        split.cluster.killNode(lostName);
        split.cluster.destroyNode(split.followerNames.getLast());
        split.cluster.waitFor(Duration.ofSeconds(3));

        assertThat(declareNodeLost(split, lostName).getLossyGroupIdsList()).containsExactly(0L, 1L);
        assertThat(declareNodeLost(split, lostName).getLossyGroupIdsList()).containsExactly(0L, 1L);

        declareNodeLost(split, split.followerNames.getLast());
        split.cluster.addNode("log");
        split.cluster.emptyDisk(lostName);
        split.cluster.startNode(lostName);
        split.cluster.waitFor(Duration.ofSeconds(30));
        split.cluster.destroyNode(lostName);
        split.cluster.waitFor(Duration.ofSeconds(3));
        assertThat(declareNodeLost(split, lostName).getLossyGroupIdsList()).isEmpty();
    }

    private static void checkErasureOfAnIntactWorkspace(boolean allMembersDestroyed) {
        SplitCluster split = new SplitCluster(5, Map.of("log.initial_partition_count", "5"));
        List<String> lostNames = listMemberNames(split, "w0");
        String intactWorkspaceId = SplitCluster.WORKSPACE_IDS.stream()
                .filter(workspaceId -> listMemberNames(split, workspaceId).stream()
                                .filter(lostNames::contains)
                                .count()
                        == 1)
                .findFirst()
                .orElseThrow();
        losePartition(split, "w0");
        for (String name : allMembersDestroyed ? lostNames.subList(1, lostNames.size()) : List.<String>of()) {
            split.cluster.waitFor(Duration.ofSeconds(15));
            split.cluster.destroyNode(name);
            split.cluster.waitFor(Duration.ofSeconds(3));
            declareNodeLost(split, name);
        }
        // A new controller leader has no descriptor of the lost partition.
        List<String> logNames = split.cluster.listNodes("log");
        split.cluster.waitFor(Duration.ofSeconds(15));
        logNames.forEach(split.cluster::killNode);
        logNames.forEach(split.cluster::startNode);
        split.cluster.waitFor(Duration.ofSeconds(15));

        split.waitForSuccess(split.operator.startOperation("compactions", Map.of("workspace_id", intactWorkspaceId)));
    }

    private static List<String> listMemberNames(SplitCluster split, String workspaceId) {
        return split.getPartition(workspaceId).replicas().stream()
                .map(replica -> replica.node())
                .toList();
    }

    /** All members restart with empty disks, and one is then destroyed and declared lost. */
    private static RecoverLostNodeResponse losePartition(SplitCluster split, String workspaceId) {
        List<String> names = listMemberNames(split, workspaceId);
        names.forEach(split.cluster::killNode);
        names.forEach(split.cluster::emptyDisk);
        names.forEach(split.cluster::startNode);
        split.cluster.waitFor(Duration.ofSeconds(15));
        split.cluster.destroyNode(names.getFirst());
        split.cluster.waitFor(Duration.ofSeconds(3));
        return declareNodeLost(split, names.getFirst());
    }

    private static RecoverLostNodeResponse declareNodeLost(SplitCluster split, String name) {
        return split.cluster.callNode(
                split.cluster.listNodes("log").stream()
                        .filter(logName -> split.cluster.findProcess(logName) != null)
                        .findFirst()
                        .orElseThrow(),
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(name)
                        .setAcceptDataLoss(true)
                        .build());
    }
}
