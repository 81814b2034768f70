package com.worthwise.cli.cluster;

import com.google.protobuf.MessageLite;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.node.NodeProcess;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.settings.Settings;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that calls one node with the cluster secret, so that it needs no gateway or controller. */
final class NodeCallOptions {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Option(
            names = "--node",
            required = true,
            paramLabel = "NODE",
            description = "HOST:PORT of a running log node, or its name with --data-dir.")
    String node = "";

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Directory of a local cluster, instead of --config.")
    private @Nullable Path dataDirectory;

    @Mixin
    private SettingOptions settingOptions = new SettingOptions();

    /** Throws {@link RpcException} if the call fails. */
    <Q extends MessageLite, R extends MessageLite> R callNode(RpcMethod<Q, R> method, Q request)
            throws IOException, InterruptedException {
        Map<String, String> values = new TreeMap<>();
        String address = node;
        if (dataDirectory != null) {
            LocalCluster cluster = LocalCluster.openCluster(dataDirectory);
            values.putAll(cluster.computeNodeSettings());
            address = cluster.getListenAddress(node);
        }
        values.putAll(settingOptions.loadSettings());
        // The nodes' configuration names the certificate authority by its path on their machines.
        String caFile = System.getenv("WORTHWISE_CA_FILE");
        if (caFile != null) {
            values.computeIfPresent(
                    RuntimeSettings.TLS_CA_FILE.key(), (_, path) -> Files.exists(Path.of(path)) ? path : caFile);
        }
        Settings settings = new Settings(values);
        Addresses.parseAddress(address);
        Path secretFile = NodeProcess.resolveSecretFile(settings);
        if (!Files.exists(secretFile)) {
            throw new IllegalArgumentException("the cluster secret " + secretFile.toAbsolutePath()
                    + " does not exist: give the --config whose security.secret_file is a copy of the nodes' secret");
        }
        ClusterSecret secret =
                NodeProcess.loadSecret(settings).deriveNodeSecret(settings.get(RuntimeSettings.CLUSTER_NAME));
        try (NetworkThreads threads = new NetworkThreads(1)) {
            SslContext tls = TlsContexts.isTlsEnabled(settings) ? TlsContexts.createNodeClientContext(settings) : null;
            NettyTransport transport = new NettyTransport("operator", threads, secret, tls == null ? null : () -> tls);
            return transport.call(address, method, request, TIMEOUT).get();
        } catch (ExecutionException e) {
            throw RpcException.fromFailure(Objects.requireNonNullElse(e.getCause(), e));
        }
    }
}
