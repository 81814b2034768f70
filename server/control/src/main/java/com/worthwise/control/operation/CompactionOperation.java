package com.worthwise.control.operation;

import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Waits until every running node has confirmed the erasure that {@link ErasureRequests} sends it, for every replica
 * that it is assigned. A replica that is created later then copies from erased ones only.
 */
final class CompactionOperation extends Operation {
    private static final int MAX_LISTED_NAME_COUNT = 20;

    private final RemovedNodes removedNodes;
    private final Map<String, Stall> stallsByAddress = new HashMap<>();

    private record Stall(float progress, long startMillis) {}

    CompactionOperation(ClusterObserver cluster, OperationRecord record, RemovedNodes removedNodes) {
        super(cluster, record);
        this.removedNodes = removedNodes;
    }

    @Override
    void advance() {
        // A partition whose shards are unknown may have replicas on any node.
        cluster.partitions().listPartitions(getErasedRange()).forEach(TrackedPartition::getDescriptor);
        List<String> waitReasons = new ArrayList<>();
        List<String> absentNames = new ArrayList<>();
        double remainingShare = 0;
        for (TrackedNode node : cluster.registry().getNodes()) {
            String name = node.descriptor.getName();
            Health health = cluster.registry().getHealth(node.descriptor.getAddress());
            if (health.isUp()) {
                if (!node.hasErased(record.getStatus().getOperationId()) || !hasReportedAssignedReplicas(node)) {
                    remainingShare += 1 - node.erasure.getProgress();
                    waitReasons.add(describeWait(node));
                }
            } else if (listAssignments(node).isEmpty()) {
                absentNames.add(name);
            } else if (health == Health.LOST) {
                finishOperation(
                        OperationStatus.State.FAILED,
                        "node " + name + " is down, so its replicas are not erased. It erases them when it returns");
            } else {
                remainingShare++;
                waitReasons.add("node " + name + " is down");
            }
        }
        if (waitReasons.isEmpty()) {
            finishOperation(
                    OperationStatus.State.SUCCEEDED,
                    "erased removed content from every replica"
                            + formatCaveat(
                                    "These nodes are down and hold no replica, and erase their files when they return",
                                    absentNames)
                            + formatCaveat(
                                    "The files of these removed nodes were not erased, so wipe or destroy their disks",
                                    removedNodes.listUnerasedNames()));
        } else {
            record.getStatusBuilder().setProgress((float)
                    (1 - remainingShare / cluster.registry().getNodes().size()));
            setDetail("waiting for " + waitReasons.size() + " nodes: " + waitReasons.getFirst());
        }
    }

    /** Returns a sentence that starts with {@code description}, or an empty string without {@code names}. */
    private static String formatCaveat(String description, List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return names.isEmpty()
                ? ""
                : ". " + description + ": "
                        + String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_NAME_COUNT)))
                        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }

    /** Also fails the operation if {@code node} has been unable to erase for the stall timeout. */
    private String describeWait(TrackedNode node) {
        String address = node.descriptor.getAddress();
        if (node.erasure.getWaitReason().isEmpty()) {
            stallsByAddress.remove(address);
            return "node " + node.descriptor.getName() + " is erasing";
        }
        String reason = "node " + node.descriptor.getName() + " " + node.erasure.getWaitReason();
        long nowMillis = context.getNowMillis();
        float progress = node.erasure.getProgress();
        Stall stall = stallsByAddress.merge(
                address, new Stall(progress, nowMillis), (known, next) -> progress > known.progress() ? next : known);
        long blockedMillis = nowMillis - stall.startMillis();
        if (blockedMillis > context.limits.stallTimeoutMillis()) {
            finishOperation(OperationStatus.State.FAILED, "no progress for " + blockedMillis + " ms: " + reason);
        }
        return reason;
    }

    private KeyRange getErasedRange() {
        return Keys.getPrefixRange(record.getCompaction().getWorkspaceKey());
    }

    private List<Assignment> listAssignments(TrackedNode node) {
        KeyRange range = getErasedRange();
        return cluster.partitions().getAssignments(node.descriptor.getAddress()).stream()
                .filter(assignment ->
                        KeyRanges.isOverlapping(assignment.getLocation().getRange(), range))
                .toList();
    }

    private boolean hasReportedAssignedReplicas(TrackedNode node) {
        for (Assignment assignment : listAssignments(node)) {
            PartitionLocation location = assignment.getLocation();
            boolean member = location.getMemberAddressesList().contains(node.descriptor.getAddress());
            if ((member && node.findGroupReplica(location.getPartitionId()) == null)
                    || assignment.getStoreReplicaIdsList().stream().anyMatch(id -> node.findStoreReplica(id) == null)) {
                return false;
            }
        }
        return true;
    }
}
