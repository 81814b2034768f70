package com.worthwise.log;

import static com.worthwise.log.Operations.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log replica or a store replica that is late reads the write-ahead log, and not the rows. */
final class LateFollowerTest {
    private static final Settings SMALL_MEMORY = new Settings(Map.of(
            "raft.max_retained_bytes",
            "256KiB",
            "raft.wal_checkpoint_bytes",
            "512KiB",
            "log.feed_cache_bytes",
            "256KiB"));
    private static final int ROUND_COUNT = 300;

    private LogCluster cluster;
    private Random random;
    private String leader;
    private String follower;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lateFetchGetsTheChangesThatACurrentOneGot(long seed) {
        startCluster(seed);
        List<Change> current = writeRounds();

        for (String address : LogCluster.ADDRESSES) {
            List<FetchChangesResponse> batches = fetchBatches(address, 0);
            assertThat(batches).noneMatch(FetchChangesResponse::getMayHaveSkipped);
            assertThat(listChanges(batches)).isEqualTo(current);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void pausedLogReplicaCatchesUpWithoutAStateCopy(long seed) {
        startCluster(seed);
        // The seeds pause the follower at different times between the ticks and the compactions of the idle log.
        cluster.simulation.runFor(Duration.ofMillis(2000 + seed * 200));
        cluster.getNode(follower).pause();
        List<Change> current = writeRounds();
        resumeFollower();

        assertThat(countCopiedBytes()).isZero();
        assertThat(listChanges(fetchBatches(follower, 0))).isEqualTo(current);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restartedLogReplicaCatchesUpWithoutAStateCopyOrUnboundedHeap(long seed) {
        startCluster(seed);
        cluster.simulation.runFor(Duration.ofMillis(2000 + seed * 300));
        cluster.crashNode(follower);
        List<Change> current = writeRounds();
        cluster.startNode(follower);
        cluster.getNode(follower).getDisk().getClusterVersion().raiseVersions(5, 5);
        cluster.waitUntil("the follower serves", () -> {
            assertThat(cluster.getNode(follower)
                            .getMeterRegistry()
                            .get("worthwise.raft.retained.bytes")
                            .gauge()
                            .value())
                    .isLessThan(512 << 10);
            return cluster.isServing(follower, PARTITION_ID);
        });

        assertThat(countCopiedBytes()).isZero();
        assertThat(listChanges(fetchBatches(follower, 0))).isEqualTo(current);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followersReadRowsIfTheHistoryIsErasedOrDamaged(boolean damaged) {
        startCluster(1);
        cluster.getNode(follower).pause();
        writeRounds();
        Disk disk = cluster.getNode(leader).getDisk();
        if (damaged) {
            for (String name : disk.listDirectory("raft/wal-spare")) {
                try (DiskFile file = disk.openFile("raft/wal-spare/" + name)) {
                    file.write(file.getSizeBytes() / 2, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
                }
            }
        } else {
            cluster.simulation.waitForResult(cluster.getRaftHost(leader).eraseAppliedEntries());
            assertThat(disk.listDirectory("raft/wal-spare")).isEmpty();
        }
        resumeFollower();

        assertThat(countCopiedBytes()).isPositive();
        assertThat(fetchBatches(leader, 0).getLast().getMayHaveSkipped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureWaitsForALateReplicaButNotForLong(boolean catchesUp) {
        startCluster(1);
        writeRounds();
        CompletableFuture<?> erasure =
                cluster.getService(follower).listErasureTargets().getLast().eraseRemovedContent();
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(fetchBatches(follower, 0)).noneMatch(FetchChangesResponse::getMayHaveSkipped);

        if (catchesUp) {
            reportVersions(getAppliedVersion(leader), getAppliedVersion(leader));
        }
        cluster.simulation.runFor(Duration.ofSeconds(catchesUp ? 6 : 66));

        assertThat(erasure).isCompleted();
    }

    @Test
    void historyIsReleasedOnceEveryStoreReplicaHasReported() {
        startCluster(1);
        writeRounds();
        Disk disk = cluster.getNode(follower).getDisk();
        assertThat(disk.listDirectory("raft/wal-spare")).hasSizeGreaterThan(16);

        long version = getAppliedVersion(leader);
        for (int second = 0; second < 55; second++) {
            reportVersions(version, version);
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(disk.listDirectory("raft/wal-spare")).hasSizeLessThanOrEqualTo(8);
    }

    /** The writer offers 100 puts a second for 150 s, and each shard's first replica is current. */
    @ParameterizedTest
    @ValueSource(ints = {2, 7})
    void putsAreRefusedForAnOverloadedReplicaButNotForAFaultyOne(int versionsPerRound) {
        startCluster(1);
        long lateVersion = 0;
        long refusedCount = 0;
        for (int round = 0; round < 1500; round++) {
            String text = "text" + round;
            List<WriteOperation> puts = IntStream.range(0, 9)
                    .mapToObj(index -> Operations.createPut(Operations.createKey(0, "page" + index), text))
                    .toList();
            refusedCount += cluster.write(puts).stream()
                    .filter(result -> result.getOutcome() == Outcome.BACKLOG_FULL)
                    .count();
            WriteResult deletion =
                    cluster.write(PARTITION_ID, Operations.createDelete(Operations.createKey(0, "deleted" + round)));
            assertThat(deletion.getOutcome()).isNotEqualTo(Outcome.BACKLOG_FULL);
            lateVersion += versionsPerRound;
            reportVersions(getAppliedVersion(leader), lateVersion);
            cluster.simulation.runFor(Duration.ofMillis(90));
        }

        if (versionsPerRound == 2) {
            assertThat(refusedCount).isZero();
        } else {
            assertThat(refusedCount).isPositive();
            assertThat(getAppliedVersion(leader) - lateVersion).isLessThan(2500);
        }
    }

    private void startCluster(long seed) {
        cluster = new LogCluster(seed, SMALL_MEMORY);
        LogCluster.ADDRESSES.forEach(address ->
                cluster.getNode(address).getDisk().getClusterVersion().raiseVersions(5, 5));
        random = new Random(seed);
        leader = cluster.waitForLeader(PARTITION_ID);
        follower = cluster.listFollowers(PARTITION_ID).getFirst();
    }

    /** Writes several megabytes in 30 s, and returns the changes that a fetch after each write has received. */
    private List<Change> writeRounds() {
        List<Change> changes = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long version = getAppliedVersion(leader);
            cluster.write(IntStream.rangeClosed(0, random.nextInt(4))
                    .mapToObj(_ -> createOperation())
                    .toList());
            changes.addAll(listChanges(fetchBatches(leader, version)));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        return changes;
    }

    private WriteOperation createOperation() {
        ByteString key = Operations.createKey(random.nextInt(6), "page" + random.nextInt(5));
        byte[] content = new byte[random.nextInt(1, 20_000)];
        random.nextBytes(content);
        return switch (random.nextInt(6)) {
            case 0 -> Operations.createDelete(key);
            case 1 -> Operations.createPatch(key, "title" + random.nextInt());
            default -> Operations.createPut(key, Base64.getEncoder().encodeToString(content));
        };
    }

    private void resumeFollower() {
        cluster.getNode(follower).resume();
        long version = getAppliedVersion(leader);
        cluster.waitUntil(
                "the follower is current",
                () -> cluster.isServing(follower, PARTITION_ID)
                        && cluster.findStatus(follower, PARTITION_ID)
                                        .orElseThrow()
                                        .getAppliedVersion()
                                >= version);
    }

    private void reportVersions(long firstReplicaVersion, long otherReplicaVersion) {
        GetPartitionRequest request =
                GetPartitionRequest.newBuilder().setPartitionId(PARTITION_ID).build();
        for (ShardDescriptor shard : cluster.callNode(leader, LogMethods.GET_PARTITION, request)
                .getPartition()
                .getShardsList()) {
            for (Replica replica : shard.getReplicasList()) {
                cluster.startCall(
                        leader,
                        LogMethods.REPORT_BACKLOG,
                        ReportBacklogRequest.newBuilder()
                                .setPartitionId(PARTITION_ID)
                                .setShardId(shard.getShardId())
                                .setReplicaId(replica.getReplicaId())
                                .setAppliedVersion(
                                        replica.equals(shard.getReplicas(0))
                                                ? firstReplicaVersion
                                                : otherReplicaVersion)
                                .build());
            }
        }
    }

    private double countCopiedBytes() {
        return cluster.getNode(follower)
                .getMeterRegistry()
                .get("worthwise.raft.copied.bytes")
                .counter()
                .count();
    }

    private long getAppliedVersion(String address) {
        return cluster.callNode(
                        address,
                        LogMethods.GET_PARTITION,
                        GetPartitionRequest.newBuilder()
                                .setPartitionId(PARTITION_ID)
                                .build())
                .getAppliedVersion();
    }

    private List<FetchChangesResponse> fetchBatches(String address, long afterVersion) {
        List<FetchChangesResponse> batches = new ArrayList<>();
        long endVersion = getAppliedVersion(address);
        for (long version = afterVersion;
                version < endVersion;
                version = batches.getLast().getThroughVersion()) {
            batches.add(cluster.callNode(
                    address,
                    LogMethods.FETCH_CHANGES,
                    Operations.createFetch(PARTITION_ID, KeyRanges.ALL_KEYS, version)
                            .setOmitUnchangedText(true)
                            .setMaxBytes(random.nextInt(1, 1 << 20))
                            .build()));
        }
        return batches;
    }

    private static List<Change> listChanges(List<FetchChangesResponse> batches) {
        return batches.stream()
                .flatMap(batch -> batch.getChangesList().stream())
                .toList();
    }
}
