package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts the degraded windows of open-loop traffic through two zones' gateways, while the third fails and returns. Times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class DegradedTimeSimulationTest {
    private static final int ZONE_COUNT = 3;
    private static final int WORKSPACE_COUNT = 24;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);
    private static final long WINDOW_MILLIS = 100;
    private static final long MAX_SEARCH_MILLIS = 200;
    private static final long MAX_WRITE_MILLIS = 1000;

    enum Fault {
        PAUSE,
        CUT,
        POWER_LOSS
    }

    private final Set<Long> degradedSearchWindows = new TreeSet<>();
    private final Set<Long> degradedWriteWindows = new TreeSet<>();
    private final List<String> failedSearches = new ArrayList<>();
    private SimulatedCluster cluster;
    private SplittableRandom random;
    private ApiConnection connection;
    private long faultMillis;

    static Stream<Arguments> listCases() {
        return SimulationSeeds.listSeeds(1)
                .boxed()
                .flatMap(seed -> Stream.of(Fault.values()).map(fault -> Arguments.of(fault, seed)));
    }

    @ParameterizedTest(name = "{0} seed {1}")
    @MethodSource("listCases")
    void zoneDegradesOneSecondOfSearchesAndTwoOfWrites(Fault fault, long seed) {
        cluster = new SimulatedCluster(seed, "all=6", Map.of("log.initial_partition_count", "6"), ZONE_COUNT);
        random = new SplittableRandom(seed);
        cluster.waitFor(Duration.ofSeconds(10));
        String controllerName = cluster.getOperator()
                .sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree()
                .path("controller_leader")
                .asText();
        String zone = seed % 2 == 1 ? cluster.getFailureDomain(controllerName) : "zone-" + random.nextInt(ZONE_COUNT);
        List<String> zoneNames = cluster.listNodes("log").stream()
                .filter(name -> cluster.getFailureDomain(name).equals(zone))
                .toList();
        List<String> otherNames = cluster.listNodes("log").stream()
                .filter(name -> !zoneNames.contains(name))
                .toList();
        connection = cluster.connectTo(otherNames);
        sendTraffic(Duration.ofSeconds(3));
        assertThat(degradedSearchWindows).isEmpty();

        faultMillis = getNowMillis();
        if (fault == Fault.PAUSE) {
            zoneNames.forEach(cluster::pauseNode);
        } else {
            zoneNames.forEach(name -> otherNames.forEach(other -> {
                cluster.blockLink(name, other);
                cluster.blockLink(other, name);
            }));
        }
        if (fault == Fault.POWER_LOSS) {
            zoneNames.forEach(cluster::killNode);
        }
        sendTraffic(Duration.ofSeconds(10));
        cluster.healPartitions();
        zoneNames.forEach(fault == Fault.PAUSE ? cluster::resumeNode : cluster::startNode);
        sendTraffic(Duration.ofSeconds(30));
        cluster.waitFor(Duration.ofSeconds(10));

        System.out.println(
                fault + " seed " + seed + ": searches " + degradedSearchWindows + ", writes " + degradedWriteWindows);
        assertThat(failedSearches).isEmpty();
        assertThat(degradedSearchWindows).hasSizeLessThanOrEqualTo(10);
        assertThat(degradedWriteWindows).isNotEmpty().hasSizeLessThanOrEqualTo(20);
    }

    /** Each workspace is edited twice a second, so its searches need stores that are current. */
    private void sendTraffic(Duration duration) {
        for (long count = duration.dividedBy(REQUEST_INTERVAL); count > 0; count--) {
            String path = "/v1/workspaces/team-" + random.nextInt(WORKSPACE_COUNT);
            long startMillis = getNowMillis();
            long window = (startMillis - faultMillis) / WINDOW_MILLIS;
            Map<String, String> page = Map.of("text", "apple", "title", "edit " + startMillis);
            String pagePath = path + "/documents/page-" + random.nextInt(4);
            connection.getLoop().execute(() -> {
                connection.sendRequest("PUT", pagePath, page).thenAccept(reply -> {
                    if (reply.status() != 200 || getNowMillis() - startMillis > MAX_WRITE_MILLIS) {
                        degradedWriteWindows.add(window);
                    }
                });
                connection
                        .sendRequest("POST", path + "/search", Map.of("query", "apple"))
                        .thenAccept(reply -> {
                            if (reply.status() != 200
                                    || reply.parseTree().path("partial").asBoolean(false)) {
                                failedSearches.add("window " + window + ": " + reply.parseTree());
                            }
                            if (getNowMillis() - startMillis > MAX_SEARCH_MILLIS) {
                                degradedSearchWindows.add(window);
                            }
                        });
            });
            cluster.waitFor(REQUEST_INTERVAL);
        }
    }

    private long getNowMillis() {
        return cluster.getSimulation().getNowNanos() / 1_000_000;
    }
}
