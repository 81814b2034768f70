package com.worthwise.control.state;

import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;

/** The settings of the controller. The values on the node that leads the controller group apply. */
public final class ControlSettings {
    public static final Setting<Integer> EXPECTED_NODE_COUNT = Setting.ofInteger(
            "cluster.expected_node_count",
            0,
            0,
            100_000,
            "Number of nodes that a new cluster waits for before it places its shards. 0: wait for"
                    + " cluster.join_quiet_period instead.");
    public static final Setting<Duration> JOIN_QUIET_PERIOD = Setting.ofDuration(
            "cluster.join_quiet_period",
            "5s",
            "Time without a newly joined node after which a new cluster places its shards, if"
                    + " cluster.expected_node_count is 0.");
    public static final Setting<Integer> INITIAL_PARTITION_COUNT = Setting.ofInteger(
            "log.initial_partition_count",
            0,
            0,
            4096,
            "Number of log partitions of a new cluster. 0: twice the log nodes.");
    public static final Setting<Duration> FAILURE_TIMEOUT = Setting.ofDuration(
            "cluster.failure_timeout",
            "3s",
            "Time without a heartbeat after which a node is down and its vector shards get new embedding owners.");
    public static final Setting<Duration> REPAIR_DELAY = Setting.ofDuration(
            "repair.delay", "30s", "Time for which a node is down before its replicas are replaced on other nodes.");
    public static final Setting<Duration> REPAIR_DOMAIN_DELAY = Setting.ofDuration(
            "repair.domain_delay",
            "1h",
            "Replaces a shorter repair.delay for the nodes of a named failure domain with several nodes that is down as a whole.");
    public static final Setting<Duration> BALANCE_DELAY = Setting.ofDuration(
            "balance.delay",
            "5s",
            "Time for which a node is up before balancing gives it replicas or leadership. Four times as long after a restart.");
    public static final Setting<Duration> SPREAD_DELAY = Setting.ofDuration(
            "balance.split_delay",
            "30s",
            "Time without a joined or removed node after which shards are split to spread evenly over the nodes.");
    public static final Setting<Duration> LOAD_WINDOW = Setting.ofDuration(
            "balance.load_window",
            "10s",
            "Time constant of the moving averages of a store replica's load and growth. That of a log partition's writes is three times as long.");
    public static final Setting<Duration> STALL_TIMEOUT = Setting.ofDuration(
            "operation.stall_timeout",
            "5m",
            "Time without progress after which a copy is aborted and planned again, or a verification fails.");
    public static final Setting<Integer> MAX_COPIES_PER_NODE = Setting.ofInteger(
            "copy.max_concurrent_per_node",
            4,
            1,
            1000,
            "Number of running copies to or from one role of a node at which no further one starts. Balancing uses half.");
    public static final Setting<Long> MIN_FREE_DISK = Setting.ofSize(
            "placement.min_free_disk",
            "4GiB",
            "Free disk space, at most a tenth of the disk, that a new replica must leave. Replicas move off a node with less.");
    public static final Setting<Long> MAX_SHARD_CHUNKS = Setting.ofLong(
            "shard.max_chunks",
            0,
            0,
            Long.MAX_VALUE,
            "Number of chunks above which a store shard is split. 0: a third of the mean node's chunks (twice them for a part of a workspace), at least 4 million,"
                    + " and at most 32 million for text and metadata, 16 million for the vectors of a divided workspace and 4 million for other vectors. The limits for vectors are those of 768 dimensions, and keep their bytes at other counts."
                    + " A shard that grows much faster than the others is split earlier.");
    public static final Setting<Integer> MAX_SHARD_BUSY_PERCENT = Setting.ofInteger(
            "shard.max_busy_percent",
            70,
            1,
            1_000_000,
            "Percentage of a core that a store replica may use to apply changes before its shard is split. Above this, reads included, a shard is also split if a replica has twice the load of the mean node.");
    public static final Setting<Long> MAX_PARTITION_BYTES = Setting.ofSize(
            "partition.max_bytes", "32GiB", "Size above which a log partition with several workspaces is split.");
    public static final Setting<Long> MAX_PARTITION_WRITES_PER_SECOND = Setting.ofLong(
            "partition.max_writes_per_second",
            15_000,
            1,
            Long.MAX_VALUE,
            "Average writes per second above which a log partition with several workspaces is split.");
    public static final Setting<Long> HOT_WORKSPACE_WRITES_PER_SECOND = Setting.ofLong(
            "partition.hot_workspace_writes_per_second",
            5000,
            1,
            Long.MAX_VALUE,
            "Average writes per second above which a workspace gets a log partition of its own, if the others in its partition write a tenth of this.");

    public static final List<Setting<?>> ALL = List.of(
            EXPECTED_NODE_COUNT,
            JOIN_QUIET_PERIOD,
            INITIAL_PARTITION_COUNT,
            FAILURE_TIMEOUT,
            REPAIR_DELAY,
            REPAIR_DOMAIN_DELAY,
            BALANCE_DELAY,
            SPREAD_DELAY,
            LOAD_WINDOW,
            STALL_TIMEOUT,
            MAX_COPIES_PER_NODE,
            MIN_FREE_DISK,
            MAX_SHARD_CHUNKS,
            MAX_SHARD_BUSY_PERCENT,
            MAX_PARTITION_BYTES,
            MAX_PARTITION_WRITES_PER_SECOND,
            HOT_WORKSPACE_WRITES_PER_SECOND);

    private ControlSettings() {}

    public static PlannerLimits readLimits(Settings settings) {
        return new PlannerLimits(
                settings.get(MAX_SHARD_CHUNKS),
                settings.get(MAX_SHARD_BUSY_PERCENT) * 10_000L,
                settings.get(MAX_PARTITION_BYTES),
                settings.get(MAX_PARTITION_WRITES_PER_SECOND),
                settings.get(HOT_WORKSPACE_WRITES_PER_SECOND),
                settings.get(MAX_COPIES_PER_NODE),
                settings.get(MIN_FREE_DISK),
                settings.get(FAILURE_TIMEOUT).toMillis(),
                settings.get(STALL_TIMEOUT).toMillis(),
                settings.get(LOAD_WINDOW).toMillis());
    }
}
