package com.worthwise.system.topology;

import static com.worthwise.system.topology.LoadedCluster.BUSY_WORKSPACE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.simulator.SimulatedNetwork;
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

/** Groups whose current members are down, while former members and old disks are reachable. */
@Execution(ExecutionMode.CONCURRENT)
class FormerMemberTest {
    private static final List<String> FORMER_NAMES = List.of("log-1", "log-2");
    private static final String RESTORED_NAME = "log-3";
    private static final Duration OUTAGE = Duration.ofSeconds(10);

    private final LoadedCluster loaded = new LoadedCluster(
            1, SimulatedCluster.SEPARATE_ROLES, Map.of("log.initial_partition_count", "1", "repair.delay", "10m"));
    private final SimulatedCluster cluster = loaded.cluster;
    private final MembershipFaults faults = new MembershipFaults(loaded);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskWaitsForTheCurrentMembersOfItsPartition(boolean removalMissed) {
        List<String> currentNames = movePartition(removalMissed);

        currentNames.forEach(cluster::killNode);
        restartWithOldDisk();
        cluster.startNode("log-1");
        cluster.waitFor(OUTAGE);

        assertThat(loaded.listShards("log", "").getFirst().replicas()).noneMatch(replica -> replica.isServing());
        checkPromisesAfterStartOf(currentNames);
    }

    @Test
    void newControllerLeaderKeepsTheMembershipWhenAnOldDiskReportsFirst() {
        List<String> currentNames = movePartition(false);

        currentNames.forEach(cluster::killNode);
        restartWithOldDisk();
        faults.pauseForAnElection(faults.getControllerLeader());
        cluster.waitFor(OUTAGE);

        assertThat(faults.listMembers(BUSY_WORKSPACE_ID)).containsAll(currentNames);
        for (String name : FORMER_NAMES) {
            assertThat(cluster.getSimulation()
                            .getDisk(SimulatedCluster.getAddress(name))
                            .listPaths())
                    .doesNotContain("raft/replicas/1");
        }
        checkPromisesAfterStartOf(currentNames);
    }

    @Test
    void oldDiskAndEmptiedSeedsDoNotReviveAFormerController() {
        saveDiskUnderTraffic();
        List<String> currentNames = List.of("log-4", "log-5");
        for (String name : FORMER_NAMES) {
            loaded.joinNode("log");
            faults.drainNode(name);
            cluster.emptyDisk(name);
        }

        currentNames.forEach(cluster::killNode);
        restartWithOldDisk();
        FORMER_NAMES.forEach(cluster::startNode);
        cluster.waitFor(OUTAGE);

        assertThat(loaded.operator.findStatus("")).isEmpty();
        checkPromisesAfterStartOf(currentNames);
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "empty", "old"})
    void recoveryRefusesAPartitionWithoutACurrentReplica(String thirdMemberState) {
        List<String> currentNames = movePartition(false);
        currentNames.forEach(cluster::killNode);
        cluster.killNode(RESTORED_NAME);
        if (thirdMemberState.equals("empty")) {
            cluster.emptyDisk(RESTORED_NAME);
            cluster.startNode(RESTORED_NAME);
        } else if (thirdMemberState.equals("old")) {
            restartWithOldDisk();
        }
        cluster.waitFor(OUTAGE);

        assertThat(recoverLostNode(currentNames.getFirst(), false).getRefusedGroupIdsList())
                .containsExactly(1L);

        checkPromisesAfterStartOf(cluster.listNodes("log"));
    }

    @Test
    void controllerRefusesADeclarationThatHasOverlookedAPartition() {
        List<String> currentNames = movePartition(false);
        faults.listMembers(BUSY_WORKSPACE_ID).forEach(cluster::killNode);
        cluster.getSimulation()
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof KnownNodes known
                                ? known.toBuilder().clearPartitionMemberships().build()
                                : message.payload()));

        assertThatThrownBy(() -> recoverLostNode(currentNames.getFirst(), false))
                .hasMessageContaining("partition 1");

        checkPromisesAfterStartOf(cluster.listNodes("log"));
    }

    @Test
    void recoveryWithConsentReportsAPartitionWithoutAReplicaAsLossy() {
        List<String> currentNames = movePartition(false);
        faults.listMembers(BUSY_WORKSPACE_ID).forEach(cluster::killNode);

        RecoverLostNodeResponse response = recoverLostNode(currentNames.getFirst(), true);

        assertThat(response.getLossyGroupIdsList()).containsExactly(1L);
        assertThat(response.getPendingGroupIdsList()).isEmpty();
    }

    /** Saves the disk of one member, replaces the two others, and returns their replacements. */
    private List<String> movePartition(boolean removalMissed) {
        saveDiskUnderTraffic();
        if (removalMissed) {
            cluster.killNode("log-1");
        }
        // The controller group moves first, so that it has a majority outside the partition.
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        network.setInterceptor((message, deliver) -> {
            if (!message.method().equals(LogMethods.CREATE_PARTITION_REPLICA)) {
                deliver.accept(message.payload());
            }
        });
        List<String> controllerNames =
                Stream.generate(() -> loaded.joinNode("all")).limit(4).toList();
        List<String> drainIds = FORMER_NAMES.stream().map(loaded::startDrain).toList();
        loaded.waitForStatus(
                "the controller's move", _ -> faults.listControllerVoters().containsAll(controllerNames));
        loaded.joinNode("log");
        loaded.joinNode("log");
        network.removeInterceptor();
        drainIds.forEach(loaded::waitForSuccess);
        FORMER_NAMES.forEach(cluster::killNode);
        for (String name : FORMER_NAMES.subList(removalMissed ? 1 : 0, 2)) {
            cluster.emptyDisk(name);
            cluster.startNode(name);
        }
        faults.waitUntilRedundant();
        List<String> names = faults.listMembers(BUSY_WORKSPACE_ID);
        assertThat(faults.listControllerVoters())
                .as("the controller's voters outside %s", names)
                .filteredOn(name -> !names.contains(name))
                .hasSizeGreaterThanOrEqualTo(3);
        assertThat(names.remove(RESTORED_NAME)).isTrue();
        return names;
    }

    private void saveDiskUnderTraffic() {
        loaded.load.startTraffic();
        cluster.waitFor(Duration.ofSeconds(1));
        cluster.saveDisk(RESTORED_NAME);
    }

    private void restartWithOldDisk() {
        cluster.killNode(RESTORED_NAME);
        cluster.restoreDisk(RESTORED_NAME);
        cluster.startNode(RESTORED_NAME);
    }

    private RecoverLostNodeResponse recoverLostNode(String name, boolean dataLossAccepted) {
        return cluster.callNode(
                "log-2",
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(name)
                        .setAcceptDataLoss(dataLossAccepted)
                        .build());
    }

    private void checkPromisesAfterStartOf(List<String> names) {
        names.forEach(cluster::startNode);
        faults.waitUntilRedundant();
        loaded.checkPromises();
    }
}
