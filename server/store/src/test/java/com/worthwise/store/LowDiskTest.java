package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LowDiskTest {
    private static final List<ByteString> KEYS = StoreCluster.createKeys(StoreCluster.WORKSPACE, 500);

    private final StoreCluster cluster =
            new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1, 2));

    @Test
    void replicaOnANearlyFullDiskFallsBehindAndKeepsServing() {
        cluster.log.putDocument(StoreCluster.createKey("early"), "early text");
        cluster.waitUntilInSync();
        SimulatedDisk disk = fillDisk();

        KEYS.forEach(key -> cluster.log.putDocument(key, "text"));
        cluster.simulation.runFor(Duration.ofMinutes(2));

        assertThat(cluster.getCounter(1, "disk.failures")).isZero();
        assertThat(cluster.readChunks(1, StoreCluster.createKey("early"), "early text"))
                .containsExactly("early text");
        disk.setTotalBytes(Long.MAX_VALUE);
        cluster.assertConverged();
    }

    @Test
    void copyWaitsForSpace() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "text"));
        cluster.waitUntilInSync();
        cluster.getNode(1).kill();
        cluster.simulation.replaceDisk(StoreCluster.getAddress(1), new SimulatedDisk());
        cluster.startNode(1);
        SimulatedDisk disk = fillDisk();

        cluster.simulation.runFor(Duration.ofMinutes(2));

        assertThat(cluster.getCounter(1, "disk.failures")).isZero();
        disk.setTotalBytes(Long.MAX_VALUE);
        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "copied.bytes")).isPositive();
    }

    @Test
    void replicaPostponesAFlushThatWouldFillTheDisk() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "text"));
        cluster.waitUntilInSync();
        fillDisk();
        // The simulated row store does not report its unflushed rows, as RocksDB does.
        cluster.getNode(1).getDisk().getSpace().addUnflushedByteCounter(() -> 50_000);

        cluster.simulation.runFor(Duration.ofMinutes(2));

        assertThat(cluster.getCounter(1, "disk.failures")).isZero();
        assertThat(cluster.readChunks(1, KEYS.getLast(), "text")).containsExactly("text");
    }

    @Test
    void erasureReachesADeletionBehindPuts() {
        CompletableFuture<?> erasure = eraseAfterWorkspaceDeletion(38_000);

        assertThat(erasure).isCompleted();
        assertThat(cluster.readChunks(1, KEYS.getLast(), "later text")).containsExactly("later text");
    }

    @Test
    void erasureThatCannotApplyAReplacementNamesTheDisk() {
        assertThat(eraseAfterRemoval(15_000, () -> {
                            cluster.getNode(2).kill();
                            cluster.log.putDocument(KEYS.getFirst(), "new text");
                        })
                        .exceptionNow())
                .hasMessageContainingAll("not enough free disk space to apply", "no other replica serves");
        assertThat(hasDatabase(1)).isTrue();
    }

    @Test
    void erasureReachesADeletionBelowHalfOfTheMinimum() {
        assertThat(eraseAfterWorkspaceDeletion(15_000)).isCompleted();
        assertThat(cluster.getStatus(1).getChunkCount()).isZero();

        cluster.simulation.getDisk(StoreCluster.getAddress(1)).setTotalBytes(Long.MAX_VALUE);
        cluster.assertConverged();
        cluster.getNode(1).crash();
        cluster.startNode(1);
        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isZero();
    }

    @Test
    void erasureReachesAPageDeletionBelowHalfOfTheMinimum() {
        assertThat(eraseAfterRemoval(15_000, () -> cluster.log.deleteDocument(KEYS.getFirst())))
                .isCompleted();
        assertThat(hasDatabase(1)).isFalse();
        assertThat(cluster.readChunks(2, KEYS.getLast(), "later text")).containsExactly("later text");

        cluster.simulation.getDisk(StoreCluster.getAddress(1)).setTotalBytes(Long.MAX_VALUE);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.assertConverged();
    }

    @Test
    void discardedReplicaBlocksNoErasureAfterARestart() {
        assertThat(eraseAfterRemoval(15_000, () -> cluster.log.putDocument(KEYS.getFirst(), "new text")))
                .isCompleted();
        cluster.getNode(1).kill();
        cluster.startNode(1);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        startErasure(1);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        CompletableFuture<?> erasure = startErasure(1);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(erasure).isCompleted();
        assertThat(hasDatabase(1)).isFalse();
    }

    @Test
    void concurrentErasuresOnTwoFullDisksLeaveAServingReplica() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "text"));
        cluster.waitUntilInSync();
        // The simulated row store does not report its unflushed rows, so they are flushed first.
        cluster.simulation.runFor(Duration.ofMinutes(2));
        fillDisk(1, 15_000);
        fillDisk(2, 15_000);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.log.putDocument(KEYS.getFirst(), "new text");

        for (int attempt = 0; attempt < 5; attempt++) {
            startErasure(1);
            startErasure(2);
            cluster.simulation.runFor(Duration.ofSeconds(40));
            assertThat(cluster.readChunks(hasDatabase(1) ? 1 : 2, KEYS.getLast(), "text"))
                    .containsExactly("text");
        }
    }

    @Test
    void skippedReplacementInADeletedWorkspaceBlocksNoErasure() {
        CompletableFuture<?> erasure = eraseAfterRemoval(15_000, () -> {
            cluster.log.putDocument(KEYS.getFirst(), "new text");
            cluster.simulation.runFor(Duration.ofSeconds(15));
            cluster.log.deleteWorkspace(StoreCluster.WORKSPACE);
        });

        assertThat(erasure).isCompleted();
        assertThat(cluster.getStatus(1).getChunkCount()).isZero();
    }

    private CompletableFuture<?> eraseAfterWorkspaceDeletion(long freeBytes) {
        return eraseAfterRemoval(freeBytes, () -> cluster.log.deleteWorkspace(StoreCluster.WORKSPACE));
    }

    private CompletableFuture<?> eraseAfterRemoval(long freeBytes, Runnable removal) {
        cluster.log.putDocument(KEYS.getFirst(), "early text");
        cluster.waitUntilInSync();
        fillDisk(1, freeBytes);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.log.putDocument(KEYS.get(1), "text");
        removal.run();
        cluster.log.putDocument(KEYS.getLast(), "later text");
        cluster.simulation.runFor(Duration.ofSeconds(5));

        CompletableFuture<?> erasure = startErasure(1);
        cluster.simulation.runFor(Duration.ofSeconds(40));
        return erasure;
    }

    private CompletableFuture<?> startErasure(int replicaId) {
        return cluster.getService(replicaId).listErasureTargets().getFirst().eraseRemovedContent();
    }

    private boolean hasDatabase(int replicaId) {
        return !cluster.getNode(replicaId)
                .getDisk()
                .listDirectory("store/" + replicaId)
                .equals(List.of("manifest"));
    }

    private SimulatedDisk fillDisk() {
        return fillDisk(1, 20_000);
    }

    private SimulatedDisk fillDisk(int replicaId, long freeBytes) {
        try (DiskFile file = cluster.getNode(replicaId).getDisk().openFile("other")) {
            file.write(0, ByteBuffer.allocate(1 << 20));
        }
        SimulatedDisk disk = cluster.simulation.getDisk(StoreCluster.getAddress(replicaId));
        disk.setTotalBytes(disk.getUsedBytes() + freeBytes);
        return disk;
    }
}
