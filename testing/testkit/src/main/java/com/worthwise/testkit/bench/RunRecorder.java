package com.worthwise.testkit.bench;

import com.worthwise.testkit.check.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Collects the measurements of one run. Thread-safe. */
final class RunRecorder {
    static final long MAX_LATENCY_MICROS = 3_600_000_000L;
    static final int MAX_VIOLATION_EXAMPLES = 20;

    // Histograms. The search latency of a size class is named by SEARCH_PREFIX and the class.
    static final String WRITE_ACK = "write_ack";
    static final String SEARCH_PREFIX = "search_";
    static final String ALL_SEARCHES = SEARCH_PREFIX + "all";
    static final String COLD_SEARCHES = SEARCH_PREFIX + "cold";
    static final String ACK_TO_SEARCHABLE = "ack_to_searchable";
    static final String SERVED_SEARCHES = "served_search";
    static final String REFUSALS = "refusal";
    /** The deletes and patches of readers among {@link #REFUSALS}. */
    static final String REFUSED_REVOCATIONS = "refusal_of_revocation";

    static final String SEND_DELAY = "generator_send_delay";

    // Counters of the measured interval.
    static final String ERROR_PREFIX = "error.";
    static final String GENERATOR_CPU_MILLIS = "generator_cpu_millis";
    static final String HITS = "hits";

    // Counters that include the warm-up.
    static final String VIOLATION_PREFIX = "violation.";
    static final String ALL_EDITS = "all_edits";
    static final String ACKED_EDITS = "acked_edits";
    static final String PROBE_SEARCHES = "probe_searches";
    static final String REDRAWN_EDITS = "redrawn_edits";
    static final String PARAGRAPH_EDITS = "paragraph_edits";
    static final String CREATED_CHUNKS = "created_chunks";

    // Counters that are set after the run.
    static final String EARLIER_EDITS = "earlier_edits";
    static final String LOADED_PAGES = "loaded_pages";
    static final String LIVE_CHUNKS = "live_chunks";
    static final String RECALL_SAMPLES_PREFIX = "recall_samples.";
    static final String RECALL_MILLIONTHS_PREFIX = "recall_millionths.";

    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
    private final Map<Series, AtomicLongArray> series = new EnumMap<>(Series.class);
    private final List<String> violationExamples = new ArrayList<>();
    private final RunPlan plan;

    RunRecorder(RunPlan plan) {
        this.plan = plan;
        for (Series name : Series.values()) {
            series.put(name, new AtomicLongArray((int) Math.ceilDiv(plan.durationMillis(), Series.WINDOW_MILLIS)));
        }
    }

    static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    void addToCounter(String name, long amount) {
        counters.computeIfAbsent(name, _ -> new LongAdder()).add(amount);
    }

    void recordLatency(String name, long nanos) {
        histograms
                .computeIfAbsent(name, _ -> new AtomicHistogram(MAX_LATENCY_MICROS, 3))
                .recordValue(Math.clamp(nanos / 1000, 0, MAX_LATENCY_MICROS));
    }

    void addToWindow(Series name, int window, long amount) {
        Objects.requireNonNull(series.get(name)).addAndGet(window, amount);
    }

    long sumWindows(Series name) {
        AtomicLongArray windows = Objects.requireNonNull(series.get(name));
        return IntStream.range(0, windows.length()).mapToLong(windows::get).sum();
    }

    synchronized void recordViolation(Violation violation) {
        addToCounter(VIOLATION_PREFIX + violation.promise().getShortName(), 1);
        if (violationExamples.size() < MAX_VIOLATION_EXAMPLES) {
            violationExamples.add(violation.promise().getShortName() + ": " + violation.detail());
        }
    }

    synchronized RunMeasurements createMeasurements(
            long startEpochMillis, List<InjectedFault> faults, RunMeasurements.ServerUsage server) {
        Map<String, Long> counterValues = new TreeMap<>();
        counters.forEach((name, counter) -> counterValues.put(name, counter.sum()));
        Map<String, byte[]> encodedHistograms = new TreeMap<>();
        histograms.forEach(
                (name, histogram) -> encodedHistograms.put(name, RunMeasurements.encodeHistogram(histogram)));
        Map<String, long[]> seriesValues = new TreeMap<>();
        series.forEach((name, windows) -> seriesValues.put(
                name.name(),
                IntStream.range(0, windows.length()).mapToLong(windows::get).toArray()));
        return new RunMeasurements(
                plan,
                startEpochMillis,
                counterValues,
                encodedHistograms,
                seriesValues,
                List.copyOf(violationExamples),
                faults,
                server);
    }
}
