package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.worthwise.index.terms.DocumentSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeIndexTest {
    private static final int DIMENSIONS = 256;

    /** The sign codes have tails, of five words. */
    private static final int LONG_DIMENSIONS = 576;

    private static final int ENTRY_COUNT = 40_000;
    private static final int QUERY_COUNT = 30;

    private VectorCodec codec = new VectorCodec(DIMENSIONS);
    private TestVectors generator = new TestVectors(7, DIMENSIONS);
    private final SplittableRandom random = new SplittableRandom(8);
    private Codebook codebook = trainCodebook(List.of());
    private CodeIndex index = new CodeIndex(codebook, 2000);
    private final Map<Integer, Entry> entries = new LinkedHashMap<>();
    private int nextEntryId = 1;
    private int scoredCount;
    private long totalScannedCount;
    private ScanOptions options = ScanOptions.DEFAULT;

    @ParameterizedTest
    @ValueSource(ints = {DIMENSIONS, LONG_DIMENSIONS})
    void recallHoldsBeforeDuringAndAfterARebuild(int dimensions) {
        setDimensions(dimensions);
        addEntries(ENTRY_COUNT / 2, () -> generator.createTopical(0, 100));
        finishMaintenance();
        addEntries(ENTRY_COUNT / 2, () -> generator.createTopical(0, 100));
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.95);
        startRebuild();
        moveEntries(entryId -> entryId % 2 == 0);
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.95);
        finishRebuild();
        for (int resultCount : new int[] {10, 100, 200}) {
            assertThat(measureRecall(resultCount, () -> generator.createTopical(0, 100), _ -> true))
                    .isGreaterThan(0.95);
        }
        int scannedCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            QueryVector query = codec.prepareQuery(generator.createTopical(0, 100));
            scannedCount += findCandidates(query, 10, _ -> true).scannedCount();
        }
        assertThat(scannedCount / QUERY_COUNT).isLessThan(ENTRY_COUNT * 2 / 3);
    }

    @Test
    void reducedScanOfClusteredDataReadsFewerCodes() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();
        measureRecall(10, () -> generator.createTopical(0, 100), _ -> true);
        totalScannedCount = 0;
        measureRecall(10, () -> generator.createTopical(0, 100), _ -> true);
        long fullCount = totalScannedCount;

        options = new ScanOptions(1, true);
        totalScannedCount = 0;

        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.85);
        assertThat(totalScannedCount).isLessThan(fullCount * 2 / 3);
        Shortlist all = findCandidates(codec.prepareQuery(generator.createIsotropic()), 2 * ENTRY_COUNT, _ -> true);
        assertThat(all.documentIds()).hasSize(ENTRY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void namedEntriesThatPassTheFilterAreEstimatedInBothFilesOfARebuild(int planeCount) {
        index.setResidualPlaneCount(planeCount);
        addEntries(5000, () -> generator.createTopical(0, 100));
        finishMaintenance();
        startRebuild();
        moveEntries(entryId -> entryId % 3 == 0);
        removeEntry(2);
        DocumentSet documents = new DocumentSet(nextEntryId);
        IntStream.range(1, nextEntryId).filter(entryId -> entryId % 2 == 0).forEach(documents::addDocument);
        int[] namedIds = IntStream.rangeClosed(0, 400).toArray();
        float[] query = entries.get(4).vector;

        Shortlist shortlist = index.findCandidates(
                codec.prepareQuery(query),
                10,
                documents,
                new ScanOptions(1, true),
                namedIds,
                IntStream.of(namedIds).map(entryId -> -entryId).toArray());

        assertThat(shortlist.documentIds())
                .doesNotHaveDuplicates()
                .contains(IntStream.rangeClosed(2, 200).map(half -> 2 * half).toArray());
        int exceededCount = 0;
        for (int rank = 0; rank < shortlist.documentIds().length; rank++) {
            int entryId = shortlist.documentIds()[rank];
            assertThat(documents.containsDocument(entryId)).isTrue();
            float error = Math.abs(TestVectors.computeInnerProduct(query, entries.get(entryId).vector)
                    - shortlist.estimates()[rank]);
            exceededCount += entryId <= 400
                            && error
                                    > 2
                                            * (shortlist.upperBounds()[rank]
                                                    - shortlist.estimates()[rank])
                    ? 1
                    : 0;
        }
        assertThat(exceededCount).isLessThan(10);
    }

    @Test
    void compactionBetweenChangesKeepsEveryEntry() {
        index.setResidualPlaneCount(1);
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();

        for (Runnable task : index.startCompaction()) {
            List.copyOf(entries.keySet()).subList(0, 1000).forEach(this::removeEntry);
            addEntries(1000, () -> generator.createTopical(0, 100));
            task.run();
        }

        Shortlist all = findCandidates(codec.prepareQuery(generator.createIsotropic()), 2 * ENTRY_COUNT, _ -> true);
        assertThat(IntStream.of(all.documentIds()).sorted().boxed().toList()).isEqualTo(List.copyOf(entries.keySet()));
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.95);
    }

    @Test
    void scanOfDataWithoutClustersIsNotReduced() {
        addEntries(ENTRY_COUNT / 2, generator::createIsotropic);
        finishMaintenance();
        options = new ScanOptions(1, true);

        assertThat(measureRecall(10, generator::createIsotropic, _ -> true)).isGreaterThan(0.9);
        assertThat(totalScannedCount / QUERY_COUNT).isGreaterThan(ENTRY_COUNT / 2 * 9 / 10);
    }

    @Test
    void recallHoldsThroughRoundsOfOnePercentChurnWithDriftingTopics() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 75));
        finishMaintenance();
        for (int round = 1; round <= 150; round++) {
            int firstTopic = round / 2;
            List.copyOf(entries.keySet()).subList(0, ENTRY_COUNT / 100).forEach(this::removeEntry);
            addEntries(ENTRY_COUNT / 100, () -> generator.createTopical(firstTopic, 75));
            finishMaintenance();
            if (round % 50 == 0) {
                assertThat(measureRecall(10, () -> generator.createTopical(firstTopic, 75), _ -> true))
                        .as("round %d", round)
                        .isGreaterThan(0.95);
            }
        }
        assertThat(index.getEntryCount()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void eachResidualPlaneSavesFullCodesAtEqualRecall() {
        addEntries(ENTRY_COUNT / 2, () -> generator.createTopical(0, 20));
        finishMaintenance();
        int[] scoredCounts = new int[CodeIndex.MAX_RESIDUAL_PLANE_COUNT + 1];
        scoredCounts[0] = countScoredCodes();

        index.setResidualPlaneCount(2);
        addResidualPlanes(entryId -> entryId % 2 == 0);
        assertThat(countScoredCodes()).isBetween(scoredCounts[0] / 3, scoredCounts[0] * 3 / 4);
        addResidualPlanes(_ -> true);
        List.copyOf(entries.keySet()).subList(0, ENTRY_COUNT / 4).forEach(this::removeEntry);
        addEntries(ENTRY_COUNT / 4, () -> generator.createTopical(0, 20));
        startRebuild();
        moveEntries(entryId -> entryId % 2 == 0);
        scoredCounts[2] = countScoredCodes();
        finishRebuild();

        long planeBytes = (long) index.getEntryCount() * CodeIndex.estimateResidualPlaneBytes(codec);
        index.setResidualPlaneCount(1);
        scoredCounts[1] = countScoredCodes();
        assertThat(index.computeResidualPlaneBytes()).isCloseTo(planeBytes, withinPercentage(5));
        assertThat(scoredCounts[1]).isLessThan(scoredCounts[0] / 2);
        assertThat(scoredCounts[2]).isLessThan(scoredCounts[0] / 3).isLessThan(scoredCounts[1]);
        index.setResidualPlaneCount(0);
        assertThat(index.computeResidualPlaneBytes()).isZero();
    }

    @Test
    void dataWithoutClustersIsScannedMoreWidely() {
        addEntries(ENTRY_COUNT, generator::createIsotropic);
        finishMaintenance();
        Shortlist shortlist = findCandidates(codec.prepareQuery(generator.createIsotropic()), 10, _ -> true);
        assertThat(shortlist.scannedCount()).isGreaterThan(ENTRY_COUNT * 2 / 3);
        assertThat(measureRecall(10, generator::createIsotropic, _ -> true)).isGreaterThan(0.95);
    }

    @Test
    void centeredIndexAlsoFindsVectorsWithoutTheCommonComponent() {
        float[] common = generator.createIsotropic();
        Supplier<float[]> typical = () -> TestVectors.addVectors(generator.createTopical(0, 50), common, 1.5f);
        Supplier<float[]> drifted = () -> generator.createTopical(50, 50);
        addEntries(ENTRY_COUNT / 2, typical);
        finishMaintenance();
        addEntries(ENTRY_COUNT / 2, drifted);
        finishMaintenance();

        assertThat(measureRecall(10, typical, _ -> true)).isGreaterThan(0.95);
        assertThat(measureRecall(10, drifted, _ -> true)).isGreaterThan(0.95);
        assertThat(findCandidates(codec.prepareQuery(typical.get()), 10, _ -> true)
                        .documentIds())
                .hasSizeLessThan(1000);
    }

    @Test
    void filterThatMatchesOneInThousandCostsNoRecall() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();
        IntPredicate filter = entryId -> entryId % 1000 == 7;
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), filter))
                .isGreaterThan(0.97);
        QueryVector query = codec.prepareQuery(generator.createIsotropic());
        assertThat(findCandidates(query, 10, filter).complete()).isFalse();
        Shortlist all = findCandidates(query, 50, filter);
        assertThat(all.complete()).isTrue();
        assertThat(all.documentIds()).hasSize(ENTRY_COUNT / 1000);
    }

    @Test
    void filterThatExcludesTheTopicOfTheQueryKeepsRecallWithFewFullCodes() {
        setDimensions(LONG_DIMENSIONS);
        index.setResidualPlaneCount(CodeIndex.MAX_RESIDUAL_PLANE_COUNT);
        int matchCount = ENTRY_COUNT / 10;
        addEntries(matchCount, () -> generator.createTopical(100, 10));
        addEntries(ENTRY_COUNT - matchCount, () -> generator.createTopical(0, 100));
        finishMaintenance();

        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), entryId -> entryId <= matchCount))
                .isGreaterThan(0.95);
        // Narrower margins score 29 full codes, but miss the recall above.
        assertThat(scoredCount / QUERY_COUNT).isLessThan(36);
    }

    @Test
    void recallRecoversWhenEasyQueriesAreFollowedByUnrelatedOnes() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();
        for (int count = 0; count < 300; count++) {
            findNearest(count < 200 ? generator.createTopical(0, 100) : generator.createIsotropic(), 10, _ -> true);
        }

        assertThat(measureRecall(50, generator::createIsotropic, _ -> true)).isGreaterThan(0.95);
    }

    @ParameterizedTest
    @ValueSource(floats = {0, 0.05f})
    void thousandsOfCopiesDoNotHideTheirNeighbors(float noiseWeight) {
        float[] template = generator.createTopical(0, 1);
        addEntries(20_000, () -> TestVectors.addVectors(template, generator.createIsotropic(), noiseWeight));
        finishMaintenance();
        addEntries(5000, () -> generator.createTopical(0, 20));
        List<Integer> neighborIds = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            neighborIds.add(addEntry(TestVectors.addVectors(template, generator.createIsotropic(), 0.4f)));
        }
        finishMaintenance();
        for (int entryId : neighborIds) {
            assertThat(findNearest(entries.get(entryId).vector, 10, _ -> true).getFirst())
                    .isEqualTo(entryId);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {DIMENSIONS, LONG_DIMENSIONS})
    void returnsExactlyTheLiveEntriesAfterRandomChanges(int dimensions) {
        setDimensions(dimensions);
        index.setResidualPlaneCount(1);
        for (int round = 0; round < 12; round++) {
            addEntries(random.nextInt(4000), () -> generator.createTopical(0, 10));
            startRebuild();
            moveEntries(_ -> random.nextBoolean());
            double removedShare = round % 4 == 3 ? 0.98 : 0.2;
            List.copyOf(entries.keySet()).stream()
                    .filter(_ -> random.nextDouble() < removedShare)
                    .forEach(this::removeEntry);
            addEntries(50, generator::createIsotropic);
            Shortlist all = findCandidates(codec.prepareQuery(generator.createIsotropic()), 100_000, _ -> true);
            assertThat(Arrays.stream(all.documentIds()).sorted().boxed().toList())
                    .isEqualTo(entries.keySet().stream().sorted().toList());
            finishRebuild();
        }
    }

    @Test
    void parallelTasksTrainTheSameCodebookWhichSurvivesSerialization() {
        List<byte[]> codes = Stream.generate(() -> codec.encodeVector(generator.createTopical(0, 100)))
                .limit(4 * ENTRY_COUNT)
                .toList();
        CodebookTrainer trainer = new CodebookTrainer(codec, codes.size());
        codes.forEach(code -> trainer.offerCode(code, 0));
        int maxTaskCount = 0;
        for (List<Runnable> tasks = trainer.createNextTasks(); !tasks.isEmpty(); tasks = trainer.createNextTasks()) {
            maxTaskCount = Math.max(maxTaskCount, tasks.size());
            tasks.parallelStream().forEach(Runnable::run);
        }
        assertThat(maxTaskCount).isGreaterThan(8);
        Codebook parsed = Codebook.fromBytes(
                codec, ByteBuffer.wrap(trainer.createCodebook().toBytes()));
        assertThat(parsed.toBytes()).isEqualTo(trainCodebook(codes).toBytes());
    }

    @Test
    void newTopicsCountAsDriftButChurnDoesNot() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 40));
        finishMaintenance();
        for (int firstTopic : new int[] {0, 40}) {
            List.copyOf(entries.keySet()).subList(0, ENTRY_COUNT / 2).forEach(this::removeEntry);
            addEntries(ENTRY_COUNT / 2, () -> generator.createTopical(firstTopic, 40));
            assertThat(index.hasDrifted()).isEqualTo(firstTopic > 0);
            assertThat(measureRecall(10, () -> generator.createTopical(firstTopic, 40), _ -> true))
                    .isGreaterThan(0.95);
        }
        finishMaintenance();
        assertThat(index.hasDrifted()).isFalse();
    }

    @Test
    void topicsThatTheCodebookDoesNotKnowAreFoundWithoutAFullScan() {
        addEntries(2 * ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();
        for (int count = 0; count < 50; count++) {
            findCandidates(codec.prepareQuery(generator.createTopical(0, 100)), 10, _ -> true);
        }
        Supplier<float[]> novel = () -> generator.createTopical(100, 10);
        addEntries(ENTRY_COUNT / 16, novel);
        assertThat(index.hasDrifted()).isFalse();

        assertThat(measureRecall(10, novel, _ -> true)).isGreaterThan(0.95);
        for (int count = 0; count < QUERY_COUNT; count++) {
            assertThat(findCandidates(codec.prepareQuery(novel.get()), 10, _ -> true)
                            .scannedCount())
                    .isLessThan(index.getEntryCount() / 2);
        }
        startRebuild();
        moveEntries(entryId -> entryId % 2 == 0);
        assertThat(measureRecall(10, novel, _ -> true)).isGreaterThan(0.95);
    }

    /** Each subject is in ten entries of arbitrary topics, and each query also names a topic, which has many worse entries. */
    @Test
    void rareSubjectIsFoundBesideALargeTopicOfTheQuery() {
        setDimensions(LONG_DIMENSIONS);
        List<float[]> topics =
                Stream.generate(generator::createIsotropic).limit(100).toList();
        Supplier<float[]> topicSampler = () -> topics.get(random.nextInt(topics.size()));
        Supplier<float[]> page = () -> TestVectors.addVectors(topicSampler.get(), generator.createIsotropic(), 0.8f);
        addEntries(ENTRY_COUNT, page);
        List<float[]> subjects =
                Stream.generate(generator::createIsotropic).limit(QUERY_COUNT).toList();
        subjects.forEach(subject -> addEntries(10, () -> TestVectors.addVectors(page.get(), subject, 0.75f)));
        finishMaintenance();
        for (int count = 0; count < 50; count++) {
            findCandidates(codec.prepareQuery(page.get()), 10, _ -> true);
        }
        Iterator<float[]> querySubjects = subjects.iterator();

        assertThat(measureRecall(
                        10, () -> TestVectors.addVectors(querySubjects.next(), topicSampler.get(), 0.55f), _ -> true))
                .isGreaterThan(0.95);
    }

    @Test
    void indexThatIsEmptiedDuringARebuildReleasesItsMemory() {
        index.setResidualPlaneCount(2);
        addEntries(10_000, () -> generator.createTopical(0, 50));
        startRebuild();
        moveEntries(_ -> random.nextBoolean());
        List.copyOf(entries.keySet()).forEach(this::removeEntry);
        finishRebuild();
        assertThat(index.getNativeBytes() + index.computeResidualPlaneBytes()).isZero();
        assertThat(findNearest(generator.createIsotropic(), 10, _ -> true)).isEmpty();
    }

    private void setDimensions(int dimensions) {
        codec = new VectorCodec(dimensions, codec.getBitsPerDimension());
        generator = new TestVectors(7, dimensions);
        codebook = trainCodebook(List.of());
        index = new CodeIndex(codebook, 2000);
    }

    private int countScoredCodes() {
        scoredCount = 0;
        assertThat(measureRecall(10, () -> generator.createTopical(0, 20), _ -> true))
                .isGreaterThan(0.95);
        return scoredCount;
    }

    private void addResidualPlanes(IntPredicate isSelected) {
        entries.forEach((entryId, entry) -> {
            if (isSelected.test(entryId)) {
                int assignment = index.findAssignment(entryId, -entryId);
                index.addResidualPlanes(entryId, -entryId, codebook.encodeEntry(entry.code, 0, assignment));
            }
        });
    }

    private void addEntries(int count, Supplier<float[]> vectors) {
        for (int added = 0; added < count; added++) {
            addEntry(vectors.get());
        }
    }

    private int addEntry(float[] vector) {
        byte[] code = codec.encodeVector(vector);
        int entryId = nextEntryId++;
        index.addEntry(entryId, -entryId, codebook.encodeEntry(code, 0));
        assertThat(entries.put(entryId, new Entry(vector, code))).isNull();
        return entryId;
    }

    private void removeEntry(int entryId) {
        index.updateDocument(entryId, entryId, _ -> false);
        entries.remove(entryId);
    }

    private Codebook trainCodebook(List<byte[]> codes) {
        CodebookTrainer trainer = new CodebookTrainer(codec, codes.size());
        codes.forEach(code -> trainer.offerCode(code, 0));
        trainer.runTasks();
        return trainer.createCodebook();
    }

    private void startRebuild() {
        codebook = trainCodebook(entries.values().stream().map(Entry::code).toList());
        index.startRebuild(codebook);
    }

    private void moveEntries(IntPredicate isMoved) {
        entries.forEach((entryId, entry) -> {
            if (isMoved.test(entryId)) {
                index.moveEntry(entryId, -entryId, codebook.encodeEntry(entry.code, 0));
            }
        });
    }

    private void finishRebuild() {
        moveEntries(_ -> true);
        index.finishRebuild();
    }

    private void finishMaintenance() {
        if (index.hasDrifted() || !codebook.suitsEntryCount(index.getEntryCount())) {
            startRebuild();
            finishRebuild();
        }
    }

    private Shortlist findCandidates(QueryVector query, int resultCount, IntPredicate filter) {
        DocumentSet documents = new DocumentSet(nextEntryId);
        IntStream.range(1, nextEntryId).filter(filter).forEach(documents::addDocument);
        Shortlist shortlist = index.findCandidates(query, resultCount, documents, options);
        totalScannedCount += shortlist.scannedCount();
        return shortlist;
    }

    private double measureRecall(int resultCount, Supplier<float[]> queries, IntPredicate filter) {
        long foundCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            float[] query = queries.get();
            Set<Integer> found = new HashSet<>(findNearest(query, resultCount, filter));
            foundCount += entries.entrySet().stream()
                    .filter(entry -> filter.test(entry.getKey()))
                    .mapToLong(entry -> Ranking.packRanked(
                            -TestVectors.computeInnerProduct(query, entry.getValue().vector), entry.getKey()))
                    .sorted()
                    .limit(resultCount)
                    .filter(ranked -> found.contains((int) ranked))
                    .count();
        }
        return (double) foundCount / (QUERY_COUNT * resultCount);
    }

    private List<Integer> findNearest(float[] vector, int resultCount, IntPredicate filter) {
        QueryVector query = codec.prepareQuery(vector);
        Shortlist shortlist = findCandidates(query, resultCount, filter);
        TreeSet<Hit> best = new TreeSet<>(Comparator.comparingDouble(Hit::score).thenComparingInt(Hit::entryId));
        float minScore = Float.NEGATIVE_INFINITY;
        for (int rank = 0, end; (end = shortlist.findBatchEnd(rank, minScore)) > rank; ) {
            for (; rank < end; rank++, scoredCount++) {
                int entryId = shortlist.documentIds()[rank];
                best.add(new Hit(query.scoreCode(entries.get(entryId).code, 0, codec.getCodeBytes()), entryId));
                if (best.size() > resultCount) {
                    best.pollFirst();
                }
            }
            minScore = best.size() == resultCount ? best.first().score : minScore;
        }
        return best.reversed().stream().map(Hit::entryId).toList();
    }

    private record Entry(float[] vector, byte[] code) {}

    private record Hit(float score, int entryId) {}
}
