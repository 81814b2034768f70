package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.storage.engine.LocalDisk;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a text replica on RocksDB, for what the simulated disk cannot show: file sizes and real checksums. */
class RocksStoreTest {
    private static final int PAGE_BYTES = 4000;

    @TempDir
    Path directory;

    private StoreCluster cluster;

    @BeforeEach
    void startReplica() {
        Map<String, Disk> disksByAddress = new HashMap<>();
        cluster = new StoreCluster(
                1,
                Settings.DEFAULTS.with(ClusterSettings.MIN_FILE_COPY_BYTES, "1MiB"),
                node -> disksByAddress.computeIfAbsent(
                        node.getAddress(),
                        _ -> new LocalDisk(directory.resolve("disk-" + disksByAddress.size()), 64 << 20)),
                StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1));
        putRandomPages(StoreCluster.WORKSPACE, 2000);
        putRandomPages(Keys.createWorkspaceKey("kept"), 100);
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().flush();
    }

    @AfterEach
    void stopReplica() {
        cluster.simulation.waitForResult(cluster.getService(1).stopGracefully());
    }

    @Test
    void workspaceDeletionReleasesBlobFiles() {
        Database database = cluster.getHandle(1).getDatabase();
        long sizeBytes = database.getSizeBytes();

        cluster.log.deleteWorkspace(StoreCluster.WORKSPACE);

        cluster.simulation.runUntil(
                "the space is released", Duration.ofSeconds(5), () -> database.getSizeBytes() < sizeBytes / 10);
        cluster.assertConverged();
    }

    @Test
    void rebuildsAfterBitFlipInBlobFile() throws IOException {
        cluster.simulation.waitForResult(cluster.getService(1).stopGracefully());
        cluster.getNode(1).kill();
        flipBitInBlobFile();
        cluster.startNode(1);
        cluster.waitUntilInSync();
        CopyRowsRequest readAllRows = CopyRowsRequest.newBuilder()
                .setReplicaId(1)
                .setMaxBytes(Integer.MAX_VALUE)
                .build();

        RpcException failure = cluster.waitForFailure(cluster.startCall(1, StoreMethods.COPY_ROWS, readAllRows));

        assertThat(failure.getStatus()).isEqualTo(RpcStatus.UNAVAILABLE);
        cluster.assertConverged();
        assertThat(cluster.getCounter(1, "rebuilds")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesFilesUnlessABlobOfTheSourceIsDamaged(boolean damaged) throws IOException {
        if (damaged) {
            flipBitInBlobFile();
        }

        cluster.prepareTransition(1, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1, 2));
        cluster.waitForState(2, StoreReplicaStatus.State.READY_FOR_CUT_OVER);

        MeterRegistry meters = cluster.getNode(2).getMeterRegistry();
        assertThat(meters.counter("worthwise.file.copy.received.bytes").count()).isGreaterThan(1 << 20);
        assertThat(meters.counter("worthwise.file.copy.databases").count()).isEqualTo(damaged ? 0 : 1);
        cluster.commitTransition();
        cluster.assertConverged();
        cluster.simulation.waitForResult(cluster.getService(2).stopGracefully());
    }

    private void flipBitInBlobFile() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            Path blobFile = paths.filter(path -> path.toString().endsWith(".blob"))
                    .findFirst()
                    .orElseThrow();
            byte[] content = Files.readAllBytes(blobFile);
            content[content.length / 2] ^= 1;
            Files.write(blobFile, content);
        }
    }

    private void putRandomPages(ByteString workspaceKey, int pageCount) {
        for (ByteString key : StoreCluster.createKeys(workspaceKey, pageCount)) {
            int[] letters =
                    cluster.simulation.getRandom().ints(PAGE_BYTES, 'a', 'z').toArray();
            cluster.log.putDocument(key, new String(letters, 0, letters.length));
        }
    }
}
