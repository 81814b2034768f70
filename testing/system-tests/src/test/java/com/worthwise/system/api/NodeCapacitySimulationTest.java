package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class NodeCapacitySimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());

    @ParameterizedTest
    @CsvSource({"1.0, up", "0.5, down"})
    void nodeWithLateHeartbeatsIsUpOnlyWhileItsCoresAreSaturated(double cpuUtilization, String expectedState) {
        api.simulation.setCpuUtilization(cpuUtilization);
        api.dropMessages(message -> message.payload() instanceof HeartbeatRequest
                && message.sender().startsWith("text-1"));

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
        api.workspace.writeOperations(
                20, index -> api.workspace.createOperation("put", "page-" + index, "text", "apple"));
        api.waitUntilSettled();
        api.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof HeartbeatRequest heartbeat
                                ? heartbeat.toBuilder().setMaxReplicaCount(2).build()
                                : message.payload()));
        api.simulation.runFor(Duration.ofSeconds(1));

        String operationId = api.client
                .sendRequest("POST", "/v1/admin/splits", Map.of("store", store, "workspace_id", api.workspace.id()))
                .requireStatus(202)
                .path("operation_id")
                .asText();
        api.simulation.runFor(Duration.ofSeconds(2));

        JsonNode operation = api.client
                .sendRequest("GET", "/v1/admin/operations/" + operationId)
                .requireSuccess();
        assertThat(operation.path("state").asText()).isEqualTo("failed");
        assertThat(operation.path("detail").asText())
                .contains("too many replicas", "memory for 2", "raise node.memory");
        api.simulation.getNetwork().removeInterceptor();
        api.simulation.runFor(Duration.ofSeconds(1));
        api.splitShard(store);
    }

    @Test
    void newSaturatedGatewayServesWhatItCanAndRefusesTheRestAtOnce() {
        api.simulation.setCpuUtilization(1);
        // The log takes 100 writes a second, of the 500 that arrive.
        long[] busyUntilNanos = {0};
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            long delayNanos = 0;
            if (message.payload() instanceof WriteRequest write) {
                long nowNanos = api.simulation.getNowNanos();
                busyUntilNanos[0] = Math.max(busyUntilNanos[0], nowNanos) + 10_000_000L * write.getOperationsCount();
                delayNanos = busyUntilNanos[0] - nowNanos;
            }
            api.simulation.schedule(Duration.ofNanos(delayNanos), () -> deliver.accept(message.payload()));
        });
        Map<Integer, List<Long>> millisByStatus = new TreeMap<>();
        for (int index = 0; index < 7000; index++) {
            long startMillis = api.getNowMillis();
            CompletableFuture<Reply> reply =
                    api.client.startRequest("PUT", "/v1/workspaces/w" + index + "/documents/page", "{'text': 'apple'}");
            if (index >= 4000) {
                reply.thenAccept(response -> millisByStatus
                        .computeIfAbsent(response.status(), _ -> new ArrayList<>())
                        .add(api.getNowMillis() - startMillis));
            }
            api.simulation.runFor(Duration.ofMillis(2));
        }
        api.simulation.runFor(Duration.ofSeconds(12));

        assertThat(millisByStatus).containsOnlyKeys(200, 429);
        assertThat(millisByStatus.get(200)).hasSizeGreaterThan(400).allMatch(millis -> millis < 1000);
        assertThat(millisByStatus.get(429)).allMatch(millis -> millis < 50);
    }

    private String getState(String nodeName) {
        return api.client
                .sendRequest("GET", "/v1/admin/cluster")
                .requireSuccess()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("name").asText().equals(nodeName))
                .findFirst()
                .orElseThrow()
                .path("state")
                .asText();
    }
}
