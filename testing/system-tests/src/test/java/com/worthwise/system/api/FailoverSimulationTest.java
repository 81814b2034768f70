package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.GatewayMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.RunSearchResponse;
import com.worthwise.simulator.SimulatedNetwork.Message;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop searches of many workspaces while a node fails, is slow or returns. All times are virtual. */
class FailoverSimulationTest {
    private static final int SEARCHES_PER_SECOND = 500;

    private SimulatedApi api;
    private List<TestWorkspace> workspaces;
    private int delayedResponseCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void searchesEndSoonAfterAPausedLeaderIsReplaced(long seed) {
        startCluster(seed);
        measureLatencies(1);
        api.cluster.pauseNode(api.findLogLeader());
        // The election ends at most 550 ms after the pause.
        assertThat(measureLatencies(3)).allMatch(millis -> millis <= 650);
    }

    /** Slow responses before the pause must not lengthen the time for which a search waits for the paused leader. */
    @Test
    void noSearchFailsWhenASlowLeaderIsPaused() {
        startCluster(1);
        delayResponses(600, message -> message.method().equals(LogMethods.CHECK_VERSIONS));
        measureLatencies(2);
        api.simulation.getNetwork().removeInterceptor();
        api.cluster.pauseNode(api.findLogLeader());
        assertThat(measureLatencies(3)).allMatch(millis -> millis <= 650);
    }

    @Test
    void slowLeaderGetsEachVersionCheckOnce() {
        startCluster(1);
        // A transfer that balances the leaders would rightly send the waiting checks again.
        api.simulation.runFor(Duration.ofSeconds(30));
        delayResponses(600, message -> message.payload() instanceof CheckVersionsResponse);
        assertThat(measureLatencies(2)).allMatch(millis -> millis <= 700).hasSize(delayedResponseCount);
    }

    /** The delay stands for the empty caches and the uncompiled code of a new process. */
    @ParameterizedTest
    @ValueSource(strings = {"text-1", "metadata-1", "vector-1"})
    void restartedStoreNodeGetsItsShareOfReadsGradually(String nodeName) {
        startCluster(1);
        api.cluster.killNode(nodeName);
        assertThat(measureLatencies(3)).allMatch(millis -> millis <= 100);
        Predicate<Message> isRead = message -> message.sender().startsWith(nodeName)
                && List.of(StoreMethods.GET_CHUNK_TEXTS, StoreMethods.GET_METADATA, StoreMethods.SEARCH_VECTORS)
                        .contains(message.method());
        delayResponses(300, isRead);
        api.cluster.startNode(nodeName);
        assertThat(measureLatencies(6)).allMatch(millis -> millis <= 100);
        assertThat(delayedResponseCount).isBetween(1, 6 * SEARCHES_PER_SECOND / 20);

        delayResponses(0, isRead);
        api.simulation.runFor(Duration.ofSeconds(20));
        measureLatencies(1);
        assertThat(delayedResponseCount).isGreaterThan(SEARCHES_PER_SECOND / 4);
    }

    /** The short pauses stand for garbage collections, whose hedges exhaust the budget. */
    @Test
    void shortPausesOfTheRemainingReplicaDegradeNoSearch() {
        startCluster(1);
        api.cluster.pauseNode("vector-1");
        measureLatencies(1);
        for (int startMillis = 0; startMillis < 5000; startMillis += 200) {
            api.simulation.schedule(Duration.ofMillis(startMillis), () -> api.cluster.pauseNode("vector-2"));
            api.simulation.schedule(Duration.ofMillis(startMillis + 120), () -> api.cluster.resumeNode("vector-2"));
        }
        assertThat(measureLatencies(5)).allMatch(millis -> millis <= 200);
    }

    @Test
    void searchIsForwardedOnceAndReadsNoRemoteStore() {
        startGroupedCluster();
        List<String> methodNames = new ArrayList<>();
        delayResponses(
                0,
                message -> !message.sender().equals(message.receiver())
                        && methodNames.add(message.method().name()));
        measureLatencies(1);

        assertThat(Collections.frequency(methodNames, "run_search"))
                .isBetween(SEARCHES_PER_SECOND / 2, SEARCHES_PER_SECOND);
        assertThat(methodNames).doesNotContain(StoreMethods.GET_METADATA.name(), StoreMethods.GET_CHUNK_TEXTS.name());
        assertThat(Collections.frequency(methodNames, StoreMethods.SEARCH_VECTORS.name()))
                .as("hints to standby replicas")
                .isLessThan(SEARCHES_PER_SECOND / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-2", "node-3", "node-4", "node-5"})
    void forwardedSearchesOutlastAPausedNodeAndItsRepair(String nodeName) {
        startGroupedCluster();
        api.cluster.pauseNode(nodeName);
        assertThat(measureLatencies(1)).allMatch(millis -> millis <= 650);
        assertThat(measureLatencies(1)).allMatch(millis -> millis <= 200);
        api.simulation.runFor(Duration.ofSeconds(30));
        assertThat(measureLatencies(3)).allMatch(millis -> millis <= 200);
    }

    /** The delay stands for the empty caches of the node, whose stores serve long after its first answer. */
    @Test
    void noSearchWaitsForANodeThatHasJustCaughtUp() {
        startGroupedCluster();
        long usualMillis = Collections.max(measureLatencies(1));
        api.cluster.killNode("node-3");
        measureLatencies(2);
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!message.sender().startsWith("node-3")
                    || message.response()
                    || !(message.payload() instanceof GetPartitionRequest request && request.getLinearizable())) {
                deliver.accept(message.payload());
            }
        });
        api.cluster.startNode("node-3");
        measureLatencies(23);

        delayResponses(
                300,
                message -> message.sender().startsWith("node-3")
                        && message.method().equals(StoreMethods.GET_CHUNK_TEXTS));

        assertThat(measureLatencies(8))
                .filteredOn(millis -> millis > usualMillis + 10)
                .hasSizeLessThan(5);
        assertThat(delayedResponseCount).isPositive();
    }

    @Test
    void slowNodeLosesMostOfItsSearchesAndRegainsThem() {
        startGroupedCluster();
        Predicate<Message> isSearch = message ->
                message.sender().startsWith("node-3") && message.method().equals(GatewayMethods.RUN_SEARCH);
        delayResponses(0, isSearch);
        measureLatencies(1);
        int normalCount = delayedResponseCount;
        delayResponses(300, isSearch);
        measureLatencies(2);

        delayResponses(300, isSearch);
        assertThat(measureLatencies(1)).allMatch(millis -> millis <= 150);
        assertThat(delayedResponseCount).isLessThan(normalCount / 3);

        delayResponses(0, isSearch);
        measureLatencies(1);
        api.simulation.runFor(Duration.ofSeconds(25));
        delayResponses(0, isSearch);
        measureLatencies(1);
        assertThat(delayedResponseCount).isEqualTo(normalCount);
    }

    @Test
    void hedgesOfForwardedSearchesStayWithinTheirBudget() {
        startGroupedCluster();
        delayResponses(
                700, message -> message.method().equals(StoreMethods.SEARCH_VECTORS) && api.getNowMillis() % 3 == 0);
        measureLatencies(4);
        long hedgeCount = api.cluster.sumCounter("worthwise.gateway.hedged.reads");
        measureLatencies(2);

        assertThat(api.cluster.sumCounter("worthwise.gateway.hedged.reads") - hedgeCount)
                .isLessThan(2 * SEARCHES_PER_SECOND / 10);
    }

    @Test
    void hotWorkspaceIsSearchedOnBothReplicas() {
        startGroupedCluster();
        workspaces = List.of(api.workspace);
        List<String> scanningAddresses = new ArrayList<>();
        delayResponses(
                0,
                message -> message.method().equals(StoreMethods.GET_CHUNK_TEXTS)
                        && scanningAddresses.add(message.sender()));
        measureLatencies(1);

        assertThat(Collections.frequency(scanningAddresses, scanningAddresses.getFirst()))
                .isBetween(SEARCHES_PER_SECOND / 3, 2 * SEARCHES_PER_SECOND / 3);
    }

    @Test
    void slowNodeHandsOverItsLeadership() {
        startGroupedCluster();
        api.simulation.runFor(Duration.ofSeconds(30));
        String leaderName = api.findLogLeader();
        delayResponses(
                150,
                message -> message.receiver().startsWith(leaderName)
                        && message.method().equals(ControlMethods.HEARTBEAT));

        assertThat(measureLatencies(3)).allMatch(millis -> millis <= 200);
        assertThat(api.findLogLeader()).isNotEqualTo(leaderName);
        api.simulation.runFor(Duration.ofSeconds(20));
        assertThat(api.findLogLeader()).isNotEqualTo(leaderName);
    }

    @Test
    void nodeWithPunctualHeartbeatsAndSlowVersionChecksHandsOverItsLeadership() {
        startCluster(1);
        api.simulation.runFor(Duration.ofSeconds(30));
        String leaderName = api.findLogLeader();
        delayResponses(
                60,
                message -> message.receiver().startsWith(leaderName)
                        && message.method().name().equals("raft_confirm_term"));

        assertThat(measureLatencies(2)).allMatch(millis -> millis <= 200);
        assertThat(api.findLogLeader()).isNotEqualTo(leaderName);
    }

    @Test
    void responseAboveTheReservedSizeArrivesWhole() {
        startGroupedCluster();
        String title = "t".repeat(4000);
        for (TestWorkspace workspace : workspaces.subList(0, 10)) {
            workspace
                    .putDocument("page", Map.of("text", "apple", "title", title, "attributes", Map.of("note", title)))
                    .requireSuccess();
            assertThat(workspace
                            .searchDocuments("{'query': 'apple', 'top_k': 1}")
                            .listHitValues("title"))
                    .containsExactly(title);
        }
    }

    @Test
    void forwardedResponseIsCompressedOnlyBetweenZones() {
        SimulatedCluster cluster = new SimulatedCluster(1, "all=6", Map.of("log.initial_partition_count", "12"), 3);
        loadWorkspaces(new SimulatedApi(1, cluster, "node-1"));
        Map<Boolean, Set<String>> sendersByCompression = new HashMap<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof RunSearchResponse response) {
                sendersByCompression
                        .computeIfAbsent(response.getPlainBody().isEmpty(), _ -> new HashSet<>())
                        .add(message.sender());
            }
            deliver.accept(message.payload());
        });

        measureLatencies(1);

        String sameZoneAddress = SimulatedCluster.getAddress("node-4");
        assertThat(sendersByCompression.get(false)).containsExactly(sameZoneAddress);
        assertThat(sendersByCompression.get(true)).isNotEmpty().doesNotContain(sameZoneAddress);
    }

    /** Starts nodes that have every role, so that searches are forwarded. */
    private void startGroupedCluster() {
        loadWorkspaces(new SimulatedApi(1, "all=6", "node-1", Map.of("log.initial_partition_count", "12")));
        api.simulation.runFor(Duration.ofSeconds(10));
        measureLatencies(1);
    }

    private void startCluster(long seed) {
        loadWorkspaces(new SimulatedApi(seed, Map.of()));
    }

    private void loadWorkspaces(SimulatedApi startedApi) {
        api = startedApi;
        workspaces = IntStream.range(0, 50)
                .mapToObj(index -> index == 0 ? api.workspace : new TestWorkspace(api.client, "team-" + index))
                .toList();
        workspaces.forEach(workspace -> workspace.putText("page", "apple"));
        api.waitUntilSettled();
    }

    private void delayResponses(long delayMillis, Predicate<Message> selector) {
        delayedResponseCount = 0;
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.response() && selector.test(message)) {
                delayedResponseCount++;
                api.simulation.schedule(Duration.ofMillis(delayMillis), () -> deliver.accept(message.payload()));
            } else {
                deliver.accept(message.payload());
            }
        });
    }

    /** Sends searches for {@code seconds}, requires complete results, and returns the latencies in milliseconds. */
    private List<Long> measureLatencies(int seconds) {
        List<CompletableFuture<Reply>> searches = new ArrayList<>();
        List<Long> latencies = new ArrayList<>();
        for (int index = 0; index < seconds * SEARCHES_PER_SECOND; index++) {
            long startMillis = api.getNowMillis();
            searches.add(workspaces
                    .get(index % workspaces.size())
                    .startSearch("{'query': 'apple'}")
                    .whenComplete((_, _) -> latencies.add(api.getNowMillis() - startMillis)));
            api.simulation.runFor(Duration.ofSeconds(1).dividedBy(SEARCHES_PER_SECOND));
        }
        for (CompletableFuture<Reply> search : searches) {
            Reply reply = api.client.waitForReply(search);
            assertThat(reply.listHitValues("text")).containsExactly("apple");
            assertThat(reply.isPartial()).isFalse();
        }
        return latencies;
    }
}
