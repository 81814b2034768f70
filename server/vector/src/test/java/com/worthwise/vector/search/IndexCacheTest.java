package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.vector.metrics.VectorMetrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexCacheTest {
    private final IndexCache cache =
            new IndexCache(new IndexCache.Size(20, 100), 80, 80, 110, new VectorMetrics(new SimpleMeterRegistry()));
    private final List<String> evictedNames = new ArrayList<>();

    @Test
    void essentialIndexesEvictOnlyOthersAndRespectEachLimit() {
        assertThat(reserveMemory("source", true, 5, 50)).isTrue();
        assertThat(reserveMemory("native limit", true, 1, 51)).isFalse();
        assertThat(reserveMemory("heap limit", true, 16, 1)).isFalse();
        assertThat(reserveMemory("total limit", true, 10, 50)).isFalse();
        assertThat(reserveMemory("small", false, 1, 30)).isTrue();
        assertThat(reserveMemory("target", true, 5, 50)).isTrue();
        assertThat(evictedNames).containsExactly("small");
        assertThat(cache.getUsedNativeBytes()).isEqualTo(100);
    }

    @Test
    void largestWorkspaceEvictsTheSmallestEssentialOnes() {
        assertThat(reserveMemory("medium", true, 1, 25)).isTrue();
        assertThat(reserveMemory("small", true, 1, 10)).isTrue();
        assertThat(reserveMemory("large", true, 1, 70)).isTrue();
        assertThat(evictedNames).containsExactly("small");
        assertThat(reserveMemory("small", true, 1, 10)).isFalse();
    }

    @Test
    void indexOfAReembeddingEvictsNoServingIndexAndYieldsToOne() {
        IndexCache.Reservation backfill = new IndexCache.Reservation(() -> evictedNames.add("backfill"), () -> true);
        assertThat(reserveMemory("serving", true, 1, 25)).isTrue();
        assertThat(cache.reserveMemory(backfill, IndexCache.Priority.ESSENTIAL, new IndexCache.Size(1, 80)))
                .isFalse();
        assertThat(cache.reserveMemory(backfill, IndexCache.Priority.ESSENTIAL, new IndexCache.Size(1, 70)))
                .isTrue();

        assertThat(reserveMemory("moved", true, 1, 60)).isTrue();

        assertThat(evictedNames).containsExactly("backfill");
    }

    @Test
    void indexThatExceedsOnlyTheHeapIsReportedAboveTheCapacity() {
        assertThat(reserveMemory("narrow", true, 30, 10)).isFalse();

        assertThat(cache.computeCapacityShareBytes(new IndexCache.Size(30, 10)))
                .isGreaterThan(cache.getCapacityBytes());
        assertThat(cache.computeCapacityShareBytes(new IndexCache.Size(5, 50))).isEqualTo(50);
    }

    @Test
    void planeEvictsSmallIndexesAndYieldsToTheListsOfAnyLargeOne() {
        assertThat(reserveMemory("large", true, 1, 50)).isTrue();
        assertThat(reserveMemory("above the evictable limit", false, 1, 31)).isFalse();
        assertThat(reserveMemory("small", false, 1, 30)).isTrue();
        assertThat(reservePlane("plane", 40)).isTrue();
        assertThat(reservePlane("other plane", 11)).isFalse();
        assertThat(reserveMemory("target", true, 1, 20)).isTrue();

        assertThat(evictedNames).containsExactly("small", "plane");
    }

    @Test
    void documentSectionsMayGrowIntoTheMemoryThatNoIndexHasTaken() {
        IndexCache.Reservation lists = new IndexCache.Reservation(() -> {});
        IndexCache shared = new IndexCache(
                new IndexCache.Size(20, 100), 60, 60, Long.MAX_VALUE, new VectorMetrics(new SimpleMeterRegistry()));
        shared.reserveMemory(lists, IndexCache.Priority.ESSENTIAL, new IndexCache.Size(1, 70));
        shared.lendSectionBytes(lists, 20);
        assertThat(shared.computeExtentCacheBytes(0)).isEqualTo(30);
        assertThat(shared.computeExtentCacheBytes(15)).isEqualTo(20);

        shared.reserveMemory(
                new IndexCache.Reservation(() -> {}), IndexCache.Priority.PLANE, new IndexCache.Size(0, 26));
        assertThat(shared.computeExtentCacheBytes(0)).isEqualTo(24);
    }

    @Test
    void evictsSmallIndexesThenPlanesThenTheSmallestListsForTheGovernor() {
        reserveMemory("large", true, 1, 40);
        reserveMemory("target", true, 1, 20);
        reservePlane("plane", 10);
        reserveMemory("small", false, 1, 10);

        cache.evictIndexes(59);

        assertThat(evictedNames).containsExactly("small", "plane", "target");
        assertThat(cache.getUsedNativeBytes()).isEqualTo(40);
    }

    @Test
    void onlyLoadedIndexesGrowBeyondTheAdmittedSize() {
        IndexCache.Reservation lists = new IndexCache.Reservation(() -> {});
        cache.reserveMemory(lists, IndexCache.Priority.ESSENTIAL, new IndexCache.Size(1, 40));
        cache.limitAdmission(() -> 50);

        assertThat(reserveMemory("target", true, 1, 11)).isFalse();
        assertThat(reservePlane("plane", 11)).isFalse();
        assertThat(cache.reserveMemory(lists, IndexCache.Priority.ESSENTIAL, new IndexCache.Size(1, 60)))
                .isTrue();
    }

    private boolean reserveMemory(String name, boolean essential, long heapBytes, long nativeBytes) {
        return cache.reserveMemory(
                new IndexCache.Reservation(() -> evictedNames.add(name)),
                essential ? IndexCache.Priority.ESSENTIAL : IndexCache.Priority.EVICTABLE,
                new IndexCache.Size(heapBytes, nativeBytes));
    }

    private boolean reservePlane(String name, long nativeBytes) {
        return cache.reserveMemory(
                new IndexCache.Reservation(() -> evictedNames.add(name)),
                IndexCache.Priority.PLANE,
                new IndexCache.Size(0, nativeBytes));
    }
}
