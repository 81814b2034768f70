package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.search.IndexCache.Tier;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexCacheTest {
    private final IndexCache cache = new IndexCache(100, 150, new VectorMetrics(new SimpleMeterRegistry()));
    private final List<String> evictedNames = new ArrayList<>();

    @Test
    void onlyEssentialSignCodesExceedTheCapacityAndTheyNeverEvictEachOther() {
        assertThat(reserveMemory("source", Tier.ESSENTIAL_SIGN_CODES, 70)).isTrue();
        assertThat(reserveMemory("too large", Tier.SIGN_CODES, 31)).isFalse();
        assertThat(reserveMemory("full codes", Tier.FULL_CODES, 30)).isTrue();
        assertThat(reserveMemory("target", Tier.ESSENTIAL_SIGN_CODES, 70)).isTrue();
        assertThat(reserveMemory("second target", Tier.ESSENTIAL_SIGN_CODES, 11))
                .isFalse();
        assertThat(reserveMemory("small", Tier.FULL_CODES, 1)).isFalse();
        assertThat(evictedNames).containsExactly("full codes");
    }

    private boolean reserveMemory(String name, Tier tier, long sizeBytes) {
        return cache.reserveMemory(new IndexCache.Reservation(() -> evictedNames.add(name)), tier, sizeBytes);
    }
}
