package com.worthwise.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A local cluster on free ports, whose processes and files are removed on {@link #close} or when this JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
    private final PortRange ports;
    private final LocalCluster cluster;
    private boolean closed;

    private TemporaryCluster(PortRange ports, LocalCluster cluster) {
        this.ports = ports;
        this.cluster = cluster;
    }

    /** Starts a cluster under {@code java.io.tmpdir}, and returns when it serves. */
    public static TemporaryCluster startCluster(ClusterSpec spec) {
        TemporaryCluster temporary = createCluster(Path.of(System.getProperty("java.io.tmpdir")), spec);
        try {
            temporary.cluster.startCluster();
            return temporary;
        } catch (RuntimeException e) {
            temporary.close();
            throw e;
        }
    }

    /** Creates a cluster in a new directory under {@code parentDirectory}, without starting it. */
    public static TemporaryCluster createCluster(Path parentDirectory, ClusterSpec spec) {
        PortRange ports = PortRange.reserveFreeRange();
        try {
            Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "worthwise-");
            TemporaryCluster temporary = new TemporaryCluster(
                    ports, LocalCluster.createCluster(directory, ports.getBasePort(), spec, false));
            Runtime.getRuntime().addShutdownHook(new Thread(temporary::close, "temporary-cluster-cleanup"));
            return temporary;
        } catch (IOException | RuntimeException e) {
            ports.close();
            throw new LaunchException("cannot create a cluster in " + parentDirectory, e);
        }
    }

    /** Takes ownership of the stopped cluster in {@code directory}, as soon as no other temporary cluster has its ports. */
    public static TemporaryCluster openCluster(Path directory, Duration portTimeout) {
        LocalCluster cluster = new LocalCluster(directory, false);
        List<PortRange> reserved = new ArrayList<>();
        if (!Polling.waitUntil(
                portTimeout,
                () -> PortRange.tryReserveRange(cluster.getBasePort())
                        .map(reserved::add)
                        .isPresent())) {
            throw new LaunchException("the ports from " + cluster.getBasePort() + " are in use");
        }
        return new TemporaryCluster(reserved.getFirst(), cluster);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try (ports) {
            cluster.killCluster();
            StateFiles.deleteRecursively(cluster.getDirectory());
        }
    }
}
