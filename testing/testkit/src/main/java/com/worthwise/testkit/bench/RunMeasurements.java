package com.worthwise.testkit.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The raw results of one run, in a form that JSON preserves and that can be added across workers.
 *
 * @param startEpochMillis the end of the warm-up
 * @param counters named by the constants of {@link RunRecorder}
 * @param histograms compressed histograms of microseconds
 * @param series the windows of each {@link Series}
 */
public record RunMeasurements(
        RunPlan plan,
        long startEpochMillis,
        Map<String, Long> counters,
        Map<String, byte[]> histograms,
        Map<String, long[]> series,
        List<String> violationExamples,
        List<InjectedFault> faults,
        ServerUsage server) {
    /**
     * What the whole cluster used, as one worker read it.
     *
     * @param measured from the end of the warm-up to the end of the traffic, which took {@code measuredSeconds}
     * @param settled from before the warm-up until every write was searchable
     */
    public record ServerUsage(ResourceUsage measured, double measuredSeconds, ResourceUsage settled) {}

    static byte[] encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    static Histogram decodeHistogram(byte[] bytes) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), RunRecorder.MAX_LATENCY_MICROS);
        } catch (DataFormatException e) {
            throw new BenchmarkException("a histogram in the results is corrupt", e);
        }
    }

    long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }

    /** Returns the counters whose names start with {@code prefix}, by the rest of the name. */
    Map<String, Long> findCounters(String prefix) {
        Map<String, Long> found = new TreeMap<>();
        counters.forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), value);
            }
        });
        return found;
    }

    long[] getWindows(Series name) {
        return Objects.requireNonNull(series.get(name.name()));
    }

    long sumWindows(Series name) {
        return Arrays.stream(getWindows(name)).sum();
    }

    RunMeasurements mergeWith(RunMeasurements other) {
        if (!plan.equals(other.plan) || startEpochMillis != other.startEpochMillis) {
            throw new BenchmarkException("cannot merge different runs: " + plan + " at " + startEpochMillis + " and "
                    + other.plan + " at " + other.startEpochMillis);
        }
        return new RunMeasurements(
                plan,
                startEpochMillis,
                mergeMaps(counters, other.counters, Long::sum),
                mergeMaps(histograms, other.histograms, (left, right) -> {
                    Histogram sum = decodeHistogram(left);
                    sum.add(decodeHistogram(right));
                    return encodeHistogram(sum);
                }),
                mergeMaps(
                        series,
                        other.series,
                        (left, right) -> IntStream.range(0, left.length)
                                .mapToLong(i -> left[i] + right[i])
                                .toArray()),
                Stream.concat(violationExamples.stream(), other.violationExamples.stream())
                        .limit(RunRecorder.MAX_VIOLATION_EXAMPLES)
                        .toList(),
                Stream.concat(faults.stream(), other.faults.stream()).toList(),
                server);
    }

    private static <T> Map<String, T> mergeMaps(Map<String, T> left, Map<String, T> right, BinaryOperator<T> combiner) {
        Map<String, T> merged = new TreeMap<>(left);
        right.forEach((name, value) -> merged.merge(name, value, combiner));
        return merged;
    }
}
