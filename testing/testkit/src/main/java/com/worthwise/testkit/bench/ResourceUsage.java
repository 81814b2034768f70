package com.worthwise.testkit.bench;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The resources of all server processes. CPU times, the embedded chunk count and {@code ioCounts} are cumulative.
 *
 * @param cpuSecondsByRole by the roles of a process, joined by {@code +}, or {@code all}
 * @param embedderCpuSeconds null if the embedder's address is unknown
 * @param unreachableNodeCount the nodes that did not answer, whose last known values are included
 * @param ioCounts by the name of their figure, and in its unit
 */
public record ResourceUsage(
        Map<String, Double> cpuSecondsByRole,
        @Nullable Double embedderCpuSeconds,
        long embeddedChunkCount,
        long residentBytes,
        long diskBytes,
        int unreachableNodeCount,
        Map<String, Double> ioCounts,
        Topology topology) {

    /** {@code zoneCount} counts the failure domains of all nodes, reachable or not. */
    public record Topology(int reachableNodeCount, int zoneCount, boolean tls) {}

    /** Creates the usage of a system that reports no topology. */
    public ResourceUsage(
            Map<String, Double> cpuSecondsByRole,
            @Nullable Double embedderCpuSeconds,
            long embeddedChunkCount,
            long residentBytes,
            long diskBytes,
            int unreachableNodeCount,
            Map<String, Double> ioCounts) {
        this(
                cpuSecondsByRole,
                embedderCpuSeconds,
                embeddedChunkCount,
                residentBytes,
                diskBytes,
                unreachableNodeCount,
                ioCounts,
                new Topology(0, 0, false));
    }

    /** Returns NaN if no node has {@code counter}. */
    double getCount(IoCounter counter) {
        return ioCounts.getOrDefault(counter.figureName, Double.NaN);
    }

    double sumCpuSeconds() {
        return cpuSecondsByRole.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Returns this usage with its cumulative values counted from {@code earlier}. */
    ResourceUsage subtractUsage(ResourceUsage earlier) {
        Map<String, Double> cpuSeconds = new TreeMap<>(cpuSecondsByRole);
        earlier.cpuSecondsByRole.forEach((role, seconds) -> cpuSeconds.merge(role, -seconds, Double::sum));
        Map<String, Double> counts = new TreeMap<>(ioCounts);
        earlier.ioCounts.forEach((name, count) -> counts.merge(name, -count, Double::sum));
        return new ResourceUsage(
                cpuSeconds,
                embedderCpuSeconds == null || earlier.embedderCpuSeconds == null
                        ? null
                        : embedderCpuSeconds - earlier.embedderCpuSeconds,
                embeddedChunkCount - earlier.embeddedChunkCount,
                residentBytes,
                diskBytes,
                Math.max(unreachableNodeCount, earlier.unreachableNodeCount),
                counts,
                topology);
    }
}
