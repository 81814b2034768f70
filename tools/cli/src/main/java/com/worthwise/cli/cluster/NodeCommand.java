package com.worthwise.cli.cluster;

import com.worthwise.launcher.ClusterSpec;
import com.worthwise.node.NodeOptions;
import com.worthwise.node.NodeProcess;
import com.worthwise.node.ReloadSignal;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground.", footer = """

                Every node needs the same --seeds and a copy of the same security.secret_file. A new cluster
                with a copied secret starts once you create the empty file new-cluster in one seed's data
                directory.

                The JVM options are in bin/node-jvm.options, and WORTHWISE_JAVA_OPTIONS overrides them. The
                setting node.memory sizes the heap and the caches. glibc's malloc is limited to two arenas,
                because each arena retains freed memory. Entries in GLIBC_TUNABLES override that.""")
public final class NodeCommand implements Callable<Integer> {
    @Option(
            names = "--roles",
            required = true,
            paramLabel = "ROLES",
            description = "all, or any of log, text, metadata, vector and gateway, separated by commas.")
    private String roles = "";

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Directory of this node's data.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--history-dir",
            paramLabel = "DIR",
            description = "Writable directory that is not emptied or restored with --data-dir. Default: the secret's.")
    private @Nullable Path historyDirectory;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Address for clients and other nodes. Default: ${DEFAULT-VALUE}.")
    private String listenAddress = "127.0.0.1:7400";

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Address at which other nodes reach this one. It identifies the node. Default: --listen.")
    private @Nullable String advertiseAddress;

    @Option(
            names = "--seeds",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Advertised addresses of the first three log nodes. The same on every node.")
    private List<String> seedAddresses = new ArrayList<>();

    @Option(names = "--name", paramLabel = "NAME", description = "Unique name. Default: the advertised address.")
    private @Nullable String name;

    @Option(
            names = "--failure-domain",
            paramLabel = "NAME",
            description = "Machine, rack or zone. Replicas are spread across these. Default: the advertised host.")
    private String failureDomain = "";

    @Mixin
    private SettingOptions settingOptions = new SettingOptions();

    @Override
    public Integer call() throws IOException {
        ReloadSignal reloadSignal = new ReloadSignal();
        String advertised = Objects.requireNonNullElse(advertiseAddress, listenAddress);
        Map<String, String> settings = settingOptions.loadSettings();
        List<Role> nodeRoles = ClusterSpec.parseRoles(roles).stream()
                .map(role -> Role.valueOf(role.toUpperCase(Locale.ROOT)))
                .toList();
        NodeProcess.runNode(
                new NodeOptions(
                        Objects.requireNonNullElse(name, advertised),
                        nodeRoles,
                        dataDirectory.toAbsolutePath(),
                        historyDirectory,
                        listenAddress,
                        advertised,
                        seedAddresses,
                        failureDomain,
                        new Settings(settings)),
                reloadSignal,
                () -> new Settings(settingOptions.loadSettings()));
        return 0;
    }
}
