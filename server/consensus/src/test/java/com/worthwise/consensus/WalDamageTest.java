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

/** Damages acknowledged entries that only A and B have. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class WalDamageTest {
    private static final long OTHER_GROUP = 2;
    private static final List<String> NAMES = List.of("first entry", "second entry", "third entry", "last entry");

    private final RaftCluster cluster;

    WalDamageTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.createGroup(OTHER_GROUP, FOUNDERS);
        cluster.moveLeadership(GROUP, A);
        cluster.moveLeadership(OTHER_GROUP, A);
        cluster.awaitConvergence(GROUP);
        // Convergence covers commands only, and C must also have the entries that start the leader's term.
        cluster.waitUntil(
                "C has the leader's entries",
                () -> cluster.getGroup(C)
                        .getStatus()
                        .lastPosition()
                        .equals(cluster.getGroup(A).getStatus().lastPosition()));
        cluster.runFor(100);
        cluster.getNode(C).kill();
        NAMES.forEach(name -> assertThat(cluster.awaitStatus(cluster.proposeNamed(GROUP, A, name, 100)))
                .isNull());
    }

    @ParameterizedTest
    @ValueSource(strings = {"second entry", "last entry"})
    void waitsForAnEntryWithoutAnIntactCopyAndKeepsTheOthersInAForcedRecovery(String damagedName) {
        killNodes();
        cluster.damageWal(A, damagedName);
        cluster.damageWal(B, damagedName);
        FOUNDERS.forEach(cluster::startNode);
        assertGroupWaits();
        FOUNDERS.forEach(cluster::restartNode);
        assertGroupWaits();

        cluster.forgetHistory();
        cluster.simulation.waitForResult(cluster.getReplicas(C).forceRecovery(GROUP));

        assertThat(cluster.awaitConvergence(GROUP))
                .isEqualTo(
                        NAMES.stream().filter(name -> !name.equals(damagedName)).toList());
        cluster.waitUntil(
                "the salvaged records are deleted",
                () -> FOUNDERS.stream()
                        .allMatch(address -> cluster.getNode(address)
                                .getDisk()
                                .listDirectory("raft/wal-salvage")
                                .isEmpty()));
    }

    @Test
    void detectsDamageToEntriesThatWereWrittenJustBeforeAPowerLoss() {
        cluster.getNode(A).crash();
        cluster.getNode(B).crash();
        cluster.damageWal(A, "third entry");
        cluster.damageWal(B, "third entry");
        FOUNDERS.forEach(cluster::startNode);

        assertGroupWaits();
    }

    @Test
    void detectsDamageToTheLastWriteBeforeAPowerLoss() {
        cluster.getNode(A).crash();
        cluster.getNode(B).crash();
        cluster.damageWal(A, "last entry");
        cluster.damageWal(B, "last entry");
        FOUNDERS.forEach(cluster::startNode);

        assertGroupWaits();
    }

    @Test
    void detectsThatTheEndOfTheWalWasZeroed() {
        killNodes();
        for (String address : List.of(A, B)) {
            cluster.rewriteWal(address, bytes -> {
                int offset = bytes.indexOf("second entry");
                return bytes.substring(0, offset) + "\0".repeat(bytes.length() - offset);
            });
        }
        FOUNDERS.forEach(cluster::startNode);

        assertGroupWaits();
    }

    @Test
    void waitsIfTheOtherCopyWasOnALostDisk() {
        killNodes();
        cluster.damageWal(A, "second entry");
        cluster.startNode(A);
        cluster.startNode(C);
        cluster.restartEmpty(B);

        assertGroupWaits();
    }

    @Test
    void servesAGroupWhoseEntriesOfALaterTermFollowTheDamage() {
        cluster.moveLeadership(OTHER_GROUP, B);
        cluster.writeCommands(OTHER_GROUP, 5);
        killNodes();
        cluster.damageWal(A, "last entry");
        cluster.damageWal(B, "last entry");
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(OTHER_GROUP)).hasSize(5);
    }

    @Test
    void alternatesBetweenTwoWalsThatFillEachOthersGaps() {
        killNodes();
        for (int index = 0; index < NAMES.size(); index++) {
            cluster.damageWal(index % 2 == 0 ? A : B, NAMES.get(index));
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).isEqualTo(NAMES);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 200})
    void keepsTheEntriesOfASegmentWhoseHeaderIsDamaged(int zeroedBytes) {
        killNodes();
        for (String address : List.of(A, B)) {
            cluster.rewriteWal(address, bytes -> "\0".repeat(zeroedBytes) + bytes.substring(zeroedBytes));
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).isEqualTo(NAMES);
    }

    @Test
    void keepsSalvagedEntriesAcrossACrashBeforeTheGapIsFilled() {
        killNodes();
        cluster.damageWal(A, "first entry");
        cluster.damageWal(B, "third entry");
        for (String address : List.of(A, B)) {
            cluster.startNode(address);
            cluster.runFor(cluster.simulation.getRandom().nextLong(3000));
            cluster.getNode(address).crash();
        }
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).isEqualTo(NAMES);
    }

    @Test
    void continuesWithoutADamagedEntryThatWasNeverCommitted() {
        cluster.getNode(B).kill();
        cluster.proposeNamed(GROUP, A, "uncommitted entry", 0);
        cluster.runFor(100);
        cluster.getNode(A).kill();
        cluster.damageWal(A, "uncommitted entry");
        FOUNDERS.forEach(cluster::startNode);

        assertThat(cluster.awaitConvergence(GROUP)).isEqualTo(NAMES);
        assertThat(cluster.getCounter(A, "worthwise.raft.corruptions")).isEqualTo(1);
    }

    private void killNodes() {
        cluster.getNode(A).kill();
        cluster.getNode(B).kill();
    }

    private void assertGroupWaits() {
        cluster.runFor(10_000);
        for (String address : FOUNDERS) {
            assertThat(cluster.getGroup(address).getStatus().waitReason())
                    .contains("damaged or missing in the WAL of " + A, "recover --partition 1 --accept-data-loss");
        }
    }
}
