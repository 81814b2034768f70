package com.worthwise.benchmarks;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** What {@code compare --json} prints: every run, and the medians over all of them, including those that failed. */
record Comparison(
        String peer,
        long chunkCount,
        List<RunSummary> runs,
        @Nullable Double editsPerCore,
        @Nullable Double peerEditsPerCore,
        @Nullable Double bytesPerChunk,
        @Nullable Double peerBytesPerChunk) {
    static final String WORTHWISE = "worthwise";

    private static final int TOO_SHORT_EXIT_CODE = 3;

    static Comparison fromRuns(String peer, long chunkCount, List<RunSummary> runs) {
        return new Comparison(
                peer,
                chunkCount,
                runs,
                computeMedian(runs, WORTHWISE, RunSummary::editsPerCore),
                computeMedian(runs, peer, RunSummary::editsPerCore),
                computeMedian(runs, WORTHWISE, RunSummary::bytesPerChunk),
                computeMedian(runs, peer, RunSummary::bytesPerChunk));
    }

    /** Returns 0 if every run passes, 3 if they are only too short, and 1 otherwise. */
    int computeExitCode() {
        List<String> failedRules = runs.stream()
                .flatMap(run -> run.failedRules().keySet().stream())
                .toList();
        if (failedRules.isEmpty()) {
            return 0;
        }
        return failedRules.stream().allMatch(RunSummary.DURATION_RULE::equals) ? TOO_SHORT_EXIT_CODE : 1;
    }

    /** Returns null if {@code system} has no run. */
    private static @Nullable Double computeMedian(
            List<RunSummary> runs, String system, ToDoubleFunction<RunSummary> figure) {
        double[] values = runs.stream()
                .filter(run -> run.system().equals(system))
                .mapToDouble(figure)
                .sorted()
                .toArray();
        return values.length == 0 ? null : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
    }
}
