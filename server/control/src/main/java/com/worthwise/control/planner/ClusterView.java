package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VectorCapacity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * What the controller observes at the start of a planning round.
 *
 * @param nodes the registered nodes. An address that is not among them counts as lost.
 * @param runningSteps steps whose effect the view may not show yet. Their targets get no further step.
 * @param pendingSplits the boundaries that split operations wait for
 * @param unsplittableStepTargets shards and partitions for which no split key was found recently
 * @param nodeCountSettled false while nodes are being added or removed, when a split to spread shards would be premature
 * @param overloaded true if most gateways have recently refused requests for all partitions, which optional copies would worsen
 */
public record ClusterView(
        List<NodeView> nodes,
        List<PartitionView> partitions,
        GroupView controller,
        List<Step> runningSteps,
        List<PendingSplit> pendingSplits,
        Set<StepTarget> unsplittableStepTargets,
        boolean nodeCountSettled,
        boolean overloaded) {

    /** The liveness of a node, from best to worst. */
    public enum Health {
        /** Up for long enough to receive optional moves and leadership. */
        STABLE,
        UP,
        /** Up, but its heartbeats are much later than those of most nodes. It hands over its leaderships. */
        SLOW,
        /** Up after it was lost, and not yet stable. Its unfinished repairs are cancelled. */
        RETURNED,
        DOWN,
        /** Down for the repair delay in an outage of its whole failure domain. It keeps its replicas. */
        DEFERRED,
        /** Down for the repair delay. */
        LOST;

        boolean isPastRepairDelay() {
            return this == DEFERRED || this == LOST;
        }

        public boolean isUp() {
            return this == STABLE || this == UP || this == SLOW || this == RETURNED;
        }
    }

    public record NodeView(
            String address,
            List<Role> roles,
            String failureDomain,
            Health health,
            boolean draining,
            long freeDiskBytes,
            long totalDiskBytes,
            VectorCapacity vectorCapacity,
            boolean atReplicaLimit) {
        /** Describes a node that has memory for further replicas. */
        public NodeView(
                String address,
                List<Role> roles,
                String failureDomain,
                Health health,
                boolean draining,
                long freeDiskBytes,
                long totalDiskBytes,
                VectorCapacity vectorCapacity) {
            this(address, roles, failureDomain, health, draining, freeDiskBytes, totalDiskBytes, vectorCapacity, false);
        }

        /** Describes a node whose capacity for vectors is unknown, and so no constraint. */
        public NodeView(
                String address,
                List<Role> roles,
                String failureDomain,
                Health health,
                boolean draining,
                long freeDiskBytes,
                long totalDiskBytes) {
            this(
                    address,
                    roles,
                    failureDomain,
                    health,
                    draining,
                    freeDiskBytes,
                    totalDiskBytes,
                    VectorCapacity.getDefaultInstance());
        }

        /** Returns {@code failureDomain}, or {@code address} if that is empty. */
        public String getDomain() {
            return failureDomain.isEmpty() ? address : failureDomain;
        }
    }

    /**
     * A Raft group: a partition or the controller.
     *
     * @param leaderAddress empty unless a leader has reported recently
     */
    public record GroupView(
            long groupId, long membershipIndex, String leaderAddress, List<MemberView> members, long sizeBytes) {
        public List<String> listAddresses() {
            return members.stream().map(MemberView::getAddress).toList();
        }
    }

    /**
     * {@code stalledMillis} is the time since the member last was caught up or made progress. {@code mayAwaitErasure} is false once the
     * member itself has reported that it serves and needs no erasure before its promotion.
     */
    public record MemberView(
            Replica replica,
            boolean learner,
            boolean caughtUp,
            long stalledMillis,
            boolean hasData,
            boolean mayAwaitErasure) {
        public MemberView(Replica replica, boolean learner, boolean caughtUp, long stalledMillis) {
            this(replica, learner, caughtUp, stalledMillis, caughtUp, false);
        }

        public String getAddress() {
            return replica.getAddress();
        }
    }

    /** The moving averages of a store replica: the time of its loop and of its reads, and its net growth. */
    public record ReplicaRates(long loopMicrosPerSecond, long readMicrosPerSecond, long addedChunksPerSecond) {
        public static final ReplicaRates IDLE = new ReplicaRates(0, 0, 0);
    }

    /**
     * A store replica on a node that is up.
     *
     * @param recentRates averages over a shorter time than {@code rates}
     * @param stateMillis the time in {@code state}
     * @param stalledMillis the time since the replica last made progress
     * @param indexBytes the memory that its vector indexes need
     */
    public record ReplicaView(
            StoreReplicaStatus.State state,
            long chunkCount,
            long pendingCount,
            long sizeBytes,
            ReplicaRates rates,
            ReplicaRates recentRates,
            long stateMillis,
            long stalledMillis,
            long indexBytes,
            long feedLagMillis) {
        /** Describes a replica without an index or a lag. */
        public ReplicaView(
                StoreReplicaStatus.State state,
                long chunkCount,
                long pendingCount,
                long sizeBytes,
                ReplicaRates rates,
                ReplicaRates recentRates,
                long stateMillis,
                long stalledMillis) {
            this(state, chunkCount, pendingCount, sizeBytes, rates, recentRates, stateMillis, stalledMillis, 0, 0);
        }

        /** Returns the sustained time of the loop, which neither a burst nor a load that has ended raises. */
        public long getLoopMicrosPerSecond() {
            return Math.min(rates.loopMicrosPerSecond(), recentRates.loopMicrosPerSecond());
        }

        public long getReadMicrosPerSecond() {
            return Math.min(rates.readMicrosPerSecond(), recentRates.readMicrosPerSecond());
        }

        /** Returns the sustained growth. */
        public long getAddedChunksPerSecond() {
            return Math.min(rates.addedChunksPerSecond(), getRecentAddedChunksPerSecond());
        }

        /** Returns the higher average, which outlasts the writes and the busy time at the end of an import. */
        public long getPeakAddedChunksPerSecond() {
            return Math.max(rates.addedChunksPerSecond(), recentRates.addedChunksPerSecond());
        }

        /** Returns 0 unless the replica serves, because a copy or a catch-up is no growth of the shard. */
        public long getRecentAddedChunksPerSecond() {
            return state == StoreReplicaStatus.State.SERVING ? recentRates.addedChunksPerSecond() : 0;
        }
    }

    /**
     * An initialized partition. The rates are moving averages.
     *
     * @param replicas the reported store replicas, by replica ID
     * @param descriptorAgeMillis the time since the descriptor last changed
     * @param otherWritesPerSecond the writes of all workspaces but the busiest one
     */
    public record PartitionView(
            PartitionDescriptor descriptor,
            GroupView group,
            Map<Long, ReplicaView> replicas,
            long descriptorAgeMillis,
            double writesPerSecond,
            ByteString busiestWorkspaceKey,
            double busiestWorkspaceWritesPerSecond,
            double otherWritesPerSecond) {
        public long getPartitionId() {
            return descriptor.getPartitionId();
        }

        /** Returns 0 for a replica that is not reported. */
        long getFeedLagMillis(Replica replica) {
            ReplicaView view = replicas.get(replica.getReplicaId());
            return view == null ? 0 : view.feedLagMillis();
        }

        public boolean hasState(Replica replica, StoreReplicaStatus.State state) {
            ReplicaView view = replicas.get(replica.getReplicaId());
            return view != null && view.state() == state;
        }

        /** Returns the highest value of {@code measure} among the reported replicas of {@code shard}, or 0. */
        public long measureShard(ShardDescriptor shard, ToLongFunction<ReplicaView> measure) {
            long maximum = 0;
            for (Replica replica : shard.getReplicasList()) {
                ReplicaView view = replicas.get(replica.getReplicaId());
                maximum = view == null ? maximum : Math.max(maximum, measure.applyAsLong(view));
            }
            return maximum;
        }

        /** Sums {@link #measureShard} over the metadata shards, which hold each document of the partition once. */
        public long measurePartition(ToLongFunction<ReplicaView> measure) {
            return descriptor.getShardsList().stream()
                    .filter(shard -> shard.getStore() == Role.METADATA)
                    .mapToLong(shard -> measureShard(shard, measure))
                    .sum();
        }
    }

    /** A shard or partition that is to be split at {@code splitKey}, which is empty while it is being chosen. */
    public record PendingSplit(StepTarget stepTarget, Role store, ByteString splitKey) {}
}
