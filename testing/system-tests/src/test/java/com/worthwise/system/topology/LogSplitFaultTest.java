package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.RaftBatch;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults around a log split that one follower misses, and that the other may not apply at once. */
@Execution(ExecutionMode.CONCURRENT)
class LogSplitFaultTest {
    private static final String SPLIT_WORKSPACE_ID =
            SplitCluster.listWorkspacesInKeyOrder().get(6);

    private SplitCluster split;
    private SimulatedCluster cluster;
    private String leaderName;
    private String followerName;
    private String laggingName;

    @Test
    void parentFillsAChildThatWasCreatedEmpty() {
        startCluster(5, Map.of());
        cluster.killNode(laggingName);
        split.writePages(1);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.killNode(leaderName);
        cluster.emptyDisk(leaderName);
        split.followerNames.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(20));
        assertThat(split.followerNames).allMatch(split::hasChild);

        cluster.startNode(leaderName);

        split.assertPagesReadable();
        split.operator.waitUntilHealthy();
        assertThat(split.listPaths(followerName)).noneMatch(path -> path.startsWith("raft/split/"));
    }

    @Test
    void stateCopyDoesNotPassASplitWhoseChildIsOnOneDisk() {
        startCluster(3, Map.of());
        leaveChildOnLeader();
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(8));

        replaceLeaderDisk();

        split.assertPagesReadable();
    }

    @Test
    void repairDoesNotDeleteAParentWhoseChildIsOnOneDisk() {
        startCluster(5, Map.of("repair.delay", "40s"));
        leaveChildOnLeader();
        cluster.waitFor(Duration.ofSeconds(60));
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(8));

        replaceLeaderDisk();

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterAPauseDuringTheSplitAndACrashOfTheLeader() {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.splitPartition(SPLIT_WORKSPACE_ID);
        split.writePages(1);

        cluster.killNode(leaderName);
        cluster.resumeNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterAPauseDuringTheSplitAndACrashOfTheFollowerInIt() {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        cluster.waitFor(Duration.ofSeconds(5));

        cluster.resumeNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterACleanStopDuringTheSplitAndACrashOfTheLeader() {
        startCluster(5, Map.of());
        cluster.stopNodes(List.of(laggingName));
        split.splitPartition(SPLIT_WORKSPACE_ID);
        split.writePages(4);

        cluster.killNode(leaderName);
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.startNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterARepairHasRemovedThePausedNodeFromTheParent() {
        startCluster(5, Map.of("repair.delay", "30s"));
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.splitPartition(SPLIT_WORKSPACE_ID);
        split.blockCopiesOfChildren();
        split.operator.waitForValue(
                "the repair of the parent",
                SplitCluster.TIMEOUT,
                () -> Optional.of(split.listPartitions("").getFirst())
                        .filter(parent -> parent.replicas().stream()
                                .noneMatch(replica -> replica.node().equals(laggingName))));

        cluster.killNode(leaderName);
        // The parent learns of its removal before any state from after the split.
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchStateRequest request && request.getGroupId() == 1)) {
                deliver.accept(message.payload());
            }
        });
        cluster.resumeNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childInheritsTheFenceOfALostNode() {
        startCluster(5, Map.of());
        cluster.killNode(laggingName);
        cluster.waitFor(Duration.ofSeconds(8));
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);

        cluster.startNode(followerName);

        split.assertPagesReadable();
    }

    @Test
    void emptyChildOfAnOldDiskWaitsForEveryVoter() {
        startCluster(5, Map.of());
        cluster.saveDisk(followerName);
        split.splitPartition(SPLIT_WORKSPACE_ID);
        // The lagging node keeps its parent current, and misses the writes of the children.
        dropChildMessages(laggingName);
        split.writePages(4);
        cluster.killNode(followerName);
        cluster.restoreDisk(followerName);
        dropChildMessages(leaderName);
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(split.hasChild(followerName)).isTrue();

        cluster.getSimulation().getNetwork().removeInterceptor();

        split.assertPagesReadable();
    }

    /** A random row can be one that the copy reads before its check of the child. That refuses the copy too. */
    @ParameterizedTest(name = "random row {0}")
    @ValueSource(booleans = {false, true})
    void damagedParentIsNotCopiedWhileItsChildIsOnOneDisk(boolean randomRow) {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        Simulation simulation = cluster.getSimulation();
        String leaderAddress = SimulatedCluster.getAddress(leaderName);
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchStateRequest
                    && message.sender().equals(leaderAddress))) {
                deliver.accept(message.payload());
            }
        });
        cluster.waitFor(Duration.ofSeconds(1));
        SimulatedDisk disk = simulation.getDisk(leaderAddress);
        if (randomRow) {
            List<byte[]> values = new ArrayList<>();
            disk.corruptRows("raft/state/1", (key, value) -> {
                // The next test has these rows, whose damage causes no copy.
                if (!isVersionMapDelta(key)) {
                    values.add(value);
                }
                return false;
            });
            byte[] damagedValue = values.get(simulation.getRandom().nextInt(values.size()));
            disk.corruptRows("raft/state/1", (_, value) -> Arrays.equals(value, damagedValue));
        } else {
            disk.corruptRows(
                    "raft/state/1", (key, _) -> new String(key, StandardCharsets.ISO_8859_1).equals("format_version"));
        }
        split.operator.waitForValue(
                "the damage",
                SplitCluster.TIMEOUT,
                () -> split.listPaths(leaderName).stream()
                        .filter("raft/damaged/1"::equals)
                        .findAny());
        cluster.waitFor(Duration.ofSeconds(1));
        FetchStateRequest request =
                FetchStateRequest.newBuilder().setGroupId(1).setMinStateIndex(1).build();

        assertThatThrownBy(() -> cluster.callNode(leaderName, ConsensusMethods.FETCH_STATE, request))
                .hasMessageFindingMatch(
                        "not known to be on a majority" + (randomRow ? "|(?i)corrupt|damaged|checksum" : ""));
    }

    /** The replica deletes them after a split. A crash can undo that, because no flush follows. */
    @ParameterizedTest(name = "crash {0}")
    @ValueSource(booleans = {false, true})
    void damagedDeltasOfTheVersionMapLoseNothingAfterASplit(boolean crashes) {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        cluster.waitFor(Duration.ofSeconds(1));
        SimulatedDisk disk = cluster.getSimulation().getDisk(SimulatedCluster.getAddress(leaderName));
        Set<ByteString> damagedKeys = new HashSet<>();
        disk.corruptRows(
                "raft/state/1", (key, _) -> isVersionMapDelta(key) && damagedKeys.add(ByteString.copyFrom(key)));
        assertThat(damagedKeys).isNotEmpty();

        cluster.waitFor(Duration.ofSeconds(60));

        if (crashes) {
            cluster.killNode(leaderName);
        } else {
            cluster.stopNodes(List.of(leaderName));
            disk.corruptRows("raft/state/1", (key, _) -> {
                assertThat(damagedKeys).doesNotContain(ByteString.copyFrom(key));
                return false;
            });
        }
        cluster.startNode(leaderName);
        cluster.resumeNode(laggingName);
        cluster.startNode(followerName);
        split.assertPagesReadable();
        split.operator.waitUntilHealthy();
    }

    private static boolean isVersionMapDelta(byte[] key) {
        return key.length == 1 + Long.BYTES && key[0] == 2;
    }

    /** A crash in a split left such a database in earlier releases. */
    @Test
    void databaseWithoutARecordIsQuarantinedOnceItsGroupHasReplacedIt() {
        startCluster(5, Map.of("repair.delay", "5s"));
        split.splitPartition(SPLIT_WORKSPACE_ID);
        String childId = split.getPartition(SPLIT_WORKSPACE_ID).shardId();
        cluster.killNode(followerName);
        SimulatedDisk disk = cluster.getSimulation().getDisk(SimulatedCluster.getAddress(followerName));
        for (String suffix : List.of("", ".spare")) {
            disk.corruptPath(
                    "raft/replicas/" + childId + suffix, cluster.getSimulation().getRandom());
        }
        cluster.waitFor(Duration.ofSeconds(10));
        split.operator.waitUntilStable();

        cluster.startNode(followerName);

        split.operator.waitUntilHealthy();
        String operationId = split.operator.startOperation("compactions", Map.of());
        cluster.waitFor(Duration.ofSeconds(20));
        List<String> names = split.operator.findStatus("").orElseThrow().nodes().stream()
                .flatMap(node -> node.quarantinedReplicas().stream())
                .toList();
        assertThat(names).singleElement().asString().startsWith(childId + "-");
        assertThat(split.operator
                        .sendRequest("GET", "/v1/admin/operations/" + operationId, null)
                        .parseTree()
                        .path("detail")
                        .asText())
                .contains("--delete " + names.getFirst());
        cluster.deleteQuarantinedReplicas(followerName);
        split.waitForSuccess(operationId);
        assertThat(disk.listPaths())
                .noneMatch(path -> path.startsWith("raft/state/" + childId) || path.startsWith("raft/quarantine/"));
    }

    private void startCluster(int logNodeCount, Map<String, String> settings) {
        split = new SplitCluster(logNodeCount, settings);
        cluster = split.cluster;
        leaderName = split.leaderName;
        followerName = split.followerNames.get(0);
        laggingName = split.followerNames.get(1);
    }

    /** No copy of the child ends. The parent takes as many writes as it accepts, up to more than its leader retains. */
    private void leaveChildOnLeader() {
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        split.blockCopiesOfChildren();
        cluster.resumeNode(laggingName);
        cluster.waitFor(Duration.ofSeconds(8));
        String workspaceId = SplitCluster.listWorkspacesInKeyOrder().getFirst();
        String path = SplitCluster.getPagePath(workspaceId) + "-filler";
        int status = 200;
        for (int count = 0; count < 48 && status == 200; count++) {
            status = split.operator
                    .sendRequest("PUT", path, Map.of("text", split.createText()))
                    .status();
        }
        cluster.waitFor(Duration.ofSeconds(2));
    }

    private void replaceLeaderDisk() {
        cluster.killNode(leaderName);
        cluster.emptyDisk(leaderName);
        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.startNode(leaderName);
    }

    private void dropChildMessages(String name) {
        String address = SimulatedCluster.getAddress(name);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            long groupId = switch (message.payload()) {
                case RaftEnvelope envelope -> envelope.getGroupId();
                case ReportRequest request -> request.getGroupId();
                default -> 0;
            };
            if (!message.sender().equals(address) && !message.receiver().equals(address)) {
                deliver.accept(message.payload());
            } else if (message.payload() instanceof RaftBatch batch) {
                deliver.accept(RaftBatch.newBuilder()
                        .addAllEnvelopes(batch.getEnvelopesList().stream()
                                .filter(envelope -> envelope.getGroupId() <= 1)
                                .toList())
                        .build());
            } else if (message.payload() instanceof Keepalive keepalive) {
                deliver.accept(keepalive.toBuilder()
                        .clearGroups()
                        .addAllGroups(keepalive.getGroupsList().stream()
                                .filter(group -> group.getGroupId() <= 1)
                                .toList())
                        .build());
            } else if (groupId <= 1) {
                deliver.accept(message.payload());
            }
        });
    }
}
