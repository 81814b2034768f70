package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.simulator.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    private void startCluster(long seed) {
        api = new SimulatedApi(seed, Map.of());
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
