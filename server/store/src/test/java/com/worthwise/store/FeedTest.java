package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.TIMEOUT;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKey;
import static com.worthwise.store.StoreCluster.createRangeBelow;
import static com.worthwise.store.StoreCluster.createRangeFrom;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private static final ByteString X = createKey("x");
    private static final ByteString Y = createKey("y");

    @Test
    void delayedBatchDoesNotRestoreDeletedDocument() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        List<FetchChangesResponse> oldBatches = new ArrayList<>();
        interceptBatches(cluster, batch -> {
            if (batch.getChangesCount() > 0) {
                oldBatches.add(batch);
            }
            return batch;
        });
        cluster.log.putDocument(X, "text");
        cluster.waitUntilInSync();
        long deletionVersion = cluster.log.deleteDocument(X);
        cluster.waitUntilInSync();

        replaceNextBatch(cluster, _ -> oldBatches.getFirst());

        assertThat(cluster.getCounter(1, "fenced.batches")).isEqualTo(1);
        assertThat(cluster.getHandle(1).getAppliedVersion()).isEqualTo(deletionVersion);
        assertThat(cluster.readMetadata(1, X).getVersion()).isZero();
        cluster.log.putDocument(Y, "text");
        cluster.assertConverged();
    }

    @ParameterizedTest
    @EnumSource(
            value = Role.class,
            names = {"TEXT", "METADATA"})
    void caughtUpReplicaWritesWithoutReading(Role store) {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(store, ALL_KEYS, 1));
        String[] longText = IntStream.range(0, 100)
                .mapToObj(index -> (index + " ").repeat(400))
                .toArray(String[]::new);
        List<Runnable> edits = List.of(
                () -> cluster.log.putDocument(X, longText),
                () -> cluster.log.patchTitle(X, "patched"),
                () -> cluster.log.putDocument(X, "a", "b"),
                () -> cluster.log.putDocument(X, longText),
                () -> cluster.log.deleteDocument(X),
                () -> cluster.log.deleteDocument(X));

        for (Runnable edit : edits) {
            edit.run();
            cluster.assertConverged();
        }

        assertThat(cluster.getCounter(1, "applied.row.reads")).isZero();
    }

    @Test
    void restartedOwnerWaitsForASourceThatIsCurrent() {
        for (String currentAddress : FakeLog.ADDRESSES) {
            StoreCluster cluster = new StoreCluster(
                    1,
                    Settings.DEFAULTS,
                    createShard(Role.METADATA, ALL_KEYS, 1).toBuilder()
                            .setOwnerReplicaId(1)
                            .build());
            cluster.simulation.runFor(Duration.ofMinutes(1));
            cluster.getNode(1).crash();
            FakeLog.ADDRESSES.stream()
                    .filter(address -> !address.equals(currentAddress))
                    .forEach(cluster.log::freezeMember);
            long version = cluster.log.putDocument(X, "text");

            cluster.startNode(1);

            cluster.simulation.runUntil(
                    "the replica is the owner",
                    TIMEOUT,
                    () -> (cluster.hasState(1, State.CATCHING_UP) || cluster.hasState(1, State.SERVING))
                            && cluster.getHandle(1).isOwner());
            assertThat(cluster.getHandle(1).getAppliedVersion()).isEqualTo(version);
        }
    }

    @Test
    void rejectsBatchForAnotherRange() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        cluster.log.putDocument(X, "text");

        replaceNextBatch(
                cluster,
                batch -> batch.toBuilder()
                        .clearChanges()
                        .setThroughVersion(1)
                        .setRange(createRangeBelow(X))
                        .build());

        assertThat(cluster.getCounter(1, "fenced.batches")).isEqualTo(1);
        cluster.assertConverged();
    }

    @Test
    void ignoresDocumentThatIsOlderThanStoredOne() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        cluster.log.putDocument(X, "old");
        Change oldDocument = cluster.log.getPartition(X).findDocument(X);
        long newVersion = cluster.log.putDocument(X, "new");
        cluster.waitUntilInSync();

        replaceNextBatch(
                cluster, batch -> batch.toBuilder().addChanges(oldDocument).build());

        assertThat(cluster.getCounter(1, "fenced.changes")).isEqualTo(1);
        assertThat(cluster.readMetadata(1, X).getVersion()).isEqualTo(newVersion);
    }

    @Test
    void appliesNetEffectOfBatchWithReplacedChanges() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        cluster.log.putDocument(X, "a", "b");
        cluster.waitUntilInSync();
        cluster.log.putDocument(Y, "deleted with the workspace");
        Change deletedDocument = cluster.log.getPartition(Y).findDocument(Y);
        cluster.log.deleteWorkspace(WORKSPACE);
        cluster.log.putDocument(X, "replaced");
        Change replacedDocument = cluster.log.getPartition(X).findDocument(X);
        cluster.log.putDocument(X, "c", "d", "e");

        replaceNextBatch(
                cluster,
                batch -> batch.toBuilder()
                        .addChanges(0, deletedDocument)
                        .addChanges(2, replacedDocument)
                        .build());

        cluster.assertConverged();
    }

    @Test
    void freshnessWaitsAtBarrierForSkippedVersion() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS.with(StoreSettings.BATCH_BYTES, "1"));
        cluster.log.putDocument(X, "x");
        cluster.log.putDocument(Y, "y");
        cluster.log.patchTitle(X, "patched");
        ReplicaHandle replica = cluster.getHandle(1);

        cluster.simulation.runUntil("Y is applied", TIMEOUT, () -> replica.getAppliedVersion() == 2);

        assertThat(replica.getFreshness().getVersion()).isZero();
        cluster.simulation.runUntil("X is applied", TIMEOUT, () -> replica.getAppliedVersion() == 3);
        assertThat(replica.getFreshness().getVersion()).isEqualTo(3);
    }

    @Test
    void replicaPausedAcrossPartitionSplitsFollowsItsRange() {
        List<ByteString> workspaces = Stream.of("a", "b", "c")
                .map(Keys::createWorkspaceKey)
                .sorted(Keys::compareKeys)
                .toList();
        StoreCluster cluster = new StoreCluster(
                1,
                Settings.DEFAULTS,
                createShard(Role.TEXT, createRangeBelow(workspaces.get(1)), 1),
                createShard(Role.TEXT, KeyRanges.createRange(workspaces.get(1), workspaces.get(2)), 2),
                createShard(Role.TEXT, createRangeFrom(workspaces.get(2)), 3));
        cluster.getNode(3).pause();
        for (int step = 0; step < 3; step++) {
            if (step > 0) {
                cluster.log.splitPartition(workspaces.get(step));
            }
            for (ByteString workspace : workspaces) {
                cluster.log.putDocument(Keys.createDocumentKey(workspace, "document-" + step), "text");
            }
            cluster.simulation.runFor(Duration.ofSeconds(14));
        }

        cluster.getNode(3).resume();

        cluster.assertConverged();
        assertThat(cluster.getStatus(3).getPartitionId()).isEqualTo(3);
        cluster.getNode(3).crash();
        cluster.startNode(3);
        cluster.assertConverged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "cut off", "killed"})
    void leavesLogReplicaThatStopsDelivering(String fault) {
        for (String address : FakeLog.ADDRESSES) {
            StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
            cluster.log.putDocument(X, "before");
            cluster.waitUntilInSync();
            SimulatedNode member = Objects.requireNonNull(cluster.simulation.findRunningNode(address));
            switch (fault) {
                case "paused" -> member.pause();
                case "killed" -> member.kill();
                default -> cluster.log.freezeMember(address);
            }
            for (int editIndex = 0; editIndex < 10; editIndex++) {
                long version = cluster.log.putDocument(X, "edit " + editIndex);
                cluster.simulation.runUntil(
                        "the edit is applied",
                        Duration.ofSeconds(3),
                        () -> cluster.getHandle(1).getAppliedVersion() == version);
                cluster.simulation.runFor(Duration.ofMillis(400L * editIndex));
            }
        }
    }

    @Test
    void lingersUntilReadWaitsForVersion() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS.with(StoreSettings.FEED_LINGER, "1h"));
        cluster.log.putDocument(X, "first");
        cluster.waitUntilInSync();
        long version = cluster.log.putDocument(X, "second");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getHandle(1).getAppliedVersion()).isLessThan(version);

        GetMetadataResponse response = cluster.simulation.waitForResult(cluster.startMetadataRead(
                createTarget(1, 1).setMinVersion(version).setMaxWaitMillis(100), X));

        assertThat(response.getRows(0).getVersion()).isEqualTo(version);
        assertThat(response.getFreshness().getVersion()).isEqualTo(version);
    }

    @Test
    void idleReplicaPollsOncePerSecondAndReportsItsBacklog() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        long version = cluster.log.putDocument(X, "text");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        int fetchCount = cluster.log.getFetchCount();

        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.log.getFetchCount() - fetchCount).isLessThanOrEqualTo(20);
        assertThat(cluster.getStatus(1).getLagMillis()).isZero();
        assertThat(Objects.requireNonNull(cluster.log.findBacklogReport(1)).getAppliedVersion())
                .isEqualTo(version);
    }

    @Test
    void reportsLagWhileCutOffFromLog() {
        StoreCluster cluster = startMetadataReplica(Settings.DEFAULTS);
        FakeLog.ADDRESSES.forEach(cluster.simulation.getNetwork()::isolateMachine);

        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getStatus(1).getLagMillis()).isGreaterThanOrEqualTo(9900);
    }

    private static StoreCluster startMetadataReplica(Settings settings) {
        return new StoreCluster(1, settings, createShard(Role.METADATA, ALL_KEYS, 1));
    }

    private static void replaceNextBatch(
            StoreCluster cluster, Function<FetchChangesResponse, FetchChangesResponse> replacement) {
        interceptBatches(cluster, batch -> {
            cluster.simulation.getNetwork().removeInterceptor();
            return replacement.apply(batch);
        });
        cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    private static void interceptBatches(
            StoreCluster cluster, Function<FetchChangesResponse, FetchChangesResponse> replacement) {
        cluster.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        switch (message.payload()) {
                            case FetchChangesResponse batch -> replacement.apply(batch);
                            case PollChangesResponse poll
                            when poll.getBatchesCount() > 0 ->
                                poll.toBuilder()
                                        .setBatches(0, replacement.apply(poll.getBatches(0)))
                                        .build();
                            case null, default -> message.payload();
                        }));
    }
}
