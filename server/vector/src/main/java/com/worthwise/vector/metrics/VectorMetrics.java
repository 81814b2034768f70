package com.worthwise.vector.metrics;

import com.worthwise.extent.file.ExtentMetrics;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of all vector replicas of one node. Thread-safe. */
public final class VectorMetrics extends ExtentMetrics {

    public final Counter embeddedChunks;
    public final Counter pulledChunks;
    public final Counter reusedChunks;
    public final Counter unchangedChunks;
    public final Counter cancelledChunks;
    public final Counter evictedChunks;
    public final Counter discardedResults;
    public final Counter fetchedDocuments;
    public final Counter ownerTimeouts;
    public final Counter scanSearches;
    public final Counter indexSearches;
    public final Counter indexReranks;
    public final Counter readVectors;
    public final Counter cachedVectors;
    public final Counter scannedSignCodes;
    public final Counter indexLoads;
    public final Counter residualPlaneLoads;
    public final Counter indexTrainings;
    public final Counter indexAssignments;
    public final Counter indexEvictions;
    public final Counter indexCheckpoints;
    public final Counter indexCheckpointBytes;
    public final Counter indexRestores;
    public final AtomicLong pendingChunks = new AtomicLong();
    public final AtomicLong rejectedChunks = new AtomicLong();
    public final AtomicLong provisionalChunks = new AtomicLong();
    public final AtomicLong embedderOutage = new AtomicLong();
    public final AtomicLong concurrencyLimit = new AtomicLong();
    public final AtomicLong indexBytes = new AtomicLong();

    public VectorMetrics(MeterRegistry registry) {
        super(registry, "worthwise.vector.");
        embeddedChunks = registerCounter("chunks.embedded", "Vectors stored from this node's embedder calls");
        pulledChunks = registerCounter("chunks.pulled", "Vectors stored from other replicas");
        reusedChunks = registerCounter("chunks.reused", "Vectors stored from recent embeddings of the same text");
        unchangedChunks =
                registerCounter("chunks.unchanged", "Embeddings skipped because a change kept the chunk hash");
        cancelledChunks = registerCounter("chunks.cancelled", "Pending chunks removed by a later change or a deletion");
        evictedChunks =
                registerCounter("chunks.evicted", "Pending chunks spilled because the owner lacked their vectors");
        discardedResults = registerCounter("results.discarded", "Vectors that arrived for a chunk no longer pending");
        fetchedDocuments = registerCounter("documents.fetched", "Documents whose text was read again from the log");
        ownerTimeouts = registerCounter("owner.timeouts", "Times that a replica began to embed in place of its owner");
        scanSearches = registerCounter("searches.scan", "Searches that scanned extents");
        indexSearches = registerCounter("searches.index", "Searches that used a workspace's index");
        indexReranks = registerCounter("searches.index_reranks", "Full codes that searches of indexes scored");
        readVectors = registerCounter("searches.read_vectors", "Full codes that searches read from the database");
        cachedVectors = registerCounter("searches.cached_vectors", "Full codes that searches found in memory");
        scannedSignCodes = registerCounter("searches.scanned_sign_codes", "Cached sign codes that searches read");
        indexLoads = registerCounter("index.loads", "Workspaces whose sign codes were loaded");
        residualPlaneLoads = registerCounter("index.plane_loads", "Passes that added residual planes to an index");
        indexTrainings = registerCounter("index.trainings", "Codebooks that were trained for workspace indexes");
        indexAssignments = registerCounter("index.assignments", "Vectors whose nearest centroids were searched for");
        indexCheckpoints = registerCounter("index.checkpoints", "Passes that wrote the checkpoint of an index");
        indexCheckpointBytes = registerCounter("index.checkpoint_bytes", "Bytes that those passes wrote");
        indexRestores = registerCounter("index.restores", "Indexes that were loaded from their checkpoints");
        indexEvictions = registerCounter("index.evictions", "Evictions of a workspace's index");
        registerGauge("chunks.pending", "Chunks without a vector", pendingChunks);
        registerGauge("chunks.rejected", "Chunks that the embedder refuses in every form", rejectedChunks);
        registerGauge("chunks.provisional", "Chunks whose vectors are inexact and wait for a retry", provisionalChunks);
        registerGauge(
                "embedding.outage", "1 while chunks wait and no embedder call has succeeded for 10 s", embedderOutage);
        registerGauge("embedding.concurrency_limit", "Current limit on concurrent embedder calls", concurrencyLimit);
        registerGauge("index.bytes", "Estimated bytes of the workspace indexes, on and outside the heap", indexBytes);
    }
}
