package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In virtual time no process stalls, so any change of the controller's leader is a defect. */
final class ControllerStartTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void controllerKeepsItsLeaderAfterAStart(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, SimulatedCluster.SEPARATE_ROLES, Map.of());
        String leaderName = readStatus(cluster).required("controller_leader").asText();

        for (int sampleIndex = 0; sampleIndex < 300; sampleIndex++) {
            JsonNode status = readStatus(cluster);
            assertThat(status.path("controller_leader").asText()).isEqualTo(leaderName);
            assertThat(status.required("nodes"))
                    .allMatch(node -> node.path("state").asText().equals("up"));
            cluster.waitFor(Duration.ofMillis(100));
        }
    }

    private static JsonNode readStatus(SimulatedCluster cluster) {
        return cluster.getOperator()
                .sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree();
    }
}
