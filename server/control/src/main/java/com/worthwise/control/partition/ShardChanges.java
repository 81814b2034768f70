package com.worthwise.control.partition;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.Step;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Executes the steps that change a partition's shard table, one compare-and-set at a time for each partition. */
public final class ShardChanges {
    private final LeaderContext context;
    private final PartitionTracker partitions;
    private final Map<Long, CompletableFuture<PartitionDescriptor>> lastChanges = new HashMap<>();

    public ShardChanges(LeaderContext context, PartitionTracker partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    /** Returns a shard whose embedding owner, if it is a vector shard, is the first of {@code replicas}. Other stores ignore {@code embedder}. */
    public static ShardDescriptor createShard(
            Role store, long shardId, KeyRange range, List<Replica> replicas, String embedder) {
        return ShardDescriptor.newBuilder()
                .setStore(store)
                .setShardId(shardId)
                .setEmbedder(store == Role.VECTOR ? embedder : "")
                .setRange(range)
                .addAllReplicas(replicas)
                .setOwnerReplicaId(
                        StoreTrait.OWNER.appliesTo(store) ? replicas.getFirst().getReplicaId() : 0)
                .build();
    }

    private static ShardDescriptor.Builder createTarget(
            ShardDescriptor source, long shardId, KeyRange range, List<Replica> replicas) {
        return createShard(source.getStore(), shardId, range, replicas, source.getEmbedder()).toBuilder()
                .setBackfill(source.getBackfill());
    }

    public CompletableFuture<PartitionDescriptor> setOwner(Step.SetOwner step) {
        return changePartition(
                step.stepTarget().partitionId(),
                descriptor -> ShardTables.listAllShards(descriptor).contains(step.shard()),
                ChangePartitionRequest.newBuilder()
                        .setSetOwner(ChangePartitionRequest.SetOwner.newBuilder()
                                .setShardId(step.shard().getShardId())
                                .setOwnerReplicaId(step.owner().getReplicaId())));
    }

    public CompletableFuture<PartitionDescriptor> prepareMove(Step.MoveShard step) {
        ShardDescriptor source = step.shard();
        List<Replica> replicas = new ArrayList<>(step.keptReplicas());
        replicas.addAll(context.createReplicas(step.newAddresses()));
        ShardDescriptor.Builder target = createTarget(source, source.getShardId(), source.getRange(), replicas);
        if (step.keptReplicas().stream().anyMatch(replica -> replica.getReplicaId() == source.getOwnerReplicaId())) {
            target.setOwnerReplicaId(source.getOwnerReplicaId());
        }
        return prepareTransition(step, source, List.of(target.build()));
    }

    public CompletableFuture<PartitionDescriptor> prepareSplit(Step.SplitShard step) {
        ShardDescriptor source = step.shard();
        return context.allocateIds(step.parts().size(), partitions.getHighestKnownId())
                .thenCompose(firstId -> {
                    List<ShardDescriptor> targets = new ArrayList<>();
                    for (Step.SplitPart part : step.parts()) {
                        targets.add(createTarget(
                                        source,
                                        firstId + targets.size(),
                                        part.range(),
                                        context.createReplicas(part.addresses()))
                                .build());
                    }
                    return prepareTransition(step, source, targets);
                });
    }

    /** Asks the replicas themselves first, because a heartbeat can predate a restart or the loss of a disk. */
    public CompletableFuture<PartitionDescriptor> commitTransition(Step.CommitTransition step) {
        List<CompletableFuture<Replica>> confirmations = new ArrayList<>();
        step.newReplicas()
                .forEach(replica ->
                        confirmations.add(confirmState(replica, StoreReplicaStatus.State.READY_FOR_CUT_OVER)));
        step.servingReplicas()
                .forEach(replica -> confirmations.add(confirmState(replica, StoreReplicaStatus.State.SERVING)));
        return Futures.collectResults(confirmations)
                .thenCompose(_ -> changePartition(
                        step.stepTarget().partitionId(),
                        descriptor -> hasTransition(descriptor, step.transition()),
                        ChangePartitionRequest.newBuilder()
                                .setCommitTransitionId(step.transition().getTransitionId())));
    }

    public CompletableFuture<PartitionDescriptor> abortTransition(Step.AbortTransition step) {
        return changePartition(
                step.stepTarget().partitionId(),
                descriptor -> hasTransition(descriptor, step.transition()),
                ChangePartitionRequest.newBuilder()
                        .setAbortTransitionId(step.transition().getTransitionId()));
    }

    public CompletableFuture<PartitionDescriptor> splitPartition(Step.SplitPartition step) {
        // A parent that an earlier release recovered can have the range of a live child, with outdated rows.
        List<TrackedPartition> owners =
                partitions.listPartitions(KeyRanges.createRange(step.splitKey(), ByteString.EMPTY));
        if (!owners.isEmpty()
                && owners.getFirst().partitionId != step.stepTarget().partitionId()) {
            return CompletableFuture.failedFuture(new RpcException(
                    RpcStatus.REJECTED, "the split key belongs to partition " + owners.getFirst().partitionId));
        }
        List<Replica> childMembers = context.createReplicas(step.group().listAddresses());
        return context.allocateIds(1, partitions.getHighestKnownId())
                .thenCompose(childId -> changePartition(
                        step.stepTarget().partitionId(),
                        descriptor -> KeyRanges.containsKey(descriptor.getRange(), step.splitKey()),
                        ChangePartitionRequest.newBuilder()
                                .setSplitPartition(ChangePartitionRequest.SplitPartition.newBuilder()
                                        .setSplitKey(step.splitKey())
                                        .setChildPartitionId(childId)
                                        .addAllChildMembers(childMembers))));
    }

    /** Gives each vector shard of {@code observed} a backfill shard of {@code embedder} on the same nodes. */
    public CompletableFuture<PartitionDescriptor> startBackfill(PartitionDescriptor observed, String embedder) {
        List<ShardDescriptor> currentShards = ShardTables.findShards(observed, Role.VECTOR, observed.getRange());
        return context.allocateIds(currentShards.size(), partitions.getHighestKnownId())
                .thenCompose(firstId -> {
                    ChangePartitionRequest.SetBackfill.Builder backfill =
                            ChangePartitionRequest.SetBackfill.newBuilder();
                    for (ShardDescriptor current : currentShards) {
                        backfill.addShards(createShard(
                                        Role.VECTOR,
                                        firstId + backfill.getShardsCount(),
                                        current.getRange(),
                                        context.createReplicas(Transitions.listAddressesFromOwner(current)),
                                        embedder)
                                .toBuilder()
                                .setBackfill(true));
                    }
                    return changePartition(
                            observed.getPartitionId(),
                            observed::equals,
                            ChangePartitionRequest.newBuilder().setSetBackfill(backfill));
                });
    }

    public CompletableFuture<PartitionDescriptor> dropBackfill(PartitionDescriptor observed) {
        return changePartition(
                observed.getPartitionId(),
                observed::equals,
                ChangePartitionRequest.newBuilder()
                        .setSetBackfill(ChangePartitionRequest.SetBackfill.getDefaultInstance()));
    }

    /** Asks the backfill replicas themselves first, as {@link #commitTransition} does. {@code isReady} judges each answer. */
    public CompletableFuture<PartitionDescriptor> switchEmbedder(
            PartitionDescriptor observed, BiPredicate<ShardDescriptor, StoreReplicaStatus> isReady) {
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (ShardDescriptor shard : observed.getBackfillShardsList()) {
            shard.getReplicasList()
                    .forEach(replica ->
                            answers.add(requestStatus(replica).thenApply(status -> isReady.test(shard, status))));
        }
        return Futures.collectResults(answers).thenCompose(results -> {
            if (results.contains(false)) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "a backfill replica is no longer ready");
            }
            return changePartition(
                    observed.getPartitionId(),
                    descriptor -> descriptor.getBackfillShardsList().equals(observed.getBackfillShardsList()),
                    ChangePartitionRequest.newBuilder().setSwitchEmbedder(true));
        });
    }

    private static boolean hasTransition(PartitionDescriptor descriptor, ShardTransition transition) {
        return descriptor.getTransitionsList().stream()
                .anyMatch(candidate -> candidate.getTransitionId() == transition.getTransitionId());
    }

    private CompletableFuture<StoreReplicaStatus> requestStatus(Replica replica) {
        ReplicaRequest request =
                ReplicaRequest.newBuilder().setReplicaId(replica.getReplicaId()).build();
        return context.callNode(
                replica.getAddress(), StoreMethods.GET_REPLICA_STATUS, request, LeaderContext.CALL_TIMEOUT);
    }

    private CompletableFuture<Replica> confirmState(Replica replica, StoreReplicaStatus.State expectedState) {
        return requestStatus(replica).thenApply(status -> {
            if (status.getState() != expectedState) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "the replica at " + replica.getAddress() + " is " + status.getState() + ": expected "
                                + expectedState);
            }
            return replica;
        });
    }

    private CompletableFuture<PartitionDescriptor> prepareTransition(
            Step step, ShardDescriptor source, List<ShardDescriptor> targets) {
        return changePartition(
                step.stepTarget().partitionId(),
                descriptor -> ShardTables.listAllShards(descriptor).contains(source),
                ChangePartitionRequest.newBuilder()
                        .setPrepareTransition(ShardTransition.newBuilder()
                                .setTransitionId(context.createRandomId())
                                .setSourceShardId(source.getShardId())
                                .addAllTargets(targets)));
    }

    /** Sends {@code change} after the partition's earlier changes, at its epoch then, if {@code precondition} holds. */
    private CompletableFuture<PartitionDescriptor> changePartition(
            long partitionId, Predicate<PartitionDescriptor> precondition, ChangePartitionRequest.Builder change) {
        TrackedPartition partition = partitions.getPartition(partitionId);
        CompletableFuture<PartitionDescriptor> result = lastChanges
                .getOrDefault(partition.partitionId, CompletableFuture.completedFuture(partition.getDescriptor()))
                .handle((_, _) -> partition.getDescriptor())
                .thenCompose(descriptor -> {
                    if (!precondition.test(descriptor)) {
                        throw new RpcException(
                                RpcStatus.REJECTED,
                                "partition " + partition.partitionId + " changed after the step was planned");
                    }
                    return sendChange(
                            partition,
                            change.setPartitionId(partition.partitionId)
                                    .setExpectedEpoch(descriptor.getEpoch())
                                    .build());
                });
        lastChanges.put(partition.partitionId, result);
        return result;
    }

    private CompletableFuture<PartitionDescriptor> sendChange(
            TrackedPartition partition, ChangePartitionRequest change) {
        return context.callLeader(partition.getLeaderAddress(), LogMethods.CHANGE_PARTITION, change)
                .thenApply(descriptor -> {
                    partitions.learnDescriptor(descriptor);
                    return descriptor;
                })
                .exceptionallyCompose(failure -> RpcException.fromFailure(failure)
                                        .getStatus()
                                == RpcStatus.REJECTED
                        ? partitions.readPartition(partition).thenCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }
}
