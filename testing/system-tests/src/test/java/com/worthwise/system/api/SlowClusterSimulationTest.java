package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that are slow, but have not failed, delay writes and fail none that the cluster can carry. All times are virtual. */
class SlowClusterSimulationTest {
    private static final int FIRST_NON_PRIORITY_METHOD_ID = 100;

    private final SimulatedApi api =
            new SimulatedApi(3, Map.of("log.initial_partition_count", "1", "store.batch_size", "4KiB"));
    private int pageCount;

    SlowClusterSimulationTest() {
        api.workspace.putText("first", "apple");
        api.waitUntilSettled();
    }

    @Test
    void writeWaitsForTheAnswerOfASlowFormerLeader() {
        String leader = api.findLogLeader();
        delayMessages(message -> message.sender().startsWith(leader)
                        && message.receiver().startsWith(SimulatedApi.GATEWAY)
                        && message.method().id() >= FIRST_NON_PRIORITY_METHOD_ID
                ? 4000
                : 0);
        CompletableFuture<Reply> put = startPut("acme");
        api.simulation.runFor(Duration.ofMillis(50));
        api.cluster.listNodes("log").forEach(node -> api.cluster.blockLink(leader, node));

        api.client.waitForReply(put).requireSuccess();
    }

    @Test
    void writeThatFindsALeaderLateHasTimeForItsAnswer() {
        List<String> nodes = api.cluster.listNodes("log");
        nodes.forEach(sender -> nodes.forEach(receiver -> api.cluster.blockLink(sender, receiver)));
        api.simulation.runFor(Duration.ofSeconds(3));
        delayMessages(message -> message.payload() instanceof WriteResponse ? 3000 : 0);
        CompletableFuture<Reply> put = startPut("acme");
        api.simulation.runFor(Duration.ofMillis(7500));
        api.cluster.healPartitions();

        api.client.waitForReply(put).requireSuccess();
    }

    @Test
    void writeWaitsForALeaderWhoseQueueIsOverdue() {
        long endMillis = api.getNowMillis() + 4000;
        delayMessages(message -> isRaftMessage(message) ? endMillis - api.getNowMillis() : 0);
        for (int index = 0; index < 60; index++) {
            startPut("acme");
            api.simulation.runFor(Duration.ofMillis(50));
        }

        new TestWorkspace(api.connectToGateway("gateway-2", "api-client:2"), "other").putText("page", "apple");
    }

    @Test
    void slowWriteIsSettledByTheNextLeader() {
        String leader = api.findLogLeader();
        long endMillis = api.getNowMillis() + 2600;
        delayMessages(message -> isRaftMessage(message) ? endMillis - api.getNowMillis() : 0);
        CompletableFuture<Reply> put = startPut("acme");
        api.simulation.runFor(Duration.ofMillis(1500));
        api.cluster.listNodes("log").forEach(node -> api.cluster.blockLink(node, leader));
        api.simulation.runFor(Duration.ofMillis(1800));
        api.cluster.healPartitions();

        api.client.waitForReply(put).requireSuccess();
    }

    @Test
    void writeIsSettledAfterALongElection() {
        String leader = api.findLogLeader();
        List<String> nodes = api.cluster.listNodes("log");
        // Only the leader receives messages, so it sees its followers campaign in vain.
        nodes.stream()
                .filter(receiver -> !receiver.equals(leader))
                .forEach(receiver -> nodes.forEach(sender -> api.cluster.blockLink(sender, receiver)));
        CompletableFuture<Reply> put = startPut("acme");
        api.simulation.runFor(Duration.ofSeconds(6));
        api.cluster.healPartitions();

        api.client.waitForReply(put).requireSuccess();
    }

    @Test
    void putsWaitForAStoreThatIsSlightlyTooSlow() {
        limitTextStore();

        assertThat(sendPuts(320, 9, _ -> "acme")).containsOnly(200);
    }

    @Test
    void laggingStoreRefusesOnlyTheWorkspaceThatOverloadsIt() {
        limitTextStore();
        int period = 16;

        List<Integer> statuses = sendPuts(640, 16, index -> index % period == 0 ? "small-" + index % 5 : "large");

        assertThat(statuses).contains(429).containsOnly(200, 429);
        assertThat(IntStream.range(0, statuses.size() / period).map(index -> statuses.get(index * period)))
                .containsOnly(200);
    }

    @Test
    void importDoesNotYieldToSlowSingleWritesUntilItExpires() {
        delayMessages(message -> message.payload() instanceof WriteResponse ? 400 : 0);
        String text =
                new SplittableRandom(1).longs(8000).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
        List<CompletableFuture<Reply>> batches = new ArrayList<>();
        for (int batch = 0; batch < 5; batch++) {
            List<Map<String, Object>> puts = IntStream.range(0, 20)
                    .mapToObj(_ -> api.workspace.createOperation("put", "page-" + pageCount++, "text", text))
                    .toList();
            batches.add(api.client.startRequest("POST", "/v1/batch", Map.of("operations", puts)));
        }

        assertThat(sendPuts(20, 10, _ -> "acme")).containsOnly(200);

        assertThat(batches)
                .flatMap(
                        batch -> api.client.waitForReply(batch).requireSuccess().findValuesAsText("status"))
                .hasSize(100)
                .containsOnly("200");
    }

    private static boolean isRaftMessage(SimulatedNetwork.Message message) {
        return message.method().id() >= FIRST_NON_PRIORITY_METHOD_ID
                && message.method().id() < LogMethods.WRITE.id();
    }

    /** Lets the text store apply at most 250 changes a second. */
    private void limitTextStore() {
        delayMessages(message -> message.payload() instanceof FetchChangesResponse batch
                        && message.receiver().startsWith("text")
                ? 4L * batch.getChangesCount()
                : 0);
    }

    private void delayMessages(ToLongFunction<SimulatedNetwork.Message> computeDelayMillis) {
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            long delayMillis = computeDelayMillis.applyAsLong(message);
            if (delayMillis > 0) {
                api.simulation.schedule(Duration.ofMillis(delayMillis), () -> deliver.accept(message.payload()));
            } else {
                deliver.accept(message.payload());
            }
        });
    }

    /** Sends puts at a fixed rate, and returns their statuses in order. */
    private List<Integer> sendPuts(int putsPerSecond, int seconds, IntFunction<String> selectWorkspaceId) {
        List<CompletableFuture<Reply>> puts = new ArrayList<>();
        for (int index = 0; index < putsPerSecond * seconds; index++) {
            puts.add(startPut(selectWorkspaceId.apply(index)));
            api.simulation.runFor(Duration.ofSeconds(1).dividedBy(putsPerSecond));
        }
        return puts.stream().map(put -> api.client.waitForReply(put).status()).toList();
    }

    private CompletableFuture<Reply> startPut(String workspaceId) {
        String path = new TestWorkspace(api.client, workspaceId).getDocumentPath("page-" + pageCount++);
        return api.client.startRequest("PUT", path, "{'text': 'apple'}");
    }
}
