package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.TIMEOUT;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static com.worthwise.store.StoreCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    private static final List<ByteString> KEYS = createKeys(WORKSPACE, 40);

    private final StoreCluster cluster = new StoreCluster(
            1,
            Settings.DEFAULTS.with(StoreSettings.BATCH_BYTES, "500").with(StoreSettings.SCRUB_INTERVAL, "30s"),
            createShard(Role.TEXT, ALL_KEYS, 1, 2));
    private final SimulatedDisk disk = cluster.simulation.getDisk(getAddress(1));

    @BeforeEach
    void writeAndFlushDocuments() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "first", "text"));
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().flush();
    }

    @Test
    void replaysUnflushedWritesAfterCrashWithoutController() {
        editDocuments();
        cluster.waitUntilInSync();
        cluster.simulation.getNetwork().isolateMachine(FakeLog.CONTROLLER_ADDRESS);

        restartAndAssertCaughtUpBeforeServing(disk);

        assertThat(cluster.getCounter(1, "applied.changes")).isPositive();
        assertThat(cluster.getCounter(1, "copied.bytes")).isZero();
    }

    @Test
    void catchesUpFromOldDisk() {
        SimulatedDisk oldDisk = disk.createCopy();
        editDocuments();
        cluster.waitUntilInSync();

        restartAndAssertCaughtUpBeforeServing(oldDisk);
    }

    @Test
    void copiesFromPeerOntoEmptyDisk() {
        restartAndAssertCaughtUpBeforeServing(new SimulatedDisk());

        assertThat(cluster.getCounter(1, "copied.bytes")).isPositive();
        assertThat(cluster.getCounter(1, "applied.changes")).isZero();
    }

    @Test
    void rebuildsFromLogAfterEveryReplicaIsLost() {
        editDocuments();
        cluster.getNode(2).crash();
        cluster.simulation.replaceDisk(getAddress(2), new SimulatedDisk());
        cluster.startNode(2);

        restartAndAssertCaughtUpBeforeServing(new SimulatedDisk());
    }

    @Test
    void rebuildsReplicaWithCorruptDatabaseOrManifestAtStart() {
        for (String path : List.of(ReplicaFiles.getDatabasePath(1), ReplicaFiles.getManifestPath(1))) {
            disk.corruptPath(path, cluster.simulation.getRandom());

            restartAndAssertCaughtUpBeforeServing(disk);

            assertThat(cluster.getCounter(1, "copied.bytes")).isPositive();
        }
    }

    @Test
    void rebuildsReplicaWhenReadFindsCorruption() {
        disk.corruptPath(ReplicaFiles.getDatabasePath(1), cluster.simulation.getRandom());
        GetChunkTextsRequest request = GetChunkTextsRequest.newBuilder()
                .setTarget(createTarget(1, 1))
                .addChunks(ChunkReference.newBuilder()
                        .setDocumentKey(KEYS.getFirst())
                        .setChunkHash(ByteString.copyFrom(new byte[16])))
                .build();

        assertThat(cluster.waitForFailure(cluster.startCall(1, StoreMethods.GET_CHUNK_TEXTS, request))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);

        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isEqualTo(1);
    }

    @Test
    void scrubFindsCorruptionInIdleReplica() {
        disk.corruptPath(ReplicaFiles.getDatabasePath(1), cluster.simulation.getRandom());

        cluster.simulation.runUntil("the scrub runs", TIMEOUT, () -> cluster.getCounter(1, "rebuilds") == 1);

        cluster.assertConverged();
    }

    @Test
    void fullDiskLosesNothing() {
        disk.setTotalBytes(disk.getUsedBytes());
        editDocuments();
        cluster.simulation.runUntil("a flush fails", TIMEOUT, () -> cluster.getCounter(1, "disk.failures") > 0);
        assertThat(cluster.getService(1).isReady()).isFalse();

        disk.setTotalBytes(Long.MAX_VALUE);

        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
    }

    @Test
    void rebuildsOnlyReplicaThatAppliedWritesLostInForcedRecovery() {
        FakePartition partition = cluster.log.getPartition(WORKSPACE);
        long survivingVersion = partition.getVersion();
        cluster.getNode(2).crash();
        editDocuments();
        cluster.waitUntilInSync(1);

        partition.forceRecovery(survivingVersion);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.startNode(2);

        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isEqualTo(1);
        assertThat(cluster.getCounter(2, "rebuilds")).isZero();
    }

    @Test
    void doesNotServeUntilLeaderAnswers() {
        FakeLog.ADDRESSES.forEach(cluster.log::freezeMember);
        editDocuments();
        cluster.getNode(1).crash();
        cluster.startNode(1);

        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getStatus(1).getState()).isEqualTo(State.CATCHING_UP);
        assertThat(cluster.getService(1).isReady()).isFalse();
        GetChunkTextsRequest request =
                GetChunkTextsRequest.newBuilder().setTarget(createTarget(1, 1)).build();
        assertThat(cluster.waitForFailure(cluster.startCall(1, StoreMethods.GET_CHUNK_TEXTS, request))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);
        cluster.log.unfreezeMembers();
        cluster.assertConverged();
    }

    @Test
    void gracefulStopLeavesNothingToReplay() {
        editDocuments();
        cluster.waitUntilInSync();

        cluster.simulation.waitForResult(cluster.getService(1).stopGracefully());

        restartAndAssertCaughtUpBeforeServing(disk);
        assertThat(cluster.getCounter(1, "applied.changes")).isZero();
    }

    @Test
    void contentsAreIdenticalAcrossCompactionAndRestart() {
        editDocuments();
        cluster.waitUntilInSync();
        List<CopyRowsResponse.TableRows> before = exportRows(1);

        cluster.simulation.waitForResult(
                cluster.getService(1).listErasureTargets().getFirst().eraseRemovedContent());
        assertThat(exportRows(1)).isEqualTo(before);
        restartAndAssertCaughtUpBeforeServing(disk);

        assertThat(exportRows(1)).isEqualTo(before).isEqualTo(exportRows(2));
        assertThat(before.getLast().getKeysCount()).isEqualTo(KEYS.size() - 10);
    }

    @Test
    void doesNotCreateReplicaThatPartitionDoesNotList() {
        cluster.log.assignUnknownReplica(99);

        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(disk.listPaths()).noneMatch(path -> path.contains("99"));
    }

    private void editDocuments() {
        KEYS.subList(0, 10).forEach(cluster.log::deleteDocument);
        KEYS.subList(10, 30).forEach(key -> cluster.log.putDocument(key, "second"));
    }

    private void restartAndAssertCaughtUpBeforeServing(SimulatedDisk nextDisk) {
        cluster.getNode(1).crash();
        cluster.simulation.replaceDisk(getAddress(1), nextDisk);
        cluster.startNode(1);
        cluster.waitForState(1, State.SERVING);
        assertThat(cluster.getHandle(1).getFreshness().getVersion())
                .isEqualTo(cluster.log.getPartition(WORKSPACE).getVersion());
        cluster.assertConverged();
    }

    private List<CopyRowsResponse.TableRows> exportRows(long replicaId) {
        CopyRowsRequest request = CopyRowsRequest.newBuilder()
                .setReplicaId(replicaId)
                .setMaxBytes(Integer.MAX_VALUE)
                .build();
        return cluster.callReplica(replicaId, StoreMethods.COPY_ROWS, request).getTablesList();
    }
}
