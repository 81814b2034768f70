package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The working state of one planning round: the steps so far, and the load of each node once they have finished. */
final class PlanningRound {
    final ClusterView view;
    final PlannerLimits limits;
    final PlacementGroups groups = new PlacementGroups(this);
    final List<Step> steps = new ArrayList<>();
    final List<Planner.Optimization> optimizations = new ArrayList<>();

    private final Map<Role, NodePool> pools = new EnumMap<>(Role.class);
    private final Map<StepTarget, Step> stepsByStepTarget = new HashMap<>();
    private final Set<Long> partitionsWithSteps = new HashSet<>();
    private final Set<StepTarget> splitStepTargets = new HashSet<>();
    private final Map<Long, ReplicaLoad> loadsByGroupId = new HashMap<>();
    private final NodePool controllerPool;
    private final Map<String, Long> busyMicrosByAddress = new HashMap<>();
    private long visitCount;

    PlanningRound(ClusterView view, PlannerLimits limits) {
        this.view = view;
        this.limits = limits;
        for (Role role : List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)) {
            pools.put(role, new NodePool(role, view.nodes(), limits));
        }
        int controllerVoterCount = VoterPlacement.countControllerVoters(view.nodes());
        controllerPool = new NodePool(Role.LOG, controllerVoterCount, view.nodes(), limits);
        view.runningSteps().forEach(this::reserveStepTarget);
        view.pendingSplits().forEach(split -> splitStepTargets.add(split.stepTarget()));
        view.partitions().forEach(this::countPartition);
    }

    NodePool getPool(Role role) {
        return Objects.requireNonNull(pools.get(role));
    }

    /** The controller group has a pool of its own, for its voter count. That pool counts no load. */
    NodePool getGroupPool(GroupView group) {
        return group.groupId() == view.controller().groupId() ? controllerPool : getPool(Role.LOG);
    }

    Collection<NodePool> getPools() {
        return pools.values();
    }

    /** Returns the measured time of all store replicas at {@code address}. */
    long getBusyMicrosPerSecond(String address) {
        return busyMicrosByAddress.getOrDefault(address, 0L);
    }

    ReplicaLoad getGroupLoad(GroupView group) {
        return loadsByGroupId.getOrDefault(group.groupId(), ReplicaLoad.EMPTY);
    }

    /** Returns true if a split is about to change the shards or partitions of {@code role}. */
    boolean isSplitting(Role role) {
        return view.pendingSplits().stream().anyMatch(split -> split.store() == role || split.store() == Role.LOG)
                || stepsByStepTarget.values().stream()
                        .anyMatch(step -> step instanceof Step.StartSplit split && split.store() == role);
    }

    boolean hasStep(StepTarget stepTarget) {
        return stepsByStepTarget.containsKey(stepTarget);
    }

    @Nullable
    Step findStep(StepTarget stepTarget) {
        return stepsByStepTarget.get(stepTarget);
    }

    /** Returns true if {@code shard} has no step or transition, and a serving replica that {@code pool} can copy from. */
    boolean isReadyToSplit(PartitionView partition, ShardDescriptor shard, NodePool pool) {
        return !hasStep(StepTarget.ofShard(partition.getPartitionId(), shard))
                && !Transitions.indexBySource(partition.descriptor()).containsKey(shard.getShardId())
                && shard.getReplicasList().stream()
                        .anyMatch(replica -> partition.hasState(replica, StoreReplicaStatus.State.SERVING))
                && pool.hasSourceCapacity(
                        Transitions.listAddresses(shard.getReplicasList()), NodePool.Priority.REQUIRED);
    }

    boolean hasStepInPartition(long partitionId) {
        return partitionsWithSteps.contains(partitionId);
    }

    /** Returns true if an optional step may act on {@code set}: no other step does, and no split waits for it. */
    boolean isIdle(ReplicaSet set) {
        visitCount++;
        StepTarget stepTarget = set.getStepTarget();
        return !hasStep(stepTarget)
                && !splitStepTargets.contains(stepTarget)
                && !splitStepTargets.contains(StepTarget.ofGroup(stepTarget.partitionId()));
    }

    void addStep(Step step) {
        steps.add(step);
        reserveStepTarget(step);
    }

    /** Adds a step that changes where the replicas or the owner of a shard with {@code load} are. */
    void addShardStep(Step step, ReplicaLoad load) {
        addStep(step);
        countShardStep(step, load);
    }

    /** Adds the step that starts to move the replica of {@code set} from {@code source} to {@code target}. */
    void addMove(ReplicaSet set, NodeLoad source, NodeLoad target, String reason) {
        ShardDescriptor shard = set.shard();
        if (shard == null) {
            GroupRules.addLearner(this, set.partition().group(), target.getAddress(), reason);
            groups.recordLeavingMember(set.partition().getPartitionId(), source.getAddress());
            getPool(Role.LOG).countReplica(source.getAddress(), -1, set.load());
            return;
        }
        List<Replica> kept = shard.getReplicasList().stream()
                .filter(replica -> !replica.getAddress().equals(source.getAddress()))
                .toList();
        addShardStep(
                new Step.MoveShard(set.getStepTarget(), shard, kept, List.of(target.getAddress()), reason), set.load());
    }

    long getVisitCount() {
        return visitCount
                + pools.values().stream().mapToLong(NodePool::getVisitCount).sum();
    }

    private void reserveStepTarget(Step step) {
        stepsByStepTarget.put(step.stepTarget(), step);
        partitionsWithSteps.add(step.stepTarget().partitionId());
    }

    private void countPartition(PartitionView partition) {
        countGroup(partition);
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition.descriptor());
        BackfillRules.countCopies(this, partition, transitions);
        for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
            visitCount++;
            NodePool pool = getPool(shard.getStore());
            ReplicaLoad load = ReplicaLoad.ofShard(partition, shard);
            List<String> addresses = Transitions.listAddresses(shard.getReplicasList());
            pool.addedChunksPerSecond +=
                    addresses.size() * partition.measureShard(shard, ReplicaView::getAddedChunksPerSecond);
            pool.pendingCount += addresses.size() * partition.measureShard(shard, ReplicaView::pendingCount);
            for (Replica replica : shard.getReplicasList()) {
                ReplicaView report = partition.replicas().get(replica.getReplicaId());
                if (report != null) {
                    busyMicrosByAddress.merge(
                            replica.getAddress(),
                            report.getLoopMicrosPerSecond() + report.getReadMicrosPerSecond(),
                            Long::sum);
                }
            }
            ShardTransition transition = transitions.get(shard.getShardId());
            if (transition != null) {
                int targetCount = transition.getTargetsCount();
                transition
                        .getTargetsList()
                        .forEach(target -> countShard(target, 1, load.estimatePart(target.getRange(), targetCount)));
                pool.countCopies(
                        addresses,
                        Transitions.listAddresses(Transitions.listNewReplicas(shard, transition)),
                        load.sizeBytes() / targetCount);
                continue;
            }
            countShard(shard, 1, load);
            Step running = stepsByStepTarget.get(StepTarget.ofShard(partition.getPartitionId(), shard));
            if (running != null) {
                countShardStep(running, load);
            } else if (shard.getReplicasList().stream()
                    .allMatch(replica -> partition.hasState(replica, StoreReplicaStatus.State.SERVING))) {
                addMovableSet(pool, new ReplicaSet(partition, shard, addresses, load));
            }
        }
    }

    private void countGroup(PartitionView partition) {
        NodePool pool = getPool(Role.LOG);
        GroupView group = partition.group();
        List<String> addresses = group.listAddresses();
        String leaderAddress = group.leaderAddress();
        ReplicaLoad load = ReplicaLoad.ofPartition(partition);
        loadsByGroupId.put(group.groupId(), load);
        pool.addedChunksPerSecond +=
                addresses.size() * partition.measurePartition(ReplicaView::getAddedChunksPerSecond);
        addresses.forEach(address -> pool.countReplica(address, 1, load));
        for (MemberView member : group.members()) {
            if (member.learner()) {
                pool.countCopies(addresses, List.of(member.getAddress()), group.sizeBytes());
            }
        }
        Step running = stepsByStepTarget.get(StepTarget.ofGroup(group.groupId()));
        if (running instanceof Step.AddLearner step && !addresses.contains(step.address())) {
            pool.countReplica(step.address(), 1, load);
            pool.countCopies(addresses, List.of(step.address()), group.sizeBytes());
        } else if (running instanceof Step.ChangeMembership step
                && step.action() == ChangeMembershipRequest.Action.TRANSFER_LEADERSHIP) {
            leaderAddress = step.replica().getAddress();
        }
        pool.countLeader(leaderAddress, 1, load);
        if (running == null
                && addresses.size() <= pool.replicationFactor
                && group.members().stream().allMatch(member -> member.caughtUp() && !member.learner())) {
            addMovableSet(pool, new ReplicaSet(partition, null, addresses, load));
        }
    }

    private static void addMovableSet(NodePool pool, ReplicaSet set) {
        if (set.partition().group().leaderAddress().isEmpty()
                || !set.addresses().stream()
                        .allMatch(address -> pool.isRetained(address)
                                && pool.getHealth(address).isUp()
                                && !pool.hasReturned(address))) {
            return;
        }
        pool.movableSets.add(set);
        set.addresses().forEach(address -> pool.getLoad(address).movableSets.add(set));
    }

    void countShard(ShardDescriptor shard, int delta, ReplicaLoad load) {
        NodePool pool = getPool(shard.getStore());
        shard.getReplicasList().forEach(replica -> pool.countReplica(replica.getAddress(), delta, load));
        pool.countLeader(Transitions.getOwnerAddress(shard), delta, load);
    }

    private void countShardStep(Step step, ReplicaLoad load) {
        switch (step) {
            case Step.MoveShard move -> {
                NodePool pool = getPool(move.shard().getStore());
                List<String> sources = Transitions.listAddresses(move.shard().getReplicasList());
                sources.forEach(address -> pool.countReplica(address, -1, load));
                move.keptReplicas().forEach(replica -> pool.countReplica(replica.getAddress(), 1, load));
                move.newAddresses().forEach(address -> pool.countReplica(address, 1, load));
                pool.countCopies(sources, move.newAddresses(), load.sizeBytes());
            }
            case Step.SplitShard split -> {
                NodePool pool = getPool(split.shard().getStore());
                int partCount = split.parts().size();
                countShard(split.shard(), -1, load);
                split.parts()
                        .forEach(part ->
                                pool.countReplicaSet(part.addresses(), 1, load.estimatePart(part.range(), partCount)));
                pool.countCopies(
                        Transitions.listAddresses(split.shard().getReplicasList()),
                        split.parts().stream()
                                .flatMap(part -> part.addresses().stream())
                                .toList(),
                        load.sizeBytes() / partCount);
            }
            case Step.SetOwner change -> {
                getPool(change.shard().getStore()).countLeader(Transitions.getOwnerAddress(change.shard()), -1, load);
                getPool(change.shard().getStore()).countLeader(change.owner().getAddress(), 1, load);
            }
            default -> {}
        }
    }
}
