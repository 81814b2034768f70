package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.message.ChangeMembershipRequest;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The working state of one planning round: the steps so far, and the load of each node once they have finished. */
final class Round {
    final ClusterView view;
    final PlannerLimits limits;
    final List<Step> steps = new ArrayList<>();

    private final Map<Role, NodePool> pools = new EnumMap<>(Role.class);
    private final Map<Subject, Step> stepsBySubject = new HashMap<>();
    private final Set<Long> partitionsWithSteps = new HashSet<>();
    private final Set<Subject> splitSubjects = new HashSet<>();
    private long visitCount;

    Round(ClusterView view, PlannerLimits limits) {
        this.view = view;
        this.limits = limits;
        for (Role role : List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)) {
            pools.put(role, new NodePool(role, view.nodes(), limits));
        }
        view.runningSteps().forEach(this::reserveSubject);
        view.pendingSplits().forEach(split -> splitSubjects.add(split.subject()));
        view.partitions().forEach(this::countPartition);
    }

    NodePool getPool(Role role) {
        return Objects.requireNonNull(pools.get(role));
    }

    Collection<NodePool> getPools() {
        return pools.values();
    }

    boolean hasStep(Subject subject) {
        return stepsBySubject.containsKey(subject);
    }

    @Nullable
    Step findStep(Subject subject) {
        return stepsBySubject.get(subject);
    }

    boolean hasStepInPartition(long partitionId) {
        return partitionsWithSteps.contains(partitionId);
    }

    /** Returns true if an optional step may act on {@code set}: no other step does, and no split waits for it. */
    boolean isIdle(ReplicaSet set) {
        visitCount++;
        Subject subject = set.getSubject();
        return !hasStep(subject)
                && !splitSubjects.contains(subject)
                && !splitSubjects.contains(Subject.ofGroup(subject.partitionId()));
    }

    void addStep(Step step) {
        steps.add(step);
        reserveSubject(step);
    }

    /** Adds a step that changes where the replicas or the owner of a shard of {@code sizeBytes} are. */
    void addShardStep(Step step, long sizeBytes) {
        addStep(step);
        countShardStep(step, sizeBytes);
    }

    long getVisitCount() {
        return visitCount
                + pools.values().stream().mapToLong(NodePool::getVisitCount).sum();
    }

    private void reserveSubject(Step step) {
        stepsBySubject.put(step.subject(), step);
        partitionsWithSteps.add(step.subject().partitionId());
    }

    private void countPartition(PartitionView partition) {
        countGroup(partition);
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition.descriptor());
        for (ShardDescriptor shard : partition.descriptor().getShardsList()) {
            visitCount++;
            NodePool pool = getPool(shard.getStore());
            long sizeBytes = partition.measureShard(shard, ReplicaView::sizeBytes);
            List<String> addresses = Transitions.listAddresses(shard.getReplicasList());
            ShardTransition transition = transitions.get(shard.getShardId());
            if (transition != null) {
                long targetBytes = sizeBytes / transition.getTargetsCount();
                transition.getTargetsList().forEach(target -> countShard(target, 1, targetBytes));
                pool.countCopies(
                        addresses,
                        Transitions.listAddresses(Transitions.listNewReplicas(shard, transition)),
                        targetBytes);
                continue;
            }
            countShard(shard, 1, sizeBytes);
            Step running = stepsBySubject.get(Subject.ofShard(partition.getPartitionId(), shard));
            if (running != null) {
                countShardStep(running, sizeBytes);
            } else if (shard.getReplicasList().stream()
                    .allMatch(replica -> partition.hasState(replica, StoreReplicaStatus.State.SERVING))) {
                addMovableSet(pool, new ReplicaSet(partition, shard, addresses, sizeBytes));
            }
        }
    }

    private void countGroup(PartitionView partition) {
        NodePool pool = getPool(Role.LOG);
        GroupView group = partition.group();
        List<String> addresses = group.listAddresses();
        String leaderAddress = group.leaderAddress();
        addresses.forEach(address -> pool.countReplica(address, 1, group.sizeBytes()));
        for (MemberView member : group.members()) {
            if (member.learner()) {
                pool.countCopies(addresses, List.of(member.getAddress()), group.sizeBytes());
            }
        }
        Step running = stepsBySubject.get(Subject.ofGroup(group.groupId()));
        if (running instanceof Step.AddLearner step && !addresses.contains(step.address())) {
            pool.countReplica(step.address(), 1, group.sizeBytes());
            pool.countCopies(addresses, List.of(step.address()), group.sizeBytes());
        } else if (running instanceof Step.ChangeMembership step
                && step.action() == ChangeMembershipRequest.Action.TRANSFER_LEADERSHIP) {
            leaderAddress = step.replica().getAddress();
        }
        pool.countLeader(leaderAddress, 1);
        if (running == null
                && addresses.size() <= pool.replicationFactor
                && group.members().stream().allMatch(member -> member.caughtUp() && !member.learner())) {
            addMovableSet(pool, new ReplicaSet(partition, null, addresses, group.sizeBytes()));
        }
    }

    private static void addMovableSet(NodePool pool, ReplicaSet set) {
        if (set.partition().group().leaderAddress().isEmpty()
                || !set.addresses().stream()
                        .allMatch(address -> pool.isRetained(address)
                                && pool.getHealth(address).isUp())) {
            return;
        }
        pool.movableSets.add(set);
        set.addresses()
                .forEach(address -> Objects.requireNonNull(pool.findLoad(address))
                        .movableSets
                        .add(set));
    }

    void countShard(ShardDescriptor shard, int delta, long sizeBytes) {
        NodePool pool = getPool(shard.getStore());
        shard.getReplicasList().forEach(replica -> pool.countReplica(replica.getAddress(), delta, sizeBytes));
        pool.countLeader(Transitions.getOwnerAddress(shard), delta);
    }

    private void countShardStep(Step step, long sizeBytes) {
        switch (step) {
            case Step.MoveShard move -> {
                NodePool pool = getPool(move.shard().getStore());
                List<String> sources = Transitions.listAddresses(move.shard().getReplicasList());
                sources.forEach(address -> pool.countReplica(address, -1, sizeBytes));
                move.keptReplicas().forEach(replica -> pool.countReplica(replica.getAddress(), 1, sizeBytes));
                move.newAddresses().forEach(address -> pool.countReplica(address, 1, sizeBytes));
                pool.countCopies(sources, move.newAddresses(), sizeBytes);
            }
            case Step.SplitShard split -> {
                NodePool pool = getPool(split.shard().getStore());
                List<String> destinations = Stream.concat(
                                split.lowerAddresses().stream(), split.upperAddresses().stream())
                        .toList();
                countShard(split.shard(), -1, sizeBytes);
                destinations.forEach(address -> pool.countReplica(address, 1, sizeBytes / 2));
                pool.countCopies(
                        Transitions.listAddresses(split.shard().getReplicasList()), destinations, sizeBytes / 2);
            }
            case Step.SetOwner change -> {
                getPool(Role.VECTOR).countLeader(Transitions.getOwnerAddress(change.shard()), -1);
                getPool(Role.VECTOR).countLeader(change.owner().getAddress(), 1);
            }
            default -> {}
        }
    }
}
