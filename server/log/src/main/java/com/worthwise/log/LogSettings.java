package com.worthwise.log;

import com.worthwise.log.write.WriteLimits;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;

/** The settings of the log role. */
public final class LogSettings {
    private static final long MAX_BOUND = 1L << 53;

    public static final Setting<Long> MAX_CHUNKS_PER_WORKSPACE = Setting.ofLong(
            "backlog.max_chunks_per_workspace",
            10_000_000,
            1,
            MAX_BOUND,
            "Chunks of one workspace that may wait for the embedder. At the bound, a put that adds a chunk gets 429.");

    public static final Setting<Long> MAX_CHUNKS_PER_PARTITION = Setting.ofLong(
            "backlog.max_chunks_per_partition",
            100_000_000,
            1,
            MAX_BOUND,
            "Chunks of one log partition that may wait for the embedder. The workspaces with the largest backlogs are"
                    + " refused first, from 80% of the bound.");

    public static final Setting<Long> MAX_STORE_LAG_VERSIONS = Setting.ofLong(
            "backlog.max_store_lag_versions",
            50_000_000,
            1,
            MAX_BOUND,
            "Versions by which the best replica of a store shard may trail its log partition. At the bound, a put that"
                    + " adds a chunk to that shard gets 429.");

    public static final Setting<Duration> MAX_STORE_LAG = Setting.ofDuration(
            "backlog.max_store_lag",
            "1s",
            "When the best replica of a store shard keeps advancing, but trails by more than this time for 2 s, puts to"
                    + " that shard are slowed to its rate, and the excess gets 429. A shard that is down is exempt.");

    public static final Setting<Duration> LINGER = Setting.ofDuration(
            "log.linger",
            "10ms",
            "Longest time that a write waits for the partition's previous log entry, or for other writes to share its own. A partition makes about two entries in this time at most, unless they are full. It grows up to fourfold while the CPU is scarce.");

    public static final Setting<Long> MAX_QUEUED_BYTES =
            Setting.ofSize("log.max_queued_bytes", "32MiB", "Writes that one partition queues before it answers 429.");

    public static final Setting<Long> FEED_CACHE_BYTES = Setting.ofSize(
            "log.feed_cache_bytes",
            "128MiB",
            "Memory of a log node for the latest changes that the stores fetch, and for its index of earlier ones in the write-ahead log.");

    public static final Setting<Long> MIN_FREE_DISK_BYTES = Setting.ofSize(
            "log.min_free_disk_bytes",
            "1GiB",
            "Puts get 429 while no majority of their partition has this much free disk space. Deletes and patches continue.");

    public static final List<Setting<?>> ALL = List.of(
            MAX_CHUNKS_PER_WORKSPACE,
            MAX_CHUNKS_PER_PARTITION,
            MAX_STORE_LAG_VERSIONS,
            MAX_STORE_LAG,
            LINGER,
            MAX_QUEUED_BYTES,
            FEED_CACHE_BYTES,
            MIN_FREE_DISK_BYTES);

    private LogSettings() {}

    static WriteLimits readWriteLimits(Settings settings) {
        return new WriteLimits(
                settings.get(LINGER),
                settings.get(MAX_QUEUED_BYTES),
                settings.get(MAX_CHUNKS_PER_WORKSPACE),
                settings.get(MAX_CHUNKS_PER_PARTITION),
                settings.get(MAX_STORE_LAG_VERSIONS),
                settings.get(MAX_STORE_LAG));
    }
}
