package com.worthwise.log.write;

import com.worthwise.log.message.PositionRow;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.runtime.Clock;
import java.time.Duration;

/**
 * Estimates a partition's log time as an offset from the monotonic clock. The offset never decreases. The group's event
 * loop updates it, and any thread reads it or calls {@link #observeWallClock}.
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
    /** With the follower linger, covers the delay between stamping a command and applying it here, so that a failover loses no time. */
    private static final long TAKEOVER_MARGIN_MILLIS = 20;

    /** Covers the delays of the feed and of the report, by which a store's estimate is too low. */
    private static final long REPORT_DELAY_MARGIN_MILLIS = 1500;

    private final Clock clock;
    private final Duration followerLinger;
    private volatile long offsetMillis;
    private boolean followedInRealTime;
    private int lingerFactor = 1;
    private long spanOffsetMillis;
    private long lastStepMillis;
    private int stepCount;

    /** The log time minus the wall clock before the latest downtime, or 0. Entries carry it to later leaders. */
    private volatile long wallClockOffsetMillis;

    /** The log time after which this process has measured all time itself. A downtime can only have begun up to it. */
    private volatile long measuredAfterLogTimeMillis;

    /** {@code followerLinger} is how long a leader can withhold a commit index from this replica. */
    public LogClock(Clock clock, Duration followerLinger) {
        this.followerLinger = followerLinger;
        this.clock = clock;
        lastStepMillis = clock.getMonotonicMillis();
        offsetMillis = -lastStepMillis;
        spanOffsetMillis = offsetMillis;
    }

    public long getLogTimeMillis() {
        return clock.getMonotonicMillis() + offsetMillis;
    }

    public long getWallClockOffsetMillis() {
        return wallClockOffsetMillis;
    }

    /** Returns the highest log time whose age can include a downtime that only wall clocks have measured, or 0 if there was none. */
    public long getDowntimeLogTimeMillis() {
        return wallClockOffsetMillis == 0 ? 0 : measuredAfterLogTimeMillis;
    }

    /** Returns the clock of a child partition, which continues this one. */
    public LogClock createChildClock() {
        LogClock child = new LogClock(clock, followerLinger);
        child.lingerFactor = lingerFactor;
        child.offsetMillis = offsetMillis;
        child.followedInRealTime = followedInRealTime;
        child.measuredAfterLogTimeMillis = measuredAfterLogTimeMillis;
        return child;
    }

    /** Takes in the {@code factor} by which the leader of the latest command had lengthened the follower linger. */
    public void setLingerFactor(int factor) {
        lingerFactor = Math.max(1, factor);
    }

    /** Takes in the position after a command, a state copy or a restart. */
    public void observePosition(PositionRow position) {
        long nowMillis = clock.getMonotonicMillis();
        long observedOffsetMillis = position.getLogTimeMillis() - nowMillis;
        raiseOffset(observedOffsetMillis);
        if (!followedInRealTime) {
            measuredAfterLogTimeMillis = position.getLogTimeMillis();
        }
        if (Math.abs(observedOffsetMillis - spanOffsetMillis) > REAL_TIME_TOLERANCE_MILLIS) {
            spanOffsetMillis = observedOffsetMillis;
            lastStepMillis = nowMillis;
            stepCount = 0;
        } else if (!followedInRealTime && nowMillis - lastStepMillis >= MIN_STEP_MILLIS) {
            lastStepMillis = nowMillis;
            followedInRealTime = ++stepCount >= REAL_TIME_STEP_COUNT;
        }
    }

    /** Lengthens the estimate of the latest downtime, if the clocks of the store node that sent {@code report} show a longer one. */
    public void observeReport(ReportBacklogRequest report) {
        lengthenDowntime(report.getWallClockMillis(), report.getMinLogTimeMillis());
    }

    /** The same for the wall clock of a gateway. */
    public void observeWallClock(long wallClockMillis) {
        lengthenDowntime(wallClockMillis, 0);
    }

    private void lengthenDowntime(long wallClockMillis, long minLogTimeMillis) {
        if (wallClockOffsetMillis != 0) {
            long observedOffsetMillis =
                    Math.max(minLogTimeMillis, wallClockMillis + wallClockOffsetMillis) - clock.getMonotonicMillis();
            if (observedOffsetMillis > offsetMillis + TAKEOVER_MARGIN_MILLIS) {
                raiseOffset(observedOffsetMillis + REPORT_DELAY_MARGIN_MILLIS);
            }
        }
    }

    private synchronized void raiseOffset(long minOffsetMillis) {
        offsetMillis = Math.max(offsetMillis, minOffsetMillis);
    }

    /** Accounts for the time since {@code position}, the last command of earlier leaders. */
    public void startLeading(PositionRow position) {
        long newOffsetMillis = offsetMillis + lingerFactor * followerLinger.toMillis() + TAKEOVER_MARGIN_MILLIS;
        // The difference is made odd, because 0 means that there was no downtime.
        wallClockOffsetMillis = followedInRealTime || position.getWallClockMillis() == 0
                ? position.getWallClockOffsetMillis()
                : (position.getLogTimeMillis() - position.getWallClockMillis()) | 1;
        if (!followedInRealTime) {
            // A negative difference shows that a wall clock is wrong by more than the downtime. Its magnitude then
            // stands in for the downtime, because lag may be overstated but not understated.
            long elapsedMillis = Math.abs(clock.getWallClockMillis() - position.getWallClockMillis());
            newOffsetMillis =
                    Math.max(newOffsetMillis, position.getLogTimeMillis() + elapsedMillis - clock.getMonotonicMillis());
        }
        raiseOffset(newOffsetMillis);
        followedInRealTime = true;
    }
}
