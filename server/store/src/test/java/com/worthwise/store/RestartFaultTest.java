package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.TIMEOUT;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestartFaultTest {
    private static final String DATABASE_PATH = ReplicaFiles.getDatabasePath(1);

    /** If set, opening the database of replica 1 fails with it until that database is discarded. */
    private @Nullable String openFailure;

    private final StoreCluster cluster = new StoreCluster(
            1,
            Settings.DEFAULTS.with(StoreSettings.BATCH_BYTES, "500"),
            this::createFailingDisk,
            createShard(Role.TEXT, ALL_KEYS, 1, 2).toBuilder()
                    .setOwnerReplicaId(1)
                    .build());

    @BeforeEach
    void writeAndFlushDocuments() {
        createKeys(WORKSPACE, 40).forEach(key -> cluster.log.putDocument(key, "first"));
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().flush();
    }

    @Test
    void erasureLeavesNoKeywordIndexOfAnEarlierRelease() {
        String segmentPath = DATABASE_PATH + "/keyword/_0.cfs";
        try (DiskFile segment = cluster.getNode(1).getDisk().openFile(segmentPath)) {
            segment.write(0, ByteBuffer.allocate(100));
            segment.sync();
        }
        cluster.getNode(1).crash();
        assertThat(cluster.simulation.getDisk(getAddress(1)).listPaths()).contains(segmentPath);

        cluster.startNode(1);
        cluster.waitUntilInSync();
        cluster.simulation.waitForResult(
                cluster.getService(1).listErasureTargets().getFirst().eraseRemovedContent());

        assertThat(cluster.simulation.getDisk(getAddress(1)).listPaths()).doesNotContain(segmentPath);
    }

    @Test
    void rebuildsAReplicaWhoseFilesKeepFailing() {
        restartWithOpenFailure("While open a file for random read: 000012.sst: Input/output error");

        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isOne();
    }

    @Test
    void keepsAReplicaWhileTheProcessLacksFileDescriptors() {
        restartWithOpenFailure("While open a file for random read: 000012.sst: Too many open files");
        cluster.simulation.runUntil("10 failures", TIMEOUT, () -> cluster.getCounter(1, "disk.failures") >= 10);
        openFailure = null;

        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
    }

    @Test
    void restartedOwnerWaitsUntilItHasAppliedEveryBatchThatItMissed() {
        cluster.getNode(1).crash();
        createKeys(WORKSPACE, 40).forEach(key -> cluster.log.putDocument(key, "second"));

        cluster.startNode(1);
        cluster.waitForState(1, State.CATCHING_UP);
        cluster.simulation.runUntil("the replica is the owner", TIMEOUT, cluster.getHandle(1)::isOwner);

        assertThat(cluster.getHandle(1).getAppliedVersion())
                .isEqualTo(cluster.log.getPartition(WORKSPACE).getVersion());
    }

    private void restartWithOpenFailure(String message) {
        cluster.getNode(1).crash();
        openFailure = message;
        cluster.startNode(1);
    }

    private Disk createFailingDisk(SimulatedNode node) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (openFailure != null && arguments != null && DATABASE_PATH.equals(arguments[0])) {
                        if (method.getName().equals("openDatabase")) {
                            throw new DiskException(DiskException.Kind.IO_ERROR, openFailure, null);
                        }
                        if (method.getName().equals("renamePath")) {
                            openFailure = null;
                        }
                    }
                    return method.invoke(node.getDisk(), arguments);
                });
    }
}
