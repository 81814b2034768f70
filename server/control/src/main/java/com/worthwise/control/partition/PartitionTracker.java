package com.worthwise.control.partition;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.routing.PartitionIndex;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the partitions through their reports, keeps the durable directory in step with them, and maintains each node's
 * assignments. Assignments are rebuilt for one partition when it changes, so a heartbeat costs time in proportion to the
 * sender's own replicas.
 */
public final class PartitionTracker {
    /** A recovery raises the epoch by more than this, and routers need that epoch to drop a superseded child. */
    private static final long MAX_UNPUBLISHED_EPOCH_COUNT = 1 << 20;

    private final LeaderContext context;
    private final long loadWindowMillis;
    private final Map<Long, TrackedPartition> partitionsById = new HashMap<>();
    private final PartitionIndex<TrackedPartition> index = new PartitionIndex<>(
            partition -> partition.location.getRange(), partition -> partition.location.getEpoch());
    private final NavigableMap<ByteString, TrackedPartition> partitionsByStartKey = index.getPartitionsByStartKey();
    private final Map<String, NavigableMap<Long, Assignment>> assignmentsByAddress = new HashMap<>();
    private long highestKnownId;

    PartitionTracker(LeaderContext context) {
        this.context = context;
        loadWindowMillis = context.settings.get(ControlSettings.LOAD_WINDOW).toMillis();
        context.state.getPartitions().forEach(this::trackPartition);
    }

    /** Returns the partitions in key order. */
    public Collection<TrackedPartition> getPartitions() {
        return partitionsByStartKey.values();
    }

    /** Returns the partitions that overlap {@code range}, in key order. */
    public List<TrackedPartition> listPartitions(KeyRange range) {
        ByteString firstKey = partitionsByStartKey.floorKey(range.getStartKey());
        return partitionsByStartKey.tailMap(firstKey == null ? ByteString.EMPTY : firstKey).values().stream()
                .takeWhile(partition -> range.getEndKey().isEmpty()
                        || Keys.compareKeys(partition.location.getRange().getStartKey(), range.getEndKey()) < 0)
                .filter(partition -> KeyRanges.isOverlapping(partition.location.getRange(), range))
                .toList();
    }

    public @Nullable TrackedPartition findPartition(long partitionId) {
        return partitionsById.get(partitionId);
    }

    public TrackedPartition getPartition(long partitionId) {
        return Objects.requireNonNull(partitionsById.get(partitionId), "partitions are never forgotten");
    }

    /** Returns the partition that holds {@code key}, or throws UNAVAILABLE. */
    public TrackedPartition getPartition(ByteString key) {
        TrackedPartition partition = index.findPartition(key);
        if (partition == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "no partition is known for key " + KeyRanges.formatKey(key));
        }
        return partition;
    }

    /** Returns the highest partition or shard ID that this leader has seen. */
    public long getHighestKnownId() {
        return highestKnownId;
    }

    public Collection<Assignment> getAssignments(String address) {
        return assignmentsByAddress
                .getOrDefault(address, Collections.emptyNavigableMap())
                .values();
    }

    /** Returns the tracked partition of {@code record}, which must have been initialized. */
    public TrackedPartition trackPartition(PartitionRecord record) {
        PartitionLocation location = record.getLocation();
        TrackedPartition partition = partitionsById.get(location.getPartitionId());
        if (partition == null) {
            partition = new TrackedPartition(record, context, loadWindowMillis);
            partitionsById.put(partition.partitionId, partition);
            indexPartition(partition);
            highestKnownId = Math.max(highestKnownId, partition.partitionId);
            updateAssignments(partition);
        }
        return partition;
    }

    public void recordStatus(String address, PartitionReplicaStatus status) {
        TrackedPartition partition = partitionsById.get(status.getPartitionId());
        if (partition == null) {
            // A child can report before its parent does, and any partition can be new to a controller that lost its
            // state.
            if (status.getPartition().getEpoch() == 0
                    || context.state.getPlannedPartitions().containsKey(status.getPartitionId())
                    || isRedundantReplacement(status.getPartition())) {
                return;
            }
            partition = trackPartition(PartitionRecord.newBuilder()
                    .setLocation(PartitionLocation.newBuilder()
                            .setPartitionId(status.getPartitionId())
                            .setEpoch(status.getPartition().getEpoch())
                            .setRange(status.getPartition().getRange()))
                    .build());
        }
        if (partition.group.recordStatus(address, status)) {
            partition.recordLoad(status);
            learnDescriptor(status.getPartition());
        }
        List<Replica> members = partition.group.listMembers();
        String leaderAddress = partition.group.getLeaderAddress();
        if (!members.isEmpty()
                && (!members.equals(partition.members)
                        || !leaderAddress.equals(partition.location.getLeaderAddress()))) {
            partition.members = members;
            partition.location = partition.location.toBuilder()
                    .clearMemberAddresses()
                    .addAllMemberAddresses(Transitions.listAddresses(members))
                    .setLeaderAddress(leaderAddress)
                    .build();
            updateAssignments(partition);
        }
    }

    /** Returns true if another partition, which has a leader, has taken the keys of the partition of {@code status}. */
    public boolean isReplaced(PartitionReplicaStatus status) {
        TrackedPartition partition = partitionsById.get(status.getPartitionId());
        if (partition == null ? !isRedundantReplacement(status.getPartition()) : !index.isSuperseded(partition)) {
            return false;
        }
        KeyRange range = partition == null ? status.getPartition().getRange() : partition.location.getRange();
        return !getPartition(range.getStartKey()).group.getLeaderAddress().isEmpty();
    }

    /** Returns true if the node of {@code untracked} failed before it reported, and the recovery was repeated without it. */
    private boolean isRedundantReplacement(PartitionDescriptor untracked) {
        TrackedPartition owner = partitionsByStartKey.get(untracked.getRange().getStartKey());
        return untracked.getEpoch() != 0
                && owner != null
                && !PartitionEpochs.hasLaterRecovery(untracked.getEpoch(), owner.location.getEpoch());
    }

    /** Adopts {@code descriptor} unless its partition is unknown or a newer one is known. */
    public void learnDescriptor(PartitionDescriptor descriptor) {
        TrackedPartition partition = partitionsById.get(descriptor.getPartitionId());
        if (partition != null
                && descriptor.getEpoch()
                        > (partition.descriptor == null
                                ? partition.location.getEpoch() - 1
                                : partition.descriptor.getEpoch())
                && descriptor.getEpoch() > 0) {
            adoptDescriptor(partition, descriptor);
        }
    }

    /** Reads the partition linearizably. The result replaces even a higher epoch, which a forced recovery can undo. */
    public CompletableFuture<GetPartitionResponse> readPartition(TrackedPartition partition) {
        long knownEpoch = partition.location.getEpoch();
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(partition.partitionId)
                .setLinearizable(true)
                .build();
        return context.callLeader(partition.getLeaderAddress(), LogMethods.GET_PARTITION, request)
                .thenApply(response -> {
                    if (response.getPartition().getEpoch() < knownEpoch
                            && partition.location.getEpoch() == knownEpoch) {
                        adoptDescriptor(partition, response.getPartition());
                    } else {
                        learnDescriptor(response.getPartition());
                    }
                    return response;
                });
    }

    /** Publishes changed ranges and members in the directory, and fetches the descriptors that no leader reported. */
    public void synchronizePartitions() {
        for (TrackedPartition partition : partitionsByStartKey.values()) {
            publishPartition(partition);
            if (partition.descriptor == null && !partition.fetching && !partition.members.isEmpty()) {
                fetchDescriptor(partition);
            }
        }
    }

    /** Completes once the directory has the range and the membership that {@code partition} has now. */
    public CompletableFuture<?> savePartition(TrackedPartition partition) {
        return isPublished(partition)
                ? CompletableFuture.completedFuture(0L)
                : context.proposeCommand(ControllerCommand.newBuilder()
                        .setPartition(PartitionRecord.newBuilder()
                                .setLocation(partition.location.toBuilder().clearLeaderAddress())
                                .addAllMembers(partition.members)
                                .setMembershipTerm(partition.group.getStatus().getMembershipTerm())
                                .setMembershipIndex(partition.group.getMembershipIndex())));
    }

    private boolean isPublished(TrackedPartition partition) {
        PartitionRecord record = context.state.findPartition(partition.partitionId);
        return record != null
                && record.getLocation().getRange().equals(partition.location.getRange())
                && partition.location.getEpoch() - record.getLocation().getEpoch() < MAX_UNPUBLISHED_EPOCH_COUNT
                && record.getMembersList().equals(partition.members)
                && record.getMembershipIndex() == partition.group.getMembershipIndex();
    }

    private void publishPartition(TrackedPartition partition) {
        if (partition.publishing || partition.location.getMemberAddressesCount() == 0 || isPublished(partition)) {
            return;
        }
        partition.publishing = true;
        context.handleOutcome(
                savePartition(partition), _ -> partition.publishing = false, _ -> partition.publishing = false);
    }

    private void fetchDescriptor(TrackedPartition partition) {
        boolean mayHaveLeader = context.getNowMillis() - partition.createdMillis < 1000;
        if (mayHaveLeader && partition.group.getLeaderAddress().isEmpty()) {
            return;
        }
        partition.fetching = true;
        String address = partition
                .members
                .get(partition.fetchCount++ % partition.members.size())
                .getAddress();
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(partition.partitionId)
                .build();
        context.handleOutcome(
                context.callNode(address, LogMethods.GET_PARTITION, request, LeaderContext.CALL_TIMEOUT),
                response -> {
                    partition.fetching = false;
                    learnDescriptor(response.getPartition());
                },
                _ -> partition.fetching = false);
    }

    private void adoptDescriptor(TrackedPartition partition, PartitionDescriptor descriptor) {
        partition.descriptor = descriptor;
        partition.descriptorMillis = context.getNowMillis();
        partition.location = partition.location.toBuilder()
                .setEpoch(descriptor.getEpoch())
                .setRange(descriptor.getRange())
                .build();
        indexPartition(partition);
        descriptor
                .getChildrenList()
                .forEach(child -> trackPartition(
                        PartitionRecord.newBuilder().setLocation(child).build()));
        Stream.concat(
                        ShardTables.listAllShards(descriptor).stream(),
                        descriptor.getTransitionsList().stream()
                                .flatMap(transition -> transition.getTargetsList().stream()))
                .forEach(shard -> highestKnownId = Math.max(highestKnownId, shard.getShardId()));
        updateAssignments(partition);
    }

    private void indexPartition(TrackedPartition partition) {
        List<TrackedPartition> overlapping = listPartitions(partition.location.getRange());
        index.putPartition(partition);
        overlapping.stream().filter(index::isSuperseded).forEach(this::updateAssignments);
    }

    private void updateAssignments(TrackedPartition partition) {
        for (String address : partition.assignedAddresses) {
            assignmentsByAddress.computeIfPresent(address, (_, assignments) -> {
                assignments.remove(partition.partitionId);
                return assignments.isEmpty() ? null : assignments;
            });
        }
        if (index.isSuperseded(partition)) {
            partition.assignedAddresses = Set.of();
            return;
        }
        Map<String, Assignment.Builder> builders = new TreeMap<>();
        Function<String, Assignment.Builder> createBuilder =
                _ -> Assignment.newBuilder().setLocation(partition.location);
        for (String address : partition.location.getMemberAddressesList()) {
            builders.computeIfAbsent(address, createBuilder).addAllMembers(partition.members);
        }
        if (partition.descriptor != null && !builders.isEmpty()) {
            for (Replica replica : TrackedPartition.listStoreReplicas(partition.descriptor)) {
                builders.computeIfAbsent(replica.getAddress(), createBuilder)
                        .addStoreReplicaIds(replica.getReplicaId());
            }
        }
        builders.forEach((address, builder) -> assignmentsByAddress
                .computeIfAbsent(address, _ -> new TreeMap<>())
                .put(partition.partitionId, builder.build()));
        partition.assignedAddresses = new TreeSet<>(builders.keySet());
    }
}
