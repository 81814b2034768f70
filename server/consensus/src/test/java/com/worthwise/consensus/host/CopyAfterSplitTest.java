package com.worthwise.consensus.host;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.consensus.RaftCluster;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.rpc.RpcStatus;
import org.junit.jupiter.api.Test;

/** No source may supply a state from after a split whose child has committed nothing. */
final class CopyAfterSplitTest {
    private static final long CHILD_GROUP = 2;

    private final RaftCluster cluster = new RaftCluster(1);

    @Test
    void fileCopyIsRefusedIfTheSplitAppliesBetweenItsRequestAndItsCheckpoint() {
        cluster.writeCommands(GROUP, 1);
        cluster.awaitConvergence(GROUP);
        CheckpointSource source = cluster.simulation.waitForResult(getReplica(A).getServingDatabase(0));

        applySplit(A);

        assertThatThrownBy(() -> source.createCheckpoint("export"))
                .hasMessageContaining("not known to be on a majority");
    }

    @Test
    void learnerWithoutAReplicaOfTheChildServesNoCopy() {
        cluster.startNode(D);
        cluster.changeMembership(
                GROUP,
                ChangeMembershipRequest.Action.ADD_LEARNER,
                cluster.simulation.waitForResult(cluster.getReplicas(D).createLearner(GROUP, FOUNDERS)));

        applySplit(D);

        assertThat(cluster.awaitStatus(getReplica(D).getServingDatabase(0))).isEqualTo(RpcStatus.UNAVAILABLE);
        FetchStateRequest request = FetchStateRequest.newBuilder()
                .setCopyRequest(cluster.findMachine(GROUP, A).createCopyRequest())
                .build();
        assertThat(cluster.awaitStatus(getReplica(D).fetchState(request))).isEqualTo(RpcStatus.UNAVAILABLE);
    }

    @Test
    void parentIsCopiedOnceALostChildFromAnEarlierReleaseIsReplaced() {
        cluster.writeCommands(GROUP, 1);
        cluster.awaitConvergence(GROUP);
        cluster.simulation.waitForResult(cluster.getReplicas(A)
                .recoverReplica(CHILD_GROUP, cluster.getGroup(A).getMembership().voters()));
        cluster.findMachine(GROUP, A).reportedSplits.add(new StateMachine.Split(CHILD_GROUP, 0));
        cluster.runFor(60_000);
        // A split without an index can have been passed by an unchecked copy, so an empty child proves nothing.
        assertThat(cluster.awaitStatus(getReplica(A).getServingDatabase(0))).isEqualTo(RpcStatus.UNAVAILABLE);

        cluster.simulation.waitForResult(
                cluster.getReplicas(A).quarantineReplica(CHILD_GROUP, "a forced recovery has replaced its partition"));

        assertThat(cluster.awaitStatus(getReplica(A).getServingDatabase(0))).isNull();
    }

    private void applySplit(String address) {
        cluster.moveLeadership(GROUP, A);
        cluster.dropEnvelopes((_, envelope) -> envelope.getGroupId() == CHILD_GROUP);
        cluster.simulation.waitForResult(cluster.proposeNamed(GROUP, A, "split " + CHILD_GROUP, 0));
        long splitIndex = cluster.findMachine(GROUP, A).getAppliedIndex();
        cluster.waitUntil(
                "the split is applied",
                () -> cluster.findMachine(GROUP, address).getAppliedIndex() >= splitIndex);
        cluster.findMachine(GROUP, address).reportedSplits.add(new StateMachine.Split(CHILD_GROUP, splitIndex));
    }

    private LocalReplica<?> getReplica(String address) {
        return (LocalReplica<?>) cluster.getGroup(address);
    }
}
