package com.worthwise.system.api;

import org.junit.jupiter.params.provider.CsvSource;
import java.time.Duration;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.ValueSource;
import static org.assertj.core.api.Assertions.assertThat;
@Execution(ExecutionMode.CONCURRENT)
class NodeCapacitySimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());

    @ParameterizedTest
    @CsvSource({"1.0, up", "0.5, down"})
    void nodeWithLateHeartbeatsIsUpOnlyWhileItsCoresAreSaturated(double cpuUtilization, String expectedState) {
        api.simulation.setCpuUtilization(cpuUtilization);
        api.dropMessages(message -> message.payload() instanceof HeartbeatRequest && message.sender().startsWith("text-1"));

        api.simulation.runFor(Duration.ofSeconds(15));
        assertThat(getState("text-1")).isEqualTo(expectedState);
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(getState("text-1")).isEqualTo("down");
    }

    @Test
    void pausedNodeIsDownOnASaturatedCluster() {
        api.simulation.setCpuUtilization(1);
        api.cluster.pauseNode("text-1");

        api.simulation.runFor(Duration.ofSeconds(4));
        assertThat(getState("text-1")).isEqualTo("down");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "vector"})
    void refusesASplitThatNoNodeHasMemoryFor(String store) {
        api.workspace.writeOperations(20, index -> api.workspace.createOperation("put", "page-" + index, "text", "apple"));
        api.waitUntilSettled();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> deliver.accept(
                message.payload() instanceof HeartbeatRequest heartbeat ? heartbeat.toBuilder().setMaxReplicaCount(2).build() : message.payload()));
        api.simulation.runFor(Duration.ofSeconds(1));

        String operationId = api.client.sendRequest("POST", "/v1/admin/splits", Map.of("store", store, "workspace_id", api.workspace.id()))
                .requireStatus(202).path("operation_id").asText();
        api.simulation.runFor(Duration.ofSeconds(2));

        JsonNode operation = api.client.sendRequest("GET", "/v1/admin/operations/" + operationId).requireSuccess();
        assertThat(operation.path("state").asText()).isEqualTo("failed");
        assertThat(operation.path("detail").asText()).contains("too many replicas", "memory for 2", "raise node.memory");
        api.simulation.getNetwork().removeInterceptor();
        api.simulation.runFor(Duration.ofSeconds(1));
        api.splitShard(store);
    }

    private String getState(String nodeName) {
        return api.client.sendRequest("GET", "/v1/admin/cluster").requireSuccess().path("nodes").valueStream()
                .filter(node -> node.path("name").asText().equals(nodeName))
                .findFirst().orElseThrow().path("state").asText();
    }
}
