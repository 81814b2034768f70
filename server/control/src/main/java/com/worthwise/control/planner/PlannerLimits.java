package com.worthwise.control.planner;

import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;

/** The thresholds of the planner. {@code ControlSettings} describes each. */
public record PlannerLimits(
        long maxShardChunks,
        long maxBusyMicrosPerSecond,
        long maxPartitionBytes,
        long maxPartitionWritesPerSecond,
        long hotWorkspaceWritesPerSecond,
        int maxCopiesPerNode,
        long minFreeDiskBytes,
        long failureTimeoutMillis,
        long stallTimeoutMillis,
        long loadWindowMillis) {

    /** The limits of vector shards are for chunks of this size, which is that of 768 dimensions. */
    private static final int REFERENCE_CHUNK_BYTES = 968;

    private static final long VECTOR_SHARD_CHUNKS = 4_000_000;

    /** Every search of a divided workspace reads all of its vector shards. */
    private static final long SIBLING_SHARD_CHUNKS = 16_000_000;

    /** The largest shard of a divided workspace, relative to the mean node's chunks. Above 1, so that a node can have just one. */
    private static final double MAX_SIBLING_NODE_SHARE = 2;

    /** Text and metadata are read by key, at a cost that does not depend on the shard's size. */
    private static final long KEYED_SHARD_CHUNKS = 32_000_000;

    /** A shard above the vector limit must leave this many on a node, so that moves can still even out the disks. */
    private static final int MIN_LARGE_SHARDS_PER_NODE = 3;

    /** Returns the number of chunks above which the shard of {@code store} with {@code range} is split. {@code vectorChunkBytes} is 0 if it is unknown. */
    long getMaxChunkCount(Role store, KeyRange range, double meanNodeChunkCount, int vectorChunkBytes) {
        if (maxShardChunks > 0) {
            return maxShardChunks;
        }
        double scale = StoreTrait.SCANS.appliesTo(store) && vectorChunkBytes > 0
                ? (double) REFERENCE_CHUNK_BYTES / vectorChunkBytes
                : 1;
        return (long) (scale * (double) getReferenceLimit(store, range, meanNodeChunkCount / scale));
    }

    private static long getReferenceLimit(Role store, KeyRange range, double meanNodeChunkCount) {
        if (ReplicaLoad.dividesWorkspace(range)) {
            return Math.clamp(
                    (long) (MAX_SIBLING_NODE_SHARE * meanNodeChunkCount),
                    VECTOR_SHARD_CHUNKS,
                    StoreTrait.SCANS.appliesTo(store) ? SIBLING_SHARD_CHUNKS : KEYED_SHARD_CHUNKS);
        }
        return Math.clamp(
                (long) meanNodeChunkCount / MIN_LARGE_SHARDS_PER_NODE,
                VECTOR_SHARD_CHUNKS,
                StoreTrait.SCANS.appliesTo(store) ? VECTOR_SHARD_CHUNKS : KEYED_SHARD_CHUNKS);
    }

    /** Returns the free space below which a node takes no replica. */
    public long getReservedDiskBytes(long totalDiskBytes) {
        return Math.min(minFreeDiskBytes, totalDiskBytes / 10);
    }

    /** Returns the number of replicas of a partition or shard, given enough nodes. */
    public static int getReplicationFactor(Role role) {
        return role == Role.LOG ? 3 : 2;
    }

    /** Five voters let a member restart while another is lost. Four would tolerate no more than three. */
    public static int getControllerVoterCount(long logNodeCount) {
        return logNodeCount >= 5 ? 5 : 3;
    }
}
