package com.worthwise.consensus.replica;

import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the Raft groups. */
public final class ConsensusSettings {
    public static final Setting<Duration> LEADER_TIMEOUT = Setting.ofDuration(
            "raft.leader_timeout",
            "400ms",
            "Time without a message from the leader after which a follower campaigns. Use one value on all log nodes.");

    public static final Setting<Duration> FOLLOWER_LINGER = Setting.ofDuration(
            "raft.follower_linger",
            "25ms",
            "Minimum interval between two messages to a follower, unless a majority needs the second. It delays the"
                    + " follower's change feed by at most this much. Keep it above twice log.linger. It grows up to fourfold while the CPU is scarce.");

    public static final Setting<Long> MAX_RETAINED_BYTES = Setting.ofSize(
            "raft.max_retained_bytes",
            "128MiB",
            "Heap that a node spends on applied entries for lagging replicas. A replica that is further behind gets"
                    + " them from the write-ahead log, or copies state.");

    public static final Setting<Long> WAL_CHECKPOINT_BYTES = Setting.ofSize(
            "raft.wal_checkpoint_bytes",
            "256MiB",
            "Amount of write-ahead log after which the groups flush their state so that it can be reclaimed. A restart"
                    + " reads about this much into the heap.");

    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration(
            "raft.scrub_interval",
            "168h",
            "Longest time between two passes that read every row of a log or controller replica, at 4 MiB/s for the node, to"
                    + " find corruption. Small replicas are read more often.");

    /**
     * Ends the wait after a power loss from which a zone does not return. It is off because no rule can tell a current disk from a
     * restored copy. Turn it on where data directories are never restored. See journal/restart-beside-lost-zone.md.
     */
    public static final Setting<Boolean> TRUST_DISKS = Setting.ofBoolean(
            "recovery.trust_disks",
            false,
            "Lets a majority of intact disks continue without the silent voters, as `recover --trust-disks` does."
                    + " A data directory that is restored from a copy can then lose acknowledged writes.");

    public static final List<Setting<?>> ALL = List.of(
            LEADER_TIMEOUT, FOLLOWER_LINGER, MAX_RETAINED_BYTES, WAL_CHECKPOINT_BYTES, SCRUB_INTERVAL, TRUST_DISKS);

    private ConsensusSettings() {}
}
