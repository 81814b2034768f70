package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Log nodes that were declared lost return with a controller of their own. */
@Execution(ExecutionMode.CONCURRENT)
class CompetingRecoveriesTest {
    private SplitCluster split;
    private SimulatedCluster cluster;
    private String firstName;
    private String secondName;
    private String thirdName;

    @Test
    void survivorOfTheEarlierRecoveryHaltsAtEachStart() {
        recoverTwice(0, 0);

        for (int attempt = 0; attempt < 3; attempt++) {
            startAndWait(List.of(firstName));
            assertThat(cluster.findProcess(firstName)).isNull();
        }

        split.assertPagesReadable();
        split.writePages(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "-1, -1", "0, 1", "0, -1"})
    void laterRecoveryContinuesAlthoughTheEarlierSurvivorHasAWrongClock(
            int recoveryOffsetHours, int returnOffsetHours) {
        recoverTwice(recoveryOffsetHours, returnOffsetHours);

        startAndWait(List.of(firstName));

        assertThat(cluster.findProcess(secondName)).isNotNull();
    }

    @Test
    void earlierSurvivorHaltsAlthoughItsClockIsAhead() {
        recoverTwice(1, 1);

        startAndWait(List.of(firstName));

        assertThat(cluster.findProcess(firstName)).isNull();
    }

    @Test
    void earlierSurvivorHaltsAlthoughItsClockWasAheadDuringItsRecovery() {
        recoverTwice(1, 0);

        startAndWait(List.of(firstName));

        assertThat(cluster.findProcess(firstName)).isNull();
        split.assertPagesReadable();
    }

    @Test
    @ExpectedToFail("Only wall clocks order two recoveries that no running node has both seen")
    void laterRecoveryContinuesAlthoughNoNodeKnowsTheEarlierOneAndItsClockWasAhead() {
        recoverTwice(1, 0, List.of("text", "metadata", "vector", "gateway"));

        startAndWait(List.of(firstName));

        assertThat(cluster.findProcess(secondName)).isNotNull();
    }

    @Test
    void gatewaysWaitForAnOperatorIfTheClocksContradictEachOther() {
        recoverTwice(0, -1);

        startAndWait(List.of(firstName));

        assertGatewaysWaitUntilFirstNodeStops();
    }

    @Test
    void secondClusterWithUndeclaredNodesContinuesOnceTheRecoveredOneStops() {
        declareOneOfThreeLost();

        assertGatewaysWaitUntilFirstNodeStops();
    }

    @Test
    @ExpectedToFail("A replica without a leader finds the forced membership and deletes itself")
    void secondClusterKeepsItsWritesAfterItsLogNodesPause() {
        isolateFirstNode(3);
        split.writePages(1);
        declareLost(firstName, List.of(secondName));
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(20));
        for (String name : List.of(secondName, thirdName)) {
            cluster.pauseNode(name);
            cluster.waitFor(Duration.ofSeconds(4));
            cluster.resumeNode(name);
            cluster.waitFor(Duration.ofSeconds(10));
        }

        cluster.killNode(firstName);
        declareLost(thirdName, List.of(firstName));

        split.assertPagesReadable();
    }

    @Test
    void secondClusterWaitsAlthoughNoneOfItsRunningNodesIsDeclared() {
        isolateFirstNode(4);
        declareLost(firstName, List.of(secondName));
        cluster.killNode(secondName);
        cluster.healPartitions();
        listOtherNodes().forEach(name -> cluster.blockLink(name, firstName));
        cluster.waitFor(Duration.ofSeconds(10));

        assertGatewaysWaitUntilFirstNodeStops();
    }

    @Test
    void nodeThatWasCutOffDuringADeclarationCausesNoRefusal() {
        startCluster(5);
        List<String> spareNames = split.listSpareNames();
        cluster.getSimulation().getNetwork().isolateMachine(SimulatedCluster.getAddress(spareNames.getFirst()));
        cluster.killNode(spareNames.getLast());
        declareLost(firstName, List.of(spareNames.getLast()));
        cluster.healPartitions();
        // The node gets notices before its next heartbeat response.
        cluster.listNodes("log").forEach(name -> cluster.blockLink(spareNames.getFirst(), name));
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.healPartitions();

        for (int attempt = 0; attempt < 20; attempt++) {
            cluster.waitFor(Duration.ofMillis(500));
            assertThat(split.tryWritePage("w0")).isTrue();
        }
    }

    @Test
    void oldDiskOfTheSurvivorHaltsNoNodeThatHasJoinedAgain() {
        startCluster(3);
        List<String> lostNames = List.of(secondName, thirdName);
        lostNames.forEach(cluster::killNode);
        declareLost(firstName, lostNames);
        cluster.saveDisk(firstName);
        lostNames.forEach(cluster::emptyDisk);
        startAndWait(lostNames);
        split.operator.waitUntilHealthy();
        cluster.killNode(firstName);
        cluster.restoreDisk(firstName);

        startAndWait(List.of(firstName));

        assertThat(lostNames).allMatch(name -> cluster.findProcess(name) != null, "running");
    }

    @Test
    void haltedNodesKeepTheirWritesAndServeOnlyWithoutTheOtherCluster() {
        List<String> lostNames = isolateFirstNode(4);
        declareLost(firstName, lostNames);
        split.writePages(1);
        cluster.healPartitions();
        List.of("text", "metadata", "vector", "gateway").forEach(role -> blockFirstNode(cluster.listNodes(role)));

        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(lostNames).allMatch(name -> cluster.findProcess(name) == null, "halted");
        startAndWait(lostNames);
        assertThat(lostNames).allMatch(name -> cluster.findProcess(name) == null, "halted");

        cluster.killNode(firstName);
        lostNames.forEach(this::deleteMarker);
        startAndWait(lostNames);
        split.assertPagesReadable();
    }

    @Test
    void nodeContinuesIfItsClusterHasWritesOnlyOnUndeclaredNodes() {
        declareOneOfThreeLost();

        assertThat(cluster.findProcess(secondName)).isNotNull();
    }

    @Test
    void secondClusterStopsAlthoughMostOfItsNodesAreUndeclared() {
        declareOneOfThreeLost();

        assertThat(split.tryWritePage("w0")).isFalse();
    }

    @Test
    void storesOfAnAbandonedRecoveryDoNotCountAsCurrent() {
        abandonRecovery();

        assertThat(searchPage().status()).isEqualTo(503);
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(split.operator.findStatus("").orElseThrow().shards())
                .filteredOn(shard -> !shard.store().equals("log"))
                .flatMap(ClusterStatus.Shard::replicas)
                .isNotEmpty()
                .noneMatch(ClusterStatus.Replica::isServing);
    }

    @Test
    void restartedGatewaysDoNotSearchTheStoresOfAnAbandonedRecovery() {
        abandonRecovery();
        cluster.listNodes("gateway").forEach(cluster::killNode);
        cluster.listNodes("gateway").forEach(cluster::startNode);
        split.writePage("w0");

        assertThat(searchPage().status()).isEqualTo(503);
    }

    @Test
    void storesOfAnAbandonedRecoveryServeAfterTheirDisksAreEmptied() {
        abandonRecovery();
        List<String> names = listOtherNodes().stream()
                .filter(name -> !split.followerNames.contains(name))
                .toList();
        names.forEach(cluster::killNode);
        names.forEach(cluster::emptyDisk);
        startAndWait(names);

        assertPageBecomesSearchable();
    }

    @Test
    @ExpectedToFail("Stores and gateways never return to a lower epoch")
    void storesOfAnAbandonedRecoveryRebuildThemselves() {
        abandonRecovery();

        assertPageBecomesSearchable();
    }

    @Test
    void storesThatAreEmptiedInTurnDoNotCopyAnAbandonedRecovery() {
        abandonRecovery();
        for (String name : listOtherNodes()) {
            if (!split.followerNames.contains(name)) {
                cluster.killNode(name);
                cluster.emptyDisk(name);
                startAndWait(List.of(name));
            }
        }

        assertPageBecomesSearchable();
    }

    /** The stores and gateways join the recovered cluster. Then the halted log nodes continue instead of it, and replace a page. */
    private void abandonRecovery() {
        List<String> lostNames = isolateFirstNode(3);
        declareLost(firstName, lostNames);
        split.writePages(1);
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(lostNames).allMatch(name -> cluster.findProcess(name) == null, "halted");
        assertThat(searchPage().status()).isEqualTo(200);
        cluster.killNode(firstName);
        lostNames.forEach(this::deleteMarker);
        startAndWait(lostNames);
        declareLost(secondName, List.of(firstName));
        split.writePage("w0");
    }

    private Reply searchPage() {
        return split.operator.sendRequest(
                "POST", "/v1/workspaces/w0/search", Map.of("query", split.textsByWorkspace.get("w0")));
    }

    private void assertPageBecomesSearchable() {
        cluster.waitFor(SplitCluster.TIMEOUT);
        assertThat(searchPage().parseTree().at("/hits/0/text").asText())
                .isNotEmpty()
                .isSubstringOf(split.textsByWorkspace.get("w0"));
    }

    private void assertGatewaysWaitUntilFirstNodeStops() {
        Reply reply = split.operator.sendRequest("GET", SplitCluster.getPagePath("w0"), null);
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.parseTree().toString()).contains("two clusters are running");

        cluster.killNode(firstName);

        split.assertPagesReadable();
        split.writePages(1);
    }

    /** Afterwards the recovered node reaches only the declared one. */
    private void declareOneOfThreeLost() {
        isolateFirstNode(4);
        declareLost(firstName, List.of(secondName));
        cluster.healPartitions();
        blockFirstNode(listOtherNodes().stream()
                .filter(name -> !name.equals(secondName))
                .toList());
        cluster.waitFor(Duration.ofSeconds(5));
    }

    /** Returns the other log nodes, once they have replaced the first. */
    private List<String> isolateFirstNode(int logNodeCount) {
        startCluster(logNodeCount);
        blockFirstNode(listOtherNodes());
        cluster.waitFor(Duration.ofSeconds(40));
        return listOtherNodes().stream()
                .filter(cluster.listNodes("log")::contains)
                .toList();
    }

    private List<String> listOtherNodes() {
        return Stream.of("log", "text", "metadata", "vector", "gateway")
                .flatMap(role -> cluster.listNodes(role).stream())
                .filter(name -> !name.equals(firstName))
                .toList();
    }

    private void blockFirstNode(List<String> names) {
        for (String name : names) {
            cluster.blockLink(firstName, name);
            cluster.blockLink(name, firstName);
        }
    }

    /** Each recovery declares the other's survivor lost. The offsets apply to the clock of the first, which stays stopped. */
    private void recoverTwice(int recoveryOffsetHours, int returnOffsetHours) {
        recoverTwice(recoveryOffsetHours, returnOffsetHours, List.of());
    }

    /** The nodes with {@code restartedRoles} restart between the two recoveries. */
    private void recoverTwice(int recoveryOffsetHours, int returnOffsetHours, List<String> restartedRoles) {
        startCluster(3);
        cluster.killNode(secondName);
        cluster.destroyNode(thirdName);
        cluster.jumpClock(firstName, Duration.ofHours(recoveryOffsetHours));
        declareLost(firstName, List.of(secondName, thirdName));
        split.writePages(1);
        cluster.killNode(firstName);
        cluster.jumpClock(firstName, Duration.ofHours(returnOffsetHours - recoveryOffsetHours));
        for (String role : restartedRoles) {
            cluster.listNodes(role).forEach(cluster::killNode);
            cluster.listNodes(role).forEach(cluster::startNode);
        }
        cluster.startNode(secondName);
        declareLost(secondName, List.of(firstName, thirdName));
        split.writePages(1);
        // A starting node can reach either controller first. Here it is its own.
        String firstAddress = SimulatedCluster.getAddress(firstName);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof HeartbeatRequest)
                    || !message.sender().equals(firstAddress)
                    || message.receiver().equals(firstAddress)) {
                deliver.accept(message.payload());
            }
        });
    }

    private void startCluster(int logNodeCount) {
        split = new SplitCluster(logNodeCount, Map.of("repair.delay", "5s"));
        cluster = split.cluster;
        firstName = split.leaderName;
        secondName = split.followerNames.getFirst();
        thirdName = split.followerNames.getLast();
        cluster.getSimulation().allowHalts(cause -> cause.getMessage().contains("declared lost"));
    }

    private void deleteMarker(String name) {
        SimulatedNode node = cluster.getSimulation().startNode(SimulatedCluster.getAddress(name), Settings.DEFAULTS);
        node.getDisk().deletePath("declared-lost");
        node.kill();
    }

    private void startAndWait(List<String> names) {
        names.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));
    }

    private void declareLost(String calledName, List<String> lostNames) {
        for (String name : lostNames) {
            cluster.callNode(
                    calledName,
                    ControlMethods.RECOVER_LOST_NODE,
                    RecoverLostNodeRequest.newBuilder()
                            .setNode(name)
                            .setAcceptDataLoss(true)
                            .build());
        }
    }
}
