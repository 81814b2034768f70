package com.worthwise.gateway.metrics;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.RefusalSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Declares the meters of a gateway. Thread-safe. */
public final class GatewayMetrics {
    private static final String PREFIX = "worthwise.gateway.";
    private static final Duration[] DURATION_BUCKETS = IntStream.of(
                    1, 2, 5, 10, 20, 50, 100, 200, 250, 500, 1000, 2000, 5000, 10_000, 60_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** Percentiles are interpolated within a bucket, so up to 5 s these steps keep the error of a search's below a third. */
    private static final Duration[] SEARCH_BUCKETS = IntStream.of(
                    1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 25, 30, 40, 50, 60, 80, 100, 120, 150, 200, 250, 300, 400, 500,
                    600, 800, 1000, 1200, 1500, 2000, 2500, 3000, 4000, 5000, 10_000, 60_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry registry;
    private final Map<Event, Counter> eventCounters = new EnumMap<>(Event.class);
    private final Map<ErrorCode, Counter> errorCounters = new EnumMap<>(ErrorCode.class);
    private final Map<ErrorCode, Counter> failedWriteCounters = new EnumMap<>(ErrorCode.class);
    private final Map<ErrorCode, Counter> batchErrorCounters = new EnumMap<>(ErrorCode.class);
    private final Map<RefusalSource, Counter> refusalCounters = new EnumMap<>(RefusalSource.class);
    private final Timer searchLag;

    /** The events that are counted without labels. */
    public enum Event {
        ACKNOWLEDGED_WRITE("writes.acknowledged", "Write operations that were acknowledged"),
        RESENT_WRITE("writes.resent", "Write operations that were sent again after an unknown outcome"),
        WRITE_BATCH("write.batches", "Write requests sent to log partitions"),
        STALE_CANDIDATE("search.stale.candidates", "Candidates dropped by the version check"),
        UNRESOLVED_CANDIDATE(
                "search.unresolved.candidates", "Candidates dropped because a text or metadata shard lagged or failed"),
        PARTIAL_SEARCH("search.partial", "Search responses with partial set"),
        FORWARDED_SEARCH("search.forwarded", "Searches sent to a node that has the workspace's stores"),
        REFILL("search.refills", "Additional scans of a vector shard for more candidates"),
        REPLAN("search.replans", "Searches restarted because a shard's epoch changed"),
        HEDGED_READ("hedged.reads", "Shard reads also sent to another replica because the first was slow or silent");

        private final String meterName;
        private final String description;

        Event(String meterName, String description) {
            this.meterName = meterName;
            this.description = description;
        }
    }

    public GatewayMetrics(MeterRegistry registry) {
        this.registry = registry;
        for (Event event : Event.values()) {
            eventCounters.put(event, createCounter(event.meterName, event.description));
        }
        for (ErrorCode code : ErrorCode.values()) {
            errorCounters.put(code, createCounter("errors", "Error responses", "code", code.getCode()));
            batchErrorCounters.put(
                    code,
                    createCounter(
                            "batch.errors",
                            "Failed operations in batch responses of status 200",
                            "code",
                            code.getCode()));
            failedWriteCounters.put(
                    code,
                    createCounter(
                            "writes.failed",
                            "Writes that were refused or have an unknown outcome, in batches too",
                            "code",
                            code.getCode()));
        }
        for (RefusalSource source : RefusalSource.values()) {
            refusalCounters.put(
                    source,
                    createCounter(
                            "refusals",
                            "Requests and operations of batches that got status 429, by the mechanism that refused them",
                            "source",
                            source.name().toLowerCase(Locale.ROOT)));
        }
        searchLag = createTimer("search.lag", "lag_ms of search responses", DURATION_BUCKETS);
    }

    public Timer createRequestTimer(String endpoint) {
        return createTimer(
                "requests",
                "Time from receiving a request to its response",
                endpoint.equals("search") ? SEARCH_BUCKETS : DURATION_BUCKETS,
                "endpoint",
                endpoint);
    }

    public void registerInFlightGauges(String pool, Supplier<Number> requestCount, Supplier<Number> bodyBytes) {
        Gauge.builder(PREFIX + "in.flight.requests", requestCount)
                .description("Admitted requests without a response")
                .tag("pool", pool)
                .register(registry);
        Gauge.builder(PREFIX + "in.flight.bytes", bodyBytes)
                .description("Body bytes of admitted requests without a response")
                .tag("pool", pool)
                .register(registry);
    }

    public void registerAdmissionGauges(Supplier<Number> throttledFlowCount, Supplier<Number> gatewayLimit) {
        Gauge.builder(PREFIX + "throttled.flows", throttledFlowCount)
                .description("Pairs of a workspace and a kind of request whose own queue is overloaded")
                .register(registry);
        Gauge.builder(PREFIX + "admission.limit", gatewayLimit)
                .description("The limit on this gateway's running requests, or 0 while there is none")
                .register(registry);
    }

    public void countEvent(Event event) {
        Objects.requireNonNull(eventCounters.get(event)).increment();
    }

    public void countError(ApiException error, boolean writeRequest) {
        Objects.requireNonNull(errorCounters.get(error.getCode())).increment();
        if (writeRequest) {
            Objects.requireNonNull(failedWriteCounters.get(error.getCode())).increment();
        }
        countRefusal(error);
    }

    /** Counts one operation of a batch. */
    public void countFailedWrite(ApiException error) {
        Objects.requireNonNull(batchErrorCounters.get(error.getCode())).increment();
        Objects.requireNonNull(failedWriteCounters.get(error.getCode())).increment();
        countRefusal(error);
    }

    public void recordSearchLag(long lagMillis) {
        searchLag.record(lagMillis, TimeUnit.MILLISECONDS);
    }

    private void countRefusal(ApiException error) {
        if (error.getCode().getStatus() == ErrorCode.OVERLOADED.getStatus()) {
            Objects.requireNonNull(refusalCounters.get(error.getRefusalSource()))
                    .increment();
        }
    }

    private Counter createCounter(String name, String description, String... tags) {
        return Counter.builder(PREFIX + name)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private Timer createTimer(String name, String description, Duration[] buckets, String... tags) {
        return Timer.builder(PREFIX + name)
                .description(description)
                .tags(tags)
                .serviceLevelObjectives(buckets)
                .register(registry);
    }
}
