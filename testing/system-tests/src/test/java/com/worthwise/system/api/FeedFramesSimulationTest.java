package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the calls of the feed and of backlog reports, between 6 store nodes and 3 log nodes. */
final class FeedFramesSimulationTest {
    private static final int NODE_PAIR_COUNT = 6 * 3;
    private static final int SECOND_COUNT = 4;

    private int callCount;

    @ParameterizedTest
    @ValueSource(ints = {3, 60})
    void callsAreBoundedByThePairsOfNodes(int partitionCount) {
        SimulatedApi api = new SimulatedApi(1, Map.of("log.initial_partition_count", Integer.toString(partitionCount)));
        api.simulation.runFor(Duration.ofSeconds(5));
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!message.response() && message.method().name().matches(".*_changes|report_backlog.*")) {
                callCount++;
            }
            deliver.accept(message.payload());
        });

        api.simulation.runFor(Duration.ofSeconds(SECOND_COUNT));
        int idleCallsPerSecond = callCount / SECOND_COUNT;
        callCount = 0;
        long endNanos =
                api.simulation.getNowNanos() + Duration.ofSeconds(SECOND_COUNT).toNanos();
        while (api.simulation.getNowNanos() < endNanos) {
            List<Map<String, String>> puts = IntStream.range(0, 100)
                    .mapToObj(index -> Map.of(
                            "op", "put", "workspace_id", "workspace-" + index, "document_id", "page", "text", "text"))
                    .toList();
            api.client
                    .sendRequest("POST", "/v1/batch", Map.of("operations", puts))
                    .requireSuccess();
            api.simulation.runFor(Duration.ofMillis(50));
        }

        int busyCallsPerSecond = callCount / SECOND_COUNT;
        System.out.printf(
                "partitionCount=%d idleCallsPerSecond=%d busyCallsPerSecond=%d%n",
                partitionCount, idleCallsPerSecond, busyCallsPerSecond);
        assertThat(idleCallsPerSecond).isBetween(1, 3 * NODE_PAIR_COUNT);
        assertThat(busyCallsPerSecond).isBetween(1, 16 * NODE_PAIR_COUNT);
    }

    @Test
    void busyStoresFetchFromTheirOwnZone() {
        SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.SEPARATE_ROLES, Map.of(), 3);
        SimulatedApi api = new SimulatedApi(1, cluster, SimulatedApi.GATEWAY);
        Map<Boolean, Integer> changeCountsBySameZone = new HashMap<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof PollChangesResponse poll) {
                changeCountsBySameZone.merge(
                        findZone(cluster, message.sender()).equals(findZone(cluster, message.receiver())),
                        poll.getBatchesList().stream()
                                .mapToInt(FetchChangesResponse::getChangesCount)
                                .sum(),
                        Integer::sum);
            }
            deliver.accept(message.payload());
        });
        for (int index = 0; index < 100; index++) {
            if (index == 50) {
                changeCountsBySameZone.clear();
            }
            api.workspace.putText("page-" + index, "text");
            api.simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(changeCountsBySameZone.get(true)).isGreaterThan(200);
        assertThat(changeCountsBySameZone.getOrDefault(false, 0)).isZero();
    }

    private static String findZone(SimulatedCluster cluster, String address) {
        return cluster.getFailureDomain(address.substring(0, address.indexOf(':')));
    }
}
