package com.worthwise.store.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.extent.file.ExtentMetrics;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.SearchStorage;
import com.worthwise.keyword.TermSearch;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.QueryTerms;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.ScrubPass;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.storage.engine.LocalDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares searches with a plain scan of the analyzed chunks. */
class PostingsDatabaseTest {
    private static final String ADDRESS = "node:1";
    private static final Table DOCUMENTS = new Table("documents", Table.Layout.SMALL_VALUES);
    private static final List<Table> TABLES = Stream.concat(
                    Stream.of(DOCUMENTS), PostingsDatabase.LOCAL_TABLES.stream())
            .toList();
    private static final RowFormat FORMAT = new RowFormat(StoredFormat.VECTOR_SEGMENT, Map.of());

    private final Simulation simulation = new Simulation(1);
    private final NavigableMap<ByteString, Page> pagesByKey = new TreeMap<>(Keys::compareKeys);
    private SplittableRandom random = new SplittableRandom(1);
    private SimulatedNode node;
    private SimpleMeterRegistry registry;
    private PostingsContext context;
    private PostingsDatabase database;
    private long version;
    private long analyzedChunkCount;
    private long accessIndexBytes = 1 << 20;
    private boolean nearDeadline;

    /** {@code texts} are the distinct chunks. */
    private record Page(long version, String title, String reader, List<String> texts) {
        KeywordDocument toDocument(ByteString key) {
            byte[] text = String.join("", texts).getBytes(StandardCharsets.UTF_8);
            ChunkList.Builder chunks = new ChunkList.Builder(text);
            int start = 0;
            for (String chunk : texts) {
                chunks.addChunk(start, chunk.length());
                start += chunk.length();
            }
            MetadataRow metadata = MetadataRow.newBuilder()
                    .setHeader(DocumentHeader.newBuilder().setTitle(title))
                    .addReaders(reader)
                    .build();
            return new KeywordDocument(
                    key,
                    version,
                    metadata,
                    new DocumentText(chunks.build(), new PageText(PageText.compressText(text)), null));
        }
    }

    /** The smallest budget cuts runs at 256 chunks, and the largest gives buffers a summary. */
    @ParameterizedTest
    @CsvSource({"1, 8192, 0", "2, 60000, 100000", "3, 60000, 0", "4, 4000000, 10000000", "5, 300000, 0"})
    void scoresEqualAPlainScanThroughEditsMergesAndCrashes(long seed, long heapBytes, long cacheBytes) {
        random = new SplittableRandom(seed);
        startNode(heapBytes, cacheBytes);
        for (int round = 0; round < 40; round++) {
            for (int count = random.nextInt(random.nextBoolean() ? 30 : 600); count > 0; count--) {
                editPage(
                        random.nextInt(5) > 0
                                ? createKey("large", random.nextInt(900))
                                : createKey("w" + random.nextInt(6), random.nextInt(12)));
            }
            switch (random.nextInt(12)) {
                case 0 -> {
                    database.flush();
                    node.crash();
                    startNode(heapBytes, cacheBytes);
                }
                case 1 -> simulation.waitForResult(database.eraseObsoleteData());
                case 2, 3 -> deleteWorkspace(random.nextInt(4) == 0 ? "large" : "w" + random.nextInt(6));
                default -> simulation.runFor(Duration.ofMillis(random.nextInt(200)));
            }
            for (String workspaceId : List.of("large", "large", "w" + random.nextInt(6))) {
                assertSearchEqualsScan(workspaceId, "u" + random.nextInt(3), 1 + random.nextInt(300), true);
            }
        }
        assertPostingsMatchPages();
        database.verifyChecksums();
        assertThat(context.discardedPostings.count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {400_000, 8_000_000})
    void largeWorkspaceReturnsOnlyLiveAndVisibleChunks(long heapBytes) {
        startNode(heapBytes, 0);
        importLargeWorkspace();
        for (int round = 0; round < 4; round++) {
            for (int count = 0; count < 1000; count++) {
                editPage(createKey("large", random.nextInt(9000)));
            }
            ByteString key = createKey("large", 100 + round);
            putPage(key, "w1", "rare", pagesByKey.containsKey(key) ? pagesByKey.get(key).texts : List.of());
            simulation.runFor(Duration.ofSeconds(1));
            assertSearchEqualsScan("large", "u1", 50, false);
            assertSearchEqualsScan("large", "rare", 50, false);
        }
        assertPostingsMatchPages();
    }

    @ParameterizedTest
    @ValueSource(longs = {400_000, 8_000_000})
    void selectiveSearchWithAccessIndexesSeesGrantsAndRevocationsInEveryLayer(long heapBytes) {
        startNode(heapBytes, 0);
        importLargeWorkspace();
        for (int round = 0; round < 8; round++) {
            for (int count = round % 3 == 0 ? 1000 : 50; count > 0; count--) {
                editPage(createKey("large", random.nextInt(9000)));
            }
            for (int count = 0; count < 30; count++) {
                // The first documents have equal hashes.
                ByteString key = createKey("large", random.nextInt(count < 3 ? 20 : 200));
                putPage(
                        key,
                        "w1",
                        random.nextInt(3) > 0 ? "rare" : "u1",
                        pagesByKey.containsKey(key) ? pagesByKey.get(key).texts : createTexts(3));
            }
            for (int count = 0; count < 3; count++) {
                assertSearchEqualsScan("large", "rare", count == 0 ? 5 : 1000, false);
                simulation.runFor(Duration.ofSeconds(1));
            }
            writeBuffer();
        }
        assertThat(getAccessIndexBytes()).isPositive();

        database.close();
        assertThat(getAccessIndexBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000000, true", "10000, false"})
    void secondSelectiveSearchReadsFewPagesIfTheAccessIndexFits(long capacityBytes, boolean fits) {
        accessIndexBytes = capacityBytes;
        startNode(8_000_000, 0);
        importLargeWorkspace();
        SearchKeywordsRequest request = createRequest("large", "nobody", 10);
        double firstBytes = measureReadBytes(request);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(measureReadBytes(request) < firstBytes / 2).isEqualTo(fits);
        assertThat(getAccessIndexBytes()).isLessThanOrEqualTo((double) capacityBytes);
    }

    @Test
    void accessIndexThatDidNotFitIsBuiltAfterAnotherReplicaReleasesItsIndex() {
        accessIndexBytes = 140_000;
        startNode(8_000_000, 0);
        PostingsDatabase otherDatabase = database;
        importLargeWorkspace();
        SearchKeywordsRequest request = createRequest("large", "nobody", 10);
        search(request);
        simulation.runFor(Duration.ofSeconds(1));
        double otherIndexBytes = getAccessIndexBytes();
        assertThat(otherIndexBytes).isGreaterThan(accessIndexBytes / 2.0);

        pagesByKey.clear();
        database = PostingsDatabase.openDatabase(context, FORMAT, "second", TABLES);
        importLargeWorkspace();
        search(request);
        simulation.runFor(Duration.ofSeconds(1));
        double unindexedBytes = measureReadBytes(request);
        double startBytes = context.metrics.extentReadBytes.count();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(context.metrics.extentReadBytes.count())
                .as("bytes read after a search, while the capacity is still in use")
                .isEqualTo(startBytes);
        assertThat(getAccessIndexBytes()).isEqualTo(otherIndexBytes);

        otherDatabase.close();
        search(request);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(measureReadBytes(request)).isLessThan(unindexedBytes / 2);
    }

    @Test
    void longRunHasItsAccessIndexBeforeTheFirstSearchAfterARestart() {
        startNode(64_000_000, 0);
        List<String> texts =
                IntStream.range(0, 30).mapToObj(index -> "w" + index).toList();
        for (int index = 0; index < 9500; index++) {
            putPage(createKey("large", index), "", index == 500 ? "rare" : "u1", texts);
        }
        simulation.waitForResult(database.eraseObsoleteData());
        database.flush();
        node.crash();
        startNode(64_000_000, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(getAccessIndexBytes()).isPositive();
        assertSearchEqualsScan("large", "rare", 50, true);
    }

    /** The workspace then grows past the size up to which a search reads all pages, while its first segment stays as it is. */
    @Test
    void titleChangesAnalyzeNoChunkAndStayInEffectWhileTheWorkspaceGrows() {
        startNode(64_000_000, 0);
        for (int index = 0; index < 6400; index++) {
            putPage(createKey("large", index), "w1 " + chooseWord(), "u" + random.nextInt(3), createTexts(5));
        }
        simulation.waitForResult(database.eraseObsoleteData());
        long importedCount = analyzedChunkCount;
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < 100; index++) {
                ByteString key = createKey("large", index * (round + 1));
                putPage(key, "w1 ".repeat(random.nextInt(20)) + chooseWord(), "rare", pagesByKey.get(key).texts);
            }
            assertSearchEqualsScan("large", "rare", 50, true);
            writeBuffer();
        }
        assertThat(analyzedChunkCount).isEqualTo(importedCount);
        assertPostingsMatchPages();

        for (int index = 6400; index < 7000; index++) {
            putPage(createKey("large", index), chooseWord(), "u1", createTexts(5));
        }
        writeBuffer();
        assertThat(database.countAllowedTitleChanges(Keys.createWorkspaceKey("large")))
                .isZero();
        assertSearchEqualsScan("large", "rare", 50, false);
        simulation.waitForResult(database.eraseObsoleteData());
        assertSearchEqualsScan("large", "rare", 50, true);
        assertPostingsMatchPages();
    }

    @Test
    void pendingTitleChangesOfAWorkspaceAreLimited() {
        startNode(64_000_000, 0);
        ByteString key = createKey("w", 50);
        putPage(key, "first", "u1", createTexts(3));
        writeBuffer();
        long importedCount = analyzedChunkCount;
        for (int count = 0; count < 3000 && analyzedChunkCount == importedCount; count++) {
            putPage(key, "w" + count, "u1", pagesByKey.get(key).texts);
            if (count % 100 == 99) {
                writeBuffer();
            }
        }
        assertThat(analyzedChunkCount).isGreaterThan(importedCount);
        assertSearchEqualsScan("w", "u1", 50, true);
    }

    @Test
    void searchResolvesChunksInSeveralBatchesIfNewerLayersHaveLongReaderLists() {
        startNode(64_000_000, 0);
        importLargeWorkspace();
        for (int index = 0; index < 3000; index++) {
            ByteString key = createKey("large", index);
            Page page = pagesByKey.get(key);
            putPage(key, page.title, index % 300 == 0 ? "rare" : index + "x".repeat(10_000), page.texts);
            simulation.runFor(Duration.ofMillis(1));
        }

        assertSearchEqualsScan("large", "u1", 1000, false);
        assertSearchEqualsScan("large", "rare", 50, false);
    }

    /**
     * Each page has two chunks, and a title that is w1 or w2. Whatever a search overlaps, it must find each chunk once, and by exactly one of
     * those terms.
     */
    @Test
    void searchesSeeOneStateWhileOtherThreadsEditFlushAndMerge(@TempDir Path directory) throws Exception {
        int pageCount = 300;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            ExtentMetrics metrics = new ExtentMetrics(new SimpleMeterRegistry(), "");
            context = new PostingsContext(
                    new LocalDisk(directory, 64 << 20),
                    threads,
                    new SectionCache(() -> 100_000, metrics),
                    150_000,
                    0,
                    metrics);
            database = PostingsDatabase.openDatabase(context, FORMAT, "text", TABLES);
            for (int index = 0; index < pageCount; index++) {
                putPage(createKey("w", index), "w1", "u1", List.of("first", "second"));
            }
            Future<?> writer = threads.submit(() -> {
                for (int count = 1; count <= 6000; count++) {
                    ByteString key = createKey("w", random.nextInt(pageCount));
                    Page page = pagesByKey.get(key);
                    putPage(
                            key,
                            "w" + random.nextInt(1, 3),
                            "u1",
                            random.nextBoolean() ? page.texts : List.of("first", "edit" + count));
                    if (count % 2000 == 0) {
                        database.eraseObsoleteData().join();
                    }
                }
            });
            SearchKeywordsRequest request = createRequest("w", "u1", 1000).toBuilder()
                    .clearTerms()
                    .addAllTerms(List.of(ByteString.copyFromUtf8("w1"), ByteString.copyFromUtf8("w2")))
                    .build();
            Callable<Void> searcher = () -> {
                do {
                    SearchKeywordsResponse response = search(request);
                    KeywordStatistics statistics = response.getStatistics();
                    assertThat(statistics.getChunkCount()).isEqualTo(2L * pageCount);
                    assertThat(statistics.getMatchCounts(0) + statistics.getMatchCounts(1))
                            .isEqualTo(2L * pageCount);
                    assertThat(response.getCandidatesList().stream()
                                    .map(chunk -> chunk.getDocumentKey().concat(chunk.getChunkHash()))
                                    .distinct()
                                    .count())
                            .isEqualTo(2L * pageCount);
                } while (!writer.isDone());
                return null;
            };
            try {
                for (Future<Void> result : threads.invokeAll(List.of(searcher, searcher, searcher))) {
                    result.get();
                }
                writer.get();
                assertSearchEqualsScan("w", "u1", 1000, true);
                assertPostingsMatchPages();
            } finally {
                database.close();
            }
        }
    }

    /** The budget has one reused buffer, so the searches alternate between that and new ones. */
    @Test
    void concurrentSearchesOfSeveralWorkspacesEqualSequentialOnes(@TempDir Path directory) {
        ExtentMetrics metrics = new ExtentMetrics(new SimpleMeterRegistry(), "");
        context = new PostingsContext(
                new LocalDisk(directory, 64 << 20),
                Runnable::run,
                new SectionCache(() -> 100_000, metrics),
                4_000_000,
                0,
                metrics);
        database = PostingsDatabase.openDatabase(context, FORMAT, "text", TABLES);
        try {
            for (int count = 0; count < 12_000; count++) {
                editPage(createKey("w" + random.nextInt(1 + count % 4), random.nextInt(2000)));
                if (count % 5000 == 4999) {
                    writeBuffer();
                }
            }
            List<SearchKeywordsRequest> requests = IntStream.range(0, 2000)
                    .mapToObj(index -> createRequest("w" + index % 4, "u" + index % 3, 1 + index % 100))
                    .toList();
            List<SearchKeywordsResponse> expected =
                    requests.stream().map(this::search).toList();
            assertThat(requests.parallelStream().map(this::search).toList()).isEqualTo(expected);
            assertSearchEqualsScan("w0", "u1", 100, true);
        } finally {
            database.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputsOfASmallMergeStayUntilTheNextFlush(boolean crashes) {
        startNode(8_000_000, 0);
        importLargeWorkspace();
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < 100; index++) {
                putPage(createKey("w", 100 * round + index), "title", "u1", createTexts(5));
            }
            writeBuffer();
        }
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(node.getDisk().listDirectory("text/segments")).hasSize(4);

        if (crashes) {
            node.crash();
            startNode(8_000_000, 0);
            assertPostingsMatchPages();
            database.flush();
            simulation.runFor(Duration.ofSeconds(1));
        }
        database.flush();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(node.getDisk().listDirectory("text/segments")).hasSize(2);
        assertSearchEqualsScan("w", "u1", 100, true);
        assertThat(context.discardedPostings.count()).isZero();
    }

    @Test
    void searchIgnoresTheEndedChunksOfOneThatStartedLater() {
        EndedChunkCache cache = new EndedChunkCache(0);
        ByteString workspaceKey = Keys.createWorkspaceKey("w");
        long startPutCount = cache.getPutCount();
        cache.putEndedChunks(workspaceKey, Map.of("run", new BitSet()));

        assertThat(cache.findEndedChunks(workspaceKey, startPutCount)).isEmpty();
        assertThat(cache.findEndedChunks(workspaceKey, cache.getPutCount())).containsKey("run");
    }

    @Test
    void importLeavesFewSegments() {
        startNode(8_000_000, 0);
        for (int index = 0; index < 1400; index++) {
            putPage(createKey("large", index), "title", "u1", createTexts(5));
            if (index % 200 == 199) {
                writeBuffer();
                simulation.runFor(Duration.ofSeconds(1));
            }
        }

        assertThat(node.getDisk().listDirectory("text/segments")).hasSizeLessThanOrEqualTo(4);
    }

    @Test
    void uncachedSearchOfALargeWorkspaceReadsLittleOfIt() {
        startNode(8_000_000, 0);
        importLargeWorkspace();

        assertThat(search(createRequest("large", "u1", 10)).getCandidatesCount())
                .isEqualTo(10);
        assertThat(context.metrics.extentReadBytes.count()).isLessThan(database.getSizeBytes() / 3.0);
    }

    @Test
    void repeatedSearchSkipsTheNewerPagesThatLackItsDocuments() {
        startNode(64_000_000, 0);
        importLargeWorkspace();
        for (int index = 9000; index < 12_000; index++) {
            putPage(createKey("large", index), "", "u2", createTexts(5));
        }
        writeBuffer();
        SearchKeywordsRequest request = createRequest("large", "u1", 30);

        double firstBytes = measureReadBytes(request);
        assertThat(measureReadBytes(request)).isLessThan(firstBytes);
        assertSearchEqualsScan("large", "u1", 30, false);
    }

    @Test
    void searchThatRejectsChunksUntilNearItsDeadlineIsIncomplete() {
        startNode(8_000_000, 0);
        importLargeWorkspace();
        nearDeadline = true;

        assertThat(search(createRequest("large", "u1", 10)).getIncomplete()).isFalse();
        assertThat(search(createRequest("large", "nobody", 10)).getIncomplete()).isTrue();
    }

    @Test
    void comparisonDetectsOtherTermsReadersAndVersions() {
        startNode(60_000, 0);
        ByteString key = createKey("w", 0);
        putPage(key, "title", "ann", List.of("first", "second"));
        for (int round = 0; round < 2; round++) {
            try (PostingsSnapshot snapshot = database.createSnapshot()) {
                assertThat(snapshot.matchesDocument(pagesByKey.get(key).toDocument(key)))
                        .isTrue();
                assertThat(List.of(
                                new Page(1, "other", "ann", List.of("first", "second")),
                                new Page(1, "title", "bob", List.of("first", "second")),
                                new Page(2, "title", "ann", List.of("first", "second")),
                                new Page(1, "title", "ann", List.of("first")),
                                new Page(1, "title", "ann", List.of("first", "second", "third"))))
                        .noneMatch(page -> snapshot.matchesDocument(page.toDocument(key)));
                assertThat(snapshot.matchesDocument(pagesByKey.get(key).toDocument(createKey("w", 1))))
                        .isFalse();
            }
            simulation.waitForResult(database.eraseObsoleteData());
        }
    }

    @Test
    void scrubFindsDamageAnywhereAndTheNextOpeningDiscardsThePostings() {
        startNode(8_000_000, 0);
        importLargeWorkspace();
        String path = simulation.getDisk(ADDRESS).listPaths().stream()
                .filter(name -> name.contains("/segments/"))
                .findFirst()
                .orElseThrow();
        try (DiskFile file = node.getDisk().openFile(path)) {
            // The directory at the end is checked when the segment opens.
            for (long offset = 0; offset < file.getSizeBytes() * 99 / 100; offset += file.getSizeBytes() / 23) {
                flipBit(file, offset);
                assertThatThrownBy(this::scrubDatabase).hasMessageContaining("the keyword postings are damaged");
                flipBit(file, offset);
            }
        }
        scrubDatabase();
        database.close();
        database = PostingsDatabase.openDatabase(context, FORMAT, "text", TABLES);

        assertThat(database.getCoverage()).isEqualTo(PostingsCoverage.EMPTY);
        assertThat(simulation.getDisk(ADDRESS).listPaths()).doesNotContain(path);
        assertThat(database.getValue(DOCUMENTS, pagesByKey.firstKey().toByteArray()))
                .isNotNull();
    }

    @Test
    void postingsOfAnOlderFormatAreLeftToTheBackfill() {
        startNode(60_000, 0);
        putPage(createKey("w", 0), "w1", "u0", List.of());
        WriteBatch batch = new WriteBatch();
        batch.put(PostingsCoverage.TABLE, new byte[] {1}, new byte[] {0, 0, 0, 2, 0});
        database.write(batch);
        database.flush();
        node.crash();
        startNode(60_000, 0);

        assertThat(database.getCoverage()).isEqualTo(PostingsCoverage.EMPTY);
        assertThat(search(createRequest("w", "u0", 10)).getStatistics().getChunkCount())
                .isZero();
        assertThat(context.discardedPostings.count()).isZero();
    }

    @Test
    void erasureLeavesTheBytesOfPostingsThatNeverHadTheRemovedText() {
        List<byte[]> segments = new ArrayList<>();
        for (String firstText : List.of("secret words", "other")) {
            startNode(60_000, 0);
            version = 0;
            ByteString key = createKey("w", 0);
            putPage(key, firstText, "ann", List.of(firstText, "kept"));
            simulation.waitForResult(database.eraseObsoleteData());
            putPage(key, "title", "ann", List.of("kept"));
            simulation.waitForResult(database.eraseObsoleteData());
            SimulatedDisk disk = simulation.getDisk(ADDRESS);
            disk.listPaths().stream()
                    .filter(path -> path.matches(".*/(segments|journal)/.*"))
                    .map(disk::readPath)
                    .forEach(segments::add);
            node.kill();
            simulation.replaceDisk(ADDRESS, new SimulatedDisk());
            pagesByKey.clear();
        }

        assertThat(segments).hasSize(2);
        assertThat(segments.getFirst()).isEqualTo(segments.getLast());
    }

    @Test
    void keepsNoBufferOfADocumentThatExceedsTheBudget() {
        startNode(60_000, 0);

        putPage(
                createKey("large", 0),
                "title",
                "u0",
                IntStream.range(0, 3000).mapToObj(index -> "w" + index + " ").toList());

        assertThat(context.bufferBytes).hasValue(0);
        assertPostingsMatchPages();
    }

    private void startNode(long heapBytes, long cacheBytes) {
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        registry = new SimpleMeterRegistry();
        ExtentMetrics metrics = new ExtentMetrics(registry, "");
        context = new PostingsContext(
                node.getDisk(),
                node.getBackgroundExecutor(),
                new SectionCache(() -> cacheBytes, metrics),
                heapBytes,
                accessIndexBytes,
                metrics);
        database = PostingsDatabase.openDatabase(context, FORMAT, "text", TABLES);
    }

    private double getAccessIndexBytes() {
        return registry.get("access_indexes.bytes").gauge().value();
    }

    private double measureReadBytes(SearchKeywordsRequest request) {
        double startBytes = context.metrics.extentReadBytes.count();
        search(request);
        return context.metrics.extentReadBytes.count() - startBytes;
    }

    /** The first 20 documents have equal hashes in pairs. */
    private static ByteString createKey(String workspaceId, int documentIndex) {
        ByteString workspaceKey = Keys.createWorkspaceKey(workspaceId);
        byte[] key =
                Keys.createDocumentKey(workspaceKey, "page" + documentIndex).toByteArray();
        if (documentIndex < 20) {
            ByteBuffer.wrap(key).putLong(workspaceKey.size(), HashCommon.mix(1L + documentIndex / 2));
        }
        return ByteString.copyFrom(key);
    }

    /** The second flush finds the replica idle. */
    private void writeBuffer() {
        database.flush();
        database.flush();
    }

    private void importLargeWorkspace() {
        for (int index = 0; index < 9000; index++) {
            putPage(createKey("large", index), chooseWord(), "u" + random.nextInt(3), createTexts(5));
        }
        simulation.waitForResult(database.eraseObsoleteData());
    }

    private void editPage(ByteString key) {
        Page old = pagesByKey.get(key);
        switch (old == null ? 0 : random.nextInt(6)) {
            case 0 ->
                putPage(
                        key,
                        random.nextInt(5) == 0 ? "" : chooseWord(),
                        "u" + random.nextInt(3),
                        createTexts(random.nextInt(40) == 0 ? 30 : random.nextInt(6)));
            case 1 -> putPage(key, chooseWord() + " w" + random.nextInt(1, 3), old.reader, old.texts);
            case 2 -> putPage(key, old.title, "u" + random.nextInt(3), old.texts);
            case 3 -> {
                WriteBatch batch = new WriteBatch();
                PostingsChanges.deleteDocument(
                        batch, key.toByteArray(), pagesByKey.remove(key).texts.size());
                database.write(batch);
            }
            // A removed chunk returns sometimes.
            default ->
                putPage(
                        key,
                        old.title,
                        old.reader,
                        Stream.concat(
                                        old.texts.stream().filter(_ -> random.nextInt(4) > 0),
                                        Stream.of("w" + random.nextInt(3)))
                                .distinct()
                                .toList());
        }
    }

    private void putPage(ByteString key, String title, String reader, List<String> texts) {
        Page page = new Page(++version, title, reader, texts);
        Page old = pagesByKey.put(key, page);
        KeywordDocument document = page.toDocument(key);
        TitleChange change = old == null
                        || old.title.equals(title)
                        || database.countAllowedTitleChanges(Keys.getWorkspaceKey(key)) <= 0
                ? null
                : document.compareTitle(old.title, database.selectAnalysis(key));
        List<ByteString> indexedHashes = old == null || (!old.title.equals(title) && change == null)
                ? List.of()
                : old.toDocument(key).listChunks(database.selectAnalysis(key)).stream()
                        .map(KeywordDocument.Chunk::hash)
                        .toList();
        WriteBatch batch = new WriteBatch();
        batch.put(DOCUMENTS, key.toByteArray(), new byte[1]);
        Predicate<KeywordDocument.Chunk> isIndexed = chunk -> indexedHashes.contains(chunk.hash())
                && (change == null || !chunk.hash().isEmpty());
        analyzedChunkCount += change == null
                ? PostingsChanges.putDocument(
                        batch,
                        document,
                        document.listChunks(database.selectAnalysis(key)),
                        isIndexed,
                        old == null ? 0 : 1)
                : database.putRetitledDocument(
                        batch, document, document.listChunks(database.selectAnalysis(key)), isIndexed, 1, change);
        database.write(batch);
    }

    private void deleteWorkspace(String workspaceId) {
        ByteString workspaceKey = Keys.createWorkspaceKey(workspaceId);
        pagesByKey.keySet().removeIf(key -> key.startsWith(workspaceKey));
        WriteBatch batch = new WriteBatch();
        PostingsChanges.deleteWorkspace(batch, workspaceKey);
        database.write(batch);
    }

    private List<String> createTexts(int count) {
        return Stream.generate(() -> Stream.generate(this::chooseWord)
                        .limit(random.nextInt(1, 30))
                        .collect(Collectors.joining(" ")))
                .limit(count)
                .distinct()
                .toList();
    }

    private String chooseWord() {
        return "w" + (int) Math.pow(5000, random.nextDouble());
    }

    private SearchKeywordsRequest createRequest(String workspaceId, String reader, int candidateCount) {
        return SearchKeywordsRequest.newBuilder()
                .setWorkspaceKey(Keys.createWorkspaceKey(workspaceId))
                .addAllTerms(QueryTerms.analyzeQuery(ByteString.copyFromUtf8("w1 " + chooseWord() + " " + chooseWord()))
                        .getTerms())
                .setFilter(DocumentFilter.newBuilder().addPrincipals(reader))
                .setCandidateCount(candidateCount)
                .build();
    }

    private SearchKeywordsResponse search(SearchKeywordsRequest request) {
        return database.searchWorkspace(request, new SearchDeadline() {
                    @Override
                    public boolean isNear() {
                        return nearDeadline;
                    }

                    @Override
                    public void requireNotExpired() {}
                })
                .build();
    }

    private void assertSearchEqualsScan(
            String workspaceId, String reader, int candidateCount, boolean hasExactStatistics) {
        SearchKeywordsRequest request = createRequest(workspaceId, reader, candidateCount);
        List<ByteBuffer> terms = new ArrayList<>();
        List<Candidate> chunks = new ArrayList<>();
        pagesByKey.forEach((key, page) -> {
            for (KeywordDocument.Chunk chunk : key.startsWith(request.getWorkspaceKey())
                    ? page.toDocument(key).listChunks(database.selectAnalysis(key))
                    : List.<KeywordDocument.Chunk>of()) {
                terms.add(ByteBuffer.wrap(chunk.analyzeTerms()));
                chunks.add(Candidate.newBuilder()
                        .setDocumentKey(key)
                        .setVersion(page.version)
                        .setChunkHash(chunk.hash())
                        .build());
            }
        });
        TermSearch scan = new TermSearch(request, List.of(new ChunkSource.Buffered(terms)), new UnfilteredStorage());
        SearchKeywordsResponse response = search(request);
        if (hasExactStatistics) {
            assertThat(response.getStatistics()).isEqualTo(scan.computeStatistics());
        } else {
            assertThat(response.getStatistics().getChunkCount())
                    .isBetween((long) terms.size(), terms.size() * 13L / 10);
            response = search(
                    request.toBuilder().setStatistics(scan.computeStatistics()).build());
        }

        List<Candidate> expected = scan.findChunks(scan.computeStatistics(), terms.size()).stream()
                .map(chunk -> chunks.get(chunk.ordinal()).toBuilder()
                        .setScore(chunk.score())
                        .build())
                .filter(chunk -> pagesByKey.get(chunk.getDocumentKey()).reader.equals(reader))
                .toList();
        assertThat(response.getCandidatesList()).doesNotHaveDuplicates().allMatch(new HashSet<>(expected)::contains);
        assertThat(response.getCandidatesList().stream()
                        .map(Candidate::getScore)
                        .toList())
                .isEqualTo(expected.stream()
                        .limit(candidateCount)
                        .map(Candidate::getScore)
                        .toList());
        assertThat(response.getExhausted()).isEqualTo(expected.size() < candidateCount);
    }

    private void assertPostingsMatchPages() {
        try (PostingsSnapshot snapshot = database.createSnapshot()) {
            assertThat(pagesByKey.keySet())
                    .allMatch(
                            key -> snapshot.matchesDocument(pagesByKey.get(key).toDocument(key)));
        }
    }

    private void scrubDatabase() {
        for (ScrubPass pass = new ScrubPass(database, TABLES); !pass.isFinished(); ) {
            assertThat(pass.runStep()).isEmpty();
        }
    }

    private static void flipBit(DiskFile file, long offset) {
        ByteBuffer content = ByteBuffer.allocate(1);
        file.read(offset, content);
        file.write(offset, content.put(0, (byte) (content.get(0) ^ 1)).clear());
    }

    private static final class UnfilteredStorage implements SearchStorage {
        @Override
        public List<ByteBuffer> readPages(List<PageRange> ranges) {
            throw new AssertionError("buffered chunks have no pages");
        }

        @Override
        public BitSet selectChunks(long[] chunks) {
            BitSet selected = new BitSet();
            selected.set(0, chunks.length);
            return selected;
        }

        @Override
        public BitSet selectAllChunks(int sourceIndex) {
            throw new AssertionError("no chunk was rejected");
        }
    }
}
