package com.worthwise.testkit.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.worthwise.testkit.bench.RunMeasurements.ServerUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The figures of one run, and its verdict under the passing rules. */
public record RunReport(
        boolean passing,
        RunPlan plan,
        long startEpochMillis,
        Map<String, @Nullable Number> figures,
        Map<String, Latency> latencies,
        List<Rule> rules,
        Map<String, Long> errors,
        Map<String, Long> violations,
        List<String> violationExamples,
        List<DegradedInterval> degradedSearches,
        List<DegradedInterval> degradedWrites,
        List<FaultReport> faults,
        List<ExternalFaultReport> externalFaults) {
    /** The sources of less I/O for an edit are too many to list. */
    private static final double MIN_REPORTED_SOURCE_VALUE = 0.1;

    static final String DURATION_RULE = "duration_seconds";

    public record Latency(
            long count,
            @JsonProperty("p50_ms") double p50Millis,
            @JsonProperty("p99_ms") double p99Millis,
            @JsonProperty("p999_ms") double p999Millis,
            @JsonProperty("max_ms") double maxMillis) {
        static Latency fromHistogram(Histogram micros) {
            return new Latency(
                    micros.getTotalCount(),
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }

    /** {@code trafficIsComplete} is false for one of several workers, which cannot relate server usage to requests. */
    static RunReport fromMeasurements(RunMeasurements run, boolean trafficIsComplete) {
        Map<String, Latency> latencies = new TreeMap<>();
        run.histograms()
                .forEach((name, bytes) ->
                        latencies.put(name, Latency.fromHistogram(RunMeasurements.decodeHistogram(bytes))));
        List<DegradedInterval> degradedSearches = DegradedInterval.findIntervals(
                run.getWindows(Series.SEARCHES), run.getWindows(Series.DEGRADED_SEARCHES));
        List<DegradedInterval> degradedWrites =
                DegradedInterval.findIntervals(run.getWindows(Series.WRITES), run.getWindows(Series.DEGRADED_WRITES));
        Figures figures = computeFigures(run, trafficIsComplete)
                .addValue("degraded_search_seconds", DegradedInterval.sumSeconds(degradedSearches))
                .addValue("degraded_write_seconds", DegradedInterval.sumSeconds(degradedWrites));
        List<FaultReport> faults = FaultReport.fromMeasurements(run);
        List<ExternalFaultReport> externalFaults = ExternalFaultReport.fromMeasurements(run);
        List<Rule> rules = faults.isEmpty() && externalFaults.isEmpty()
                ? evaluateRules(run, latencies, trafficIsComplete)
                : evaluateFaultRules(run, faults, externalFaults);
        rules.addAll(run.plan().deployment().evaluateRules(run.server()));
        return new RunReport(
                rules.stream().allMatch(Rule::passed),
                run.plan(),
                run.startEpochMillis(),
                figures.toMap(),
                latencies,
                rules,
                run.findCounters(RunRecorder.ERROR_PREFIX),
                run.findCounters(RunRecorder.VIOLATION_PREFIX),
                run.violationExamples(),
                degradedSearches,
                degradedWrites,
                faults,
                externalFaults);
    }

    List<String> listFailedRules() {
        return rules.stream().filter(rule -> !rule.passed()).map(Rule::name).toList();
    }

    private static Figures computeFigures(RunMeasurements run, boolean trafficIsComplete) {
        double seconds = run.plan().durationMillis() / 1e3;
        double editRate = (run.sumWindows(Series.WRITES) - run.sumWindows(Series.FAILED_WRITES)) / seconds;
        long searchCount = run.sumWindows(Series.SEARCHES) - run.sumWindows(Series.FAILED_SEARCHES);
        ServerUsage server = run.server();
        double cores = server.measured().sumCpuSeconds() / server.measuredSeconds();
        long chunkCount = run.getCounter(RunRecorder.LIVE_CHUNKS);
        Figures figures = new Figures()
                .addValue("edits_per_second", editRate)
                .addValue("searches_per_second", searchCount / seconds);
        if (trafficIsComplete) {
            figures.addValue("edits_per_core", editRate / cores)
                    .addValue("server_cpu_micros_per_edit", 1e6 * cores / editRate)
                    .addValue("disk_bytes_per_chunk", (double) server.settled().diskBytes() / chunkCount)
                    .addValue(
                            "resident_bytes_per_chunk",
                            (double) server.measured().residentBytes() / chunkCount)
                    .addCount("live_chunk_count", chunkCount)
                    .addValue(
                            "earlier_edits_per_page",
                            (double) run.getCounter(RunRecorder.EARLIER_EDITS)
                                    / run.getCounter(RunRecorder.LOADED_PAGES));
            double editCount = editRate * server.measuredSeconds();
            server.measured().ioCounts().forEach((figureName, count) -> {
                if (!figureName.contains(".") || count / editCount >= MIN_REPORTED_SOURCE_VALUE) {
                    figures.addValue(figureName, count / editCount);
                }
            });
        }
        figures.addValue("server_cores", cores);
        server.measured()
                .cpuSecondsByRole()
                .forEach((role, cpu) -> figures.addValue("server_cores." + role, cpu / server.measuredSeconds()));
        double embedderCpuSeconds = Objects.requireNonNullElse(server.measured().embedderCpuSeconds(), Double.NaN);
        return figures.addValue("embedder_cores", embedderCpuSeconds / server.measuredSeconds())
                .addValue(
                        "generator_cores",
                        run.getCounter(RunRecorder.GENERATOR_CPU_MILLIS) / 1e3 / server.measuredSeconds())
                .addCount("disk_bytes", server.settled().diskBytes())
                .addCount("resident_bytes", server.measured().residentBytes())
                .addCount("unreachable_node_count", server.measured().unreachableNodeCount())
                .addValue("hits_per_search", (double) run.getCounter(RunRecorder.HITS) / searchCount)
                .addValue(
                        "probe_searches_per_second",
                        run.getCounter(RunRecorder.PROBE_SEARCHES)
                                / (seconds + run.plan().warmupMillis() / 1e3))
                .addValue(
                        "redrawn_edit_percent",
                        100.0 * run.getCounter(RunRecorder.REDRAWN_EDITS) / run.getCounter(RunRecorder.ALL_EDITS));
    }

    private static List<Rule> evaluateRules(
            RunMeasurements run, Map<String, Latency> latencies, boolean trafficIsComplete) {
        List<Rule> rules = new ArrayList<>();
        rules.add(requireLatency(latencies, RunRecorder.ALL_SEARCHES, 200, 50));
        latencies.keySet().stream()
                .filter(name -> name.startsWith(RunRecorder.SEARCH_PREFIX) && !name.equals(RunRecorder.ALL_SEARCHES))
                .forEach(name -> rules.add(requireLatency(latencies, name, 200, 50)));
        rules.add(requireLatency(latencies, RunRecorder.WRITE_ACK, 250, 50));
        rules.add(requireLatency(latencies, RunRecorder.ACK_TO_SEARCHABLE, 5000, 500));
        addRecallRules(run, rules);
        long requestCount = run.sumWindows(Series.WRITES) + run.sumWindows(Series.SEARCHES);
        rules.add(Rule.requireAtMost(
                "error_percent", 100 * sumCounters(run, RunRecorder.ERROR_PREFIX) / requestCount, 0.01, 0));
        rules.add(requireNoViolation(run));
        if (trafficIsComplete) {
            double embeddedCount =
                    run.server().settled().embeddedChunkCount() - run.getCounter(RunRecorder.CREATED_CHUNKS);
            rules.add(Rule.requireAtMost(
                    "chunks_embedded_per_edit", embeddedCount / run.getCounter(RunRecorder.PARAGRAPH_EDITS), 2, 1.3));
        }
        double growthMillis = Math.max(
                computeGrowth(run.getWindows(Series.PROBE_MILLIS), run.getWindows(Series.PROBES)),
                computeGrowth(run.getWindows(Series.REPORTED_LAG_MILLIS), run.getWindows(Series.SEARCHES)));
        rules.add(Rule.requireAtMost("backlog_growth_ms", growthMillis, 250, 0));
        rules.add(Rule.requireAtLeast(DURATION_RULE, run.plan().durationMillis() / 1e3, 300, 300));
        return rules;
    }

    /** Under faults, the limits on degraded time replace those on latency, errors and cost. */
    private static List<Rule> evaluateFaultRules(
            RunMeasurements run, List<FaultReport> faults, List<ExternalFaultReport> externalFaults) {
        List<Rule> rules = new ArrayList<>();
        externalFaults.forEach(fault -> rules.addAll(fault.evaluateRules()));
        faults.forEach(fault -> rules.addAll(fault.evaluateRules()));
        addRecallRules(run, rules);
        rules.add(requireNoViolation(run));
        return rules;
    }

    private static void addRecallRules(RunMeasurements run, List<Rule> rules) {
        run.findCounters(RunRecorder.RECALL_SAMPLES_PREFIX).forEach((sizeClass, sampleCount) -> {
            double recall = run.getCounter(RunRecorder.RECALL_MILLIONTHS_PREFIX + sizeClass) / 1e6 / sampleCount;
            rules.add(Rule.requireAtLeast("recall_" + sizeClass, recall, 0.95, 0.98));
        });
    }

    private static Rule requireNoViolation(RunMeasurements run) {
        return Rule.requireAtMost("violation_count", sumCounters(run, RunRecorder.VIOLATION_PREFIX), 0, 0);
    }

    private static Rule requireLatency(Map<String, Latency> latencies, String name, double limit, double goal) {
        Latency latency = latencies.get(name);
        return Rule.requireAtMost(name + "_p99_ms", latency == null ? Double.NaN : latency.p99Millis, limit, goal);
    }

    private static double sumCounters(RunMeasurements run, String prefix) {
        return run.findCounters(prefix).values().stream()
                .mapToDouble(Long::doubleValue)
                .sum();
    }

    /** Returns the mean of the last third of the run less that of the first third. */
    private static double computeGrowth(long[] sums, long[] counts) {
        int third = sums.length / 3;
        return computeMean(sums, counts, sums.length - third, sums.length) - computeMean(sums, counts, 0, third);
    }

    private static double computeMean(long[] sums, long[] counts, int start, int end) {
        return (double) Arrays.stream(sums, start, end).sum()
                / Arrays.stream(counts, start, end).sum();
    }
}
