package com.worthwise.control;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.operation.OperationManager;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedGroup;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.planner.VoterPlacement;
import com.worthwise.control.recovery.TimelineMonitor;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.NodeTraffic;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.routing.health.ProblemKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Builds one {@link ClusterStatus}. */
final class StatusReport {
    private static final int FINISHED_OPERATION_COUNT = 5;
    /** How long the replicas of a new partition may take to report. */
    private static final long NEW_PARTITION_MILLIS = 3000;

    private final ClusterObserver cluster;
    private final NodeRegistry registry;
    private final OperationManager operations;
    private final TimelineMonitor timelines;
    private final List<NodeView> nodes;
    private final DomainLossReport domainLosses;
    private final ClusterStatus.Builder status = ClusterStatus.newBuilder();

    StatusReport(ClusterObserver cluster, OperationManager operations, TimelineMonitor timelines) {
        this.timelines = timelines;
        this.cluster = cluster;
        this.operations = operations;
        registry = cluster.registry();
        nodes = registry.createViews(operations.listDrainingAddresses());
        domainLosses = new DomainLossReport(nodes);
    }

    /** Returns all nodes, and the shards of {@code partitions} that overlap {@code range}, by store and key. */
    ClusterStatus createStatus(
            List<TrackedPartition> partitions,
            KeyRange range,
            String placementWaitReason,
            Optional<NodeProblem> backupProblem) {
        status.setControllerLeaderName(registry.getName(cluster.context().getAddress()));
        addNodes(backupProblem);
        if (!placementWaitReason.isEmpty()) {
            status.addOperationsBuilder()
                    .setOperationId("placement")
                    .setKind("placement")
                    .setDetail(placementWaitReason);
        }
        status.addAllOperations(operations.listRunningStatuses())
                .addAllFinishedOperations(operations.listFinishedStatuses(FINISHED_OPERATION_COUNT));
        addController();
        partitions.forEach(partition -> addPartition(partition, range));
        for (Role store : ShardTables.STORE_ROLES) {
            for (TrackedPartition partition : partitions) {
                if (partition.descriptor != null) {
                    addShards(partition.descriptor, store, range);
                }
            }
        }
        return status.addAllFailureDomains(domainLosses.listDomains()).build();
    }

    private void addNodes(Optional<NodeProblem> backupProblem) {
        Set<String> drainingAddresses = operations.listDrainingAddresses();
        registry.getNodes().stream()
                .sorted(Comparator.comparing(node -> node.descriptor.getName()))
                .forEach(node -> {
                    String address = node.descriptor.getAddress();
                    ClusterStatus.Node.Builder entry = status.addNodesBuilder()
                            .setNode(node.descriptor.toBuilder().clearIncarnation())
                            .setVersions(node.versions)
                            .setState(
                                    !registry.getHealth(address).isUp()
                                            ? timelines.isOnOtherTimeline(address)
                                                    ? "other_timeline"
                                                    : describeAbsence(address)
                                            : drainingAddresses.contains(address) ? "draining" : "up")
                            .setTraffic(
                                    registry.getHealth(address).isUp()
                                            ? node.traffic
                                            : NodeTraffic.getDefaultInstance())
                            .addAllQuarantinedReplicas(node.quarantinedReplicaNames)
                            .setFreeDiskBytes(node.freeDiskBytes)
                            .setTotalDiskBytes(node.totalDiskBytes);
                    if (registry.getHealth(address).isUp()) {
                        entry.addAllProblems(node.problems);
                    }
                    if (address.equals(cluster.context().getAddress())) {
                        backupProblem.ifPresent(entry::addProblems);
                        findUnreplacedLogNodes().ifPresent(entry::addProblems);
                    }
                });
    }

    /** A recovery removes the lost member from its groups, so no replica's state shows this. A cluster that was always small has no problem. */
    private Optional<NodeProblem> findUnreplacedLogNodes() {
        long logNodeCount = registry.getNodes().stream()
                .filter(node -> node.descriptor.getRolesList().contains(Role.LOG))
                .count();
        int requiredCount = PlannerLimits.getReplicationFactor(Role.LOG);
        boolean unreplaced = logNodeCount < requiredCount
                && cluster.context().state.getNodes().stream()
                        .anyMatch(record -> record.getLost()
                                && record.getNode().getRolesList().contains(Role.LOG));
        return unreplaced
                ? Optional.of(ProblemKind.REDUNDANCY_REDUCED.createNodeProblem("only " + logNodeCount + " of "
                        + requiredCount + " log nodes remain after `worthwise recover`, so add a node"))
                : Optional.empty();
    }

    /** Returns the state of a node that is not up, or of a replica on {@code address} that has no report. */
    private String describeAbsence(String address) {
        if (registry.getHealth(address).isUp()) {
            return "starting";
        }
        return cluster.context().getNowMillis() <= cluster.context().limits.failureTimeoutMillis() ? "unknown" : "down";
    }

    private void addPartition(TrackedPartition partition, KeyRange range) {
        GroupView group = partition.group.createView(registry);
        String leaderAddress = partition.group.getReportedLeaderAddress();
        ClusterStatus.Shard.Builder shard = status.addShardsBuilder()
                .setStore(Role.LOG)
                .setShardId(partition.partitionId)
                .setEpoch(partition.location.getEpoch())
                .setRange(partition.location.getRange())
                .setLeaderName(leaderAddress.isEmpty() ? "" : registry.getName(leaderAddress))
                .setWritesPerSecond(partition.group.getStatus().getWritesPerSecond())
                .setAwaitsRestore(partition.group.getStatus().getAwaitsRestore())
                .addAllFencedWorkspaceKeys(partition.group.getStatus().getFencedWorkspaceKeysList().stream()
                        .filter(key -> KeyRanges.containsKey(range, key))
                        .toList())
                // Every partition is new to a new leader.
                .setAwaitsFirstReports(partition.createdMillis > NEW_PARTITION_MILLIS
                        && cluster.context().getNowMillis() - partition.createdMillis < NEW_PARTITION_MILLIS);
        List<String> servingAddresses = new ArrayList<>();
        for (MemberView member : group.members()) {
            ClusterStatus.ShardReplica.Builder replica =
                    shard.addReplicasBuilder().setNodeName(registry.getName(member.getAddress()));
            replica.setFenced(isFenced(partition, member.replica()));
            TrackedNode.GroupReplica report = registry.findGroupReplica(partition.partitionId, member.replica());
            if (report == null) {
                replica.setState(describeAbsence(member.getAddress()));
            } else {
                replica.setState(describeMember(partition.group, member, report))
                        .setAppliedVersion(report.status().getAppliedVersion())
                        .setLogTerm(report.status().getLogTerm())
                        .setLogIndex(report.status().getLogIndex())
                        .setSizeBytes(report.status().getSizeBytes());
            }
            if (replica.getState().equals("serving")) {
                servingAddresses.add(member.getAddress());
            }
        }
        domainLosses.requireMajority("log partition " + partition.partitionId, group, servingAddresses);
        addMembershipChange(group, PlannerLimits.getReplicationFactor(Role.LOG));
    }

    private static String describeMember(TrackedGroup group, MemberView member, TrackedNode.GroupReplica report) {
        if (member.learner()) {
            return "learner";
        }
        if (!report.status().getServing()) {
            return "catching_up";
        }
        return group.isMemberStalled(member.getAddress()) ? "stalled" : "serving";
    }

    private boolean isFenced(TrackedPartition partition, Replica replica) {
        long epoch = Math.max(1, cluster.context().state.getEpochs().getEpoch(replica.getAddress()));
        return partition.group.getStatus().getMembersList().stream()
                .anyMatch(member -> member.getReplica().equals(replica) && member.getFencedEpoch() >= epoch);
    }

    private void addController() {
        GroupView group = cluster.controllerGroup().createView(registry);
        addMembershipChange(group, VoterPlacement.countControllerVoters(nodes));
        domainLosses.requireMajority(
                "the controller",
                group,
                group.members().stream()
                        .filter(member -> !member.learner()
                                && member.caughtUp()
                                && registry.getHealth(member.getAddress()).isUp())
                        .map(MemberView::getAddress)
                        .toList());
        cluster.context()
                .group
                .getMembership()
                .voters()
                .forEach(voter -> status.addControllerVoterNames(registry.getName(voter.getAddress())));
    }

    private void addMembershipChange(GroupView group, int voterCount) {
        List<MemberView> learners =
                group.members().stream().filter(MemberView::learner).toList();
        if (learners.isEmpty() && group.members().size() <= voterCount) {
            return;
        }
        String name = group.groupId() == RaftHost.CONTROLLER_GROUP_ID
                ? "the controller group"
                : "log partition " + group.groupId();
        status.addOperationsBuilder()
                .setOperationId("membership-" + group.groupId())
                .setKind(classifyMove(group.listAddresses()))
                .setShardId(group.groupId())
                .setProgress(learners.isEmpty() ? 1 : 0)
                .setDetail(
                        learners.isEmpty()
                                ? "removing a member of " + name
                                : "copying " + name + " to "
                                        + registry.getName(learners.getFirst().getAddress()));
    }

    private void addShards(PartitionDescriptor partition, Role store, KeyRange range) {
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition);
        ShardTables.findShards(partition, store, range).stream()
                .sorted(Comparator.comparing(shard -> shard.getRange().getStartKey(), Keys::compareKeys))
                .forEach(shard -> {
                    addShard(shard);
                    ShardTransition transition = transitions.get(shard.getShardId());
                    // A split is listed through the operation that asked for it.
                    if (transition != null && transition.getTargetsCount() == 1) {
                        addMove(shard, transition);
                    }
                });
    }

    private void addShard(ShardDescriptor descriptor) {
        String ownerAddress = Transitions.getOwnerAddress(descriptor);
        ClusterStatus.Shard.Builder shard = status.addShardsBuilder()
                .setStore(descriptor.getStore())
                .setShardId(descriptor.getShardId())
                .setEmbedder(descriptor.getEmbedder())
                .setEpoch(descriptor.getEpoch())
                .setRange(descriptor.getRange())
                .setLeaderName(ownerAddress.isEmpty() ? "" : registry.getName(ownerAddress));
        domainLosses.requireReplica(
                ShardTables.formatRole(descriptor.getStore()) + " shard " + descriptor.getShardId(),
                descriptor.getReplicasList().stream()
                        .filter(registry::isServing)
                        .map(Replica::getAddress)
                        .toList());
        for (Replica member : descriptor.getReplicasList()) {
            ClusterStatus.ShardReplica.Builder replica =
                    shard.addReplicasBuilder().setNodeName(registry.getName(member.getAddress()));
            TrackedNode.StoreReplica report = registry.findStoreReplica(member);
            if (report == null) {
                replica.setState(describeAbsence(member.getAddress()));
                continue;
            }
            StoreReplicaStatus reported = report.status();
            replica.setState(reported.getState().name().toLowerCase(Locale.ROOT))
                    .setAppliedVersion(reported.getAppliedVersion())
                    .setSizeBytes(reported.getSizeBytes())
                    .setChunkCount(reported.getChunkCount())
                    .setPendingCount(reported.getPendingCount())
                    .setLagMillis(reported.getLagMillis());
            shard.setWritesPerSecond(Math.max(shard.getWritesPerSecond(), reported.getChangesPerSecond()))
                    .setReadsPerSecond(shard.getReadsPerSecond() + reported.getReadsPerSecond());
        }
    }

    private void addMove(ShardDescriptor shard, ShardTransition transition) {
        String destinations = Transitions.listNewReplicas(shard, transition).stream()
                .map(replica -> registry.getName(replica.getAddress()))
                .collect(Collectors.joining(" and "));
        status.addOperationsBuilder()
                .setOperationId("transition-" + transition.getTransitionId())
                .setKind(classifyMove(Transitions.listAddresses(shard.getReplicasList())))
                .setShardId(shard.getShardId())
                .setProgress(cluster.getCopyProgress(shard, transition))
                .setDetail("copying " + ShardTables.formatRole(shard.getStore()) + " shard " + shard.getShardId()
                        + " to " + destinations);
    }

    private String classifyMove(List<String> addresses) {
        return addresses.stream()
                        .allMatch(address -> registry.getHealth(address).isUp())
                ? "move"
                : "repair";
    }
}
