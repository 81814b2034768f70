package com.worthwise.testkit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.MergeInput;
import com.worthwise.keyword.ScoredChunk;
import com.worthwise.keyword.SearchStorage;
import com.worthwise.keyword.TermRun;
import com.worthwise.keyword.TermRunMerger;
import com.worthwise.keyword.TermRunWriter;
import com.worthwise.keyword.TermSearch;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.QueryTerms;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the term runs of one workspace in memory: the CPU time to build them, their size, and the CPU time, reads and recall of
 * searches. The arguments are a {@link TextStyle} or a directory of text files, the chunk count, and the most chunks of a run.
 */
@SuppressWarnings("SystemOut") // The figures are the program's output.
final class TermRunBenchmark {
    private static final int PART_CHUNK_COUNT = 65_536;
    private static final int QUERY_COUNT = 300;
    private static final long WARMUP_NANOS = 3_000_000_000L;
    /** What a hybrid search with the default {@code top_k} requests from each of four shards. */
    private static final int CANDIDATE_COUNT = 22;

    private final List<StoredRun> runs = new ArrayList<>();
    private final List<String> queryTexts = new ArrayList<>();
    private final LongAdder analysisNanos = new LongAdder();
    private final LongAdder writeNanos = new LongAdder();
    private long mergeNanos;

    private record StoredRun(ByteBuffer bytes, TermRun run, int rootBytes) {}

    /** The filter passes the share {@code selectivity} of the groups of eight chunks, and costs almost nothing. */
    private final class CountingStorage implements SearchStorage {
        private final double selectivity;
        private final List<BitSet> selectedChunks = new ArrayList<>();
        long batchCount;
        long pageCount;
        long readBytes;
        long checkCount;
        long fullCheckCount;

        CountingStorage(double selectivity) {
            this.selectivity = selectivity;
            for (StoredRun stored : runs) {
                long firstChunk = (long) selectedChunks.size() << Integer.SIZE;
                selectedChunks.add(IntStream.range(0, stored.run.getChunkCount())
                        .filter(ordinal -> isSelected(firstChunk + ordinal))
                        .collect(BitSet::new, BitSet::set, BitSet::or));
            }
        }

        @Override
        public List<ByteBuffer> readPages(List<PageRange> ranges) {
            batchCount++;
            List<ByteBuffer> pages = new ArrayList<>();
            for (PageRange range : ranges) {
                pageCount++;
                readBytes += range.sizeBytes();
                pages.add(runs.get(range.sourceIndex()).bytes.slice((int) range.offset(), range.sizeBytes()));
            }
            return pages;
        }

        @Override
        public BitSet selectChunks(long[] chunks) {
            checkCount += chunks.length;
            BitSet selected = new BitSet(chunks.length);
            for (int index = 0; index < chunks.length; index++) {
                selected.set(index, isSelected(chunks[index]));
            }
            return selected;
        }

        @Override
        public BitSet selectAllChunks(int sourceIndex) {
            fullCheckCount += sourceIndex == 0 ? 1 : 0;
            return selectedChunks.get(sourceIndex);
        }

        @Override
        public long countIndexedChunks() {
            return runs.stream().mapToLong(stored -> stored.run.getChunkCount()).sum();
        }

        private boolean isSelected(long chunk) {
            return (HashCommon.murmurHash3(1 + chunk / 8) >>> 11) * 0x1p-53 < selectivity;
        }
    }

    public static void main(String[] arguments) throws IOException {
        for (TextStyle style : TextStyle.values()) {
            new TermRunBenchmark().buildRuns(style.name(), PART_CHUNK_COUNT, PART_CHUNK_COUNT);
        }
        System.out.println("The warm-up has ended.");
        TermRunBenchmark benchmark = new TermRunBenchmark();
        benchmark.buildRuns(arguments[0], Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        benchmark.measureAllSearches();
    }

    private void buildRuns(String source, int chunkCount, int maxRunChunkCount) throws IOException {
        List<KeywordDocument.Chunk> fileChunks = Files.isDirectory(Path.of(source)) ? readFiles(Path.of(source)) : null;
        int partSize = Math.min(PART_CHUNK_COUNT, maxRunChunkCount);
        int partsPerRun = maxRunChunkCount / partSize;
        int partCount =
                Math.ceilDiv(fileChunks == null ? chunkCount : Math.min(chunkCount, fileChunks.size()), partSize);
        String[][] textsByPart = new String[partCount][];
        for (int firstPart = 0; firstPart < partCount; firstPart += partsPerRun) {
            mergeParts(IntStream.range(firstPart, Math.min(partCount, firstPart + partsPerRun))
                    .parallel()
                    .mapToObj(part -> {
                        List<KeywordDocument.Chunk> chunks = fileChunks == null
                                ? generateChunks(TextStyle.valueOf(source), part, partSize)
                                : fileChunks.subList(
                                        part * partSize, Math.min(fileChunks.size(), (part + 1) * partSize));
                        textsByPart[part] = new SplittableRandom(part)
                                .ints(Math.ceilDiv(QUERY_COUNT, partCount), 0, chunks.size())
                                .mapToObj(index -> new String(
                                        chunks.get(index).textReader().get(), UTF_8))
                                .toArray(String[]::new);
                        return writePart(chunks);
                    })
                    .toList());
        }
        Arrays.stream(textsByPart).forEach(texts -> queryTexts.addAll(List.of(texts)));
        double count =
                runs.stream().mapToLong(stored -> stored.run.getChunkCount()).sum();
        System.out.printf(
                "chunks=%.0f runs=%d; for a chunk: analysis_us=%.1f write_us=%.1f merge_us=%.1f bytes=%.0f root_bytes=%.2f%n",
                count,
                runs.size(),
                analysisNanos.sum() / count / 1000,
                writeNanos.sum() / count / 1000,
                mergeNanos / count / 1000,
                runs.stream().mapToLong(stored -> stored.bytes.limit()).sum() / count,
                runs.stream().mapToLong(StoredRun::rootBytes).sum() / count);
    }

    private TermRun writePart(List<KeywordDocument.Chunk> chunks) {
        long startNanos = getCpuNanos();
        List<ByteBuffer> terms = chunks.stream()
                .map(chunk -> ByteBuffer.wrap(chunk.analyzeTerms()))
                .toList();
        long analyzedNanos = getCpuNanos();
        TermRun run = TermRunWriter.createWholeRun(terms);
        analysisNanos.add(analyzedNanos - startNanos);
        writeNanos.add(getCpuNanos() - analyzedNanos);
        return run;
    }

    private void mergeParts(List<TermRun> parts) {
        List<MergeInput> inputs = new ArrayList<>();
        int chunkCount = 0;
        for (TermRun part : parts) {
            int[] newOrdinals = IntStream.range(chunkCount, chunkCount + part.getChunkCount())
                    .toArray();
            inputs.add(new MergeInput(part, newOrdinals, part::readRange));
            chunkCount += newOrdinals.length;
        }
        FastByteArrayOutputStream output = new FastByteArrayOutputStream(250 * chunkCount);
        long startNanos = getCpuNanos();
        int rootBytes = TermRunMerger.mergeRuns(inputs, output::write).rootBytes();
        mergeNanos += getCpuNanos() - startNanos;
        ByteBuffer bytes = ByteBuffer.allocateDirect(output.length).put(0, output.array, 0, output.length);
        runs.add(new StoredRun(bytes, TermRun.openRun(bytes.slice(output.length - rootBytes, rootBytes)), rootBytes));
    }

    private void measureAllSearches() {
        for (long endNanos = getCpuNanos() + WARMUP_NANOS; getCpuNanos() < endNanos; ) {
            measureSearches(4, 30, 0.7);
        }
        for (double selectivity : new double[] {1, 0.7, 0.1, 0.01, 0.0001}) {
            System.out.println(measureSearches(4, 30, selectivity));
        }
        System.out.println(measureSearches(1, 3, 1));
    }

    private String measureSearches(int minWordCount, int maxWordCount, double selectivity) {
        SplittableRandom random = new SplittableRandom(1);
        List<SearchKeywordsRequest> requests = queryTexts.stream()
                .limit(QUERY_COUNT)
                .map(text -> TextGenerator.selectWords(
                        text.strip().replaceAll("\\s+", " "), random.nextInt(minWordCount, maxWordCount + 1), random))
                .map(query -> SearchKeywordsRequest.newBuilder()
                        .addAllTerms(QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query))
                                .getTerms())
                        .build())
                .toList();
        CountingStorage storage = new CountingStorage(selectivity);
        CountingStorage exactStorage = new CountingStorage(selectivity);
        double[] millis = new double[requests.size()];
        List<List<ScoredChunk>> results = new ArrayList<>();
        for (SearchKeywordsRequest request : requests) {
            long startNanos = getCpuNanos();
            results.add(search(request, storage));
            millis[results.size() - 1] = (getCpuNanos() - startNanos) / 1e6;
        }
        long startNanos = getCpuNanos();
        double recallSum = 0;
        for (int index = 0; index < requests.size(); index++) {
            List<ScoredChunk> expected =
                    search(requests.get(index).toBuilder().setExact(true).build(), exactStorage);
            recallSum += expected.isEmpty()
                    ? 1
                    : results.get(index).stream().filter(expected::contains).count() / (double) expected.size();
        }
        double count = requests.size();
        Arrays.sort(millis);
        return String.format(
                "words=%d-%d selectivity=%s: mean_ms=%.3f p50_ms=%.3f p99_ms=%.3f exact_ms=%.3f recall=%.4f"
                        + " batches=%.1f pages=%.0f kib=%.0f checks=%.0f full_checks=%.2f",
                minWordCount,
                maxWordCount,
                selectivity,
                Arrays.stream(millis).sum() / count,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                (getCpuNanos() - startNanos) / 1e6 / count,
                recallSum / count,
                storage.batchCount / count,
                storage.pageCount / count,
                storage.readBytes / count / 1024,
                storage.checkCount / count,
                storage.fullCheckCount / count);
    }

    private List<ScoredChunk> search(SearchKeywordsRequest request, SearchStorage storage) {
        List<ChunkSource> sources = runs.stream()
                .<ChunkSource>map(stored -> new ChunkSource.Run(stored.run, null))
                .toList();
        TermSearch search = new TermSearch(request, sources, storage);
        return search.findChunks(search.computeStatistics(), CANDIDATE_COUNT);
    }

    private static List<KeywordDocument.Chunk> generateChunks(TextStyle style, int part, int chunkCount) {
        CorpusShape shape = CorpusShape.createSingleWorkspace(chunkCount, FilterShape.REFERENCE)
                .withStyles(style, IdStyle.REFERENCE);
        List<KeywordDocument.Chunk> chunks = new ArrayList<>();
        for (int slot = part * chunkCount; chunks.size() < chunkCount; slot++) {
            Page page = Page.createInitial(shape, new PageId(0, slot, 0));
            addChunks(page.getTitle(), page.createText(), chunks);
        }
        return chunks.subList(0, chunkCount);
    }

    private static List<KeywordDocument.Chunk> readFiles(Path directory) throws IOException {
        List<KeywordDocument.Chunk> chunks = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.filter(Files::isRegularFile).sorted().forEach(path -> {
                try {
                    addChunks(path.getFileName().toString(), Files.readAllBytes(path), chunks);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        return chunks;
    }

    private static void addChunks(String title, byte[] text, List<KeywordDocument.Chunk> chunks) {
        ByteBuffer titleTerms = KeywordDocument.analyzeTitle(title.getBytes(UTF_8), Analysis.EXTENDED);
        ChunkList list = Chunker.splitText(text);
        for (int index = 0; index < list.getChunkCount(); index++) {
            int start = list.getStartByte(index);
            byte[] chunkText = Arrays.copyOfRange(text, start, start + list.getLengthBytes(index));
            chunks.add(new KeywordDocument.Chunk(KeywordDocument.TITLE_HASH, titleTerms, () -> chunkText));
        }
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
