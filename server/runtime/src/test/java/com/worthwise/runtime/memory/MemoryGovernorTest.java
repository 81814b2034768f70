package com.worthwise.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemoryGovernorTest {
    private static final long MIB = 1 << 20;

    private final MemoryPlan plan = MemoryPlan.forTotalBytes(new Settings(Map.of()), 1700 * MIB);
    private final long plannedCacheBytes = plan.getBytes(OffHeapBudget.VECTOR_CODES);
    private final MemoryGovernor governor = new MemoryGovernor(plan);
    private long cacheBytes = plannedCacheBytes;
    private long otherBytes = 1450 * MIB - plannedCacheBytes;
    private long indexBytes;
    private long borrowedBytes;
    private long freeResidentBytes;
    private int trimCount;

    @Test
    void shrinksCacheWhileUnplannedMemoryGrowsAndRestoresItAfterwards() {
        governor.addListener(() -> {
            long capacityBytes = plannedCacheBytes - governor.getWithheldBytes();
            freeResidentBytes += cacheBytes - capacityBytes;
            cacheBytes = capacityBytes;
        });
        for (int step = 0; step < 30; step++) {
            otherBytes += 10 * MIB;
            runChecks(1);
            assertThat(getResidentBytes()).isBetween(1450 * MIB, 1600 * MIB);
        }
        int previousTrimCount = trimCount;
        runChecks(1000);
        assertThat(trimCount).isEqualTo(previousTrimCount);
        otherBytes -= 300 * MIB;
        runChecks(1000);
        assertThat(governor.getWithheldBytes()).isZero();
    }

    @Test
    void withholdsNothingIfTrimSuffices() {
        freeResidentBytes = 200 * MIB;
        runChecks(1);
        assertThat(getResidentBytes()).isEqualTo(1450 * MIB);
        assertThat(governor.getWithheldBytes()).isZero();
    }

    @Test
    void evictsIndexesThatLeaveNoCacheAndAdmitsThemWhenTheyFitAgain() {
        fillWithIndexes();
        for (int step = 0; step < 30; step++) {
            otherBytes += 10 * MIB;
            runChecks(1);
            assertThat(getResidentBytes()).isBetween(1450 * MIB, 1625 * MIB);
        }
        runChecks(10_000);
        assertThat(governor.getAdmittedIndexBytes()).isEqualTo(indexBytes);

        otherBytes -= 300 * MIB;
        runChecks(1000);
        assertThat(governor.getAdmittedIndexBytes()).isGreaterThan(plannedCacheBytes);
    }

    @Test
    void waitsForAnEvictedIndexToBeFreed() {
        fillWithIndexes();
        otherBytes += 170 * MIB;
        runChecks(1);
        long remainingBytes = indexBytes;
        assertThat(remainingBytes).isLessThan(plannedCacheBytes);

        otherBytes += plannedCacheBytes - remainingBytes;
        runChecks(10);

        assertThat(indexBytes).isEqualTo(remainingBytes);
    }

    @Test
    void lendsSpareCacheAndTakesItBackForAnIndexOrUnplannedMemory() {
        setIndexes();
        governor.addListener(() -> cacheBytes = plannedCacheBytes - indexBytes - governor.getUnavailableCacheBytes());
        governor.setBorrower(new MemoryGovernor.Borrower() {
            @Override
            public long getBorrowedBytes() {
                return borrowedBytes;
            }

            @Override
            public void limitBorrowedBytes(long maxBytes) {
                borrowedBytes = maxBytes;
            }
        });
        runChecks(1);
        long initialBytes = borrowedBytes;
        assertThat(initialBytes).isBetween(plannedCacheBytes / 4, plannedCacheBytes / 2);
        assertThat(cacheBytes + borrowedBytes).isEqualTo(plannedCacheBytes);

        otherBytes += 200 * MIB;
        runChecks(1);
        assertThat(borrowedBytes).isLessThan(initialBytes);
        assertThat(getResidentBytes()).isLessThan(1580 * MIB);

        otherBytes -= 200 * MIB;
        runChecks(1000);
        assertThat(borrowedBytes).isEqualTo(initialBytes);
        assertThat(governor.getWithheldBytes()).isZero();

        cacheBytes = 0;
        indexBytes = plannedCacheBytes - 50 * MIB;
        runChecks(1);
        assertThat(borrowedBytes).isZero();
        assertThat(governor.getUnavailableCacheBytes()).isZero();
    }

    private void fillWithIndexes() {
        cacheBytes = 0;
        indexBytes = plannedCacheBytes;
        setIndexes();
    }

    private void setIndexes() {
        governor.setIndexes(new MemoryGovernor.Indexes() {
            @Override
            public long getUsedNativeBytes() {
                return indexBytes;
            }

            @Override
            public long getSpareCodeBytes() {
                return plannedCacheBytes - indexBytes;
            }

            @Override
            public long getDisplaceableBytes() {
                return 0;
            }

            @Override
            public void evictIndexes(long maxNativeBytes) {
                indexBytes = maxNativeBytes;
            }
        });
    }

    private long getResidentBytes() {
        return indexBytes + cacheBytes + borrowedBytes + otherBytes + freeResidentBytes;
    }

    private void runChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            governor.checkMemory(this::getResidentBytes, () -> {
                freeResidentBytes = 0;
                trimCount++;
            });
        }
    }
}
