package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.Codebook;
import com.worthwise.index.CodebookTrainer;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uses real threads, which the simulated tests do not. */
class WorkspaceIndexTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("w");
    private static final int DOCUMENT_COUNT = 6000;

    private final VectorCodec codec = new VectorCodec(128);
    private volatile Executor encodingExecutor = ForkJoinPool.commonPool();
    private final WorkspaceIndex index = new WorkspaceIndex(
            WORKSPACE_KEY, trainCodebook(), 1000, task -> encodingExecutor.execute(task), failure -> {
                throw failure;
            });
    private final Database database = new Simulation(1)
            .startNode("node:1", Settings.DEFAULTS)
            .getDisk()
            .openDatabase(
                    "replica",
                    List.of(
                            VectorTables.DOCUMENTS,
                            VectorTables.VECTORS,
                            VectorTables.PENDING,
                            VectorTables.REJECTED,
                            VectorTables.PROVISIONAL));

    @Test
    void searchSeesOrReportsEveryEarlierChangeBesideOtherSearchesAndMaintenance() throws Exception {

        index.loadBatch(readBatch(database, WORKSPACE_KEY.toByteArray(), 1));
        putDocument("page0", 1);
        AtomicInteger latestSeed = new AtomicInteger(1);
        AtomicBoolean writing = new AtomicBoolean(true);
        Runnable searcher = () -> {
            do {
                int seed = latestSeed.get();
                WorkspaceIndex.Matches matches = searchIndex(index, seed, false);
                if (matches.queuedAge().version() > seed) {
                    assertThat(getBestSeed(matches)).isEqualTo(seed);
                }
            } while (writing.get());
        };
        Runnable maintainer = () -> {
            while (writing.get()) {
                runMaintenance();
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
            List<Future<?>> tasks =
                    List.of(threads.submit(searcher), threads.submit(searcher), threads.submit(maintainer));
            try {
                for (int seed = 2; seed <= DOCUMENT_COUNT; seed++) {
                    putDocument("rewritten" + seed % 50, -seed);
                    putDocument("page" + seed, seed);
                    latestSeed.set(seed);
                    if (seed % 20 == 0) {
                        assertThat(findBestSeed(-seed)).isEqualTo(-seed);
                    }
                }
            } finally {
                writing.set(false);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
        runMaintenance();
        assertThat(index.getStatistics().entryCount()).isEqualTo(DOCUMENT_COUNT + 50);
    }

    @Test
    void loadInStepsKeepsEveryConcurrentChangeOnce() {
        int[] seeds = new int[200];
        SplittableRandom random = new SplittableRandom(1);
        IntConsumer editDocument = document -> {
            seeds[document] = random.nextInt(1, Integer.MAX_VALUE);
            putDocument("page" + document, seeds[document]);
        };
        IntStream.range(0, seeds.length).forEach(editDocument);

        byte[] nextKey = WORKSPACE_KEY.toByteArray();
        int stepCount = 0;
        for (; !index.isLoaded(); stepCount++) {
            random.ints(30, 0, seeds.length).forEach(editDocument);
            try (Database.Snapshot snapshot = database.createSnapshot()) {
                index.discardUnloadedChanges();
                random.ints(30, 0, seeds.length).forEach(editDocument);
                IndexBatch batch = readBatch(snapshot, nextKey, 20);
                index.loadBatch(batch);
                nextKey = batch.nextKey;
            }
            assertThat(index.getQueuedCount()).isZero();
        }
        assertThat(stepCount).isEqualTo(10);
        assertThat(index.getStatistics().entryCount()).isEqualTo(seeds.length);
        for (int seed : seeds) {
            assertThat(findBestSeed(seed)).isEqualTo(seed);
        }
    }

    @Test
    void loadEncodesTheConcurrentVectorsOfItsLoadedKeysInSeveralTasks() {
        IntStream.range(0, 1000).forEach(seed -> putDocument("page" + seed, seed));
        IndexBatch batch = readBatch(database, WORKSPACE_KEY.toByteArray(), 500);

        List<Runnable> tasks = index.createEncodingTasks(batch);
        tasks.forEach(Runnable::run);
        index.loadBatch(batch);

        assertThat(tasks).hasSize(4);
        assertThat(index.getStatistics().entryCount()).isEqualTo(500);
    }

    @Test
    void freshnessExcludesVectorsUntilAWorkerOrASearchForTheirVersionHasEncodedThem() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        encodingExecutor = tasks::add;
        index.loadBatch(readBatch(database, WORKSPACE_KEY.toByteArray(), 1));
        // Vectors arrive out of the order of their versions.
        IntStream.concat(IntStream.range(1000, 1200), IntStream.of(7, 3, 9))
                .forEach(seed -> putDocument("page" + seed, seed));
        assertThat(index.getStatistics().entryCount()).isZero();
        assertThat(searchIndex(index, 7, false).queuedAge().version()).isEqualTo(3);
        assertThat(index.readQueuedAge(2).version()).isEqualTo(3);

        assertThat(index.readQueuedAge(3)).isEqualTo(PendingAge.NONE);
        assertThat(getBestSeed(searchIndex(index, 3, false))).isEqualTo(3);

        IntStream.range(100, 400).forEach(seed -> putDocument("page" + seed, seed));
        assertThat(tasks).hasSizeGreaterThan(1);
        tasks.remove().run();
        int firstMissingSeed = 100 + index.getStatistics().entryCount() - 203;
        assertThat(firstMissingSeed).isBetween(101, 399);
        assertThat(index.readQueuedAge(0).version()).isEqualTo(firstMissingSeed);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        assertThat(index.getQueuedCount()).isZero();
        assertThat(index.getStatistics().entryCount()).isEqualTo(503);
    }

    @Test
    void restoreBoundsItsQueueOnceItHasAllDocuments() {
        index.expectDocuments(
                new DocumentBatch(database, WORKSPACE_KEY, WORKSPACE_KEY.toByteArray(), 1), new ParsedDocument[0]);
        byte[] row = DocumentRow.encodeRow(
                Change.newBuilder().addReaders("r".repeat(100_000)).build(), 0, List.of());

        for (int version = 1; version <= 400; version++) {
            index.applyDocument(
                    Keys.createDocumentKey(WORKSPACE_KEY, "page").toByteArray(),
                    row,
                    List.of(),
                    new PendingAge(version, 0));
        }

        assertThat(index.isLoaded()).isFalse();
        assertThat(index.getQueuedBytes()).isLessThan(17 << 20);
    }

    @Test
    void closedIndexIgnoresChangesAndAnswersNoSearch() {
        index.loadBatch(readBatch(database, WORKSPACE_KEY.toByteArray(), 1));
        putDocument("page", 1);
        index.close();
        putDocument("page", 2);
        runMaintenance();
        assertThat(searchIndex(index, 1, true)).isNull();
    }

    private void runMaintenance() {
        index.startRebuild(trainCodebook());
        for (byte[] key = WORKSPACE_KEY.toByteArray(); key != null; ) {
            IndexBatch batch = readBatch(database, key, 200);
            index.rebuildBatch(batch);
            key = batch.nextKey;
        }
    }

    private Codebook trainCodebook() {
        CodebookTrainer trainer = new CodebookTrainer(codec, 2000);
        IntStream.range(0, 2000).forEach(seed -> trainer.offerCode(codec.encodeVector(createVector(seed)), 0));
        trainer.runTasks();
        return trainer.createCodebook();
    }

    /** The lock stands for the replica's loop, which takes no snapshot in the middle of a change. */
    private synchronized IndexBatch readBatch(DatabaseReader reader, byte[] startKey, int maxChunkCount) {
        IndexBatch batch = new IndexBatch(reader, WORKSPACE_KEY, startKey, maxChunkCount, index.getCodebook());
        batch.runTasks();
        return batch;
    }

    private void putDocument(String documentId, int seed) {
        putDocument(index, documentId, seed);
    }

    /** Writes a document with one chunk, whose vector and hash are derived from {@code seed}. */
    private synchronized void putDocument(WorkspaceIndex target, String documentId, int seed) {
        ByteString key = Keys.createDocumentKey(WORKSPACE_KEY, documentId);
        ChunkHash hash = new ChunkHash((long) seed << Integer.SIZE, 1);
        byte[] row = DocumentRow.encodeRow(Change.newBuilder().addReaders("*").build(), 0, List.of(hash));
        byte[] value = VectorRows.createValue(hash, ByteString.copyFrom(codec.encodeVector(createVector(seed))));

        WriteBatch batch = new WriteBatch();
        batch.put(VectorTables.DOCUMENTS, key.toByteArray(), row);
        batch.deleteRange(VectorTables.VECTORS, key.toByteArray(), VectorTables.getPrefixEnd(key));
        batch.put(VectorTables.VECTORS, VectorRows.createKey(key, hash), value);
        database.write(batch);
        target.applyDocument(key.toByteArray(), row, List.of(hash), new PendingAge(Math.abs(seed), 0));
        target.applyVector(VectorRows.createKey(key, hash), value, false, null, new PendingAge(Math.abs(seed), 0));
    }

    private long findBestSeed(int seed) {
        return findBestSeed(index, seed);
    }

    private long findBestSeed(WorkspaceIndex target, int seed) {
        return getBestSeed(searchIndex(target, seed, true));
    }

    private WorkspaceIndex.Matches searchIndex(WorkspaceIndex target, int seed, boolean current) {
        DocumentFilter filter = DocumentFilter.newBuilder().addPrincipals("*").build();
        return target.findMatches(
                codec.prepareQuery(createVector(seed)),
                new IndexFilter(filter, () -> false),
                Set.of(),
                1,
                ScanOptions.DEFAULT,
                new ChunkHandles(),
                current ? Long.MAX_VALUE : 0);
    }

    private static long getBestSeed(WorkspaceIndex.Matches matches) {
        return matches.shortlist().chunkTags()[0];
    }

    private float[] createVector(int seed) {
        return FakeEmbedding.embedText("first" + seed + " second" + seed + " third" + seed, codec.getDimensions());
    }
}
