package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.KernelSelection;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.SystemClock;
import com.worthwise.runtime.ThreadEventLoop;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.storage.engine.LocalDisk;
import com.worthwise.testkit.workload.TextGenerator;
import com.worthwise.vector.extent.ExtentContext;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.extent.ExtentMigration;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import com.worthwise.vector.search.BuildQueue;
import com.worthwise.vector.search.IndexCache;
import com.worthwise.vector.search.ReplicaIndexes;
import com.worthwise.vector.search.SearchContext;
import com.worthwise.vector.search.VectorSearch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the recall and the CPU time of searches on disk, for workspaces of reference text. Arguments: an empty
 * directory, the bits per dimension, and chunk counts.
 */
public final class SearchBenchmark {
    private static final int DIMENSIONS = 768;
    private static final int CHUNKS_PER_PAGE = 8;
    private static final int QUERY_COUNT = 200;
    private static final int[] RESULT_COUNTS = {10, 50, 200};

    private final Disk disk;
    private final VectorCodec codec;
    private final ExtentDatabase database;
    private long sectionCacheBytes = 1 << 30;
    private final VectorMetrics metrics = new VectorMetrics(new SimpleMeterRegistry());
    private final EventLoop loop = new ThreadEventLoop("replica", failure -> {
        throw new IllegalStateException(failure);
    });

    private SearchBenchmark(Path directory, int bitCount) {
        codec = new VectorCodec(DIMENSIONS, bitCount);
        disk = new LocalDisk(directory, 256 << 20);
        database = new ExtentDatabase(
                new ExtentContext(
                        disk, loop, loop, codec, () -> sectionCacheBytes, 64 << 20, Integer.MAX_VALUE, metrics),
                new RowFormat(
                        StoredFormat.VECTOR_ROWS,
                        Map.of(
                                1,
                                new ExtentMigration(codec, 1),
                                2,
                                RowMigration.COMPATIBLE,
                                3,
                                RowMigration.COMPATIBLE)),
                "replica",
                List.of(VectorTables.DOCUMENTS, VectorTables.SAMPLES));
    }

    public static void main(String[] arguments) {
        SearchBenchmark benchmark = new SearchBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        System.out.println(
                "simdKernels=" + KernelSelection.selectKernels(benchmark.codec, System::nanoTime, Thread::onSpinWait));
        Arrays.stream(arguments).skip(2).mapToInt(Integer::parseInt).forEach(benchmark::measureWorkspace);
        benchmark.loop.close();
        benchmark.database.close();
    }

    private void measureWorkspace(int chunkCount) {
        ByteString workspaceKey = Keys.createWorkspaceKey("workspace-" + chunkCount);
        SplittableRandom random = new SplittableRandom(chunkCount);
        List<float[]> queries = Stream.generate(() -> createQuery(random, chunkCount))
                .limit(QUERY_COUNT)
                .toList();
        float[][] scores = new float[QUERY_COUNT][chunkCount];
        long previousBytes = database.getSizeBytes();
        IntStream.range(0, chunkCount / CHUNKS_PER_PAGE)
                .parallel()
                .forEach(page -> writePage(workspaceKey, page, queries, scores));
        database.flush();
        database.compactRange(VectorTables.VECTORS, new byte[0], new byte[0]);
        System.out.printf(
                "chunks=%d bytesPerChunk=%d%n", chunkCount, (database.getSizeBytes() - previousBytes) / chunkCount);
        float[][] sortedScores = Arrays.stream(scores)
                .parallel()
                .map(SearchBenchmark::sortScores)
                .toArray(float[][]::new);
        for (String method : List.of("uncached", "one plane", "two planes", "index", "memory")) {
            sectionCacheBytes = (long) chunkCount
                    * switch (method) {
                        case "uncached" -> 0;
                        case "one plane" -> 110;
                        case "two planes", "index" -> 220;
                        default -> 1000;
                    };
            if (!method.equals("index") && chunkCount > 200_000) {
                continue;
            }
            SearchContext context = new SearchContext(
                    codec,
                    new IndexCache(
                            new IndexCache.Size(Long.MAX_VALUE, Long.MAX_VALUE),
                            Long.MAX_VALUE,
                            Long.MAX_VALUE,
                            Long.MAX_VALUE,
                            metrics),
                    method.equals("index") ? 1 : Integer.MAX_VALUE,
                    Settings.DEFAULTS.get(VectorSettings.CLUSTERING_THRESHOLD),
                    Integer.MAX_VALUE,
                    Duration.ofDays(1),
                    new BuildQueue(loop, 1),
                    new BuildQueue(loop, 1),
                    loop,
                    loop,
                    new AtomicBoolean(true),
                    disk,
                    null,
                    new SystemClock(),
                    (_, defect) -> {
                        throw defect;
                    },
                    metrics);
            ReplicaIndexes indexes =
                    new ReplicaIndexes(context, new FakeReplicaHandle(1, loop, loop, database), _ -> null);
            Searcher searcher = (query, resultCount) -> {
                SearchVectorsResponse.Builder response = SearchVectorsResponse.newBuilder();
                SearchVectorsRequest request = TestRequests.createSearch(workspaceKey, query, resultCount)
                        .build();
                new VectorSearch(context, database, indexes, request, Long.MAX_VALUE).findCandidates(response);
                return response.getCandidatesList();
            };
            long startNanos = System.nanoTime();
            searcher.findCandidates(queries.getFirst(), 10);
            waitUntilIdle();
            System.out.printf(
                    "  %s: load and first search %.1f us per chunk%n",
                    method, (System.nanoTime() - startNanos) / 1e3 / chunkCount);
            for (int resultCount : RESULT_COUNTS) {
                measureSearches(searcher, resultCount, queries, scores, sortedScores);
            }
            indexes.close();
        }
    }

    private void measureSearches(
            Searcher searcher, int resultCount, List<float[]> queries, float[][] scores, float[][] sortedScores) {
        long warmUpEndNanos = System.nanoTime() + 1_000_000_000;
        while (System.nanoTime() < warmUpEndNanos) {
            queries.forEach(query -> searcher.findCandidates(query, resultCount));
        }
        double previousScored = countFullCodes();
        double previousReads = metrics.extentReads.count();
        double previousReadBytes = metrics.extentReadBytes.count();
        double previousScanned = metrics.scannedSignCodes.count();
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<List<Candidate>> results = queries.stream()
                .map(query -> searcher.findCandidates(query, resultCount))
                .toList();
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        int foundCount = 0;
        int expectedCount = Math.min(resultCount, scores[0].length);
        double maxError = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            for (Candidate candidate : results.get(query)) {
                float score = scores[query][
                        (int) ChunkHash.fromBytes(candidate.getChunkHash()).low()];
                foundCount += score >= sortedScores[query][scores[query].length - expectedCount] ? 1 : 0;
                maxError = Math.max(maxError, Math.abs(score - candidate.getScore()));
            }
        }
        System.out.printf(
                "    top_k=%d recall=%.3f cpuMicros=%d fullCodes=%.0f signCodes=%.0f reads=%.1f readKB=%.0f maxScoreError=%.4f%n",
                resultCount,
                (double) foundCount / (QUERY_COUNT * expectedCount),
                cpuNanos / 1000 / QUERY_COUNT,
                (countFullCodes() - previousScored) / QUERY_COUNT,
                (metrics.scannedSignCodes.count() - previousScanned) / QUERY_COUNT,
                (metrics.extentReads.count() - previousReads) / QUERY_COUNT,
                (metrics.extentReadBytes.count() - previousReadBytes) / QUERY_COUNT / 1000,
                maxError);
    }

    private double countFullCodes() {
        return metrics.readVectors.count() + metrics.cachedVectors.count();
    }

    /** Waits until the loop, which also loads and clusters, has had nothing to do for a few checks. */
    private void waitUntilIdle() {
        for (int idleCount = 0; idleCount < 20; ) {
            long startNanos = System.nanoTime();
            CompletableFuture.runAsync(() -> {}, loop).join();
            idleCount = System.nanoTime() - startNanos < 100_000 ? idleCount + 1 : 0;
            LockSupport.parkNanos(200_000);
        }
    }

    private void writePage(ByteString workspaceKey, int page, List<float[]> queries, float[][] scores) {
        ByteString key = Keys.createDocumentKey(workspaceKey, "page-" + page);
        WriteBatch batch = new WriteBatch();
        List<ChunkHash> hashes = new ArrayList<>();
        for (int slot = 0; slot < CHUNKS_PER_PAGE; slot++) {
            int chunkIndex = page * CHUNKS_PER_PAGE + slot;
            float[] vector = FakeEmbedding.embedText(createText(chunkIndex), DIMENSIONS);
            for (int query = 0; query < QUERY_COUNT; query++) {
                scores[query][chunkIndex] = TestRequests.computeInnerProduct(queries.get(query), vector);
            }
            hashes.add(new ChunkHash(FakeEmbedding.mixBits(chunkIndex + 1), chunkIndex));
            ByteString code = ByteString.copyFrom(codec.encodeVector(vector));
            batch.put(
                    VectorTables.VECTORS,
                    VectorRows.createKey(key, hashes.getLast()),
                    VectorRows.createValue(hashes.getLast(), code));
        }
        Change document =
                Change.newBuilder().setVersion(page + 1L).addReaders("*").build();
        batch.put(VectorTables.DOCUMENTS, key.toByteArray(), DocumentRow.encodeRow(document, 0, hashes));
        database.write(batch);
    }

    private static String createText(int chunkIndex) {
        long pageSeed = FakeEmbedding.mixBits(chunkIndex / CHUNKS_PER_PAGE);
        return new String(
                TextGenerator.createParagraph(pageSeed, chunkIndex % CHUNKS_PER_PAGE, 800), StandardCharsets.UTF_8);
    }

    /** Returns the vector of 4 to 30 consecutive words of a random chunk. */
    private static float[] createQuery(SplittableRandom random, int chunkCount) {
        List<String> words = List.of(createText(random.nextInt(chunkCount)).split(" "));
        int wordCount = random.nextInt(4, 31);
        int start = random.nextInt(words.size() - wordCount);
        return FakeEmbedding.embedText(String.join(" ", words.subList(start, start + wordCount)), DIMENSIONS);
    }

    private static float[] sortScores(float[] scores) {
        float[] sorted = scores.clone();
        Arrays.sort(sorted);
        return sorted;
    }

    private interface Searcher {
        List<Candidate> findCandidates(float[] query, int resultCount);
    }
}
