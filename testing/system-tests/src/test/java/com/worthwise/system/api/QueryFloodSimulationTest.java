package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches through two gateways share a query embedder that serves a fixed rate in the order of arrival. All times are virtual. */
@Execution(ExecutionMode.CONCURRENT)
class QueryFloodSimulationTest {
    private static final int CAPACITY_PER_SECOND = 100;
    private static final int TICKS_PER_SECOND = 10;
    private static final int SECOND_COUNT = 20;

    private final SimulatedApi api = new SimulatedApi(1, Map.of("log.initial_partition_count", "1"));
    private final List<ApiClient> gateways = List.of(api.client, api.connectToGateway("gateway-2", "api-client:2"));
    private final List<TimedReply> floodReplies = new ArrayList<>();
    private final List<TimedReply> otherReplies = new ArrayList<>();

    private record TimedReply(int status, long elapsedMillis) {}

    @ParameterizedTest
    @CsvSource({"2, 1, 0", "6, 1, 0", "3, 5, 0", "3, 1, 100"})
    void floodFailsNoSearchOfAnotherWorkspace(int loadFactor, int floodingWorkspaceCount, int latencyMillis) {
        configureEmbedder(Map.of("max_inputs_per_second", CAPACITY_PER_SECOND, "latency_ms", latencyMillis));
        sendSearches(loadFactor * CAPACITY_PER_SECOND, floodingWorkspaceCount);

        assertThat(otherReplies)
                .hasSize(SECOND_COUNT * TICKS_PER_SECOND)
                .allMatch(reply -> reply.status() == 200 && reply.elapsedMillis() < 1500);
        assertThat(floodReplies).allMatch(reply -> reply.status() == 200 || reply.status() == 429);
        assertThat(floodReplies.stream().filter(reply -> reply.status() == 200).count())
                .isGreaterThan(SECOND_COUNT * CAPACITY_PER_SECOND / 2);
        assertThat(floodReplies).anyMatch(reply -> reply.status() == 429 && reply.elapsedMillis() < 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void busyWorkspaceIsNotRefusedByASlowEmbedderWithCapacity(int latencyMillis) {
        configureEmbedder(Map.of("latency_ms", latencyMillis));
        sendSearches(2 * CAPACITY_PER_SECOND, 1);

        assertThat(floodReplies)
                .hasSize(SECOND_COUNT * 2 * CAPACITY_PER_SECOND)
                .allMatch(reply -> reply.status() == 200);
    }

    private void configureEmbedder(Map<String, Object> fields) {
        api.workspace.putText("page", "apple");
        api.waitUntilSettled();
        api.cluster.getOperator().configureQueryEmbedder(fields);
    }

    private void sendSearches(int floodRate, int floodingWorkspaceCount) {
        for (int tick = 0; tick < SECOND_COUNT * TICKS_PER_SECOND; tick++) {
            int floodCount = floodRate / TICKS_PER_SECOND;
            for (int index = 0; index < floodCount; index++) {
                startSearch(index, "flood-" + index % floodingWorkspaceCount, floodReplies);
                api.simulation.runFor(Duration.ofSeconds(1).dividedBy(floodRate));
            }
            startSearch(tick, "other-" + tick % 7, otherReplies);
        }
        api.simulation.runFor(Duration.ofSeconds(3));
    }

    private void startSearch(int index, String workspaceId, List<TimedReply> replies) {
        long startMillis = api.getNowMillis();
        gateways.get(index % gateways.size())
                .startRequest("POST", "/v1/workspaces/" + workspaceId + "/search", "{'query': 'apple'}")
                .thenAccept(reply -> replies.add(new TimedReply(reply.status(), api.getNowMillis() - startMillis)));
    }
}
