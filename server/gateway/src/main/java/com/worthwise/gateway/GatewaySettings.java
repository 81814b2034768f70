package com.worthwise.gateway;

import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of the gateway role. */
public final class GatewaySettings {
    public static final Setting<Duration> WRITE_LINGER = Setting.ofDuration(
            "gateway.write_linger",
            "40ms",
            "Longest interval between a gateway's rounds of writes. The interval follows the CPU utilization and the log's response time, down to an eighth of this.");
    public static final Setting<Duration> WRITE_TIMEOUT = Setting.ofDuration(
            "gateway.write_timeout",
            "10s",
            "How long a write may wait for a leader, and then for the leader's answer, before it gets 503 or 504."
                    + " A write with a source_version is then sent again for as long.");
    public static final Setting<Duration> QUERY_LINGER = Setting.ofDuration(
            "gateway.query_linger",
            "10ms",
            "Longest wait of a query while four calls to the query embedder are running. The queries that wait share a call.");
    public static final Setting<Duration> HEDGE_DELAY = Setting.ofDuration(
            "gateway.hedge_delay",
            "30ms",
            "Least silence of a store node after which a read also goes to another replica. It rises with the measured latency.");
    public static final Setting<Integer> MAX_CONCURRENT_WRITES = Setting.ofInteger(
            "gateway.max_concurrent_writes",
            8192,
            1,
            1_000_000,
            "Puts and batches in flight, above which they get 429. Deletes, patches of readers and other patches each have a limit of this size.");
    public static final Setting<Integer> MAX_CONCURRENT_READS = Setting.ofInteger(
            "gateway.max_concurrent_reads",
            4096,
            1,
            1_000_000,
            "Searches and reads in flight, above which they get 429.");
    public static final Setting<Long> MAX_IN_FLIGHT_BYTES = Setting.ofSize(
            "gateway.max_in_flight_bytes",
            "1GiB",
            "Heap for the bodies, parsed values, intermediate results and unsent responses of all requests. The workspaces that hold the most get 429.");
    public static final Setting<Duration> SLOW_REQUEST_THRESHOLD = Setting.ofDuration(
            "gateway.slow_request_threshold",
            "1s",
            "Requests that take at least this long are logged, at most 10 a second, with their workspace and timing but no text.");

    public static final List<Setting<?>> ALL = List.of(
            WRITE_LINGER,
            WRITE_TIMEOUT,
            QUERY_LINGER,
            HEDGE_DELAY,
            MAX_CONCURRENT_WRITES,
            MAX_CONCURRENT_READS,
            SLOW_REQUEST_THRESHOLD,
            MAX_IN_FLIGHT_BYTES);

    private GatewaySettings() {}
}
