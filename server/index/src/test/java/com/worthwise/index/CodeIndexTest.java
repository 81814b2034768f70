package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeIndexTest {
    private static final int DIMENSIONS = 256;
    private static final int ENTRY_COUNT = 40_000;
    private static final int QUERY_COUNT = 30;

    private final VectorCodec codec = new VectorCodec(DIMENSIONS);
    private final TestVectors generator = new TestVectors(7, DIMENSIONS);
    private final SplittableRandom random = new SplittableRandom(8);
    private CodeIndex index = new CodeIndex(codec, 2000, List.of());
    private final Map<Integer, Entry> entries = new LinkedHashMap<>();

    @Test
    void recallHoldsWhileClusteringAndAfterIt() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.95);
        while (index.getUnclusteredCount() > ENTRY_COUNT / 2) {
            index.applyMaintenance(computePlan());
        }
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), _ -> true))
                .isGreaterThan(0.95);
        finishMaintenance();
        for (int resultCount : new int[] {10, 100, 200}) {
            assertThat(measureRecall(resultCount, () -> generator.createTopical(0, 100), _ -> true))
                    .isGreaterThan(0.95);
        }
        int scannedCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            QueryVector query = codec.prepareQuery(generator.createTopical(0, 100));
            scannedCount += index.findCandidates(query, 10, _ -> true).scannedCount();
        }
        assertThat(scannedCount / QUERY_COUNT).isLessThan(ENTRY_COUNT * 2 / 3);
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
    void dataWithoutClustersIsScannedMoreWidely() {
        addEntries(ENTRY_COUNT, generator::createIsotropic);
        finishMaintenance();
        Shortlist shortlist = index.findCandidates(codec.prepareQuery(generator.createIsotropic()), 10, _ -> true);
        assertThat(shortlist.scannedCount()).isGreaterThan(ENTRY_COUNT * 2 / 3);
        assertThat(measureRecall(10, generator::createIsotropic, _ -> true)).isGreaterThan(0.95);
    }

    @Test
    void centeredIndexAlsoFindsVectorsWithoutTheCommonComponent() {
        float[] common = generator.createIsotropic();
        Supplier<float[]> typical = () -> TestVectors.addVectors(generator.createTopical(0, 50), common, 1.5f);
        Supplier<float[]> drifted = () -> generator.createTopical(50, 50);
        index = new CodeIndex(
                codec,
                2000,
                Stream.generate(typical).limit(128).map(codec::encodeVector).toList());
        addEntries(ENTRY_COUNT / 2, typical);
        addEntries(ENTRY_COUNT / 2, drifted);
        finishMaintenance();

        assertThat(measureRecall(10, typical, _ -> true)).isGreaterThan(0.95);
        assertThat(measureRecall(10, drifted, _ -> true)).isGreaterThan(0.95);
        assertThat(index.findCandidates(codec.prepareQuery(typical.get()), 10, _ -> true)
                        .entryIds())
                .hasSizeLessThan(1000);
    }

    @Test
    void filterThatMatchesOneInThousandCostsNoRecall() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        finishMaintenance();
        EntryFilter filter = entryId -> entryId % 1000 == 7;
        assertThat(measureRecall(10, () -> generator.createTopical(0, 100), filter))
                .isGreaterThan(0.97);
        QueryVector query = codec.prepareQuery(generator.createIsotropic());
        assertThat(index.findCandidates(query, 10, filter).complete()).isFalse();
        Shortlist all = index.findCandidates(query, 50, filter);
        assertThat(all.complete()).isTrue();
        assertThat(all.entryIds()).hasSize(ENTRY_COUNT / 1000);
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

    @Test
    void returnsExactlyTheLiveEntriesAfterRandomChanges() {
        for (int round = 0; round < 12; round++) {
            addEntries(random.nextInt(4000), () -> generator.createTopical(0, 10));
            for (int step = random.nextInt(80); step > 0 && index.needsMaintenance(); step--) {
                index.applyMaintenance(computePlan());
            }
            MaintenancePlan outdatedPlan = computePlan();
            double removedShare = round % 4 == 3 ? 0.98 : 0.2;
            List.copyOf(entries.keySet()).stream()
                    .filter(_ -> random.nextDouble() < removedShare)
                    .forEach(this::removeEntry);
            addEntries(50, generator::createIsotropic);
            index.applyMaintenance(outdatedPlan);
            Shortlist all = index.findCandidates(codec.prepareQuery(generator.createIsotropic()), 100_000, _ -> true);
            assertThat(Arrays.stream(all.entryIds()).sorted().boxed().toList())
                    .isEqualTo(entries.keySet().stream().sorted().toList());
        }
    }

    @Test
    void parallelTasksBuildTheSameIndex() {
        addEntries(ENTRY_COUNT, () -> generator.createTopical(0, 100));
        CodeIndex parallelIndex = new CodeIndex(codec, 2000, List.of());
        entries.values().forEach(entry -> parallelIndex.addEntry(entry.code, 0));
        finishMaintenance();
        int maxTaskCount = 0;
        while (parallelIndex.needsMaintenance()) {
            MaintenancePlan plan = parallelIndex.planMaintenance();
            for (List<Runnable> tasks = plan.createNextTasks(); !tasks.isEmpty(); tasks = plan.createNextTasks()) {
                maxTaskCount = Math.max(maxTaskCount, tasks.size());
                tasks.parallelStream().forEach(Runnable::run);
            }
            parallelIndex.applyMaintenance(plan);
        }
        assertThat(maxTaskCount).isGreaterThan(8);
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            QueryVector query = codec.prepareQuery(generator.createTopical(0, 100));
            Shortlist expected = index.findCandidates(query, 10, _ -> true);
            Shortlist actual = parallelIndex.findCandidates(query, 10, _ -> true);
            assertThat(actual.entryIds()).isEqualTo(expected.entryIds()).doesNotHaveDuplicates();
            assertThat(actual.scannedCount()).isEqualTo(expected.scannedCount());
        }
    }

    @Test
    void indexThatIsEmptiedDuringAPlanClustersNewEntries() {
        for (int round = 0; round < 3; round++) {
            int firstTopic = 50 * round;
            addEntries(10_000, () -> generator.createTopical(firstTopic, 50));
            finishMaintenance();
            assertThat(index.getUnclusteredCount()).isLessThan(64);
            assertThat(measureRecall(10, () -> generator.createTopical(firstTopic, 50), _ -> true))
                    .isGreaterThan(0.95);
            addEntries(3000, () -> generator.createTopical(firstTopic, 50));
            MaintenancePlan outdatedPlan = computePlan();
            List.copyOf(entries.keySet()).forEach(this::removeEntry);
            index.applyMaintenance(outdatedPlan);
            if (round == 0) {
                finishMaintenance();
            }
            assertThat(findNearest(generator.createIsotropic(), 10, _ -> true)).isEmpty();
        }
    }

    private void addEntries(int count, Supplier<float[]> vectors) {
        for (int added = 0; added < count; added++) {
            addEntry(vectors.get());
        }
    }

    private int addEntry(float[] vector) {
        byte[] code = codec.encodeVector(vector);
        int entryId = index.addEntry(code, 0);
        assertThat(entries.put(entryId, new Entry(vector, code))).isNull();
        return entryId;
    }

    private void removeEntry(int entryId) {
        index.removeEntry(entryId);
        entries.remove(entryId);
    }

    private MaintenancePlan computePlan() {
        MaintenancePlan plan = index.planMaintenance();
        plan.computeMoves();
        return plan;
    }

    private void finishMaintenance() {
        while (index.needsMaintenance()) {
            index.applyMaintenance(computePlan());
        }
    }

    private double measureRecall(int resultCount, Supplier<float[]> queries, EntryFilter filter) {
        long foundCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            float[] query = queries.get();
            Set<Integer> found = new HashSet<>(findNearest(query, resultCount, filter));
            foundCount += entries.entrySet().stream()
                    .filter(entry -> filter.matchesEntry(entry.getKey()))
                    .mapToLong(entry -> Ranking.packRanked(
                            -TestVectors.computeInnerProduct(query, entry.getValue().vector), entry.getKey()))
                    .sorted()
                    .limit(resultCount)
                    .filter(ranked -> found.contains((int) ranked))
                    .count();
        }
        return (double) foundCount / (QUERY_COUNT * resultCount);
    }

    private List<Integer> findNearest(float[] vector, int resultCount, EntryFilter filter) {
        QueryVector query = codec.prepareQuery(vector);
        Shortlist shortlist = index.findCandidates(query, resultCount, filter);
        TreeSet<Hit> best = new TreeSet<>(Comparator.comparingDouble(Hit::score).thenComparingInt(Hit::entryId));
        for (int rank = 0; rank < shortlist.entryIds().length; rank++) {
            if (best.size() == resultCount && !shortlist.isWorthScoring(rank, best.first().score)) {
                break;
            }
            int entryId = shortlist.entryIds()[rank];
            best.add(new Hit(query.scoreCode(entries.get(entryId).code, 0, codec.getCodeBytes()), entryId));
            if (best.size() > resultCount) {
                best.pollFirst();
            }
        }
        return best.reversed().stream().map(Hit::entryId).toList();
    }

    private record Entry(float[] vector, byte[] code) {}

    private record Hit(float score, int entryId) {}
}
