package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One workspace sends ten times what a stage can do. The network delays each of that stage's messages by the time of its work. */
@Execution(ExecutionMode.CONCURRENT)
class FloodSimulationTest {
    private static final int CAPACITY_PER_SECOND = 50;
    private static final int TICKS_PER_SECOND = 20;
    private static final long FLOOD_WORK_NANOS = 1_000_000_000 / CAPACITY_PER_SECOND;

    /** The stage's queue is bounded, as the real ones are. */
    private static final long MAX_QUEUE_NANOS = 1_000_000_000;

    private static final String FLOOD = "/v1/workspaces/flood";
    private static final String SEARCH = "{'query': 'apple'}";

    private final SimulatedApi api =
            new SimulatedApi(1, Map.of("log.initial_partition_count", "1", "gateway.hedge_delay", "2s"));
    private final ApiClient secondGateway = api.connectToGateway("gateway-2", "api-client:2");
    private long baseDelayNanos;
    private long busyUntilNanos;
    private int requestCount;

    private record TimedReply(int status, long elapsedMillis) {}

    private record Traffic(List<TimedReply> flood, List<TimedReply> others) {}

    @BeforeEach
    void shareOneStage() {
        api.workspace.putText("page", "apple");
        new TestWorkspace(api.client, "flood").putText("page", "apple");
        api.waitUntilSettled();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            long workNanos = switch (message.payload()) {
                case SearchVectorsRequest search -> computeWorkNanos(search.getWorkspaceKey());
                case WriteRequest write ->
                    write.getOperationsList().stream()
                            .mapToLong(operation -> computeWorkNanos(operation.getKey()))
                            .sum();
                default -> 0;
            };
            if (workNanos == 0) {
                deliver.accept(message.payload());
            } else {
                long nowNanos = api.simulation.getNowNanos();
                busyUntilNanos = Math.min(Math.max(busyUntilNanos, nowNanos) + workNanos, nowNanos + MAX_QUEUE_NANOS);
                api.simulation.schedule(
                        Duration.ofNanos(baseDelayNanos + busyUntilNanos - nowNanos),
                        () -> deliver.accept(message.payload()));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "readers"})
    void floodOfRevocationsDoesNotDelayOthersAndIsRefusedOnlyByItsPool(String kind) {
        long usualMillis = computePercentile(sendTraffic(kind, 0, true, 6).others(), 99);
        // These 5,000 requests fit in the pool.
        Traffic firstSeconds = sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 10);
        sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 10);
        int earlierServedCount = firstSeconds.flood().size();
        Traffic traffic = sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 10);

        assertThat(traffic.others()).allMatch(reply -> reply.status() == 200);
        assertThat(computePercentile(traffic.others(), 99))
                .isLessThanOrEqualTo(usualMillis + 2 * 1000 / CAPACITY_PER_SECOND);
        assertThat(firstSeconds.flood())
                .hasSizeGreaterThan(earlierServedCount)
                .allMatch(reply -> reply.status() == 200);
        assertThat(computePercentile(selectReplies(traffic.flood(), 429), 90)).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"patch", "readers"})
    void floodOfPatchesDelaysNoDeleteOfItsWorkspace(String kind) {
        sendTraffic(kind, 0, true, 6);
        List<TimedReply> deletes = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            recordReply(startFloodRequest("delete"), deletes);
            sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 1);
        }

        assertThat(deletes).hasSize(20).allMatch(reply -> reply.status() == 200 && reply.elapsedMillis() < 1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"search", "put", "patch", "batch"})
    void floodThroughOneGatewayDoesNotDelayTheSearchesOfAnother(String kind) {
        long usualMillis = computePercentile(sendTraffic(kind, 0, true, 6).others(), 99);
        sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 20);
        Traffic traffic = sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 10);

        assertThat(traffic.others()).allMatch(reply -> reply.status() == 200);
        // The stage is not preemptive, so a search can wait for two operations of the flood.
        assertThat(computePercentile(traffic.others(), 99))
                .isLessThanOrEqualTo(usualMillis + 2 * 1000 / CAPACITY_PER_SECOND);
        assertThat(selectReplies(traffic.flood(), 200)).isNotEmpty();
        assertThat(computePercentile(selectReplies(traffic.flood(), 429), 90)).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"search", "put", "patch", "delete", "batch"})
    void floodStartsLittleWorkBeforeItIsThrottled(String kind) {
        long usualMillis = computePercentile(sendTraffic(kind, 0, true, 6).others(), 99);
        Traffic firstSeconds = sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 2);
        Traffic laterSeconds = sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 5);

        assertThat(computePercentile(firstSeconds.others(), 99)).isLessThan(MAX_QUEUE_NANOS / 2_000_000);
        assertThat(computePercentile(laterSeconds.others(), 99))
                .isLessThanOrEqualTo(usualMillis + 2 * 1000 / CAPACITY_PER_SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"search", "put", "patch"})
    void singleBurstIsNotRefused(String kind) {
        sendTraffic(kind, 0, true, 6);
        List<TimedReply> burst = new ArrayList<>();
        for (int index = 0; index < CAPACITY_PER_SECOND; index++) {
            recordReply(startFloodRequest(kind), burst);
        }
        sendTraffic(kind, 0, true, 4);

        assertThat(burst).hasSize(CAPACITY_PER_SECOND).allMatch(reply -> reply.status() == 200);
    }

    @Test
    void floodOfSearchesGetsNoGetOfItsWorkspaceRefused() {
        List<TimedReply> gets = new ArrayList<>();
        for (int second = 0; second < 10; second++) {
            recordReply(api.client.startRequest("GET", FLOOD + "/documents/page", ""), gets);
            sendTraffic("search", 10 * CAPACITY_PER_SECOND, true, 1);
        }

        assertThat(gets).hasSize(10).allMatch(reply -> reply.status() == 200 && reply.elapsedMillis() < 100);
    }

    @Test
    void floodAtANewSaturatedGatewayGetsNoWriteOfAnotherWorkspaceRefused() {
        api.simulation.setCpuUtilization(1);
        List<TimedReply> puts = new ArrayList<>();
        for (int second = 0; second < 8; second++) {
            recordReply(
                    api.client.startRequest("PUT", api.workspace.getDocumentPath("page"), "{'text': 'apple'}"), puts);
            sendTraffic("search", 10 * CAPACITY_PER_SECOND, false, 1);
        }

        assertThat(puts).hasSize(8).allMatch(reply -> reply.status() == 200);
    }

    @Test
    void workspaceGetsTheWholeCapacityWhenTheOthersStop() {
        sendTraffic("put", 10 * CAPACITY_PER_SECOND, true, 10);
        sendTraffic("put", CAPACITY_PER_SECOND * 9 / 10, false, 15);

        assertThat(sendTraffic("put", CAPACITY_PER_SECOND * 9 / 10, false, 5).flood())
                .isNotEmpty()
                .allMatch(reply -> reply.status() == 200);
    }

    @Test
    void busyWorkspaceBelowTheCapacityIsNeverRefused() {
        assertThat(sendTraffic("search", CAPACITY_PER_SECOND * 4 / 5, true, 20).flood())
                .isNotEmpty()
                .allMatch(reply -> reply.status() == 200);
    }

    @Test
    void busyWorkspaceIsNotRefusedWhenEverySearchIsSlowForAnotherReason() {
        sendTraffic("search", 0, true, 6);
        baseDelayNanos = 220_000_000;

        assertThat(sendTraffic("search", CAPACITY_PER_SECOND * 4 / 5, true, 20).flood())
                .isNotEmpty()
                .allMatch(reply -> reply.status() == 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"search", "put"})
    void throttlingEndsAfterAnOverloadAlthoughTheOthersStaySlowForAnotherReason(String kind) {
        sendTraffic(kind, 0, true, 6);
        sendTraffic(kind, 10 * CAPACITY_PER_SECOND, true, 6);
        baseDelayNanos = 220_000_000;
        sendTraffic(kind, CAPACITY_PER_SECOND * 4 / 5, true, 10);

        assertThat(sendTraffic(kind, CAPACITY_PER_SECOND * 4 / 5, true, 10).flood())
                .isNotEmpty()
                .allMatch(reply -> reply.status() == 200);
    }

    @Test
    void floodStaysThrottledWhileTheOthersAreSlowForAnotherReason() {
        baseDelayNanos = 220_000_000;
        long usualMillis = computePercentile(sendTraffic("search", 0, true, 6).others(), 99);
        sendTraffic("search", 10 * CAPACITY_PER_SECOND, true, 5);

        assertThat(computePercentile(
                        sendTraffic("search", 10 * CAPACITY_PER_SECOND, true, 20)
                                .others(),
                        99))
                .isLessThanOrEqualTo(2 * usualMillis);
    }

    private static long computeWorkNanos(ByteString key) {
        return Keys.getWorkspaceId(key).equals("flood") ? FLOOD_WORK_NANOS : 1_000_000;
    }

    /** Returns the replies that have arrived by the end of the interval. */
    private Traffic sendTraffic(String kind, int floodRate, boolean othersActive, int seconds) {
        Traffic traffic = new Traffic(new ArrayList<>(), new ArrayList<>());
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            for (int index = tick * floodRate / TICKS_PER_SECOND;
                    index < (tick + 1) * floodRate / TICKS_PER_SECOND;
                    index++) {
                recordReply(startFloodRequest(kind), traffic.flood());
            }
            api.simulation.runFor(Duration.ofMillis(7));
            if (othersActive) {
                recordReply(
                        secondGateway.startRequest("POST", api.workspace.getPath() + "/search", SEARCH),
                        traffic.others());
            }
            api.simulation.runFor(Duration.ofMillis(1000 / TICKS_PER_SECOND - 7));
        }
        return traffic;
    }

    private CompletableFuture<Reply> startFloodRequest(String kind) {
        String documentId = "page-" + requestCount++ % 100;
        return switch (kind) {
            case "search" -> api.client.startRequest("POST", FLOOD + "/search", SEARCH);
            case "put" -> api.client.startRequest("PUT", FLOOD + "/documents/" + documentId, "{'text': 'pear'}");
            case "patch" -> api.client.startRequest("PATCH", FLOOD + "/documents/page", Map.of("title", documentId));
            case "readers" ->
                api.client.startRequest("PATCH", FLOOD + "/documents/page", Map.of("readers", List.of(documentId)));
            case "delete" -> api.client.startRequest("DELETE", FLOOD + "/documents/" + documentId, "");
            default ->
                api.client.startRequest(
                        "POST",
                        "/v1/batch",
                        Map.of(
                                "operations",
                                List.of(Map.of(
                                        "op",
                                        "put",
                                        "workspace_id",
                                        "flood",
                                        "document_id",
                                        documentId,
                                        "text",
                                        "pear"))));
        };
    }

    private void recordReply(CompletableFuture<Reply> future, List<TimedReply> replies) {
        long startMillis = api.getNowMillis();
        future.whenComplete((reply, failure) ->
                replies.add(new TimedReply(failure == null ? reply.status() : 0, api.getNowMillis() - startMillis)));
    }

    private static List<TimedReply> selectReplies(List<TimedReply> replies, int status) {
        return replies.stream().filter(reply -> reply.status() == status).toList();
    }

    private static long computePercentile(List<TimedReply> replies, int percent) {
        return replies.stream().mapToLong(TimedReply::elapsedMillis).sorted().toArray()[replies.size() * percent / 100];
    }
}
