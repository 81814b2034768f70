package com.worthwise.routing.queue;

/**
 * Bounds the work that waits for a consumer which is alive but too slow. Not thread-safe.
 *
 * <p>The window is unlimited until the consumer has advanced, but always late, for 2 s. So a burst, a pause or a
 * failover refuses nothing. It is then the work that the consumer does in a given time at its recent rate, which holds
 * the delay steady; a bound on the delay itself would oscillate. It is unlimited again 2 s after it was last full, or
 * when the consumer has stopped.
 */
public final class CongestionWindow {
    public static final long OBSERVATION_MILLIS = 2000;
    private static final long MIN_WINDOW_COUNT = 128;

    private final CounterHistory completed;
    private long lastProgressMillis = Long.MIN_VALUE;
    private long lateSinceMillis = Long.MAX_VALUE;
    private long congestedUntilMillis = Long.MIN_VALUE;

    public CongestionWindow(long completedCount) {
        completed = new CounterHistory(OBSERVATION_MILLIS, completedCount);
    }

    public long getCompletedCount() {
        return completed.getValue();
    }

    /** Records that the consumer has reached {@code completedCount}, and whether that took longer than allowed. */
    public void recordProgress(long completedCount, boolean late, long nowMillis) {
        if (completedCount <= completed.getValue()) {
            return;
        }
        completed.recordValue(completedCount, nowMillis);
        if (!late) {
            lateSinceMillis = Long.MAX_VALUE;
        } else if (lateSinceMillis == Long.MAX_VALUE || hasStopped(nowMillis)) {
            lateSinceMillis = nowMillis;
        } else if (nowMillis - lateSinceMillis >= OBSERVATION_MILLIS) {
            congestedUntilMillis = nowMillis + OBSERVATION_MILLIS;
        }
        lastProgressMillis = nowMillis;
    }

    /** Returns the work that was completed in the last {@link #OBSERVATION_MILLIS}. */
    public long getRecentCount(long nowMillis) {
        return completed.getValue() - completed.getEarlierValue(nowMillis);
    }

    public boolean isCongested(long nowMillis) {
        return nowMillis < congestedUntilMillis && !hasStopped(nowMillis);
    }

    /** Returns false if the consumer is congested and {@code waitingCount} is {@code windowMillis} of work or more. */
    public boolean admitWork(long waitingCount, long windowMillis, long nowMillis) {
        if (!isCongested(nowMillis)) {
            return true;
        }
        long recentCount = getRecentCount(nowMillis);
        if (waitingCount < Math.max(MIN_WINDOW_COUNT, (double) recentCount * windowMillis / OBSERVATION_MILLIS)) {
            return true;
        }
        congestedUntilMillis = nowMillis + OBSERVATION_MILLIS;
        return false;
    }

    private boolean hasStopped(long nowMillis) {
        return lastProgressMillis < nowMillis - 2 * OBSERVATION_MILLIS;
    }
}
