package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Run a cluster on this machine.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            ClusterCommand.StartNode.class,
            ClusterCommand.StopNode.class,
            ClusterCommand.AddNode.class,
            ClusterCommand.RemoveNode.class
        })
public final class ClusterCommand {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);

    abstract static class DirectoryCommand extends PrintingCommand {
        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Directory of the cluster.")
        Path directory = Path.of("");

        /** Returns a description of what was done. */
        abstract String changeCluster() throws IOException;

        @Override
        public final Integer call() throws IOException {
            String summary = changeCluster();
            printResult(ClusterFile.readFrom(directory), () -> summary);
            return 0;
        }
    }

    @Command(
            name = "start",
            description =
                    "Start a process for each node, and the fake embedder. In an existing DIR, start what is down.",
            footer = """

                    --nodes takes at most 198 nodes, and text+metadata=2 combines roles. The nodes share 75%% of the
                    machine's memory unless node.memory is set. Settings are saved, and a changed one applies at
                    each node's next start. A new security.administrator_key_version restarts the gateways, one at a
                    time.

                    Files in DIR:
                    - cluster.json has gateways, embedder, embedder_pid, api_key_file, ca_file (with TLS), and nodes
                      with name, roles, pid, data_dir and url. It is rewritten whenever a node starts.
                    - api-key and cluster.secret have the administrator key and the nodes' secret, with mode 600.
                    - launcher.json and config/ have the saved ports and settings.
                    - nodes/NAME/ and logs/NAME.log have each node's data and log.""")
    static final class Start extends DirectoryCommand {
        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "First of 200 loopback ports. Default: " + LocalCluster.DEFAULT_BASE_PORT + ".")
        private @Nullable Integer basePort;

        @Option(
                names = "--nodes",
                paramLabel = "COUNTS",
                description = "Nodes by role, such as all=3. Default: " + ClusterSpec.DEFAULT_NODES + ".")
        private @Nullable String nodes;

        @Option(
                names = "--zones",
                paramLabel = "N",
                description = "Assign the nodes to N failure domains in turn. Default: one for each node.")
        private int zoneCount;

        @Mixin
        private SettingOptions settingOptions = new SettingOptions();

        @Override
        String changeCluster() throws IOException {
            ClusterSpec spec = ClusterSpec.parseNodes(Objects.requireNonNullElse(nodes, ClusterSpec.DEFAULT_NODES))
                    .withZoneCount(zoneCount)
                    .withSettings(settingOptions.loadSettings());
            LocalCluster cluster = LocalCluster.containsCluster(directory)
                    ? reopenCluster(spec)
                    : LocalCluster.createCluster(
                            directory, Objects.requireNonNullElse(basePort, LocalCluster.DEFAULT_BASE_PORT), spec);
            cluster.startCluster();
            ClusterFile file = cluster.readClusterFile();
            return "The cluster serves, with "
                    + TerminalText.formatCount(file.nodes().size(), "node") + ".\n"
                    + TerminalText.formatTable(List.of(
                            List.of("Gateways:", String.join(" ", file.gateways())),
                            List.of("Console:", file.gateways().getFirst() + "/console"),
                            List.of("API key:", file.apiKeyFile()),
                            List.of(
                                    "Logs:",
                                    cluster.getDirectory().resolve("logs").toString())));
        }

        private LocalCluster reopenCluster(ClusterSpec spec) {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            if (nodes != null || basePort != null || zoneCount != 0) {
                printWarning(
                        "The cluster exists, so it keeps its nodes and ports. To grow it, use: worthwise cluster add-node");
            }
            if (!cluster.getSettings().entrySet().containsAll(spec.settings().entrySet())) {
                cluster.updateSettings(spec.settings());
                printWarning(
                        "Saved the changed settings. A node that is already running reads them at its next start.");
            }
            return cluster;
        }
    }

    @Command(name = "stop", description = "Stop every process. The data stays.", footer = """

                    Each process gets SIGTERM, and SIGKILL after 25 s.""")
    static final class Stop extends DirectoryCommand {
        @Override
        String changeCluster() {
            LocalCluster.openCluster(directory).stopCluster();
            return "The cluster is stopped.";
        }
    }

    @Command(name = "start-node", description = "Start one node, also with an emptied or replaced data directory.")
    static final class StartNode extends DirectoryCommand {
        @Parameters(paramLabel = "NAME", description = "Node name, or embedder.")
        private String name = "";

        @Override
        String changeCluster() {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            cluster.startNode(name);
            return waitForNode(cluster, name);
        }
    }

    @Command(name = "stop-node", description = "Stop one node, after it hands over its leadership.")
    static final class StopNode extends DirectoryCommand {
        @Parameters(paramLabel = "NAME", description = "Node name, or embedder.")
        private String name = "";

        @Override
        String changeCluster() {
            LocalCluster.openCluster(directory).stopNode(name);
            return name + " is stopped.";
        }
    }

    @Command(name = "add-node", description = "Add a node. The cluster moves data onto it by itself.")
    static final class AddNode extends DirectoryCommand {
        @Option(
                names = "--roles",
                required = true,
                paramLabel = "ROLES",
                description = "all, or roles separated by commas.")
        private String roles = "";

        @Override
        String changeCluster() {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            return waitForNode(cluster, cluster.addNode(ClusterSpec.parseRoles(roles)));
        }
    }

    @Command(name = "remove-node", description = "Stop a drained node and never start it again.")
    static final class RemoveNode extends DirectoryCommand {
        @Parameters(paramLabel = "NAME", description = "Node name.")
        private String name = "";

        @Override
        String changeCluster() {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            try (WorthwiseClient client = cluster.createClient()) {
                if (client.getAdmin().getClusterStatus(null).shards().stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .anyMatch(replica -> replica.node().equals(name))) {
                    throw new CommandException(name + " still holds replicas; first run: worthwise drain " + name
                            + " --data-dir " + directory);
                }
            }
            cluster.removeNode(name);
            return name + " is removed.";
        }
    }

    /** A restarted log node waits for every other member of its groups, so not being ready is no failure. */
    private static String waitForNode(LocalCluster cluster, String name) {
        return cluster.waitUntilReady(name, CATCH_UP_TIMEOUT)
                ? name + " serves."
                : name
                        + " is running but does not serve yet: it is catching up, or waits for nodes that are down. Log: "
                        + cluster.getLogFile(name);
    }
}
