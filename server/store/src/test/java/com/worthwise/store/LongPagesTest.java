package com.worthwise.store;

import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createShard;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.store.postings.PostingsCoverage;
import com.worthwise.store.postings.PostingsDatabase;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** CJK pages whose terms have hundreds of times the bytes of their changes and rows. */
class LongPagesTest {
    private static final List<ByteString> KEYS = StoreCluster.createKeys(WORKSPACE, 12);

    /** The terms of 400 chunks take about 1.5 MB in each page. */
    private static final int MIN_BATCH_COUNT = 3;

    private final StoreCluster cluster =
            new StoreCluster(1, Settings.DEFAULTS, createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1));
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void appliesLongTitlesInBoundedBatches() {
        KEYS.forEach(key -> putPage(key, 400));
        cluster.waitUntilInSync();
        double previousCount = cluster.getCounter(1, "applied.batches");

        KEYS.forEach(key -> cluster.log.patchTitle(key, createText(80)));
        cluster.assertConverged();

        assertThat(cluster.getCounter(1, "applied.batches") - previousCount).isGreaterThanOrEqualTo(MIN_BATCH_COUNT);
    }

    @Test
    void countsTheLastChangeOfEachDocumentInABatch() {
        KEYS.forEach(key -> putPage(key, 1));
        KEYS.forEach(key -> putPage(key, 400));
        cluster.assertConverged();

        assertThat(cluster.getCounter(1, "applied.batches")).isGreaterThanOrEqualTo(MIN_BATCH_COUNT);
    }

    @Test
    void copiesCompressiblePagesInBoundedBatches() {
        KEYS.forEach(key -> putPage(key, 400));
        cluster.waitUntilInSync();

        cluster.prepareTransition(1, createShard(Role.TEXT, KeyRanges.ALL_KEYS, 2));
        cluster.waitForState(2, State.READY_FOR_CUT_OVER);
        cluster.commitTransition();
        cluster.assertConverged();

        assertThat(cluster.maxCopiedBatchBytes).isBetween(1L << 20, 8L << 20);
    }

    @Test
    void backfillIndexesPagesThatExceedAPartWhileTheyChange() {
        KEYS.subList(0, 4).forEach(key -> putPage(key, 1));
        putPage(KEYS.get(4), 1500);
        cluster.waitUntilInSync();
        Database database = cluster.getHandle(1).getDatabase();
        WriteBatch reset = new WriteBatch();
        reset.deleteRange(PostingsDatabase.LOCAL_TABLES.getFirst(), new byte[0], new byte[0]);
        database.write(reset);
        database.flush();
        cluster.getNode(1).crash();
        KEYS.subList(0, 4).forEach(key -> putPage(key, 1500));

        cluster.startNode(1);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(((PostingsDatabase) cluster.getHandle(1).getDatabase()).getCoverage())
                .isEqualTo(PostingsCoverage.COMPLETE);
        cluster.assertConverged();
    }

    private void putPage(ByteString key, int chunkCount) {
        String text = createText(300);
        cluster.log.putDocument(
                key,
                IntStream.range(0, chunkCount).mapToObj(index -> text + index).toArray(String[]::new));
    }

    private String createText(int length) {
        return new String(random.ints(length, 0x4E00, 0x6000).toArray(), 0, length);
    }
}
