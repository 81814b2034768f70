package com.worthwise.control.planner;

import com.worthwise.protocol.message.ShardDescriptor;

/** What a step acts on: one shard of a partition or, with {@code shardId} 0, a Raft group. */
public record Subject(long partitionId, long shardId) {
    public static Subject ofGroup(long groupId) {
        return new Subject(groupId, 0);
    }

    public static Subject ofShard(long partitionId, ShardDescriptor shard) {
        return new Subject(partitionId, shard.getShardId());
    }
}
