package com.worthwise.node;

import com.worthwise.backup.job.BackupSettings;
import com.worthwise.backup.objects.ObjectStores;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessHalt;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.SystemCalls;
import com.worthwise.runtime.TimeSlices;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.memory.NativeHeapTrimmer;
import com.worthwise.runtime.memory.OffHeapBudget;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.server.NodeServer;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.storage.engine.LocalDisk;
import com.worthwise.vector.VectorStoreFactory;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as this process. */
public final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration KERNEL_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
    private static final long STOP_TIMEOUT_SECONDS = 20;

    private NodeProcess() {}

    /**
     * Starts the node and never returns. SIGTERM or SIGINT stops the node gracefully and ends the process. SIGHUP
     * reloads the settings from {@code settingsSource}.
     *
     * @throws IllegalArgumentException if an option, a setting or the data directory is unusable
     */
    public static void runNode(NodeOptions options, ReloadSignal reloadSignal, Callable<Settings> settingsSource) {
        SettingsReloader reloader = new SettingsReloader(options.settings(), reloadSignal, settingsSource);
        SystemCalls.checkRequiredCalls();
        checkTemporaryDirectory();
        // Loading these subclasses under load would invalidate all compiled code that uses a buffer.
        List.of(ByteBuffer.allocate(0), ByteBuffer.allocateDirect(0)).forEach(ByteBuffer::asReadOnlyBuffer);
        Settings settings = options.settings();
        checkCertificate(options);
        ClusterSecret secret = loadSecret(settings);
        ClusterSecret nodeSecret = secret.deriveNodeSecret(settings.get(RuntimeSettings.CLUSTER_NAME));
        FileLock directoryLock = DataDirectory.lockDirectory(options.dataDirectory());
        MemoryPlan memoryPlan = planMemory(options);
        NativeHeapTrimmer.startTrimming(memoryPlan);
        LocalDisk disk = new LocalDisk(
                options.dataDirectory(),
                memoryPlan.getBytes(OffHeapBudget.STORAGE_ENGINE),
                memoryPlan.computeLendableBytes(memoryPlan.getBytes(OffHeapBudget.VECTOR_CODES)),
                memoryPlan.settings().get(RuntimeSettings.COMPRESS_ALL_ROWS));
        ProcessEnvironment environment =
                new ProcessEnvironment(options.advertiseAddress(), memoryPlan, disk, nodeSecret);
        environment.getMemoryGovernor().setBorrower(disk.getMemoryBorrower());
        environment.getMemoryGovernor().start();
        NodeDescriptor descriptor = NodeDescriptor.newBuilder()
                .setName(options.name())
                .addAllRoles(options.roles())
                .setFailureDomain(options.failureDomain())
                .setCoreCount(Runtime.getRuntime().availableProcessors())
                .build();
        ReserveFile.releaseIfNeeded(disk);
        DataDirectory.claimDirectory(
                disk, options.dataDirectory(), nodeSecret.deriveClusterId(), options.advertiseAddress());
        if (options.roles().contains(Role.VECTOR)) {
            Thread.ofPlatform()
                    .name("kernel-selection")
                    .daemon()
                    .start(() -> VectorStoreFactory.selectKernels(
                            environment, () -> LockSupport.parkNanos(KERNEL_POLL_INTERVAL.toNanos())));
        }
        SeedHistory seedHistory = options.roles().contains(Role.LOG)
                ? new SeedHistoryFiles(
                        resolveSecretFile(settings),
                        Objects.requireNonNullElse(
                                options.historyDirectory(),
                                resolveSecretFile(settings).toAbsolutePath().resolveSibling("")),
                        options.dataDirectory(),
                        nodeSecret.deriveClusterId(),
                        options.advertiseAddress())
                : SeedHistory.NONE;
        Node node = new Node(
                environment,
                descriptor,
                options.seedAddresses(),
                seedHistory,
                secret.deriveAdministratorKey(settings),
                url -> ObjectStores.openStore(url, BackupSettings.readSettings(settings)));
        ProcessMetrics.registerMeters(environment, disk, node);
        node.addHeartbeatParticipant(new TrafficReporter(
                environment.getMeterRegistry(), environment.getClock(), MemoryPlan.resolveTotalBytes(settings)));
        disk.registerMeters(environment.getMeterRegistry());
        DiskIoMetrics.registerMeters(environment.getMeterRegistry(), options.dataDirectory());
        StartSaturation saturation =
                new StartSaturation(environment.getTimer(), ProcessResources::getCpuTime, descriptor.getCoreCount());
        NodeServer server = environment.startServer(
                Addresses.resolveAddress(options.listenAddress()), new NodeEndpoints(environment, node, saturation));
        node.prepareStart().join();
        node.start();
        ReserveFile.scheduleFill(environment);
        saturation.start();
        TimeSlices.startAdjusting();
        LOGGER.info(
                "node started: name={} roles={} address={}",
                options.name(),
                options.roles(),
                options.advertiseAddress());

        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, server), "shutdown"));
        try {
            reloader.serveReloads(environment);
        } finally {
            Reference.reachabilityFence(directoryLock);
        }
    }

    /** Peers would only report that they cannot connect. An only seed may have no peer, and clients that use another name. */
    private static void checkCertificate(NodeOptions options) {
        if (!TlsContexts.isTlsEnabled(options.settings())) {
            return;
        }
        try {
            TlsContexts.checkHandshake(
                    options.settings(),
                    Addresses.parseAddress(options.advertiseAddress()).getHostString());
        } catch (IllegalArgumentException e) {
            if (!options.seedAddresses().equals(List.of(options.advertiseAddress()))) {
                throw e;
            }
            LOGGER.warn("no other node can join: {}", e.getMessage());
        }
    }

    /** The native libraries are extracted there, each at its first use. */
    private static void checkTemporaryDirectory() {
        String problem;
        try {
            Path probe = Files.createTempFile(
                    "worthwise-",
                    "",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean executable = Files.isExecutable(probe);
            Files.delete(probe);
            if (executable) {
                return;
            }
            problem = "is mounted noexec";
        } catch (IOException e) {
            problem = "is not writable (" + e + ")";
        }
        throw new IllegalArgumentException("cannot load native libraries, because java.io.tmpdir="
                + System.getProperty("java.io.tmpdir") + " " + problem
                + ": name another directory with WORTHWISE_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY");
    }

    /** Returns the secret that {@code settings} name, and creates it if it is missing. */
    public static ClusterSecret loadSecret(Settings settings) {
        return ClusterSecret.loadOrCreate(resolveSecretFile(settings));
    }

    public static Path resolveSecretFile(Settings settings) {
        String file = settings.get(RuntimeSettings.SECRET_FILE);
        return file.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".worthwise", "cluster-secret")
                : Path.of(file);
    }

    private static MemoryPlan planMemory(NodeOptions options) {
        Set<OffHeapBudget> budgets = EnumSet.of(OffHeapBudget.STORAGE_ENGINE);
        if (options.roles().contains(Role.LOG)) {
            budgets.add(OffHeapBudget.VERSION_MAP);
        }
        if (options.roles().contains(Role.VECTOR) || options.roles().contains(Role.TEXT)) {
            budgets.add(OffHeapBudget.VECTOR_CODES);
        }
        MemoryPlan plan = MemoryPlan.forProcess(
                options.settings(), budgets, options.roles().stream().allMatch(Role.VECTOR::equals));
        LOGGER.info("memory plan in MiB: {}", plan.formatSizes());
        return plan;
    }

    private static void stopNode(Node node, NodeServer server) {
        LOGGER.info("stopping");
        if (node.getGateway() != null) {
            server.drainConnections(DRAIN_TIMEOUT);
        }
        try {
            node.stopGracefully()
                    .orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            LOGGER.info("stopped");
        } catch (CompletionException e) {
            LOGGER.warn("exiting before the graceful stop finished: {}", String.valueOf(e.getCause()));
        }
        server.closeConnections(DRAIN_TIMEOUT);
        ProcessHalt.exitProcess(0);
    }
}
