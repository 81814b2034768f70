package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.E;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** B is the controller replica that restarts. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class WitnessedFenceTest {
    private static final long CONTROLLER = RaftHost.CONTROLLER_GROUP_ID;
    private static final long FENCE_MILLIS = 12_000;

    private final RaftCluster cluster;

    WitnessedFenceTest(long seed) {
        cluster = new RaftCluster(seed, Settings.DEFAULTS, CONTROLLER);
        cluster.writeCommands(CONTROLLER, 1);
        cluster.awaitConvergence(CONTROLLER);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void oldDiskCatchesUpWithoutAFencedMinority(int voterCount) {
        List<String> lostAddresses = voterCount == 3 ? List.of(C) : addTwoVoters();
        SimulatedDisk oldDisk = copyDiskOfB();
        lostAddresses.forEach(address -> cluster.getNode(address).kill());
        cluster.runFor(3000);
        cluster.writeCommands(CONTROLLER, 3);

        cluster.restartWithDisk(B, oldDisk);
        cluster.runFor(500);
        cluster.restartNode(B);

        cluster.waitUntil("B serves", () -> cluster.isServing(CONTROLLER, B));
        cluster.writeCommands(CONTROLLER, 1);
        lostAddresses.forEach(cluster::startNode);
        assertThat(cluster.awaitConvergence(CONTROLLER)).hasSize(5);
    }

    @Test
    void returnedVoterReplacesALostWitness() {
        fenceC();
        cluster.network.healPartitions();
        cluster.awaitConvergence(CONTROLLER);
        cluster.runFor(1500);

        cluster.getNode(A).crash();

        cluster.writeCommands(CONTROLLER, 1);
        assertThat(cluster.findLeader(CONTROLLER)).isIn(B, C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedVoterReplacesAWitnessThatHasExited(boolean paused) {
        if (paused) {
            cluster.getNode(C).pause();
            cluster.runFor(FENCE_MILLIS);
        } else {
            fenceC();
        }
        SimulatedDisk oldDisk = copyDiskOfB();
        cluster.getNode(A).kill();
        cluster.network.healPartitions();
        cluster.getNode(C).resume();

        cluster.writeCommands(CONTROLLER, 1);

        cluster.getNode(C).crash();
        cluster.startNode(A);
        assertOldDiskWaitsFor(oldDisk, List.of(C));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningVoterFencesNobody(boolean paused) {
        if (paused) {
            cluster.getNode(C).pause();
        }
        fenceC();
        List<FenceRequest> requestsOfC = new ArrayList<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof FenceRequest request
                    && message.sender().equals(C)) {
                requestsOfC.add(request);
            }
            deliver.accept(message.payload());
        });

        cluster.network.healPartitions();
        cluster.getNode(C).resume();
        cluster.runFor(5000);

        assertThat(requestsOfC).isNotEmpty().noneMatch(FenceRequest::hasFence);
    }

    /** C cannot observe the exit of A, so a fence of B with A as its witness would stay in force. */
    @ParameterizedTest
    @ValueSource(ints = {500, 1000})
    void isolatedVoterDoesNotFenceThePeerThatItLostFirst(int delayMillis) {
        cluster.network.blockLink(B, C);
        cluster.network.blockLink(C, B);
        cluster.runFor(delayMillis);
        fenceC();

        cluster.getNode(A).kill();
        cluster.network.healPartitions();

        cluster.writeCommands(CONTROLLER, 1);
        assertThat(cluster.findLeader(CONTROLLER)).isIn(B, C);
    }

    /** C keeps the first fence. With a second one at A, B could restart through C, commit with it, and then restart through A. */
    @Test
    void advertisesNoFenceWhoseWitnessesLackAnUnrevokedOne() {
        cluster.moveLeadership(CONTROLLER, C);
        SimulatedDisk oldDisk = copyDiskOfB();
        cutLinkOfB(A);
        cutLinkOfB(C);
        cluster.getNode(B).crash();
        cutLinkOfB(A);
        cluster.startNode(B);
        cluster.runFor(FENCE_MILLIS);
        cluster.network.isolateMachine(A);
        cluster.runFor(2000);
        cluster.writeCommands(CONTROLLER, 1);

        cluster.getNode(B).crash();
        cluster.getNode(C).crash();
        cluster.network.healPartitions();

        assertOldDiskWaitsFor(oldDisk, List.of(C));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void votersRestartAfterCleanStopsBesideAFencedMinority(int voterCount) {
        List<String> lostAddresses = voterCount == 3 ? List.of(C) : addTwoVoters();
        lostAddresses.forEach(cluster.network::isolateMachine);
        cluster.runFor(FENCE_MILLIS);

        for (int round = 0; round < 2; round++) {
            List.of(A, B).forEach(cluster::stopNodes);
            cluster.startNode(A);
            cluster.runFor(5000L * round);
            cluster.startNode(B);
            cluster.writeCommands(CONTROLLER, 1);
            cluster.runFor(3000);
        }

        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(CONTROLLER)).hasSize(3);
    }

    @Test
    void voterThatStopsAgainWhileItWaitsForItsWitnessKeepsItsSeal() {
        fenceC();
        cluster.stopNodes(A, B);
        cluster.startNode(B);
        cluster.runFor(5000);
        cluster.stopNodes(B);

        List.of(A, B).forEach(cluster::startNode);

        cluster.writeCommands(CONTROLLER, 1);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(CONTROLLER)).hasSize(2);
    }

    /** The second process of B inherits the same fence, and revokes it after A has sealed it. */
    @Test
    void witnessDoesNotConfirmTheSealOfAnEarlierProcess() {
        fenceC();
        cluster.stopNodes(B);
        SimulatedDisk sealedDisk = copyDiskOfB();
        cluster.startNode(B);
        cluster.writeCommands(CONTROLLER, 1);
        cluster.runFor(3000);
        cluster.stopNodes(A);
        cluster.network.healPartitions();
        cluster.writeCommands(CONTROLLER, 1);
        cluster.getNode(B).crash();
        cluster.getNode(C).crash();
        cluster.startNode(A);

        assertOldDiskWaitsFor(sealedDisk, List.of(C));
    }

    @Test
    void formsNoQuorumWithAFencedVoterBeforeAWitnessKnows() {
        fenceC();

        assertNoCommitWithoutA();
    }

    @Test
    void keepsTheFenceOfAnEarlierIncarnation() {
        fenceC();
        dropMessages((_, payload) -> payload instanceof FenceRequest);
        cluster.network.healPartitions();
        cluster.restartNode(B);
        cluster.waitUntil("B serves", () -> cluster.isServing(CONTROLLER, B));

        assertNoCommitWithoutA();
    }

    @Test
    void delayedRequestDoesNotRestoreARevokedFence() {
        List<FenceRequest> requests = new ArrayList<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof FenceRequest request
                    && request.getFence().getOwner().getAddress().equals(B)
                    && message.receiver().equals(A)) {
                requests.add(request);
            }
            deliver.accept(message.payload());
        });
        fenceC();
        cluster.network.removeInterceptor();
        cluster.network.healPartitions();
        cluster.runFor(3000);
        SimulatedDisk oldDisk = copyDiskOfB();
        cluster.network.isolateMachine(A);
        cluster.runFor(2000);
        cluster.writeCommands(CONTROLLER, 1);
        cluster.getNode(B).crash();
        cluster.getNode(C).crash();
        cluster.network.healPartitions();
        cluster.runFor(3000);

        cluster.simulation.waitForResult(cluster.getNode(A)
                .getTransport()
                .call(A, ConsensusMethods.EXCHANGE_FENCE, requests.getLast(), RaftCluster.TIMEOUT));

        assertOldDiskWaitsFor(oldDisk, List.of(C));
    }

    @Test
    void laggingReplicaWitnessesNoFence() {
        cluster.moveLeadership(CONTROLLER, B);
        SimulatedDisk oldDisk = copyDiskOfB();
        cluster.dropEnvelopes((receiver, _) -> receiver.equals(A));
        cluster.writeCommands(CONTROLLER, 1);
        cluster.getNode(C).kill();
        cluster.runFor(FENCE_MILLIS);

        assertOldDiskWaitsFor(oldDisk, List.of(C));
    }

    @Test
    void ignoresAFenceThatOneWitnessHasDiscarded() {
        List<String> fencedAddresses = addTwoVoters();
        cluster.moveLeadership(CONTROLLER, B);
        fencedAddresses.forEach(cluster.network::isolateMachine);
        cluster.runFor(FENCE_MILLIS);
        SimulatedDisk oldDisk = copyDiskOfB();
        dropMessages((receiver, payload) -> (receiver.equals(A) && payload instanceof FenceRequest)
                || (List.of(A, C).contains(receiver) && payload instanceof RaftEnvelope));
        cluster.network.healPartitions();
        cluster.runFor(3000);
        cluster.writeCommands(CONTROLLER, 1);

        assertOldDiskWaitsFor(oldDisk, fencedAddresses);
    }

    @Test
    void voterThatIsNoSeedRecreatesItsReplicaOnAnEmptyDisk() {
        fenceC();

        cluster.restartWithDisk(B, new SimulatedDisk());

        cluster.writeCommands(CONTROLLER, 1);
        assertThat(cluster.isServing(CONTROLLER, B)).isTrue();
    }

    private void fenceC() {
        cluster.network.isolateMachine(C);
        cluster.runFor(FENCE_MILLIS);
    }

    private void cutLinkOfB(String address) {
        cluster.network.healPartitions();
        cluster.network.blockLink(B, address);
        cluster.network.blockLink(address, B);
        cluster.runFor(FENCE_MILLIS);
    }

    private List<String> addTwoVoters() {
        for (String address : List.of(D, E)) {
            cluster.startNode(address);
            cluster.addVoter(CONTROLLER, address);
        }
        cluster.awaitConvergence(CONTROLLER);
        return List.of(D, E);
    }

    private SimulatedDisk copyDiskOfB() {
        return cluster.simulation.getDisk(B).createCopy();
    }

    private void dropMessages(BiPredicate<String, Object> filter) {
        cluster.network.setInterceptor((message, deliver) -> {
            if (!filter.test(message.receiver(), message.payload())) {
                deliver.accept(message.payload());
            }
        });
    }

    private void assertNoCommitWithoutA() {
        cluster.getNode(A).pause();
        cluster.network.healPartitions();
        cluster.runFor(10_000);
        assertThat(List.of(B, C))
                .noneMatch(address -> cluster.awaitStatus(cluster.proposeCommand(CONTROLLER, address, 0)) == null);

        cluster.network.removeInterceptor();
        cluster.getNode(A).resume();
        cluster.writeCommands(CONTROLLER, 1);
        cluster.awaitConvergence(CONTROLLER);
    }

    private void assertOldDiskWaitsFor(SimulatedDisk oldDisk, List<String> addresses) {
        addresses.forEach(address -> cluster.getNode(address).crash());
        cluster.restartWithDisk(B, oldDisk);
        cluster.runFor(10_000);
        assertThat(cluster.isServing(CONTROLLER, B)).isFalse();

        cluster.network.removeInterceptor();
        addresses.forEach(cluster::startNode);
        assertThat(cluster.awaitConvergence(CONTROLLER)).hasSizeGreaterThan(1);
    }
}
