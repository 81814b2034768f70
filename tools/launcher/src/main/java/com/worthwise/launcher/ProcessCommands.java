package com.worthwise.launcher;

import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.SecretOrigin;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives the command line and the configuration file of each process from the layout. */
final class ProcessCommands {
    private static final String NODE_MAIN_CLASS = "com.worthwise.cli.WorthwiseMain";
    private static final String EMBEDDER_MAIN_CLASS = "com.worthwise.embedder.fake.FakeEmbedderMain";
    private static final long MAX_EMBEDDER_MEMORY_BYTES = 7L << 30;
    private static final String SECRET_FILE_KEY = RuntimeSettings.SECRET_FILE.key();

    record Command(List<String> javaOptions, String mainClass, List<String> arguments) {}

    private final Path directory;
    private final ClusterLayout layout;
    private final NodeResources resources;

    ProcessCommands(Path directory, ClusterLayout layout) {
        this.directory = directory;
        this.layout = layout;
        List<ClusterLayout.Node> nodes = layout.listActiveNodes();
        resources = NodeResources.measureMachine(nodes.size(), (int)
                nodes.stream().filter(ProcessCommands::hasVectorRole).count());
    }

    private static boolean hasVectorRole(ClusterLayout.Node node) {
        return node.roles().contains("vector");
    }

    static Path resolveDataDirectory(Path directory, String name) {
        return directory.resolve("nodes").resolve(name);
    }

    static Path resolveSecretFile(Path directory, ClusterLayout layout) {
        return directory.resolve(layout.settings().getOrDefault(SECRET_FILE_KEY, "cluster.secret"));
    }

    /** Returns this JVM's class path with absolute entries, and without the test tools. */
    static String resolveClassPath() {
        List<Path> toolPaths = ToolCommand.listTypes().stream()
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
                .map(location -> Path.of(URI.create(location.toString())))
                .toList();
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().normalize())
                .filter(path -> !toolPaths.contains(path))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Returns the command of the named process, after writing its configuration file. */
    Command prepareCommand(String name) {
        if (name.equals(LocalCluster.EMBEDDER_NAME)) {
            // One embedder serves every node, so it gets more than a node's share.
            return new Command(
                    NodeResources.measureMachine(4)
                            .computeJavaOptions(
                                    Math.min(MAX_EMBEDDER_MEMORY_BYTES, resources.machineMemoryBytes() / 4), false),
                    EMBEDDER_MAIN_CLASS,
                    List.of(
                            "--listen",
                            PortRange.HOST + ":" + layout.computeEmbedderPort(),
                            "--dimensions",
                            layout.settings()
                                    .getOrDefault("embedder.dimensions", "768")
                                    .strip()));
        }
        ClusterLayout.Node node = layout.findNode(name);
        // No cluster is founded before every seed has started.
        if (node.pid() == 0) {
            declareClusterNew(node);
        }
        Settings settings = new Settings(computeSettings());
        if (settings.get(RuntimeSettings.NODE_MEMORY) == 0) {
            settings = settings.with(
                    RuntimeSettings.NODE_MEMORY, (resources.computeMemoryBytes(hasVectorRole(node)) >> 20) + "MiB");
        }
        List<String> javaOptions = resources.computeJavaOptions(
                MemoryPlan.resolveTotalBytes(settings),
                hasVectorRole(node) && node.roles().size() == 1);
        javaOptions.addAll(layout.javaOptions());
        Arrays.stream(Objects.requireNonNullElse(System.getenv("WORTHWISE_JAVA_OPTIONS"), "")
                        .split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(javaOptions::add);
        // Settings can hold keys, which a command line would show to every user of the machine.
        Path configFile = resolveConfigFile(name);
        StateFiles.writeText(configFile, formatSettings(settings.values()));
        List<String> arguments =
                new ArrayList<>(List.of("node", "--name", name, "--failure-domain", layout.getFailureDomain(node)));
        arguments.addAll(List.of("--roles", String.join(",", node.roles())));
        arguments.addAll(
                List.of("--data-dir", resolveDataDirectory(directory, name).toString()));
        arguments.addAll(
                List.of("--listen", node.formatListenAddress(), "--advertise", node.resolveAdvertisedAddress()));
        arguments.addAll(List.of(
                "--seeds", String.join(",", layout.listSeedAddresses(node)), "--config", configFile.toString()));
        return new Command(javaOptions, NODE_MAIN_CLASS, arguments);
    }

    /** Returns the settings of the latest start of node {@code name}. */
    Settings readStartSettings(String name) {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(resolveConfigFile(name))) {
            properties.load(reader);
        } catch (IOException e) {
            throw new LaunchException("cannot read " + resolveConfigFile(name), e);
        }
        return new Settings(properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(key -> key, properties::getProperty)));
    }

    private Path resolveConfigFile(String name) {
        return directory.resolve("config").resolve(name + ".properties");
    }

    /** Lets the seeds found the cluster again if the data directory of every node is empty or missing. */
    void declareEmptyClusterNew() {
        if (layout.listActiveNodes().stream()
                .map(node ->
                        resolveDataDirectory(directory, node.name()).toFile().list())
                .allMatch(fileNames -> fileNames == null || fileNames.length == 0)) {
            layout.listActiveNodes().forEach(this::declareClusterNew);
        }
    }

    private void declareClusterNew(ClusterLayout.Node node) {
        if (layout.listSeedAddresses().contains(node.resolveAdvertisedAddress())) {
            StateFiles.writeText(
                    resolveDataDirectory(directory, node.name()).resolve(SecretOrigin.NEW_CLUSTER_FILE_NAME), "");
        }
    }

    Map<String, String> computeSettings() {
        Map<String, String> settings = new TreeMap<>();
        settings.put("cluster.expected_node_count", Integer.toString(layout.initialNodeCount()));
        // A given document URL is also the default for queries: both must come from one model.
        addFakeEmbedder("embedder.", settings);
        for (String key : layout.settings().keySet()) {
            String prefix = key.substring(0, key.lastIndexOf('.') + 1);
            if (prefix.startsWith("embedders.") && addFakeEmbedder(prefix, settings)) {
                settings.put(prefix + "send_dimensions", "true");
            }
        }
        settings.putAll(layout.settings());
        settings.put(SECRET_FILE_KEY, resolveSecretFile(directory, layout).toString());
        return settings;
    }

    /** Returns false, and adds nothing, if the embedder whose keys start with {@code prefix} has a URL of its own. */
    private boolean addFakeEmbedder(String prefix, Map<String, String> settings) {
        if (layout.settings().containsKey(prefix + "document_url")) {
            return false;
        }
        settings.put(prefix + "document_url", layout.formatEmbedderUrl() + "/documents/v1/embeddings");
        settings.put(prefix + "query_url", layout.formatEmbedderUrl() + "/queries/v1/embeddings");
        return true;
    }

    private static String formatSettings(Map<String, String> values) {
        Properties settings = new Properties();
        settings.putAll(values);
        StringWriter text = new StringWriter();
        try {
            settings.store(
                    text, "Rewritten at each start. To change a setting, use: worthwise cluster start --set KEY=VALUE");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // A node refuses a value that starts with an unescaped quote.
        return text.toString().replaceAll("[\"'“‘]", "\\\\$0");
    }
}
