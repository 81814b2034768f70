package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.simulator.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class DiskFaultTest {
    private static final String CORRUPTIONS = "worthwise.raft.corruptions";
    private static final int WAL_HEADER_BYTES = 24;

    private final RaftCluster cluster;

    DiskFaultTest(long seed) {
        cluster = new RaftCluster(seed, RaftCluster.SMALL_LOGS);
        cluster.moveLeadership(GROUP, A);
        cluster.writeCommands(GROUP, 100);
    }

    @Test
    void recoversFromACorruptWalSegment() {
        cluster.network.blockLink(A, C);
        cluster.writeCommands(GROUP, 20);
        cluster.getNode(B).kill();
        SimulatedDisk disk = cluster.simulation.getDisk(B);
        String path = listSegments(disk).getFirst();
        byte[] intact = disk.readPath(path);
        // Damage to the header alone loses no record, and is not counted.
        while (Arrays.equals(
                intact, WAL_HEADER_BYTES, intact.length, disk.readPath(path), WAL_HEADER_BYTES, intact.length)) {
            disk.corruptPath(path, cluster.simulation.getRandom());
        }
        cluster.startNode(B);
        cluster.waitUntil("B serves", () -> cluster.isServing(GROUP, B));
        assertThat(cluster.getCounter(B, CORRUPTIONS)).isEqualTo(1);
        cluster.getNode(A).crash();
        cluster.writeCommands(GROUP, 1);

        cluster.network.healPartitions();
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(121);
    }

    @Test
    void keepsEveryEntryWhenEachWalHasADifferentDamagedOne() {
        List<String> history = cluster.awaitConvergence(GROUP);
        List<String> names =
                IntStream.range(0, 6).mapToObj(index -> "marked entry " + index).toList();
        names.forEach(name -> cluster.simulation.waitForResult(
                cluster.findMachine(GROUP, A).group.proposeCommand(ByteString.copyFromUtf8(name), Long.class)));
        cluster.runFor(100);
        FOUNDERS.forEach(address -> cluster.getNode(address).kill());
        int offset = cluster.simulation.getRandom().nextInt(3);
        for (int index = 0; index < 3; index++) {
            cluster.damageWal(FOUNDERS.get(index), names.get((index + offset) % 3));
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(history.size() + names.size());
    }

    @Test
    void continuesFromTheStateWhenEveryWalIsLostAfterACleanStop() {
        cluster.awaitConvergence(GROUP);
        for (String address : FOUNDERS) {
            cluster.simulation.waitForResult(cluster.getReplicas(address).stopGracefully());
            cluster.getNode(address).kill();
            cluster.changeDisk(address, disk -> disk.deletePath("raft/wal"));
        }
        FOUNDERS.forEach(cluster::startNode);
        cluster.writeCommands(GROUP, 1);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(101);
    }

    @Test
    void rebuildsACorruptDatabaseWhileRunning() {
        cluster.simulation.getDisk(A).corruptPath("raft/state/1", cluster.simulation.getRandom());
        cluster.writeCommands(GROUP, 5);

        assertThat(cluster.awaitConvergence(GROUP)).hasSizeGreaterThanOrEqualTo(105);
        assertThat(cluster.getCounter(A, CORRUPTIONS)).isEqualTo(1);
    }

    @Test
    void rebuildsACorruptDatabaseAfterAllNodesLosePower() {
        cluster.writeCommands(GROUP, 300);
        cluster.runFor(cluster.simulation.getRandom().nextLong(1000));
        FOUNDERS.forEach(address -> cluster.getNode(address).crash());
        cluster.simulation.getDisk(A).corruptPath("raft/state/1", cluster.simulation.getRandom());
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(400);
    }

    @Test
    void onlyReplicaNamesItsLostDatabase() {
        cluster.removeMember(GROUP, B);
        cluster.removeMember(GROUP, C);
        cluster.stopNodes(A);
        cluster.changeDisk(A, disk -> disk.deletePath("raft/state/1"));
        cluster.startNode(A);
        cluster.runFor(10_000);

        assertThat(cluster.getGroup(A).getStatus().waitReason())
                .contains("raft/state/1 is damaged", "no other replica");
    }

    @Test
    void keepsEveryEntryWhenTheRecordOfEveryReplicaIsCorrupt() {
        for (String address : FOUNDERS) {
            cluster.getNode(address).kill();
            cluster.simulation.getDisk(address).corruptPath("raft/replicas/1", cluster.simulation.getRandom());
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(100);
    }

    @Test
    void recreatesAReplicaWhoseRecordIsCorrupt() {
        cluster.getNode(B).kill();
        cluster.simulation.getDisk(B).corruptPath("raft/replicas/1", cluster.simulation.getRandom());
        cluster.simulation.getDisk(B).corruptPath("raft/replicas/1.spare", cluster.simulation.getRandom());
        cluster.startNode(B);
        cluster.getReplicas(B).recoverReplica(GROUP, RaftCluster.createMembers(FOUNDERS));

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(100);
    }

    @Test
    void haltsWithoutAcknowledgingWhenFsyncFails() {
        cluster.simulation.allowHalts(DiskException.class::isInstance);
        cluster.awaitConvergence(GROUP);
        cluster.network.isolateMachine(C);
        cluster.simulation.getDisk(B).setSyncFailing(true);

        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, A, 0))).isEqualTo(RpcStatus.OUTCOME_UNKNOWN);
        assertThat(cluster.getNode(B).isRunning()).isFalse();
        cluster.simulation.getDisk(B).setSyncFailing(false);
        cluster.network.healPartitions();
        cluster.restartNode(B);
        cluster.awaitConvergence(GROUP);
    }

    @Test
    void doesNotCountTheLeaderBeforeItsOwnFsync() {
        cluster.network.isolateMachine(C);
        cluster.setWalStalled(A, true);
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(1000);
        assertThat(proposal).isNotDone();

        cluster.setWalStalled(A, false);
        assertThat(cluster.awaitStatus(proposal)).isNull();
    }

    @Test
    void commitsOnBothFollowersWhileTheLeadersFsyncIsStalled() {
        cluster.setWalStalled(A, true);
        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, A, 0))).isNull();

        cluster.restartNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(101);
    }

    @Test
    void confirmsReadsAndKeepsTheLeaderWhileTheFollowersFsyncsAreStalled() {
        cluster.setWalStalled(B, true);
        cluster.setWalStalled(C, true);
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(3000);
        assertThat(cluster.awaitStatus(cluster.getGroup(A).awaitReadBarrier())).isNull();
        assertThat(proposal).isNotDone();

        cluster.setWalStalled(B, false);
        assertThat(cluster.awaitStatus(proposal)).isNull();
    }

    @Test
    void haltsWhenTheDiskIsFullAndLosesNothing() {
        cluster.simulation.allowHalts(DiskException.class::isInstance);
        SimulatedDisk disk = cluster.simulation.getDisk(B);
        disk.setTotalBytes(disk.getUsedBytes());
        cluster.writeCommands(GROUP, 100);
        assertThat(cluster.getNode(B).isRunning()).isFalse();

        disk.setTotalBytes(1L << 40);
        cluster.startNode(B);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(200);
    }

    @Test
    void keepsRunningAfterBackgroundWorkWasRefusedSpace() {
        cluster.getGroup(B).reportDiskFailure(new DiskException(DiskException.Kind.NO_SPACE, "injected", null));
        cluster.runFor(1000);

        assertThat(cluster.getNode(B).isRunning()).isTrue();
    }

    @Test
    void refusesCommandsWhileEveryDiskIsNearlyFull() {
        cluster.runFor(3000);
        for (String address : FOUNDERS) {
            SimulatedDisk disk = cluster.simulation.getDisk(address);
            try (DiskFile ballast = cluster.getNode(address).getDisk().openFile("ballast")) {
                ballast.write(0, ByteBuffer.allocate(1 << 20));
            }
            disk.setTotalBytes(disk.getUsedBytes() + 10_000);
        }
        cluster.runFor(5000);
        String leader = cluster.awaitLeader(GROUP);

        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, leader, 0)))
                .isEqualTo(RpcStatus.OVERLOADED);
        assertThat(cluster.awaitStatus(cluster.getGroup(leader).awaitReadBarrier()))
                .isNull();
        FOUNDERS.forEach(address -> cluster.getNode(address).getDisk().deletePath("ballast"));
        cluster.writeCommands(GROUP, 1);
    }

    @Test
    void keepsItsLeaderAndTakesSmallCommandsWhileEveryDiskHasOnlyItsReserve() {
        cluster.runFor(3000);
        fillDisksToTheirReserve(FOUNDERS);
        cluster.runFor(15_000);
        String leader = cluster.awaitLeader(GROUP);
        long term = cluster.getGroup(leader).getStatus().term();

        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, leader, 100)))
                .isNull();
        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, leader, 300 << 10)))
                .isEqualTo(RpcStatus.OVERLOADED);
        cluster.runFor(30_000);
        assertThat(cluster.getGroup(leader).getStatus().term()).isEqualTo(term);
    }

    @Test
    void leadershipMovesToTheOnlyVoterWhoseDiskHasSpace() {
        cluster.moveLeadership(GROUP, A);
        fillDisksToTheirReserve(List.of(A, B));
        cluster.runFor(40_000);

        assertThat(cluster.awaitLeader(GROUP)).isEqualTo(FOUNDERS.getLast());
    }

    /** In the first case, the leader is still trying to hand over to the lagging voter. */
    @ParameterizedTest
    @ValueSource(ints = {1200, 5000})
    void stoppingLeaderHandsOverAlthoughTheOnlyVoterWithDiskSpaceLags(int stopDelayMillis) {
        fillDisksToTheirReserve(List.of(B));
        cluster.setWalStalled(C, true);
        cluster.writeCommands(GROUP, 5);
        cluster.runFor(3000);
        fillDisksToTheirReserve(List.of(A));
        cluster.runFor(stopDelayMillis);
        assertThat(cluster.findLeader(GROUP)).isEqualTo(A);

        cluster.simulation.waitForResult(cluster.getReplicas(A).stopGracefully());

        assertThat(cluster.getGroup(B).getLeaderAddress()).isEqualTo(B);
    }

    @Test
    void haltsWhenTheStateMachineThrows() {
        cluster.proposeNamed(GROUP, A, "throw", 0);
        assertThatThrownBy(() -> cluster.runFor(1000)).hasMessageContaining(HistoryMachine.FAILURE_MESSAGE);
    }

    @Test
    void reclaimsTheWalAlthoughOneGroupIsIdleAndRestartsFromCheckpoints() {
        cluster.createGroup(2, FOUNDERS);
        for (int round = 0; round < 10; round++) {
            cluster.writeCommands(2, 100);
            cluster.runFor(1000);
        }
        for (String address : FOUNDERS) {
            assertThat(listSegments(cluster.simulation.getDisk(address))).hasSizeLessThan(16);
            cluster.getNode(address).crash();
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(100);
        assertThat(cluster.awaitConvergence(2)).hasSize(1000);
        assertThat(FOUNDERS).allMatch(address -> cluster.getCounter(address, "worthwise.raft.copied.bytes") == 0);
    }

    private static List<String> listSegments(SimulatedDisk disk) {
        return disk.listPaths().stream()
                .filter(path -> path.startsWith("raft/wal/"))
                .toList();
    }

    private void fillDisksToTheirReserve(List<String> addresses) {
        for (String address : addresses) {
            try (DiskFile ballast = cluster.getNode(address).getDisk().openFile("ballast")) {
                ballast.write(0, ByteBuffer.allocate(64 << 20));
            }
            SimulatedDisk disk = cluster.simulation.getDisk(address);
            disk.setTotalBytes(disk.getUsedBytes() + (1 << 20));
        }
    }
}
