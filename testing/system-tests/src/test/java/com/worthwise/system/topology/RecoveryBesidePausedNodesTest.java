package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A call to a paused node ends only at its timeout. Times are simulated. */
final class RecoveryBesidePausedNodesTest {
    @Test
    void waitsForAPausedNodeInFewRounds() {
        SimulatedCluster cluster = new SimulatedCluster(1, "all=3", Map.of());
        List<String> names = cluster.listNodes("log");
        cluster.waitFor(Duration.ofSeconds(5));
        names.subList(1, 3).forEach(cluster::pauseNode);
        cluster.waitFor(Duration.ofSeconds(5));
        long startNanos = cluster.getSimulation().getNowNanos();

        RecoverLostNodeResponse response = cluster.callNode(
                names.getFirst(),
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(names.get(1))
                        .setAcceptDataLoss(true)
                        .build());

        assertThat(response.getPendingGroupIdsList()).isEmpty();
        assertThat(response.getLossyGroupIdsList()).hasSize(3);
        assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(25));
    }
}
