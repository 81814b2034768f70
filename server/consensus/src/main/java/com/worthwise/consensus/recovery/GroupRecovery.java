package com.worthwise.consensus.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.RecoveryAuthority;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends the steps of an operator's recovery to the replicas of one group. */
public final class GroupRecovery {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(15);
    private static final int BACKUP_CLUSTER_VERSION = 5;

    private final HostContext host;
    private final GroupSummary group;

    public GroupRecovery(HostContext host, GroupSummary group) {
        this.host = host;
        this.group = group;
    }

    /** Runs {@link #forceRecovery} for a group that the directory lists, or that has a reachable replica. */
    public static CompletableFuture<PartitionReplacement> forceGroup(HostContext host, long groupId) {
        return host.recoveryAuthority
                .resolveTimelineConflict(true)
                .thenCompose(_ -> host.epochs.recordedMemberships.fetchDirectory())
                .thenCompose(directory -> {
                    Set<String> addresses = new TreeSet<>(directory.logAddresses());
                    addresses.add(host.environment.getAddress());
                    Map<Long, MembershipRecord> memberships = new TreeMap<>(directory.indexMemberships());
                    memberships.put(ReplicaContext.CONTROLLER_GROUP_ID, MembershipRecord.getDefaultInstance());
                    return ClusterStatusQuery.queryGroups(new ReplicaLister(host), addresses, Set.of(), memberships)
                            .thenCompose(groups -> groups.stream()
                                    .filter(group -> group.groupId() == groupId)
                                    .findFirst()
                                    .map(group -> groupId == ReplicaContext.CONTROLLER_GROUP_ID
                                                    && group.findBestReplica().isEmpty()
                                            ? new GroupRecovery(host, group).foundController(groups)
                                            : new GroupRecovery(host, group)
                                                    .forceRecovery(groups, directory.recoveredDescriptions()))
                                    .orElseGet(() -> rejectRecovery(
                                            groupId,
                                            directory.replacedPartitionIds().contains(groupId)
                                                    ? "the partition has already been replaced"
                                                    : "no reachable node knows the group")));
                });
    }

    /** Starts an empty controller on this node. That loses the API keys and limits, so no declaration of a lost node does it. */
    private CompletableFuture<PartitionReplacement> foundController(List<GroupSummary> allGroups) {
        RecoveryStep step = createForceStep(List.of(), List.of())
                .setGroupId(group.groupId())
                .build();
        return host.recoveryAuthority
                .startTimeline(host.environment.getAddress())
                .thenCompose(_ -> host.controllerFounder.apply(step))
                .thenCompose(_ -> host.recoveryAuthority.publishEmptyController(listSurvivingPartitions(allGroups)))
                .thenApply(_ -> PartitionReplacement.newBuilder().setEmpty(true).build());
    }

    /**
     * Continues the group without its majority. The reachable replica with the best log becomes the only voter, and is told which
     * of {@code allGroups} survive. The controller continues on a new timeline, and a partition under a new ID. A partition
     * without any usable replica, or whose backup is newer than the best one, is replaced by an empty one.
     */
    CompletableFuture<PartitionReplacement> forceRecovery(
            List<GroupSummary> allGroups, List<ByteString> recoveredDescriptions) {
        long groupId = group.groupId();
        RecoveryAuthority authority = host.recoveryAuthority;
        ReplicaSummary leader = group.findLeader().orElse(null);
        if (leader != null) {
            return rejectRecovery(
                    groupId, "the group has the leader " + leader.getReplica().getAddress());
        }
        if (group.isLostPartition()) {
            return runWithWitness(
                    PartitionLocation.getDefaultInstance(),
                    () -> authority
                            .replaceLostPartition(groupId, listSurvivingPartitions(allGroups))
                            .thenCompose(replacement -> publishReplacement(replacement, "")));
        }
        ReplicaSummary best = group.findBestReplica().orElse(null);
        if (best == null) {
            return rejectRecovery(
                    groupId,
                    "no reachable replica has a complete state"
                            + (groupId == ReplicaContext.CONTROLLER_GROUP_ID
                                    ? " (`recover --controller` starts an empty one)"
                                    : ""));
        }
        String survivorAddress = best.getReplica().getAddress();
        RecoveryStep.Builder step = createForceStep(allGroups, recoveredDescriptions);
        if (groupId == ReplicaContext.CONTROLLER_GROUP_ID) {
            return authority
                    .startTimeline(survivorAddress)
                    .thenCompose(_ -> sendStep(best, step))
                    .thenApply(_ -> PartitionReplacement.getDefaultInstance());
        }
        // The former voters stop first, so that the comparison sees their last restore point.
        return runWithWitness(
                host.descriptionParser.apply(best.getStateDescription()),
                () -> replaceOutdatedSurvivor(survivorAddress, allGroups)
                        .thenCompose(filled -> filled.map(replacement -> publishReplacement(replacement, ""))
                                .orElseGet(() -> continueFromSurvivor(best, step))));
    }

    private CompletableFuture<PartitionReplacement> runWithWitness(
            PartitionLocation survivor, Supplier<CompletableFuture<PartitionReplacement>> recovery) {
        return usesBackup() && !group.listUnreachableMembers().isEmpty()
                ? host.recoveryAuthority.runWithWitness(
                        survivor.toBuilder().setPartitionId(group.groupId()).build(),
                        listReachableAddresses(),
                        recovery)
                : recovery.get();
    }

    /** If every quorum has a reachable voter, the others can neither serve nor have written anything to the backup that it lacks. */
    private boolean usesBackup() {
        return !group.hasAllCommittedEntries()
                && host.environment.getDisk().getClusterVersion().isActive(BACKUP_CLUSTER_VERSION);
    }

    private List<String> listReachableAddresses() {
        return group.reachableAddresses().stream().sorted().toList();
    }

    private CompletableFuture<Optional<PartitionReplacement>> replaceOutdatedSurvivor(
            String survivorAddress, List<GroupSummary> allGroups) {
        if (!usesBackup()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<PartitionLocation> otherSurvivors = listSurvivingPartitions(allGroups.stream()
                .filter(other -> other.groupId() != group.groupId())
                .toList());
        return host.environment
                .getTransport()
                .call(survivorAddress, ConsensusMethods.DESCRIBE_HISTORY, Int64Value.of(group.groupId()), STEP_TIMEOUT)
                .thenCompose(history -> host.recoveryAuthority.replaceOutdatedSurvivor(
                        history.toBuilder()
                                .addAllOtherSurvivors(otherSurvivors)
                                .setSoleMemberAddress(
                                        group.listMembers().size() == 1
                                                        && group.findMember(survivorAddress)
                                                                .isPresent()
                                                ? survivorAddress
                                                : "")
                                .build(),
                        listReachableAddresses()));
    }

    private CompletableFuture<PartitionReplacement> continueFromSurvivor(
            ReplicaSummary survivor, RecoveryStep.Builder step) {
        return host.recoveryAuthority
                .startReplacement(group.groupId())
                .thenCompose(
                        replacement -> forcePartition(survivor, step.setNewGroupId(replacement.getNewPartitionId()))
                                .thenCompose(_ -> publishReplacement(
                                        replacement, survivor.getReplica().getAddress())));
    }

    /** A node of cluster version 4 answers UNAVAILABLE to {@code FORCE_COMPLETE_LOG}. The ordinary step is safe for any log. */
    private CompletableFuture<Empty> forcePartition(ReplicaSummary survivor, RecoveryStep.Builder step) {
        if (!group.hasAllCommittedEntries()) {
            return sendStep(survivor, step);
        }
        return sendStep(survivor, ConsensusMethods.FORCE_COMPLETE_LOG, step)
                .exceptionallyCompose(
                        failure -> RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE
                                ? sendStep(survivor, step)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<PartitionReplacement> publishReplacement(
            PartitionReplacement replacement, String survivorAddress) {
        return host.recoveryAuthority
                .publishReplacement(replacement, survivorAddress)
                .thenApply(_ -> replacement);
    }

    private RecoveryStep.Builder createForceStep(List<GroupSummary> allGroups, List<ByteString> recoveredDescriptions) {
        List<ByteString> descriptions = streamDescribedReplicas(allGroups)
                .map(ReplicaSummary::getStateDescription)
                .toList();
        return RecoveryStep.newBuilder()
                .setForceAfterTerm(group.getHighestTerm())
                .addAllStateDescriptions(descriptions)
                .addAllRecoveredDescriptions(recoveredDescriptions);
    }

    private List<PartitionLocation> listSurvivingPartitions(List<GroupSummary> allGroups) {
        return streamDescribedReplicas(allGroups)
                .map(replica -> host.descriptionParser.apply(replica.getStateDescription()).toBuilder()
                        .addMemberAddresses(replica.getReplica().getAddress())
                        .build())
                .filter(location -> location.getEpoch() != 0)
                .toList();
    }

    private static Stream<ReplicaSummary> streamDescribedReplicas(List<GroupSummary> allGroups) {
        return allGroups.stream()
                // A replica that a recovery has removed can have a longer log than the leader.
                .flatMap(other -> other.findLeader().or(other::findBestReplica).stream())
                .filter(replica -> !replica.getStateDescription().isEmpty());
    }

    /** Lets the replicas that wait under the restart rule skip the unreachable members, if a majority is intact. */
    CompletableFuture<Empty> releaseWaitingReplicas() {
        CompletableFuture<Empty> result = CompletableFuture.completedFuture(Empty.getDefaultInstance());
        if (!group.hasIntactMajority() || group.replicas().stream().noneMatch(ReplicaSummary::getWaiting)) {
            return result;
        }
        RecoveryStep.Skip skip = RecoveryStep.Skip.newBuilder()
                .addAllMembers(group.listUnreachableMembers())
                .setNeedsRecoveryCommand(group.findLeader().isEmpty())
                .build();
        // The running replicas come first, because one of them can be elected as soon as a waiting one is released.
        for (ReplicaSummary replica : group.replicas().stream()
                .sorted(Comparator.comparing(ReplicaSummary::getWaiting))
                .toList()) {
            result = result.thenCompose(
                    _ -> sendStep(replica, RecoveryStep.newBuilder().setSkip(skip)));
        }
        return result;
    }

    /** Does nothing while the group has no leader. */
    public CompletableFuture<Empty> removeMember(Member member) {
        return group.findLeader()
                .map(leader -> sendStep(leader, RecoveryStep.newBuilder().setRemovedMember(member)))
                .orElseGet(() -> CompletableFuture.completedFuture(Empty.getDefaultInstance()));
    }

    private CompletableFuture<Empty> sendStep(ReplicaSummary replica, RecoveryStep.Builder step) {
        return sendStep(replica, ConsensusMethods.RUN_RECOVERY_STEP, step);
    }

    private CompletableFuture<Empty> sendStep(
            ReplicaSummary replica, RpcMethod<RecoveryStep, Empty> method, RecoveryStep.Builder step) {
        return host.environment
                .getTransport()
                .call(
                        replica.getReplica().getAddress(),
                        method,
                        step.setGroupId(group.groupId()).build(),
                        STEP_TIMEOUT);
    }

    private static CompletableFuture<PartitionReplacement> rejectRecovery(long groupId, String reason) {
        return CompletableFuture.failedFuture(
                new RpcException(RpcStatus.REJECTED, "cannot force recovery, since " + reason + ": group=" + groupId));
    }
}
