package com.worthwise.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Models a network thread on which serving a request takes 1 ms and refusing one takes no time. */
final class ThreadLoadTest {
    private final ThreadLoad load = new ThreadLoad();
    private long nowMillis = -10_000;
    private long readUntilMillis = nowMillis;
    private long probeDueMillis = Long.MAX_VALUE;
    private int refusedCount;
    private long longestPassMillis;
    private boolean wakesForProbe = true;

    @Test
    void longPauseRefusesNothing() {
        runFor(1000, 5);
        nowMillis += 2000;
        runFor(5000, 5);

        assertThat(refusedCount).isZero();
    }

    @Test
    void overloadKeepsPassesShortAndEndsByItself() {
        runFor(20_000, 30);
        refusedCount = 0;
        longestPassMillis = 0;
        runFor(10_000, 30);
        assertThat(refusedCount).isBetween(19_000, 21_000);
        assertThat(longestPassMillis).isLessThan(20);

        runFor(3000, 5);
        refusedCount = 0;
        nowMillis += 300;
        runFor(3000, 5);
        assertThat(refusedCount).isZero();
    }

    @Test
    void threadWithFewRequestsRefusesOnlyIfItIsVeryLate() {
        runSlowPasses(250);
        assertThat(refusedCount).isZero();

        runSlowPasses(1000);
        assertThat(refusedCount).isPositive();
    }

    /** With paced polls, the probe becomes due while the thread sleeps, and runs after the next pass. */
    @Test
    void overloadEndsAlthoughTheThreadSleepsBetweenPolls() {
        runFor(20_000, 30);
        assertThat(refusedCount).isPositive();
        wakesForProbe = false;
        runFor(3000, 5);
        refusedCount = 0;
        runFor(3000, 5);
        assertThat(refusedCount).isZero();
    }

    /** Each pass reads the requests that arrived since the previous one began, and then runs a probe that is due. */
    private void runFor(long durationMillis, int requestsPerTenMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis = Math.max(nowMillis, readUntilMillis + 10);
            long startMillis = nowMillis;
            long requestCount = (nowMillis - readUntilMillis) * requestsPerTenMillis / 10;
            readUntilMillis = nowMillis;
            if (wakesForProbe) {
                finishDueProbe();
            }
            for (int index = 0; index < requestCount; index++) {
                if (load.startProbe(nowMillis)) {
                    probeDueMillis = nowMillis + load.getProbeIntervalMillis();
                }
                if (load.countRequest(nowMillis)) {
                    refusedCount++;
                } else {
                    nowMillis++;
                }
            }
            finishDueProbe();
            longestPassMillis = Math.max(longestPassMillis, nowMillis - startMillis);
        }
    }

    private void runSlowPasses(long passMillis) {
        for (int pass = 0; pass < 40; pass++) {
            load.startProbe(nowMillis);
            for (int index = 0; index < 10; index++) {
                refusedCount += load.countRequest(nowMillis) ? 1 : 0;
                nowMillis += passMillis / 10;
            }
            load.finishProbe(nowMillis);
        }
    }

    private void finishDueProbe() {
        if (nowMillis >= probeDueMillis) {
            probeDueMillis = Long.MAX_VALUE;
            load.finishProbe(nowMillis);
        }
    }
}
