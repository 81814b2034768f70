package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finishes or aborts transitions, replaces failed or slow embedding owners, and repairs store shards. */
final class ShardRules {
    static final String LOW_DISK_PROBLEM = "is low on disk space";

    /** A replica that is further behind its log cannot make edits searchable in time. */
    private static final long MAX_FEED_LAG_MILLIS = 4000;

    /** A replica within this lag may become the owner without a failure. */
    private static final long MAX_SUCCESSOR_LAG_MILLIS = 1000;

    /** A split waits this long for a target on a node that does not keep up with the source either. */
    private static final long LAGGING_TARGET_TIMEOUT_MILLIS = 30_000;

    private ShardRules() {}

    /** Returns true if {@code replica} follows its log closely enough to take over from a working owner. */
    static boolean isCurrent(PartitionView partition, Replica replica) {
        return partition.getFeedLagMillis(replica) <= MAX_SUCCESSOR_LAG_MILLIS;
    }

    static void planShards(PlanningRound round) {
        for (PartitionView partition : round.view.partitions()) {
            if (partition.group().leaderAddress().isEmpty()) {
                continue;
            }
            Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition.descriptor());
            // Vector shards first, because the others follow them.
            List<ShardDescriptor> shards = new ArrayList<>(ShardTables.listAllShards(partition.descriptor()));
            shards.sort(Comparator.comparing(shard -> !StoreTrait.SCANS.appliesTo(shard.getStore())));
            for (ShardDescriptor shard : shards) {
                StepTarget stepTarget = StepTarget.ofShard(partition.getPartitionId(), shard);
                if (!round.hasStep(stepTarget) && StoreTrait.OWNER.appliesTo(shard.getStore())) {
                    planOwnerFailover(round, partition, shard, stepTarget, transitions.containsKey(shard.getShardId()));
                }
                if (round.hasStep(stepTarget)) {
                    continue;
                }
                ShardTransition transition = transitions.get(shard.getShardId());
                if (transition != null) {
                    planTransition(round, partition, shard, transition);
                } else {
                    planRepair(round, partition, shard, stepTarget);
                }
            }
        }
    }

    private static void planOwnerFailover(
            PlanningRound round,
            PartitionView partition,
            ShardDescriptor shard,
            StepTarget stepTarget,
            boolean transitioning) {
        NodePool pool = round.getPool(shard.getStore());
        ReplicaView owner = partition.replicas().get(shard.getOwnerReplicaId());
        boolean catchingUp = owner != null
                && owner.state() != State.SERVING
                && owner.state() != State.READY_FOR_CUT_OVER
                && owner.stateMillis() > round.limits.failureTimeoutMillis();
        Health health = pool.getHealth(Transitions.getOwnerAddress(shard));
        boolean failed = !health.isUp() || catchingUp;
        boolean lagging = owner != null && owner.feedLagMillis() > MAX_FEED_LAG_MILLIS;
        // BalanceRules relieves a slow node one shard at a time, but skips the source of a transition.
        boolean slow = health == Health.SLOW && transitioning;
        if (!failed && !lagging && !slow) {
            return;
        }
        shard.getReplicasList().stream()
                .filter(replica -> replica.getReplicaId() != shard.getOwnerReplicaId()
                        && partition.hasState(replica, State.SERVING))
                .filter(replica -> failed
                        || (isCurrent(partition, replica) && pool.getHealth(replica.getAddress()) == Health.STABLE))
                .findFirst()
                .ifPresent(successor -> round.addShardStep(
                        new Step.SetOwner(stepTarget, shard, successor), ReplicaLoad.ofShard(partition, shard)));
    }

    private static void planTransition(
            PlanningRound round, PartitionView partition, ShardDescriptor shard, ShardTransition transition) {
        NodePool pool = round.getPool(shard.getStore());
        StepTarget stepTarget = StepTarget.ofShard(partition.getPartitionId(), shard);
        List<Replica> newReplicas = Transitions.listNewReplicas(shard, transition);
        for (Replica replica : newReplicas) {
            String problem = findProblem(round, pool, partition, replica);
            if (problem != null) {
                round.addStep(new Step.AbortTransition(
                        stepTarget, transition, "target " + replica.getAddress() + " " + problem));
                return;
            }
        }
        Map<Boolean, List<Replica>> oldReplicasByKept = shard.getReplicasList().stream()
                .collect(Collectors.partitioningBy(transition.getTargets(0).getReplicasList()::contains));
        List<Replica> retired = oldReplicasByKept.getOrDefault(false, List.of());
        if (transition.getTargetsCount() == 1
                && retired.size() == newReplicas.size()
                && retired.stream()
                        .allMatch(replica -> pool.hasReturned(replica.getAddress())
                                && (partition.hasState(replica, State.SERVING)
                                        || partition.hasState(replica, State.CATCHING_UP)))
                && !round.groups.isFollowingVectors(partition, shard, retired, newReplicas)) {
            round.addStep(new Step.AbortTransition(stepTarget, transition, "the lost replica has returned"));
            return;
        }
        if (transition.getTargetsCount() == 1
                && retired.size() == newReplicas.size()
                && retired.stream()
                        .allMatch(replica -> partition.hasState(replica, State.SERVING)
                                && pool.isRetained(replica.getAddress())
                                && !pool.isDiskLow(replica.getAddress()))
                && newReplicas.stream().noneMatch(replica -> partition.hasState(replica, State.READY_FOR_CUT_OVER))
                && SplitRules.isAwaited(round, shard)) {
            round.addStep(new Step.AbortTransition(stepTarget, transition, "a split replaces the move"));
            return;
        }
        // A cut-over that retires a serving replica must not leave a failed one in its stead.
        boolean retiresServing = retired.stream().anyMatch(replica -> partition.hasState(replica, State.SERVING));
        List<Replica> mustServe = retiresServing ? oldReplicasByKept.getOrDefault(true, List.of()) : List.of();
        if (mustServe.stream().anyMatch(replica -> pool.getHealth(replica.getAddress()) == Health.LOST)) {
            round.addStep(new Step.AbortTransition(stepTarget, transition, "a replica that was to stay is lost"));
            return;
        }
        List<Replica> awaited = new ArrayList<>(newReplicas);
        if (transition.getTargetsCount() > 1) {
            awaited.removeIf(replica -> lagsLikeSource(partition, shard, replica));
        }
        if (awaited.stream().allMatch(replica -> partition.hasState(replica, State.READY_FOR_CUT_OVER))
                && (awaited.size() == newReplicas.size() || hasReplicaOfEachTarget(awaited, transition))
                && mustServe.stream().allMatch(replica -> partition.hasState(replica, State.SERVING))) {
            round.addStep(new Step.CommitTransition(stepTarget, transition, awaited, mustServe));
        }
    }

    /**
     * Returns true if {@code target} has its copy, but its node falls behind the writes, with the replica of {@code source} too. The
     * cut-over then loses no current replica, and halves that node's work.
     */
    private static boolean lagsLikeSource(PartitionView partition, ShardDescriptor source, Replica target) {
        ReplicaView view = partition.replicas().get(target.getReplicaId());
        return view != null
                && view.state() == State.CATCHING_UP
                && view.stateMillis() > LAGGING_TARGET_TIMEOUT_MILLIS
                && source.getReplicasList().stream()
                        .anyMatch(replica -> replica.getAddress().equals(target.getAddress())
                                && partition.getFeedLagMillis(replica) > MAX_FEED_LAG_MILLIS);
    }

    private static boolean hasReplicaOfEachTarget(List<Replica> replicas, ShardTransition transition) {
        return transition.getTargetsList().stream()
                .noneMatch(target -> Collections.disjoint(target.getReplicasList(), replicas));
    }

    /** Returns why the new {@code replica} of a transition is given up, or null. */
    private static @Nullable String findProblem(
            PlanningRound round, NodePool pool, PartitionView partition, Replica replica) {
        if (pool.getHealth(replica.getAddress()).isPastRepairDelay()) {
            return "is lost";
        }
        if (!pool.isRetained(replica.getAddress())) {
            return "is draining";
        }
        ReplicaView view = partition.replicas().get(replica.getReplicaId());
        if (!pool.getHealth(replica.getAddress()).isUp()
                || (view != null && view.state() == State.READY_FOR_CUT_OVER)) {
            return null;
        }
        if (pool.isDiskLow(replica.getAddress())) {
            return LOW_DISK_PROBLEM;
        }
        long stalledMillis = view != null
                ? view.stalledMillis()
                : pool.getHealth(replica.getAddress()) == Health.STABLE ? partition.descriptorAgeMillis() : 0;
        return stalledMillis > round.limits.stallTimeoutMillis()
                ? "made no progress for " + stalledMillis + " ms"
                : null;
    }

    private static void planRepair(
            PlanningRound round, PartitionView partition, ShardDescriptor shard, StepTarget stepTarget) {
        NodePool pool = round.getPool(shard.getStore());
        List<Replica> kept = new ArrayList<>(shard.getReplicasList());
        kept.removeIf(replica -> !pool.isRetained(replica.getAddress()));
        if (kept.size() >= pool.replicationFactor) {
            if (!kept.stream().allMatch(replica -> pool.getHealth(replica.getAddress()) == Health.DEFERRED)) {
                return;
            }
            // No replica is reachable, and one new replica restores the service.
            kept.removeLast();
        }
        List<String> excluded = new ArrayList<>(Transitions.listAddresses(shard.getReplicasList()));
        if (!pool.hasSourceCapacity(excluded, NodePool.Priority.REQUIRED)) {
            return;
        }
        ReplicaLoad load = ReplicaLoad.ofShard(partition, shard);
        List<String> peers = new ArrayList<>(Transitions.listAddresses(kept));
        List<String> newAddresses = new ArrayList<>();
        while (peers.size() < pool.replicationFactor) {
            NodeLoad destination = pool.chooseDestination(peers, excluded, load, List.of(), NodePool.Priority.REQUIRED);
            if (destination == null) {
                break;
            }
            destination = pool.choosePreferredDestination(
                    round.groups.listPreferredAddresses(partition, shard, load), destination, peers, excluded, load);
            boolean urgent = shard.getReplicasCount() < pool.replicationFactor
                    || !shard.getReplicasList().stream()
                            .allMatch(replica -> partition.hasState(replica, State.SERVING));
            if (!urgent && pool.hasLighterNodeAtCopyLimit(destination, excluded)) {
                // A drain can wait for that node, which saves a second move.
                return;
            }
            newAddresses.add(destination.getAddress());
            peers.add(destination.getAddress());
            excluded.add(destination.getAddress());
        }
        if (newAddresses.isEmpty()) {
            return;
        }
        // A replica without a replacement stays, even a lost one, since its node may return.
        List<Replica> outgoing = shard.getReplicasList().stream()
                .filter(replica -> !kept.contains(replica))
                .sorted(Comparator.comparing(replica -> pool.getHealth(replica.getAddress())))
                .toList();
        outgoing.stream().limit(pool.replicationFactor - peers.size()).forEach(kept::add);
        String reason = outgoing.isEmpty()
                ? "too few replicas"
                : pool.getHealth(outgoing.getLast().getAddress()).isPastRepairDelay()
                        ? "a replica is lost"
                        : "a replica is draining";
        round.addShardStep(new Step.MoveShard(stepTarget, shard, kept, newAddresses, reason), load);
    }
}
