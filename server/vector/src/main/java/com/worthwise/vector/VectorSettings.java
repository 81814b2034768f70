package com.worthwise.vector;

import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the vector store. */
public final class VectorSettings {
    public static final Setting<Integer> MAX_CONCURRENT_EMBEDDER_CALLS = Setting.ofInteger(
            "vector.max_concurrent_embedder_calls",
            128,
            1,
            4096,
            "Most embedder calls that a node has in flight. It makes fewer while the embedder is slow.");
    public static final Setting<Duration> OWNER_TIMEOUT = Setting.ofDuration(
            "vector.owner_timeout", "3s", "How long a replica waits for a silent owner before it embeds for itself.");
    public static final Setting<Duration> COALESCING_INTERVAL = Setting.ofDuration(
            "vector.coalescing_interval",
            "3250ms",
            "From its fourth save without a pause, a chunk is embedded once in this time, and after a pause of 0.4 times as long. 0s embeds every save.");
    public static final Setting<Integer> MAX_RESIDENT_CHUNKS = Setting.ofInteger(
            "vector.max_resident_chunks",
            524_288,
            16,
            1 << 24,
            "Pending chunks, with their text, that a node keeps in memory. The rest of a backlog stays on disk.");
    public static final Setting<Long> INDEX_CACHE_SIZE = Setting.ofSize(
            "vector.index_cache_size",
            "0",
            "Memory for the indexes of large workspaces, most of it outside the heap, in addition to storage.memory. 0: they share storage.memory.");
    public static final Setting<Integer> CACHE_THRESHOLD = Setting.ofInteger(
            "vector.cache_threshold_chunks",
            50_000,
            1,
            Integer.MAX_VALUE,
            "Size of a workspace in one shard from which a search gives it an index. An eighth of it suffices at 25 searches a second.");
    public static final Setting<Integer> CLUSTERING_THRESHOLD = Setting.ofInteger(
            "vector.clustering_threshold_chunks",
            100_000,
            1,
            Integer.MAX_VALUE,
            "Size of a workspace in one shard from which a search reads only the nearest lists of its index.");

    public static final Setting<Long> WRITE_BUFFER_SIZE = Setting.ofSize(
            "vector.write_buffer_size",
            "256MiB",
            "Heap for the vectors that are not in segment files yet. By default at most 6% of the heap.");

    public static final Setting<Integer> REFINEMENT_THRESHOLD = Setting.ofInteger(
            "vector.refinement_threshold_chunks",
            1_500_000,
            1,
            Integer.MAX_VALUE,
            "Size of a workspace in one shard from which its new vectors are stored with two more bits for each dimension, which shortens searches.");

    public static final List<Setting<?>> ALL = List.of(
            MAX_CONCURRENT_EMBEDDER_CALLS,
            OWNER_TIMEOUT,
            COALESCING_INTERVAL,
            MAX_RESIDENT_CHUNKS,
            WRITE_BUFFER_SIZE,
            INDEX_CACHE_SIZE,
            CACHE_THRESHOLD,
            CLUSTERING_THRESHOLD,
            REFINEMENT_THRESHOLD);

    private VectorSettings() {}
}
