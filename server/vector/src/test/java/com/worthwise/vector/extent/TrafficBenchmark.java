package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.KernelSelection;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.engine.LocalDisk;
import com.worthwise.testkit.workload.TextGenerator;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the reads and writes of one node's extents under traffic like the reference workload, on one thread.
 * Arguments: an empty directory, the chunk count, the cache bytes for a chunk, and the number of rounds. A round is one
 * edit for every ten chunks.
 */
public final class TrafficBenchmark {
    private static final int DIMENSIONS = 768;
    private static final int CHUNKS_PER_PAGE = 8;
    private static final int REPLICA_COUNT = 4;
    private static final double SEARCHES_PER_EDIT = 0.24;
    private static final double BUFFER_BYTES_PER_CHUNK = 4.5;

    private final VectorCodec codec = new VectorCodec(DIMENSIONS);
    private final VectorMetrics metrics = new VectorMetrics(new SimpleMeterRegistry());
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final NavigableMap<Double, List<Page>> workspacesByCumulativeWeight = new TreeMap<>();
    private final List<ExtentDatabase> databases;
    private long searchNanos;
    private int paragraphCount;

    private record Page(ByteString key, long seed, List<ChunkHash> hashes) {}

    private TrafficBenchmark(Path directory, long chunkCount, long cacheBytesPerChunk) {
        Disk disk = new LocalDisk(directory, 128 << 20);
        ExtentContext context = new ExtentContext(
                disk,
                tasks::add,
                tasks::add,
                codec,
                () -> chunkCount * cacheBytesPerChunk,
                (long) (BUFFER_BYTES_PER_CHUNK * (double) chunkCount),
                Integer.MAX_VALUE,
                metrics);
        databases = IntStream.range(0, REPLICA_COUNT)
                .mapToObj(index -> new ModeledDatabase(context, "replica" + index).database)
                .toList();
    }

    public static void main(String[] arguments) {
        int chunkCount = Integer.parseInt(arguments[1]);
        TrafficBenchmark benchmark =
                new TrafficBenchmark(Path.of(arguments[0]), chunkCount, Long.parseLong(arguments[2]));
        KernelSelection.selectKernels(benchmark.codec, System::nanoTime, Thread::onSpinWait);
        benchmark.importWorkspaces(chunkCount);
        for (int round = Integer.parseInt(arguments[3]); round > 0; round--) {
            benchmark.runRound(chunkCount / 10, chunkCount);
        }
        System.out.printf("recall=%.3f%n", benchmark.measureRecall());
        benchmark.databases.forEach(ExtentDatabase::close);
    }

    private void importWorkspaces(int chunkCount) {
        double totalWeight = 0;
        while (paragraphCount < chunkCount) {
            ByteString workspaceKey = Keys.createWorkspaceKey("workspace" + paragraphCount);
            // Lognormal with mean 83 and sigma 2, below the size that gets an index.
            double size = Math.min(48_000, 83 * Math.exp(2 * random.nextGaussian() - 2));
            List<Page> pages = new ArrayList<>();
            while (pages.size() * CHUNKS_PER_PAGE < size) {
                pages.add(new Page(
                        Keys.createDocumentKey(workspaceKey, "page" + pages.size()),
                        random.nextLong(),
                        new ArrayList<>()));
                replaceChunks(pages.getLast(), CHUNKS_PER_PAGE);
            }
            totalWeight += size / Math.sqrt(random.nextDouble(0.001, 1));
            workspacesByCumulativeWeight.put(totalWeight, pages);
        }
    }

    private void runRound(int editCount, int chunkCount) {
        searchNanos = 0;
        double startReads = metrics.extentReads.count();
        double startReadBytes = metrics.extentReadBytes.count();
        double startWrittenBytes = metrics.segmentWrittenBytes.count();
        for (int edit = 0; edit < editCount; edit++) {
            double kind = random.nextDouble();
            replaceChunks(pickPage(), kind < 0.07 ? CHUNKS_PER_PAGE : kind < 0.7 ? 1 : 0);
            if (random.nextDouble() < SEARCHES_PER_EDIT) {
                Page page = pickPage();
                searchWorkspace(page, createQuery(page), random.nextDouble() < 0.7 ? 15 : 60, false);
            }
        }
        System.out.printf(
                "perEdit: reads=%.2f readKB=%.1f writtenKB=%.1f segmentBytesPerChunk=%d searchMicros=%d%n",
                (metrics.extentReads.count() - startReads) / editCount,
                (metrics.extentReadBytes.count() - startReadBytes) / editCount / 1000,
                (metrics.segmentWrittenBytes.count() - startWrittenBytes) / editCount / 1000,
                databases.stream()
                                .mapToLong(database ->
                                        database.estimateRangeBytes(VectorTables.VECTORS, new byte[0], new byte[0]))
                                .sum()
                        / chunkCount,
                searchNanos / editCount / 1000);
    }

    /** Pages within a workspace are Zipf 0.8. */
    private Page pickPage() {
        List<Page> pages = workspacesByCumulativeWeight
                .ceilingEntry(random.nextDouble(workspacesByCumulativeWeight.lastKey()))
                .getValue();
        return pages.get((int) (pages.size() * Math.pow(random.nextDouble(), 5)));
    }

    private void replaceChunks(Page page, int chunkCount) {
        WriteBatch batch = new WriteBatch();
        while (page.hashes.size() > CHUNKS_PER_PAGE - chunkCount) {
            batch.delete(
                    VectorTables.VECTORS,
                    VectorRows.createKey(page.key, page.hashes.remove(random.nextInt(page.hashes.size()))));
        }
        List<ChunkHash> addedHashes = Stream.generate(() -> new ChunkHash(random.nextLong(), paragraphCount++))
                .limit(chunkCount)
                .toList();
        page.hashes.addAll(addedHashes);
        batch.put(
                VectorTables.DOCUMENTS,
                page.key.toByteArray(),
                DocumentRow.encodeRow(Change.getDefaultInstance(), 0, page.hashes));
        for (ChunkHash hash : addedHashes) {
            byte[] code = codec.encodeVector(FakeEmbedding.embedText(createText(page, hash), DIMENSIONS));
            batch.put(
                    VectorTables.VECTORS,
                    VectorRows.createKey(page.key, hash),
                    VectorRows.createValue(hash, ByteString.copyFrom(code)));
        }
        getDatabase(page).write(batch);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** Returns the share of the best 10 hits of exact searches that approximate ones find. */
    private double measureRecall() {
        return IntStream.range(0, 200)
                .mapToDouble(_ -> {
                    Page page = pickPage();
                    float[] query = createQuery(page);
                    List<ModeledDatabase.Hit> hits = searchWorkspace(page, query, 15, false);
                    List<ModeledDatabase.Hit> expected = searchWorkspace(page, query, 10, true);
                    return (double) expected.stream().filter(hits::contains).count() / expected.size();
                })
                .average()
                .orElseThrow();
    }

    private float[] createQuery(Page page) {
        return FakeEmbedding.embedText(
                createText(page, page.hashes.getFirst()).substring(0, random.nextInt(25, 190)), DIMENSIONS);
    }

    private List<ModeledDatabase.Hit> searchWorkspace(Page page, float[] query, int candidateCount, boolean exact) {
        HitCollector hits = new HitCollector(ByteString.EMPTY, candidateCount, null);
        searchNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        try (WorkspaceView view = getDatabase(page).openWorkspace(Keys.getWorkspaceKey(page.key))) {
            view.findCandidates(codec.prepareQuery(query), exact, hits);
        }
        searchNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        return hits.listHits();
    }

    private ExtentDatabase getDatabase(Page page) {
        return databases.get(Math.floorMod(page.key.byteAt(0), REPLICA_COUNT));
    }

    private static String createText(Page page, ChunkHash hash) {
        return new String(TextGenerator.createParagraph(page.seed, (int) hash.low(), 800), StandardCharsets.UTF_8);
    }
}
