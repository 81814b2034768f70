package com.worthwise.control.recovery;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.message.PlannedPartition;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.ShardChanges;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.InitialPlacement;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.ReplacePartitionRequest;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller leader's part in the replacement of a partition that has lost its majority. */
public final class PartitionReplacer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplacer.class);

    private final LeaderContext context;
    private final NodeRegistry registry;
    private final PartitionTracker partitions;
    private final OverlapResolver overlaps;

    public PartitionReplacer(ClusterObserver cluster, OverlapResolver overlaps) {
        this.overlaps = overlaps;
        context = cluster.context();
        registry = cluster.registry();
        partitions = cluster.partitions();
    }

    public CompletableFuture<PartitionReplacement> startReplacement(ReplacePartitionRequest request) {
        if (request.hasOutdatedSurvivor() && partitions.findPartition(request.getPartitionId()) == null) {
            // The directory learns of a partition only from its leader or its parent.
            return partitions
                    .savePartition(partitions.trackPartition(PartitionRecord.newBuilder()
                            .setLocation(request.getOutdatedSurvivor())
                            .build()))
                    .thenCompose(_ -> startReplacement(request));
        }
        return context.allocateIds(1 + ShardTables.STORE_ROLES.size(), partitions.getHighestKnownId())
                .thenCompose(firstId -> {
                    PartitionReplacement.Builder replacement = PartitionReplacement.newBuilder()
                            .setPartitionId(request.getPartitionId())
                            .setNewPartitionId(firstId);
                    TrackedPartition lost = partitions.findPartition(request.getPartitionId());
                    if (lost != null) {
                        replacement.setRange(lost.location.getRange());
                    }
                    if (request.getSource() == ReplacePartitionRequest.Source.SURVIVOR) {
                        requireNoRunningLeader(lost);
                        return CompletableFuture.completedFuture(replacement.build());
                    }
                    if (lost == null || !lost.group.getLeaderAddress().isEmpty()) {
                        throw new RpcException(
                                RpcStatus.REJECTED,
                                "partition " + request.getPartitionId() + " has a leader, or is not in the directory");
                    }
                    TrackedPartition owner =
                            partitions.getPartition(lost.location.getRange().getStartKey());
                    if (owner.partitionId != lost.partitionId) {
                        return CompletableFuture.completedFuture(
                                replacement.setNewPartitionId(owner.partitionId).build());
                    }
                    return overlaps.findOverlappingParent(lost)
                            .filter(_ -> !request.hasOutdatedSurvivor())
                            .map(parent -> overlaps.resolveOverlap(parent, lost.partitionId)
                                    .thenApply(_ -> replacement
                                            .setNewPartitionId(parent.partitionId)
                                            .build()))
                            .orElseGet(() -> replaceLostRanges(lost, request, replacement));
                });
    }

    /** The caller can be cut off from a majority that still reaches the controller, and acknowledges writes. */
    private void requireNoRunningLeader(@Nullable TrackedPartition partition) {
        String leaderAddress = partition == null ? "" : partition.group.getLeaderAddress();
        if (!leaderAddress.isEmpty() && !registry.isSilent(leaderAddress)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the group has the leader " + registry.getName(leaderAddress)
                            + ", which reports to the controller. If that is --node, repeat the command after its next"
                            + " heartbeat. Otherwise --node does not reach it");
        }
    }

    /** The keys after a surviving descendant belonged to a partition that nobody knows. They get a record, which is replaced in turn. */
    private CompletableFuture<PartitionReplacement> replaceLostRanges(
            TrackedPartition lost, ReplacePartitionRequest request, PartitionReplacement.Builder replacement) {
        List<KeyRange> ranges = new LostRanges(registry, partitions).listRanges(lost, request);
        if (ranges.size() == 1) {
            return planEmptyPartition(lost, ranges.getFirst(), request, replacement);
        }
        return context.allocateIds(1, partitions.getHighestKnownId())
                .thenCompose(partitionId ->
                        partitions.savePartition(partitions.trackPartition(PartitionRecord.newBuilder()
                                .setLocation(lost.location.toBuilder()
                                        .setPartitionId(partitionId)
                                        .setRange(ranges.getLast())
                                        .clearLeaderAddress())
                                .addAllMembers(lost.members)
                                .build())))
                .thenCompose(_ -> replaceLostRanges(lost, request, replacement));
    }

    /** Makes the plan durable. {@code ClusterBootstrap} then creates the partition, also under a later leader. */
    private CompletableFuture<PartitionReplacement> planEmptyPartition(
            TrackedPartition lost,
            KeyRange range,
            ReplacePartitionRequest request,
            PartitionReplacement.Builder replacement) {
        long highestEpoch = request.getRecoveredPartitionsList().stream()
                .filter(location -> KeyRanges.isOverlapping(range, location.getRange()))
                .mapToLong(PartitionLocation::getEpoch)
                .reduce(lost.location.getEpoch(), Math::max);
        InitialPlacement.PartitionLayout layout =
                InitialPlacement.createLayout(listRunningNodes(), 1).getFirst();
        long lastId = replacement.getNewPartitionId();
        PlannedPartition.Builder planned = PlannedPartition.newBuilder()
                .setPartitionId(lastId)
                .setRange(range)
                .setLostPartitionId(lost.partitionId)
                .setAwaitsBackup(request.getSource() == ReplacePartitionRequest.Source.BACKUP)
                .setRecoveryCount(Math.toIntExact(PartitionEpochs.getRecoveryCount(highestEpoch) + 1))
                .addAllMembers(context.createReplicas(layout.addresses()));
        for (Role store : ShardTables.STORE_ROLES) {
            InitialPlacement.ShardLayout shard = layout.shards().stream()
                    .filter(candidate -> candidate.store() == store)
                    .findFirst()
                    .orElseThrow();
            planned.addShards(ShardChanges.createShard(
                    store, ++lastId, range, context.createReplicas(shard.addresses()), selectEmbedder(lost)));
        }
        LOGGER.warn("replacing partition {} by an empty one: range={}", lost.partitionId, KeyRanges.formatRange(range));
        ControllerCommand.Builder command = ControllerCommand.newBuilder().addPlannedPartitions(planned);
        if (planned.getAwaitsBackup()) {
            replacement.setRestoreOperationId(BackupMethods.OPERATION_ID_PREFIX + "partition-" + lost.partitionId);
            command.setStartedOperation(RestoreRegistry.createOperationRecord(RestoreRecord.newBuilder()
                    .setStatus(OperationStatus.newBuilder()
                            .setOperationId(replacement.getRestoreOperationId())
                            .setKind("restore")
                            .setDetail("creating the replacement of partition " + lost.partitionId))
                    .setLostPartition(RestoreRecord.LostPartition.newBuilder()
                            .setPartitionId(lost.partitionId)
                            .setRange(range)
                            .setRecoveryCount(planned.getRecoveryCount()))
                    .build()));
        }
        return context.proposeCommand(command).thenApply(_ -> {
            // The plan of an earlier request takes precedence.
            context.state
                    .findPlannedReplacement(lost.partitionId)
                    .ifPresent(stored -> replacement.setNewPartitionId(stored.getPartitionId()));
            return replacement.setRange(range).setEmpty(true).build();
        });
    }

    /** A running reembedding changes the replacement later, if that is necessary. */
    private String selectEmbedder(TrackedPartition lost) {
        return Stream.concat(Stream.of(lost), partitions.getPartitions().stream())
                .flatMap(partition -> Stream.ofNullable(partition.descriptor))
                .map(ShardTables::getEmbedder)
                .findFirst()
                .orElse(context.state.getEmbedder());
    }

    private List<NodeView> listRunningNodes() {
        List<NodeView> nodes = registry.createViews(Set.of()).stream()
                .filter(node -> node.health().isUp() && !registry.isSilent(node.address()))
                .toList();
        for (Role role : List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)) {
            if (nodes.stream().noneMatch(node -> node.roles().contains(role))) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "an empty partition needs a running node with the " + ShardTables.formatRole(role) + " role");
            }
        }
        return nodes;
    }
}
