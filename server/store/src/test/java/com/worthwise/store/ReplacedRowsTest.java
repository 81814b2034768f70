package com.worthwise.store;

import static com.worthwise.store.StoreCluster.WORKSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplacedRowsTest {
    private static final int DOCUMENT_COUNT = 40;

    @ParameterizedTest
    @EnumSource(names = {"TEXT", "METADATA"})
    void appliesTombstonesOfLargeRowsInBoundedParts(Role store) {
        StoreCluster cluster =
                new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(store, KeyRanges.ALL_KEYS, 1));
        List<ByteString> keys = StoreCluster.createKeys(WORKSPACE, DOCUMENT_COUNT);
        String title = "t".repeat(1 << 20);
        for (ByteString key : keys) {
            cluster.log.putDocument(key, "text");
            cluster.log.patchTitle(key, title);
        }
        cluster.waitUntilInSync();
        cluster.simulation.runFor(Duration.ofMinutes(1));
        cluster.getNode(1).crash();
        // The feed then describes the first tombstone as the predecessor, so the replica has to read its rows.
        keys.forEach(cluster.log::deleteDocument);
        keys.forEach(cluster.log::deleteDocument);

        cluster.startNode(1);
        cluster.assertConverged();

        assertThat(cluster.getCounter(1, "applied.row.reads")).isEqualTo(DOCUMENT_COUNT);
        assertThat(cluster.getCounter(1, "applied.batches")).isEqualTo(DOCUMENT_COUNT / 8.0);
    }

    @Test
    void indexesTheNewTitlesOfLongPagesInBoundedParts() {
        StoreCluster cluster =
                new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1));
        List<ByteString> keys = StoreCluster.createKeys(WORKSPACE, 20);
        keys.forEach(key -> cluster.log.putDocument(
                key, IntStream.range(0, 1000).mapToObj(Integer::toString).toArray(String[]::new)));
        cluster.waitUntilInSync();
        double previousCount = cluster.getCounter(1, "applied.batches");

        keys.forEach(key -> cluster.log.patchTitle(key, "renamed"));
        cluster.assertConverged();

        assertThat(cluster.getCounter(1, "applied.batches") - previousCount).isEqualTo(2);
    }
}
