package com.worthwise.log;

import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static com.worthwise.log.Operations.WORKSPACES;
import static com.worthwise.log.Operations.createDelete;
import static com.worthwise.log.Operations.createKey;
import static com.worthwise.log.Operations.createPatch;
import static com.worthwise.log.Operations.createPut;
import static com.worthwise.protocol.message.WriteResult.Outcome.APPLIED;
import static com.worthwise.protocol.message.WriteResult.Outcome.BACKLOG_FULL;
import static com.worthwise.protocol.message.WriteResult.Outcome.DISK_FULL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BackpressureTest {
    private static final int WORKSPACE_COUNT = 3000;

    private LogCluster cluster;
    private int pageCount;

    @Test
    void workspaceAcceptsExactlyItsBoundFromConcurrentRequests() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        List<CompletableFuture<List<WriteResult>>> writes = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            writes.add(cluster.startWrite(PARTITION_ID, List.of(createNewPage(0))));
            cluster.simulation.runFor(Duration.ofMillis(index % 3));
        }

        assertThat(writes.stream()
                        .map(write -> cluster.simulation
                                .waitForResult(write)
                                .getFirst()
                                .getOutcome()))
                .containsOnly(APPLIED, BACKLOG_FULL)
                .filteredOn(APPLIED::equals)
                .hasSize(20);
        assertThat(write(createNewPage(1))).containsExactly(APPLIED);
    }

    @Test
    void fullBacklogRefusesOnlyPutsThatAddAChunk() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "3");
        WriteOperation first = createPut(createKey(0, "page"), "a b c a").toBuilder()
                .setSourceVersion(1)
                .build();

        assertThat(write(first, createPut(first.getKey(), "a b c a"), createPut(first.getKey(), "a b c d")))
                .containsExactly(APPLIED, APPLIED, BACKLOG_FULL);
        assertThat(write(
                        createPut(first.getKey(), "b a"),
                        createPatch(first.getKey(), "title"),
                        createPut(createKey(0, "empty"), " "),
                        createDelete(createKey(0, "empty")),
                        first))
                .containsExactly(APPLIED, APPLIED, APPLIED, APPLIED, Outcome.STALE_SOURCE_VERSION);
        assertThat(write(createDelete(first.getKey()), createPut(first.getKey(), "b a")))
                .containsExactly(APPLIED, BACKLOG_FULL);
    }

    @Test
    void fullBacklogIgnoresAPutThatAnUnappliedOperationMakesFail() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "3");
        WriteOperation unchanged = createPut(createKey(0, "page"), "a b c");
        WriteOperation shortened = createPut(unchanged.getKey(), "a");
        long version = cluster.write(PARTITION_ID, unchanged).getVersion();

        assertThat(write(
                        createPatch(unchanged.getKey(), "title").toBuilder()
                                .setIfVersion(version)
                                .build(),
                        shortened.toBuilder().setIfVersion(version).build(),
                        unchanged))
                .containsExactly(APPLIED, Outcome.VERSION_MISMATCH, APPLIED);
        assertThat(write(
                        unchanged.toBuilder().setSourceVersion(2).build(),
                        shortened.toBuilder().setSourceVersion(1).build(),
                        unchanged))
                .doesNotContain(BACKLOG_FULL);
        assertThat(write(
                        createDelete(unchanged.getKey()).toBuilder()
                                .setIfVersion(version)
                                .build(),
                        unchanged))
                .containsExactly(Outcome.VERSION_MISMATCH, APPLIED);
        long latestVersion = cluster.write(PARTITION_ID, unchanged).getVersion();
        assertThat(write(
                        unchanged.toBuilder().setIfVersion(version).build(),
                        createPut(unchanged.getKey(), "d").toBuilder()
                                .setIfVersion(latestVersion)
                                .build()))
                .containsExactly(Outcome.VERSION_MISMATCH, BACKLOG_FULL);
    }

    @Test
    void backlogIsTheBestReportPlusTheChunksAcceptedAboveIt() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        assertThat(countAcceptedPages(0, 30)).isEqualTo(20);

        report(Role.VECTOR, 0, 15, 8);
        report(Role.VECTOR, 1, 15, 14);
        report(Role.VECTOR, 1, 10, 0);

        assertThat(countAcceptedPages(0, 30)).isEqualTo(20 - 8 - 5);
    }

    @Test
    void workspaceDeletionCancelsItsBacklogBeforeTheStoreReportsIt() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        countAcceptedPages(0, 20);
        long deletedVersion = cluster.write(PARTITION_ID, Operations.createWorkspaceDeletion(0))
                .getVersion();
        cluster.write(PARTITION_ID, Operations.createReopening(0, deletedVersion));
        report(Role.VECTOR, 0, 20, 20);

        assertThat(countAcceptedPages(0, 30)).isEqualTo(20);
    }

    @Test
    void newLeaderCollectsReportsBeforeItAdmitsPuts() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        countAcceptedPages(0, 20);
        cluster.crashNode(cluster.waitForLeader(PARTITION_ID));
        cluster.checkVersion(PARTITION_ID, createKey(0, "page"));

        CompletableFuture<List<WriteResult>> write = cluster.startWrite(PARTITION_ID, List.of(createNewPage(0)));
        cluster.simulation.runFor(Duration.ofMillis(100));
        report(Role.VECTOR, 0, 20, 20);

        assertThat(cluster.simulation.waitForResult(write).getFirst().getOutcome())
                .isEqualTo(BACKLOG_FULL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionsDoNotResetABoundWhileTheStoresAreSilent(boolean lagBound) {
        startCluster(lagBound ? LogSettings.MAX_STORE_LAG_VERSIONS : LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        assertThat(countAcceptedPages(0, 20)).isEqualTo(20);
        for (int election = 0; election < 3; election++) {
            cluster.simulation.runFor(Duration.ofSeconds(5));
            String leader = cluster.waitForLeader(PARTITION_ID);
            cluster.crashNode(leader);
            cluster.startNode(leader);
            cluster.checkVersion(PARTITION_ID, createKey(0, "page"));

            assertThat(write(createNewPage(0))).containsExactly(BACKLOG_FULL);
        }
        Stream.of(Role.VECTOR, Role.TEXT, Role.METADATA).forEach(store -> report(store, 0, 20, 0));
        assertThat(write(createNewPage(0))).containsExactly(APPLIED);
    }

    @Test
    void electionRightAfterThePutsDoesNotResetABound() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        assertThat(countAcceptedPages(0, 20)).isEqualTo(20);

        cluster.crashNode(cluster.waitForLeader(PARTITION_ID));
        cluster.checkVersion(PARTITION_ID, createKey(0, "page"));

        assertThat(write(createNewPage(0))).containsExactly(BACKLOG_FULL);
    }

    @Test
    @ExpectedToFail(value = "the logged summary lists 1,024 workspaces of a shard", withExceptions = KnownFailure.class)
    void electionResetsNoBoundOfThousandsOfWorkspaces() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "1");
        assertThat(countAcceptedWorkspaces("first")).isEqualTo(WORKSPACE_COUNT);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(countAcceptedWorkspaces("second")).isZero();

        for (int election = 0; election < 3; election++) {
            String leader = cluster.waitForLeader(PARTITION_ID);
            cluster.crashNode(leader);
            cluster.startNode(leader);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }

        long acceptedCount = countAcceptedWorkspaces("third");
        KnownFailure.runAssertion(() -> assertThat(acceptedCount).isZero());
    }

    @Test
    void diskOfAFollowerRefusesWritesBeforeItIsFull() {
        startCluster(LogSettings.MIN_FREE_DISK_BYTES, "1GiB");
        List<String> followers = cluster.listFollowers(PARTITION_ID);
        WriteOperation delete = createDelete(createKey(0, "page"));
        SimulatedDisk disk = cluster.simulation.getDisk(followers.getFirst());
        disk.setTotalBytes(disk.getUsedBytes() + (900 << 20));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(write(createNewPage(0), delete)).containsExactly(APPLIED, APPLIED);

        SimulatedDisk lastDisk = cluster.simulation.getDisk(followers.getLast());
        long totalBytes = cluster.getNode(followers.getLast()).getDisk().getTotalBytes();
        lastDisk.setTotalBytes(lastDisk.getUsedBytes() + (900 << 20));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(write(createNewPage(0), delete)).containsExactly(DISK_FULL, APPLIED);

        cluster.crashNode(followers.getFirst());
        cluster.simulation.runFor(Duration.ofSeconds(6));
        assertThat(write(createNewPage(0), delete)).containsExactly(DISK_FULL, APPLIED);

        lastDisk.setTotalBytes(totalBytes);
        cluster.simulation.runFor(Duration.ofSeconds(6));
        assertThat(write(createNewPage(0))).containsExactly(APPLIED);

        try (DiskFile ballast = cluster.getNode(followers.getLast()).getDisk().openFile("ballast")) {
            ballast.write(0, ByteBuffer.allocate(8 << 20));
        }
        lastDisk.setTotalBytes(lastDisk.getUsedBytes() + (100 << 10));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(write(delete, Operations.createWorkspaceDeletion(1))).containsExactly(DISK_FULL, APPLIED);
    }

    @Test
    void shardSplitDoesNotResetTheBacklog() {
        startCluster(LogSettings.MAX_CHUNKS_PER_WORKSPACE, "20");
        countAcceptedPages(0, 20);
        report(Role.VECTOR, 0, 20, 20);
        reportShard(Operations.getShardId(Role.VECTOR, Operations.UPPER_RANGE), 0, 20, 0);
        ShardTransition split = ShardTransition.newBuilder()
                .setTransitionId(7)
                .setSourceShardId(Operations.getShardId(Role.VECTOR, LOWER_RANGE))
                .addTargets(Operations.createShard(
                        Role.VECTOR, 100, KeyRanges.createRange(ByteString.EMPTY, WORKSPACES.get(1))))
                .addTargets(Operations.createShard(
                        Role.VECTOR, 101, KeyRanges.createRange(WORKSPACES.get(1), Operations.SPLIT_KEY)))
                .build();
        cluster.callLeader(
                PARTITION_ID,
                LogMethods.CHANGE_PARTITION,
                Operations.createChange(1).setPrepareTransition(split).build());
        cluster.callLeader(
                PARTITION_ID,
                LogMethods.CHANGE_PARTITION,
                Operations.createChange(2).setCommitTransitionId(7).build());

        CompletableFuture<List<WriteResult>> write = cluster.startWrite(PARTITION_ID, List.of(createNewPage(0)));
        cluster.simulation.runFor(Duration.ofMillis(100));
        reportShard(100, 0, 20, 20);

        assertThat(cluster.simulation.waitForResult(write).getFirst().getOutcome())
                .isEqualTo(BACKLOG_FULL);
    }

    @Test
    void partitionBoundRefusesTheHeaviestWorkspaceFirst() {
        startCluster(LogSettings.MAX_CHUNKS_PER_PARTITION, "100");

        assertThat(countAcceptedPages(0, 200)).isEqualTo(80);
        assertThat(countAcceptedPages(1, 10)).isEqualTo(10);
        assertThat(countAcceptedPages(0, 1)).isZero();
        assertThat(IntStream.range(1, 6)
                        .map(index -> countAcceptedPages(index, 50))
                        .sum())
                .isEqualTo(10);
    }

    @Test
    void laggingTextShardRefusesNewChunksInItsRangeUntilItCatchesUp() {
        startCluster(LogSettings.MAX_STORE_LAG_VERSIONS, "10");
        assertThat(countAcceptedPages(0, 10)).isEqualTo(10);
        report(Role.VECTOR, 0, 10, 0);
        report(Role.METADATA, 0, 10, 0);

        assertThat(write(createNewPage(0), createDelete(createKey(0, "page")))).containsExactly(BACKLOG_FULL, APPLIED);
        report(Role.TEXT, 1, 10, 0);
        assertThat(write(createNewPage(0))).containsExactly(APPLIED);
    }

    @Test
    void nearlyFullDiskRefusesPutsButNotDeletes() {
        startCluster(LogSettings.MIN_FREE_DISK_BYTES, "1GiB");
        SimulatedDisk followerDisk =
                cluster.simulation.getDisk(cluster.listFollowers(PARTITION_ID).getFirst());
        SimulatedDisk disk = cluster.simulation.getDisk(cluster.waitForLeader(PARTITION_ID));
        long totalBytes = disk.getTotalBytes();
        disk.setTotalBytes(disk.getUsedBytes() + (900 << 20));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(write(createNewPage(0))).containsExactly(APPLIED);

        followerDisk.setTotalBytes(followerDisk.getUsedBytes() + (900 << 20));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(write(createNewPage(0), Operations.createWorkspaceDeletion(1)))
                .containsExactly(DISK_FULL, APPLIED);
        disk.setTotalBytes(totalBytes);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(write(createNewPage(0))).containsExactly(APPLIED);
    }

    @Test
    void fullQueueRefusesRequestsWithoutWritingThem() {
        startCluster(LogSettings.MAX_QUEUED_BYTES, "16KiB");
        List<CompletableFuture<List<WriteResult>>> writes = IntStream.range(0, 500)
                .mapToObj(_ -> cluster.startWrite(PARTITION_ID, List.of(createNewPage(0))))
                .toList();

        List<RpcStatus> failures = writes.stream().map(cluster::waitForFailure).toList();

        assertThat(failures).containsOnly(null, RpcStatus.OVERLOADED);
        assertThat(cluster.checkVersion(PARTITION_ID, createKey(0, "page"))
                        .getWorkspace()
                        .getDocumentCount())
                .isEqualTo(failures.stream().filter(status -> status == null).count());
    }

    private void startCluster(Setting<?> setting, String value) {
        cluster = new LogCluster(1, Settings.DEFAULTS.with(setting, value));
    }

    /** Returns the put of a new page with one chunk. */
    private WriteOperation createNewPage(int workspaceIndex) {
        return createPut(createKey(workspaceIndex, "page-" + pageCount++), "text");
    }

    private int countAcceptedPages(int workspaceIndex, int putCount) {
        List<WriteOperation> puts = IntStream.range(0, putCount)
                .mapToObj(_ -> createNewPage(workspaceIndex))
                .toList();
        return (int) cluster.write(puts).stream()
                .filter(result -> result.getOutcome() == APPLIED)
                .count();
    }

    private long countAcceptedWorkspaces(String documentId) {
        return IntStream.range(0, WORKSPACE_COUNT)
                .mapToObj(index -> createPut(
                        Keys.createDocumentKey(Keys.createWorkspaceKey("workspace-" + index), documentId), "text"))
                .gather(Gatherers.windowFixed(500))
                .flatMap(puts -> cluster.write(puts).stream())
                .filter(result -> result.getOutcome() == APPLIED)
                .count();
    }

    private List<Outcome> write(WriteOperation... operations) {
        return cluster.write(List.of(operations)).stream()
                .map(WriteResult::getOutcome)
                .toList();
    }

    /** Reports that all {@code pendingCount} chunks of the lower shard of {@code store} are in the first workspace. */
    private void report(Role store, int replicaIndex, long appliedVersion, long pendingCount) {
        reportShard(Operations.getShardId(store, LOWER_RANGE), replicaIndex, appliedVersion, pendingCount);
    }

    private void reportShard(long shardId, int replicaIndex, long appliedVersion, long pendingCount) {
        ReportBacklogRequest.Builder report = ReportBacklogRequest.newBuilder()
                .setPartitionId(PARTITION_ID)
                .setShardId(shardId)
                .setReplicaId(10 * shardId + replicaIndex)
                .setAppliedVersion(appliedVersion)
                .setPendingCount(pendingCount);
        report.addWorkspacesBuilder().setWorkspaceKey(WORKSPACES.getFirst()).setPendingCount(pendingCount);
        cluster.callLeader(PARTITION_ID, LogMethods.REPORT_BACKLOG, report.build());
    }
}
