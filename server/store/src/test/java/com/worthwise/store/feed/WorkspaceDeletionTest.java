package com.worthwise.store.feed;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createRangeBelow;
import static com.worthwise.store.StoreCluster.createRangeFrom;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.store.StoreCluster;
import com.worthwise.store.StoreSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkspaceDeletionTest {
    private static final int LARGE_DOCUMENT_COUNT = 2 * WorkspaceDeleter.MAX_POINT_DELETE_COUNT;

    @ParameterizedTest
    @ValueSource(ints = {10, LARGE_DOCUMENT_COUNT})
    void deletesFromShardThatStartsInsideWorkspace(int documentCount) {
        List<ByteString> keys = createKeys(WORKSPACE, documentCount);
        ByteString boundary = keys.get(documentCount / 2);
        StoreCluster cluster = new StoreCluster(
                1,
                Settings.DEFAULTS,
                createShard(Role.TEXT, createRangeBelow(boundary), 1),
                createShard(Role.TEXT, createRangeFrom(boundary), 2));
        keys.forEach(key -> cluster.log.putDocument(key, "a", "b"));
        for (int index = 0; index < 20; index++) {
            cluster.log.putDocument(Keys.createDocumentKey(Keys.createWorkspaceKey("other-" + index), "kept"), "c");
        }
        cluster.assertConverged();

        cluster.log.deleteWorkspace(WORKSPACE);
        cluster.log.putDocument(keys.getLast(), "reopened");

        cluster.assertConverged();
        assertThat(cluster.readChunks(2, boundary, "a")).containsExactly("");
        assertThat(cluster.readChunks(2, keys.getLast(), "a", "reopened")).containsExactly("", "reopened");
    }

    @Test
    void releasesSpaceOfLargeWorkspaceBeforeNextPeriodicFlush() {
        StoreCluster cluster = startWithLargeWorkspace();
        SimulatedDisk disk = cluster.simulation.getDisk(getAddress(1));
        long usedBytes = disk.getUsedBytes();

        cluster.log.deleteWorkspace(WORKSPACE);

        cluster.simulation.runUntil(
                "the space is released", Duration.ofSeconds(5), () -> disk.getUsedBytes() < usedBytes / 10);
    }

    @Test
    void resumesCountingAfterCrash() {
        StoreCluster cluster = startWithLargeWorkspace();
        cluster.log.deleteWorkspace(WORKSPACE);
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().flush();

        cluster.getNode(1).crash();
        cluster.startNode(1);

        cluster.assertConverged();
    }

    private static StoreCluster startWithLargeWorkspace() {
        StoreCluster cluster = new StoreCluster(
                1, Settings.DEFAULTS.with(StoreSettings.FLUSH_INTERVAL, "1h"), createShard(Role.METADATA, ALL_KEYS, 1));
        createKeys(WORKSPACE, LARGE_DOCUMENT_COUNT).forEach(key -> cluster.log.putDocument(key, "a", "b"));
        cluster.log.putDocument(Keys.createDocumentKey(Keys.createWorkspaceKey("other"), "kept"), "c");
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().flush();
        return cluster;
    }
}
