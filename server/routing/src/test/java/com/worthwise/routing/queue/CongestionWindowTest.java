package com.worthwise.routing.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CongestionWindowTest {
    private final CongestionWindow window = new CongestionWindow(0);
    private long nowMillis = -50_000;

    @Test
    void windowIsTheRecentRateAfterTwoLateSeconds() {
        completeWork(1900, true);
        assertThat(window.admitWork(1_000_000, 500, nowMillis)).isTrue();

        completeWork(2000, true);
        assertThat(window.admitWork(490, 500, nowMillis)).isTrue();
        assertThat(window.admitWork(540, 500, nowMillis)).isFalse();
    }

    @Test
    void pauseOfTheConsumerIsNotCongestion() {
        completeWork(100, true);
        nowMillis += 10_000;
        completeWork(1000, true);

        assertThat(window.isCongested(nowMillis)).isFalse();
    }

    @Test
    void congestionLastsWhileTheWindowFillsAndEndsAfterwards() {
        completeWork(3000, true);
        for (int second = 0; second < 10; second++) {
            completeWork(1000, false);
            assertThat(window.admitWork(1000, 500, nowMillis)).isFalse();
        }
        completeWork(2000, false);

        assertThat(window.admitWork(1000, 500, nowMillis)).isTrue();
    }

    @Test
    void congestionEndsWhenTheConsumerStops() {
        completeWork(3000, true);
        for (int second = 0; second < 4; second++) {
            nowMillis += 1000;
            assertThat(window.admitWork(1000, 500, nowMillis)).isFalse();
        }

        assertThat(window.admitWork(1000, 500, nowMillis + 1)).isTrue();
    }

    /** Completes one unit of work per millisecond. */
    private void completeWork(long durationMillis, boolean late) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            window.recordProgress(window.getCompletedCount() + 1, late, ++nowMillis);
        }
    }
}
