package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Operation;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.JoinTimelineRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a forced recovery, the stores reach both the recovered log node and those that it has declared lost. */
class DiscardedFeedTest {
    private final SplitCluster split = new SplitCluster(3, Map.of());
    private final SimulatedCluster cluster = split.cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetStoresFetchNoDiscardedVersionFromTheLostNodes(boolean earlierRelease) {
        if (earlierRelease) {
            recoverAsAnEarlierRelease();
        }
        String survivorName = split.followerNames.getFirst();
        List<String> lostNames = List.of(split.leaderName, split.followerNames.getLast());
        String survivorAddress = SimulatedCluster.getAddress(survivorName);
        cluster.getSimulation().getNetwork().isolateMachine(survivorAddress);
        split.writePages(1);
        lostNames.forEach(cluster::pauseNode);
        cluster.getSimulation().getNetwork().healPartitions();
        for (String name : lostNames) {
            cluster.getSimulation().getNetwork().blockLink(survivorAddress, SimulatedCluster.getAddress(name));
            cluster.getSimulation().getNetwork().blockLink(SimulatedCluster.getAddress(name), survivorAddress);
        }
        List<String> otherNames = Stream.of("text", "metadata", "vector", "gateway")
                .flatMap(role -> cluster.listNodes(role).stream())
                .toList();
        otherNames.forEach(cluster::pauseNode);
        lostNames.forEach(name -> split.recoverWithDataLoss(survivorName, name));
        lostNames.forEach(cluster::resumeNode);
        cluster.waitFor(Duration.ofSeconds(3));
        otherNames.forEach(cluster::resumeNode);
        if (!earlierRelease) {
            otherNames.forEach(name -> split.adoptNode(survivorName, name, false));
        }
        cluster.waitFor(Duration.ofSeconds(12));

        lostNames.forEach(cluster::destroyNode);
        cluster.waitFor(Duration.ofSeconds(40));

        Operation.Verification verification = split.operator
                .waitForOperation(split.operator.startOperation("verifications", Map.of()), SplitCluster.TIMEOUT)
                .result();
        assertThat(verification.checkedDocumentCount()).isEqualTo(split.textsByWorkspace.size());
        assertThat(verification.countDifferences()).isZero();
    }

    /** A forced recovery then keeps the timeline and the partition's ID, so the lost nodes still answer the stores. */
    private void recoverAsAnEarlierRelease() {
        cluster.getSimulation()
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        switch (message.payload()) {
                            case PartitionReplacement replacement ->
                                replacement.toBuilder()
                                        .setNewPartitionId(replacement.getPartitionId())
                                        .build();
                            case JoinTimelineRequest join ->
                                join.toBuilder()
                                        .setTimeline(Timelines.createRoot(join.getExpectedTimelineId()))
                                        .build();
                            default -> message.payload();
                        }));
    }
}
