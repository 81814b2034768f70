package com.worthwise.control;

import static com.worthwise.control.FakeCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that start with old and empty disks. No second controller may answer their heartbeats. */
class SeedRestartTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

    private final FakeCluster cluster =
            new FakeCluster(1, Settings.DEFAULTS.with(ControlSettings.EXPECTED_NODE_COUNT, "1"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainedSeedsThatReturnEmptyJoinTheExistingCluster(boolean seedHistoryLost) {
        drainAndEmptySeeds();
        if (seedHistoryLost) {
            removeHistories(0, 1, 2);
        }

        startNodes(0, 1, 2);

        assertThat(cluster.getStatus().getNodesCount()).isEqualTo(6);
    }

    @Test
    void onlySeedRestartsWhileTheSecondNodeIsALearner() {
        startOnlySeed(new MemoryHistory());
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchLogRequest)) {
                deliver.accept(message.payload());
            }
        });
        startNodes(1);
        assertThat(cluster.histories.get(getAddress(0)).readMembership().getMembersList())
                .hasSize(2);
        killNodes(0);
        cluster.simulation.getNetwork().removeInterceptor();

        startNodes(0);

        assertThat(cluster.getStatus().getControllerVoterNamesList()).hasSize(2);
    }

    @Test
    void onlySeedWaitsWithADiskFromBeforeTheGrowth() {
        checkOnlySeedWaits(startOnlySeed(new MemoryHistory()));
    }

    @Test
    @ExpectedToFail(
            value = "Every input equals that of a restart of a cluster of one node",
            withExceptions = KnownFailure.class)
    void onlySeedWithoutAHistoryWaitsWithADiskFromBeforeTheGrowth() {
        checkOnlySeedWaits(startOnlySeed(SeedHistory.NONE));
    }

    @Test
    void onlySeedWithoutAHistoryWaitsWithAnEmptyDiskAlthoughItExpectsOneNode() {
        startOnlySeed(SeedHistory.NONE);
        checkOnlySeedWaits(new SimulatedDisk());
    }

    @Test
    void onlySeedWithoutAHistoryWaitsForTheSeedsThatItsOldDiskDoesNotKnow() {
        SimulatedDisk oldDisk = startOnlySeed(SeedHistory.NONE);
        cluster.seedAddresses = List.of(getAddress(0), getAddress(1), getAddress(2));
        checkOnlySeedWaits(oldDisk);
    }

    @Test
    void onlySeedWithoutAHistoryAsksAMemberThatCallsIt() {
        SimulatedDisk oldDisk = startOnlySeed(SeedHistory.NONE);
        startNodes(1, 2);
        killNodes(1, 2);
        replaceDisk(0, oldDisk);

        startNodes(0, 1);

        assertThat(cluster.lastResponses.keySet()).isEmpty();
    }

    @Test
    void oneSeedWithEvidenceFoundsTheCluster() {
        removeHistories(0, 2);

        startNodes(0, 1, 2);

        assertThat(cluster.lastResponses).hasSize(3);
    }

    @Test
    void formerVotersWaitWhileEveryCurrentOneButAnOldDiskIsDown() {
        checkFormerVotersWait();
    }

    @Test
    void formerVotersWaitIfOnlyTheOldDiskHasAHistory() {
        checkFormerVotersWait(0, 1);
    }

    @Test
    @ExpectedToFail(
            value = "Every input equals that of a restart of three voters with one replaced machine",
            withExceptions = KnownFailure.class)
    void formerVotersWithoutAnyHistoryWait() {
        checkFormerVotersWait(0, 1, 2);
    }

    private void checkFormerVotersWait(int... indexesWithoutHistory) {
        startNodes(0, 1, 2, 3);
        SimulatedDisk oldDisk = cluster.simulation.getDisk(getAddress(2)).createCopy();
        killNodes(0);
        drainNode(0);
        startNodes(4);
        drainNode(1);
        killNodes(3, 4);
        replaceDisk(1, new SimulatedDisk());
        replaceDisk(2, oldDisk);
        removeHistories(indexesWithoutHistory);

        startNodes(0, 1, 2);

        KnownFailure.runAssertion(
                () -> assertThat(cluster.lastResponses.keySet()).isEmpty());
        startNodes(3, 4);
        assertThat(cluster.lastResponses).hasSize(5);
    }

    @Test
    void drainedSeedsThatReturnEmptyWaitWhileTheControllerIsDown() {
        drainAndEmptySeeds();
        killNodes(3, 4, 5);
        removeHistories(0, 1, 2);

        startNodes(0, 1, 2);

        assertThat(cluster.lastResponses.keySet()).isEmpty();
    }

    @Test
    void onlySeedWithoutAHistoryWaitsAlthoughANewNodeCalls() {
        startOnlySeed(SeedHistory.NONE);
        startNodes(1, 2);
        killNodes(1, 2);
        replaceDisk(0, new SimulatedDisk());

        startNodes(0, 3);

        assertThat(cluster.lastResponses.keySet()).isEmpty();
    }

    private void drainAndEmptySeeds() {
        startNodes(0, 1, 2, 3, 4, 5);
        for (int index = 0; index < 3; index++) {
            drainNode(index);
            replaceDisk(index, new SimulatedDisk());
        }
    }

    /** Returns a copy of the seed's disk. */
    private SimulatedDisk startOnlySeed(SeedHistory history) {
        cluster.seedAddresses = List.of(getAddress(0));

        startNodes(0);
        killNodes(0);
        cluster.histories.put(getAddress(0), history);
        startNodes(0);
        return cluster.simulation.getDisk(getAddress(0)).createCopy();
    }

    private void checkOnlySeedWaits(SimulatedDisk disk) {
        startNodes(1, 2);
        killNodes(1, 2);
        replaceDisk(0, disk);

        startNodes(0);

        KnownFailure.runAssertion(
                () -> assertThat(cluster.lastResponses.keySet()).isEmpty());
        startNodes(1, 2);
        assertThat(cluster.lastResponses).hasSize(3);
    }

    private void startNodes(int... indexes) {
        cluster.lastResponses.clear();
        IntStream.of(indexes).forEach(cluster::startNode);
        cluster.simulation.runFor(SETTLING_TIME);
    }

    private void killNodes(int... indexes) {
        IntStream.of(indexes)
                .forEach(index -> cluster.nodes.get(getAddress(index)).kill());
    }

    private void replaceDisk(int index, SimulatedDisk disk) {
        killNodes(index);
        cluster.simulation.replaceDisk(getAddress(index), disk);
    }

    private void drainNode(int index) {
        cluster.waitForOperation(cluster.startOperation(StartOperationRequest.newBuilder()
                .setDrain(StartOperationRequest.Drain.newBuilder().setNodeName("node" + index))));
    }

    private void removeHistories(int... indexes) {
        IntStream.of(indexes).forEach(index -> cluster.histories.put(getAddress(index), SeedHistory.NONE));
    }
}
