package com.worthwise.store.text;

import com.worthwise.extent.file.ExtentMetrics;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.memory.OffHeapBudget;
import com.worthwise.store.postings.PostingsContext;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What keyword search shares among the text replicas of a node. */
final class KeywordContext {
    private static final int MAX_BORROWED_HEAP_DIVISOR = 16;

    final NodeEnvironment environment;
    final PostingsContext postings;
    final Executor backfillExecutor;
    final Counter searches;
    final Counter indexedChunks;
    final AtomicLong backfillingReplicas = new AtomicLong();

    /** See {@link KeywordWarmUp}. */
    final AtomicBoolean warmUpStarted = new AtomicBoolean();

    /** Without {@code sharedCache}, the cache of the node's vector store, the postings get that store's memory. */
    KeywordContext(NodeEnvironment environment, @Nullable SectionCache sharedCache) {
        this.environment = environment;
        ExtentMetrics metrics = new ExtentMetrics(environment.getMeterRegistry(), "worthwise.keyword.");
        postings = new PostingsContext(
                environment.getDisk(),
                environment.getBackgroundExecutor(),
                sharedCache == null ? createCache(environment, metrics) : sharedCache,
                environment.getMemoryPlan().getBytes(HeapBudget.KEYWORD_POSTINGS),
                computeAccessIndexBytes(environment.getMemoryPlan(), sharedCache != null),
                metrics);
        backfillExecutor = environment.createWorkerPool(TextStoreFactory.BACKFILL_CORE_SHARE);
        searches = metrics.registerCounter("index.searches", "Searches of postings");
        indexedChunks = metrics.registerCounter("indexed.chunks", "Chunks added to postings");
        metrics.registerGauge(
                "backfilling.replicas", "Text replicas with documents that have no postings yet", backfillingReplicas);
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    /** {@link HeapBudget#INDEX_CACHE} can be configured far above its share, as memory that is mostly outside the heap. */
    private static long computeAccessIndexBytes(MemoryPlan plan, boolean hasVectorStore) {
        long unusedBytes =
                Math.min(plan.getBytes(HeapBudget.INDEX_CACHE), plan.heapBytes() / MAX_BORROWED_HEAP_DIVISOR);
        return plan.getBytes(HeapBudget.KEYWORD_ACCESS_INDEXES) + (hasVectorStore ? 0 : unusedBytes);
    }

    private static SectionCache createCache(NodeEnvironment environment, ExtentMetrics metrics) {
        long capacityBytes = environment.getMemoryPlan().getBytes(OffHeapBudget.VECTOR_CODES);
        MemoryGovernor governor = environment.getMemoryGovernor();
        SectionCache cache = new SectionCache(() -> capacityBytes - governor.getUnavailableCacheBytes(), metrics);
        governor.addListener(cache::evictExcess);
        return cache;
    }
}
