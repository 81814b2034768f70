package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BoundsTest {
    private static final String RETAINED_BYTES = "worthwise.raft.retained.bytes";

    @Test
    void freesEntriesThatEveryMemberHas() {
        RaftCluster cluster = new RaftCluster(1);
        cluster.writeCommands(GROUP, 100);
        cluster.runFor(2000);
        assertThat(FOUNDERS).allMatch(address -> cluster.getGauge(address, RETAINED_BYTES) == 0);
    }

    @Test
    void boundsTheHeapForADeadFollowerWhichThenCopiesState() {
        RaftCluster cluster = new RaftCluster(1, RaftCluster.SMALL_LOGS);
        cluster.moveLeadership(GROUP, A);
        cluster.getNode(C).crash();
        for (int round = 0; round < 10; round++) {
            cluster.writeCommands(GROUP, 50);
            assertThat(cluster.getGauge(A, RETAINED_BYTES)).isLessThanOrEqualTo(16 << 10);
        }
        cluster.startNode(C);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(500);
        assertThat(cluster.getCounter(C, "worthwise.raft.copied.bytes")).isPositive();
    }

    /** The simulated transport halts a node that sends more than one message may hold. */
    @Test
    void sendsLargeCommandsSeparatelyAndRefusesTooMany() {
        RaftCluster cluster = new RaftCluster(1);
        String leader = cluster.awaitLeader(GROUP);
        List<CompletableFuture<Long>> proposals = IntStream.range(0, 4)
                .mapToObj(_ -> cluster.proposeCommand(GROUP, leader, 35 << 20))
                .toList();

        assertThat(proposals.stream().map(cluster::awaitStatus))
                .containsExactly(null, null, null, RpcStatus.OVERLOADED);
        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, leader, RaftGroup.MAX_COMMAND_BYTES)))
                .isEqualTo(RpcStatus.REJECTED);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(3);
    }

    /** MicroRaft snapshots by itself at each multiple of 65,536, and keeps its log in a ring of about that size. */
    @Test
    void keepsReplicatingAcrossMicroRaftsSnapshotInterval() {
        RaftCluster cluster = new RaftCluster(1);
        cluster.moveLeadership(GROUP, A);
        for (int round = 0; round < 70; round++) {
            if (round == 20) {
                cluster.network.isolateMachine(C);
            }
            List<CompletableFuture<Long>> proposals = IntStream.range(0, 2000)
                    .mapToObj(_ -> cluster.proposeCommand(GROUP, A, 0))
                    .toList();
            assertThat(cluster.awaitStatus(proposals.getLast())).isNull();
        }
        cluster.network.healPartitions();
        cluster.awaitConvergence(GROUP);
        FOUNDERS.forEach(cluster::restartNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(140_000);
    }

    @Test
    void sharesKeepalivesBetweenIdleGroups() {
        RaftCluster cluster = new RaftCluster(1);
        LongStream.rangeClosed(2, 20).forEach(groupId -> cluster.createGroup(groupId, FOUNDERS));
        cluster.runFor(2000);
        long messageCount = cluster.network.getMessageCount();
        cluster.runFor(10_000);

        // Each second: 10 keepalives on each of 6 links, and 2 heartbeats to 2 followers of each of 20 groups.
        assertThat(cluster.network.getMessageCount() - messageCount).isLessThanOrEqualTo(10 * (60 + 80));
    }

    @Test
    void commitsAndRestartsWithOneVoter() {
        RaftCluster cluster = new RaftCluster(1);
        cluster.createGroup(2, List.of(A));
        cluster.writeCommands(2, 10);
        assertThat(cluster.awaitStatus(cluster.findMachine(2, A).group.awaitReadBarrier()))
                .isNull();
        cluster.restartNode(A);
        assertThat(cluster.awaitConvergence(2)).hasSize(10);
    }
}
