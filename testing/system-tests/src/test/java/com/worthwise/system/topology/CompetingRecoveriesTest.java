package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.StartTimelineRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Log nodes that were declared lost return with a controller of their own. */
@Execution(ExecutionMode.CONCURRENT)
class CompetingRecoveriesTest {
    private static final ForceRecoveryRequest FORCE_PARTITION =
            ForceRecoveryRequest.newBuilder().setPartitionId(1).build();

    private SplitCluster split;
    private SimulatedCluster cluster;
    private String firstName;
    private String secondName;
    private String thirdName;

    @Test
    void survivorOfTheEarlierRecoveryStaysOutAtEachStart() {
        recoverTwice(0, 0, List.of());
        for (int attempt = 0; attempt < 3; attempt++) {
            startAndWait(List.of(firstName));
            assertStaysOut(firstName);
            cluster.killNode(firstName);
        }
        split.assertPagesReadable();
        split.writePages(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 0", "-1, -1", "0, 1", "0, -1"})
    void laterRecoveryContinuesAlthoughTheEarlierSurvivorHasAWrongClock(
            int recoveryOffsetHours, int returnOffsetHours) {
        recoverTwice(recoveryOffsetHours, returnOffsetHours, List.of());
        startAndWait(List.of(firstName));

        assertStaysOut(firstName);
        split.assertPagesReadable();
        split.writePages(1);
    }

    @Test
    void laterRecoveryContinuesAlthoughEveryNodeHasRestartedAndTheEarlierClockWasAhead() {
        recoverTwice(1, 0, List.of("text", "metadata", "vector", "gateway"));
        startAndWait(List.of(firstName));

        assertStaysOut(firstName);
        split.assertPagesReadable();
    }

    @Test
    void recoveriesThatKnowNothingOfEachOtherWaitForOneCommand() {
        startCluster(3);
        blockFirstNode(split.listOtherNodes());
        cluster.destroyNode(thirdName);
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.declareLost(firstName, List.of(secondName, thirdName));
        cluster.declareLost(secondName, List.of(firstName, thirdName));
        split.writePages(1);
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(2));

        assertGatewaysRefuseRequests();
        assertStaysOut(firstName);
        assertThatThrownBy(() -> split.adoptNode(secondName, firstName, false))
                .hasMessageContaining("--accept-data-loss");

        split.adoptNode(secondName, firstName, true);
        split.assertPagesReadable();
        assertNodesUp(List.of(firstName, secondName));
    }

    @Test
    void secondClusterWithUndeclaredNodesContinuesAfterOneCommand() {
        declareOneOfThreeLost();
        assertGatewaysWaitUntilFirstNodeIsDeclaredLost();
    }

    @Test
    void secondClusterKeepsItsWritesAfterItsLogNodesPause() {
        isolateFirstNode(3);
        split.writePages(1);
        cluster.declareLost(firstName, List.of(secondName));
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(20));
        for (String name : List.of(secondName, thirdName)) {
            cluster.pauseNode(name);
            cluster.waitFor(Duration.ofSeconds(4));
            cluster.resumeNode(name);
            cluster.waitFor(Duration.ofSeconds(10));
        }

        cluster.killNode(firstName);
        cluster.declareLost(thirdName, List.of(firstName));
        split.assertPagesReadable();
    }

    @Test
    void secondClusterWaitsAlthoughNoneOfItsRunningNodesIsDeclared() {
        isolateFirstNode(4);
        cluster.declareLost(firstName, List.of(secondName));
        cluster.killNode(secondName);
        cluster.healPartitions();
        split.listOtherNodes().forEach(name -> cluster.blockLink(name, firstName));
        cluster.waitFor(Duration.ofSeconds(10));

        assertGatewaysWaitUntilFirstNodeIsDeclaredLost();
    }

    @Test
    void recoveryAtASupersededNodeIsRefusedWhileTheLaterTimelineRuns() {
        startCluster(3);
        split.followerNames.forEach(cluster::killNode);
        cluster.declareLost(firstName, split.followerNames);
        split.writePages(1);
        startAndWait(List.of(secondName));

        assertThatThrownBy(() -> cluster.declareLost(secondName, List.of(thirdName)))
                .hasMessageContaining("is running on timeline");
        assertThatThrownBy(() -> cluster.callNode(
                        secondName, LogMethods.FORCE_RECOVERY, ForceRecoveryRequest.getDefaultInstance()))
                .hasMessageContaining("is running on timeline");
        split.assertPagesReadable();
    }

    @Test
    void nodesThatMissedARecoveryStayOutUntilTheyAreAdopted() {
        startCluster(3);
        String textName = cluster.listNodes("text").getFirst();
        List<String> missedNames = List.of(textName, secondName, thirdName);
        missedNames.forEach(cluster::killNode);
        cluster.declareLost(firstName, List.of(secondName));
        split.writePages(1);
        startAndWait(missedNames);

        missedNames.forEach(this::assertStaysOut);
        assertThat(split.operator.findStatus("").orElseThrow().nodes())
                .filteredOn(node -> node.state().equals("other_timeline"))
                .map(ClusterStatus.Node::name)
                .containsExactlyInAnyOrder(textName, thirdName);
        assertThat(split.listPaths(secondName)).anyMatch(path -> path.startsWith("raft/state/1"));

        missedNames.forEach(name -> split.adoptNode(firstName, name, false));
        assertNodesUp(missedNames);
        assertThat(split.listPaths(secondName)).anyMatch(path -> path.contains("quarantine/"));
        split.assertPagesReadable();
        cluster.killNode(cluster.listNodes("text").getLast());
        assertPageBecomesSearchable();
    }

    @Test
    void formerVotersOfAReplacedPartitionQuarantineTheirReplicasWhenTheyReturn() {
        startCluster(5);
        isolateNodes(split.followerNames);
        cluster.waitFor(Duration.ofSeconds(5));
        Timeline timeline = getTimeline(firstName);
        PartitionReplacement replacement = forcePartition();
        split.assertPagesReadable();
        split.writePages(1);

        cluster.healPartitions();
        assertNodesUp(split.followerNames);

        assertThat(getTimeline(secondName)).isEqualTo(timeline);
        assertThat(split.getPartition("w0").shardId())
                .isEqualTo(Long.toString(replacement.getNewPartitionId()))
                .isNotEqualTo("1");
        assertThat(split.operator.waitUntilHealthy().nodes())
                .filteredOn(node -> !node.quarantinedReplicas().isEmpty())
                .map(ClusterStatus.Node::name)
                .containsExactlyInAnyOrderElementsOf(split.followerNames);
        split.assertPagesReadable();
    }

    @Test
    void storesThatHaveNoLostWriteFollowTheReplacementWithoutARebuild() {
        startCluster(3);
        split.followerNames.forEach(cluster::destroyNode);
        List<StoreReplicaStatus.State> reportedStates = new ArrayList<>();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof HeartbeatRequest heartbeat) {
                heartbeat.getStoreReplicasList().forEach(status -> reportedStates.add(status.getState()));
            }
            deliver.accept(message.payload());
        });

        cluster.declareLost(firstName, split.followerNames);
        split.writePage("w0");

        assertPageBecomesSearchable();
        assertThat(reportedStates)
                .isNotEmpty()
                .doesNotContain(StoreReplicaStatus.State.RETIRED, StoreReplicaStatus.State.COPYING);
    }

    @Test
    @ExpectedToFail(
            value = "Without an outside witness, nodes that receive no message cannot learn of the recovery",
            withExceptions = KnownFailure.class)
    void cutOffSideRefusesWritesAfterARecovery() {
        List<String> lostNames = isolateFirstNode(3);
        split.writePages(1);
        cluster.declareLost(firstName, lostNames);

        boolean acknowledged = split.tryWritePage("w0");
        KnownFailure.runAssertion(() -> assertThat(acknowledged).isFalse());
    }

    @Test
    @ExpectedToFail(
            value =
                    "Without a witness, two voters that hear nothing else cannot tell a recovery from an outage of the controller",
            withExceptions = KnownFailure.class)
    void formerVotersAcknowledgeNoWriteAfterTheirPartitionIsReplaced() {
        String gatewayName = replacePartitionBesideFormerVoters();

        int status = sendToGateway(gatewayName, "PUT").status();
        KnownFailure.runAssertion(() -> assertThat(status).isNotEqualTo(200));
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "GET"})
    void formerVotersServeNoRequestOnceTheNetworkHasHealed(String method) {
        String gatewayName = replacePartitionBesideFormerVoters();
        cluster.waitFor(Duration.ofSeconds(2));
        long version = sendToGateway(cluster.listNodes("gateway").getLast(), "PUT")
                .parseTree()
                .required("version")
                .asLong();
        // The connections of the heartbeats still wait for a retransmission.
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof HeartbeatRequest)) {
                deliver.accept(message.payload());
            }
        });
        cluster.healPartitions();

        Reply reply = sendToGateway(gatewayName, method);

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.parseTree().path("version").asLong()).isGreaterThanOrEqualTo(version);
    }

    @Test
    void recoveryIsRefusedWhileTheLeaderReportsToTheController() {
        startCluster(5);
        String controllerName = split.operator
                .sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree()
                .required("controller_leader")
                .asText();
        String calledName = split.followerNames.stream()
                .filter(name -> !name.equals(controllerName))
                .findFirst()
                .orElseThrow();
        List<String> majorityAddresses = Stream.of(firstName, secondName, thirdName)
                .filter(name -> !name.equals(calledName))
                .map(SimulatedCluster::getAddress)
                .toList();
        String calledAddress = SimulatedCluster.getAddress(calledName);
        // Unlike a blocked link, this leaves the calls to the controller, and no relay replaces it.
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            List<String> ends = List.of(message.sender(), message.receiver());
            if (message.method().id() / 100 == ControlMethods.HEARTBEAT.id() / 100
                    || !ends.contains(calledAddress)
                    || (ends.stream().noneMatch(majorityAddresses::contains)
                            && !message.method().name().equals("relay"))) {
                deliver.accept(message.payload());
            }
        });
        cluster.waitFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> cluster.callNode(calledName, LogMethods.FORCE_RECOVERY, FORCE_PARTITION))
                .hasMessageContaining("reports to the controller");
        split.writePages(1);
    }

    /** Returns the gateway that is cut off together with two members. */
    private String replacePartitionBesideFormerVoters() {
        startCluster(5);
        String gatewayName = cluster.listNodes("gateway").getFirst();
        isolateNodes(List.of(secondName, thirdName, gatewayName));
        cluster.waitFor(Duration.ofSeconds(5));
        forcePartition();
        return gatewayName;
    }

    private PartitionReplacement forcePartition() {
        return cluster.callNode(firstName, LogMethods.FORCE_RECOVERY, FORCE_PARTITION);
    }

    private Reply sendToGateway(String gatewayName, String method) {
        ApiConnection gateway = cluster.connectTo(List.of(gatewayName));
        return cluster.runOnLoop(
                gateway.getLoop(),
                () -> gateway.sendRequest(
                        method, SplitCluster.getPagePath("w0"), method.equals("PUT") ? Map.of("text", "text") : null));
    }

    @Test
    void adoptedNodesKeepTheChildOfAPartitionThatTheyHaveSplit() {
        startCluster(6);
        List<String> voterNames = split.listControllerVoterNames();
        List<String> memberNames = List.of(firstName, secondName, thirdName);
        String otherVoterName =
                memberNames.stream().filter(voterNames::contains).findFirst().orElseThrow();
        String otherMemberName = memberNames.stream()
                .filter(name -> !voterNames.contains(name))
                .findFirst()
                .orElseThrow();
        List<String> keptNames =
                voterNames.stream().filter(name -> !name.equals(otherVoterName)).toList();
        keptNames.forEach(cluster::killNode);
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.declareLost(otherVoterName, keptNames);
        split.splitPartition(SplitCluster.listWorkspacesInKeyOrder().get(6));
        isolateNodes(keptNames);
        startAndWait(keptNames);
        cluster.healPartitions();
        cluster.waitFor(Duration.ofSeconds(5));

        Stream.concat(
                        Stream.of(otherVoterName, otherMemberName),
                        Stream.of("text", "metadata", "vector", "gateway")
                                .flatMap(role -> cluster.listNodes(role).stream()))
                .forEach(name -> split.adoptNode(keptNames.getFirst(), name, true));

        split.assertPagesReadable();
        split.writePages(1);
    }

    private void isolateNodes(List<String> names) {
        cluster.separateNodes(
                names,
                Stream.concat(Stream.of(firstName), split.listOtherNodes().stream())
                        .toList());
    }

    @Test
    void partitionIsNotEmptiedWhileItsLastReplicaRunsOnAnotherTimeline() {
        startCluster(4);
        String spareName = split.listSpareNames().getFirst();
        cluster.addNode("log");
        cluster.waitFor(Duration.ofSeconds(20));
        split.followerNames.forEach(cluster::destroyNode);
        cluster.killNode(firstName);
        cluster.waitFor(Duration.ofSeconds(3));
        cluster.callNode(spareName, LogMethods.FORCE_RECOVERY, ForceRecoveryRequest.getDefaultInstance());
        startAndWait(List.of(firstName));

        assertThat(split.recoverWithDataLoss(spareName, secondName).getPendingReason())
                .contains(firstName, "--adopt-node");

        split.adoptNode(spareName, firstName, false);
        cluster.declareLost(spareName, split.followerNames);
        split.assertPagesReadable();
    }

    @Test
    void restoreStartsATimelineOnEveryRunningNode() {
        startCluster(3);
        Timeline parent = getTimeline(firstName);
        Timeline restored = Timelines.createRoot(7);

        Timeline child = cluster.callNode(
                firstName,
                TimelineMethods.START_TIMELINE,
                StartTimelineRequest.newBuilder().setSuperseded(restored).build());

        assertThat(parent.getTimelineId()).isGreaterThan(Timelines.INITIAL.getTimelineId());
        assertThat(child.getAncestorIdsList()).containsExactly(parent.getTimelineId());
        assertThat(Timelines.supersedes(child, restored)).isTrue();
        assertThat(split.listOtherNodes()).map(this::getTimeline).containsOnly(child);
        split.assertPagesReadable();
        split.writePages(1);
    }

    @Test
    void nodeThatWasCutOffDuringADeclarationCausesNoRefusal() {
        startCluster(5);
        List<String> spareNames = split.listSpareNames();
        cluster.getSimulation().getNetwork().isolateMachine(SimulatedCluster.getAddress(spareNames.getFirst()));
        cluster.killNode(spareNames.getLast());
        cluster.declareLost(firstName, List.of(spareNames.getLast()));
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
    void oldDiskOfTheSurvivorStopsNoNodeThatHasJoinedAgain() {
        startCluster(3);
        List<String> lostNames = List.of(secondName, thirdName);
        lostNames.forEach(cluster::killNode);
        cluster.declareLost(firstName, lostNames);
        cluster.saveDisk(firstName);
        lostNames.forEach(cluster::emptyDisk);
        startAndWait(lostNames);
        split.operator.waitUntilHealthy();

        cluster.killNode(firstName);
        cluster.restoreDisk(firstName);
        startAndWait(List.of(firstName));

        assertThat(lostNames).allMatch(name -> cluster.getNode(name).isReadyForRequests(), "ready");
    }

    @Test
    void supersededNodesKeepTheirWritesAndServeOnlyAfterACommand() {
        List<String> lostNames = isolateFirstNode(4);
        cluster.declareLost(firstName, lostNames);
        split.writePages(1);
        cluster.healPartitions();
        List.of("text", "metadata", "vector", "gateway").forEach(role -> blockFirstNode(cluster.listNodes(role)));
        cluster.waitFor(Duration.ofSeconds(2));
        lostNames.forEach(this::assertStaysOut);

        cluster.killNode(firstName);
        split.listOtherNodes().forEach(cluster::killNode);
        startAndWait(split.listOtherNodes());
        assertGatewaysRefuseRequests();

        cluster.declareLost(secondName, List.of(firstName));
        split.assertPagesReadable();
    }

    @Test
    void secondClusterStopsAlthoughMostOfItsNodesAreUndeclared() {
        declareOneOfThreeLost();
        assertThat(split.tryWritePage("w0")).isFalse();
    }

    @Test
    void storesOfAnAbandonedRecoveryRebuildThemselves() {
        startCluster(3);
        split.followerNames.forEach(cluster::killNode);
        cluster.declareLost(firstName, split.followerNames);
        split.writePages(1);
        assertThat(searchPage().status()).isEqualTo(200);

        cluster.killNode(firstName);
        startAndWait(split.followerNames);
        cluster.declareLost(secondName, List.of(firstName));
        String abandonedText = split.textsByWorkspace.get("w0");
        long version = split.writePage("w0");

        for (int attempt = 0; attempt < 10; attempt++) {
            Reply reply =
                    split.operator.sendRequest("POST", "/v1/workspaces/w0/search", Map.of("query", abandonedText));
            assertThat(reply.status()).isIn(200, 503);
            assertThat(reply.parseTree().path("hits"))
                    .allMatch(hit -> hit.path("version").asLong() == version);
            cluster.waitFor(Duration.ofMillis(200));
        }
        assertPageBecomesSearchable();
    }

    private Timeline getTimeline(String name) {
        return cluster.callNode(name, ControlMethods.LIST_PEER_ADDRESSES, Empty.getDefaultInstance())
                .getTimelineStatus()
                .getTimeline();
    }

    private void assertStaysOut(String name) {
        assertThat(cluster.getNode(name).describeTimelineConflict()).as(name).contains("--adopt-node");
        assertThat(cluster.getNode(name).isReadyForRequests()).as(name).isFalse();
    }

    private void assertNodesUp(List<String> names) {
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(split.operator.waitUntilHealthy().nodes())
                .map(ClusterStatus.Node::name)
                .containsAll(names);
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

    private void assertGatewaysRefuseRequests() {
        Reply reply = split.operator.sendRequest("GET", SplitCluster.getPagePath("w0"), null);
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.parseTree().toString()).contains("--adopt-node");
    }

    private void assertGatewaysWaitUntilFirstNodeIsDeclaredLost() {
        assertGatewaysRefuseRequests();
        cluster.killNode(firstName);
        cluster.declareLost(thirdName, List.of(firstName));
        split.assertPagesReadable();
        split.writePages(1);
    }

    /** Afterwards the recovered node reaches only the declared one. */
    private void declareOneOfThreeLost() {
        isolateFirstNode(4);
        cluster.declareLost(firstName, List.of(secondName));
        cluster.healPartitions();
        blockFirstNode(split.listOtherNodes().stream()
                .filter(name -> !name.equals(secondName))
                .toList());
        cluster.waitFor(Duration.ofSeconds(5));
    }

    /** Returns the other log nodes, once they have replaced the first. */
    private List<String> isolateFirstNode(int logNodeCount) {
        startCluster(logNodeCount);
        blockFirstNode(split.listOtherNodes());
        cluster.waitFor(Duration.ofSeconds(40));
        return split.listOtherNodes().stream()
                .filter(cluster.listNodes("log")::contains)
                .toList();
    }

    private void blockFirstNode(List<String> names) {
        cluster.separateNodes(List.of(firstName), names);
    }

    /**
     * Each recovery declares the other's survivor lost. The offsets apply to the clock of the first, which stays stopped. The nodes
     * with {@code restartedRoles} restart between the two recoveries.
     */
    private void recoverTwice(int recoveryOffsetHours, int returnOffsetHours, List<String> restartedRoles) {
        startCluster(3);
        cluster.killNode(secondName);
        cluster.destroyNode(thirdName);
        cluster.jumpClock(firstName, Duration.ofHours(recoveryOffsetHours));
        cluster.declareLost(firstName, List.of(secondName, thirdName));
        split.writePages(1);
        cluster.killNode(firstName);
        cluster.jumpClock(firstName, Duration.ofHours(returnOffsetHours - recoveryOffsetHours));
        for (String role : restartedRoles) {
            cluster.listNodes(role).forEach(cluster::killNode);
            cluster.listNodes(role).forEach(cluster::startNode);
        }
        cluster.startNode(secondName);
        cluster.declareLost(secondName, List.of(firstName, thirdName));
        split.writePages(1);
    }

    private void startCluster(int logNodeCount) {
        split = new SplitCluster(logNodeCount, Map.of("repair.delay", "5s"));
        cluster = split.cluster;
        firstName = split.leaderName;
        secondName = split.followerNames.getFirst();
        thirdName = split.followerNames.getLast();
    }

    private void startAndWait(List<String> names) {
        names.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));
    }
}
