package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.message.QuarantineResponse;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** B and C acknowledge commands that the isolated A lacks. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class QuarantineTest {
    private static final int COMMAND_COUNT = 10;

    private final RaftCluster cluster;

    QuarantineTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, B);
        cluster.network.isolateMachine(A);
        cluster.writeCommands(GROUP, COMMAND_COUNT);
    }

    @Test
    void replicasThatAForcedRecoveryRemovesKeepTheirCommands() {
        forceRecovery(A);
        cluster.network.healPartitions();
        for (String address : List.of(B, C)) {
            cluster.simulation.waitForResult(cluster.getReplicas(address).deleteReplicaIfRemoved(GROUP, List.of()));
            cluster.restartNode(address);
            assertThat(cluster.findMachine(GROUP, address)).isNull();
            assertThat(listQuarantined(address))
                    .singleElement()
                    .satisfies(replica -> assertThat(replica.getReason()).contains("forced recovery", A));
        }

        assertCommandsAreRecoveredFrom(C);
    }

    @Test
    void ordinaryRemovalDeletesTheReplica() {
        cluster.startNode(D);
        cluster.addVoter(GROUP, D);
        cluster.removeMember(GROUP, A);
        cluster.network.healPartitions();
        cluster.waitUntil(
                "A has no replica", () -> cluster.getReplicas(A).listStatuses().isEmpty());

        assertThat(listQuarantined(A)).isEmpty();
        assertThat(cluster.getNode(A).getDisk().listDirectory("raft/state")).isEmpty();
    }

    /** C has acknowledged the last command without applying it, so only its WAL has that one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
    void crashDuringTheQuarantineLosesNothing(int diskOperationCount) {
        cluster.getNode(B).crash();
        cluster.getNode(C).crashAtDiskOperation(diskOperationCount);
        cluster.getReplicas(C).quarantineReplica(GROUP, "a test requested it");
        cluster.runFor(3000);
        cluster.restartNode(C);

        assertCommandsAreRecoveredFrom(C);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
    void crashDuringTheRestoreLosesNothing(int diskOperationCount) {
        cluster.getNode(B).crash();
        String name = quarantineReplica(C);
        cluster.getNode(C).crashAtDiskOperation(diskOperationCount);
        sendRequest(C, QuarantineRequest.newBuilder().setRestoredName(name));
        cluster.runFor(100);
        cluster.restartNode(C);

        assertCommandsAreRecoveredFrom(C);
    }

    @Test
    void onlyARequestWithTheExactNameDeletesIt() {
        String name = quarantineReplica(C);
        cluster.simulation.waitForResult(
                cluster.getReplicas(C).recoverReplica(GROUP, RaftCluster.createMembers(RaftCluster.FOUNDERS)));

        assertThat(cluster.awaitStatus(
                        sendRequest(C, QuarantineRequest.newBuilder().setRestoredName(name))))
                .isEqualTo(RpcStatus.REJECTED);
        assertThat(cluster.awaitStatus(
                        sendRequest(C, QuarantineRequest.newBuilder().setDeletedName("../wal"))))
                .isEqualTo(RpcStatus.REJECTED);
        cluster.restartNode(C);
        assertThat(listQuarantined(C)).hasSize(1);
        assertThat(cluster.awaitStatus(
                        sendRequest(C, QuarantineRequest.newBuilder().setDeletedName(name))))
                .isNull();
        assertThat(cluster.getNode(C).getDisk().listDirectory("raft/quarantine"))
                .isEmpty();
    }

    private String quarantineReplica(String address) {
        cluster.simulation.waitForResult(cluster.getReplicas(address).quarantineReplica(GROUP, "a test requested it"));
        return listQuarantined(address).getFirst().getName();
    }

    private void assertCommandsAreRecoveredFrom(String address) {
        RaftCluster.listFoundersExcept(address)
                .forEach(other -> cluster.getNode(other).crash());
        for (QuarantinedReplica replica : listQuarantined(address)) {
            cluster.simulation.waitForResult(
                    sendRequest(address, QuarantineRequest.newBuilder().setRestoredName(replica.getName())));
        }
        cluster.runFor(1000);
        forceRecovery(address);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(COMMAND_COUNT);
        assertThat(listQuarantined(address)).isEmpty();
    }

    private void forceRecovery(String address) {
        cluster.simulation.waitForResult(cluster.getReplicas(address).forceRecovery(GROUP));
    }

    private List<QuarantinedReplica> listQuarantined(String address) {
        return cluster.simulation
                .waitForResult(sendRequest(address, QuarantineRequest.newBuilder()))
                .getReplicasList();
    }

    private CompletableFuture<QuarantineResponse> sendRequest(String address, QuarantineRequest.Builder request) {
        return cluster.getNode(address)
                .getTransport()
                .call(address, ConsensusMethods.MANAGE_QUARANTINE, request.build(), RaftCluster.TIMEOUT);
    }
}
