package com.worthwise.node;

import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeTraffic;
import com.worthwise.routing.ControllerLink;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.ProcessResources;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the node's request rates of the last 10 s, from its meters, and its memory to each heartbeat. */
final class TrafficReporter implements ControllerLink.Participant {
    private static final long SAMPLE_INTERVAL_MILLIS = 1000;
    private static final int MAX_SAMPLE_COUNT = 11;

    /** One failed call can be a connection that the embedder closed while it was idle. */
    private static final int MIN_EMBEDDER_FAILURE_COUNT = 2;

    private final Clock clock;
    private final long memoryLimitBytes;
    private final @Nullable Timer searchTimer;
    private final CounterWindow writes;
    private final CounterWindow failures;
    private final CounterWindow queryInputs;
    private final CounterWindow queryFailures;
    private final @Nullable Gauge embedderOutage;
    private final Deque<Long> sampleMillis = new ArrayDeque<>();
    private final Deque<HistogramSnapshot> searchSamples = new ArrayDeque<>();
    private NodeTraffic traffic = NodeTraffic.getDefaultInstance();

    /** The recent sums of some counters. */
    private record CounterWindow(Collection<Counter> counters, Deque<Double> samples) {
        CounterWindow(Collection<Counter> counters) {
            this(counters, new ArrayDeque<>());
        }

        double sampleIncrease() {
            double sum = counters.stream().mapToDouble(Counter::count).sum();
            return sum - addSample(samples, sum);
        }
    }

    /** The roles must have registered their meters. */
    TrafficReporter(MeterRegistry registry, Clock clock, long memoryLimitBytes) {
        this.memoryLimitBytes = memoryLimitBytes;
        embedderOutage = registry.find("worthwise.vector.embedding.outage").gauge();
        this.clock = clock;
        searchTimer = registry.find("worthwise.gateway.requests")
                .tag("endpoint", "search")
                .timer();
        writes = new CounterWindow(
                registry.find("worthwise.gateway.writes.acknowledged").counters());
        failures = new CounterWindow(Arrays.stream(ErrorCode.values())
                .filter(code -> code.getStatus() == 429 || code.getStatus() >= 500)
                .flatMap(code -> Stream.of("worthwise.gateway.errors", "worthwise.gateway.batch.errors")
                        .flatMap(name -> registry.find(name).tag("code", code.getCode()).counters().stream()))
                .toList());
        queryInputs = new CounterWindow(registry.find("worthwise.embedder.inputs")
                .tag("pool", pool -> pool.endsWith("queries"))
                .counters());
        queryFailures = new CounterWindow(registry.find("worthwise.embedder.failures")
                .tag("pool", pool -> pool.endsWith("queries"))
                .counters());
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        long nowMillis = clock.getMonotonicMillis();
        if (sampleMillis.isEmpty() || nowMillis - sampleMillis.getLast() >= SAMPLE_INTERVAL_MILLIS) {
            traffic = sampleTraffic(Math.max(1, nowMillis - addSample(sampleMillis, nowMillis)) / 1e3);
        }
        heartbeat.mergeTraffic(traffic);
    }

    private NodeTraffic sampleTraffic(double windowSeconds) {
        NodeTraffic.Builder result = NodeTraffic.newBuilder()
                .setResidentMemoryBytes(ProcessResources.readResidentBytes().orElse(0))
                .setMemoryLimitBytes(memoryLimitBytes)
                .setEmbedderFailing(embedderOutage != null && embedderOutage.value() > 0)
                .setWritesPerSecond(writes.sampleIncrease() / windowSeconds)
                .setFailuresPerSecond(failures.sampleIncrease() / windowSeconds);
        double queryInputCount = queryInputs.sampleIncrease();
        if (queryFailures.sampleIncrease() >= MIN_EMBEDDER_FAILURE_COUNT && queryInputCount == 0) {
            result.setEmbedderFailing(true);
        }
        if (searchTimer != null) {
            HistogramSnapshot latest = searchTimer.takeSnapshot();
            HistogramSnapshot oldest = addSample(searchSamples, latest);
            result.setSearchesPerSecond((latest.count() - oldest.count()) / windowSeconds);
            result.setSlowestSearchMillis(latest.max(TimeUnit.MILLISECONDS));
            addLatencyBuckets(latest.histogramCounts(), oldest.histogramCounts(), windowSeconds, result);
        }
        return result.build();
    }

    /** The buckets are cumulative. It adds only those at which the count rises, and their predecessors as lower bounds. */
    private static void addLatencyBuckets(
            CountAtBucket[] latest, CountAtBucket[] oldest, double windowSeconds, NodeTraffic.Builder traffic) {
        double previousCount = 0;
        for (int index = 0; index < latest.length; index++) {
            int nextIndex = Math.min(index + 1, latest.length - 1);
            double count = latest[index].count() - oldest[index].count();
            if (latest[nextIndex].count() - oldest[nextIndex].count() > previousCount) {
                traffic.addSearchLatencyBucketsBuilder()
                        .setMaxMillis((int) latest[index].bucket(TimeUnit.MILLISECONDS))
                        .setSearchesPerSecond(count / windowSeconds);
            }
            previousCount = count;
        }
    }

    /** Returns the oldest sample that remains in the window. */
    private static <T> T addSample(Deque<T> samples, T sample) {
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.addLast(sample);
        return samples.getFirst();
    }
}
