package com.worthwise.runtime.memory;

import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides the memory of one node. No other class derives a size from the machine or the heap.
 *
 * <pre>node.memory = heap + overhead of the JVM + storage.memory + page cache</pre>
 *
 * <p>Fragmentation, or replicas at 0.5 to 0.7 MiB each, can exceed the planned overhead. A node of 512 MiB has 48 MiB of caches, and
 * peaked at 481 MiB. Thread pools use at most one core per 48 MiB, or 4 below 768 MiB.
 *
 * @param settings a budget that is configured there keeps its value
 * @param offHeapBudgets those that the node's roles need
 * @param vectorOnly true if the node has no role but {@code vector}, so that it needs little besides its indexes
 */
public record MemoryPlan(
        Settings settings, long totalBytes, long heapBytes, Set<OffHeapBudget> offHeapBudgets, boolean vectorOnly) {
    private static final long MIB = 1 << 20;
    private static final double HEAP_SHARE = 0.30;

    /** It leaves the smallest node enough for a batch of 32 MiB. */
    private static final double MAX_REQUEST_HEAP_SHARE = 0.35;

    private static final int APPLY_HEAP_DIVISOR = 16;

    /** A replica takes 0.5 to 0.7 MiB outside the budgets, which is a third of this. */
    private static final long NODE_BYTES_PER_REPLICA = 2200 << 10;

    private static final int MIN_REPLICA_COUNT = 64;

    // Such a node's searches read no rows and bypass the page cache, and it has no requests or log entries on its heap.
    private static final double VECTOR_ONLY_HEAP_SHARE = 0.12;
    private static final double VECTOR_ONLY_STORAGE_ENGINE_SHARE = 0.04;
    private static final double VECTOR_ONLY_INDEX_HEAP_SHARE = 0.45;
    private static final long PREFERRED_STORAGE_ENGINE_BYTES = 96 * MIB;

    /** The share of the page cache that the indexes of large workspaces may take on a node with other roles. */
    private static final double INDEX_PAGE_CACHE_SHARE = 0.5;
    /** Of the cache of segments beyond {@link #UNLENT_CODE_BYTES}. The rows that requests read are a tenth of the segments' size. */
    private static final double LENT_CODE_SHARE = 0.4;

    private static final long UNLENT_CODE_BYTES = 64 * MIB;

    /** A small node gives the heap a larger share, up to this size. */
    private static final long PREFERRED_HEAP_BYTES = 512 * MIB;

    private static final double MAX_HEAP_SHARE = 0.45;
    private static final long MIN_HEAP_BYTES = 208 * MIB;
    /** The overhead of a loaded node without any slack. The smallest nodes reduce their heap and caches to leave this much. */
    private static final long MIN_OVERHEAD_BYTES = 256 * MIB;
    /** Compiled code, class metadata, stacks, buffers and table indexes, with slack for peaks such as the compiler's. */
    private static final long FIXED_OVERHEAD_BYTES = 420 * MIB;
    /** The collector's tables and the free memory of malloc. */
    private static final double OVERHEAD_SHARE = 0.02;
    /** Of what the heap and the overhead leave. The page cache gets the rest. */
    private static final double OFF_HEAP_SHARE = 0.8;

    private static final long MIN_OFF_HEAP_BYTES = 96 * MIB;
    /** Replaces {@link #MIN_OFF_HEAP_BYTES} on a node of 512 MiB. */
    private static final long REDUCED_OFF_HEAP_BYTES = 48 * MIB;
    /** Below this, a node has no slack for the free memory that malloc retains. */
    private static final long FREQUENT_TRIM_NODE_BYTES = 768 * MIB;

    /** Below this, the heap has no room for the rows and buffers that each of many threads holds outside the budgets. */
    private static final long CORE_LIMIT_NODE_BYTES = 768 * MIB;

    private static final int LIMITED_CORE_COUNT = 4;

    /** Each core adds about six threads, with their stacks, buffers and queues of the collector. */
    private static final long MIN_NODE_BYTES_PER_CORE = 48 * MIB;

    private static final long SMALL_HEAP_BYTES = 1020 * MIB;
    /** Below this, the cache that {@link MemoryGovernor} can withhold does not cover the peaks of the overhead. */
    private static final long MINIMAL_NODE_BYTES = 1400 * MIB;

    /** From this size on, the heap and the compiled code are on huge pages. A smaller node has no cache to give up for their padding. */
    private static final long HUGE_PAGE_NODE_BYTES = 1152 * MIB;

    /** Returns the plan of this process, whose heap is already fixed. */
    public static MemoryPlan forProcess(Settings settings, Set<OffHeapBudget> offHeapBudgets, boolean vectorOnly) {
        return new MemoryPlan(
                settings, resolveTotalBytes(settings), Runtime.getRuntime().maxMemory(), offHeapBudgets, vectorOnly);
    }

    /** Returns the plan of a node with every role and the default heap. */
    public static MemoryPlan forTotalBytes(Settings settings, long totalBytes) {
        return new MemoryPlan(
                settings, totalBytes, computeHeapBytes(totalBytes, false), EnumSet.allOf(OffHeapBudget.class), false);
    }

    /** Returns {@code node.memory}, which is at most and by default the memory of the machine or container. */
    public static long resolveTotalBytes(Settings settings) {
        long configuredBytes = settings.get(RuntimeSettings.NODE_MEMORY);
        return Math.min(
                ProcessResources.getMachineMemoryBytes(), configuredBytes > 0 ? configuredBytes : Long.MAX_VALUE);
    }

    public static long computeHeapBytes(long totalBytes, boolean vectorOnly) {
        long maxBytes = Math.min(
                (long) (MAX_HEAP_SHARE * totalBytes), totalBytes - MIN_OVERHEAD_BYTES - REDUCED_OFF_HEAP_BYTES);
        long smallNodeBytes = Math.clamp(maxBytes, MIN_HEAP_BYTES, PREFERRED_HEAP_BYTES);
        return Math.max(smallNodeBytes, (long) ((vectorOnly ? VECTOR_ONLY_HEAP_SHARE : HEAP_SHARE) * totalBytes));
    }

    /** Returns the JVM options for a node of {@code totalBytes} and {@code coreCount}, on a machine of {@code machineBytes}. */
    public static List<String> computeJavaOptions(
            long totalBytes, long machineBytes, int coreCount, boolean vectorOnly) {
        long heapBytes = computeHeapBytes(totalBytes, vectorOnly);
        // A percentage, so that either -Xmx or MaxRAMPercentage in WORTHWISE_JAVA_OPTIONS overrides it.
        String heapOption = String.format(
                Locale.ROOT, "-XX:MaxRAMPercentage=%.4f", Math.min(100, 100.0 * heapBytes / machineBytes));
        List<String> options = new ArrayList<>(List.of(heapOption));
        boolean minimal = totalBytes < MINIMAL_NODE_BYTES;
        // Otherwise each thread keeps a native buffer of the size of its largest read or write.
        options.add("-Djdk.nio.maxCachedBufferSize=" + (minimal ? 32 << 10 : 256 << 10));
        long maxCoreCount =
                totalBytes < CORE_LIMIT_NODE_BYTES ? LIMITED_CORE_COUNT : totalBytes / MIN_NODE_BYTES_PER_CORE;
        if (coreCount > maxCoreCount) {
            options.add("-XX:ActiveProcessorCount=" + maxCoreCount);
        }
        if (!isSmallHeap(heapBytes)) {
            return options;
        }
        // More threads would only wait for each other on so small a heap, and each compiler thread needs native memory.
        int threadCount = Math.min(8, coreCount);
        options.addAll(List.of(
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:ParallelGCThreads=" + threadCount,
                "-XX:CICompilerCount=" + (minimal ? 2 : Math.max(2, Math.ceilDiv(threadCount, 2))),
                // An import fills the heap before the default quarter of the cores has marked it.
                "-XX:ConcGCThreads=" + Math.ceilDiv(threadCount, 2),
                // The adaptive threshold reserves the whole young generation, so that marking never stops.
                "-XX:-G1UseAdaptiveIHOP",
                "-XX:InitiatingHeapOccupancyPercent=55",
                "-XX:G1MaxNewSizePercent=45",
                "-XX:G1ReservePercent=15",
                "-XX:G1HeapRegionSize=2m",
                // For memory that is freed while the process does not grow. NativeHeapTrimmer handles growth.
                "-XX:TrimNativeHeapInterval=" + (totalBytes < FREQUENT_TRIM_NODE_BYTES ? 1000 : 30_000)));
        // Batches and buffers live for a few collections, but a smaller heap has no room for survivors or for garbage
        // in
        // its old regions. See journal/collector-at-the-peak.md.
        options.addAll(
                heapBytes < PREFERRED_HEAP_BYTES
                        ? List.of("-XX:MaxTenuringThreshold=0")
                        : List.of("-XX:MaxTenuringThreshold=3", "-XX:G1MixedGCLiveThresholdPercent=60"));
        if (totalBytes < HUGE_PAGE_NODE_BYTES) {
            options.add("-XX:-UseTransparentHugePages");
        }
        return options;
    }

    static boolean isSmallHeap(long heapBytes) {
        return heapBytes < SMALL_HEAP_BYTES;
    }

    public long getBytes(HeapBudget budget) {
        String configured = budget.settingKey == null ? null : settings.values().get(budget.settingKey);
        long configuredBytes = configured == null ? -1 : Setting.parseSize(configured.strip()) * budget.unitBytes;
        if (budget != HeapBudget.INDEX_CACHE) {
            return configuredBytes >= 0 ? configuredBytes : Math.min(budget.maxBytes, getShareBytes(budget));
        }
        return configuredBytes > 0
                ? configuredBytes
                : Math.max(
                        getShareBytes(budget) + getUnassignedBytes(),
                        vectorOnly ? (long) (VECTOR_ONLY_INDEX_HEAP_SHARE * heapBytes) : 0);
    }

    /** Returns 0 for a budget that the node's roles do not need. */
    public long getBytes(OffHeapBudget budget) {
        int totalWeight = offHeapBudgets.stream().mapToInt(used -> used.weight).sum();
        long weightedBytes = offHeapBudgets.contains(budget) ? getOffHeapBytes() * budget.weight / totalWeight : 0;
        if (!vectorOnly || weightedBytes == 0) {
            return weightedBytes;
        }
        if (budget == OffHeapBudget.VECTOR_CODES) {
            return getOffHeapBytes() - getBytes(OffHeapBudget.STORAGE_ENGINE);
        }
        return Math.min(weightedBytes, Math.max(PREFERRED_STORAGE_ENGINE_BYTES, (long)
                (VECTOR_ONLY_STORAGE_ENGINE_SHARE * getOffHeapBytes())));
    }

    /** Returns {@link OffHeapBudget#VECTOR_CODES} and the part of the page cache that the indexes of large workspaces may take. */
    public long getMaxIndexBytes() {
        double pageCacheBytes =
                settings.get(RuntimeSettings.STORAGE_MEMORY) > 0 ? 0 : Math.max(0, getFreeBytes() - getOffHeapBytes());
        return getBytes(OffHeapBudget.VECTOR_CODES)
                + (long) ((vectorOnly ? 1 : INDEX_PAGE_CACHE_SHARE) * pageCacheBytes);
    }

    /** Returns what the row cache may borrow if the indexes leave {@code spareCodeBytes} of {@link OffHeapBudget#VECTOR_CODES}. */
    public long computeLendableBytes(long spareCodeBytes) {
        return vectorOnly ? 0 : (long) (LENT_CODE_SHARE * Math.max(0, spareCodeBytes - UNLENT_CODE_BYTES));
    }

    /** Returns the number of log and store replicas whose fixed overhead fits the node. A node of 1 GiB has held 345 under overload. */
    public int getMaxReplicaCount() {
        return Math.clamp(
                (totalBytes - MIN_OVERHEAD_BYTES) / NODE_BYTES_PER_REPLICA, MIN_REPLICA_COUNT, Integer.MAX_VALUE);
    }

    /** Returns the heap for the write batches that one store is building. They are short-lived, so no {@link HeapBudget} has them. */
    public long getApplyBytes() {
        return heapBytes / APPLY_HEAP_DIVISOR;
    }

    /** Returns the gateway's pool of {@link HeapBudget#REQUESTS}, which one request may exceed by a bounded amount. */
    public FairPool createRequestPool() {
        long capacityBytes = getBytes(HeapBudget.REQUESTS);
        return new FairPool(capacityBytes, Math.max(capacityBytes, (long) (MAX_REQUEST_HEAP_SHARE * heapBytes)));
    }

    /** Returns the settings with the planned value of every budget that has a setting. */
    public Settings resolveSettings() {
        Map<String, String> values = new TreeMap<>(settings.values());
        for (HeapBudget budget : HeapBudget.values()) {
            if (budget.settingKey != null) {
                values.put(budget.settingKey, Long.toString(getBytes(budget) / budget.unitBytes));
            }
        }
        return new Settings(values);
    }

    /** Returns every size in MiB, for the log. */
    public String formatSizes() {
        StringBuilder text = new StringBuilder("total=" + totalBytes / MIB + " heap=" + heapBytes / MIB);
        for (HeapBudget budget : HeapBudget.values()) {
            text.append(' ').append(budget).append('=').append(getBytes(budget) / MIB);
        }
        for (OffHeapBudget budget : OffHeapBudget.values()) {
            text.append(' ').append(budget).append('=').append(getBytes(budget) / MIB);
        }
        text.append(" max_indexes=")
                .append(offHeapBudgets.contains(OffHeapBudget.VECTOR_CODES) ? getMaxIndexBytes() / MIB : 0);
        return text.toString().toLowerCase(Locale.ROOT);
    }

    private long getOffHeapBytes() {
        long configuredBytes = settings.get(RuntimeSettings.STORAGE_MEMORY);

        long minBytes =
                Math.clamp(totalBytes - heapBytes - MIN_OVERHEAD_BYTES, REDUCED_OFF_HEAP_BYTES, MIN_OFF_HEAP_BYTES);
        return configuredBytes > 0 ? configuredBytes : Math.max(minBytes, (long) (OFF_HEAP_SHARE * getFreeBytes()));
    }

    private double getFreeBytes() {
        return (1 - OVERHEAD_SHARE) * totalBytes - heapBytes - FIXED_OVERHEAD_BYTES;
    }

    private long getShareBytes(HeapBudget budget) {
        return (long) (budget.heapShare * heapBytes);
    }

    private long getUnassignedBytes() {
        long unassignedBytes = 0;
        for (HeapBudget budget : EnumSet.complementOf(EnumSet.of(HeapBudget.INDEX_CACHE, HeapBudget.WAL_REPLAY))) {
            unassignedBytes += getShareBytes(budget) - getBytes(budget);
        }
        return Math.max(0, unassignedBytes);
    }
}
