package com.worthwise.runtime.memory;

import org.jspecify.annotations.Nullable;

/** A use of the heap. Those that are held while a node serves take at most 70% of it, and the collector needs the rest. */
public enum HeapBudget {
    /** Everything that the gateway holds for requests, from the first byte of a body to the last of a response. */
    REQUESTS("gateway.max_in_flight_bytes", 1, 0.25, 1024),
    /** Writes that the node's partitions have queued or proposed, and not applied yet. */
    LOG_WRITES(null, 1, 0.06, 256),
    FEED_CACHE("log.feed_cache_bytes", 1, 0.05, 128),
    RETAINED_ENTRIES("raft.max_retained_bytes", 1, 0.03, 128),
    /** Feed batches of store replicas that are behind, from their request until they are applied. */
    STORE_BATCHES(null, 1, 0.03, 192),
    /** A pending chunk takes about 1 KiB with its text. */
    PENDING_CHUNKS("vector.max_resident_chunks", 1024, 0.05, 512),
    VECTOR_BUFFERS("vector.write_buffer_size", 1, 0.06, 256),
    /** Also gets what the maximums of the other budgets leave. */
    INDEX_CACHE("vector.index_cache_size", 1, 0.06, Integer.MAX_VALUE),
    /** The principals and filters of the searches that the stores have admitted, from all gateways. */
    SEARCH_FILTERS(null, 1, 0.04, 256),
    /** The write and search buffers of the keyword postings, and which chunks of recently searched workspaces have ended. */
    KEYWORD_POSTINGS("keyword.write_buffer_size", 1, 0.06, 256),
    /** The indexes of readers and attributes for the keyword searches of large workspaces. */
    KEYWORD_ACCESS_INDEXES(null, 1, 0.01, 1024),
    /** Held only during a start, before the other budgets fill. */
    WAL_REPLAY("raft.wal_checkpoint_bytes", 1, 0.20, 256);

    /** The setting that overrides the budget, if there is one. */
    final @Nullable String settingKey;
    /** The bytes that one unit of the setting stands for. */
    final int unitBytes;

    final double heapShare;
    final long maxBytes;

    HeapBudget(@Nullable String settingKey, int unitBytes, double heapShare, long maxMib) {
        this.settingKey = settingKey;
        this.unitBytes = unitBytes;
        this.heapShare = heapShare;
        maxBytes = maxMib << 20;
    }
}
