package com.worthwise.system.topology;

import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A gateway restarts with a saved directory that lists partitions which a forced recovery has superseded. */
class SavedDirectoryTest {
    private static final List<String> WORKSPACE_IDS = SplitCluster.listWorkspacesInKeyOrder();

    private final SplitCluster split = new SplitCluster(3, Map.of());
    private final SimulatedCluster cluster = split.cluster;

    @Test
    void gatewayLoadsASupersededChildWhoseSuccessorItNeverReceived() {
        String survivorName = split.followerNames.getFirst();
        List<String> lostNames = List.of(split.leaderName, split.followerNames.getLast());
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(6));
        omitNewPartitionsFromDirectory();
        split.splitPartition(WORKSPACE_IDS.get(9));
        cluster.waitFor(Duration.ofSeconds(3));
        lostNames.forEach(cluster::destroyNode);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> deliver.accept(message.payload()));
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(3));
        for (String name : lostNames) {
            split.recoverWithDataLoss(survivorName, name);
        }
        split.assertPagesReadable();

        List<String> gatewayNames = cluster.listNodes("gateway");
        gatewayNames.forEach(cluster::killNode);
        gatewayNames.forEach(cluster::startNode);

        cluster.getSimulation()
                .runUntil(
                        "the gateways are ready",
                        SplitCluster.TIMEOUT,
                        () -> gatewayNames.stream()
                                .allMatch(name -> cluster.getNode(name).isReadyForRequests()));
        split.assertPagesReadable();
    }

    /** Stands for a controller that is lost between the entries that publish a parent's new range and its child. */
    private void omitNewPartitionsFromDirectory() {
        List<Long> knownIds = split.listPartitions("").stream()
                .map(partition -> Long.parseLong(partition.shardId()))
                .toList();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof HeartbeatResponse response && response.hasDirectory()) {
                HeartbeatResponse.Builder filtered = response.toBuilder();
                filtered.getDirectoryBuilder()
                        .clearPartitions()
                        .addAllPartitions(response.getDirectory().getPartitionsList().stream()
                                .filter(location -> knownIds.contains(location.getPartitionId()))
                                .toList());
                deliver.accept(filtered.build());
            } else {
                deliver.accept(message.payload());
            }
        });
    }
}
