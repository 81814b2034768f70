package com.worthwise.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.SystemClock;
import com.worthwise.testkit.bench.InMemorySystem.Defect;
import com.worthwise.testkit.check.Violation;
import com.worthwise.testkit.workload.BruteForceSearch;
import com.worthwise.testkit.workload.BruteForceSearch.Recall;
import com.worthwise.testkit.workload.BruteForceSearch.Sample;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.PageStates;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SizeClass;
import com.worthwise.testkit.workload.TrafficShape;
import com.worthwise.testkit.workload.Worker;
import com.worthwise.testkit.workload.Workload;
import com.worthwise.testkit.workload.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks accept every legal interleaving on a correct system, and report each kind of defect. */
class ResponseChecksTest {
    private static final int REQUEST_COUNT = 3000;
    private static final int MAX_VIOLATION_COUNT = 500;
    private static final Corpus CORPUS = new Corpus(CorpusShape.createReference(1, "test", 2000));

    private final PageStates pages = new PageStates(CORPUS, new SystemClock());
    private final List<Violation> violations = new ArrayList<>();
    private final Workload workload = new Workload(
            pages,
            TrafficShape.REFERENCE,
            Worker.SINGLE,
            InMemorySystem.DIMENSIONS,
            Duration.ofHours(1),
            violations::add);
    private final List<Runnable> pendingSteps = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.02, 0.3})
    void acceptsCorrectSystem(double failureRate) {
        InMemorySystem system = runTraffic(Defect.NONE, failureRate);

        assertThat(violations).isEmpty();
        assertThat(measureRecall(system))
                .isNotEmpty()
                .allMatch(recall -> recall.foundCount() == recall.expectedCount());
    }

    @ParameterizedTest
    @CsvSource({
        "KEEPS_DELETED_PAGES,DELETED",
        "KEEPS_OLD_VERSION,STALE",
        "LABELS_OLD_TEXT_WITH_NEW_VERSION,CONTENT",
        "IGNORES_READERS,PERMISSION",
        "REPEATS_HIT,DUPLICATE",
        "REVERSES_HITS,ORDER",
        "SCALES_SCORES,SCORE",
        "RETURNS_NO_HITS,HIT_COUNT",
        "REPORTS_OLD_COMMITTED_VERSION,FRESHNESS",
        "REUSES_VERSIONS,VERSION",
        "LOSES_CREATIONS,LOST_WRITE"
    })
    void reportsDefect(Defect defect, String expectedName) {
        runTraffic(defect, 0);

        assertThat(violations)
                .extracting(violation -> violation.promise().getShortName())
                .anyMatch(expectedName::equalsIgnoreCase);
    }

    @Test
    void recallCountsAMissedHit() {
        assertThat(measureRecall(runTraffic(Defect.SKIPS_BEST_HIT, 0)))
                .isNotEmpty()
                .allMatch(recall -> recall.foundCount() == recall.expectedCount() - 1);
    }

    @Test
    void tracksLiveChunkCount() {
        long loadedCount = loadSystem(Defect.NONE).countChunks();

        assertThat(runTraffic(Defect.NONE, 0).countChunks()).isEqualTo(loadedCount + pages.getChunkCountChange());
    }

    private static InMemorySystem loadSystem(Defect defect) {
        InMemorySystem system = new InMemorySystem(defect);
        system.loadPages(IntStream.range(0, CORPUS.getTotalPageCount())
                .mapToObj(index -> Workload.createLoad(CORPUS.createPage(index)))
                .toList());
        return system;
    }

    /** The arrival of each request and that of its response are separate steps, which run in random order. */
    private InMemorySystem runTraffic(Defect defect, double failureRate) {
        InMemorySystem system = loadSystem(defect);
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i <= REQUEST_COUNT && violations.size() < MAX_VIOLATION_COUNT; i++) {
            if (i < REQUEST_COUNT && i % 2 == 0) {
                startEdit(system, random, random.nextDouble() < failureRate);
            } else if (i < REQUEST_COUNT) {
                Search search = workload.createSearch(random);
                pendingSteps.add(() -> {
                    SearchResult result = system.sendSearch(search).join();
                    pendingSteps.add(() -> workload.checkSearch(search, result));
                });
            }
            while (pendingSteps.size() > (i < REQUEST_COUNT ? 40 : 0)) {
                pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
            }
        }
        return system;
    }

    private void startEdit(InMemorySystem system, SplittableRandom random, boolean fails) {
        Edit edit = workload.createEdit(random);
        if (!fails) {
            pendingSteps.add(
                    () -> scheduleCompletion(edit, system.sendEdit(edit).join()));
        } else if (random.nextBoolean()) {
            scheduleCompletion(edit, new WriteOutcome.Refused("injected"));
        } else {
            scheduleCompletion(edit, new WriteOutcome.Unknown("injected"));
            if (random.nextBoolean()) {
                pendingSteps.add(() -> pendingSteps.add(() -> system.sendEdit(edit)));
            }
        }
    }

    private void scheduleCompletion(Edit edit, WriteOutcome outcome) {
        pendingSteps.add(() -> {
            workload.completeEdit(edit, outcome);
            workload.releasePage(edit);
        });
    }

    private List<Recall> measureRecall(InMemorySystem system) {
        return new BruteForceSearch(pages, InMemorySystem.DIMENSIONS)
                .measureRecall(workload.createSearches(SizeClass.UP_TO_2000, 50, new SplittableRandom(2)).stream()
                        .map(search ->
                                new Sample(search, system.sendSearch(search).join()))
                        .toList());
    }
}
