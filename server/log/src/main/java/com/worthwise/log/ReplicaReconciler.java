package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.node.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reports this node's partition replicas in heartbeats, and acts on differences from the controller's assignments: it
 * recreates a missing replica, and asks the group whether an unassigned one was removed. Runs on the heartbeat loop.
 */
final class ReplicaReconciler implements ControllerLink.Participant {
    private static final long RECOVERY_INTERVAL_MILLIS = 1000;
    /** A parent that is about to apply the split creates the child from hard links, which beats a copy. */
    private static final long PARENT_WAIT_MILLIS = 10_000;

    private static final long REMOVAL_CHECK_INTERVAL_MILLIS = 3000;
    /** The time that the controller has for adding a new learner to its group. */
    private static final long NEW_LEARNER_WAIT_MILLIS = 30_000;

    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext context;
    private final RaftHost raftHost;
    private final LocalReplicas<PartitionReplica> replicas;
    /** For each partition that differed in the last response, the time of the next action. */
    private Map<Long, Long> recoveryMillisByPartition = new HashMap<>();

    private Map<Long, Long> removalCheckMillisByReplica = new HashMap<>();

    private long nextDatabaseCheckMillis = Long.MIN_VALUE;
    private volatile boolean assignedReplicasPresent;

    ReplicaReconciler(NodeContext context, RaftHost raftHost, LocalReplicas<PartitionReplica> replicas) {
        this.raftHost = raftHost;
        this.context = context;
        this.replicas = replicas;
    }

    /** Returns true if the controller has answered, and the node has every replica that it was last assigned. */
    boolean hasAssignedReplicas() {
        return assignedReplicasPresent;
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        raftHost.listQuarantinedReplicas().forEach(replica -> heartbeat.addQuarantinedReplicas(replica.getName()));
        for (ReplicaStatus status : replicas.listStatuses()) {
            PartitionReplica replica = replicas.findStateMachine(status.groupId());
            heartbeat.addPartitionReplicas(
                    replica == null ? status.toHeartbeatStatus().build() : replica.createHeartbeatStatus(status));
        }
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        Map<Long, Assignment> assignments = new HashMap<>();
        response.getAssignmentsList()
                .forEach(assignment -> assignments.put(assignment.getLocation().getPartitionId(), assignment));
        List<ReplicaStatus> statuses = replicas.listStatuses();
        long nowMillis = context.environment().getClock().getMonotonicMillis();
        recoverMissingReplicas(response.getAssignmentsList(), statuses, nowMillis);
        checkUnassignedReplicas(assignments, statuses, nowMillis);
        checkUnrecordedDatabases(nowMillis);
    }

    private void recoverMissingReplicas(List<Assignment> assignments, List<ReplicaStatus> statuses, long nowMillis) {
        String address = context.environment().getAddress();
        Map<Long, Long> nextMillis = new HashMap<>();
        for (Assignment assignment : assignments) {
            long partitionId = assignment.getLocation().getPartitionId();
            PartitionReplica existing = replicas.findStateMachine(partitionId);
            if (existing != null && !existing.getGroup().isServing()) {
                // The local parent can have been removed before it saw the split.
                if (existing.isSplitSinceRecovery(
                        assignment.getLocation().getRange().getStartKey())) {
                    replicas.reportNewChild(partitionId);
                }
                replicas.recoverReplica(partitionId, assignment.getMembersList());
            }
            if (existing != null
                    || assignment.getMembersList().stream()
                            .noneMatch(member -> member.getAddress().equals(address))) {
                continue;
            }
            boolean hasParent = hasUnsplitParent(assignment.getLocation(), statuses);
            long dueMillis = recoveryMillisByPartition.getOrDefault(
                    partitionId, nowMillis + (hasParent ? PARENT_WAIT_MILLIS : 0));
            if (!hasParent) {
                dueMillis = Math.min(dueMillis, nowMillis + RECOVERY_INTERVAL_MILLIS);
            }
            if (nowMillis >= dueMillis) {
                replicas.recoverReplica(partitionId, assignment.getMembersList());
                dueMillis = nowMillis + RECOVERY_INTERVAL_MILLIS;
            }
            nextMillis.put(partitionId, dueMillis);
        }
        recoveryMillisByPartition = nextMillis;
        assignedReplicasPresent = nextMillis.isEmpty();
    }

    private boolean hasUnsplitParent(PartitionLocation child, List<ReplicaStatus> statuses) {
        for (ReplicaStatus status : statuses) {
            PartitionReplica replica = replicas.findStateMachine(status.groupId());
            if (replica != null
                    && replica.getPartition().getEpoch() != 0
                    && KeyRanges.containsRange(replica.getPartition().getRange(), child.getRange())) {
                return true;
            }
        }
        return false;
    }

    private void checkUnassignedReplicas(
            Map<Long, Assignment> assignments, List<ReplicaStatus> statuses, long nowMillis) {
        Map<Long, Long> nextMillis = new HashMap<>();
        for (ReplicaStatus status : statuses) {
            Assignment assignment = assignments.getOrDefault(status.groupId(), Assignment.getDefaultInstance());
            if (assignment.getMembersList().stream().anyMatch(member -> member.getReplicaId() == status.replicaId())) {
                continue;
            }
            boolean member = status.membership().listMembers().stream()
                    .anyMatch(replica -> replica.getReplicaId() == status.replicaId());
            long dueMillis = removalCheckMillisByReplica.getOrDefault(
                    status.replicaId(), nowMillis + (member ? REMOVAL_CHECK_INTERVAL_MILLIS : NEW_LEARNER_WAIT_MILLIS));
            if (nowMillis >= dueMillis) {
                deleteIfRemoved(status.groupId());
                replicas.deleteReplicaIfEmpty(status.groupId());
                deleteIfSuperseded(status.groupId());
                dueMillis = nowMillis + REMOVAL_CHECK_INTERVAL_MILLIS;
            }
            nextMillis.put(status.replicaId(), dueMillis);
        }
        removalCheckMillisByReplica = nextMillis;
    }

    /** The directory is only a hint. The proof is a linearizable read of the partition that has taken the keys back. */
    private void deleteIfSuperseded(long partitionId) {
        PartitionReplica replica = replicas.findStateMachine(partitionId);
        if (replica == null) {
            return;
        }
        PartitionDescriptor local = replica.getPartition();
        ByteString startKey = local.getRange().getStartKey();
        PartitionRoute route = context.router().findRoute(startKey);
        if (local.getEpoch() == 0 || route == null || route.getPartitionId() == partitionId) {
            return;
        }
        readPartition(route).thenAccept(response -> {
            PartitionDescriptor owner = response.getPartition();
            if (KeyRanges.containsKey(owner.getRange(), startKey)
                    && PartitionEpochs.hasLaterRecovery(owner.getEpoch(), local.getEpoch())
                    && !local.getLostVersionsList().containsAll(owner.getLostVersionsList())) {
                replicas.quarantineReplica(
                        partitionId,
                        "a forced recovery of partition " + owner.getPartitionId() + " has discarded its split");
            }
        });
    }

    /** Such a database is left by corrupt records, or by a crash of an earlier release in a split. */
    private void checkUnrecordedDatabases(long nowMillis) {
        if (nowMillis < nextDatabaseCheckMillis) {
            return;
        }
        nextDatabaseCheckMillis = nowMillis + REMOVAL_CHECK_INTERVAL_MILLIS;
        for (long partitionId : replicas.listUnrecordedGroupIds()) {
            locatePartition(partitionId)
                    .thenCompose(location -> readPartition(context.router().learnLocation(location)))
                    .thenAccept(response -> {
                        if (response.getPartition().getPartitionId() == partitionId
                                && !response.getMemberAddressesList()
                                        .contains(context.environment().getAddress())) {
                            replicas.quarantineUnrecordedDatabase(partitionId);
                        }
                    });
        }
    }

    private static CompletableFuture<GetPartitionResponse> readPartition(PartitionRoute route) {
        return route.readPartition(LOOKUP_TIMEOUT, LOOKUP_TIMEOUT);
    }

    private CompletableFuture<PartitionLocation> locatePartition(long partitionId) {
        LocatePartitionRequest request =
                LocatePartitionRequest.newBuilder().setPartitionId(partitionId).build();
        return context.controllerLink()
                .getController()
                .callAnyReplica(ControlMethods.LOCATE_PARTITION, request, LOOKUP_TIMEOUT, LOOKUP_TIMEOUT);
    }

    /** Looks up the current members first, because all those that the replica knows can have left. */
    private void deleteIfRemoved(long partitionId) {
        locatePartition(partitionId)
                .exceptionally(_ -> PartitionLocation.getDefaultInstance())
                .thenCompose(location -> replicas.deleteReplicaIfRemoved(
                        partitionId,
                        location.getPartitionId() == partitionId ? location.getMemberAddressesList() : List.of()));
    }
}
