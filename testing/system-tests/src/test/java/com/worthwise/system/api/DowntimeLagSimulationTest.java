package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All log nodes restart with wall clocks that hide the downtime, while a change is not searchable. */
class DowntimeLagSimulationTest {
    private static final Duration DOWNTIME = Duration.ofSeconds(20);

    private final SimulatedApi api = new SimulatedApi(1, Map.of("log.initial_partition_count", "1"));
    private final SimulatedCluster cluster = api.cluster;
    private final List<String> logNodes = cluster.listNodes("log");
    private final List<String> logAndStoreNodes = Stream.of("log", "text", "metadata", "vector")
            .flatMap(role -> cluster.listNodes(role).stream())
            .toList();

    @Test
    void monotonicClockOfARunningStoreMeasuresTheDowntime() {
        assertLagIncludesDowntime(logNodes, addGateways(logAndStoreNodes));
    }

    @Test
    void wallClockOfARestartedStoreMeasuresTheDowntime() {
        assertLagIncludesDowntime(logAndStoreNodes, addGateways(logNodes));
    }

    @Test
    void wallClockOfTheGatewayCorrectsItsFirstResponse() {
        assertLagIncludesDowntime(logAndStoreNodes, logAndStoreNodes);
    }

    @Test
    void storesThatStartMinutesLaterCorrectTheNextLeader() {
        long acknowledgedMillis = writeBeforeDowntime(logAndStoreNodes, addGateways(logNodes));
        logNodes.forEach(cluster::startNode);
        for (String node : logNodes) {
            cluster.waitFor(Duration.ofSeconds(30));
            restartNode(node);
        }
        logAndStoreNodes.stream().filter(node -> !logNodes.contains(node)).forEach(cluster::startNode);

        assertLagIsAge(acknowledgedMillis);
    }

    @Test
    void everyNodeRestartsWithItsClockBehind() {
        List<String> nodes = addGateways(logAndStoreNodes);
        long acknowledgedMillis = writeBeforeDowntime(nodes, nodes);
        nodes.forEach(cluster::startNode);

        for (String node : logNodes) {
            cluster.waitFor(Duration.ofSeconds(10));
            long uptimeMillis = api.getNowMillis() - acknowledgedMillis - DOWNTIME.toMillis();
            assertThat(api.workspace.getWorkspace().getFreshness("lag_ms"))
                    .isBetween(uptimeMillis, uptimeMillis + DOWNTIME.toMillis());
            assertThat(isLagLowerBound()).isTrue();
            restartNode(node);
        }
    }

    @Test
    void lagOfAChangeAfterTheDowntimeIsNoLowerBound() {
        api.workspace.putText("earlier", "earlier text");
        logNodes.forEach(cluster::killNode);
        logNodes.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));

        writeBeforeDowntime(List.of(), List.of());

        assertThat(api.workspace.getWorkspace().getFreshness("lag_ms")).isPositive();
        assertThat(isLagLowerBound()).isFalse();
    }

    @Test
    void lagAcrossARollingRestartIsNoLowerBound() {
        long acknowledgedMillis = writeBeforeDowntime(List.of(), List.of());
        for (String node : logNodes) {
            restartNode(node);
            assertLagIsAge(acknowledgedMillis);
            assertThat(isLagLowerBound()).isFalse();
        }
    }

    @Test
    void lagOfARebuiltVectorReplicaIsTheAgeOfItsOldestChange() {
        long startMillis = api.getNowMillis();
        List<String> vectorNodes = cluster.listNodes("vector");
        writeBeforeDowntime(vectorNodes, List.of());
        vectorNodes.forEach(cluster::emptyDisk);
        vectorNodes.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));

        long maxLagMillis =
                api.client.sendRequest("GET", "/v1/admin/cluster").requireSuccess().findValues("lag_ms").stream()
                        .mapToLong(JsonNode::asLong)
                        .max()
                        .orElseThrow();
        assertThat(maxLagMillis).isBetween(DOWNTIME.toMillis(), api.getNowMillis() - startMillis);
    }

    private void restartNode(String node) {
        cluster.killNode(node);
        cluster.waitFor(Duration.ofSeconds(3));
        cluster.startNode(node);
    }

    private boolean isLagLowerBound() {
        return api.workspace
                .getWorkspace()
                .requireSuccess()
                .requiredAt("/freshness/lag_is_lower_bound")
                .booleanValue();
    }

    private List<String> addGateways(List<String> nodes) {
        return Stream.concat(nodes.stream(), cluster.listNodes("gateway").stream())
                .toList();
    }

    private void assertLagIncludesDowntime(List<String> restartedNodes, List<String> nodesWithClockBehind) {
        long acknowledgedMillis = writeBeforeDowntime(restartedNodes, nodesWithClockBehind);
        restartedNodes.forEach(cluster::startNode);
        assertLagIsAge(acknowledgedMillis);
    }

    /** Returns the time at which a change that stays unsearchable was acknowledged. */
    private long writeBeforeDowntime(List<String> restartedNodes, List<String> nodesWithClockBehind) {
        api.workspace.putText("earlier", "earlier text");
        api.waitUntilSettled();
        cluster.listNodes("vector").forEach(node -> cluster.blockLink(node, "embedder"));
        api.workspace.putText("page", "text");
        long acknowledgedMillis = api.getNowMillis();
        restartedNodes.forEach(cluster::killNode);
        cluster.waitFor(DOWNTIME);
        nodesWithClockBehind.forEach(node -> cluster.jumpClock(node, DOWNTIME.negated()));
        return acknowledgedMillis;
    }

    private void assertLagIsAge(long acknowledgedMillis) {
        cluster.waitFor(Duration.ofSeconds(10));
        long ageMillis = api.getNowMillis() - acknowledgedMillis;

        assertThat(api.workspace.getWorkspace().getFreshness("lag_ms")).isBetween(ageMillis, ageMillis + 5000);
    }
}
