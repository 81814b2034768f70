package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes lose their WAL with its manifest, and keep their replica records and databases. Only A and B have the last commands. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class MissingWalTest {
    private static final long SOLE_GROUP = 2;

    private final RaftCluster cluster;

    MissingWalTest(long seed) {
        cluster = new RaftCluster(seed, RaftCluster.SMALL_LOGS);
        cluster.moveLeadership(GROUP, A);
        writeCheckpoint(GROUP);
        cluster.getNode(C).kill();
        cluster.writeCommands(GROUP, 3);
    }

    @Test
    void copiesTheLogOfAnIntactMember() {
        deleteWal(A);
        List.of(A, C).forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(403);
    }

    @Test
    void continuesBesideAFencedMember() {
        cluster.runFor(10_000);
        deleteWal(A);
        cluster.startNode(A);

        cluster.writeCommands(GROUP, 1);
        cluster.startNode(C);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(404);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsIfNoMemberOfAQuorumHasItsLog(boolean secondDiskEmpty) {
        deleteWal(A);
        deleteWal(B);
        FOUNDERS.forEach(cluster::startNode);
        if (secondDiskEmpty) {
            cluster.restartEmpty(B);
        }

        assertGroupWaits(GROUP, FOUNDERS);
        FOUNDERS.forEach(cluster::restartNode);
        assertGroupWaits(GROUP, FOUNDERS);

        cluster.forgetHistory();
        cluster.simulation.waitForResult(cluster.getReplicas(C).forceRecovery(GROUP));
        assertThat(cluster.awaitConvergence(GROUP)).hasSizeGreaterThanOrEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleVoterWaits(boolean hasCheckpoint) {
        cluster.createGroup(SOLE_GROUP, List.of(A));
        if (hasCheckpoint) {
            writeCheckpoint(SOLE_GROUP);
        }
        cluster.writeCommands(SOLE_GROUP, 1);
        deleteWal(A);
        cluster.startNode(A);

        assertGroupWaits(SOLE_GROUP, List.of(A));
        cluster.restartNode(A);
        assertGroupWaits(SOLE_GROUP, List.of(A));
    }

    private void writeCheckpoint(long groupId) {
        cluster.writeCommands(groupId, 400);
        cluster.runFor(2000);
    }

    private void deleteWal(String address) {
        cluster.getNode(address).kill();
        cluster.changeDisk(
                address, disk -> List.of("raft/wal", "raft/wal-manifest").forEach(disk::deletePath));
    }

    private void assertGroupWaits(long groupId, List<String> addresses) {
        cluster.runFor(10_000);
        for (String address : addresses) {
            assertThat(cluster.findMachine(groupId, address).group.getStatus().waitReason())
                    .contains("manifest is missing on " + A, "recover --partition " + groupId + " --accept-data-loss");
        }
    }
}
