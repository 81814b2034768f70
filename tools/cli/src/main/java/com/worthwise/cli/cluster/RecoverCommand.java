package com.worthwise.cli.cluster;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.consensus.message.TrustDisksResponse;
import com.worthwise.consensus.message.WaitingReplica;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Calls the node directly, with the cluster secret, because no gateway or controller may be able to serve. */
@Command(
        name = "recover",
        description = "Continue without a machine that is gone for good, from the best log of the remaining replicas.",
        footer = """

                Start every surviving node first, of any role, and power off a node that is only cut off or
                paused. docs/recovery.md has the steps.

                --lost-node is refused while that node answers, and begins no earlier than 5 s after --node has
                started. Without --accept-data-loss, a group that can lose writes stays unchanged, and the exit
                code is 1. A repeat with the same --node names the same losses, until that node restarts. If the
                lost node starts with its old data, it exits or stays out on its old timeline.

                --partition and --controller force one group that has no leader. Declare its missing nodes with
                --lost-node afterwards.

                After a forced recovery:
                - The other replicas of the group are quarantined, and store replicas that have lost writes are
                  rebuilt.
                - If the best log lacks a split, a partition that was split off keeps its keys if it has a
                  reachable replica with its state. Otherwise the parent's replacement takes them.
                - No version is issued twice. A partition that had stopped skips 2^36 versions, and a
                  replacement starts at a multiple of 2^43 above every earlier one that a running node knows.

                Log entries of releases before 0.2.0 have no outcomes. A recovery past a damaged entry can drop
                their conditional writes and small edits, and leaves a page without readers if it cannot know
                them. If such an entry writes a row that is damaged on every replica, the partition answers 503
                and names the page. Force that partition, and restore the page with import --overwrite.""")
public final class RecoverCommand extends PrintingCommand {
    private static final long CONTROLLER_GROUP_ID = 0;
    private static final String RISK = """
            Forced recovery makes the reachable replica with the best log the only voter of its group. Acknowledged writes that \
            only unreachable replicas hold are lost, and deleted pages can return. Use it only if the missing members are gone for good.""";

    @Mixin
    private NodeCallOptions nodeOptions = new NodeCallOptions();

    @Option(
            names = "--lost-node",
            paramLabel = "NAME",
            description = "Name, address or host of the node that is gone for good. Recovers every group that has it.")
    private @Nullable String lostNode;

    @Option(
            names = "--partition",
            paramLabel = "ID",
            description = "Force one partition: the SHARD of a log row in status.")
    private @Nullable Long partitionId;

    @Option(names = "--controller", description = "Force the controller group.")
    private boolean controller;

    @Option(
            names = "--trust-disks",
            description =
                    "Continue every waiting group that has an intact majority. Missing nodes may return with their data."
                            + " Use it only if no data directory was restored from a copy.")
    private boolean disksTrusted;

    @Option(
            names = "--adopt-node",
            paramLabel = "NAME",
            split = ",",
            description = "Names or addresses of running nodes to move from another timeline to that of --node.")
    private List<String> adoptedNodes = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description =
                    "Also recover groups that can lose acknowledged writes. Required with --partition and --controller.")
    private boolean dataLossAccepted;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int targetCount = (controller ? 1 : 0)
                + (disksTrusted ? 1 : 0)
                + (partitionId == null ? 0 : 1)
                + (lostNode == null ? 0 : 1)
                + (adoptedNodes.isEmpty() ? 0 : 1);
        if (targetCount != 1 || (partitionId != null && partitionId == CONTROLLER_GROUP_ID)) {
            throw createUsageError(
                    "give one of --lost-node, --adopt-node, --trust-disks, --partition with an ID other than 0, and --controller");
        }
        if (lostNode != null) {
            recoverLostNode(lostNode);
        } else if (disksTrusted) {
            trustDisks();
        } else if (!adoptedNodes.isEmpty()) {
            adoptNodes();
        } else {
            forceGroup(Objects.requireNonNullElse(partitionId, CONTROLLER_GROUP_ID));
        }
        return 0;
    }

    private void trustDisks() throws IOException, InterruptedException {
        if (dataLossAccepted) {
            throw createUsageError("--trust-disks forces no group: omit --accept-data-loss");
        }
        TrustDisksResponse response = callNode(ConsensusMethods.TRUST_DISKS, Empty.getDefaultInstance());
        if (response.getWaitingReplicasCount() > 0) {
            WaitingReplica first = response.getWaitingReplicas(0);
            throw new CommandException(
                    response.getContinuedGroupIdsCount() + " groups continue, but no majority is intact in: "
                            + describeGroups(response.getWaitingReplicasList().stream()
                                    .map(WaitingReplica::getGroupId)
                                    .distinct()
                                    .sorted()
                                    .toList())
                            + ". Start their other members, or use --lost-node. On " + first.getAddress() + ", "
                            + describeGroups(List.of(first.getGroupId())) + " reports: " + first.getReason());
        }
        printResult(
                Map.of("continued_partition_ids", response.getContinuedGroupIdsList()),
                () -> response.getContinuedGroupIdsCount()
                        + " groups continue, and none waits. The missing nodes may return with their data.");
    }

    private void recoverLostNode(String name) throws IOException, InterruptedException {
        RecoverLostNodeResponse response = callNode(
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(name)
                        .setAcceptDataLoss(dataLossAccepted)
                        .build());
        if (response.getLossyGroupIdsCount() > 0) {
            printWarning("Acknowledged writes may be lost in: " + describeGroups(response.getLossyGroupIdsList()));
        }
        response.getReplacementsList().forEach(replacement -> printWarning(describeReplacement(replacement)));
        if (response.getRefusedGroupIdsCount() > 0) {
            printWarning(RISK);
            throw new CommandException("too few reachable members have their state in: "
                    + describeGroups(response.getRefusedGroupIdsList())
                    + ". These groups are unchanged; start their other members, or add --accept-data-loss");
        }
        if (response.getPendingGroupIdsCount() > 0) {
            throw new CommandException(
                    "the recovery has not finished in: " + describeGroups(response.getPendingGroupIdsList())
                            + (response.getPendingReason().isEmpty() ? "" : " (" + response.getPendingReason() + ")")
                            + ". Run the command again, after running it for any other lost node");
        }
        printResult(
                Map.of(
                        "lost_node",
                        name,
                        "recovered_partition_ids",
                        response.getRecoveredGroupIdsList(),
                        "lossy_partition_ids",
                        response.getLossyGroupIdsList(),
                        "replacements",
                        response.getReplacementsList().stream()
                                .map(RecoverCommand::createReplacementJson)
                                .toList()),
                () -> name + " is removed, and "
                        + (response.getRecoveredGroupIdsCount() + response.getLossyGroupIdsCount())
                        + " groups continue without it. Add nodes until status is healthy, and run: worthwise verify");
    }

    private void forceGroup(long groupId) throws IOException, InterruptedException {
        printWarning(RISK);
        if (!dataLossAccepted) {
            throw new CommandException("nothing was changed; to proceed, add --accept-data-loss");
        }
        PartitionReplacement replacement = callNode(
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
        Map<String, Object> result = new TreeMap<>(createReplacementJson(replacement));
        result.put("node", nodeOptions.node);
        printResult(
                result,
                () -> (groupId == CONTROLLER_GROUP_ID
                                ? describeController(replacement)
                                : describeReplacement(replacement))
                        + " Add nodes until status is healthy, and run: worthwise verify");
    }

    private void adoptNodes() throws IOException, InterruptedException {
        Timeline timeline = Timeline.getDefaultInstance();
        for (String name : adoptedNodes) {
            timeline = callNode(
                    TimelineMethods.ADOPT_NODE,
                    AdoptNodeRequest.newBuilder()
                            .setNode(name)
                            .setAcceptDataLoss(dataLossAccepted)
                            .build());
        }
        String timelineId = Timelines.formatId(timeline);
        printResult(
                Map.of("adopted_nodes", adoptedNodes, "timeline", timelineId),
                () -> "Timeline " + timelineId + " now includes " + String.join(", ", adoptedNodes)
                        + ". Status lists the log replicas that were quarantined.");
    }

    private static Map<String, Object> createReplacementJson(PartitionReplacement replacement) {
        return Map.of(
                "partition_id",
                replacement.getPartitionId(),
                "new_partition_id",
                replacement.getNewPartitionId(),
                "empty",
                replacement.getEmpty(),
                "restore_operation_id",
                replacement.getRestoreOperationId());
    }

    private static String describeController(PartitionReplacement replacement) {
        return replacement.getEmpty()
                ? "The controller had no replica left, and ITS API KEYS AND LIMITS ARE LOST. An empty one runs on a new timeline."
                        + " Declare each lost address among the log replicas in status, and force each partition that then has no leader."
                : "The reachable replica with the best log is now the only voter of the controller, on a new timeline.";
    }

    private static String describeReplacement(PartitionReplacement replacement) {
        String subject = "Partition " + replacement.getPartitionId()
                + (replacement.hasRange()
                        ? ", with the keys " + KeyRanges.formatRange(replacement.getRange()) + ","
                        : "");
        if (!replacement.getRestoreOperationId().isEmpty()) {
            return subject
                    + (replacement.getSurvivorOutdated()
                            ? " has only replicas that are older than the backup, and those are quarantined."
                            : " had no replica left.")
                    + " Partition " + replacement.getNewPartitionId()
                    + " replaces it, and refuses requests until operation " + replacement.getRestoreOperationId()
                    + " has filled it from the backup. The writes after the last restore point are lost; `status` shows that time.";
        }
        return replacement.getEmpty()
                ? subject + " had no replica left, and ALL OF ITS DOCUMENTS ARE LOST. The empty partition "
                        + replacement.getNewPartitionId()
                        + " replaces it: restore the workspaces for which `status --workspace` shows that partition."
                : subject + " continues from the best reachable log as partition " + replacement.getNewPartitionId()
                        + ".";
    }

    private static String describeGroups(List<Long> groupIds) {
        return groupIds.stream()
                .map(groupId -> groupId == CONTROLLER_GROUP_ID ? "the controller" : "partition " + groupId)
                .collect(Collectors.joining(", "));
    }

    private <Q extends MessageLite, R extends MessageLite> R callNode(RpcMethod<Q, R> method, Q request)
            throws IOException, InterruptedException {
        try {
            return nodeOptions.callNode(method, request);
        } catch (RpcException e) {
            throw new CommandException("recovery at " + nodeOptions.node + " failed: " + e.getMessage()
                    + (dataLossAccepted && e.getStatus() != RpcStatus.REJECTED
                            ? ". Groups may already have been forced, and have lost acknowledged writes. Repeat the command with the same --node"
                            : ""));
        }
    }
}
