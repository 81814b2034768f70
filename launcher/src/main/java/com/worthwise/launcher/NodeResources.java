package com.worthwise.launcher;

import com.sun.management.OperatingSystemMXBean;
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
        return Math.max(MIN_STORAGE_MIB, computeShareMib(STORAGE_PERCENTAGE)) + "MiB";
    }

    /** Returns the options of {@code bin/node-jvm.options}, with the heap and the thread pools scaled to the share. */
    List<String> computeJavaOptions(boolean hasVectorRole) {
        List<String> options = new ArrayList<>();
        for (String option : readDefaultOptions()) {
            if (option.startsWith(HEAP_OPTION)) {
                long heapMib = computeHeapMib(Integer.parseInt(option.substring(HEAP_OPTION.length())), hasVectorRole);
                options.add("-Xmx" + Math.max(MIN_HEAP_MIB, heapMib) + "m");
            } else {
                options.add(option);
            }
        }
        // Load is uneven, so a node sizes its pools for four times its share of the cores.
        options.add("-XX:ActiveProcessorCount=" + Math.min(coreCount, Math.max(2, 4 * coreCount / nodeCount)));
        return options;
    }

    private long computeHeapMib(int percentage, boolean hasVectorRole) {
        long shareMib = computeShareMib(percentage);
        long excessMib = Math.max(0, shareMib - MAX_HEAP_MIB_WITHOUT_VECTORS);
        return hasVectorRole
                ? shareMib + excessMib * (nodeCount - vectorNodeCount) / Math.max(1, vectorNodeCount)
                : shareMib - excessMib;
    }

    private long computeShareMib(int percentage) {
        return (machineMemoryBytes >> 20) * percentage / 100 / nodeCount;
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
