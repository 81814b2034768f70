package com.worthwise.consensus.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArraySet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a lost node from every group. Each round queries the cluster and takes the next step for each group that
 * still has the node, so a failed step or an interrupted recovery is simply repeated. One round runs at a time.
 *
 * <p>A group with a majority of intact voters keeps its members: they skip the lost node in the restart rule, copy the
 * best log and elect a leader. Any other group is forced, as {@link GroupRecovery#forceRecovery} describes.
 */
public final class LostNodeRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostNodeRecovery.class);
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final long TIMEOUT_MILLIS = 45_000;
    /** A rejection that lasts this long needs another command. Until then, the controller can just lack a new leader's report. */
    private static final long REJECTION_TIMEOUT_MILLIS = 10_000;

    /** A parent that has just recovered can still replay a split, which creates further replicas of the child. */
    private static final int SETTLING_ROUND_COUNT = 4;

    private final HostContext host;
    private final ReplicaLister lister;
    private final String lostAddress;
    private final Set<String> logAddresses = new ConcurrentSkipListSet<>();
    private final boolean dataLossAccepted;
    private final long deadlineMillis;
    private final Set<Long> affectedGroupIds = new TreeSet<>();
    private final LossReport report;
    private final Set<Long> replacedPartitionIds = new ConcurrentSkipListSet<>();
    private final Map<Long, MembershipRecord> recordedMemberships = new ConcurrentSkipListMap<>();
    private final Set<ByteString> recoveredDescriptions = new CopyOnWriteArraySet<>();
    private int settledRoundCount;
    private volatile String lastStepFailure = "";
    private volatile long rejectionDeadlineMillis = Long.MAX_VALUE;

    public LostNodeRecovery(HostContext host, String lostAddress, boolean dataLossAccepted, LossReport report) {
        this.report = report;
        this.host = host;
        this.lister = new ReplicaLister(host);
        this.lostAddress = lostAddress;
        this.dataLossAccepted = dataLossAccepted;
        this.deadlineMillis = host.getNowMillis() + TIMEOUT_MILLIS;
    }

    public CompletableFuture<RecoverLostNodeResponse> start(RecoveryDirectory directory) {
        mergeDirectory(directory);
        return host.environment
                .getTransport()
                .call(lostAddress, ConsensusMethods.LIST_REPLICAS, Empty.getDefaultInstance(), PROBE_TIMEOUT)
                // A node that is starting, or that has no log role, answers UNAVAILABLE.
                .handle((_, failure) ->
                        failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE)
                .thenCompose(running -> {
                    if (running) {
                        throw new RpcException(
                                RpcStatus.REJECTED,
                                "the node at " + lostAddress + " is running; to remove it, drain it");
                    }
                    return runRound();
                });
    }

    private CompletableFuture<RecoverLostNodeResponse> runRound() {
        return ClusterStatusQuery.queryGroups(lister, logAddresses, Set.of(lostAddress), recordedMemberships)
                .handle((groups, failure) -> {
                    if (failure == null) {
                        return advanceGroups(groups);
                    }
                    return host.getNowMillis() < deadlineMillis
                            ? scheduleRound()
                            : CompletableFuture.<RecoverLostNodeResponse>failedFuture(failure);
                })
                .thenCompose(response -> response);
    }

    private CompletableFuture<RecoverLostNodeResponse> advanceGroups(List<GroupSummary> allGroups) {
        List<GroupSummary> groups = allGroups.stream()
                .filter(group ->
                        group.findMember(lostAddress).isPresent() && !replacedPartitionIds.contains(group.groupId()))
                .toList();
        groups.forEach(group -> affectedGroupIds.add(group.groupId()));
        // No partition can finish the restart rule before the controller registers its nodes.
        List<GroupSummary> nextGroups = groups.stream()
                .filter(group -> group.groupId() == ReplicaContext.CONTROLLER_GROUP_ID && !group.hasQuorum())
                .findFirst()
                .map(List::of)
                .orElse(groups);
        // A parent that has just been forced reports only as leader that it has the keys of a lost child.
        boolean awaitsElection = nextGroups.stream().anyMatch(GroupSummary::isLostPartition)
                && allGroups.stream()
                        .anyMatch(group -> group.listMembers().size() == 1
                                && group.hasIntactMajority()
                                && group.findLeader().isEmpty());
        settledRoundCount =
                awaitsElection || nextGroups.stream().anyMatch(GroupSummary::hasQuorum) ? 0 : settledRoundCount + 1;
        boolean settled = settledRoundCount >= SETTLING_ROUND_COUNT;
        // A survivor that has missed a split has rows of the lost child, so empty partitions are created last.
        boolean onlyLostPartitions = nextGroups.stream().allMatch(GroupSummary::isLostPartition);
        if (!onlyLostPartitions) {
            rejectionDeadlineMillis = Long.MAX_VALUE;
        }
        if ((settled && nextGroups.stream().allMatch(this::isRefused))
                || host.getNowMillis() >= Math.min(deadlineMillis, rejectionDeadlineMillis)) {
            return CompletableFuture.completedFuture(createResponse(groups));
        }
        List<CompletableFuture<Empty>> steps = new ArrayList<>();
        for (GroupSummary group : nextGroups) {
            GroupRecovery recovery = new GroupRecovery(host, group);
            if (group.hasQuorum()) {
                steps.add(recovery.releaseWaitingReplicas()
                        .thenCompose(_ -> recovery.removeMember(
                                group.findMember(lostAddress).orElseThrow())));
            } else if (settled && !isRefused(group) && (onlyLostPartitions || !group.isLostPartition())) {
                if (!group.hasAllCommittedEntries()) {
                    report.lossyGroupIds.add(group.groupId());
                }
                steps.add(recovery.forceRecovery(allGroups, List.copyOf(recoveredDescriptions))
                        .thenApply(this::recordReplacement));
            }
        }
        if (settled) {
            settledRoundCount = 0;
        }
        return Futures.collectResults(steps)
                .exceptionally(failure -> {
                    lastStepFailure =
                            String.valueOf(Futures.unwrapFailure(failure).getMessage());
                    if (onlyLostPartitions && RpcException.fromFailure(failure).getStatus() == RpcStatus.REJECTED) {
                        rejectionDeadlineMillis =
                                Math.min(rejectionDeadlineMillis, host.getNowMillis() + REJECTION_TIMEOUT_MILLIS);
                    }
                    LOGGER.info("a recovery step will be repeated: {}", lastStepFailure);
                    return List.of();
                })
                .thenCompose(_ -> scheduleRound());
    }

    private CompletableFuture<RecoverLostNodeResponse> scheduleRound() {
        // A recovered controller learns of nodes that it had not registered, and of a child that has moved to them.
        host.epochs.recordedMemberships.fetchDirectory().thenAccept(this::mergeDirectory);
        return Futures.createDelay(host.environment.getTimer(), ROUND_INTERVAL).thenCompose(_ -> runRound());
    }

    private void mergeDirectory(RecoveryDirectory directory) {
        logAddresses.addAll(directory.logAddresses());
        replacedPartitionIds.addAll(directory.replacedPartitionIds());
        recoveredDescriptions.addAll(directory.recoveredDescriptions());
        directory.indexMemberships().forEach(recordedMemberships::putIfAbsent);
    }

    private boolean isRefused(GroupSummary group) {
        return !dataLossAccepted && !group.hasQuorum() && !group.hasAllCommittedEntries();
    }

    private Empty recordReplacement(PartitionReplacement replacement) {
        if (replacement.getNewPartitionId() != replacement.getPartitionId()) {
            replacedPartitionIds.add(replacement.getPartitionId());
            report.replacementsByPartitionId.put(replacement.getPartitionId(), replacement);
        }
        return Empty.getDefaultInstance();
    }

    private RecoverLostNodeResponse createResponse(List<GroupSummary> remainingGroups) {
        RecoverLostNodeResponse.Builder response =
                RecoverLostNodeResponse.newBuilder().setAddress(lostAddress);
        for (GroupSummary group : remainingGroups) {
            affectedGroupIds.remove(group.groupId());
            if (isRefused(group)) {
                response.addRefusedGroupIds(group.groupId());
            } else {
                response.addPendingGroupIds(group.groupId()).setPendingReason(lastStepFailure);
            }
        }
        affectedGroupIds.removeAll(report.lossyGroupIds);
        return response.addAllRecoveredGroupIds(affectedGroupIds)
                .addAllLossyGroupIds(report.lossyGroupIds)
                .addAllReplacements(report.replacementsByPartitionId.values())
                .build();
    }
}
