package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Leader A dies while it removes C, the fourth voter. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class InterruptedRemovalTest {
    private final RaftCluster cluster;

    InterruptedRemovalTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.startNode(D);
        cluster.addVoter(GROUP, D);
        cluster.writeCommands(GROUP, 5);
        cluster.awaitConvergence(GROUP);
        cluster.runFor(1000);
        long lastIndex = getLastIndex(A);
        cluster.dropEnvelopes((receiver, _) -> receiver.equals(B) || receiver.equals(D));
        RaftGroup leader = cluster.getGroup(A);
        leader.changeMembership(
                Action.REMOVE_MEMBER,
                cluster.findMember(GROUP, C),
                leader.getMembership().index());
        cluster.runFor(600);
        // The restart rule copies the best log, committed or not.
        cluster.restartNode(C);
        cluster.waitUntil("C serves", () -> cluster.isServing(GROUP, C));
        assertThat(getLastIndex(C)).isGreaterThan(lastIndex);
        assertThat(getLastIndex(B)).isEqualTo(lastIndex);
    }

    @Test
    void electsALeaderIfOnlyTheRemovedVoterHasTheRemoval() {
        cluster.getNode(A).crash();
        cluster.network.removeInterceptor();

        cluster.writeCommands(GROUP, 1);
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(6);
    }

    @Test
    void removedVoterElectsNobodyWhoLacksACommittedEntry() {
        cluster.network.isolateMachine(C);
        cluster.dropEnvelopes((receiver, _) -> receiver.equals(D));
        cluster.writeCommands(GROUP, 1);
        cluster.getNode(A).crash();
        cluster.network.healPartitions();
        cluster.network.removeInterceptor();
        cluster.network.isolateMachine(B);

        cluster.runFor(5000);
        assertThat(cluster.findLeader(GROUP)).isNull();

        cluster.network.healPartitions();
        cluster.writeCommands(GROUP, 1);
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(7);
    }

    private long getLastIndex(String address) {
        return cluster.getGroup(address).getStatus().lastPosition().getIndex();
    }
}
