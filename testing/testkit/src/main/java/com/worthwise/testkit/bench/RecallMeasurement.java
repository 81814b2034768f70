package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.BruteForceSearch;
import com.worthwise.testkit.workload.BruteForceSearch.Recall;
import com.worthwise.testkit.workload.BruteForceSearch.Sample;
import com.worthwise.testkit.workload.QueryFamily;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SizeClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** Measures recall in each size class and query family after a run, so that it reflects the index and not the lag of recent edits. */
final class RecallMeasurement {
    private static final int CONCURRENCY = 4;
    private static final SearchResult NO_RESULT = new SearchResult(List.of(), true, null);

    private RecallMeasurement() {}

    static void recordRecall(RunContext context, int dimensions, RandomGenerator random) {
        BruteForceSearch bruteForce = new BruteForceSearch(context.pages(), dimensions);
        for (SizeClass sizeClass : SizeClass.values()) {
            for (QueryFamily family : context.workload().listQueryFamilies(sizeClass)) {
                String suffix =
                        family == QueryFamily.PASSAGE ? "" : "_" + family.name().toLowerCase(Locale.ROOT);
                recordSearches(
                        context,
                        bruteForce,
                        context.workload()
                                .createSearches(
                                        sizeClass, family, context.plan().recallSampleCount(), random),
                        RunRecorder.formatName(sizeClass) + suffix);
            }
        }
    }

    private static void recordSearches(
            RunContext context, BruteForceSearch bruteForce, List<Search> searches, String name) {
        List<Sample> samples = new ArrayList<>();
        for (List<Search> group :
                searches.stream().gather(Gatherers.windowFixed(CONCURRENCY)).toList()) {
            group.stream()
                    .map(search -> sendSearch(context, search))
                    .toList()
                    .forEach(sample -> samples.add(sample.join()));
        }
        for (Recall recall : bruteForce.measureRecall(samples)) {
            context.recorder().addToCounter(RunRecorder.RECALL_SAMPLES_PREFIX + name, 1);
            context.recorder()
                    .addToCounter(
                            RunRecorder.RECALL_MILLIONTHS_PREFIX + name,
                            1_000_000L * recall.foundCount() / recall.expectedCount());
        }
    }

    /** A search that fails has a recall of 0. */
    private static CompletableFuture<Sample> sendSearch(RunContext context, Search search) {
        return context.system().sendSearch(search).exceptionally(_ -> NO_RESULT).thenApply(result -> {
            context.workload().checkSearch(search, result);
            return new Sample(search, result);
        });
    }
}
