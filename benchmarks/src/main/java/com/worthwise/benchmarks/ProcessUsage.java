package com.worthwise.benchmarks;

import com.worthwise.benchmarks.PeerHost.Server;
import com.worthwise.testkit.bench.ResourceUsage;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Reads the resource usage of a peer's servers and their child processes from Linux's {@code /proc}. */
final class ProcessUsage {
    private static final double TICKS_PER_SECOND = 100;

    private ProcessUsage() {}

    /** {@code exitedChildTicks} covers the children that were waited for, such as finished autovacuum workers. */
    record CpuTimes(long ownTicks, long exitedChildTicks) {
        /** Parses {@code /proc/PID/stat}, in which the command name may contain spaces and parentheses. */
        static CpuTimes parseStat(String stat) {
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return new CpuTimes(
                    Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
                    Long.parseLong(fields[13]) + Long.parseLong(fields[14]));
        }
    }

    /** Skips directories named {@code logDirectoryName}. Resident memory is not measured, and is 0. */
    static ResourceUsage readUsage(List<Server> servers, String logDirectoryName, long embeddedChunkCount)
            throws IOException {
        PeerHost.requireRunning(servers);
        Map<String, Double> cpuSeconds = new TreeMap<>();
        for (Server server : servers) {
            cpuSeconds.merge(server.role(), readTreeTicks(server.process().toHandle()) / TICKS_PER_SECOND, Double::sum);
        }
        long diskBytes = 0;
        for (Server server : servers) {
            diskBytes += sumFileSizes(server.dataDirectory(), logDirectoryName);
        }
        return new ResourceUsage(cpuSeconds, null, embeddedChunkCount, 0, diskBytes, 0, Map.of());
    }

    /** Reads again if a child exited meanwhile, because its time would count twice or not at all. */
    private static long readTreeTicks(ProcessHandle parent) throws IOException {
        while (true) {
            long exitedTicks = readCpuTimes(parent).exitedChildTicks;
            long childTicks = 0;
            for (ProcessHandle child : parent.children().toList()) {
                childTicks += readCpuTimes(child).ownTicks;
            }
            CpuTimes times = readCpuTimes(parent);
            if (times.exitedChildTicks == exitedTicks) {
                return times.ownTicks + exitedTicks + childTicks;
            }
        }
    }

    private static CpuTimes readCpuTimes(ProcessHandle process) throws IOException {
        try {
            return CpuTimes.parseStat(Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat")));
        } catch (IOException e) {
            if (process.isAlive()) {
                throw e;
            }
            return new CpuTimes(0, 0);
        }
    }

    private static long sumFileSizes(Path root, String skippedName) throws IOException {
        LongAdder sizeBytes = new LongAdder();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return directory.endsWith(skippedName) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                sizeBytes.add(attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return failure instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, failure);
            }
        });
        return sizeBytes.sum();
    }
}
