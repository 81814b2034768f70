package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.CodebookTrainer;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.KernelSelection;
import com.worthwise.index.NativeMemory;
import com.worthwise.index.QueryVector;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.Shortlist;
import com.worthwise.index.VectorCodec;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.FilterShape;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.PageFilter;
import com.worthwise.vector.VectorSettings;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Measures the index of one shard of reference text in each filter shape, with the full codes in memory. Recall is against
 * float32 brute force. Arguments: the chunk count, and optionally filter shapes.
 */
public final class LargeWorkspaceBenchmark {
    private static final int DIMENSIONS = 768;
    private static final int QUERY_COUNT = 200;
    private static final int MAX_TOP_K = 50;
    private static final int PLAIN_CODE_COUNT = Integer.getInteger(
            VectorSettings.REFINEMENT_THRESHOLD.key(), Settings.DEFAULTS.get(VectorSettings.REFINEMENT_THRESHOLD));
    private static final int BATCH_PAGE_COUNT = 4096;
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("large");

    private final VectorCodec codec = new VectorCodec(DIMENSIONS);
    private final List<Corpus> corpora;
    private final int pageCount;
    private final float[][] queries = new float[QUERY_COUNT][];

    /** By shape and query. */
    private final PageFilter[][] filters;

    private final TopChunks[][] expectedResults;

    /** A chunk's tag is its number. */
    private final int[] firstChunkNumbers;

    private final int[] chunkCounts;
    private final AtomicInteger totalChunkCount = new AtomicInteger();
    private final MemorySegment codes;

    private record ScoredChunk(float score, int number) {}

    private static final class SearchCosts {
        long cpuNanos;
        long signCodeCount;
        long fullCodeCount;
        long batchCount;
    }

    private static final class TopChunks {
        private final PriorityQueue<ScoredChunk> chunks =
                new PriorityQueue<>(Comparator.comparingDouble(ScoredChunk::score));
        private final int capacity;
        private volatile float minScore = Float.NEGATIVE_INFINITY;

        TopChunks(int capacity) {
            this.capacity = capacity;
        }

        synchronized void offerChunk(float score, int number) {
            chunks.add(new ScoredChunk(score, number));
            if (chunks.size() > capacity) {
                chunks.remove();
            }
            if (chunks.size() == capacity) {
                minScore = chunks.element().score;
            }
        }

        List<Integer> listBest(int count) {
            return chunks.stream()
                    .sorted(Comparator.comparingDouble(chunk -> -chunk.score))
                    .limit(count)
                    .map(ScoredChunk::number)
                    .toList();
        }
    }

    private LargeWorkspaceBenchmark(long chunkCount, List<FilterShape> shapes) {
        corpora = shapes.stream()
                .map(shape -> new Corpus(CorpusShape.createSingleWorkspace(chunkCount, shape)))
                .toList();
        pageCount = corpora.getFirst().getTotalPageCount();
        firstChunkNumbers = new int[pageCount];
        chunkCounts = new int[pageCount];
        codes = Objects.requireNonNull(
                NativeMemory.allocateBytes((chunkCount * 5 / 4 + 10_000) * codec.getRefinedCodeBytes()));
        filters = new PageFilter[shapes.size()][QUERY_COUNT];
        expectedResults = new TopChunks[shapes.size()][QUERY_COUNT];
        SplittableRandom random = new SplittableRandom(1);
        for (int query = 0; query < QUERY_COUNT; query++) {
            int page = random.nextInt(pageCount);
            queries[query] = FakeEmbedding.embedText(
                    corpora.getFirst().createPage(page).createQuery(random.nextInt(4, 31), random), DIMENSIONS);
            for (int shape = 0; shape < shapes.size(); shape++) {
                filters[shape][query] = corpora.get(shape).createPage(page).createFilter(new SplittableRandom(query));
                expectedResults[shape][query] = new TopChunks(MAX_TOP_K);
            }
        }
    }

    public static void main(String[] arguments) {
        List<FilterShape> shapes = arguments.length == 1
                ? List.of(FilterShape.values())
                : Arrays.stream(arguments).skip(1).map(FilterShape::parseName).toList();
        LargeWorkspaceBenchmark benchmark = new LargeWorkspaceBenchmark(Long.parseLong(arguments[0]), shapes);
        System.out.println(
                "simd_kernels=" + KernelSelection.selectKernels(benchmark.codec, System::nanoTime, Thread::onSpinWait));
        IntStream.range(0, benchmark.pageCount).parallel().forEach(benchmark::embedPage);
        IndexedDocuments index = benchmark.buildIndex();
        for (int planeCount : new int[] {CodeIndex.MAX_RESIDUAL_PLANE_COUNT, 0}) {
            index.codes.setResidualPlaneCount(planeCount);
            for (int shape = 0; shape < shapes.size(); shape++) {
                benchmark.measureShape(
                        index,
                        shape,
                        "%-16s planes=%d".formatted(shapes.get(shape).getName(), planeCount));
            }
        }
    }

    private void measureShape(IndexedDocuments index, int shape, String label) {
        for (int page = 0; page < pageCount; page++) {
            putDocument(index, shape, page);
        }
        for (int topK : new int[] {10, MAX_TOP_K}) {
            String result = "";
            // The first pass warms up the compiler.
            for (int pass = 0; pass < 2; pass++) {
                result = measureSearches(index, shape, topK);
            }
            System.out.printf("%s top_k=%d %s%n", label, topK, result);
        }
    }

    /** Half of the pages have been patched, which revokes access in one shape. */
    private Page createPage(int shape, int page) {
        Page initial = corpora.get(shape).createPage(page);
        return page % 2 == 0 ? initial : initial.changeHeader();
    }

    private void embedPage(int page) {
        List<Page> pages = IntStream.range(0, corpora.size())
                .mapToObj(shape -> createPage(shape, page))
                .toList();
        List<List<String>> readers =
                pages.stream().map(LargeWorkspaceBenchmark::listReaders).toList();
        byte[] text = pages.getFirst().createText();
        ChunkList chunks = Chunker.splitText(text);
        chunkCounts[page] = chunks.getChunkCount();
        firstChunkNumbers[page] = totalChunkCount.getAndAdd(chunkCounts[page]);
        for (int chunk = 0; chunk < chunkCounts[page]; chunk++) {
            int number = firstChunkNumbers[page] + chunk;
            float[] vector = FakeEmbedding.embedText(
                    new String(text, chunks.getStartByte(chunk), chunks.getLengthBytes(chunk), StandardCharsets.UTF_8),
                    DIMENSIONS);
            sliceCode(number)
                    .copyFrom(MemorySegment.ofArray(
                            number < PLAIN_CODE_COUNT
                                    ? codec.encodeVector(vector)
                                    : codec.encodeRefinedVector(vector)));
            for (int query = 0; query < QUERY_COUNT; query++) {
                float score = computeInnerProduct(queries[query], vector);
                for (int shape = 0; shape < corpora.size(); shape++) {
                    if (score > expectedResults[shape][query].minScore
                            && filters[shape][query].admitsAccess(
                                    readers.get(shape), pages.get(shape).getAttributeValue())) {
                        expectedResults[shape][query].offerChunk(score, number);
                    }
                }
            }
        }
    }

    private IndexedDocuments buildIndex() {
        Duration startCpu = getProcessCpu();
        CodebookTrainer trainer = new CodebookTrainer(codec, totalChunkCount.get());
        IntStream.range(0, pageCount)
                .flatMap(this::streamChunkNumbers)
                .forEach(number -> trainer.offerCode(readCode(number), 0));
        for (List<Runnable> tasks = trainer.createNextTasks(); !tasks.isEmpty(); tasks = trainer.createNextTasks()) {
            tasks.parallelStream().forEach(Runnable::run);
        }
        Codebook codebook = trainer.createCodebook();
        IndexedDocuments index = new IndexedDocuments(new CodeIndex(codebook, 0));
        index.codes.setResidualPlaneCount(CodeIndex.MAX_RESIDUAL_PLANE_COUNT);
        for (int start = 0; start < pageCount; start += BATCH_PAGE_COUNT) {
            List<List<EncodedEntry>> entries = IntStream.range(start, Math.min(pageCount, start + BATCH_PAGE_COUNT))
                    .parallel()
                    .mapToObj(page -> streamChunkNumbers(page)
                            .mapToObj(number -> codebook.encodeEntry(readCode(number), 0))
                            .toList())
                    .toList();
            for (int page = start; page < start + entries.size(); page++) {
                ByteString key = putDocument(index, 0, page);
                int number = firstChunkNumbers[page];
                for (EncodedEntry entry : entries.get(page - start)) {
                    index.addVector(VectorRows.createKey(key, createHash(number++)), entry);
                }
            }
        }
        int count = totalChunkCount.get();
        System.out.printf(
                "chunks=%d; for each: build_cpu_us=%.1f native_bytes=%d heap_bytes=%d%n",
                count,
                getProcessCpu().minus(startCpu).toNanos() / 1e3 / count,
                index.codes.getNativeBytes() / count,
                index.estimateHeapBytes() / count);
        return index;
    }

    private ByteString putDocument(IndexedDocuments index, int shape, int pageIndex) {
        Page page = createPage(shape, pageIndex);
        Change.Builder document = Change.newBuilder().addAllReaders(listReaders(page));
        if (page.getAttributeValue() != null) {
            document.getHeaderBuilder()
                    .addAttributesBuilder()
                    .setName(PageFilter.ATTRIBUTE_NAME)
                    .setValue(createNumber(page.getAttributeValue()));
        }
        ByteString key = Keys.createDocumentKey(WORKSPACE_KEY, "page-" + pageIndex);
        index.putDocument(
                key.toByteArray(),
                DocumentRow.encodeRow(
                        document.build(),
                        0,
                        streamChunkNumbers(pageIndex)
                                .mapToObj(LargeWorkspaceBenchmark::createHash)
                                .toList()),
                List.of());
        return key;
    }

    /** Each search alternates with one without a filter, because the speed of a shared host varies within seconds. */
    private String measureSearches(IndexedDocuments index, int shape, int topK) {
        SearchCosts costs = new SearchCosts();
        SearchCosts unfilteredCosts = new SearchCosts();
        long foundCount = 0;
        long expectedCount = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            searchIndex(
                    index,
                    (query + QUERY_COUNT / 2) % QUERY_COUNT,
                    () -> new IndexFilter(
                            DocumentFilter.getDefaultInstance(), new TermQuery.And(List.of()), () -> false),
                    topK,
                    unfilteredCosts);
            DocumentFilter filter = convertFilter(filters[shape][query]);
            List<Integer> results = searchIndex(index, query, () -> new IndexFilter(filter, () -> false), topK, costs);
            List<Integer> expected = expectedResults[shape][query].listBest(topK);
            expectedCount += expected.size();
            foundCount += results.stream().filter(expected::contains).count();
        }
        return "recall=%.3f sign_codes=%d full_codes=%d batches=%.1f cpu_ms=%.2f cpu_ratio=%.2f"
                .formatted(
                        (double) foundCount / expectedCount,
                        costs.signCodeCount / QUERY_COUNT,
                        costs.fullCodeCount / QUERY_COUNT,
                        (double) costs.batchCount / QUERY_COUNT,
                        costs.cpuNanos / 1e6 / QUERY_COUNT,
                        (double) costs.cpuNanos / unfilteredCosts.cpuNanos);
    }

    private List<Integer> searchIndex(
            IndexedDocuments index, int query, Supplier<IndexFilter> filter, int topK, SearchCosts costs) {
        // As many as the gateway requests.
        int candidateCount = topK + 4 + topK / 8;
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        QueryVector vector = codec.prepareQuery(queries[query]);
        Shortlist shortlist = index.findCandidates(
                vector, filter.get(), Set.of(), candidateCount, ScanOptions.DEFAULT, new ChunkHandles());
        TopChunks results = new TopChunks(candidateCount);
        for (int rank = 0, end; (end = shortlist.findBatchEnd(rank, results.minScore)) > rank; costs.batchCount++) {
            for (; rank < end; rank++, costs.fullCodeCount++) {
                int number = shortlist.chunkTags()[rank];
                results.offerChunk(vector.scoreCode(readCode(number), 0, codec.getRefinedCodeBytes()), number);
            }
        }
        costs.cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        costs.signCodeCount += shortlist.scannedCount();
        return results.listBest(topK);
    }

    private IntStream streamChunkNumbers(int page) {
        return IntStream.range(firstChunkNumbers[page], firstChunkNumbers[page] + chunkCounts[page]);
    }

    private MemorySegment sliceCode(int number) {
        return codes.asSlice((long) number * codec.getRefinedCodeBytes(), codec.getRefinedCodeBytes());
    }

    private byte[] readCode(int number) {
        return sliceCode(number).toArray(ValueLayout.JAVA_BYTE);
    }

    private static List<String> listReaders(Page page) {
        return Objects.requireNonNullElse(page.listReaders(), PageFilter.EVERYONE);
    }

    private static ChunkHash createHash(int number) {
        return new ChunkHash((long) number << Integer.SIZE, 1);
    }

    private static DocumentFilter convertFilter(PageFilter filter) {
        DocumentFilter.Builder converted = DocumentFilter.newBuilder().addAllPrincipals(filter.principals());
        PageFilter.Range range = filter.attributeRange();
        if (range != null) {
            converted
                    .addConditionsBuilder()
                    .setName(PageFilter.ATTRIBUTE_NAME)
                    .setGte(createNumber(range.min()))
                    .setLte(createNumber(range.max()));
        }
        return converted.build();
    }

    private static AttributeValue createNumber(long value) {
        return AttributeValue.newBuilder().setNumberValue(Long.toString(value)).build();
    }

    private static Duration getProcessCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static float computeInnerProduct(float[] left, float[] right) {
        FloatVector sum = FloatVector.zero(FloatVector.SPECIES_PREFERRED);
        for (int index = 0; index < left.length; index += FloatVector.SPECIES_PREFERRED.length()) {
            sum = FloatVector.fromArray(FloatVector.SPECIES_PREFERRED, left, index)
                    .mul(FloatVector.fromArray(FloatVector.SPECIES_PREFERRED, right, index))
                    .add(sum);
        }
        return sum.reduceLanes(VectorOperators.ADD);
    }
}
