package com.worthwise.log.write;

import com.worthwise.log.message.PositionRow;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.runtime.Clock;

/**
 * Estimates a partition's log time as an offset from the monotonic clock. The offset never decreases. The group's event
 * loop updates it, and any thread reads it.
 *
 * <p>A command is applied after it was stamped, so each one gives a lower bound of the offset. That bound is tight only
 * if the replica has followed a leader in real time. Otherwise a new leader also consults the wall clock.
 */
public final class LogClock {
    private static final long REAL_TIME_TOLERANCE_MILLIS = 250;
    private static final long MIN_STEP_MILLIS = 450;
    /**
     * A replica that starts sees old entries in at most four bursts: its stored state, the replay, a copy, and the entries
     * that commit after an election. Those three steps can match the pace of idle ticks by chance; a fourth cannot.
     */
    private static final int REAL_TIME_STEP_COUNT = 4;
    /** Covers the delay between stamping a command and applying it here, so that a failover loses no time. */
    private static final long TAKEOVER_MARGIN_MILLIS = 20;

    /** Covers the delays of the feed and of the report, by which a store's estimate is too low. */
    private static final long REPORT_DELAY_MARGIN_MILLIS = 1500;

    /** How long after a downtime the clocks of store nodes can still lengthen its estimate. */
    private static final long CORRECTION_WINDOW_MILLIS = 60_000;

    private final Clock clock;
    private volatile long offsetMillis;
    private boolean followedInRealTime;
    private long spanOffsetMillis;
    private long lastStepMillis;
    private int stepCount;

    /** The last command before a downtime that this replica estimated from its wall clock, and when it did. */
    private PositionRow positionBeforeDowntime = PositionRow.getDefaultInstance();

    private long downtimeEndMillis;

    public LogClock(Clock clock) {
        this.clock = clock;
        lastStepMillis = clock.getMonotonicMillis();
        offsetMillis = -lastStepMillis;
        spanOffsetMillis = offsetMillis;
    }

    public long getLogTimeMillis() {
        return clock.getMonotonicMillis() + offsetMillis;
    }

    /** Returns the clock of a child partition, which continues this one. */
    public LogClock createChildClock() {
        LogClock child = new LogClock(clock);
        child.offsetMillis = offsetMillis;
        child.followedInRealTime = followedInRealTime;
        return child;
    }

    /** Takes in the position after a command, a state copy or a restart. */
    public void observePosition(PositionRow position) {
        long nowMillis = clock.getMonotonicMillis();
        long observedOffsetMillis = position.getLogTimeMillis() - nowMillis;
        offsetMillis = Math.max(offsetMillis, observedOffsetMillis);
        if (Math.abs(observedOffsetMillis - spanOffsetMillis) > REAL_TIME_TOLERANCE_MILLIS) {
            spanOffsetMillis = observedOffsetMillis;
            lastStepMillis = nowMillis;
            stepCount = 0;
        } else if (!followedInRealTime && nowMillis - lastStepMillis >= MIN_STEP_MILLIS) {
            lastStepMillis = nowMillis;
            followedInRealTime = ++stepCount >= REAL_TIME_STEP_COUNT;
        }
    }

    /** Lengthens the estimate of a recent downtime, if the clocks of the store node that sent {@code report} show a longer one. */
    public void observeReport(ReportBacklogRequest report) {
        long nowMillis = clock.getMonotonicMillis();
        if (positionBeforeDowntime.getWallClockMillis() != 0
                && nowMillis - downtimeEndMillis < CORRECTION_WINDOW_MILLIS) {
            long elapsedMillis = report.getWallClockMillis() - positionBeforeDowntime.getWallClockMillis();
            long logTimeMillis =
                    Math.max(report.getMinLogTimeMillis(), positionBeforeDowntime.getLogTimeMillis() + elapsedMillis);
            if (logTimeMillis - nowMillis > offsetMillis + TAKEOVER_MARGIN_MILLIS) {
                offsetMillis = logTimeMillis - nowMillis + REPORT_DELAY_MARGIN_MILLIS;
            }
        }
    }

    /** Accounts for the time since {@code position}, the last command of earlier leaders. */
    public void startLeading(PositionRow position) {
        long newOffsetMillis = offsetMillis + TAKEOVER_MARGIN_MILLIS;
        if (!followedInRealTime) {
            positionBeforeDowntime = position;
            downtimeEndMillis = clock.getMonotonicMillis();
            // A negative difference shows that a wall clock is wrong by more than the downtime. Its magnitude then
            // stands in for the downtime, because lag may be overstated but not understated.
            long elapsedMillis = Math.abs(clock.getWallClockMillis() - position.getWallClockMillis());
            newOffsetMillis =
                    Math.max(newOffsetMillis, position.getLogTimeMillis() + elapsedMillis - clock.getMonotonicMillis());
        }
        offsetMillis = newOffsetMillis;
        followedInRealTime = true;
    }
}
