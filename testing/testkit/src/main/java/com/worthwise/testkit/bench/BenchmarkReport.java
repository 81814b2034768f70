package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.Worker;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code bench --json} prints. It is {@code passing} if there are runs and all of them pass. */
public record BenchmarkReport(
        boolean passing,
        boolean referenceWorkload,
        boolean productionProfile,
        BenchmarkSetup setup,
        Worker worker,
        Map<String, @Nullable Number> load,
        List<RunReport> runs) {
    /** The exit code if every rule holds except that a run was shorter than 5 minutes. */
    static final int TOO_SHORT_EXIT_CODE = 3;

    public static BenchmarkReport fromResults(BenchmarkResults results) {
        boolean isComplete = results.worker().count() == 1;
        List<RunReport> runs = results.runs().stream()
                .map(run -> RunReport.fromMeasurements(run, isComplete))
                .toList();
        LoadResult load = results.load();
        Figures figures = new Figures()
                .addCount("page_count", load.pageCount())
                .addCount("chunk_count", load.chunkCount())
                .addValue("text_bytes_per_chunk", (double) load.textBytes() / load.chunkCount())
                .addValue("seconds", load.searchableSeconds())
                .addValue("acked_chunks_per_second", load.chunkCount() / load.ackedSeconds())
                .addValue("chunks_per_second", load.chunkCount() / load.searchableSeconds())
                .addCount("resent_page_count", load.resentPageCount());
        if (isComplete) {
            figures.addValue("chunks_per_second_per_core", load.chunkCount() / load.serverCpuSeconds())
                    .addValue("disk_bytes_per_chunk", (double) load.diskBytes() / load.chunkCount());
        }
        return new BenchmarkReport(
                !runs.isEmpty() && runs.stream().allMatch(RunReport::passing),
                results.setup().matchesReference(),
                results.setup().matchesProduction()
                        && runs.stream()
                                .allMatch(run -> run.plan().deployment().equals(Profile.PRODUCTION.getDeployment())),
                results.setup(),
                results.worker(),
                figures.toMap(),
                runs);
    }

    int computeExitCode() {
        List<String> failedRules =
                runs.stream().flatMap(run -> run.listFailedRules().stream()).toList();
        if (failedRules.isEmpty()) {
            return 0;
        }
        return failedRules.stream().allMatch(RunReport.DURATION_RULE::equals) ? TOO_SHORT_EXIT_CODE : 1;
    }
}
