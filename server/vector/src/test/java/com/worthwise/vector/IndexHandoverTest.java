package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.createSearch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source replicas 1 and 2 fill the memory of their nodes, which also hold the targets 3 and 4 of one part. */
class IndexHandoverTest {
    private static final int DOCUMENT_COUNT = 12_000;
    private static final String REFUSAL = "lacks the workspace's index";

    private final VectorCluster cluster = new VectorCluster(
            1,
            Settings.DEFAULTS
                    .with(VectorSettings.CACHE_THRESHOLD, "1000")
                    .with(VectorSettings.INDEX_CACHE_SIZE, "11MiB"));

    @BeforeEach
    void loadSource() {
        activateClusterVersion(1);
        activateClusterVersion(2);
        cluster.importDocuments("w", DOCUMENT_COUNT, 8);
        cluster.assertConverged();
        cluster.runFor(5000);
        assertSearchesIndex(1);
        assertSearchesIndex(2);
    }

    @Test
    void sourceAndPartHaveAnIndexThroughoutASplit() {
        prepareSplit();
        assertSearchesIndex(4);
        cluster.runFor(40_000);
        assertSearchesIndex(1);
        assertSearchesIndex(4);
        assertRefusesSearch(2);
        assertRefusesSearch(3);

        for (long replicaId = 1; replicaId <= 4; replicaId++) {
            TestReplica replica = cluster.getReplica(replicaId);
            replica.handle.state = replicaId <= 2 ? StoreReplicaStatus.State.RETIRED : StoreReplicaStatus.State.SERVING;
            cluster.announceShard(replicaId, replica.handle.shard);
        }
        cluster.runFor(5000);

        assertSearchesIndex(3);
        assertSearchesIndex(4);
    }

    @Test
    void sourceAnswersAgainOnceItsPeerIsLost() {
        prepareSplit();
        assertRefusesSearch(2);

        cluster.getReplica(1).node.kill();

        cluster.runFor(2000);
        assertThat(cluster.searchReplica(2, createSearch("w", "any", 10)).getCandidatesList())
                .hasSize(10);
    }

    @Test
    void sourceLoadsItsIndexAgainAfterAnAbortedSplit() {
        prepareSplit();
        assertRefusesSearch(2);
        TestReplica target = cluster.getReplica(4);

        target.handle.state = StoreReplicaStatus.State.RETIRED;
        target.announceChange();

        cluster.runFor(15_000);
        assertSearchesIndex(2);
    }

    @Test
    void sourceThatStillLoadsItsIndexReleasesItDespiteItsLowerId() {
        cluster.getReplica(1).database.flush();
        cluster.restartReplica(1);
        activateClusterVersion(1);
        cluster.getReplica(1).handle.executorsPaused = true;
        cluster.runFor(1000);

        prepareSplit();

        assertSearchesIndex(2);
        assertSearchesIndex(3);
    }

    private void prepareSplit() {
        ByteString startKey = List.copyOf(cluster.log.liveDocuments.keySet()).get(DOCUMENT_COUNT / 3);
        cluster.placeReplica(3, 1);
        cluster.placeReplica(4, 2);
        ShardDescriptor part = cluster.createShard(KeyRanges.createRange(startKey, ByteString.EMPTY), 3, 4);
        for (long replicaId : List.of(3L, 4L)) {
            TestReplica target = cluster.startReplica(replicaId, part);
            target.handle.transitionTarget = true;
            target.handle.state = StoreReplicaStatus.State.CATCHING_UP;
            target.handle.sourceShard = cluster.getReplica(1).handle.shard;
            target.copyRows(cluster.getReplica(1));
            target.openStore();
        }
        for (long replicaId : List.of(4L, 3L)) {
            TestReplica target = cluster.getReplica(replicaId);
            cluster.simulation.runUntil(
                    "the target is ready",
                    Duration.ofSeconds(20),
                    () -> target.isCaughtUp() && target.store.isReadyForCutOver());
            target.handle.state = StoreReplicaStatus.State.READY_FOR_CUT_OVER;
        }
    }

    private void activateClusterVersion(long replicaId) {
        int version = ClusterVersion.SUPPORTED.newest();
        cluster.getReplica(replicaId).node.getDisk().getClusterVersion().raiseVersions(version, version);
    }

    private void assertSearchesIndex(long replicaId) {
        double scanCount = cluster.getReplica(replicaId).getMeter("searches.scan");
        assertThat(cluster.searchReplica(replicaId, createSearch("w", "any", 10))
                        .getCandidatesList())
                .hasSize(10);
        assertThat(cluster.getReplica(replicaId).getMeter("searches.scan"))
                .as("scans of replicaId=" + replicaId)
                .isEqualTo(scanCount);
    }

    private void assertRefusesSearch(long replicaId) {
        assertThatThrownBy(() -> cluster.searchReplica(replicaId, createSearch("w", "any", 10)))
                .hasStackTraceContaining(REFUSAL);
    }
}
