package com.worthwise.control.planner;

import com.worthwise.protocol.message.ShardDescriptor;

/** What a step acts on: one shard of a partition or, with {@code shardId} 0, a Raft group. */
public record StepTarget(long partitionId, long shardId) {
    public static StepTarget ofGroup(long groupId) {
        return new StepTarget(groupId, 0);
    }

    public static StepTarget ofShard(long partitionId, ShardDescriptor shard) {
        return new StepTarget(partitionId, shard.getShardId());
    }
}
