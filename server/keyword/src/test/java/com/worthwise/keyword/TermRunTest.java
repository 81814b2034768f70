package com.worthwise.keyword;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.MemoryStorage.StoredRun;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares written, merged and buffered postings with a plain scan of random chunks that Lucene's BM25 scores. */
class TermRunTest {
    private static final double TOLERANCE = 1e-5;

    /** Word n is the term wn. A filter passes the chunks whose {@code access}, from 0 to 1, is below its selectivity. */
    private static final class Chunk {
        final int[] words;
        final double access;
        final ByteBuffer terms;
        final long wordFilter;
        boolean dead;

        Chunk(int[] words, double access) {
            this.words = words;
            this.access = access;
            wordFilter = Arrays.stream(words).mapToLong(word -> 1L << word).reduce(0, (left, right) -> left | right);
            byte[] text = Arrays.stream(words)
                    .mapToObj(word -> "w" + word)
                    .collect(Collectors.joining(" "))
                    .getBytes(UTF_8);
            terms = ByteBuffer.wrap(new KeywordDocument.Chunk(
                            KeywordDocument.TITLE_HASH,
                            KeywordDocument.analyzeTitle(new byte[0], Analysis.EXTENDED),
                            () -> text)
                    .analyzeTerms());
        }

        int countWord(int word) {
            if ((wordFilter & 1L << word) == 0) {
                return 0;
            }
            int count = 0;
            for (int other : words) {
                count += other == word ? 1 : 0;
            }
            return count;
        }
    }

    private record Layer(List<Chunk> chunks, StoredRun stored) {
        static Layer writeLayer(List<Chunk> chunks) {
            return new Layer(chunks, StoredRun.writeRun(output -> TermRunWriter.writeRun(listTerms(chunks), output)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void searchEqualsAPlainScanThroughDeletionsAndMerges(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int vocabularySize = 1 << (2 * seed);
        List<Layer> layers = new ArrayList<>();
        for (int step = 0; step < 16; step++) {
            layers.add(Layer.writeLayer(
                    createChunks(random.nextInt(1 << random.nextInt(11)), 60, vocabularySize, random)));
            double deadShare = random.nextInt(8) == 0 ? 0.9 : 0.05;
            layers.forEach(layer -> layer.chunks.forEach(chunk -> chunk.dead |= random.nextDouble() < deadShare));
            if (random.nextInt(3) == 0) {
                List<Layer> inputs = layers.subList(random.nextInt(layers.size()), layers.size());
                Layer merged = mergeLayers(inputs, random);
                inputs.clear();
                layers.add(merged);
            }
            for (int query = 0; query < 8; query++) {
                assertThat(measureRecall(layers, createQuery(vocabularySize, random), true, random))
                        .isOne();
            }
        }
    }

    /** The lists of the first words span several pages, and the second word is only in a range of the ordinals. */
    @ParameterizedTest
    @CsvSource({"1,32768", "2,32769", "3,90000"})
    void largeRunsEqualAPlainScan(int seed, int chunkCount) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Chunk> chunks = createChunks(chunkCount, 8, 2000, random);
        for (int ordinal = 0; ordinal < chunkCount; ordinal++) {
            if (ordinal < chunkCount / 2 && chunks.get(ordinal).countWord(1) > 0) {
                chunks.set(ordinal, new Chunk(new int[] {0}, random.nextDouble()));
            }
        }
        List<Layer> layers = List.of(Layer.writeLayer(chunks), Layer.writeLayer(createChunks(300, 8, 2000, random)));
        for (int query = 0; query < 12; query++) {
            assertThat(measureRecall(layers, createQuery(2000, random), true, random))
                    .isOne();
        }
        chunks.forEach(chunk -> chunk.dead = random.nextInt(10) == 0);
        assertThat(measureRecall(layers, new int[] {0, 1, 40}, false, random)).isOne();
        assertThat(measureRecall(List.of(mergeLayers(layers, random)), new int[] {0, 1, 40}, true, random))
                .isOne();
    }

    @Test
    void searchThatSkipsFrequentTermsEqualsAPlainScan() {
        SplittableRandom random = new SplittableRandom(1);
        List<Layer> layers = List.of(
                Layer.writeLayer(createChunks(60_000, 40, 300, random)),
                Layer.writeLayer(createChunks(3000, 24, 300, random)));
        double recall = IntStream.range(0, 20)
                .mapToDouble(query -> measureRecall(
                        layers,
                        IntStream.concat(IntStream.range(0, 8), random.ints(query % 5, 8, 400))
                                .distinct()
                                .toArray(),
                        true,
                        random))
                .average()
                .orElseThrow();
        assertThat(recall).isOne();
    }

    /** The two words have over 100,000 postings. The best chunks have both, and are the worst ones of each word by itself. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 40})
    void searchFindsTheFewChunksWithWordsThatSeldomOccurTogether(int rareWordInterval) {
        SplittableRandom random = new SplittableRandom(rareWordInterval);
        List<Chunk> chunks = IntStream.range(0, 220_000)
                .mapToObj(ordinal -> ordinal % 2003 == 0
                        ? new int[] {0, 1, 2, 3, 4}
                        : new int[] {ordinal % rareWordInterval == 0 ? 0 : 1 + random.nextInt(2), 5, 6, 7})
                .map(words -> new Chunk(words, random.nextDouble()))
                .toList();
        List<Layer> layers = List.of(Layer.writeLayer(chunks));
        for (int query = 0; query < 8; query++) {
            assertThat(measureRecall(layers, new int[] {0, 1}, true, random)).isOne();
        }
    }

    /** The pages of the rarer words span several slices, each of which reads them again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20_000, 100_000})
    void scanInSlicesEqualsAScanInOneBatch(int maxBatchBytes) {
        Layer layer = Layer.writeLayer(createChunks(120_000, 24, 300, new SplittableRandom(1)));
        List<List<ScoredChunk>> results = new ArrayList<>();
        for (int batchBytes : new int[] {Integer.MAX_VALUE, maxBatchBytes}) {
            MemoryStorage storage = new MemoryStorage(_ -> layer.stored, (_, _) -> true);
            storage.maxBatchBytes = batchBytes;
            TermSearch search = new TermSearch(
                    createRequest(IntStream.range(0, 20).toArray()).build(),
                    List.of(new ChunkSource.Run(layer.stored.run(), null)),
                    storage);
            results.add(search.findChunks(search.computeStatistics(), 100));
        }

        assertThat(results.getLast()).hasSize(100).isEqualTo(results.getFirst());
    }

    @Test
    void scanThatMustStopReturnsTheBestChunksSoFar() {
        Layer layer = Layer.writeLayer(IntStream.range(0, 140_000)
                .mapToObj(ordinal -> new Chunk(ordinal % 70_000 == 69_999 ? new int[] {0, 0} : new int[] {0, 1}, 0))
                .toList());
        for (boolean stopsScan : new boolean[] {false, true}) {
            MemoryStorage storage = new MemoryStorage(_ -> layer.stored, (_, _) -> true);
            storage.stopsScan = stopsScan;
            TermSearch search = new TermSearch(
                    createRequest(new int[] {0}).build(),
                    List.of(new ChunkSource.Run(layer.stored.run(), null)),
                    storage);

            assertThat(search.findChunks(search.computeStatistics(), 2))
                    .extracting(ScoredChunk::ordinal)
                    .containsExactly(69_999, stopsScan ? 0 : 139_999);
        }
    }

    @Test
    void searchReadsOnlyItsTermsAndChecksOnlyItsBestChunks() {
        Layer layer = Layer.writeLayer(createChunks(40_000, 24, 50_000, new SplittableRandom(1)));
        MemoryStorage storage = new MemoryStorage(_ -> layer.stored, (_, _) -> true);
        TermSearch search = new TermSearch(
                createRequest(new int[] {100, 1000, 10_000}).build(),
                List.of(new ChunkSource.Run(layer.stored.run(), null)),
                storage);

        assertThat(search.findChunks(search.computeStatistics(), 10)).hasSize(10);
        assertThat(storage.readBytes).isLessThan(layer.stored.bytes().remaining() / 30);
        assertThat(storage.checkedCount).isLessThan(30);
    }

    @Test
    void searchWithFewMatchesChecksOnlyThoseEvenIfItsFilterPassesNone() {
        Layer layer = Layer.writeLayer(createChunks(40_000, 24, 50_000, new SplittableRandom(1)));
        MemoryStorage storage = new MemoryStorage(_ -> layer.stored, (_, _) -> false);
        TermSearch search = new TermSearch(
                createRequest(new int[] {200}).build(),
                List.of(new ChunkSource.Run(layer.stored.run(), null)),
                storage);
        KeywordStatistics statistics = search.computeStatistics();

        assertThat(search.findChunks(statistics, 10)).isEmpty();
        assertThat(storage.checkedCount).isEqualTo(statistics.getMatchCounts(0)).isGreaterThan(100);
        assertThat(storage.fullCheckCount).isZero();
    }

    @Test
    void checksumDetectsEachChangedByteOfAPage() {
        StoredRun stored = Layer.writeLayer(createChunks(5, 10, 100, new SplittableRandom(1))).stored;
        ByteBuffer page = stored.readRange(0, stored.run().getPageBytes(0));
        for (int offset = 0; offset < page.limit(); offset++) {
            page.put(offset, (byte) ~page.get(offset));
            assertThat(TermRun.isIntact(page)).isFalse();
            page.put(offset, (byte) ~page.get(offset));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 0", "0 2", "0"})
    void mergeRefusesInvalidOrdinals(String ordinals) {
        StoredRun stored = Layer.writeLayer(createChunks(2, 10, 100, new SplittableRandom(1))).stored;
        int[] newOrdinals = Arrays.stream(ordinals.split(" ", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
        List<MergeInput> inputs = List.of(new MergeInput(stored.run(), newOrdinals, stored::readRange));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TermRunMerger.mergeRuns(inputs, (_, _, _) -> {}))
                .withMessageContaining("newOrdinal");
    }

    /** Searches with a random filter, count and required terms, and checks every score. Returns the share of the best scores found. */
    private static double measureRecall(
            List<Layer> layers, int[] words, boolean hasExactStatistics, SplittableRandom random) {
        double selectivity = new double[] {1, 1, 0.7, 0.1, 0.001}[random.nextInt(5)];
        int count = 1 + random.nextInt(80);
        int[] requiredWords =
                random.ints(Math.max(0, random.nextInt(-4, 3)), 0, 12).toArray();
        SearchKeywordsRequest.Builder request = createRequest(words)
                .addAllRequiredTerms(createRequest(requiredWords).getTermsList())
                .setRequiredTermsSuffice(requiredWords.length > 0 && random.nextBoolean());
        List<ChunkSource> sources =
                layers.stream().map(layer -> createSource(layer, random)).toList();
        TermSearch search = new TermSearch(
                request.build(),
                sources,
                new MemoryStorage(
                        index -> layers.get(index).stored,
                        (index, ordinal) -> layers.get(index).chunks.get(ordinal).access < selectivity));
        List<Chunk> liveChunks = layers.stream()
                .flatMap(layer -> layer.chunks.stream())
                .filter(chunk -> !chunk.dead)
                .toList();
        KeywordStatistics statistics = computeStatistics(liveChunks, words);
        if (hasExactStatistics) {
            assertThat(search.computeStatistics()).isEqualTo(statistics);
        }
        ToDoubleFunction<Chunk> scorer = createScorer(statistics, words);
        Predicate<Chunk> matches = chunk -> !chunk.dead
                && chunk.access < selectivity
                && Arrays.stream(requiredWords).allMatch(word -> chunk.countWord(word) > 0)
                && (request.getRequiredTermsSuffice() || scorer.applyAsDouble(chunk) > 0);
        double[] expectedScores =
                liveChunks.stream().filter(matches).mapToDouble(scorer).sorted().toArray();

        List<ScoredChunk> found = search.findChunks(statistics, count);

        assertThat(found)
                .hasSize(Math.min(count, expectedScores.length))
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparingDouble(chunk -> -chunk.score()));
        for (ScoredChunk result : found) {
            Chunk chunk = layers.get(result.sourceIndex()).chunks.get(result.ordinal());
            assertThat(chunk).matches(matches);
            assertThat((double) result.score()).isCloseTo(scorer.applyAsDouble(chunk), within(TOLERANCE));
        }
        return found.stream()
                .mapToInt(result ->
                        result.score() > expectedScores[expectedScores.length - found.size()] - TOLERANCE ? 1 : 0)
                .average()
                .orElse(1);
    }

    private static ChunkSource createSource(Layer layer, SplittableRandom random) {
        BitSet deadChunks = MemoryStorage.toBitSet(
                IntStream.range(0, layer.chunks.size()).filter(ordinal -> layer.chunks.get(ordinal).dead));
        return deadChunks.isEmpty() && layer.chunks.size() < 1000 && random.nextBoolean()
                ? new ChunkSource.Buffered(listTerms(layer.chunks))
                : new ChunkSource.Run(layer.stored.run(), deadChunks);
    }

    private static KeywordStatistics computeStatistics(List<Chunk> chunks, int[] words) {
        KeywordStatistics.Builder statistics = KeywordStatistics.newBuilder()
                .setChunkCount(chunks.size())
                .setTermCount(
                        chunks.stream().mapToLong(chunk -> chunk.words.length).sum());
        for (int word : words) {
            statistics.addMatchCounts(
                    chunks.stream().filter(chunk -> chunk.countWord(word) > 0).count());
        }
        return statistics.build();
    }

    private static ToDoubleFunction<Chunk> createScorer(KeywordStatistics statistics, int[] words) {
        long chunkCount = Math.max(1, statistics.getChunkCount());
        CollectionStatistics collection = new CollectionStatistics(
                "", chunkCount, chunkCount, Math.max(chunkCount, statistics.getTermCount()), chunkCount);
        BM25Similarity similarity = new BM25Similarity();
        Similarity.SimScorer[] scorers = new Similarity.SimScorer[words.length];
        double totalWeight = 0;
        for (int index = 0; index < words.length; index++) {
            long matchCount = statistics.getMatchCounts(index);
            if (matchCount > 0) {
                TermStatistics term = new TermStatistics(new BytesRef(), matchCount, matchCount);
                scorers[index] = similarity.scorer(1, collection, term);
                totalWeight +=
                        similarity.idfExplain(collection, term).getValue().doubleValue();
            }
        }
        double maxScore = totalWeight;
        return chunk -> {
            double score = 0;
            for (int index = 0; index < words.length; index++) {
                int frequency = Math.min(chunk.countWord(words[index]), ChunkTerms.MAX_TEXT_FREQUENCY);
                if (frequency > 0) {
                    score += scorers[index].score(frequency, SmallFloat.intToByte4(chunk.words.length)) / maxScore;
                }
            }
            return score;
        };
    }

    /** Interleaves the live chunks at random. The output must equal that of the writer. */
    private static Layer mergeLayers(List<Layer> layers, SplittableRandom random) {
        List<MergeInput> inputs = layers.stream()
                .map(layer -> new MergeInput(layer.stored.run(), new int[layer.chunks.size()], layer.stored::readRange))
                .toList();
        int[] nextOrdinals = new int[layers.size()];
        List<Chunk> chunks = new ArrayList<>();
        for (int remaining =
                        layers.stream().mapToInt(layer -> layer.chunks.size()).sum();
                remaining > 0; ) {
            int index = random.nextInt(layers.size());
            if (nextOrdinals[index] < layers.get(index).chunks.size()) {
                Chunk chunk = layers.get(index).chunks.get(nextOrdinals[index]);
                inputs.get(index).newOrdinals()[nextOrdinals[index]++] = chunk.dead ? -1 : chunks.size();
                if (!chunk.dead) {
                    chunks.add(chunk);
                }
                remaining--;
            }
        }
        StoredRun merged = StoredRun.writeRun(output -> TermRunMerger.mergeRuns(inputs, output));
        assertThat(merged.bytes()).isEqualTo(Layer.writeLayer(chunks).stored.bytes());
        assertThat(merged.run().computeDigests(merged::readRange))
                .isEqualTo(listTerms(chunks).stream()
                        .mapToLong(ChunkTerms::computeDigest)
                        .toArray());
        return new Layer(chunks, merged);
    }

    /** Some chunks have no term, and a few are so long that a frequency exceeds its limit. */
    private static List<Chunk> createChunks(int count, int maxLength, int vocabularySize, SplittableRandom random) {
        List<Chunk> chunks = new ArrayList<>();
        while (chunks.size() < count) {
            int length = random.nextInt(500) == 0 ? 700 : random.nextInt(maxLength);
            chunks.add(new Chunk(drawWords(length, vocabularySize, random), random.nextDouble()));
        }
        return chunks;
    }

    private static int[] createQuery(int vocabularySize, SplittableRandom random) {
        return Arrays.stream(drawWords(1 + random.nextInt(8), 2 * vocabularySize, random))
                .distinct()
                .toArray();
    }

    /** The words have Zipf frequencies. */
    private static int[] drawWords(int count, int vocabularySize, SplittableRandom random) {
        return random.doubles(count)
                .mapToInt(exponent -> (int) Math.pow(vocabularySize, exponent) - 1)
                .toArray();
    }

    private static SearchKeywordsRequest.Builder createRequest(int[] words) {
        return SearchKeywordsRequest.newBuilder()
                .addAllTerms(Arrays.stream(words)
                        .mapToObj(word -> ByteString.copyFromUtf8("w" + word))
                        .toList());
    }

    private static List<ByteBuffer> listTerms(List<Chunk> chunks) {
        return chunks.stream().map(chunk -> chunk.terms).toList();
    }
}
