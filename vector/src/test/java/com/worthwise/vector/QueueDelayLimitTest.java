package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDelayLimitTest {
    private final QueueDelayLimit limit = new QueueDelayLimit();

    @Test
    void admitsTheSearchesThatQueuedDuringAPause() {
        for (long arrivalMillis = 0; arrivalMillis < 5000; arrivalMillis += 10) {
            assertThat(limit.admitSearch(arrivalMillis, 5000 + arrivalMillis / 10))
                    .isTrue();
        }
    }

    @Test
    void shedsDelayedSearchesUntilAStandingQueueHasDrained() {
        assertThat(limit.admitSearch(0, 300)).isTrue();
        assertThat(limit.admitSearch(900, 1200)).isTrue();
        assertThat(limit.admitSearch(1000, 1300)).isFalse();
        assertThat(limit.admitSearch(1220, 1300)).isTrue();
        assertThat(limit.admitSearch(1250, 1400)).isFalse();
        assertThat(limit.admitSearch(1500, 1510)).isTrue();
        assertThat(limit.admitSearch(1600, 1900)).isTrue();
    }
}
