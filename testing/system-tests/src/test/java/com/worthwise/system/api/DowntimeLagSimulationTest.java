package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
            cluster.killNode(node);
            cluster.waitFor(Duration.ofSeconds(3));
            cluster.startNode(node);
        }
        logAndStoreNodes.stream().filter(node -> !logNodes.contains(node)).forEach(cluster::startNode);

        assertLagIsAge(acknowledgedMillis);
    }

    @Test
    @ExpectedToFail("No clock of the cluster has measured the downtime")
    void everyNodeRestartsWithItsClockBehind() {
        assertLagIncludesDowntime(addGateways(logAndStoreNodes), addGateways(logAndStoreNodes));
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
