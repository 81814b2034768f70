package com.worthwise.extent.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SectionCacheTest {
    private static final int SECTION_BYTES = 4096;

    private final Object fileToken = new Object();
    private final ExtentMetrics metrics = new ExtentMetrics(new SimpleMeterRegistry(), "");

    @Test
    void directoriesDoNotTakeTheReservedSections() {
        SectionCache cache = new SectionCache(() -> 2L * SECTION_BYTES, metrics);
        cache.addDirectoryBytes(new AtomicLong(2L * SECTION_BYTES));
        assertThat(cache.isAdmissible(SECTION_BYTES, SECTION_BYTES, 0)).isFalse();

        cache.setMinCapacity(() -> 2L * SECTION_BYTES);

        assertThat(cache.isAdmissible(SECTION_BYTES, SECTION_BYTES, 0)).isTrue();
    }

    /** Priorities differ by at least 1, which exceeds the cache's margins. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void evictsTheSectionWithTheLowestRateOfItsLatestHit(long seed) {
        int capacity = 20;
        SectionCache cache = new SectionCache(() -> capacity * (SECTION_BYTES + 256L), metrics);
        SplittableRandom random = new SplittableRandom(seed);
        SequencedSet<Integer> expected = new LinkedHashSet<>();
        for (int logRate = 0; logRate < 3000; logRate++) {
            int index = random.nextInt(2 * capacity);
            SectionCache.Key key = new SectionCache.Key(fileToken, (long) index * SECTION_BYTES, SECTION_BYTES);
            SectionCache.CachedSection section = cache.pinSection(key, logRate);
            assertThat(section != null).isEqualTo(expected.contains(index));
            if (section == null) {
                cache.offerSection(key, SECTION_BYTES, _ -> {}, SECTION_BYTES, logRate);
            } else {
                section.unpin();
            }
            expected.addLast(index);
            if (expected.size() > capacity) {
                expected.removeFirst();
            }
        }
    }
}
