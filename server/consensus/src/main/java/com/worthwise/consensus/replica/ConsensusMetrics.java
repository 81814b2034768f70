package com.worthwise.consensus.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.function.Supplier;

/** The meters of all Raft groups of a node. */
public final class ConsensusMetrics {
    public final Timer walSyncs;
    public final Counter electionsWon;
    public final Counter refusedProposals;
    public final Counter unknownOutcomes;
    public final Counter copiedStateBytes;
    public final Counter corruptions;
    public final Counter scrubPasses;
    private final MeterRegistry registry;

    public ConsensusMetrics(MeterRegistry registry) {
        this.registry = registry;
        walSyncs = Timer.builder("worthwise.raft.wal.sync")
                .description("Time to write and fsync one batch of WAL records")
                .register(registry);
        electionsWon = createCounter("elections.won", "Terms in which a replica on this node became the leader");
        refusedProposals = createCounter("proposals.refused", "Commands refused because a bound was reached");
        unknownOutcomes = createCounter("proposals.unknown", "Commands whose outcome this node did not learn");
        copiedStateBytes = createCounter("copied.bytes", "Bytes of state copied from other replicas");
        corruptions = createCounter("corruptions", "Corrupt WALs, replica records and state databases found");
        scrubPasses = createCounter("scrub.passes", "Finished passes that read every row of a replica");
    }

    public void registerGauges(
            Supplier<Number> retainedBytes,
            Supplier<Number> segmentCount,
            Supplier<Number> waitingCount,
            Supplier<Number> quarantinedCount) {
        registerGauge(
                "replicas.quarantined", "Replicas that are kept until an operator deletes them", quarantinedCount);
        registerGauge("retained.bytes", "Bytes of log entries on the heap", retainedBytes);
        registerGauge("wal.segments", "Segments of the WAL", segmentCount);
        registerGauge("replicas.waiting", "Replicas that are not serving", waitingCount);
    }

    private Counter createCounter(String name, String description) {
        return Counter.builder("worthwise.raft." + name)
                .description(description)
                .register(registry);
    }

    private void registerGauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("worthwise.raft." + name, value).description(description).register(registry);
    }
}
