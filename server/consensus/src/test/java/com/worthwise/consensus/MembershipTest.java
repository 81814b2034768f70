package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class MembershipTest {
    private final RaftCluster cluster;

    MembershipTest(long seed) {
        cluster = new RaftCluster(seed, RaftCluster.SMALL_LOGS);
        cluster.moveLeadership(GROUP, A);
        cluster.writeCommands(GROUP, 100);
        cluster.startNode(D);
    }

    @Test
    void neverAddsARemovedReplicaAgainUnderItsOldId() {
        cluster.moveLeadership(GROUP, A);
        long removedId = cluster.findMember(GROUP, C).getReplicaId();
        cluster.network.isolateMachine(C);
        cluster.removeMember(GROUP, C);

        assertThat(cluster.awaitStatus(cluster.getReplicas(C).createLearner(GROUP, List.of(A, B))))
                .isEqualTo(RpcStatus.REJECTED);
        cluster.network.healPartitions();
        cluster.addVoter(GROUP, C);
        assertThat(cluster.findMember(GROUP, C).getReplicaId()).isNotEqualTo(removedId);
    }

    @Test
    void replacesADeadVoter() {
        cluster.getNode(C).crash();
        cluster.addVoter(GROUP, D);
        cluster.removeMember(GROUP, C);
        cluster.writeCommands(GROUP, 1);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(101);

        cluster.startNode(C);
        cluster.waitUntil(
                "C deletes its replica",
                () -> cluster.getReplicas(C).listStatuses().isEmpty());
        assertThat(cluster.simulation.getDisk(C).listPaths()).noneMatch(path -> path.startsWith("raft/state"));
        assertThat(cluster.awaitStatus(
                        cluster.getReplicas(C).createInitialReplica(GROUP, RaftCluster.createMembers(FOUNDERS))))
                .isEqualTo(RpcStatus.REJECTED);
    }

    @Test
    void needsThreeOfFourVotersForWritesAndReads() {
        cluster.addVoter(GROUP, D);
        cluster.awaitConvergence(GROUP);
        cluster.network.isolateMachine(C);
        cluster.writeCommands(GROUP, 1);
        cluster.network.isolateMachine(D);

        CompletableFuture<?> read = cluster.getGroup(A).awaitReadBarrier();
        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, A, 0))).isEqualTo(RpcStatus.OUTCOME_UNKNOWN);
        assertThat(cluster.awaitStatus(read)).isEqualTo(RpcStatus.NOT_LEADER);
    }

    @Test
    void doesNotReportARemovedMemberAfterARestart() {
        cluster.addVoter(GROUP, D);
        cluster.removeMember(GROUP, C);
        cluster.runFor(100);
        List.of(A, B, C, D).forEach(address -> cluster.getNode(address).crash());
        cluster.startNode(A);
        assertThat(cluster.getReplicas(A).listStatuses().getFirst().membership().listAddresses())
                .containsExactly(A, B, D);

        cluster.startNode(B);
        cluster.startNode(D);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(100);
    }

    @Test
    void givesAReturningNodeANewReplicaId() {
        Replica removed = cluster.findMember(GROUP, C);
        cluster.addVoter(GROUP, D);
        cluster.network.isolateMachine(C);
        cluster.removeMember(GROUP, C);
        cluster.network.healPartitions();

        cluster.addVoter(GROUP, C);

        assertThat(cluster.findMember(GROUP, C).getReplicaId()).isNotEqualTo(removed.getReplicaId());
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(100);
    }

    @Test
    void rejectsInvalidChanges() {
        Replica learner =
                cluster.simulation.waitForResult(cluster.getReplicas(D).createLearner(GROUP, FOUNDERS));
        long index = cluster.getGroup(A).getMembership().index();
        assertRejected(Action.ADD_LEARNER, learner, index + 1);
        assertRejected(Action.PROMOTE_LEARNER, learner, index);
        assertRejected(Action.ADD_LEARNER, cluster.findMember(GROUP, B), index);
        assertRejected(Action.REMOVE_MEMBER, cluster.findMember(GROUP, A), index);

        cluster.network.isolateMachine(D);
        cluster.changeMembership(GROUP, Action.ADD_LEARNER, learner);
        cluster.getNode(C).crash();
        cluster.runFor(2000);
        index = cluster.getGroup(A).getMembership().index();
        assertRejected(Action.PROMOTE_LEARNER, learner, index);
        assertRejected(Action.TRANSFER_LEADERSHIP, cluster.findMember(GROUP, C), index);
        assertRejected(Action.REMOVE_MEMBER, cluster.findMember(GROUP, B), index);
    }

    @Test
    void deletesALearnerThatWasNeverAddedButKeepsAMember() {
        cluster.simulation.waitForResult(cluster.getReplicas(D).createLearner(GROUP, FOUNDERS));
        assertThat(cluster.simulation.waitForResult(cluster.getReplicas(B).deleteReplicaIfRemoved(GROUP, List.of(D))))
                .isFalse();
        cluster.waitUntil(
                "D deletes its learner",
                () -> cluster.getReplicas(D).listStatuses().isEmpty());
    }

    @Test
    void resumesACopyAfterACrashAndDoesNotServeMeanwhile() {
        cluster.writeCommands(GROUP, 100);
        cluster.runFor(1500);
        Replica learner =
                cluster.simulation.waitForResult(cluster.getReplicas(D).createLearner(GROUP, FOUNDERS));
        cluster.changeMembership(GROUP, Action.ADD_LEARNER, learner);
        cluster.waitUntil(
                "D has half of the state", () -> cluster.findMachine(GROUP, D).getCommandCount() >= 100);
        assertThat(cluster.isServing(GROUP, D)).isFalse();

        cluster.restartNode(D);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(200);
    }

    @Test
    void finishesACopyFromTheOtherFollowerWhenTheLeaderDies() {
        cluster.network.isolateMachine(C);
        cluster.writeCommands(GROUP, 300);
        cluster.network.healPartitions();
        cluster.waitUntil("C is copying", () -> cluster.findMachine(GROUP, C).getCommandCount() >= 200);
        assertThat(cluster.isServing(GROUP, C)).isFalse();
        cluster.getNode(A).crash();

        cluster.writeCommands(GROUP, 1);

        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(401);
    }

    private void assertRejected(Action action, Replica replica, long expectedIndex) {
        assertThat(cluster.awaitStatus(cluster.getGroup(A).changeMembership(action, replica, expectedIndex)))
                .isEqualTo(RpcStatus.REJECTED);
    }
}
