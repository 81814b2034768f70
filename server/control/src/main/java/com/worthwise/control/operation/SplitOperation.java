package com.worthwise.control.operation;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SplitProgress;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.ReplicaLimits;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView.PendingSplit;
import com.worthwise.control.planner.StepTarget;
import com.worthwise.control.planner.Transitions;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.runtime.rpc.RpcException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits a shard or a partition. It chooses the split keys and saves them; from then on the planner works towards those
 * boundaries, and the operation only watches. An aborted transition is thus planned again, and a new controller leader
 * cannot split twice.
 */
final class SplitOperation extends Operation {
    private final SplitBackoff backoff;
    private final SplitKeyFinder finder;
    private final Role store;
    private final String storeName;
    private long progressMillis;
    private boolean searching;

    SplitOperation(ClusterObserver cluster, OperationRecord record, SplitBackoff backoff) {
        super(cluster, record);
        this.backoff = backoff;
        store = record.getSplit().getStore();
        storeName = ShardTables.formatRole(store);
        finder = new SplitKeyFinder(cluster, record.getSplit());
        progressMillis = -1;
    }

    /** Returns the saved keys that are not boundaries yet or, before any is saved, an entry without a key. */
    List<PendingSplit> listPendingSplits() {
        if (!isRunning()) {
            return List.of();
        }
        try {
            SplitProgress saved = getSavedRecord().getSplit();
            if (saved.getSplitKeysCount() == 0) {
                return List.of(
                        new PendingSplit(getStepTarget(saved.getRange().getStartKey()), store, ByteString.EMPTY));
            }
            return saved.getSplitKeysList().stream()
                    .filter(key -> !isBoundary(key))
                    .map(key -> new PendingSplit(getStepTarget(key), store, key))
                    .toList();
        } catch (RpcException _) {
            // The partition has not reported yet, so the planner could not act on it either.
            return List.of();
        }
    }

    @Override
    void advance() {
        List<ByteString> splitKeys = record.getSplit().getSplitKeysList();
        if (splitKeys.isEmpty()) {
            chooseSplitKeys();
            return;
        }
        if (!splitKeys.stream().allMatch(this::isBoundary)) {
            reportProgress(splitKeys);
        } else if (splitKeys.stream().allMatch(this::isServingAround)) {
            finishOperation(
                    OperationStatus.State.SUCCEEDED,
                    "split the " + storeName + " store at "
                            + splitKeys.stream().map(KeyRanges::formatKey).collect(Collectors.joining(" and ")));
        } else {
            setDetail("waiting for the new " + storeName + " shards to serve");
        }
    }

    private void chooseSplitKeys() {
        if (progressMillis < 0) {
            progressMillis = context.getNowMillis();
        }
        if (context.getNowMillis() - progressMillis > context.limits.stallTimeoutMillis()) {
            finishOperation(
                    OperationStatus.State.FAILED,
                    "no split key could be chosen in time; "
                            + record.getStatus().getDetail());
            return;
        }
        SplitProgress split = record.getSplit();
        String limitProblem = ReplicaLimits.findSplitProblem(
                store, cluster.partitions().getPartition(split.getRange().getStartKey()), cluster.registry());
        if (!limitProblem.isEmpty()) {
            failSplit("too many replicas: " + limitProblem);
        } else if (store == Role.LOG && !split.getWorkspaceKey().isEmpty()) {
            // A request makes one boundary, whereas isolating a hot workspace needs both.
            adoptSplitKeys(
                    Stream.of(split.getRange().getStartKey(), split.getRange().getEndKey())
                            .filter(key -> !key.isEmpty() && !isBoundary(key))
                            .limit(record.getAutomatic() ? 2 : 1)
                            .toList());
        } else if (finder.isRangeChanging()) {
            progressMillis = context.getNowMillis();
            setDetail("waiting for a running split or move of the " + storeName + " shard");
        } else if (split.getWorkspaceKey().isEmpty() && finder.isRangeDivided()) {
            finishOperation(OperationStatus.State.SUCCEEDED, "another operation split the " + storeName + " shard");
        } else if (!searching) {
            CompletableFuture<List<ByteString>> search = finder.findSplitKeys();
            searching = true;
            context.handleOutcome(
                    search,
                    keys -> {
                        searching = false;
                        adoptSplitKeys(keys);
                    },
                    failure -> {
                        searching = false;
                        setDetail("waiting: " + failure.getMessage());
                    });
        }
    }

    private void adoptSplitKeys(List<ByteString> splitKeys) {
        if (!isRunning()) {
            return;
        }
        if (!splitKeys.isEmpty()) {
            record.getSplitBuilder().addAllSplitKeys(splitKeys);
            saveRecord();
            return;
        }
        boolean ofWorkspace = !record.getSplit().getWorkspaceKey().isEmpty();

        String reason;
        if (store == Role.LOG) {
            reason = ofWorkspace
                    ? "the workspace already has a log partition of its own"
                    : "the partition holds fewer than two workspaces";
        } else {
            reason = ofWorkspace
                    ? "no " + storeName + " shard holds two or more documents of the workspace"
                    : "the " + storeName + " shard holds fewer than two documents";
        }
        failSplit("nothing to split: " + reason);
    }

    private void failSplit(String detail) {
        if (record.getAutomatic()) {
            listPendingSplits().forEach(split -> backoff.deferStepTarget(split.stepTarget()));
        }
        finishOperation(OperationStatus.State.FAILED, detail);
    }

    private StepTarget getStepTarget(ByteString key) {
        long partitionId = cluster.partitions().getPartition(key).partitionId;
        return store == Role.LOG
                ? StepTarget.ofGroup(partitionId)
                : StepTarget.ofShard(partitionId, cluster.getShard(store, key));
    }

    private boolean isBoundary(ByteString key) {
        KeyRange range = store == Role.LOG
                ? cluster.partitions().getPartition(key).location.getRange()
                : cluster.getShard(store, key).getRange();
        return range.getStartKey().equals(key);
    }

    /** Returns true if, on both sides of {@code boundary}, every replica whose node is up serves. */
    private boolean isServingAround(ByteString boundary) {
        TrackedPartition partition = cluster.partitions().getPartition(boundary);
        PartitionDescriptor descriptor = partition.getDescriptor();
        NodeRegistry registry = cluster.registry();
        if (store == Role.LOG) {
            return !partition.group.getLeaderAddress().isEmpty()
                    && partition.members.stream().allMatch(member -> {
                        TrackedNode.GroupReplica report = registry.findGroupReplica(partition.partitionId, member);
                        return report != null
                                ? report.status().getServing()
                                : !registry.getHealth(member.getAddress()).isUp();
                    });
        }
        return descriptor.getShardsList().stream()
                .filter(shard -> shard.getStore() == store
                        && (shard.getRange().getStartKey().equals(boundary)
                                || shard.getRange().getEndKey().equals(boundary)))
                .flatMap(shard -> shard.getReplicasList().stream())
                .allMatch(replica -> registry.isServing(replica)
                        || !registry.getHealth(replica.getAddress()).isUp());
    }

    /** Reports the mean progress over {@code splitKeys} and the stores that need a boundary at each. */
    private void reportProgress(List<ByteString> splitKeys) {
        List<Role> stores = store == Role.LOG ? ShardTables.STORE_ROLES : List.of(store);
        Set<String> activities = new LinkedHashSet<>();
        float progress = 0;
        for (ByteString key : splitKeys) {
            for (Role role : stores) {
                progress += measureProgress(role, key, activities);
            }
        }
        StepTarget stepTarget = getStepTarget(
                splitKeys.stream().filter(key -> !isBoundary(key)).findFirst().orElseThrow());
        record.getStatusBuilder()
                .setShardId(store == Role.LOG ? stepTarget.partitionId() : stepTarget.shardId())
                .setProgress(progress / (stores.size() * splitKeys.size()));
        if (!activities.isEmpty()) {
            setDetail(String.join("; ", activities));
        } else if (cluster.partitions()
                        .getPartition(stepTarget.partitionId())
                        .getDescriptor()
                        .getTransitionsCount()
                > 0) {
            setDetail("waiting for the splits and moves in log partition " + stepTarget.partitionId());
        } else {
            setDetail("splitting log partition " + stepTarget.partitionId());
        }
    }

    /** Returns the progress of {@code role} towards a boundary at {@code key}, and adds to {@code activities}. */
    private float measureProgress(Role role, ByteString key, Set<String> activities) {
        ShardDescriptor shard = cluster.getShard(role, key);
        if (shard.getRange().getStartKey().equals(key)) {
            return 1;
        }
        ShardTransition transition = Transitions.indexBySource(
                        cluster.partitions().getPartition(key).getDescriptor())
                .get(shard.getShardId());
        String name = ShardTables.formatRole(role) + " shard " + shard.getShardId();
        if (transition == null || transition.getTargetsCount() == 1) {
            activities.add("waiting for " + (transition != null ? "a move of " : "nodes that are up and free to copy ")
                    + name);
            return 0;
        }
        float copyProgress = cluster.getCopyProgress(shard, transition);
        activities.add("copying " + name + (copyProgress >= ClusterObserver.CATCH_UP_PROGRESS ? " (catching up)" : ""));
        return copyProgress;
    }
}
