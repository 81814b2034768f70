package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;

/**
 * What one replica adds to its node.
 *
 * @param busyMicrosPerSecond the time of its loop and its reads. 0 for a log replica.
 * @param indexBytes the memory of the indexes of its large workspaces
 * @param workspaceKey the workspace that the shard shares with a neighbor, or empty. Shards with the same key are
 *     <i>siblings</i>: every search and import of that workspace loads all of them.
 */
record ReplicaLoad(
        long sizeBytes, long chunkCount, long busyMicrosPerSecond, long indexBytes, ByteString workspaceKey) {
    static final ReplicaLoad EMPTY = ofSize(0);

    static ReplicaLoad ofSize(long sizeBytes) {
        return new ReplicaLoad(sizeBytes, 0, 0, 0, ByteString.EMPTY);
    }

    static ReplicaLoad ofPartition(PartitionView partition) {
        return new ReplicaLoad(
                partition.group().sizeBytes(),
                partition.measurePartition(ReplicaView::chunkCount),
                0,
                0,
                ByteString.EMPTY);
    }

    /** The time is that of the least busy replica. Any excess can be due to a slow machine, and would not move with it. */
    static ReplicaLoad ofShard(PartitionView partition, ShardDescriptor shard) {
        long busyMicrosPerSecond = Long.MAX_VALUE;
        for (Replica replica : shard.getReplicasList()) {
            ReplicaView view = partition.replicas().get(replica.getReplicaId());
            if (view != null && view.state() == StoreReplicaStatus.State.SERVING) {
                busyMicrosPerSecond =
                        Math.min(busyMicrosPerSecond, view.getLoopMicrosPerSecond() + view.getReadMicrosPerSecond());
            }
        }
        return new ReplicaLoad(
                partition.measureShard(shard, ReplicaView::sizeBytes),
                partition.measureShard(shard, ReplicaView::chunkCount),
                busyMicrosPerSecond == Long.MAX_VALUE ? 0 : busyMicrosPerSecond,
                partition.measureShard(shard, ReplicaView::indexBytes),
                findDividedWorkspace(shard.getRange()));
    }

    /** Returns the estimate for the part with {@code range}, one of {@code partCount}. */
    ReplicaLoad estimatePart(KeyRange range, int partCount) {
        return new ReplicaLoad(
                sizeBytes / partCount,
                chunkCount / partCount,
                busyMicrosPerSecond / partCount,
                indexBytes / partCount,
                findDividedWorkspace(range));
    }

    ReplicaLoad withoutSiblings() {
        return new ReplicaLoad(sizeBytes, chunkCount, busyMicrosPerSecond, indexBytes, ByteString.EMPTY);
    }

    ReplicaLoad withoutIndexes() {
        return new ReplicaLoad(sizeBytes, chunkCount, busyMicrosPerSecond, 0, workspaceKey);
    }

    boolean hasSiblings() {
        return !workspaceKey.isEmpty();
    }

    static boolean dividesWorkspace(KeyRange range) {
        return !findDividedWorkspace(range).isEmpty();
    }

    private static ByteString findDividedWorkspace(KeyRange range) {
        ByteString key = Keys.isWorkspaceBoundary(range.getStartKey()) ? range.getEndKey() : range.getStartKey();
        return Keys.isWorkspaceBoundary(key) ? ByteString.EMPTY : Keys.getWorkspaceKey(key);
    }
}
