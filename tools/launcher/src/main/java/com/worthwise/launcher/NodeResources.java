package com.worthwise.launcher;

import com.sun.management.OperatingSystemMXBean;
import com.worthwise.runtime.ProcessEnvironment;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One node's share of a machine that runs {@code nodeCount} nodes. The remaining memory is for the page cache. */
public record NodeResources(long machineMemoryBytes, int coreCount, int nodeCount, int vectorNodeCount) {
    private static final String HEAP_OPTION = "-XX:MaxRAMPercentage=";
    private static final long MIN_HEAP_MIB = 160;

    /** The other roles keep their data outside the heap, so the vector nodes get the rest of their share. */
    private static final long MAX_HEAP_MIB_WITHOUT_VECTORS = 2048;

    private static final long MIN_STORAGE_MIB = 32;
    private static final int STORAGE_PERCENTAGE = 20;

    /** A small machine gives the heap up to this much, because cached vectors save the most disk reads for a byte. */
    private static final long PREFERRED_HEAP_MIB = 1024;

    private static final int MAX_HEAP_PERCENTAGE = 53;

    /** Compiled code, class metadata, collector tables, stacks, network buffers and the free memory of malloc. */
    private static final long NATIVE_OVERHEAD_MIB = 280;

    /** What a small machine keeps for {@code storage.memory} and the page cache together. */
    private static final long MIN_FILE_CACHE_MIB = 270;

    /** Reads the memory and cores of this machine, or of its container. */
    public static NodeResources measureMachine(int nodeCount) {
        return measureMachine(nodeCount, nodeCount);
    }

    static NodeResources measureMachine(int nodeCount, int vectorNodeCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new NodeResources(memoryBytes, Runtime.getRuntime().availableProcessors(), nodeCount, vectorNodeCount);
    }

    /** Returns the value of the setting {@code storage.memory}. */
    public String computeStorageMemory() {
        long fileCacheMib = getMachineMib() - computeTotalHeapMib() - NATIVE_OVERHEAD_MIB;
        long totalMib = Math.min(getMachineMib() * STORAGE_PERCENTAGE / 100, fileCacheMib * 2 / 5);
        return Math.max(MIN_STORAGE_MIB, totalMib / nodeCount) + "MiB";
    }

    /** Returns the options that follow those of {@code bin/node-jvm.options} for the only node of a machine. */
    List<String> computeSmallMachineOptions() {
        if (computeProportionalHeapMib() >= PREFERRED_HEAP_MIB) {
            return List.of();
        }
        return List.of(
                // A percentage, so that either -Xmx or MaxRAMPercentage in WORTHWISE_JAVA_OPTIONS overrides it.
                HEAP_OPTION + 100 * computeTotalHeapMib() / getMachineMib(),
                // The index cache fills most of this heap, so a larger collection set would have no space to move to.
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:G1MaxNewSizePercent=12",
                "-XX:G1OldCSetRegionThresholdPercent=3",
                // Each collector thread leaves partly filled regions.
                "-XX:ParallelGCThreads=" + Math.min(coreCount, 6),
                "-XX:TrimNativeHeapInterval=2000");
    }

    /** Returns the options of {@code bin/node-jvm.options}, with the heap and the thread pools scaled to the share. */
    List<String> computeJavaOptions(boolean hasVectorRole) {
        List<String> options = new ArrayList<>();
        for (String option : readDefaultOptions()) {
            if (option.startsWith(HEAP_OPTION)) {
                long heapMib = computeHeapMib(hasVectorRole);
                options.add("-Xmx" + Math.max(MIN_HEAP_MIB, heapMib) + "m");
            } else {
                options.add(option);
            }
        }
        // Load is uneven, so a node sizes its pools for four times its share of the cores.
        options.add("-XX:ActiveProcessorCount=" + Math.min(coreCount, Math.max(2, 4 * coreCount / nodeCount)));
        options.add("-D" + ProcessEnvironment.OWN_CORE_COUNT_PROPERTY + "=" + coreCount / nodeCount);
        return options;
    }

    private long computeHeapMib(boolean hasVectorRole) {
        long shareMib = computeTotalHeapMib() / nodeCount;
        long excessMib = Math.max(0, shareMib - MAX_HEAP_MIB_WITHOUT_VECTORS);
        return hasVectorRole
                ? shareMib + excessMib * (nodeCount - vectorNodeCount) / Math.max(1, vectorNodeCount)
                : shareMib - excessMib;
    }

    private long computeTotalHeapMib() {
        long availableMib = Math.min(
                getMachineMib() * MAX_HEAP_PERCENTAGE / 100,
                getMachineMib() - NATIVE_OVERHEAD_MIB - MIN_FILE_CACHE_MIB);
        return Math.max(computeProportionalHeapMib(), Math.min(PREFERRED_HEAP_MIB, availableMib));
    }

    private long computeProportionalHeapMib() {
        String option = readDefaultOptions().stream()
                .filter(line -> line.startsWith(HEAP_OPTION))
                .findFirst()
                .orElseThrow();
        return getMachineMib() * Integer.parseInt(option.substring(HEAP_OPTION.length())) / 100;
    }

    private long getMachineMib() {
        return machineMemoryBytes >> 20;
    }

    private static List<String> readDefaultOptions() {
        try (InputStream input = Objects.requireNonNull(NodeResources.class.getResourceAsStream("node-jvm.options"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
