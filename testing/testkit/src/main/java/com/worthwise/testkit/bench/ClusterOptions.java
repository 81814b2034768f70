package com.worthwise.testkit.bench;

import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.SettingArgument;
import com.worthwise.testkit.fault.ClusterAccess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that name a running cluster, or describe a temporary one. */
public final class ClusterOptions {
    @Option(names = "--data-dir", paramLabel = "DIR", description = "Directory of a running local cluster.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--url",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "URL",
            description = "Gateways of a running cluster, with the administrator key in WORTHWISE_API_KEY.")
    private List<String> gatewayUrls = new ArrayList<>();

    @Option(names = "--ca-file", paramLabel = "FILE", description = "With --url: PEM certificates to trust.")
    private @Nullable Path caFile;

    @Option(
            names = "--embedder-url",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "URL",
            description = "With --url: origins of the fake embedders, to report their CPU.")
    private List<String> embedderUrls = new ArrayList<>();

    @Option(
            names = "--nodes",
            paramLabel = "ROLE=N,...",
            description = "Nodes of the temporary cluster; by default, those of cluster start.")
    private @Nullable String nodes;

    @Option(
            names = "--set",
            converter = SettingArgument.Converter.class,
            showDefaultValue = Visibility.NEVER,
            paramLabel = "KEY=VALUE",
            description = "A setting of the temporary cluster.")
    private List<SettingArgument> settingArguments = new ArrayList<>();

    @Option(
            names = "--pre-touch",
            description =
                    "Commit the heaps of the temporary cluster, and 6 to 8 GiB for the load generator, at start. It shortens garbage collections in virtual machines.")
    private boolean preTouch;

    @Option(names = "--dimensions", paramLabel = "N", description = "Dimensions of the cluster's vectors.")
    int dimensions = BenchmarkSetup.REFERENCE_DIMENSIONS;

    @Option(
            names = "--network-threads",
            paramLabel = "N",
            description = "Threads that send requests and check responses.")
    int networkThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

    /** Returns null if no running cluster is named. */
    public @Nullable ClusterAccess findRunningCluster() {
        if (dataDirectory == null && gatewayUrls.isEmpty()) {
            return null;
        }
        if (nodes != null || !settingArguments.isEmpty() || (dataDirectory != null && !gatewayUrls.isEmpty())) {
            throw new IllegalArgumentException("give only one of --data-dir, --url, and --nodes with --set");
        }
        if (dataDirectory != null) {
            return ClusterAccess.fromClusterFile(ClusterFile.readFrom(dataDirectory));
        }
        String apiKey = Objects.requireNonNullElse(System.getenv("WORTHWISE_API_KEY"), "")
                .strip();
        if (apiKey.isEmpty()) {
            throw new IllegalArgumentException("--url needs the environment variable WORTHWISE_API_KEY");
        }
        return new ClusterAccess(gatewayUrls, apiKey, caFile, embedderUrls, Map.of());
    }

    /** Returns null unless {@code --data-dir} is given. */
    public @Nullable LocalCluster findLocalCluster() {
        return dataDirectory == null ? null : LocalCluster.openCluster(dataDirectory);
    }

    public int getDimensions() {
        return dimensions;
    }

    public ClusterSpec createSpec(String defaultNodes, Map<String, String> defaultSettings) {
        Map<String, String> settings = SettingArgument.toMap(settingArguments);
        if (settings.containsKey(EmbedderSettings.DIMENSIONS.key())) {
            throw new IllegalArgumentException(
                    "give --dimensions instead of --set " + EmbedderSettings.DIMENSIONS.key());
        }
        return ClusterSpec.parseNodes(Objects.requireNonNullElse(nodes, defaultNodes))
                // Off by default, because it takes 30% of the memory at once. See journal/hot-split-latency.md.
                // One thread touches each 4 GiB, so that a restarting node leaves the cores to the others.
                .withJavaOptions(
                        preTouch
                                ? List.of(
                                        "-XX:InitialRAMPercentage=100",
                                        "-XX:+AlwaysPreTouch",
                                        "-XX:PreTouchParallelChunkSize=4g")
                                : List.of())
                .withSettings(defaultSettings)
                .withSettings(settings)
                .withSetting(EmbedderSettings.DIMENSIONS.key(), Integer.toString(dimensions));
    }
}
