package com.worthwise.control.planner;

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

    /** Returns the number of replicas of a partition or shard, given enough nodes. */
    public static int getReplicationFactor(Role role) {
        return role == Role.LOG ? 3 : 2;
    }

    /** Five voters let a member restart while another is lost. Four would tolerate no more than three. */
    public static int getControllerVoterCount(long logNodeCount) {
        return logNodeCount >= 5 ? 5 : 3;
    }
}
