package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the searches above 200 ms when a log leader is paused, with and without the quorum check. */
class ElectionSearchExperimentTest {
    private static final int WORKSPACE_COUNT = 80_000;
    private static final int SEARCHES_PER_SECOND = 1500;
    private static final int WRITES_PER_SECOND = 6250;
    private static final int WINDOW_COUNT = 15;

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "3,0", "4,0", "5,0", "6,0", "1,3", "2,3", "3,3", "4,3", "5,3", "6,3"})
    void measureDegradedSearches(int seed, int logDelayMillis) {
        for (String delay : List.of("1h", "30ms")) {
            SimulatedApi api = new SimulatedApi(
                    seed, Map.of("log.initial_partition_count", "3", "gateway.quorum_check_delay", delay));
            api.workspace.putText("page", "apple");
            api.waitUntilSettled();
            String leader = api.findLogLeader();
            // Stands for the fsync and the scheduling of a loaded node, during which entries are unapplied.
            api.simulation.getNetwork().setInterceptor((message, deliver) -> {
                boolean betweenLogNodes =
                        message.sender().startsWith("log") && message.receiver().startsWith("log");
                api.simulation.schedule(
                        Duration.ofMillis(betweenLogNodes ? logDelayMillis : 0),
                        () -> deliver.accept(message.payload()));
            });
            SplittableRandom random = new SplittableRandom(seed);
            double[] weights = createCumulativeWeights(random);
            int[] slowCounts = new int[WINDOW_COUNT];
            List<CompletableFuture<?>> searches = new ArrayList<>();
            for (int millis = 0; millis < 100 * WINDOW_COUNT; millis++) {
                if (millis == 500 + 3 * seed) {
                    api.cluster.pauseNode(leader);
                }
                for (int count = countDue(millis, WRITES_PER_SECOND); count > 0; count--) {
                    String path = choosePath(random, weights) + "/documents/" + random.nextInt(1000);
                    api.client.startRequest("PUT", path, "{'text': 'apple'}");
                }
                for (int count = countDue(millis, SEARCHES_PER_SECOND); count > 0; count--) {
                    int window = millis / 100;
                    long startMillis = api.getNowMillis();
                    searches.add(api.client
                            .startRequest("POST", choosePath(random, weights) + "/search", "{'query': 'apple'}")
                            .thenAccept(reply -> slowCounts[window] +=
                                    reply.isPartial() || api.getNowMillis() - startMillis > 200 ? 1 : 0));
                }
                api.simulation.runFor(Duration.ofMillis(1));
            }
            api.simulation.runFor(Duration.ofSeconds(3));
            assertThat(searches).allMatch(search -> search.isDone() && !search.isCompletedExceptionally());
            System.out.println(String.format(
                    "RESULT seed=%d logDelayMillis=%d delay=%s slow=%d degradedWindows=%d",
                    seed,
                    logDelayMillis,
                    delay,
                    Arrays.stream(slowCounts).sum(),
                    Arrays.stream(slowCounts)
                            .filter(count -> 1000 * count > SEARCHES_PER_SECOND)
                            .count()));
        }
    }

    private static int countDue(int millis, int perSecond) {
        return (millis + 1) * perSecond / 1000 - millis * perSecond / 1000;
    }

    /** As in the reference workload: a lognormal size times a rank to the power -0.5. */
    private static double[] createCumulativeWeights(SplittableRandom random) {
        double[] weights = new double[WORKSPACE_COUNT];
        Arrays.setAll(weights, rank -> Math.exp(2 * random.nextGaussian()) / Math.sqrt(rank + 1));
        for (int rank = 1; rank < WORKSPACE_COUNT; rank++) {
            weights[rank] += weights[rank - 1];
        }
        return weights;
    }

    private static String choosePath(SplittableRandom random, double[] weights) {
        return "/v1/workspaces/"
                + (random.nextDouble() < 0.08
                        ? "large"
                        : "w" + Arrays.binarySearch(weights, random.nextDouble(weights[WORKSPACE_COUNT - 1])));
    }
}
