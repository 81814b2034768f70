package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.log.LogSettings;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.memory.OffHeapBudget;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.VectorSettings;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryPlanTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {1024, 1700, 4096, 32_768, 524_288})
    void budgetsFitTheNode(long totalMib) {
        MemoryPlan plan = MemoryPlan.forTotalBytes(Settings.DEFAULTS, totalMib * MIB);

        long servingBytes = Stream.of(HeapBudget.values())
                .filter(budget -> budget != HeapBudget.WAL_REPLAY)
                .mapToLong(plan::getBytes)
                .sum();
        assertThat(servingBytes).isLessThanOrEqualTo(plan.heapBytes() * 7 / 10);
        assertThat(plan.heapBytes() + sumOffHeapBytes(plan)).isBetween(totalMib * MIB / 2, (totalMib - 440) * MIB);
        plan.resolveSettings().validateAgainst(NodeSettings.ALL);
    }

    @Test
    void oneRequestCannotTakeTheHeapOfTheSmallestNode() {
        MemoryPlan plan = MemoryPlan.forTotalBytes(Settings.DEFAULTS, 512L << 20);
        FairPool requestMemory = plan.createRequestPool();

        try (FairPool.Lease lease = requestMemory.openLease()) {
            assertThat(lease.tryGrow(plan.heapBytes() / 2)).isFalse();
            assertThat(lease.tryGrow(2L * HttpHandler.MAX_BODY_BYTES)).isTrue();
        }
    }

    @Test
    void budgetsFitTheSmallestNode() {
        MemoryPlan plan = MemoryPlan.forTotalBytes(Settings.DEFAULTS, 512 * MIB);
        // A loaded node of this size used 586 MiB, of which its heap and caches were at most 352.
        long measuredOverheadBytes = 234 * MIB;

        assertThat(plan.heapBytes() + sumOffHeapBytes(plan) + measuredOverheadBytes)
                .isLessThanOrEqualTo(plan.totalBytes());
    }

    @ParameterizedTest
    @ValueSource(longs = {15_000_000, 30_000_000, 150_000_000})
    void vectorNodeWith400BytesForAChunkHoldsItsIndexes(long chunkCount) {
        long totalBytes = 400 * chunkCount;
        MemoryPlan plan = new MemoryPlan(
                Settings.DEFAULTS,
                totalBytes,
                MemoryPlan.computeHeapBytes(totalBytes, true),
                Set.of(OffHeapBudget.STORAGE_ENGINE, OffHeapBudget.VECTOR_CODES),
                true);

        // The lists, the first residual plane and the document tables at 768 dimensions.
        assertThat(plan.getMaxIndexBytes()).isGreaterThan(300 * chunkCount);
        assertThat(plan.getBytes(HeapBudget.INDEX_CACHE)).isGreaterThan(20 * chunkCount);
        assertThat(plan.heapBytes() + plan.getBytes(OffHeapBudget.STORAGE_ENGINE) + plan.getMaxIndexBytes())
                .isLessThan(totalBytes - 500 * MIB);
    }

    @Test
    void largerHeapLeavesLessOutsideIt() {
        MemoryPlan plan = MemoryPlan.forTotalBytes(Settings.DEFAULTS, 4096 * MIB);
        MemoryPlan enlarged =
                new MemoryPlan(Settings.DEFAULTS, plan.totalBytes(), 3072 * MIB, plan.offHeapBudgets(), false);

        assertThat(sumOffHeapBytes(enlarged)).isLessThan(724 * MIB);
    }

    @Test
    void keepsConfiguredValues() {
        Settings settings = Settings.DEFAULTS
                .with(LogSettings.FEED_CACHE_BYTES, "200MiB")
                .with(VectorSettings.MAX_RESIDENT_CHUNKS, "16")
                .with(RuntimeSettings.STORAGE_MEMORY, "50MiB");
        MemoryPlan plan = new MemoryPlan(settings, 1700 * MIB, 512 * MIB, Set.of(OffHeapBudget.STORAGE_ENGINE), false);

        assertThat(plan.resolveSettings().get(LogSettings.FEED_CACHE_BYTES)).isEqualTo(200 * MIB);
        assertThat(plan.resolveSettings().get(VectorSettings.MAX_RESIDENT_CHUNKS))
                .isEqualTo(16);
        assertThat(plan.getBytes(OffHeapBudget.STORAGE_ENGINE))
                .isEqualTo(50 * MIB)
                .isEqualTo(sumOffHeapBytes(plan));
    }

    @Test
    void nodeMemoryReplacesThatOfTheMachine() {
        assertThat(MemoryPlan.resolveTotalBytes(Settings.DEFAULTS.with(RuntimeSettings.NODE_MEMORY, "600MiB")))
                .isEqualTo(600 * MIB);
        assertThatThrownBy(
                        () -> MemoryPlan.resolveTotalBytes(Settings.DEFAULTS.with(RuntimeSettings.NODE_MEMORY, "1700")))
                .hasMessageContaining("at least 512MiB");
    }

    private static long sumOffHeapBytes(MemoryPlan plan) {
        return Stream.of(OffHeapBudget.values()).mapToLong(plan::getBytes).sum();
    }
}
