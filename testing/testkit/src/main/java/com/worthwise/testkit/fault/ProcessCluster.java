package com.worthwise.testkit.fault;

import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.PortRange;
import com.worthwise.launcher.StateFiles;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.SystemClock;
import com.worthwise.runtime.ThreadEventLoop;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.NettyHttpClient;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.history.ApiConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes. One that it starts has every fault; a running local cluster lacks network faults and clock
 * jumps; a remote one has only the faults that need no access to its machines.
 */
public final class ProcessCluster implements TestCluster, AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 8192;
    private static final int LOG_TAIL_LINE_COUNT = 25;

    private final Clock clock = new SystemClock();
    private final NetworkThreads threads =
            new NetworkThreads(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6));
    private final ConcurrentLinkedDeque<Runnable> cleanups = new ConcurrentLinkedDeque<>();
    private final Set<String> stoppedNodes = ConcurrentHashMap.newKeySet();
    private final Violations violations;
    private final int dimensions;
    private ClusterAccess access = new ClusterAccess(List.of(), "", null, List.of(), Map.of());
    private @Nullable LocalCluster localCluster;
    private @Nullable FaultProxy proxy;
    private @Nullable Path scratchDirectory;

    /** {@code violations} receives unexpected exits of nodes and exceptions on client loops. */
    public ProcessCluster(Violations violations, int dimensions) {
        this.violations = violations;
        this.dimensions = dimensions;
    }

    /** Starts a temporary cluster, with a proxy between its nodes if {@code networkFaults} is set. */
    public void startCluster(ClusterSpec spec, boolean networkFaults) {
        startCluster(spec, networkFaults, _ -> {});
    }

    /** The same, but passes the cluster to {@code configure} before its first start. */
    public void startCluster(ClusterSpec spec, boolean networkFaults, Consumer<LocalCluster> configure) {
        List<String> javaOptions = new ArrayList<>(spec.javaOptions());
        if (networkFaults) {
            javaOptions.add(ClockJumpAgent.createJavaOption(getScratchDirectory()));
        }
        TemporaryCluster temporary = TemporaryCluster.createCluster(
                Path.of(System.getProperty("java.io.tmpdir")), spec.withJavaOptions(javaOptions));
        cleanups.push(temporary::close);
        LocalCluster cluster = temporary.getCluster();
        if (networkFaults) {
            PortRange ports = PortRange.reserveFreeRange();
            cleanups.push(ports::close);
            proxy = new FaultProxy(threads);
            int port = ports.getBasePort();
            for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
                String address = "127.0.0.1:" + port++;
                proxy.addNode(node.name(), address, cluster.getListenAddress(node.name()));
                cluster.setAdvertisedAddress(node.name(), address);
            }
        }
        configure.accept(cluster);
        cluster.startCluster();
        attachCluster(ClusterAccess.fromClusterFile(cluster.readClusterFile()), cluster);
    }

    /** Uses a running cluster. {@code cluster} is null if its nodes are on other machines. */
    public void attachCluster(ClusterAccess clusterAccess, @Nullable LocalCluster cluster) {
        access = clusterAccess;
        localCluster = cluster;
    }

    public boolean supportsFault(FaultKind kind) {
        return switch (kind) {
            case KILL, KILL_ALL, PAUSE, EMPTY_DISK, OLD_DISK -> localCluster != null;
            case PARTITION, ONE_WAY_PARTITION, MESSAGE_FAULTS, CLOCK_JUMP -> proxy != null;
            case EMBEDDER_FAULTS, EMBEDDER_STALL -> !access.embedderUrls().isEmpty();
            case SPLIT, COMPACTION -> true;
        };
    }

    public LocalCluster getLocalCluster() {
        if (localCluster == null) {
            throw new IllegalArgumentException("this scenario controls processes, so it cannot use --url");
        }
        return localCluster;
    }

    public FeedReplay startRecordingFeed(String name) {
        return getProxy().startRecordingFeed(name);
    }

    /** Returns a connection to the node that advertises {@code address}. */
    public ApiConnection connectToNode(String name, String address) {
        String scheme = URI.create(access.gatewayUrls().getFirst()).getScheme();
        return connectTo(
                List.of(scheme + "://" + (localCluster == null ? address : localCluster.getListenAddress(name))));
    }

    /** Records a violation for each node that has exited although no fault ended it. */
    public void checkProcesses() {
        if (localCluster != null) {
            localCluster.readClusterFile().nodes().forEach(node -> checkProcess(node.name()));
        }
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public int getDimensions() {
        return dimensions;
    }

    @Override
    public ApiConnection createConnection() {
        return connectTo(access.gatewayUrls());
    }

    @Override
    public List<ApiConnection> createEmbedderConnections() {
        return access.embedderUrls().stream()
                .map(url -> connectTo(List.of(url)))
                .toList();
    }

    @Override
    public <T> T runOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(action, loop)
                .thenCompose(result -> result)
                .join();
    }

    @Override
    public void waitFor(Duration duration) {
        long endNanos = clock.getMonotonicNanos() + duration.toNanos();
        while (clock.getMonotonicNanos() < endNanos) {
            LockSupport.parkNanos(endNanos - clock.getMonotonicNanos());
        }
    }

    @Override
    public List<String> listNodes(String role) {
        return localCluster == null
                ? List.of()
                : localCluster.readClusterFile().nodes().stream()
                        .filter(node -> node.roles().contains(role))
                        .map(ClusterFile.Node::name)
                        .toList();
    }

    @Override
    public void startNode(String name) {
        stoppedNodes.remove(name);
        getLocalCluster().startNode(name);
    }

    @Override
    public void killNode(String name) {
        checkProcess(name);
        stoppedNodes.add(name);
        getLocalCluster().killNode(name);
    }

    @Override
    public void pauseNode(String name) {
        getLocalCluster().pauseNode(name);
    }

    @Override
    public void resumeNode(String name) {
        getLocalCluster().resumeNode(name);
    }

    @Override
    public void emptyDisk(String name) {
        getLocalCluster().deleteNodeData(name);
    }

    @Override
    public void saveDisk(String name) {
        copyTree(getDataDirectory(name), getScratchDirectory().resolve(name + ".disk"));
    }

    @Override
    public void restoreDisk(String name) {
        emptyDisk(name);
        copyTree(getScratchDirectory().resolve(name + ".disk"), getDataDirectory(name));
    }

    @Override
    public void jumpClock(String name, Duration offset) {
        ClockJumpAgent.shiftClock(getScratchDirectory(), name, offset);
    }

    @Override
    public void blockLink(String senderName, String receiverName) {
        getProxy().blockLink(senderName, receiverName);
    }

    @Override
    public void healPartitions() {
        getProxy().healPartitions();
    }

    @Override
    public void setMessageFaults(boolean enabled) {
        getProxy().setMessageFaults(enabled);
    }

    /** Copies the log files of the nodes into {@code directory}. */
    public void saveLogs(Path directory) {
        if (localCluster != null) {
            copyTree(
                    localCluster.getLogFile(LocalCluster.EMBEDDER_NAME).resolveSibling("."), directory.resolve("logs"));
        }
    }

    @Override
    public void close() {
        cleanups.forEach(Runnable::run);
        threads.close();
    }

    private void checkProcess(String name) {
        if (!stoppedNodes.contains(name) && !getLocalCluster().isRunning(name)) {
            try {
                List<String> lines = Files.readAllLines(getLocalCluster().getLogFile(name));
                String tail =
                        String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
                violations.addViolation(Promise.SCENARIO_REQUIREMENT, name + " exited by itself:\n" + tail);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the log of " + name, e);
            }
        }
    }

    private ApiConnection connectTo(List<String> urls) {
        List<HttpClient> clients = urls.stream()
                .<HttpClient>map(
                        url -> new NettyHttpClient(URI.create(url), threads, MAX_CONNECTION_COUNT, access.caFile()))
                .toList();
        EventLoop loop = new ThreadEventLoop(
                "client",
                failure -> violations.addViolation(
                        Promise.SCENARIO_REQUIREMENT, "a client failed: " + Futures.unwrapFailure(failure)));
        cleanups.push(loop::close);
        return new ApiConnection(loop, clients, access.apiKey());
    }

    private FaultProxy getProxy() {
        if (proxy == null) {
            throw new IllegalArgumentException("network faults need a cluster that the scenario starts");
        }
        return proxy;
    }

    private Path getDataDirectory(String name) {
        return getLocalCluster().readClusterFile().nodes().stream()
                .filter(node -> node.name().equals(name))
                .map(node -> Path.of(node.dataDir()))
                .findFirst()
                .orElseThrow();
    }

    private Path getScratchDirectory() {
        if (scratchDirectory == null) {
            try {
                Path directory = Files.createTempDirectory("worthwise-faults-");
                cleanups.push(() -> StateFiles.deleteRecursively(directory));
                scratchDirectory = directory;
            } catch (IOException e) {
                throw new UncheckedIOException("cannot create a temporary directory", e);
            }
        }
        return scratchDirectory;
    }

    private static void copyTree(Path source, Path target) {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + source + " to " + target, e);
        }
    }
}
