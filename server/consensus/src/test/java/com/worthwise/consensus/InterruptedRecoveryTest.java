package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes the replica that a forced recovery has selected, while it copies the entries after a gap in its WAL. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class InterruptedRecoveryTest {
    private static final String DAMAGED_NAME = "damaged entry";
    private static final List<String> INTACT_NAMES =
            IntStream.range(0, 10).mapToObj(index -> "intact entry " + index).toList();

    private final RaftCluster cluster;

    InterruptedRecoveryTest(long seed) {
        cluster = new RaftCluster(seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void keepsEachIntactEntryOnce(int diskOperationCount) {
        cluster.moveLeadership(GROUP, A);
        writeCommand(DAMAGED_NAME);
        INTACT_NAMES.forEach(this::writeCommand);
        cluster.awaitConvergence(GROUP);
        FOUNDERS.forEach(address -> cluster.getNode(address).kill());
        FOUNDERS.forEach(address -> cluster.damageWal(address, DAMAGED_NAME));
        FOUNDERS.forEach(cluster::startNode);
        cluster.runFor(10_000);
        cluster.forgetHistory();

        FOUNDERS.forEach(address -> cluster.getNode(address).crashAtDiskOperation(diskOperationCount));
        cluster.getReplicas(C).forceRecovery(GROUP);
        cluster.runFor(100);
        FOUNDERS.forEach(cluster::restartNode);
        cluster.runFor(10_000);
        if (cluster.findLeader(GROUP) == null) {
            cluster.simulation.waitForResult(cluster.getReplicas(C).forceRecovery(GROUP));
        }

        assertThat(cluster.awaitConvergence(GROUP)).isEqualTo(INTACT_NAMES);
    }

    private void writeCommand(String name) {
        assertThat(cluster.awaitStatus(cluster.proposeNamed(GROUP, A, name, 2000)))
                .isNull();
    }
}
