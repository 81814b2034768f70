package com.worthwise.control.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The parts of a controller leader that follow the cluster, for operations and status reports to read. */
public record ClusterObserver(
        LeaderContext context, NodeRegistry registry, PartitionTracker partitions, TrackedGroup controllerGroup) {
    /** The progress of a replica that has copied its rows, and is not yet ready for the cut-over. */
    public static final float CATCH_UP_PROGRESS = 0.75f;

    public static ClusterObserver createObserver(LeaderContext context) {
        return new ClusterObserver(
                context,
                new NodeRegistry(context),
                new PartitionTracker(context),
                new TrackedGroup(
                        GroupMembership.newBuilder()
                                .setGroupId(RaftHost.CONTROLLER_GROUP_ID)
                                .addAllMembers(context.group.getMembership().listMembers())
                                .build(),
                        context));
    }

    /** Returns the shard of {@code store} that holds {@code key}, or throws UNAVAILABLE. */
    public ShardDescriptor getShard(Role store, ByteString key) {
        for (ShardDescriptor shard :
                partitions.getPartition(key).getDescriptor().getShardsList()) {
            if (shard.getStore() == store && KeyRanges.containsKey(shard.getRange(), key)) {
                return shard;
            }
        }
        throw new RpcException(RpcStatus.UNAVAILABLE, "no shard is known for key " + KeyRanges.formatKey(key));
    }

    /** Makes a call that may take long, and gives up before {@code timeout} if the node is found to be down. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callWhileUp(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        failWhenDown(address, result);
        if (!result.isDone()) {
            Futures.forwardOutcome(context.callNode(address, method, request, timeout), result);
        }
        return result;
    }

    /** Returns the mean progress of the copies that {@code transition} makes, from 0 to 1. */
    public float getCopyProgress(ShardDescriptor source, ShardTransition transition) {
        return (float) Transitions.listNewReplicas(source, transition).stream()
                .map(registry::findStoreReplica)
                .mapToDouble(report -> report == null
                        ? 0
                        : switch (report.status().getState()) {
                            case COPYING -> CATCH_UP_PROGRESS * report.status().getCopyProgress();
                            case CATCHING_UP -> CATCH_UP_PROGRESS;
                            default -> 1;
                        })
                .average()
                .orElse(1);
    }

    /** Returns the number of log, controller and store replicas that are assigned to {@code address}. */
    public int countReplicas(String address) {
        int count = context.group.getMembership().listAddresses().contains(address) ? 1 : 0;
        for (Assignment assignment : partitions.getAssignments(address)) {
            count += assignment.getStoreReplicaIdsCount()
                    + (assignment.getLocation().getMemberAddressesList().contains(address) ? 1 : 0);
        }
        return count;
    }

    private void failWhenDown(String address, CompletableFuture<?> call) {
        if (!registry.getHealth(address).isUp()) {
            call.completeExceptionally(
                    new RpcException(RpcStatus.UNREACHABLE, "node " + registry.getName(address) + " is down"));
        } else if (!call.isDone()) {
            context.schedule(Duration.ofSeconds(1), () -> failWhenDown(address, call));
        }
    }
}
