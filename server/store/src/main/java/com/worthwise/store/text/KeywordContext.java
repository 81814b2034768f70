package com.worthwise.store.text;

import com.worthwise.keyword.PostingsResources;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.store.StoreSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/** What keyword search shares among the text replicas of a node. */
final class KeywordContext {
    final NodeEnvironment environment;
    final PostingsResources resources;
    /** The {@link DocumentReader#estimateCost cost} of the documents that a search is expected to scan, at most. */
    final int scanThreshold;

    final boolean eagerIndexing;

    /** The scans of workspaces that postings would make cheaper. */
    final AtomicLong scanCount = new AtomicLong();

    final Counter scannedChunks;
    final Counter indexSearches;
    final Counter indexedChunks;
    final Counter discardedIndexes;

    KeywordContext(NodeEnvironment environment) {
        this.environment = environment;
        resources = new PostingsResources(environment);
        scanThreshold = environment.getSettings().get(StoreSettings.KEYWORD_INDEX_THRESHOLD);
        eagerIndexing = environment.getSettings().get(StoreSettings.KEYWORD_EAGER_INDEXING);
        MeterRegistry registry = environment.getMeterRegistry();
        scannedChunks = registerCounter(registry, "scanned.chunks", "Chunks whose text a search analyzed");
        indexSearches = registerCounter(registry, "index.searches", "Searches of postings");
        indexedChunks = registerCounter(registry, "indexed.chunks", "Chunks added to postings");
        discardedIndexes = registerCounter(registry, "discarded.indexes", "Times that damaged postings were deleted");
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    private static Counter registerCounter(MeterRegistry registry, String name, String description) {
        return Counter.builder("worthwise.keyword." + name)
                .description(description)
                .register(registry);
    }
}
