package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.PendingSplit;
import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Runs the planner against a {@link ClusterModel}, and applies each step at once. */
final class PlannerHarness {
    static final List<Role> ROLES = List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR);
    static final long DISK_BYTES = 1L << 40;
    static final long MAX_SHARD_CHUNKS = 10_000_000;
    static final PlannerLimits LIMITS =
            new PlannerLimits(MAX_SHARD_CHUNKS, 700_000, 1L << 35, 10_000, 2000, 4, 1L << 32, 3000, 300_000, 20_000);

    final ClusterModel model;
    final Map<String, NodeView> nodes = new TreeMap<>();
    final List<Step> executedSteps = new ArrayList<>();
    final ClusterModel.Partition controller = new ClusterModel.Partition();
    /** Lets a test change what the planner sees of a partition. */
    UnaryOperator<PartitionView> viewFilter = UnaryOperator.identity();

    Function<Step.StartSplit, List<ByteString>> splitKeyFinder =
            split -> List.of(ClusterModel.findMiddleKey(split.range()));
    PlannerLimits limits = LIMITS;
    boolean overloaded;

    private final List<PendingSplit> splits = new ArrayList<>();

    PlannerHarness(long seed) {
        model = new ClusterModel(new SplittableRandom(seed));
    }

    /** Returns a placed cluster of nodes {@code n0}, {@code n1}, ... with all roles and no failure domains. */
    static PlannerHarness createCluster(int nodeCount, int partitionCount) {
        PlannerHarness harness = new PlannerHarness(1);
        harness.addNodes(nodeCount, _ -> "");
        harness.placePartitions(partitionCount);
        return harness;
    }

    void addNodes(int count, IntFunction<String> domainByIndex) {
        for (int added = 0; added < count; added++) {
            String address = "n" + nodes.size();
            nodes.put(
                    address,
                    new NodeView(
                            address,
                            ROLES,
                            domainByIndex.apply(nodes.size()),
                            Health.STABLE,
                            false,
                            DISK_BYTES,
                            DISK_BYTES));
        }
    }

    void placePartitions(int partitionCount) {
        for (InitialPlacement.PartitionLayout layout :
                InitialPlacement.createLayout(List.copyOf(nodes.values()), partitionCount)) {
            long partitionId = model.createId();
            model.createPartition(partitionId, createReplicas(layout.addresses()));
            ChangePartitionRequest.Builder change = ChangePartitionRequest.newBuilder();
            change.getInitializeBuilder().setRange(layout.range());
            layout.shards()
                    .forEach(shard -> change.getInitializeBuilder()
                            .addShards(createShard(
                                    shard.store(),
                                    model.createId(),
                                    shard.range(),
                                    createReplicas(shard.addresses()))));
            changePartition(partitionId, change);
        }
        controller.voters.addAll(createReplicas(nodes.keySet().stream()
                .limit(PlannerLimits.getControllerVoterCount(nodes.size()))
                .toList()));
        controller.maxVoterCount = 6;
        controller.leaderAddress = "n0";
    }

    void setChunkCounts(ToLongFunction<ShardDescriptor> chunkCount) {
        model.listShards()
                .forEach(shard -> model.chunkCountsByShardId.put(shard.getShardId(), chunkCount.applyAsLong(shard)));
    }

    /** Reports the time that {@code readMicrosPerSecond} returns for each store replica. */
    void setReadTimes(ToLongBiFunction<ShardDescriptor, Replica> readMicrosPerSecond) {
        viewFilter = view -> {
            for (ShardDescriptor shard : view.descriptor().getShardsList()) {
                for (Replica replica : shard.getReplicasList()) {
                    ReplicaRates rates = new ReplicaRates(0, readMicrosPerSecond.applyAsLong(shard, replica), 0);
                    view.replicas()
                            .computeIfPresent(
                                    replica.getReplicaId(),
                                    (_, old) -> new ReplicaView(
                                            old.state(),
                                            old.chunkCount(),
                                            0,
                                            old.sizeBytes(),
                                            rates,
                                            rates,
                                            100_000,
                                            0));
                }
            }
            return view;
        };
    }

    void setHealth(String address, Health health) {
        updateNode(
                address,
                health,
                nodes.get(address).draining(),
                nodes.get(address).freeDiskBytes());
    }

    void drainNode(String address) {
        updateNode(
                address, nodes.get(address).health(), true, nodes.get(address).freeDiskBytes());
    }

    void updateNode(String address, Health health, boolean draining, long freeDiskBytes) {
        nodes.compute(
                address,
                (_, node) -> new NodeView(
                        address, node.roles(), node.failureDomain(), health, draining, freeDiskBytes, DISK_BYTES));
    }

    void requestSplit(Role store, ByteString key) {
        splits.add(new PendingSplit(StepTarget.ofGroup(0), store, key));
    }

    ClusterView createView(List<Step> runningSteps) {
        List<PartitionView> partitions = new ArrayList<>();
        model.partitions.forEach((partitionId, partition) -> {
            Map<Long, ReplicaView> replicas = new HashMap<>();
            model.reportStoreReplicas(partition, (replica, status) -> {
                if (isUp(replica.getAddress())) {
                    replicas.put(
                            replica.getReplicaId(),
                            new ReplicaView(
                                    status.getState(),
                                    status.getChunkCount(),
                                    status.getPendingCount(),
                                    status.getSizeBytes(),
                                    ReplicaRates.IDLE,
                                    ReplicaRates.IDLE,
                                    0,
                                    0));
                }
            });
            partitions.add(viewFilter.apply(new PartitionView(
                    partition.descriptor,
                    createGroupView(partitionId, partition),
                    replicas,
                    0,
                    0,
                    ByteString.EMPTY,
                    0,
                    0)));
        });
        splits.removeIf(split -> locateSplit(split) == null);
        return new ClusterView(
                List.copyOf(nodes.values()),
                partitions,
                createGroupView(0, controller),
                runningSteps,
                splits.stream().map(this::locateSplit).toList(),
                Set.of(),
                true,
                overloaded);
    }

    List<Step> planSteps() {
        return Planner.planSteps(createView(List.of()), limits).steps();
    }

    List<Step> runRound() {
        List<Step> steps = planSteps();
        assertThat(steps.stream().map(Step::stepTarget).toList()).doesNotHaveDuplicates();
        steps.forEach(this::applyStep);
        executedSteps.addAll(steps);
        model.advanceCopies();
        return steps;
    }

    /** Runs rounds until nothing is left to do, which never happens if the planner oscillates. */
    void runUntilQuiet() {
        for (int round = 0; round < 3000; round++) {
            if (runRound().isEmpty() && model.isQuiet() && controller.learners.isEmpty()) {
                return;
            }
        }
        throw new AssertionError("the planner is not quiet after 3000 rounds; its next steps are " + planSteps());
    }

    <S extends Step> List<S> listExecuted(Class<S> type) {
        return executedSteps.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private boolean isUp(String address) {
        return nodes.get(address).health().isUp();
    }

    private GroupView createGroupView(long groupId, ClusterModel.Partition partition) {
        partition.electLeader(this::isUp);
        return new GroupView(
                groupId,
                partition.membershipIndex,
                partition.leaderAddress,
                partition.listMembers().stream()
                        .map(member -> new MemberView(
                                member,
                                partition.learners.contains(member),
                                isUp(member.getAddress()) && !model.isCopying(member),
                                0))
                        .toList(),
                0);
    }

    /** Returns {@code split} with its current stepTarget, or null once its key is a boundary. */
    private PendingSplit locateSplit(PendingSplit split) {
        PartitionDescriptor partition = model.partitions.values().stream()
                .map(candidate -> candidate.descriptor)
                .filter(descriptor -> KeyRanges.containsKey(descriptor.getRange(), split.splitKey()))
                .findFirst()
                .orElseThrow();
        ShardDescriptor shard = partition.getShardsList().stream()
                .filter(candidate -> candidate.getStore() == split.store()
                        && KeyRanges.containsKey(candidate.getRange(), split.splitKey()))
                .findFirst()
                .orElse(ShardDescriptor.newBuilder()
                        .setRange(partition.getRange())
                        .build());
        return shard.getRange().getStartKey().equals(split.splitKey())
                ? null
                : new PendingSplit(
                        StepTarget.ofShard(partition.getPartitionId(), shard), split.store(), split.splitKey());
    }

    private void applyStep(Step step) {
        long partitionId = step.stepTarget().partitionId();
        ClusterModel.Partition group = partitionId == 0 ? controller : model.partitions.get(partitionId);
        ChangePartitionRequest.Builder change = ChangePartitionRequest.newBuilder();
        ShardTransition.Builder transition = ShardTransition.newBuilder()
                .setTransitionId(model.createId())
                .setSourceShardId(step.stepTarget().shardId());
        switch (step) {
            case Step.SetOwner owner ->
                change.getSetOwnerBuilder()
                        .setShardId(owner.shard().getShardId())
                        .setOwnerReplicaId(owner.owner().getReplicaId());
            case Step.MoveShard move -> {
                List<Replica> replicas = new ArrayList<>(move.keptReplicas());
                replicas.addAll(createReplicas(move.newAddresses()));
                change.setPrepareTransition(transition.addTargets(createShard(
                        move.shard().getStore(),
                        move.shard().getShardId(),
                        move.shard().getRange(),
                        replicas)));
            }
            case Step.SplitShard split -> {
                split.parts()
                        .forEach(part -> transition.addTargets(createShard(
                                split.shard().getStore(),
                                model.createId(),
                                part.range(),
                                createReplicas(part.addresses()))));
                change.setPrepareTransition(transition);
            }
            case Step.CommitTransition commit ->
                change.setCommitTransitionId(commit.transition().getTransitionId());
            case Step.AbortTransition abort ->
                change.setAbortTransitionId(abort.transition().getTransitionId());
            case Step.SplitPartition split ->
                change.getSplitPartitionBuilder()
                        .setSplitKey(split.splitKey())
                        .setChildPartitionId(model.createId())
                        .addAllChildMembers(createReplicas(split.group().listAddresses()));
            case Step.AddLearner addition ->
                model.changeMembership(
                        group,
                        addition.group().membershipIndex(),
                        Action.ADD_LEARNER,
                        model.createReplica(addition.address()));
            case Step.ChangeMembership membership ->
                model.changeMembership(
                        group, membership.group().membershipIndex(), membership.action(), membership.replica());
            case Step.StartSplit split -> splitKeyFinder.apply(split).forEach(key -> requestSplit(split.store(), key));
        }
        if (change.getChangeCase() != ChangePartitionRequest.ChangeCase.CHANGE_NOT_SET) {
            changePartition(partitionId, change);
        }
    }

    private void changePartition(long partitionId, ChangePartitionRequest.Builder change) {
        model.changePartition(change.setPartitionId(partitionId)
                .setExpectedEpoch(model.partitions.get(partitionId).descriptor.getEpoch())
                .build());
    }

    private List<Replica> createReplicas(List<String> addresses) {
        return addresses.stream().map(model::createReplica).toList();
    }

    private static ShardDescriptor createShard(Role store, long shardId, KeyRange range, List<Replica> replicas) {
        return ShardDescriptor.newBuilder()
                .setStore(store)
                .setShardId(shardId)
                .setRange(range)
                .addAllReplicas(replicas)
                .setOwnerReplicaId(replicas.getFirst().getReplicaId())
                .build();
    }
}
