package com.worthwise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CollectionBudgetTest {
    private long nowSeconds;
    private final CollectionBudget budget = new CollectionBudget(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

    @Test
    void toleratesMoreGarbageOnlyWhileCopiesExceedTheBudget() {
        assertThat(copyForOneMinute(CollectionBudget.BYTES_PER_SECOND)).isEqualTo(CollectionBudget.MIN_GARBAGE_RATIO);
        assertThat(copyForOneMinute(3 * CollectionBudget.BYTES_PER_SECOND))
                .isBetween(0.9 * CollectionBudget.MAX_GARBAGE_RATIO, CollectionBudget.MAX_GARBAGE_RATIO);
        assertThat(copyForOneMinute(0)).isEqualTo(CollectionBudget.MIN_GARBAGE_RATIO);
    }

    private double copyForOneMinute(long bytesPerSecond) {
        for (int second = 0; second < 60; second++) {
            budget.beginCollection();
            budget.endCollection(bytesPerSecond);
            nowSeconds++;
        }
        return budget.getGarbageRatio();
    }
}
