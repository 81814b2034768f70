package com.worthwise.control.partition;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.node.MovingAverage;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the controller leader knows of one log partition. {@link PartitionTracker} updates it. */
public final class TrackedPartition {
    public final long partitionId;
    public final TrackedGroup group;
    public final long createdMillis;

    /** With the last known leader. */
    public PartitionLocation location;

    public List<Replica> members;
    /** Null until a replica has sent it to this leader. */
    public @Nullable PartitionDescriptor descriptor;

    long descriptorMillis;
    /** The nodes that hold an assignment for this partition. */
    Set<String> assignedAddresses = Set.of();

    boolean publishing;
    boolean fetching;
    int fetchCount;

    private final LeaderContext context;
    private final long writeWindowMillis;
    private final MovingAverage writeRate;
    private final MovingAverage otherWriteRate;
    private int latestOtherWritesPerSecond;
    private MovingAverage busiestWorkspaceWriteRate;
    private ByteString busiestWorkspaceKey = ByteString.EMPTY;
    /** Bounds both averages, so that a load that has ended splits nothing. */
    private long latestWritesPerSecond;

    TrackedPartition(PartitionRecord record, LeaderContext context, long loadWindowMillis) {
        this.location = record.getLocation();
        this.members = record.getMembersList();
        this.context = context;
        // Longer than that of the store replicas, whose splits are more urgent.
        writeWindowMillis = 3 * loadWindowMillis;
        partitionId = location.getPartitionId();
        group = new TrackedGroup(ControllerState.toMembership(record), context);
        createdMillis = context.getNowMillis();
        writeRate = new MovingAverage(writeWindowMillis, createdMillis);
        otherWriteRate = new MovingAverage(writeWindowMillis, createdMillis);
        busiestWorkspaceWriteRate = new MovingAverage(writeWindowMillis, createdMillis);
    }

    /** Returns the descriptor, or throws UNAVAILABLE if none is known. */
    public PartitionDescriptor getDescriptor() {
        if (descriptor == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "partition " + partitionId + " has not reported its shards");
        }
        return descriptor;
    }

    /** Returns the address of the leader, or throws UNAVAILABLE if none is known. */
    public String getLeaderAddress() {
        String address = group.getLeaderAddress();
        if (address.isEmpty()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "partition " + partitionId + " has no leader");
        }
        return address;
    }

    void recordLoad(PartitionReplicaStatus leaderStatus) {
        long nowMillis = context.getNowMillis();
        latestWritesPerSecond = leaderStatus.getWritesPerSecond();
        writeRate.addSample(latestWritesPerSecond, nowMillis);
        latestOtherWritesPerSecond =
                leaderStatus.getWritesPerSecond() - leaderStatus.getBusiestWorkspaceWritesPerSecond();
        otherWriteRate.addSample(latestOtherWritesPerSecond, nowMillis);
        if (!leaderStatus.getBusiestWorkspaceKey().equals(busiestWorkspaceKey)) {
            busiestWorkspaceKey =
                    ByteString.copyFrom(leaderStatus.getBusiestWorkspaceKey().toByteArray());
            busiestWorkspaceWriteRate = new MovingAverage(writeWindowMillis, nowMillis);
        }
        busiestWorkspaceWriteRate.addSample(leaderStatus.getBusiestWorkspaceWritesPerSecond(), nowMillis);
    }

    /** Returns the store replicas of {@code descriptor}, those of backfills and transitions included. */
    static List<Replica> listStoreReplicas(PartitionDescriptor descriptor) {
        List<Replica> replicas = new ArrayList<>();
        ShardTables.listAllShards(descriptor).forEach(shard -> replicas.addAll(shard.getReplicasList()));
        if (descriptor.getTransitionsCount() == 0) {
            return replicas;
        }
        Set<Replica> distinct = new LinkedHashSet<>(replicas);
        descriptor.getTransitionsList().stream()
                .flatMap(transition -> transition.getTargetsList().stream())
                .forEach(target -> distinct.addAll(target.getReplicasList()));
        return List.copyOf(distinct);
    }

    public PartitionView createView(NodeRegistry registry) {
        long nowMillis = context.getNowMillis();
        Map<Long, ReplicaView> replicas = new HashMap<>();
        for (Replica replica : listStoreReplicas(getDescriptor())) {
            TrackedNode.StoreReplica report = registry.findStoreReplica(replica);
            if (report != null) {
                replicas.put(
                        replica.getReplicaId(),
                        new ReplicaView(
                                report.status().getState(),
                                report.status().getChunkCount(),
                                report.status().getPendingCount(),
                                report.status().getSizeBytes(),
                                report.averages().getRates(),
                                report.recentAverages().getRates(),
                                nowMillis - report.stateSinceMillis(),
                                nowMillis - report.progressMillis(),
                                report.status().getIndexBytes(),
                                report.status().getFeedLagMillis()));
            }
        }
        return new PartitionView(
                getDescriptor(),
                group.createView(registry),
                replicas,
                nowMillis - descriptorMillis,
                Math.min(writeRate.getValue(), (double) latestWritesPerSecond),
                busiestWorkspaceKey,
                Math.min(busiestWorkspaceWriteRate.getValue(), (double) latestWritesPerSecond),
                Math.min(otherWriteRate.getValue(), latestOtherWritesPerSecond));
    }
}
