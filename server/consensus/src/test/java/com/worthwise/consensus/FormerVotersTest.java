package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A group is forced to continue on A. Then B and C become reachable without a restart. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class FormerVotersTest {
    private static final long CHILD_GROUP = 2;
    private static final List<String> FORMER_VOTERS = List.of(B, C);

    private final RaftCluster cluster;

    FormerVotersTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.awaitConvergence(GROUP);
    }

    @Test
    void votersWithALeaderOfTheirOwnDoNotDeposeTheForcedOne() {
        cluster.network.isolateMachine(A);
        cluster.runFor(3000);
        cluster.writeCommands(GROUP, 10);

        assertForcedLeaderContinues(GROUP);
    }

    @Test
    void votersThatApplyTheSplitLaterDoNotDeposeTheForcedChild() {
        cluster.proposeNamed(GROUP, A, "split " + CHILD_GROUP, 0);
        cluster.waitUntil("A has the child", () -> cluster.findMachine(CHILD_GROUP, A) != null);
        FORMER_VOTERS.forEach(cluster.network::isolateMachine);
        cluster.runFor(3000);
        assertThat(FORMER_VOTERS).allMatch(address -> cluster.findMachine(CHILD_GROUP, address) == null);

        assertForcedLeaderContinues(CHILD_GROUP);
    }

    private void assertForcedLeaderContinues(long groupId) {
        cluster.forgetHistory();
        cluster.simulation.waitForResult(cluster.getReplicas(A).forceRecovery(groupId));
        cluster.runFor(1000);
        cluster.writeCommands(groupId, 1);
        RaftGroup forced = cluster.findMachine(groupId, A).group;
        ReplicaStatus expected = forced.getStatus();

        cluster.network.healPartitions();
        cluster.runFor(5000);

        assertThat(forced.getStatus().term()).isEqualTo(expected.term());
        assertThat(forced.getStatus().leader()).isTrue();
        for (String address : FORMER_VOTERS) {
            cluster.getReplicas(address).deleteReplicaIfRemoved(groupId, List.of());
            cluster.waitUntil("the replica is deleted", () -> cluster.findMachine(groupId, address) == null);
        }
    }
}
