package com.worthwise.store;

import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;

/** The settings of the replica runtime, for all three stores. */
public final class StoreSettings {
    public static final Setting<Duration> FEED_LINGER = Setting.ofDuration(
            "store.feed_linger",
            "100ms",
            "Time between two polls that a node sends to a log node for its caught-up replicas, so that batches are large. A read that waits for"
                    + " a version ends it at once.");

    public static final Setting<Long> BATCH_BYTES = Setting.ofSize(
            "store.batch_size",
            "1MiB",
            "Approximate size of one response when a replica follows the log, copies rows or verifies them. Values above"
                    + " 16MiB count as 16MiB.");

    public static final Setting<Duration> FLUSH_INTERVAL = Setting.ofDuration(
            "store.flush_interval",
            "5m",
            "Longest time between flushes of a replica. One that has written 2 MiB, or has become idle, flushes after about 30 s.");

    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration(
            "store.scrub_interval",
            "24h",
            "Mean time between two passes that read every row of a replica, at 4 MiB/s, to find corruption.");

    public static final Setting<Duration> RETIREMENT_GRACE = Setting.ofDuration(
            "store.retirement_grace",
            "20s",
            "Time for which a replaced replica keeps its data, so that its successors can pull its last vectors.");

    public static final Setting<Integer> MAX_QUEUED_READS = Setting.ofInteger(
            "store.max_queued_reads",
            2048,
            1,
            1_000_000,
            "Reads that one store of a node holds, waiting or running, before it refuses more.");

    public static final Setting<Long> KEYWORD_WRITE_BUFFER_SIZE = Setting.ofSize(
            "keyword.write_buffer_size",
            "256MiB",
            "Heap for the postings that are not in segment files yet. It also bounds the memory of their merges. By default at most 6% of the heap.");

    public static final List<Setting<?>> ALL = List.of(
            FEED_LINGER,
            BATCH_BYTES,
            FLUSH_INTERVAL,
            SCRUB_INTERVAL,
            RETIREMENT_GRACE,
            MAX_QUEUED_READS,
            KEYWORD_WRITE_BUFFER_SIZE);

    private static final int MAX_BATCH_BYTES = 16 << 20;

    private StoreSettings() {}

    public static int getBatchBytes(Settings settings) {
        return Math.clamp(settings.get(BATCH_BYTES), 1, MAX_BATCH_BYTES);
    }
}
