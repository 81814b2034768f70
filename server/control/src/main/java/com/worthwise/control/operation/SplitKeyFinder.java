package com.worthwise.control.operation;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.SplitProgress;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.Transitions;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.FindSplitKeyRequest;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks store replicas for the keys that divide a workspace, a shard or a partition. Methods throw UNAVAILABLE. */
final class SplitKeyFinder {
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(1);

    private final ClusterObserver cluster;
    private final SplitProgress split;
    /** The store that is asked. The metadata store stands in for the log, as it has one small row a document. */
    private final Role store;
    /** Replicas that have not applied this version lack writes that were acknowledged before the operation began. */
    private long minVersion = -1;

    SplitKeyFinder(ClusterObserver cluster, SplitProgress split) {
        this.cluster = cluster;
        this.split = split;
        store = split.getStore() == Role.LOG ? Role.METADATA : split.getStore();
    }

    /** Returns true if a shard in the range is the source of a transition. */
    boolean isRangeChanging() {
        Map<Long, ShardTransition> transitions =
                Transitions.indexBySource(getPartition().getDescriptor());
        return listShards().stream().anyMatch(shard -> transitions.containsKey(shard.getShardId()));
    }

    /** Returns true if the range is no longer within one shard or partition. */
    boolean isRangeDivided() {
        return !KeyRanges.containsRange(getPartition().location.getRange(), split.getRange())
                || (split.getStore() != Role.LOG && listShards().size() > 1);
    }

    /** Returns the keys, or none if the range cannot be divided. */
    CompletableFuture<List<ByteString>> findSplitKeys() {
        if (minVersion < 0) {
            return cluster.partitions().readPartition(getPartition()).thenCompose(response -> {
                minVersion = response.getAppliedVersion();
                return findSplitKeys();
            });
        }
        if (split.getStore() == Role.LOG) {
            return halvePartition();
        }
        return split.getWorkspaceKey().isEmpty()
                ? askReplica(listShards().getFirst(), split.getRange(), false)
                        .thenApply(FindSplitKeyResponse::getSplitKeysList)
                : halveWorkspace();
    }

    private CompletableFuture<List<ByteString>> halveWorkspace() {
        return Futures.collectResults(listShards().stream()
                        .map(shard -> askReplica(shard, split.getRange(), false))
                        .toList())
                .thenApply(responses -> responses.stream()
                        .filter(response -> response.getSplitKeysCount() > 0)
                        .max(Comparator.comparingLong(FindSplitKeyResponse::getChunkCount))
                        .map(FindSplitKeyResponse::getSplitKeysList)
                        .orElse(List.of()));
    }

    /** Prefers a boundary between two shards that is near the middle, since no shard of this store is then copied. */
    private CompletableFuture<List<ByteString>> halvePartition() {
        List<ShardDescriptor> shards = listShards();
        long totalCount = shards.stream().mapToLong(this::countChunks).sum();
        long precedingCount = 0;
        ShardDescriptor middle = shards.getFirst();
        for (ShardDescriptor shard : shards) {
            ByteString startKey = shard.getRange().getStartKey();
            if (3 * precedingCount >= totalCount
                    && 3 * precedingCount <= 2 * totalCount
                    && Keys.isWorkspaceBoundary(startKey)
                    && isInside(startKey, split.getRange())) {
                return CompletableFuture.completedFuture(List.of(startKey));
            }
            middle = 2 * precedingCount <= totalCount ? shard : middle;
            precedingCount += countChunks(shard);
        }
        KeyRange middleRange = middle.getRange();
        return askReplica(middle, middleRange, true).thenApply(response -> {
            if (response.getSplitKeysCount() > 0) {
                return response.getSplitKeysList();
            }
            // One workspace fills the shard, so the nearest boundaries are the shard's own or those of that workspace.
            return Stream.of(middleRange.getStartKey(), middleRange.getEndKey())
                    .flatMap(key -> Keys.isWorkspaceBoundary(key)
                            ? Stream.of(key)
                            : Stream.of(
                                    Keys.getWorkspaceKey(key),
                                    Keys.getPrefixRange(Keys.getWorkspaceKey(key))
                                            .getEndKey()))
                    .filter(key -> isInside(key, split.getRange()))
                    .limit(1)
                    .toList();
        });
    }

    private static boolean isInside(ByteString key, KeyRange range) {
        return !key.isEmpty() && !key.equals(range.getStartKey()) && KeyRanges.containsKey(range, key);
    }

    private TrackedPartition getPartition() {
        return cluster.partitions().getPartition(split.getRange().getStartKey());
    }

    private List<ShardDescriptor> listShards() {
        return ShardTables.findShards(getPartition().getDescriptor(), store, split.getRange()).stream()
                .sorted(Comparator.comparing(shard -> shard.getRange().getStartKey(), Keys::compareKeys))
                .toList();
    }

    private long countChunks(ShardDescriptor shard) {
        return shard.getReplicasList().stream()
                .map(cluster.registry()::findStoreReplica)
                .mapToLong(report -> report == null ? 0 : report.status().getChunkCount())
                .max()
                .orElse(0);
    }

    private CompletableFuture<FindSplitKeyResponse> askReplica(
            ShardDescriptor shard, KeyRange range, boolean betweenWorkspaces) {
        for (Replica replica : shard.getReplicasList()) {
            TrackedNode.StoreReplica report = cluster.registry().findStoreReplica(replica);
            if (report != null
                    && cluster.registry().isServing(replica)
                    && report.status().getAppliedVersion() >= minVersion) {
                FindSplitKeyRequest request = FindSplitKeyRequest.newBuilder()
                        .setReplicaId(replica.getReplicaId())
                        .setRange(KeyRanges.intersectRanges(shard.getRange(), range))
                        .setBetweenWorkspaces(betweenWorkspaces)
                        .setPartCount(split.getPartCount())
                        .setWorkShare(split.getWorkShare())
                        .build();
                return cluster.callWhileUp(replica.getAddress(), StoreMethods.FIND_SPLIT_KEY, request, SEARCH_TIMEOUT);
            }
        }
        throw new RpcException(
                RpcStatus.UNAVAILABLE,
                "no replica of " + ShardTables.formatRole(store) + " shard " + shard.getShardId() + " serves version "
                        + minVersion);
    }
}
