package com.worthwise.log;

import static com.worthwise.log.LogCluster.ADDRESSES;
import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static com.worthwise.log.Operations.createFetch;
import static com.worthwise.log.Operations.createKey;
import static com.worthwise.log.Operations.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import io.micrometer.core.instrument.DistributionSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogServiceTest {
    private static final ByteString KEY = createKey(0, "page");

    private final LogCluster cluster = new LogCluster(1, Settings.DEFAULTS);

    @Test
    void acknowledgedWriteSurvivesAPowerLossOfAllNodes() {
        long version = cluster.write(PARTITION_ID, createPut(KEY, "text")).getVersion();

        ADDRESSES.forEach(cluster::crashNode);
        ADDRESSES.forEach(cluster::startNode);

        assertThat(cluster.checkVersion(PARTITION_ID, KEY).getVersionsList()).containsExactly(version);
        assertThat(cluster.write(PARTITION_ID, createPut(KEY, "new")).getVersion())
                .isGreaterThan(version);
    }

    @Test
    void erasureWaitsForAnEntryThatAssignedNoVersion() {
        cluster.write(PARTITION_ID, createPut(KEY, "text"));
        String follower = cluster.listFollowers(PARTITION_ID).getFirst();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.response() || !message.receiver().equals(follower)) {
                deliver.accept(message.payload());
            }
        });
        cluster.write(
                PARTITION_ID,
                createPut(KEY, "text").toBuilder().setIfVersion(99).build());

        CompletableFuture<?> erasure = cluster.getService(follower).listErasureTargets().stream()
                .filter(PartitionEraser.class::isInstance)
                .findFirst()
                .orElseThrow()
                .eraseRemovedContent();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(erasure).isNotDone();
        cluster.simulation.getNetwork().removeInterceptor();
        assertThat(cluster.waitForFailure(erasure)).isNull();
    }

    @Test
    void restartedReplicaCatchesUpWhileWritesExceedTheCopyRate() {
        LogCluster limited = new LogCluster(
                1, new Settings(Map.of("copy.max_bytes_per_second", "2MiB", "raft.max_retained_bytes", "4MiB")));
        String follower = limited.listFollowers(PARTITION_ID).getFirst();
        limited.crashNode(follower);
        Random random = new Random(1);
        byte[] content = new byte[300_000];
        List<Long> versions = new ArrayList<>();
        // About 3 MB/s for 20 s, of which the follower misses the first 4 s.
        for (int index = 0; index < 200; index++) {
            if (index == 40) {
                limited.startNode(follower);
            }
            random.nextBytes(content);
            String text = Base64.getEncoder().encodeToString(content);
            versions.add(limited.write(PARTITION_ID, createPut(createKey(0, "page-" + index), text))
                    .getVersion());
            limited.simulation.runFor(Duration.ofMillis(90));
        }

        assertThat(limited.isServing(follower, PARTITION_ID)).isTrue();
        assertThat(limited.findStatus(follower, PARTITION_ID).orElseThrow().getAppliedVersion())
                .isGreaterThan(versions.get(180));
    }

    @Test
    void stateCopyUnderWritesReadsEachRangeOnce() {
        LogCluster limited = new LogCluster(
                1, new Settings(Map.of("copy.max_bytes_per_second", "2MiB", "raft.max_retained_bytes", "1MiB")));
        String follower = limited.listFollowers(PARTITION_ID).getFirst();
        limited.write(PARTITION_ID, createPut(KEY, "text"));
        limited.crashNode(follower);
        Random random = new Random(1);
        byte[] content = new byte[50_000];
        for (int index = 0; index < 200; index++) {
            random.nextBytes(content);
            limited.write(
                    PARTITION_ID,
                    createPut(createKey(0, "page-" + index), Base64.getEncoder().encodeToString(content)));
        }
        AtomicLong sentBytes = new AtomicLong();
        limited.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.response() && message.method().name().equals("raft_fetch_state")) {
                sentBytes.addAndGet(message.payload().getSerializedSize());
            }
            deliver.accept(message.payload());
        });

        limited.startNode(follower);
        for (int index = 0; index < 300; index++) {
            limited.write(PARTITION_ID, createPut(KEY, "text " + index));
            limited.simulation.runFor(Duration.ofMillis(30));
        }

        assertThat(limited.isServing(follower, PARTITION_ID)).isTrue();
        assertThat(sentBytes.get()).isBetween(9_000_000L, 13_000_000L);
    }

    @Test
    void deposedLeaderDoesNotAnswerAVersionCheck() {
        cluster.write(PARTITION_ID, createPut(KEY, "text"));
        String leader = cluster.waitForLeader(PARTITION_ID);
        cluster.getNode(leader).pause();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.checkVersion(PARTITION_ID, KEY);
        cluster.write(PARTITION_ID, Operations.createDelete(KEY));
        ADDRESSES.forEach(address -> cluster.simulation.getNetwork().blockLink(leader, address));
        CompletableFuture<?> check = cluster.startCall(
                leader,
                LogMethods.CHECK_VERSIONS,
                CheckVersionsRequest.newBuilder()
                        .setPartitionId(PARTITION_ID)
                        .setWorkspaceKey(Operations.WORKSPACES.getFirst())
                        .build());
        cluster.simulation.runFor(Duration.ofMillis(10));

        cluster.getNode(leader).resume();

        assertThat(cluster.waitForFailure(check)).isEqualTo(RpcStatus.NOT_LEADER);
    }

    @Test
    void longPollAtAFollowerEndsWithTheNextWrite() {
        String follower = cluster.listFollowers(PARTITION_ID).getFirst();
        CompletableFuture<FetchChangesResponse> poll = startPoll(follower, 0, 30_000);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(poll).isNotDone();

        long version = cluster.write(PARTITION_ID, createPut(KEY, "text")).getVersion();
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(poll).isCompleted();
        assertThat(poll.join().getChangesList()).extracting(Change::getVersion).containsExactly(version);
        assertThat(poll.join().getMayHaveSkipped()).isFalse();
    }

    @Test
    void longPollEndsWithANewEpoch() {
        CompletableFuture<FetchChangesResponse> poll = startPoll(cluster.waitForLeader(PARTITION_ID), 0, 30_000);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.split();
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(poll)
                .isCompletedWithValueMatching(batch -> batch.getPartition().getEpoch() == 2);
    }

    @Test
    void replicaRefusesAVersionThatItHasNotApplied() {
        String leader = cluster.waitForLeader(PARTITION_ID);
        FetchDocumentsRequest fetch = FetchDocumentsRequest.newBuilder()
                .setPartitionId(PARTITION_ID)
                .addDocumentKeys(KEY)
                .setMinVersion(1)
                .build();

        assertThat(cluster.waitForFailure(startPoll(leader, 1, 100))).isEqualTo(RpcStatus.UNAVAILABLE);
        assertThat(cluster.waitForFailure(cluster.startCall(leader, LogMethods.FETCH_DOCUMENTS, fetch)))
                .isEqualTo(RpcStatus.UNAVAILABLE);
        cluster.write(PARTITION_ID, createPut(KEY, "text"));
        assertThat(cluster.callNode(leader, LogMethods.FETCH_DOCUMENTS, fetch).getDocumentsList())
                .extracting(change -> Operations.decodeText(change.getPageText()))
                .containsExactly("text");
    }

    @Test
    void idlePartitionAdvancesTheLogTimeOfItsFeed() {
        String follower = cluster.listFollowers(PARTITION_ID).getFirst();

        FetchChangesResponse batch = cluster.simulation.waitForResult(startPoll(follower, 0, 20_000));

        assertThat(getLogTimeMillis() - batch.getThroughLogTimeMillis()).isBetween(0L, 2000L);
    }

    /** A busy leader withholds the commit index for longer. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 1})
    void logTimeIgnoresWallClockJumpsAcrossAFailover(double cpuUtilization) {
        cluster.simulation.setCpuUtilization(cpuUtilization);
        // A restarted follower has seen only the delays at this utilization.
        for (String address : cluster.listFollowers(PARTITION_ID)) {
            cluster.crashNode(address);
            cluster.startNode(address);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        List<String> followers = cluster.listFollowers(PARTITION_ID);
        long startNanos = cluster.simulation.getNowNanos();
        long startMillis = getLogTimeMillis();
        followers.forEach(address -> cluster.getNode(address).jumpWallClock(Duration.ofHours(3)));
        cluster.crashNode(cluster.waitForLeader(PARTITION_ID));
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertLogTimeTracksElapsedTime(startMillis, startNanos);
    }

    @Test
    void logTimeIncludesTheDowntimeAlthoughTheWallClocksWereSetBack() {
        long startMillis = getLogTimeMillis();
        ADDRESSES.forEach(cluster::crashNode);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        for (String address : ADDRESSES) {
            cluster.startNode(address);
            cluster.getNode(address).jumpWallClock(Duration.ofMinutes(-10));
        }
        cluster.waitForLeader(PARTITION_ID);

        assertThat(getLogTimeMillis() - startMillis).isGreaterThanOrEqualTo(30_000);
    }

    @Test
    void logTimeIncludesTheDowntimeOfAllNodes() {
        cluster.write(PARTITION_ID, createPut(KEY, "text"));
        long startNanos = cluster.simulation.getNowNanos();
        long startMillis = getLogTimeMillis();
        ADDRESSES.forEach(cluster::crashNode);
        cluster.simulation.runFor(Duration.ofMinutes(2));
        ADDRESSES.forEach(cluster::startNode);

        assertLogTimeTracksElapsedTime(startMillis, startNanos);
    }

    @Test
    void concurrentRequestsShareEntriesAndTheBusiestWorkspaceIsReported() {
        String leader = cluster.waitForLeader(PARTITION_ID);
        List<CompletableFuture<List<WriteResult>>> writes = new ArrayList<>();
        for (int index = 0; index < 8000; index++) {
            ByteString key = createKey(index % 2 == 0 ? 1 : index % 6, "page-" + index % 50);
            writes.add(cluster.startWrite(PARTITION_ID, List.of(createPut(key, "text " + index))));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        PartitionReplicaStatus status = cluster.findStatus(leader, PARTITION_ID).orElseThrow();

        assertThat(writes.stream()
                        .map(write -> cluster.simulation
                                .waitForResult(write)
                                .getFirst()
                                .getVersion()))
                .doesNotHaveDuplicates();
        DistributionSummary entries = cluster.getNode(leader)
                .getMeterRegistry()
                .get("worthwise.log.entry.operations")
                .summary();
        assertThat(entries.mean()).isGreaterThan(4);
        assertThat(status.getWritesPerSecond()).isBetween(950, 1050);
        assertThat(status.getBusiestWorkspaceKey()).isEqualTo(Operations.WORKSPACES.get(1));
        assertThat(status.getBusiestWorkspaceWritesPerSecond()).isBetween(620, 700);
    }

    @Test
    void malformedOperationNeverEntersTheLog() {
        for (ByteString key : List.of(ByteString.EMPTY, Operations.WORKSPACES.getFirst(), KEY.concat(KEY))) {
            assertThat(cluster.waitForFailure(cluster.startWrite(PARTITION_ID, List.of(createPut(key, "text")))))
                    .isEqualTo(RpcStatus.REJECTED);
        }
        assertThat(cluster.write(PARTITION_ID, createPut(KEY, "text")).getVersion())
                .isEqualTo(1);
    }

    /** The survivor loses power at that disk operation of its recovery, or never for 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void forcedRecoveryDoesNotReuseLostVersions(int crashOperationCount) {
        long keptVersion = cluster.write(PARTITION_ID, createPut(KEY, "kept")).getVersion();
        // The next tick records on the follower that the write is committed.
        cluster.simulation.runFor(Duration.ofSeconds(2));
        String survivor = cluster.listFollowers(PARTITION_ID).getFirst();
        cluster.crashNode(survivor);
        long lostVersion = cluster.write(PARTITION_ID, createPut(KEY, "lost")).getVersion();
        forceRecovery(survivor, crashOperationCount);

        assertThat(cluster.checkVersion(PARTITION_ID, KEY).getVersionsList()).containsExactly(keptVersion);
        long newVersion = cluster.write(PARTITION_ID, createPut(KEY, "new")).getVersion();
        assertThat(newVersion).isGreaterThan(lostVersion);
        FetchChangesResponse batch = cluster.simulation.waitForResult(startPoll(survivor, lostVersion, 0));
        assertThat(batch.getChangesList()).extracting(Change::getVersion).containsExactly(newVersion);
        assertThat(batch.getPartition().getLostVersionsList())
                .singleElement()
                .matches(lost -> lost.getAfterVersion() == keptVersion && lost.getBeforeVersion() == newVersion - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void forcedRecoveryRepeatsAWriteThatIsNotKnownToBeCommittedUnderANewVersion(int crashOperationCount) {
        long firstVersion = cluster.write(PARTITION_ID, createPut(KEY, "kept")).getVersion();
        String survivor = cluster.listFollowers(PARTITION_ID).getFirst();
        cluster.crashNode(survivor);
        forceRecovery(survivor, crashOperationCount);

        long keptVersion = cluster.checkVersion(PARTITION_ID, KEY).getVersions(0);
        FetchChangesResponse batch = cluster.simulation.waitForResult(startPoll(survivor, firstVersion, 0));
        assertThat(batch.getChangesList()).extracting(Change::getVersion).containsExactly(keptVersion);
        assertThat(batch.getPartition().getLostVersionsList())
                .singleElement()
                .matches(lost ->
                        lost.getAfterVersion() == firstVersion - 1 && lost.getBeforeVersion() == keptVersion - 1);
    }

    /** Crashes the other members, and starts {@code survivor}. */
    private void forceRecovery(String survivor, int crashOperationCount) {
        ADDRESSES.stream().filter(address -> !address.equals(survivor)).forEach(cluster::crashNode);
        cluster.startNode(survivor);
        cluster.simulation.runFor(Duration.ofSeconds(2));

        ForceRecoveryRequest request =
                ForceRecoveryRequest.newBuilder().setPartitionId(PARTITION_ID).build();
        if (crashOperationCount > 0) {
            cluster.getNode(survivor).crashAtDiskOperation(crashOperationCount);
            cluster.getNode(survivor)
                    .getTransport()
                    .call(survivor, LogMethods.FORCE_RECOVERY, request, Duration.ofSeconds(5));
            cluster.waitUntil("the crash", () -> cluster.simulation.findRunningNode(survivor) == null);
            cluster.startNode(survivor);
            cluster.simulation.runFor(Duration.ofSeconds(2));
        }
        if (!cluster.isServing(survivor, PARTITION_ID)) {
            cluster.callNode(survivor, LogMethods.FORCE_RECOVERY, request);
        }
    }

    private void assertLogTimeTracksElapsedTime(long startMillis, long startNanos) {
        long logMillis = getLogTimeMillis() - startMillis;
        long elapsedMillis = (cluster.simulation.getNowNanos() - startNanos) / 1_000_000;
        assertThat(logMillis).isBetween(elapsedMillis - 10, elapsedMillis + 100);
    }

    private long getLogTimeMillis() {
        return cluster.checkVersion(PARTITION_ID, KEY).getLogTimeMillis();
    }

    private CompletableFuture<FetchChangesResponse> startPoll(String address, long afterVersion, int maxWaitMillis) {
        return cluster.startCall(
                address,
                LogMethods.FETCH_CHANGES,
                createFetch(PARTITION_ID, LOWER_RANGE, afterVersion)
                        .setKnownEpoch(1)
                        .setMaxWaitMillis(maxWaitMillis)
                        .build());
    }
}
