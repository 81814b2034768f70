package com.worthwise.log;

import com.worthwise.log.repair.TextRepair;
import com.worthwise.log.write.WriteContext;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.WriteResult.Outcome;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The meters of the log role. */
final class LogMetrics implements WriteContext.Metrics {
    private final Map<Outcome, Counter> operationsByOutcome = new EnumMap<>(Outcome.class);
    private final DistributionSummary entryOperations;
    private final Counter deltas;
    private final Counter repairedTexts;
    private final Counter lostTexts;
    private final Counter overloadedRequests;
    private final Counter movedRequests;
    private final Counter completeFeedBatches;
    private final Counter compactedFeedBatches;

    LogMetrics(MeterRegistry registry, Supplier<Number> backlogChunkCount, Supplier<Number> versionMapBytes) {
        Arrays.stream(Outcome.values())
                .filter(outcome -> outcome != Outcome.UNRECOGNIZED)
                .forEach(outcome -> operationsByOutcome.put(
                        outcome,
                        Counter.builder("worthwise.log.operations")
                                .description("Write operations at partition leaders")
                                .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
                                .register(registry)));
        entryOperations = DistributionSummary.builder("worthwise.log.entry.operations")
                .description("Write operations in one log entry")
                .register(registry);
        deltas = Counter.builder("worthwise.log.deltas")
                .description("Puts that a partition leader proposed as a delta instead of a page")
                .register(registry);
        repairedTexts = createDamageCounter(registry, "repaired");
        lostTexts = createDamageCounter(registry, "lost");
        overloadedRequests = createRefusalCounter(registry, "overloaded");
        movedRequests = createRefusalCounter(registry, "moved");
        completeFeedBatches = createFeedCounter(registry, "complete");
        compactedFeedBatches = createFeedCounter(registry, "compacted");
        Gauge.builder("worthwise.log.version.map.bytes", versionMapBytes)
                .description("Memory of the version maps of the partition replicas on this node")
                .register(registry);
        Gauge.builder("worthwise.log.backlog.chunks", backlogChunkCount)
                .description("Chunks that wait for the embedder, in the partitions that this node leads")
                .register(registry);
    }

    @Override
    public void recordEntry(int operationCount, int deltaCount) {
        entryOperations.record(operationCount);
        deltas.increment(deltaCount);
    }

    @Override
    public void recordOutcome(Outcome outcome) {
        Objects.requireNonNull(operationsByOutcome.get(outcome)).increment();
    }

    void recordOverloadedRequest() {
        overloadedRequests.increment();
    }

    void recordMovedRequest() {
        movedRequests.increment();
    }

    void recordFeedBatch(FetchChangesResponse batch) {
        (batch.getMayHaveSkipped() ? compactedFeedBatches : completeFeedBatches).increment();
    }

    void recordRepair(TextRepair.Result result) {
        switch (result) {
            case REPAIRED -> repairedTexts.increment();
            case LOST -> lostTexts.increment();
            case INTACT -> {}
        }
    }

    private static Counter createDamageCounter(MeterRegistry registry, String outcome) {
        return Counter.builder("worthwise.log.damaged.texts")
                .description("Damaged texts that another replica supplied, and those that none could")
                .tag("outcome", outcome)
                .register(registry);
    }

    private static Counter createRefusalCounter(MeterRegistry registry, String reason) {
        return Counter.builder("worthwise.log.refused.requests")
                .description("Requests refused because a queue was full or their range was outdated")
                .tag("reason", reason)
                .register(registry);
    }

    private static Counter createFeedCounter(MeterRegistry registry, String kind) {
        return Counter.builder("worthwise.log.feed.batches")
                .description("Feed batches with every version, and those that may omit superseded versions")
                .tag("kind", kind)
                .register(registry);
    }
}
