package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replica fails again after each reopening, although its files may be intact. */
class RepeatedFailureTest {
    private static final ByteString KEY = StoreCluster.createKey("page");
    private final RuntimeException defect = new IllegalStateException("injected");
    private final RuntimeException fileError =
            new DiskException(DiskException.Kind.IO_ERROR, "000012.sst: Input/output error", null);

    @Test
    void lastTextReplicaIsKeptUntilTheLogCanSupplyItsDocuments() {
        StoreCluster cluster = startCluster(1);
        cluster.log.failScans(true);

        repeatFailure(cluster, fileError, 20, 1);

        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
        cluster.waitUntilInSync();
        assertThat(cluster.readChunks(1, KEY, "text")).containsExactly("text");

        cluster.log.failScans(false);
        repeatFailure(cluster, fileError, 3, 1);

        assertThat(cluster.getCounter(1, "rebuilds")).isOne();
        cluster.assertConverged();
    }

    @Test
    void repeatedDefectOfOneReplicaRebuildsItOnce() {
        StoreCluster cluster = startCluster(1, 2);

        repeatFailure(cluster, defect, 20, 1);

        assertThat(cluster.getCounter(1, "rebuilds")).isOne();
        cluster.assertConverged();
    }

    @Test
    void repeatedDefectOfAllReplicasRebuildsThemOnlyAfterTenMinutes() {
        StoreCluster cluster = startCluster(1, 2);

        repeatFailure(cluster, defect, 100, 1, 2);
        assertThat(cluster.getCounter(1, "rebuilds") + cluster.getCounter(2, "rebuilds"))
                .isZero();

        repeatFailure(cluster, defect, 150, 1, 2);
        assertThat(cluster.getCounter(1, "rebuilds")).isOne();
        cluster.assertConverged();
    }

    @Test
    void rareDefectsRebuildNothing() {
        StoreCluster cluster = startCluster(1, 2);

        for (int index = 0; index < 4; index++) {
            repeatFailure(cluster, defect, 1, 1);
            cluster.simulation.runFor(Duration.ofMinutes(3));
        }

        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
    }

    private static StoreCluster startCluster(long... replicaIds) {
        StoreCluster cluster = new StoreCluster(
                1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, replicaIds));
        cluster.log.putDocument(KEY, "text");
        cluster.waitUntilInSync();
        for (long replicaId : replicaIds) {
            cluster.getHandle(replicaId).getDatabase().flush();
            cluster.getNode(replicaId).tolerateDefects();
        }
        return cluster;
    }

    private static void repeatFailure(StoreCluster cluster, RuntimeException failure, int count, long... replicaIds) {
        for (int index = 0; index < count; index++) {
            cluster.waitUntilInSync();
            for (long replicaId : replicaIds) {
                cluster.getHandle(replicaId).getLoop().execute(() -> {
                    throw failure;
                });
            }
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }
    }
}
