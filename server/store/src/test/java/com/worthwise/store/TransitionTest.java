package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.TIMEOUT;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createRangeBelow;
import static com.worthwise.store.StoreCluster.createRangeFrom;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static com.worthwise.store.StoreCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PollChangesRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransitionTest {
    private static final List<ByteString> KEYS = createKeys(WORKSPACE, 100);
    private static final ByteString MIDDLE_KEY = KEYS.get(50);
    private static final int COPY_BYTES_PER_SECOND = 2000;

    private final StoreCluster cluster = new StoreCluster(
            1,
            Settings.DEFAULTS
                    .with(StoreSettings.BATCH_BYTES, "400")
                    .with(StoreSettings.FLUSH_INTERVAL, "200ms")
                    .with(ClusterSettings.COPY_BYTES_PER_SECOND, Integer.toString(COPY_BYTES_PER_SECOND)),
            createShard(Role.METADATA, ALL_KEYS, 1, 2));

    @BeforeEach
    void writeDocuments() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "first", "text"));
        cluster.waitUntilInSync();
    }

    @Test
    void splitFencesAndThenDeletesOldReplicas() throws InvalidProtocolBufferException {
        cluster.prepareTransition(
                1,
                createShard(Role.METADATA, createRangeBelow(MIDDLE_KEY), 3),
                createShard(Role.METADATA, createRangeFrom(MIDDLE_KEY), 4));
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        cluster.waitForState(4, State.READY_FOR_CUT_OVER);
        assertThat(cluster.waitForFailure(cluster.startMetadataRead(createTarget(4, 1), MIDDLE_KEY))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);
        cluster.getNode(2).pause();

        CompletableFuture<GetMetadataResponse> earlyRead =
                cluster.startMetadataRead(createTarget(4, 3).setMaxWaitMillis(1000), MIDDLE_KEY);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.commitTransition();

        assertThat(cluster.simulation.waitForResult(earlyRead).getRows(0).getVersion())
                .isEqualTo(51);
        assertThat(Objects.requireNonNull(cluster.getHandle(4).getSourceShard()).getShardId())
                .isEqualTo(1);
        cluster.log.deleteDocument(MIDDLE_KEY);
        cluster.assertConverged();
        cluster.simulation.runFor(Duration.ofSeconds(40));
        assertThat(cluster.getHandle(4).getSourceShard()).isNull();
        cluster.getNode(2).resume();
        cluster.waitForState(2, State.RETIRED);
        RpcException failure = cluster.waitForFailure(cluster.startMetadataRead(createTarget(2, 1), MIDDLE_KEY));
        assertThat(failure.getStatus()).isEqualTo(RpcStatus.MOVED);
        assertThat(PartitionDescriptor.parseFrom(failure.getDetails()))
                .isEqualTo(cluster.log.getPartition(MIDDLE_KEY).getDescriptor());
        assertThat(hasFiles(2)).isTrue();
        cluster.simulation.runUntil("the old replicas are deleted", TIMEOUT, () -> !hasFiles(1) && !hasFiles(2));
    }

    @Test
    void targetWithContentNearItsErasureDeadlineIsErasedBeforeTheCutOver() {
        for (int replicaId : List.of(1, 2)) {
            cluster.getNode(replicaId).getDisk().getClusterVersion().raiseVersions(5, 5);
            eraseReplica(replicaId);
        }
        long erasedMillis = getErasedBeforeMillis(1);
        prepareMove();
        cluster.getNode(3).jumpWallClock(Duration.ofHours(22));

        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(getErasedBeforeMillis(3)).isPositive().isBetween(erasedMillis, getErasedBeforeMillis(2));
        assertThat(cluster.hasState(3, State.CATCHING_UP)).isTrue();

        eraseReplica(3);
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
    }

    @Test
    void cancelledCopyStartsAgainAndEnds() {
        prepareMove();
        cluster.simulation.runUntil("rows have arrived", TIMEOUT, () -> cluster.getCounter(3, "copied.bytes") > 0);

        ErasureTarget first = cluster.getService(3).listErasureTargets().getFirst();
        first.cancelCopy();
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        ErasureTarget second = cluster.getService(3).listErasureTargets().getFirst();
        second.cancelCopy();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getService(3).listErasureTargets())
                .containsExactly(second)
                .doesNotContain(first);
        assertThat(cluster.getCounter(3, "rebuilds")).isZero();
        cluster.commitTransition();
        cluster.assertConverged();
    }

    private void eraseReplica(int replicaId) {
        cluster.simulation.waitForResult(
                cluster.getService(replicaId).listErasureTargets().getFirst().eraseRemovedContent());
    }

    private long getErasedBeforeMillis(int replicaId) {
        return cluster.getService(replicaId).listErasureTargets().getFirst().getErasedBeforeMillis();
    }

    @Test
    void oldDiskOfRetiredReplicaNeverServes() {
        SimulatedDisk oldDisk = cluster.simulation.getDisk(getAddress(2)).createCopy();
        cluster.getNode(2).crash();
        prepareMove();
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        cluster.commitTransition();

        cluster.simulation.replaceDisk(getAddress(2), oldDisk);
        cluster.startNode(2);

        cluster.simulation.runUntil(
                "replica 2 is deleted", TIMEOUT, () -> !hasFiles(2) || cluster.hasState(2, State.SERVING));
        assertThat(hasFiles(2)).isFalse();
        cluster.assertConverged();
    }

    @Test
    void throttledCopyResumesAfterCrashOfTargetAndSource() {
        long startNanos = cluster.simulation.getNowNanos();
        prepareMove();
        waitForCopiedBytes(6000);
        assertThat(cluster.simulation.getNowNanos() - startNanos)
                .isGreaterThan(5000 * 1_000_000_000L / COPY_BYTES_PER_SECOND);
        assertThat(cluster.getStatus(3).getCopyProgress()).isBetween(0.2f, 0.8f);
        cluster.getNode(3).crash();
        cluster.getNode(2).crash();
        cluster.log.deleteDocument(KEYS.getFirst());
        cluster.log.deleteDocument(KEYS.getLast());
        cluster.log.putDocument(KEYS.get(1), "edited after it was copied");
        cluster.log.putDocument(KEYS.get(98), "edited before it was copied");
        List<ByteString> startKeys = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof CopyRowsRequest request) {
                startKeys.add(request.getStartKey());
            }
            deliver.accept(message.payload());
        });

        cluster.startNode(3);

        finishMove();
        assertThat(KEYS.indexOf(startKeys.getFirst())).isGreaterThan(10);
        assertThat(cluster.getCounter(3, "applied.changes")).isEqualTo(2);
    }

    @Test
    void copyRequestsSeveralPartsAtOnceAndStoresThemInKeyOrder() {
        List<Runnable> heldResponses = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof CopyRowsResponse response && response.getFollowingKeysCount() == 0) {
                heldResponses.add(() -> deliver.accept(response));
            } else {
                deliver.accept(message.payload());
            }
        });
        prepareMove();
        cluster.simulation.runUntil("8 parts are in flight", TIMEOUT, () -> heldResponses.size() == 8);
        cluster.simulation.getNetwork().removeInterceptor();

        heldResponses.reversed().subList(0, 5).forEach(Runnable::run);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.getNode(3).crash();
        cluster.startNode(3);

        finishMove();
    }

    /** The feed can replay an earlier delta or patch of that document, which then needs its page. */
    @Test
    void copyRequestsTheTextOfADocumentThatWasDeletedBeforeItWasCopied() {
        prepareMove();
        waitForCopiedBytes(2000);
        cluster.log.deleteDocument(KEYS.getLast());
        long deletionVersion = cluster.log.getPartition(MIDDLE_KEY).getVersion();
        List<Long> completeVersions = new ArrayList<>();
        cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.sender().equals(getAddress(3))) {
                if (message.payload() instanceof FetchChangesRequest request) {
                    completeVersions.add(request.getCompleteVersion());
                } else if (message.payload() instanceof PollChangesRequest poll) {
                    poll.getFetchesList().forEach(request -> completeVersions.add(request.getCompleteVersion()));
                }
            }
            deliver.accept(message.payload());
        });

        finishMove();

        assertThat(completeVersions).containsOnly(0L, deletionVersion);
    }

    @Test
    void copyContinuesFromSourceThatIsBehindFirstOne() {
        FakeLog.ADDRESSES.forEach(address -> cluster.simulation.getNetwork().blockLink(address, getAddress(1)));
        cluster.simulation.getNetwork().blockLink(getAddress(3), getAddress(1));
        cluster.log.deleteWorkspace(WORKSPACE);
        KEYS.subList(0, 70).forEach(key -> cluster.log.putDocument(key, "reopened"));
        cluster.waitUntilInSync(2);
        prepareMove();
        waitForCopiedBytes(2000);

        cluster.getNode(2).crash();
        cluster.simulation.getNetwork().healPartitions();
        FakeLog.ADDRESSES.forEach(address -> cluster.simulation.getNetwork().blockLink(address, getAddress(1)));
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);

        cluster.simulation.getNetwork().healPartitions();
        finishMove();
    }

    @Test
    void finishesFromLogWhenSourcesAreLostDuringCopy() {
        prepareMove();
        waitForCopiedBytes(4000);
        cluster.getNode(1).crash();
        cluster.getNode(2).crash();
        cluster.log.deleteDocument(KEYS.getFirst());

        cluster.waitForState(3, State.READY_FOR_CUT_OVER);

        cluster.startNode(1);
        finishMove();
    }

    @Test
    void storeCanDelayCutOver() {
        cluster.setStoreVeto(true);
        prepareMove();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getHandle(3).hasCaughtUp()).isTrue();
        assertThat(cluster.getStatus(3).getState()).isEqualTo(State.CATCHING_UP);

        cluster.setStoreVeto(false);

        finishMove();
    }

    @Test
    void abortDeletesTargetThatIsStillCopying() {
        prepareMove();
        waitForCopiedBytes(2000);

        cluster.log.getPartition(WORKSPACE).changeDescriptor(PartitionDescriptor.Builder::clearTransitions);

        cluster.simulation.runUntil("the target is deleted", Duration.ofSeconds(3), () -> !hasFiles(3));
        cluster.assertConverged();
    }

    private void prepareMove() {
        cluster.prepareTransition(1, createShard(Role.METADATA, ALL_KEYS, 1, 3));
    }

    private void finishMove() {
        cluster.waitForState(3, State.READY_FOR_CUT_OVER);
        cluster.commitTransition();
        cluster.assertConverged();
    }

    private void waitForCopiedBytes(int byteCount) {
        cluster.simulation.runUntil(
                "rows are copied", TIMEOUT, () -> cluster.getCounter(3, "copied.bytes") >= byteCount);
    }

    private boolean hasFiles(long replicaId) {
        return cluster.simulation.getDisk(getAddress(replicaId)).listPaths().stream()
                .anyMatch(path -> !List.of("timeline", "timeline.spare").contains(path));
    }
}
