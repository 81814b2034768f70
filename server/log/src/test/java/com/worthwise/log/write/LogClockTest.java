package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.log.message.PositionRow;
import com.worthwise.runtime.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these tests the true log time equals the true wall clock. */
class LogClockTest implements Clock {
    private static final long DOWNTIME_MILLIS = 10_000;

    private long nowMillis = 100_000;
    private long wallClockErrorMillis;

    /** The stored state, the replay and the entries that commit after the election arrive in separate steps. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void countsDowntimeWhenOldEntriesArriveAtThePaceOfIdleTicks(int stepCount) {
        LogClock logClock = new LogClock(this, Duration.ZERO);
        PositionRow position = observeTicks(logClock, stepCount, DOWNTIME_MILLIS);
        logClock.startLeading(position);
        assertThat(logClock.getLogTimeMillis()).isBetween(nowMillis, nowMillis + 100);
    }

    @Test
    void ignoresWallClockAfterFollowingALeader() {
        LogClock logClock = new LogClock(this, Duration.ZERO);
        PositionRow position = observeTicks(logClock, 5, 0);
        wallClockErrorMillis = 3_600_000;
        logClock.startLeading(position);
        assertThat(logClock.getLogTimeMillis()).isBetween(nowMillis, nowMillis + 100);
    }

    @Override
    public long getMonotonicNanos() {
        return (nowMillis + 777_000) * 1_000_000;
    }

    @Override
    public long getWallClockMillis() {
        return nowMillis + wallClockErrorMillis;
    }

    /** Observes one entry now and {@code stepCount} more a second apart, each {@code delayMillis} after its stamp. */
    private PositionRow observeTicks(LogClock logClock, int stepCount, long delayMillis) {
        PositionRow position = PositionRow.getDefaultInstance();
        for (int step = 0; step <= stepCount; step++) {
            nowMillis += 1000;
            position = PositionRow.newBuilder()
                    .setLogTimeMillis(nowMillis - delayMillis)
                    .setWallClockMillis(nowMillis - delayMillis)
                    .build();
            logClock.observePosition(position);
        }
        return position;
    }
}
