package com.worthwise.cli.cluster;

import com.google.protobuf.MessageLite;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.node.NodeProcess;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Calls the node directly, with the cluster secret, because no gateway or controller may be able to serve. */
@Command(
        name = "recover",
        description = "Continue without a machine that is gone for good, from the best log of the remaining replicas.")
public final class RecoverCommand extends PrintingCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long CONTROLLER_GROUP_ID = 0;
    private static final String RISK = """
            Forced recovery makes the reachable replica with the best log the only voter of its group. Acknowledged writes that \
            only unreachable replicas hold are lost, and deleted pages can return. Use it only if the missing members are gone for good.""";

    @Option(
            names = "--node",
            required = true,
            paramLabel = "NODE",
            description = "HOST:PORT of any running log node, or its name with --data-dir.")
    private String node = "";

    @Option(
            names = "--lost-node",
            paramLabel = "NAME",
            description = "Name or address of the node that is gone for good. Recovers every group that has it.")
    private @Nullable String lostNode;

    @Option(
            names = "--partition",
            paramLabel = "ID",
            description = "Force one partition: the SHARD of a log row in status.")
    private @Nullable Long partitionId;

    @Option(names = "--controller", description = "Force the controller group.")
    private boolean controller;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Also recover groups that can lose acknowledged writes. Required with --partition and --controller.")
    private boolean dataLossAccepted;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Directory of a local cluster, instead of --config.")
    private @Nullable Path dataDirectory;

    @Mixin
    private SettingOptions settingOptions = new SettingOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        int targetCount = (controller ? 1 : 0) + (partitionId == null ? 0 : 1) + (lostNode == null ? 0 : 1);
        if (targetCount != 1 || (partitionId != null && partitionId == CONTROLLER_GROUP_ID)) {
            throw createUsageError("give one of --lost-node, --partition with an ID other than 0, and --controller");
        }
        if (lostNode != null) {
            recoverLostNode(lostNode);
        } else {
            forceGroup(Objects.requireNonNullElse(partitionId, CONTROLLER_GROUP_ID));
        }
        return 0;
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
        if (response.getRefusedGroupIdsCount() > 0) {
            printWarning(RISK);
            throw new CommandException("too few reachable members have their state in: "
                    + describeGroups(response.getRefusedGroupIdsList())
                    + ". These groups are unchanged; start their other members, or add --accept-data-loss");
        }
        if (response.getPendingGroupIdsCount() > 0) {
            throw new CommandException(
                    "the recovery has not finished in: " + describeGroups(response.getPendingGroupIdsList())
                            + ". Run the command again, after running it for any other lost node");
        }
        if (response.getAbandonedGroupIdsCount() > 0) {
            throw new CommandException(name + " is removed, but no reachable replica has data of: "
                    + describeGroups(response.getAbandonedGroupIdsList())
                    + ". Those ranges are unavailable. Start any other node that has a replica and recover again,"
                    + " run the command for the other lost nodes,"
                    + " or restore a backup into a new cluster");
        }
        printResult(
                Map.of(
                        "lost_node", name,
                        "recovered_partition_ids", response.getRecoveredGroupIdsList(),
                        "lossy_partition_ids", response.getLossyGroupIdsList()),
                () -> name + " is removed, and "
                        + (response.getRecoveredGroupIdsCount() + response.getLossyGroupIdsCount())
                        + " groups continue without it. When status is healthy, run: worthwise verify");
    }

    private void forceGroup(long groupId) throws IOException, InterruptedException {
        printWarning(RISK);
        if (!dataLossAccepted) {
            throw new CommandException("nothing was changed; to proceed, add --accept-data-loss");
        }
        callNode(
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
        printResult(
                Map.of("node", node, "partition_id", groupId),
                () -> "The reachable replica with the best log is now the only voter of "
                        + describeGroups(List.of(groupId)) + ". When status is healthy, run: worthwise verify");
    }

    private static String describeGroups(List<Long> groupIds) {
        return groupIds.stream()
                .map(groupId -> groupId == CONTROLLER_GROUP_ID ? "the controller" : "partition " + groupId)
                .collect(Collectors.joining(", "));
    }

    private <Q extends MessageLite, R extends MessageLite> R callNode(RpcMethod<Q, R> method, Q request)
            throws IOException, InterruptedException {
        Map<String, String> values = new TreeMap<>();
        String address = node;
        if (dataDirectory != null) {
            LocalCluster cluster = LocalCluster.openCluster(dataDirectory);
            values.putAll(cluster.computeNodeSettings());
            address = cluster.getListenAddress(node);
        }
        values.putAll(settingOptions.loadSettings());
        Settings settings = new Settings(values);
        Addresses.parseAddress(address);
        ClusterSecret secret =
                NodeProcess.loadSecret(settings).deriveNodeSecret(settings.get(RuntimeSettings.CLUSTER_NAME));
        try (NetworkThreads threads = new NetworkThreads(1)) {
            NettyTransport transport =
                    new NettyTransport("operator", threads, secret, TlsContexts.createNodeClientContext(settings));
            return transport.call(address, method, request, TIMEOUT).get();
        } catch (ExecutionException e) {
            throw new CommandException("recovery at " + address + " failed: "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                    + (dataLossAccepted
                                    && RpcException.fromFailure(Objects.requireNonNullElse(e.getCause(), e))
                                                    .getStatus()
                                            != RpcStatus.REJECTED
                            ? ". Groups may already have been forced, and have lost acknowledged writes. Repeat the command with the same --node"
                            : ""));
        }
    }
}
