package com.worthwise.control;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.message.PlannedPartition;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.ReplicaLimits;
import com.worthwise.control.partition.ShardChanges;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.InitialPlacement;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the partitions of a new cluster. The plan is made durable first, so that every controller leader creates the
 * same replicas. A partition enters the directory, where clients and stores find it, only after it is initialized. Until
 * then it can be abandoned, which is the way out if one of its members is lost.
 */
final class ClusterBootstrap {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterBootstrap.class);
    private static final Duration CREATE_TIMEOUT = Duration.ofSeconds(10);

    private final LeaderContext context;
    private final NodeRegistry registry;
    private final PartitionTracker partitions;
    private final Runnable foundingListener;
    private final int expectedNodeCount;
    private final long quietPeriodMillis;
    private final Set<Long> startedPartitionIds = new HashSet<>();
    private boolean planning;
    private boolean existingDataReported;
    private String waitReason = "";

    ClusterBootstrap(
            LeaderContext context, NodeRegistry registry, PartitionTracker partitions, Runnable foundingListener) {
        this.foundingListener = foundingListener;
        this.context = context;
        this.registry = registry;
        this.partitions = partitions;
        expectedNodeCount = context.settings.get(ControlSettings.EXPECTED_NODE_COUNT);
        quietPeriodMillis =
                context.settings.get(ControlSettings.JOIN_QUIET_PERIOD).toMillis();
    }

    /** A node with replicas proves that the cluster is not new, even if the controller group lost all of its disks. */
    void recordHeartbeat(HeartbeatRequest heartbeat) {
        existingDataReported |= heartbeat.getPartitionReplicasCount() + heartbeat.getStoreReplicasCount() > 0;
    }

    /** Returns why no partition has been placed yet, or an empty string. */
    String getWaitReason() {
        return waitReason;
    }

    /** Returns true if the whole key space has partitions. */
    boolean isFinished() {
        return !partitions.getPartitions().isEmpty()
                && context.state.getPlannedPartitions().values().stream().allMatch(PlannedPartition::getAbandoned);
    }

    void advancePlacement() {
        Collection<PlannedPartition> planned =
                context.state.getPlannedPartitions().values();
        for (PlannedPartition partition : planned) {
            if (!partition.getAbandoned() && startedPartitionIds.add(partition.getPartitionId())) {
                createPartition(partition, 0);
            }
        }
        if (planning
                || !planned.isEmpty()
                || !startedPartitionIds.isEmpty()
                || !partitions.getPartitions().isEmpty()) {
            waitReason = "";
            return;
        }
        List<NodeView> nodes = listUpNodes();
        String reason = findWaitReason(nodes);
        List<InitialPlacement.PartitionLayout> layouts = List.of();
        if (reason.isEmpty()) {
            layouts = InitialPlacement.createLayout(nodes, computePartitionCount(nodes));
            reason = ReplicaLimits.findLayoutProblem(layouts, registry);
        }
        if (!reason.equals(waitReason) && !reason.isEmpty()) {
            LOGGER.info("initial placement: {}", reason);
        }
        waitReason = reason;
        if (reason.isEmpty()) {
            planCluster(layouts, nodes.size());
        }
    }

    private List<NodeView> listUpNodes() {
        return registry.createViews(Set.of()).stream()
                .filter(node -> node.health().isUp())
                .toList();
    }

    private String findWaitReason(List<NodeView> nodes) {
        if (existingDataReported) {
            return "nodes hold replicas of an existing cluster; waiting for their partitions to report";
        }
        if (nodes.size() < expectedNodeCount) {
            return nodes.size() + " of " + expectedNodeCount + " expected nodes have joined";
        }
        for (Role role : List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)) {
            if (nodes.stream().noneMatch(node -> node.roles().contains(role))) {
                return "no node with the " + ShardTables.formatRole(role) + " role has joined";
            }
        }
        return expectedNodeCount == 0 && context.getNowMillis() - registry.getLastResizeMillis() < quietPeriodMillis
                ? "waiting for further nodes to join"
                : "";
    }

    private int computePartitionCount(List<NodeView> nodes) {
        int partitionCount = context.settings.get(ControlSettings.INITIAL_PARTITION_COUNT);
        if (partitionCount == 0) {
            partitionCount = 2
                    * (int) nodes.stream()
                            .filter(node -> node.roles().contains(Role.LOG))
                            .count();
        }
        return partitionCount;
    }

    private void planCluster(List<InitialPlacement.PartitionLayout> layouts, int nodeCount) {
        LOGGER.info("placing {} partitions on {} nodes", layouts.size(), nodeCount);
        ControllerCommand.Builder command = ControllerCommand.newBuilder();
        long lastId = layouts.size();
        // The empty name of the embedder default sorts first.
        String embedder = registry.getNodes().stream()
                .flatMap(node -> node.models.stream())
                .map(ModelRecord::getEmbedder)
                .min(Comparator.naturalOrder())
                .orElse(EmbedderNames.DEFAULT);
        for (InitialPlacement.PartitionLayout layout : layouts) {
            long partitionId = command.getPlannedPartitionsCount() + 1L;
            PlannedPartition.Builder partition = command.addPlannedPartitionsBuilder()
                    .setPartitionId(partitionId)
                    .setRange(layout.range())
                    .addAllMembers(context.createReplicas(layout.addresses()));
            for (InitialPlacement.ShardLayout shard : layout.shards()) {
                partition.addShards(ShardChanges.createShard(
                        shard.store(), ++lastId, shard.range(), context.createReplicas(shard.addresses()), embedder));
            }
        }
        planning = true;
        context.handleOutcome(
                context.proposeCommand(
                        command.setHighestKnownId(lastId).setFoundingTimelineId(context.createRandomId())),
                _ -> {
                    foundingListener.run();
                    advancePlacement();
                },
                _ -> planning = false);
    }

    private void createPartition(PlannedPartition planned, int attemptCount) {
        PlannedPartition current = context.state.getPlannedPartitions().get(planned.getPartitionId());
        if (current == null || current.getAbandoned()) {
            PartitionRecord published = context.state.findPartition(planned.getPartitionId());
            if (published != null) {
                partitions.trackPartition(published);
            }
            return;
        }
        boolean memberLost = planned.getMembersList().stream()
                .anyMatch(member -> registry.getHealth(member.getAddress()) == Health.LOST);
        context.handleOutcome(
                memberLost ? replacePartition(planned) : initializePartition(planned, attemptCount),
                _ -> createPartition(planned, attemptCount + 1),
                failure -> {
                    LOGGER.debug("partition {} is not created yet: {}", planned.getPartitionId(), failure.getMessage());
                    context.schedule(
                            RetryPolicy.FOREGROUND.getDelay(attemptCount + 1),
                            () -> createPartition(planned, attemptCount + 1));
                });
    }

    private CompletableFuture<Long> initializePartition(PlannedPartition planned, int attemptCount) {
        long partitionId = planned.getPartitionId();
        List<String> addresses = Transitions.listAddresses(planned.getMembersList());
        String address = addresses.get(attemptCount % addresses.size());
        CreatePartitionReplicaRequest create = CreatePartitionReplicaRequest.newBuilder()
                .setPartitionId(partitionId)
                .addAllInitialMembers(planned.getMembersList())
                .build();
        ChangePartitionRequest initialize = ChangePartitionRequest.newBuilder()
                .setPartitionId(partitionId)
                .setInitialize(ChangePartitionRequest.Initialize.newBuilder()
                        .setRange(planned.getRange())
                        .setRecoveryCount(planned.getRecoveryCount())
                        .setAwaitsBackup(planned.getAwaitsBackup())
                        .addAllShards(planned.getShardsList()))
                .build();
        GetPartitionRequest read = GetPartitionRequest.newBuilder()
                .setPartitionId(partitionId)
                .setLinearizable(true)
                .build();
        return Futures.collectResults(addresses.stream()
                        .map(member ->
                                context.callNode(member, LogMethods.CREATE_PARTITION_REPLICA, create, CREATE_TIMEOUT))
                        .toList())
                .thenCompose(_ -> context.callLeader(address, LogMethods.GET_PARTITION, read))
                .thenCompose(response -> response.getPartition().getEpoch() > 0
                        ? CompletableFuture.completedFuture(response.getPartition())
                        : context.callLeader(address, LogMethods.CHANGE_PARTITION, initialize))
                .thenCompose(descriptor -> context.proposeCommand(ControllerCommand.newBuilder()
                        .setPartition(PartitionRecord.newBuilder()
                                .setLocation(PartitionLocation.newBuilder()
                                        .setPartitionId(partitionId)
                                        .setEpoch(descriptor.getEpoch())
                                        .setRange(descriptor.getRange())
                                        .addAllMemberAddresses(addresses))
                                .addAllMembers(planned.getMembersList()))));
    }

    private CompletableFuture<Long> replacePartition(PlannedPartition planned) {
        List<String> addresses = InitialPlacement.placeMembers(listUpNodes());
        if (addresses.isEmpty()) {
            return CompletableFuture.failedFuture(new RpcException(RpcStatus.UNAVAILABLE, "no log node is up"));
        }
        LOGGER.warn(
                "planning partition {} again, because a member was lost before its creation", planned.getPartitionId());
        return context.allocateIds(1, 0)
                .thenCompose(partitionId -> context.proposeCommand(ControllerCommand.newBuilder()
                        .setReplacedPartitionId(planned.getPartitionId())
                        .addPlannedPartitions(planned.toBuilder()
                                .setPartitionId(partitionId)
                                .clearMembers()
                                .addAllMembers(context.createReplicas(addresses)))));
    }
}
