package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.E;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.SealFile;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** When a starting replica may skip a silent voter, and the schedules in which that would lose a committed entry. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class SkippedVoterTest {
    private static final long FENCE_MILLIS = 3000;
    private static final List<String> ADDRESSES = List.of(A, B, C, D, E);

    private final RaftCluster cluster;

    SkippedVoterTest(long seed) {
        cluster = new RaftCluster(seed, seed % 2 == 0 ? RaftCluster.SMALL_LOGS : Settings.DEFAULTS);
        cluster.moveLeadership(GROUP, A);
    }

    @Test
    void resumesAfterACleanStopFromWhichOneVoterNeverReturns() {
        cluster.writeCommands(GROUP, 5);
        cluster.stopNodes(A, B, C);
        cluster.startNode(B);
        cluster.startNode(C);
        cluster.writeCommands(GROUP, 1);

        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(6);
    }

    @Test
    void resumesAfterCrashesAndAnEmptyDiskOnceTheLostVoterIsFenced() {
        cluster.getNode(A).crash();
        cluster.runFor(FENCE_MILLIS);
        // With small logs, only a snapshot retains the fence after these.
        cluster.writeCommands(GROUP, 400);
        cluster.runFor(2000);
        cluster.restartNode(B);
        cluster.restartNode(C);
        cluster.writeCommands(GROUP, 1);
        cluster.restartEmpty(B);
        cluster.writeCommands(GROUP, 1);

        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSizeGreaterThanOrEqualTo(402);
    }

    @Test
    void letsAFencedVoterReplaceALostOne() {
        cluster.getNode(C).pause();
        cluster.runFor(FENCE_MILLIS);
        cluster.writeCommands(GROUP, 5);
        cluster.getNode(A).crash();
        cluster.getNode(C).resume();
        cluster.writeCommands(GROUP, 1);

        assertThat(cluster.controller.getEpoch(C)).isEqualTo(2);
    }

    @Test
    void skipsOneOfFiveVotersAfterAPowerLoss() {
        addVoters(D, E);
        cluster.writeCommands(GROUP, 5);
        ADDRESSES.forEach(address -> cluster.getNode(address).crash());
        List.of(B, C, D, E).forEach(cluster::startNode);
        cluster.writeCommands(GROUP, 1);

        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(6);
    }

    @Test
    void doesNotSkipTwoOfFiveVoters() {
        addVoters(D, E);
        SimulatedDisk oldDisk = copyDiskOfB();
        connectOnly(A, B, E);
        cluster.writeCommands(GROUP, 5);

        checkRollbackOfB(oldDisk, C, D);
    }

    @Test
    void doesNotSkipOneOfFourVoters() {
        addVoters(D);
        SimulatedDisk oldDisk = copyDiskOfB();
        connectOnly(A, B);
        cluster.removeMember(GROUP, D);
        cluster.writeCommands(GROUP, 5);

        checkRollbackOfB(oldDisk, C, D);
    }

    @Test
    void doesNotCountAnAcknowledgmentThatOneOfFiveVotersHasForgotten() {
        addVoters(D, E);
        SimulatedDisk oldDisk = copyDiskOfB();
        // Keepalives pass, so A remains the leader.
        cluster.dropEnvelopes((receiver, _) -> List.of(C, D, E).contains(receiver));
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(50);
        restartBWithoutAskingA(oldDisk);

        cluster.dropEnvelopes((receiver, _) -> List.of(D, E).contains(receiver));
        cluster.runFor(1000);

        assertThat(proposal).as("a command that two of five voters have").isNotDone();
        cluster.network.removeInterceptor();
        cluster.network.healPartitions();
        assertThat(cluster.awaitStatus(proposal)).isNull();
    }

    @Test
    void doesNotCountAVoteThatOneOfFiveVotersHasForgotten() {
        addVoters(D, E);
        cluster.moveLeadership(GROUP, E);
        SimulatedDisk oldDisk = copyDiskOfB();
        Replica candidate = cluster.findMember(GROUP, A);
        long term = cluster.getGroup(E).getStatus().term() + 1;
        // Only B learns of the new term.
        List<RaftEnvelope> delayedRequests = new ArrayList<>();
        cluster.dropEnvelopes((receiver, envelope) -> {
            if (receiver.equals(C) && envelope.hasVoteRequest()) {
                delayedRequests.add(envelope);
            }
            return envelope.getTerm() >= term && !List.of(A, B).contains(receiver);
        });
        cluster.getGroup(E)
                .changeMembership(
                        Action.TRANSFER_LEADERSHIP,
                        candidate,
                        cluster.getGroup(E).getMembership().index());
        cluster.waitUntil("A campaigns", () -> !delayedRequests.isEmpty());
        cluster.runFor(10);
        cluster.network.blockLink(A, B);
        cluster.network.blockLink(B, A);
        cluster.restartWithDisk(B, oldDisk);
        // Without the usual delay, so that A is still a candidate afterwards.
        makeBSkip(candidate);
        assertThat(cluster.getGroup(B).getStatus().term()).isLessThan(term);

        List<RaftEnvelope> observed = new ArrayList<>();
        cluster.dropEnvelopes((receiver, envelope) -> {
            observed.add(envelope);
            return !List.of(A, C).contains(receiver);
        });
        cluster.sendEnvelope(C, delayedRequests.getFirst());
        cluster.runFor(40);

        assertThat(observed).anyMatch(RaftEnvelope::getVoteGranted);
        assertThat(observed).noneMatch(envelope -> envelope.hasAppendRequest() && envelope.getTerm() == term);
    }

    @Test
    void doesNotSealAReplicaThatIsStillRecovering() {
        SimulatedDisk oldDisk = copyDiskOfB();
        commitOnAAndB();
        connectOnly(B, C);
        cluster.restartWithDisk(B, oldDisk);
        cluster.runFor(100);
        cluster.stopNodes(B);

        checkRollbackOfB(cluster.simulation.getDisk(B), C);
    }

    @Test
    void ignoresASealThatComesWithAnOlderWal() {
        SimulatedDisk oldDisk = copyDiskOfB();
        commitOnAAndB();
        cluster.stopNodes(B);
        SimulatedNode reader = cluster.simulation.startNode(B, Settings.DEFAULTS);
        byte[] seal = reader.getDisk().readRecord(SealFile.PATH).orElseThrow();
        reader.crash();
        cluster.simulation.replaceDisk(B, oldDisk);
        SimulatedNode writer = cluster.simulation.startNode(B, Settings.DEFAULTS);
        writer.getDisk().writeRecord(SealFile.PATH, seal);
        writer.crash();

        checkRollbackOfB(oldDisk, C);
    }

    @Test
    void ignoresTheSealOfAnEarlierProcess() {
        cluster.stopNodes(B);
        SimulatedDisk sealedDisk = cluster.simulation.getDisk(B).createCopy();
        cluster.startNode(B);
        cluster.awaitConvergence(GROUP);
        commitOnAAndB();

        checkRollbackOfB(sealedDisk, C);
    }

    @Test
    void takesNoPartBeforeItsNodeHasRegistered() {
        cluster.stopNodes(B);
        cluster.controller.disconnectedAddresses.add(B);
        cluster.startNode(B);
        cluster.runFor(1000);

        assertThat(cluster.getGroup(B).getStatus().waitReason()).contains("controller");
        cluster.controller.disconnectedAddresses.clear();
        cluster.awaitConvergence(GROUP);
    }

    @Test
    void ignoresAFenceThatIsNotCommitted() {
        cluster.moveLeadership(GROUP, C);
        SimulatedDisk oldDisk = copyDiskOfB();
        connectOnly(B, C);
        // The keepalives of B keep C in office, so it appends a fence of A that it cannot replicate.
        cluster.dropEnvelopes((receiver, _) -> receiver.equals(B));
        cluster.runFor(FENCE_MILLIS);
        ReplicaStatus status = cluster.getGroup(C).getStatus();
        assertThat(status.lastPosition().getIndex()).isGreaterThan(status.commitIndex());
        cluster.network.removeInterceptor();
        commitOnAAndB();

        checkRollbackOfB(oldDisk, C);
    }

    @Test
    void ignoresTheFenceOfAVoterThatHasRegisteredAgain() {
        connectOnly(B, C);
        cluster.runFor(FENCE_MILLIS);
        cluster.network.healPartitions();
        cluster.moveLeadership(GROUP, A);
        assertThat(cluster.controller.getEpoch(A)).isEqualTo(2);
        SimulatedDisk oldDisk = copyDiskOfB();
        commitOnAAndB();

        checkRollbackOfB(oldDisk, C);
    }

    @Test
    void formsNoQuorumWithAFencedVoter() {
        cluster.moveLeadership(GROUP, C);
        cluster.controller.disconnectedAddresses.add(A);
        connectOnly(B, C);
        cluster.runFor(FENCE_MILLIS);
        long term = cluster.getGroup(B).getStatus().term();
        connectOnly(A, B);
        cluster.runFor(5000);

        assertThat(cluster.getGroup(B).getStatus().term()).isEqualTo(term);
        cluster.controller.disconnectedAddresses.clear();
        cluster.writeCommands(GROUP, 1);
    }

    @Test
    void appliesAnOperatorsSkipToTheRunningIncarnationOnly() {
        Replica skipped = cluster.findMember(GROUP, A);
        connectOnly(B, C);
        cluster.restartNode(B);
        makeBSkip(skipped);
        cluster.network.healPartitions();
        cluster.moveLeadership(GROUP, A);
        SimulatedDisk oldDisk = copyDiskOfB();
        commitOnAAndB();

        checkRollbackOfB(oldDisk, C);
    }

    private void addVoters(String... addresses) {
        for (String address : addresses) {
            cluster.startNode(address);
            cluster.addVoter(GROUP, address);
        }
    }

    private SimulatedDisk copyDiskOfB() {
        cluster.awaitConvergence(GROUP);
        cluster.runFor(1000);
        return cluster.simulation.getDisk(B).createCopy();
    }

    private void connectOnly(String... addresses) {
        cluster.network.healPartitions();
        ADDRESSES.stream()
                .filter(address -> !List.of(addresses).contains(address))
                .forEach(cluster.network::isolateMachine);
    }

    private void commitOnAAndB() {
        connectOnly(A, B);
        cluster.waitUntil(
                "A or B leads",
                () -> cluster.getGroup(A).isLeader() || cluster.getGroup(B).isLeader());
        cluster.writeCommands(GROUP, 5);
    }

    private void makeBSkip(Replica member) {
        RecoveryStep step = RecoveryStep.newBuilder()
                .setGroupId(GROUP)
                .setSkip(RecoveryStep.Skip.newBuilder().addMembers(Memberships.toMember(member)))
                .build();
        cluster.simulation.waitForResult(cluster.getNode(C)
                .getTransport()
                .call(B, ConsensusMethods.RUN_RECOVERY_STEP, step, Duration.ofSeconds(1)));
        cluster.waitUntil("B serves", () -> cluster.isServing(GROUP, B));
    }

    private void restartBWithoutAskingA(SimulatedDisk disk) {
        cluster.network.blockLink(A, B);
        cluster.network.blockLink(B, A);
        cluster.restartWithDisk(B, disk);
        cluster.waitUntil("B serves", () -> cluster.isServing(GROUP, B));
    }

    /** B loses five commands that {@code reachableAddresses} lack too. It must wait for A, which has them. */
    private void checkRollbackOfB(SimulatedDisk oldDisk, String... reachableAddresses) {
        connectOnly(Stream.concat(Stream.of(B), Stream.of(reachableAddresses)).toArray(String[]::new));
        cluster.restartWithDisk(B, oldDisk);
        cluster.runFor(6000);

        assertThat(cluster.getGroup(B).getStatus().waitReason()).contains(A);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }
}
