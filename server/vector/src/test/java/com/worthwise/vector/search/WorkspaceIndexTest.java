package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.MaintenancePlan;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    private final WorkspaceIndex index = new WorkspaceIndex(WORKSPACE_KEY, codec, 1000);
    private final Database database = new Simulation(1)
            .startNode("node:1", Settings.DEFAULTS)
            .getDisk()
            .openDatabase("replica", List.of(VectorTables.DOCUMENTS, VectorTables.VECTORS));

    @Test
    void searchSeesOrReportsEveryEarlierChangeBesideOtherSearchesAndMaintenance() throws Exception {
        index.startKeepingFullCodes();
        index.loadDocuments(database, Integer.MAX_VALUE);
        putDocument("page0", 1);
        AtomicInteger latestSeed = new AtomicInteger(1);
        AtomicBoolean writing = new AtomicBoolean(true);
        Runnable searcher = () -> {
            do {
                int seed = latestSeed.get();
                TopCandidates candidates = new TopCandidates(1);
                PendingAge missed = searchIndex(index, seed, candidates, false).queuedAge();
                if (missed.version() > seed) {
                    assertThat(getBestSeed(candidates)).isEqualTo(seed);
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
    void fullCodesThatAreFilledLateDoNotReplaceNewerOnes() {
        putDocument("kept", 1);
        putDocument("edited", 2);
        WorkspaceIndex late = new WorkspaceIndex(WORKSPACE_KEY, codec, 1000);
        late.loadDocuments(database, Integer.MAX_VALUE);
        FullCodes target = late.startKeepingFullCodes();
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            putDocument(late, "edited", 3);
            late.fillFullCodes(target, snapshot);
        }
        assertThat(findBestSeed(late, 1)).isEqualTo(1);
        assertThat(findBestSeed(late, 3)).isEqualTo(3);
        assertThat(findBestSeed(late, 2)).isNotEqualTo(2);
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
        index.startKeepingFullCodes();
        int stepCount = 0;
        for (; !index.isLoaded(); stepCount++) {
            random.ints(30, 0, seeds.length).forEach(editDocument);
            try (Database.Snapshot snapshot = database.createSnapshot()) {
                index.discardUnloadedChanges();
                random.ints(30, 0, seeds.length).forEach(editDocument);
                index.loadDocuments(snapshot, 20);
            }
            assertThat(index.getQueuedCount()).isZero();
        }
        assertThat(stepCount).isEqualTo(10);
        assertThat(index.getStatistics().entryCount()).isEqualTo(seeds.length);
        for (int seed : seeds) {
            assertThat(findBestSeed(seed)).isEqualTo(seed);
        }
    }

    private void runMaintenance() {
        MaintenancePlan plan = index.planMaintenance();
        plan.computeMoves();
        index.applyMaintenance(plan);
    }

    private void putDocument(String documentId, int seed) {
        putDocument(index, documentId, seed);
    }

    /** Writes a document with one chunk, whose vector and hash are derived from {@code seed}. */
    private void putDocument(WorkspaceIndex target, String documentId, int seed) {
        ByteString key = Keys.createDocumentKey(WORKSPACE_KEY, documentId);
        ChunkHash hash = new ChunkHash(1, seed);
        byte[] row = DocumentRow.encodeRow(Change.newBuilder().addReaders("*").build(), 0, List.of(hash));
        byte[] value = VectorRows.createValue(hash, ByteString.copyFrom(codec.encodeVector(createVector(seed))));
        BitSet removedSlots = new BitSet();
        removedSlots.set(0, database.getValue(VectorTables.DOCUMENTS, key.toByteArray()) != null);
        WriteBatch batch = new WriteBatch();
        batch.put(VectorTables.DOCUMENTS, key.toByteArray(), row);
        batch.put(VectorTables.VECTORS, VectorRows.createKey(key, 0), value);
        database.write(batch);
        target.applyDocument(key.toByteArray(), row, removedSlots, new PendingAge(Math.abs(seed), 0));
        target.applyVector(VectorRows.createKey(key, 0), value, new PendingAge(Math.abs(seed), 0));
    }

    private long findBestSeed(int seed) {
        return findBestSeed(index, seed);
    }

    private long findBestSeed(WorkspaceIndex target, int seed) {
        TopCandidates candidates = new TopCandidates(1);
        searchIndex(target, seed, candidates, true);
        return getBestSeed(candidates);
    }

    private WorkspaceIndex.Matches searchIndex(
            WorkspaceIndex target, int seed, TopCandidates candidates, boolean current) {
        AccessFilter filter =
                new AccessFilter(DocumentFilter.newBuilder().addPrincipals("*").build());
        return target.findMatches(
                codec.prepareQuery(createVector(seed)), filter, candidates, current ? Long.MAX_VALUE : 0);
    }

    private static long getBestSeed(TopCandidates candidates) {
        SearchVectorsResponse.Builder response = SearchVectorsResponse.newBuilder();
        candidates.addToResponse(response);
        return ChunkHash.fromBytes(response.getCandidates(0).getChunkHash()).low();
    }

    private float[] createVector(int seed) {
        return FakeEmbedding.embedText("first" + seed + " second" + seed + " third" + seed, codec.getDimensions());
    }
}
