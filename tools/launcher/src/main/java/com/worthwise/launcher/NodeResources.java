package com.worthwise.launcher;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.memory.MemoryPlan;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One node's share of a machine that runs {@code nodeCount} nodes. */
public record NodeResources(long machineMemoryBytes, int coreCount, int nodeCount, int vectorNodeCount) {
    /** The rest is for the embedder, the clients and the user's other programs. */
    private static final double CLUSTER_MEMORY_SHARE = 0.75;

    /** Reads the memory and cores of this machine, or of its container. */
    public static NodeResources measureMachine(int nodeCount) {
        return measureMachine(nodeCount, nodeCount);
    }

    static NodeResources measureMachine(int nodeCount, int vectorNodeCount) {
        return new NodeResources(
                ProcessResources.getMachineMemoryBytes(),
                Runtime.getRuntime().availableProcessors(),
                nodeCount,
                vectorNodeCount);
    }

    /** Returns the default of {@code node.memory}. A node with the vector role gets twice as much as another. */
    long computeMemoryBytes(boolean hasVectorRole) {
        double shareBytes = CLUSTER_MEMORY_SHARE * machineMemoryBytes / (nodeCount + vectorNodeCount);
        return Math.max(RuntimeSettings.MIN_NODE_MEMORY_BYTES, (long) (hasVectorRole ? 2 * shareBytes : shareBytes));
    }

    /** Returns the options of {@code bin/node-jvm.options}, and those for {@code memoryBytes} and the share of cores. */
    List<String> computeJavaOptions(long memoryBytes, boolean vectorOnly) {
        List<String> options = new ArrayList<>(readDefaultOptions());
        // Load is uneven, so a node sizes its pools for four times its share of the cores.
        int activeCoreCount = Math.min(coreCount, Math.max(2, 4 * coreCount / nodeCount));
        options.add("-XX:ActiveProcessorCount=" + activeCoreCount);
        // These follow, because they can lower that count.
        options.addAll(MemoryPlan.computeJavaOptions(memoryBytes, machineMemoryBytes, activeCoreCount, vectorOnly));
        options.add("-D" + ProcessEnvironment.OWN_CORE_COUNT_PROPERTY + "=" + coreCount / nodeCount);
        return options;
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
