package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.consensus.message.ReadRowsRequest;
import com.worthwise.consensus.message.ReadRowsResponse;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RepairQuery;
import com.worthwise.log.message.RepairRows;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.ResolveOverlapRequest;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition loses two members, and a forced recovery continues from the third, which has missed splits. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryAfterMissedSplitTest {
    private static final List<String> WORKSPACE_IDS = SplitCluster.listWorkspacesInKeyOrder();

    private SplitCluster split;
    private SimulatedCluster cluster;
    private String survivorName;
    private List<String> lostNames;
    private Map<String, String> oldTextsByWorkspace;

    /** With three log nodes the controller forgets the split too. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void parentServesTheRangeOfALostChild(int logNodeCount) {
        startCluster(logNodeCount);
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(6));
        split.writePages(1);

        recoverFromSurvivor();

        split.textsByWorkspace.putAll(oldTextsByWorkspace);
        assertServes(1);
        cluster.listNodes("gateway").forEach(cluster::killNode);
        cluster.listNodes("gateway").forEach(cluster::startNode);
        split.assertPagesReadable();
        split.splitPartition(WORKSPACE_IDS.get(6));
        split.assertPagesReadable();
    }

    /** Isolating a workspace makes two children. If only the first survives, the parent is left with two separate ranges. */
    @ParameterizedTest
    @ValueSource(ints = {6, 11})
    void survivingChildKeepsItsRange(int workspaceIndex) {
        startCluster(5);
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(9));
        split.splitPartition(WORKSPACE_IDS.get(6));
        ClusterStatus.Shard child = addSpareMember(WORKSPACE_IDS.get(workspaceIndex));
        split.writePages(1);
        for (String workspaceId : WORKSPACE_IDS) {
            if (!split.getPartition(workspaceId).shardId().equals(child.shardId())) {
                split.textsByWorkspace.put(workspaceId, oldTextsByWorkspace.get(workspaceId));
            }
        }

        recoverFromSurvivor();

        assertServes(workspaceIndex == 6 ? 3 : 2);
    }

    @Test
    void childThatReturnsAfterTheRecoveryIsQuarantined() {
        ClusterStatus.Shard child = startClusterWithChildOnSpareNode();
        String spareName = split.listSpareNames().getFirst();
        split.writePages(1);
        cluster.killNode(spareName);
        recoverFromSurvivor();
        cluster.startNode(spareName);
        cluster.waitFor(Duration.ofSeconds(1));
        split.adoptNode(survivorName, spareName, false);

        split.textsByWorkspace.putAll(oldTextsByWorkspace);
        assertServes(1);
        assertThat(split.listPaths(spareName)).noneMatch(path -> path.startsWith("raft/state/" + child.shardId()));
    }

    @Test
    void emptyReplicaOfALostChildIsDeleted() {
        startCluster(3);
        cluster.pauseNode(survivorName);
        split.writePages(4);
        split.killFollowerInSplit(WORKSPACE_IDS.get(6), lostNames.getLast());
        split.blockCopiesOfChildren();
        cluster.resumeNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(5));
        assertThat(split.hasChild(survivorName)).isTrue();

        recoverFromSurvivor();

        cluster.waitFor(Duration.ofSeconds(35));
        split.writePages(1);
        // The unfinished operation has split the partition again.
        assertServes(2);
    }

    @Test
    void childKeepsItsRangeIfTheEntryOfItsSplitIsDamagedInEveryWal() {
        startCluster(3);
        List<String> splitRequests = new ArrayList<>();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ChangePartitionRequest request && request.hasSplitPartition()) {
                splitRequests.add(request.toByteString().toString(StandardCharsets.ISO_8859_1));
            }
            deliver.accept(message.payload());
        });
        split.splitPartition(WORKSPACE_IDS.get(6));
        split.writePages(1);
        int partitionCount = split.listPartitions("").size();
        cluster.listNodes("log").forEach(cluster::killNode);
        cluster.listNodes("log").forEach(name -> damageWal(name, splitRequests.getFirst()));
        cluster.listNodes("log").forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(10));

        cluster.callNode(
                survivorName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());

        assertServes(partitionCount);
    }

    @Test
    void childKeepsItsRangeWhenTheEpochOfAnOverlappingParentPassesItsOwn() {
        recoverParentOverLiveChild();

        split.assertPagesReadable();
        assertSearchable();
        assertThat(split.listPartitions("")).hasSize(2);
    }

    @ParameterizedTest(name = "clean restart {0}")
    @ValueSource(booleans = {false, true})
    void secondRecoveryOfAnOverlappingParentLeavesTheChildItsRange(boolean restartsCleanly) {
        recoverParentOverLiveChild();
        List<String> names = cluster.listNodes("log");
        if (restartsCleanly) {
            cluster.stopNodes(names);
            names.forEach(cluster::startNode);
            split.operator.waitUntilHealthy();
        }
        String stoppedName = split.getPartition(WORKSPACE_IDS.getFirst()).replicas().stream()
                .map(ClusterStatus.Replica::node)
                .filter(name -> !name.equals(survivorName))
                .findFirst()
                .orElseThrow();
        names.forEach(cluster::killNode);
        cluster.getSimulation().getNetwork().removeInterceptor();
        names.stream().filter(name -> !name.equals(stoppedName)).forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(3));

        cluster.callNode(
                survivorName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());
        cluster.startNode(stoppedName);
        cluster.waitFor(Duration.ofSeconds(15));

        split.assertPagesReadable();
        assertSearchable();
        assertThat(split.listPartitions("")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void parentIsForcedAfterItsChild(boolean childSurvives) {
        ClusterStatus.Shard child = startClusterWithChildOnSpareNode();
        String spareName = split.listSpareNames().getFirst();
        lostNames.forEach(cluster::destroyNode);
        cluster.waitFor(Duration.ofSeconds(3));
        forcePartition(spareName, child);
        String workspaceId = WORKSPACE_IDS.get(6);
        long childVersion = split.writePage(workspaceId);
        cluster.waitFor(Duration.ofSeconds(2));
        if (!childSurvives) {
            lostNames = List.of(lostNames.getFirst(), lostNames.getLast(), spareName);
            split.textsByWorkspace.putAll(oldTextsByWorkspace);
        }

        recoverFromSurvivor();

        split.assertPagesReadable();
        assertThat(split.writePage(workspaceId)).isGreaterThan(childVersion);
        assertServes(childSurvives ? 2 : 1);
    }

    @Test
    void supersededChildDoesNotRegainItsRangeWhenItIsForced() {
        ClusterStatus.Shard child = startClusterWithChildOnSpareNode();
        String spareName = split.listSpareNames().getFirst();
        cluster.killNode(spareName);
        recoverFromSurvivor();
        split.writePages(1);
        cluster.startNode(spareName);
        cluster.waitFor(Duration.ofMillis(500));

        assertThatThrownBy(() -> forcePartition(survivorName, child)).hasMessageContaining("already been replaced");
        split.adoptNode(survivorName, spareName, false);
        cluster.waitFor(Duration.ofSeconds(10));
        cluster.listNodes("gateway").forEach(cluster::killNode);
        cluster.listNodes("gateway").forEach(cluster::startNode);
        assertServes(1);
    }

    /** The child has moved away from one of the parent's lost members. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersededChildIsReportedAsLossyWhicheverLostNodeIsNamedFirst(boolean childMemberFirst) {
        startCluster(7);
        // Voters of the controller survive, and know the child.
        List<String> voterNames = split.listControllerVoterNames();
        List<String> spareNames = split.listSpareNames().stream()
                .sorted(Comparator.comparing(voterNames::contains))
                .limit(2)
                .toList();
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(6));
        ClusterStatus.Shard child = split.replaceMember(WORKSPACE_IDS.get(6), survivorName, spareNames.getFirst());
        cluster.killNode(lostNames.getLast());
        cluster.waitFor(Duration.ofSeconds(10));
        split.replaceMember(WORKSPACE_IDS.get(6), lostNames.getLast(), spareNames.getLast());
        cluster.waitFor(Duration.ofSeconds(3));
        spareNames.forEach(cluster::destroyNode);
        lostNames.forEach(cluster::destroyNode);
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(3));

        RecoverLostNodeResponse response =
                split.recoverWithDataLoss(survivorName, childMemberFirst ? lostNames.getFirst() : lostNames.getLast());

        assertThat(response.getLossyGroupIdsList()).contains(1L, Long.parseLong(child.shardId()));
        assertThat(SplitCluster.listEmptiedPartitionIds(response)).isEmpty();
    }

    @Test
    void parentThatAnEarlierReleaseRecoveredServesTheRangeOfALostChild() {
        startCluster(5);
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(6));
        forceParentAsAnEarlierRelease();
        cluster.getSimulation().getNetwork().removeInterceptor();

        lostNames.forEach(name -> split.recoverWithDataLoss(survivorName, name));

        split.assertPagesReadable();
    }

    @Test
    void compactionErasesTheRowsThatAnOverlappingParentHasOfItsChild() throws InvalidProtocolBufferException {
        recoverParentOverLiveChild();
        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.waitFor(Duration.ofSeconds(5));
        split.assertPagesReadable();
        String workspaceId = WORKSPACE_IDS.get(6);
        split.operator.sendRequest("DELETE", SplitCluster.getPagePath(workspaceId), null);
        split.compactWithoutQuarantinedReplicas();

        RepairQuery query = RepairQuery.newBuilder()
                .setKey(Keys.createDocumentKey(Keys.createWorkspaceKey(workspaceId), "page"))
                .build();
        ReadRowsResponse response = cluster.callNode(
                split.getPartition(WORKSPACE_IDS.getFirst()).leader(),
                ConsensusMethods.READ_ROWS,
                ReadRowsRequest.newBuilder()
                        .setGroupId(1)
                        .setQuery(query.toByteString())
                        .build());

        assertThat(RepairRows.parseFrom(response.getAnswers(0).getRows()).hasPageText())
                .as("the parent has the deleted text")
                .isFalse();
    }

    @Test
    void childThatASecondRecoveryBringsBackAssignsNoVersionOfTheFirst() {
        assertSecondRecoveryBringsBackTheChild(List.of());
    }

    @Test
    void childThatASecondRecoveryBringsBackReplacesALostChild() {
        assertSecondRecoveryBringsBackTheChild(List.of(6));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void childThatASecondRecoveryBringsBackReplacesALostChildWithAnotherStartKey(int workspaceIndex) {
        assertSecondRecoveryBringsBackTheChild(List.of(workspaceIndex));
    }

    @Test
    void splitsAfterASecondRecoveryReuseNoIdOfTheFirst() {
        List<String> lostIds = assertSecondRecoveryBringsBackTheChild(List.of(9, 6, 3));

        split.splitPartition(WORKSPACE_IDS.get(2));
        split.splitPartition(WORKSPACE_IDS.get(10));

        assertThat(listChildIds()).doesNotContainAnyElementsOf(lostIds);
        assertServes(4);
    }

    /** The parent splits at the workspaces of {@code laterSplitIndexes} between the recoveries. Returns those children's IDs. */
    private List<String> assertSecondRecoveryBringsBackTheChild(List<Integer> laterSplitIndexes) {
        startCluster(3);
        String workspaceId = WORKSPACE_IDS.get(6);
        cluster.killNode(survivorName);
        split.splitPartition(workspaceId);
        split.writePages(1);
        Map<String, String> textsAfterSplit = Map.copyOf(split.textsByWorkspace);
        String secondSurvivorName = lostNames.getFirst();
        cluster.killNode(secondSurvivorName);
        cluster.destroyNode(lostNames.getLast());
        recoverAtSurvivor();
        laterSplitIndexes.forEach(index -> split.splitPartition(WORKSPACE_IDS.get(index)));
        List<String> lostIds = listChildIds();
        long lostVersion = split.writePage(workspaceId);
        cluster.waitFor(Duration.ofSeconds(3));
        lostNames = List.of(survivorName, lostNames.getLast());
        cluster.destroyNode(survivorName);
        survivorName = secondSurvivorName;

        recoverAtSurvivor();

        split.textsByWorkspace.putAll(textsAfterSplit);
        assertThat(split.writePage(workspaceId)).isGreaterThan(lostVersion);
        assertServes(2);
        return lostIds;
    }

    private List<String> listChildIds() {
        return split.listPartitions("").stream()
                .skip(1)
                .map(ClusterStatus.Shard::shardId)
                .toList();
    }

    /** The first recovery removes the survivor without a loss, or continues from another replica alone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorThatMissedARecoveryAssignsNoVersionAgain(boolean firstRecoveryIsLossy) {
        startCluster(3);
        cluster.killNode(survivorName);
        lostNames.forEach(cluster::killNode);
        (firstRecoveryIsLossy ? lostNames.subList(0, 1) : lostNames).forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(3));
        cluster.callNode(
                lostNames.getFirst(),
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(survivorName)
                        .setAcceptDataLoss(firstRecoveryIsLossy)
                        .build());
        split.writePages(1);
        long lostVersion = split.writePage("w0");

        recoverFromSurvivor();

        split.textsByWorkspace.putAll(oldTextsByWorkspace);
        assertThat(split.writePage("w0")).isGreaterThan(lostVersion);
        assertServes(1);
    }

    private void forcePartition(String calledName, ClusterStatus.Shard partition) {
        cluster.callNode(
                calledName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder()
                        .setPartitionId(Long.parseLong(partition.shardId()))
                        .build());
    }

    /**
     * Produces the state that a recovery by an earlier release left: the parent still has the range of a child that serves it.
     * Store splits then raise the parent's epoch above the child's.
     */
    private void recoverParentOverLiveChild() {
        ClusterStatus.Shard child = startClusterWithChildOnSpareNode();
        forceParentAsAnEarlierRelease();
        // A kill then leaves the child's recovery in its database only if the system has flushed it.
        cluster.getSimulation()
                .getDisk(SimulatedCluster.getAddress(split.listSpareNames().getFirst()))
                .disableRandomFlush("raft/state/" + child.shardId());
        forcePartition(survivorName, child);
        lostNames.forEach(name -> split.recoverWithDataLoss(survivorName, name));
        split.operator.waitUntilHealthy();
        split.writePages(1);
        String workspaceId = WORKSPACE_IDS.getFirst();
        for (int index = 0; index < 16; index++) {
            split.operator.sendRequest(
                    "PUT",
                    SplitCluster.getPagePath(workspaceId) + index,
                    Map.of("text", split.textsByWorkspace.get(workspaceId)));
        }
        cluster.waitFor(Duration.ofSeconds(3));
        for (String store : List.of("text", "metadata", "vector", "text", "metadata", "vector")) {
            split.waitForSuccess(
                    split.operator.startOperation("splits", Map.of("store", store, "workspace_id", workspaceId)));
        }
        cluster.waitFor(Duration.ofSeconds(10));
    }

    /** Until the interceptor is removed, a forced partition keeps its ID and only skips versions, and no overlap is resolved. */
    private void forceParentAsAnEarlierRelease() {
        ByteString command =
                LogCommand.newBuilder().setSkipVersions(true).build().toByteString();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            switch (message.payload()) {
                case RecoveryStep step
                when step.getGroupId() != 0 ->
                    deliver.accept(step.toBuilder().setRecoveryCommand(command).build());
                case PartitionReplacement replacement ->
                    deliver.accept(replacement.toBuilder()
                            .setNewPartitionId(replacement.getPartitionId())
                            .build());
                case ResolveOverlapRequest _ -> {}
                default -> deliver.accept(message.payload());
            }
        });
        lostNames.forEach(cluster::destroyNode);
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(10));
        for (long groupId : split.operator.findStatus("").isPresent() ? List.of(1L) : List.of(0L, 1L)) {
            cluster.callNode(
                    survivorName,
                    LogMethods.FORCE_RECOVERY,
                    ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
        }
    }

    private void damageWal(String name, String content) {
        String address = SimulatedCluster.getAddress(name);
        String path = "raft/wal/0000000000000001";
        int offset = new String(cluster.getSimulation().getDisk(address).readPath(path), StandardCharsets.ISO_8859_1)
                .indexOf(content);
        assertThat(offset).isPositive();
        SimulatedNode node = cluster.getSimulation().startNode(address, Settings.DEFAULTS);
        try (DiskFile file = node.getDisk().openFile(path)) {
            file.write(offset, ByteBuffer.allocate(content.length()));
            file.sync();
        }
        node.kill();
    }

    private void startCluster(int logNodeCount) {
        split = new SplitCluster(logNodeCount, Map.of("store.retirement_grace", "2s"));
        cluster = split.cluster;
        survivorName = split.followerNames.get(0);
        lostNames = List.of(split.leaderName, split.followerNames.get(1));
        oldTextsByWorkspace = Map.copyOf(split.textsByWorkspace);
    }

    /** Returns the child of a split that the survivor has missed. */
    private ClusterStatus.Shard startClusterWithChildOnSpareNode() {
        startCluster(5);
        cluster.killNode(survivorName);
        split.splitPartition(WORKSPACE_IDS.get(6));
        return addSpareMember(WORKSPACE_IDS.get(6));
    }

    private ClusterStatus.Shard addSpareMember(String workspaceId) {
        return split.replaceMember(
                workspaceId, survivorName, split.listSpareNames().getFirst());
    }

    private void recoverFromSurvivor() {
        lostNames.forEach(cluster::destroyNode);
        recoverAtSurvivor();
    }

    private void recoverAtSurvivor() {
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(3));
        for (String name : lostNames) {
            RecoverLostNodeResponse response = split.recoverWithDataLoss(survivorName, name);
            assertThat(response.getPendingGroupIdsList()).isEmpty();
        }
    }

    private void assertServes(int partitionCount) {
        split.assertPagesReadable();
        split.operator.waitUntilHealthy();
        assertThat(split.listPartitions("")).hasSize(partitionCount);
        assertSearchable();
        split.writePages(1);
        assertSearchable();
        Operation.Verification verification = split.operator
                .waitForOperation(split.operator.startOperation("verifications", Map.of()), SplitCluster.TIMEOUT)
                .result();
        assertThat(verification.checkedDocumentCount()).isEqualTo(WORKSPACE_IDS.size());
        assertThat(verification.countDifferences()).isZero();
        split.compactWithoutQuarantinedReplicas();
    }

    private void assertSearchable() {
        split.textsByWorkspace.forEach((workspaceId, text) -> {
            String hitText = split.operator.waitForValue(
                    "a hit in " + workspaceId,
                    SplitCluster.TIMEOUT,
                    () -> Optional.ofNullable(split.operator
                            .sendRequest("POST", "/v1/workspaces/" + workspaceId + "/search", Map.of("query", text))
                            .parseTree()
                            .path("hits")
                            .path(0)
                            .path("text")
                            .textValue()));
            assertThat(text).as(workspaceId).contains(hitText);
        });
    }
}
