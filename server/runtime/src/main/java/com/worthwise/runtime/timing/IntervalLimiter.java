package com.worthwise.runtime.timing;

/** Permits an action, such as logging a repeated failure, at most once in each interval. Not thread-safe. */
public final class IntervalLimiter {
    private final long intervalMillis;
    private long nextPermitMillis = Long.MIN_VALUE;

    public IntervalLimiter(long intervalMillis) {
        this.intervalMillis = intervalMillis;
    }

    /** Returns true, and starts an interval, unless an interval is still running at {@code nowMillis}. */
    public boolean tryAcquire(long nowMillis) {
        if (nowMillis < nextPermitMillis) {
            return false;
        }
        startInterval(nowMillis);
        return true;
    }

    /** Refuses the action for one interval from {@code nowMillis}. */
    public void startInterval(long nowMillis) {
        nextPermitMillis = nowMillis + intervalMillis;
    }
}
