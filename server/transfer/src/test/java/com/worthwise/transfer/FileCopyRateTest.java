package com.worthwise.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.simulator.ManualClock;
import org.junit.jupiter.api.Test;

class FileCopyRateTest {
    private final ManualClock clock = new ManualClock();

    @Test
    void risesUntilReadsAreDelayedOrPacketsQueue() {
        FileCopyRate rate = new FileCopyRate(clock, new BackgroundBudget(clock), 0);

        assertThat(measureMebibytesPerSecond(rate, 50, 5)).isGreaterThan(250);
        assertThat(measureMebibytesPerSecond(rate, 150, 5)).isBetween(15, 17);
        assertThat(measureMebibytesPerSecond(rate, 50, 5)).isGreaterThan(125);
        assertThat(measureMebibytesPerSecond(rate, 50, 20)).isBetween(15, 17);
    }

    @Test
    void keepsAConfiguredRate() {
        FileCopyRate rate = new FileCopyRate(clock, new BackgroundBudget(clock), 50 << 20);

        assertThat(measureMebibytesPerSecond(rate, 0, 0)).isBetween(49, 51);
        assertThat(measureMebibytesPerSecond(rate, 150, 20)).isBetween(49, 51);
    }

    /** Receives for 20 s of virtual time, and returns the rate of the last second. */
    private int measureMebibytesPerSecond(FileCopyRate rate, long readDelayMillis, long queueingMillis) {
        int mebibyteCount = 0;
        for (long endMillis = clock.getMonotonicMillis() + 20_000; clock.getMonotonicMillis() < endMillis; ) {
            mebibyteCount += clock.getMonotonicMillis() >= endMillis - 1000 ? 1 : 0;
            rate.getBudget().recordRead(readDelayMillis);
            rate.getBudget().recordQueueing(queueingMillis);
            clock.advanceTime(rate.reserveReceiving(1 << 20));
        }
        return mebibyteCount;
    }
}
