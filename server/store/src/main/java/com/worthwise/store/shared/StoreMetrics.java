package com.worthwise.store.shared;

import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The meters of one store on a node, tagged with the store's name. */
public final class StoreMetrics {
    public final Counter appliedChanges;
    public final Counter appliedBatches;
    public final Counter previousRowReads;
    public final Counter fencedBatches;
    public final Counter fencedChanges;
    public final Counter fencedRequests;
    public final Counter refusedReads;
    public final Counter sourceFailures;
    public final Counter copiedBytes;
    public final Counter diskFailures;
    public final Counter rebuilds;
    public final Timer readWaits;
    public final Timer reads;

    private final MeterRegistry registry;
    private final String storeName;

    StoreMetrics(MeterRegistry registry, Role store) {
        this.registry = registry;
        storeName = ShardTables.formatRole(store);
        appliedChanges = registerCounter("applied.changes", "Documents, tombstones and workspace deletions applied");
        appliedBatches = registerCounter("applied.batches", "Feed batches that changed rows");
        previousRowReads =
                registerCounter("applied.row.reads", "Document rows that were read in order to apply a change");
        fencedBatches = registerCounter("fenced.batches", "Feed batches refused for their start position or range");
        fencedChanges = registerCounter("fenced.changes", "Changes refused because the stored version is not lower");
        fencedRequests = registerCounter("fenced.requests", "Reads refused for their epoch or range");
        refusedReads = registerCounter("refused.reads", "Reads refused because the queue was full");
        sourceFailures = registerCounter("feed.source.failures", "Times that a log replica failed or lagged");
        copiedBytes = registerCounter("copied.bytes", "Bytes copied from other replicas");
        diskFailures = registerCounter("disk.failures", "Times that a disk failure closed a replica");
        rebuilds = registerCounter("rebuilds", "Times that a corrupt replica was deleted to be rebuilt");
        readWaits = registerTimer("read.waits", "Time that a read waited for a thread");
        reads = registerTimer("reads", "Time that a read ran on its thread, disk reads included");
    }

    /** Registers the gauges over {@code statuses}, which returns the status of each local replica of the store. */
    public void registerGauges(Supplier<Stream<StoreReplicaStatus>> statuses) {
        Supplier<Stream<StoreReplicaStatus>> serving =
                () -> statuses.get().filter(status -> status.getState() == State.SERVING);
        registerGauge("replicas", "Replicas in any state", () -> statuses.get().count());
        registerGauge(
                "serving.replicas",
                "Replicas that serve reads",
                () -> serving.get().count());
        registerGauge(
                "lag.seconds",
                "Highest lag of a serving replica, pending chunks included",
                () -> serving.get()
                                .mapToLong(StoreReplicaStatus::getLagMillis)
                                .max()
                                .orElse(0)
                        / 1000.0);
        registerGauge(
                "chunks",
                "Chunks in all replicas",
                () -> statuses.get()
                        .mapToLong(StoreReplicaStatus::getChunkCount)
                        .sum());
        registerGauge(
                "size.bytes",
                "Bytes of the files of all replicas",
                () -> statuses.get().mapToLong(StoreReplicaStatus::getSizeBytes).sum());
    }

    private Counter registerCounter(String name, String description) {
        return Counter.builder("worthwise.store." + name)
                .description(description)
                .tag("store", storeName)
                .register(registry);
    }

    private Timer registerTimer(String name, String description) {
        return Timer.builder("worthwise.store." + name)
                .description(description)
                .tag("store", storeName)
                .serviceLevelObjectives(IntStream.of(1, 2, 5, 10, 20, 50, 100)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }

    private void registerGauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("worthwise.store." + name, value)
                .description(description)
                .tag("store", storeName)
                .register(registry);
    }
}
