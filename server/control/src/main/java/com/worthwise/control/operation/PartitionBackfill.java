package com.worthwise.control.operation;

import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.planner.Transitions;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one partition in a reembedding, according to the latest reports of its replicas. */
record PartitionBackfill(ReembeddingChecks checks, PartitionDescriptor partition) {
    /** At the switch, a new replica may be this much further behind the log than the replicas that it replaces. */
    private static final long MAX_EXCESS_LAG_MILLIS = 1000;

    private static final long MAX_EXCESS_PENDING_COUNT = 4096;

    /** Returns the chunks of the partition. */
    long countChunks() {
        return sumCurrentShards(partition.getRange(), StoreReplicaStatus::getChunkCount);
    }

    /** Returns the chunks that have a vector in the backfill shards. */
    long countEmbeddedChunks() {
        return partition.getBackfillShardsList().stream()
                .mapToLong(shard -> checks.measureShard(
                        shard, status -> Math.max(0, status.getChunkCount() - status.getPendingCount())))
                .sum();
    }

    /** Returns the chunks that the new embedder has rejected. */
    long countRejectedChunks() {
        return partition.getBackfillShardsList().stream()
                .mapToLong(shard -> checks.measureShard(shard, StoreReplicaStatus::getRejectedCount))
                .sum();
    }

    /** Returns the highest version that a current or backfill replica has applied. */
    long findAppliedVersion() {
        return Stream.concat(
                        ShardTables.findShards(partition, Role.VECTOR, partition.getRange()).stream(),
                        partition.getBackfillShardsList().stream())
                .mapToLong(shard -> checks.measureShard(shard, StoreReplicaStatus::getAppliedVersion))
                .max()
                .orElse(0);
    }

    /** Returns the embedding owners of the backfill shards that have chunks to embed. */
    List<String> listEmbeddingAddresses() {
        return partition.getBackfillShardsList().stream()
                .filter(shard -> checks.measureShard(shard, StoreReplicaStatus::getPendingCount) > 0)
                .map(Transitions::getOwnerAddress)
                .toList();
    }

    /** Returns true if the backfill shards have the boundaries of the current ones, and every replica {@link #isReady is ready}. */
    boolean canSwitch(long requiredVersion) {
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition);
        for (ShardDescriptor shard : partition.getBackfillShardsList()) {
            if (transitions.containsKey(shard.getShardId())
                    || !ShardTables.listVectorBoundaries(partition, shard.getRange())
                            .isEmpty()) {
                return false;
            }
            for (Replica replica : shard.getReplicasList()) {
                TrackedNode.StoreReplica report = checks.cluster().registry().findStoreReplica(replica);
                if (report == null || !isReady(shard, report.status(), requiredVersion)) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Returns true if the replica with {@code status} of the backfill {@code shard} has embedded every change through
     * {@code requiredVersion}, and searches lose no freshness by using it.
     */
    boolean isReady(ShardDescriptor shard, StoreReplicaStatus status, long requiredVersion) {
        return status.getState() == StoreReplicaStatus.State.SERVING
                && status.getEmbeddedVersion() >= requiredVersion
                && !status.getLoadingIndexes()
                && status.getLagMillis()
                        <= MAX_EXCESS_LAG_MILLIS + measureBestReplicas(shard, StoreReplicaStatus::getLagMillis)
                && status.getPendingCount()
                        <= MAX_EXCESS_PENDING_COUNT + measureBestReplicas(shard, StoreReplicaStatus::getPendingCount);
    }

    /** Returns why a node keeps the backfill from finishing, or null. */
    @Nullable
    String findNodeProblem() {
        NodeRegistry registry = checks.cluster().registry();
        for (ShardDescriptor shard : partition.getBackfillShardsList()) {
            for (String address : Transitions.listAddresses(shard.getReplicasList())) {
                TrackedNode node = registry.findNode(address);
                String nodeLabel = "node " + registry.getName(address);
                if (node == null || !registry.getHealth(address).isUp()) {
                    return nodeLabel + " is down";
                }
                if (!node.traffic.getModelMismatch().isEmpty()) {
                    return nodeLabel + " reports a " + node.traffic.getModelMismatch();
                }
                if (node.traffic.getEmbedderFailing()) {
                    return "the embedder calls of " + nodeLabel + " fail, and its log names the cause";
                }
            }
        }
        return null;
    }

    /** Returns the lowest value of {@code measure} among the serving replicas that {@code shard} replaces, or 0. */
    private long measureBestReplicas(ShardDescriptor shard, ToLongFunction<StoreReplicaStatus> measure) {
        return ShardTables.findShards(partition, Role.VECTOR, shard.getRange()).stream()
                .flatMap(current -> current.getReplicasList().stream())
                .flatMap(
                        replica -> Stream.ofNullable(checks.cluster().registry().findStoreReplica(replica)))
                .map(TrackedNode.StoreReplica::status)
                .filter(status -> status.getState() == StoreReplicaStatus.State.SERVING)
                .mapToLong(measure)
                .min()
                .orElse(0);
    }

    private long sumCurrentShards(KeyRange range, ToLongFunction<StoreReplicaStatus> measure) {
        return ShardTables.findShards(partition, Role.VECTOR, range).stream()
                .mapToLong(shard -> checks.measureShard(shard, measure))
                .sum();
    }
}
