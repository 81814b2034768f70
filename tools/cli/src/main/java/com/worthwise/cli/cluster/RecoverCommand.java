package com.worthwise.cli.cluster;

import com.google.protobuf.Empty;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.node.NodeProcess;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Calls the node directly, with the cluster secret, because no gateway or controller may be able to serve. */
@Command(
        name = "recover",
        description =
                "Force a partition or the controller to continue from one replica. This can lose acknowledged writes.")
public final class RecoverCommand extends PrintingCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long CONTROLLER_GROUP_ID = 0;
    private static final String RISK = """
            Forced recovery makes this replica the only voter of its group. Acknowledged writes that only the other replicas \
            hold are lost, deleted pages can return, and versions can be issued again. Use it only if the missing members are gone \
            for good and will never start again, and choose the surviving replica with the highest applied version.""";

    @Option(
            names = "--node",
            required = true,
            paramLabel = "NODE",
            description = "HOST:PORT of the surviving log node, or its name with --data-dir.")
    private String node = "";

    @Option(names = "--partition", paramLabel = "ID", description = "The SHARD of a log row in status.")
    private @Nullable Long partitionId;

    @Option(names = "--controller", description = "Recover the controller group instead of a partition.")
    private boolean controller;

    @Option(
            names = "--accept-data-loss",
            description = "Confirm the risk. Without it, the command only states the risk.")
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
        if (controller == (partitionId != null) || (partitionId != null && partitionId == CONTROLLER_GROUP_ID)) {
            throw createUsageError("give either --partition with an ID other than 0, or --controller");
        }
        printWarning(RISK);
        if (!dataLossAccepted) {
            throw new CommandException("nothing was changed; to proceed, add --accept-data-loss");
        }
        Map<String, String> settings = new TreeMap<>();
        String address = node;
        if (dataDirectory != null) {
            LocalCluster cluster = LocalCluster.openCluster(dataDirectory);
            settings.putAll(cluster.computeNodeSettings());
            address = cluster.getListenAddress(node);
        }
        settings.putAll(settingOptions.loadSettings());
        long groupId = Objects.requireNonNullElse(partitionId, CONTROLLER_GROUP_ID);
        forceRecovery(address, groupId, new Settings(settings));
        printResult(
                Map.of("node", node, "partition_id", groupId),
                () -> node + " is now the only voter of " + (controller ? "the controller" : "partition " + groupId)
                        + ". When status is healthy, run: worthwise verify");
        return 0;
    }

    private static void forceRecovery(String address, long groupId, Settings settings) throws InterruptedException {
        Addresses.parseAddress(address);
        ClusterSecret secret =
                NodeProcess.loadSecret(settings).deriveNodeSecret(settings.get(RuntimeSettings.CLUSTER_NAME));
        try (NetworkThreads threads = new NetworkThreads(1)) {
            NettyTransport transport =
                    new NettyTransport("operator", threads, secret, TlsContexts.createNodeClientContext(settings));
            if (groupId == CONTROLLER_GROUP_ID) {
                transport
                        .call(address, ControlMethods.FORCE_CONTROLLER_RECOVERY, Empty.getDefaultInstance(), TIMEOUT)
                        .get();
            } else {
                ForceRecoveryRequest request = ForceRecoveryRequest.newBuilder()
                        .setPartitionId(groupId)
                        .build();
                transport
                        .call(address, LogMethods.FORCE_RECOVERY, request, TIMEOUT)
                        .get();
            }
        } catch (ExecutionException e) {
            throw new CommandException("forced recovery at " + address + " failed: "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }
}
