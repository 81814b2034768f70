package com.worthwise.launcher;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One process for each node, and the fake embedder, on loopback. The processes use this JVM's class path, which must
 * include the cli module. Thread-safe. Wherever a process is named, {@link #EMBEDDER_NAME} is accepted too.
 *
 * @see TemporaryCluster
 */
public final class LocalCluster {
    public static final String EMBEDDER_NAME = "embedder";
    public static final int DEFAULT_BASE_PORT = 7400;

    private static final String API_KEY_FILE_NAME = "api-key";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration FULL_HEALTH_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(825);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private final Path directory;
    private final ProcessTable processes;

    LocalCluster(Path directory, boolean detached) {
        try {
            this.directory = directory.toRealPath();
        } catch (IOException e) {
            throw new LaunchException("cannot open " + directory, e);
        }
        processes = new ProcessTable(this.directory, detached);
    }

    public static boolean containsCluster(Path directory) {
        return Files.exists(directory.resolve(ClusterLayout.FILE_NAME));
    }

    /** Writes the files of a new cluster, whose processes will outlive this JVM. It starts none of them. */
    public static LocalCluster createCluster(Path directory, int basePort, ClusterSpec spec) {
        return createCluster(directory, basePort, spec, true);
    }

    static LocalCluster createCluster(Path directory, int basePort, ClusterSpec spec, boolean detached) {
        ClusterLayout layout = ClusterLayout.createLayout(spec, basePort);
        // Checked before anything is saved, so that the user can try another base port on the same directory.
        layout.listProcessNames().forEach(name -> requireFreePort(layout, name, Duration.ZERO));
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new LaunchException("cannot create the directory " + directory, e);
        }
        LocalCluster cluster = new LocalCluster(directory, detached);
        StateFiles.callLocked(directory, () -> {
            if (containsCluster(directory)) {
                throw new LaunchException(directory + " already holds a cluster");
            }
            cluster.writeApiKey(layout);
            return cluster.saveLayout(layout);
        });
        return cluster;
    }

    /** Opens an existing cluster, running or not. */
    public static LocalCluster openCluster(Path directory) {
        StateFiles.readJson(directory, ClusterLayout.FILE_NAME, ClusterLayout.class);
        return new LocalCluster(directory, true);
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the current content of {@code cluster.json}: URLs, PIDs and data directories. */
    public ClusterFile readClusterFile() {
        return ClusterFile.readFrom(directory);
    }

    /** Returns a client with the administrator key, for the gateways that exist now. The caller closes it. */
    public WorthwiseClient createClient() {
        return readClusterFile().createClientBuilder().build();
    }

    public int getBasePort() {
        return readLayout().basePort();
    }

    public Map<String, String> getSettings() {
        return readLayout().settings();
    }

    /** Returns the saved settings together with those that the launcher supplies. */
    public Map<String, String> computeNodeSettings() {
        return new ProcessCommands(directory, readLayout()).computeSettings();
    }

    public Path getDataDirectory(String name) {
        return ProcessCommands.resolveDataDirectory(directory, name);
    }

    public Path getLogFile(String name) {
        return processes.resolveLogFile(name);
    }

    public String getListenAddress(String name) {
        return readLayout().findNode(name).formatListenAddress();
    }

    /** Makes other nodes reach the node at {@code address}, such as a proxy's. Call it before the node's first start. */
    public void setAdvertisedAddress(String name, String address) {
        updateLayout(layout -> layout.updateNode(name, node -> node.withAdvertisedAddress(address)));
    }

    /** Saves {@code overrides}, which a node reads at its next start. */
    public void updateSettings(Map<String, String> overrides) {
        ClusterLayout updated = updateLayout(layout -> layout.withSettings(overrides));
        if (overrides.containsKey(RuntimeSettings.ADMINISTRATOR_KEY_VERSION.key())) {
            writeApiKey(updated);
        }
    }

    /** Creates or renews a certificate in the directory {@code tls}, which a node uses from its next start. */
    public void enableTls() {
        try {
            updateSettings(CertificateAuthority.loadOrCreate(directory.resolve("tls"))
                    .issueCertificate(List.of(PortRange.HOST), CERTIFICATE_VALIDITY));
        } catch (IOException e) {
            throw new LaunchException("cannot create the certificates in " + directory, e);
        }
    }

    /** Starts every process that is down, restarts the gateways that have a former administrator key, and returns when the cluster serves. */
    public void startCluster() {
        ClusterLayout layout = readLayout();
        for (String name : layout.listProcessNames()) {
            if (isMoved(name)) {
                throw new LaunchException(name
                        + " still runs with the former path of this directory; first run: worthwise cluster stop --data-dir "
                        + directory);
            }
        }
        new ProcessCommands(directory, layout).declareEmptyClusterNew();
        Set<String> startedNames = new HashSet<>();
        List<String> unreadyNames = layout.listProcessNames();
        Duration timeout = START_TIMEOUT.plusSeconds(2L * unreadyNames.size());
        try (HealthProbe probe = new HealthProbe(layout)) {
            boolean ready = Polling.waitUntil(timeout, () -> {
                // Repeated, because a process that was just killed can still appear to be running.
                for (String name : listStoppedProcesses()) {
                    if (!startedNames.add(name)) {
                        throw createExitException(name);
                    }
                    spawnIfStopped(name);
                }
                while (!unreadyNames.isEmpty() && probe.checkEndpoint(unreadyNames.getFirst(), "/readyz")) {
                    unreadyNames.removeFirst();
                }
                return unreadyNames.isEmpty();
            });
            if (!ready) {
                String name = unreadyNames.getFirst();
                throw new LaunchException(
                        name + " was not ready after " + timeout.toSeconds() + " s; " + processes.formatLogTail(name));
            }
        }
        restartOutdatedGateways(layout);
        // A replica that is being rebuilt can take hours, and the cluster serves without it.
        if (!waitUntilHealthy(FULL_HEALTH_TIMEOUT) && !waitForStatus(START_TIMEOUT, LocalCluster::isEveryShardServed)) {
            throw new LaunchException("the nodes are ready, but not every shard has a serving replica; the logs are in "
                    + directory.resolve("logs"));
        }
    }

    /** Starts the process unless it is running, and returns when it listens. It may still be catching up. */
    public void startNode(String name) {
        // A process that was just killed can still appear to be running, in which case the second pass starts it.
        for (boolean started = false; !started; ) {
            started = spawnIfStopped(name);
            if (waitForEndpoint(name, "/healthz", START_TIMEOUT)) {
                return;
            }
            if (isRunning(name)) {
                throw new LaunchException(name + " does not answer; " + processes.formatLogTail(name));
            }
        }
        throw createExitException(name);
    }

    /** Returns whether the node reports within {@code timeout} that its replicas serve. Throws if it is not running. */
    public boolean waitUntilReady(String name, Duration timeout) {
        boolean ready = waitForEndpoint(name, "/readyz/replicas", timeout);
        if (!ready && !isRunning(name)) {
            throw createExitException(name);
        }
        return ready;
    }

    /** Returns whether, within {@code timeout}, the controller reports every node up and every replica serving. */
    public boolean waitUntilHealthy(Duration timeout) {
        int nodeCount = readLayout().listActiveNodes().size();
        return waitForStatus(
                timeout,
                status -> status.isEveryReplicaServing() && status.nodes().size() >= nodeCount);
    }

    /** Adds and starts a node, and returns its name. */
    public String addNode(List<String> roles) {
        String name = defineNode(roles);
        startNode(name);
        return name;
    }

    /** Adds a node without starting it, and returns its name. */
    public String defineNode(List<String> roles) {
        List<String> validRoles = ClusterSpec.parseRoles(String.join(",", roles));
        return updateLayout(layout -> layout.addNode(validRoles))
                .nodes()
                .getLast()
                .name();
    }

    /** Stops a node for good, normally after a drain. Its data directory stays. */
    public void removeNode(String name) {
        stopNode(name);
        updateLayout(layout -> layout.updateNode(name, ClusterLayout.Node::markRemoved));
    }

    public boolean isRunning(String name) {
        return findProcess(name).isPresent();
    }

    public Optional<ProcessHandle> findProcess(String name) {
        return processes.findProcess(name, readLayout().findPid(name));
    }

    /** Sends SIGTERM, then SIGKILL after 25 s, and returns when the process has exited. */
    public void stopNode(String name) {
        stopProcesses(List.of(name));
    }

    /** Stops every process as {@link #stopNode} does. */
    public void stopCluster() {
        stopProcesses(readLayout().listProcessNames());
    }

    /** Sends SIGKILL and returns when the process has exited. */
    public void killNode(String name) {
        killProcesses(List.of(name));
    }

    /** Sends SIGKILL to every process at once and returns when they have exited. */
    public void killCluster() {
        killProcesses(readLayout().listProcessNames());
    }

    /** Sends SIGSTOP. */
    public void pauseNode(String name) {
        signalProcess(name, "STOP");
    }

    /** Sends SIGCONT. */
    public void resumeNode(String name) {
        signalProcess(name, "CONT");
    }

    /** Deletes the data directory of a node that is not running, which simulates the loss of its disk. */
    public void deleteNodeData(String name) {
        if (isRunning(name)) {
            throw new LaunchException("cannot delete the data of " + name + ": it is running");
        }
        StateFiles.deleteRecursively(ProcessCommands.resolveDataDirectory(directory, name));
    }

    /** The file {@code api-key} has one key, which every gateway must accept. */
    private void restartOutdatedGateways(ClusterLayout layout) {
        ProcessCommands commands = new ProcessCommands(directory, layout);
        int keyVersion = new Settings(layout.settings()).get(RuntimeSettings.ADMINISTRATOR_KEY_VERSION);
        for (ClusterLayout.Node node : layout.listActiveNodes()) {
            if (node.roles().contains("gateway")
                    && commands.readStartSettings(node.name()).get(RuntimeSettings.ADMINISTRATOR_KEY_VERSION)
                            != keyVersion) {
                stopNode(node.name());
                startNode(node.name());
                waitUntilReady(node.name(), START_TIMEOUT);
            }
        }
    }

    private void writeApiKey(ClusterLayout layout) {
        ClusterSecret secret = ClusterSecret.loadOrCreate(ProcessCommands.resolveSecretFile(directory, layout));
        StateFiles.writeText(
                directory.resolve(API_KEY_FILE_NAME),
                secret.deriveAdministratorKey(new Settings(layout.settings())) + "\n");
    }

    private void signalProcess(String name, String signal) {
        if (!findProcess(name)
                .map(process -> ProcessTable.sendSignal(process, signal))
                .orElse(false)) {
            throw createExitException(name);
        }
    }

    private boolean isMoved(String name) {
        return findProcess(name)
                .filter(process -> processes.isMoved(name, process))
                .isPresent();
    }

    private void stopProcesses(List<String> names) {
        // A graceful stop would flush to the former path.
        killProcesses(names.stream().filter(this::isMoved).toList());
        List<ProcessHandle> running = findProcesses(names);
        running.forEach(ProcessHandle::destroy);
        // A paused process handles SIGTERM only after it resumes.
        running.forEach(process -> ProcessTable.sendSignal(process, "CONT"));
        Polling.waitUntil(STOP_TIMEOUT, () -> findProcesses(names).isEmpty());
        killProcesses(names);
    }

    private void killProcesses(List<String> names) {
        findProcesses(names).forEach(ProcessHandle::destroyForcibly);
        if (!Polling.waitUntil(START_TIMEOUT, () -> findProcesses(names).isEmpty())) {
            throw new LaunchException("processes " + findProcesses(names) + " did not exit after SIGKILL");
        }
    }

    private List<ProcessHandle> findProcesses(List<String> names) {
        ClusterLayout layout = readLayout();
        return names.stream()
                .flatMap(name -> processes.findProcess(name, layout.findPid(name)).stream())
                .toList();
    }

    private List<String> listStoppedProcesses() {
        ClusterLayout layout = readLayout();
        return layout.listProcessNames().stream()
                .filter(name ->
                        processes.findProcess(name, layout.findPid(name)).isEmpty())
                .toList();
    }

    /** Returns whether this call started the process. */
    private boolean spawnIfStopped(String name) {
        return StateFiles.callLocked(directory, () -> {
            ClusterLayout layout = readLayout();
            if (processes.findProcess(name, layout.findPid(name)).isPresent()) {
                return false;
            }
            // A killed process releases its port some time after its command line disappears.
            requireFreePort(layout, name, PORT_RELEASE_TIMEOUT);
            long pid = processes.startProcess(name, new ProcessCommands(directory, layout).prepareCommand(name));
            saveLayout(
                    name.equals(EMBEDDER_NAME)
                            ? layout.withEmbedderPid(pid)
                            : layout.updateNode(name, node -> node.withPid(pid)));
            return true;
        });
    }

    /** Returns false after {@code timeout}, or as soon as the process is not running. */
    private boolean waitForEndpoint(String name, String path, Duration timeout) {
        try (HealthProbe probe = new HealthProbe(readLayout())) {
            return Polling.waitUntil(timeout, () -> !isRunning(name) || probe.checkEndpoint(name, path))
                    && isRunning(name);
        }
    }

    private boolean waitForStatus(Duration timeout, Predicate<ClusterStatus> condition) {
        try (WorthwiseClient client = readClusterFile()
                .createClientBuilder()
                .setRetryTimeout(Duration.ZERO)
                .build()) {
            return Polling.waitUntil(timeout, () -> {
                try {
                    return condition.test(client.getAdmin().getClusterStatus(null));
                } catch (WorthwiseException e) {
                    if (e.getStatus() < 429) {
                        throw e;
                    }
                    return false;
                }
            });
        }
    }

    private static boolean isEveryShardServed(ClusterStatus status) {
        return !status.shards().isEmpty()
                && status.shards().stream()
                        .allMatch(shard -> shard.replicas().stream().anyMatch(ClusterStatus.Replica::isServing));
    }

    private static void requireFreePort(ClusterLayout layout, String name, Duration timeout) {
        int port = layout.findPort(name);
        if (!Polling.waitUntil(timeout, () -> PortRange.isPortFree(port))) {
            throw new LaunchException("port " + port + " for " + name
                    + " is in use; stop the program that listens on it, or create a cluster with another --base-port");
        }
    }

    private LaunchException createExitException(String name) {
        return new LaunchException(name + " exited; " + processes.formatLogTail(name));
    }

    private ClusterLayout readLayout() {
        return StateFiles.readJson(directory, ClusterLayout.FILE_NAME, ClusterLayout.class);
    }

    private ClusterLayout updateLayout(UnaryOperator<ClusterLayout> update) {
        return StateFiles.callLocked(directory, () -> saveLayout(update.apply(readLayout())));
    }

    private ClusterLayout saveLayout(ClusterLayout layout) {
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (ClusterLayout.Node node : layout.listActiveNodes()) {
            String dataDirectory =
                    ProcessCommands.resolveDataDirectory(directory, node.name()).toString();
            nodes.add(new ClusterFile.Node(
                    node.name(),
                    node.roles(),
                    node.pid(),
                    dataDirectory,
                    layout.formatNodeUrl(node),
                    layout.getFailureDomain(node)));
        }
        List<String> gateways = nodes.stream()
                .filter(node -> node.roles().contains("gateway"))
                .map(ClusterFile.Node::url)
                .toList();
        String apiKeyFile = directory.resolve(API_KEY_FILE_NAME).toString();
        StateFiles.writeJson(directory.resolve(ClusterLayout.FILE_NAME), layout);
        StateFiles.writeJson(
                directory.resolve(ClusterFile.FILE_NAME),
                new ClusterFile(
                        gateways,
                        layout.formatEmbedderUrl(),
                        layout.embedderPid(),
                        apiKeyFile,
                        layout.findCaFile(),
                        nodes));
        return layout;
    }
}
