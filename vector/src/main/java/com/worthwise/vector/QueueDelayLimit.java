package com.worthwise.vector;

/**
 * Sheds searches while the worker pool has a standing queue. Without it an overloaded node starts every search just
 * before its deadline, so none is of use, and other work of the pool waits as long. A burst or a pause sheds nothing.
 * Thread-safe.
 */
final class QueueDelayLimit {
    private static final long TARGET_DELAY_MILLIS = 100;
    private static final long STANDING_QUEUE_MILLIS = 1000;
    private static final long NEVER = Long.MAX_VALUE;

    /** The time since which every search has waited longer than half of the target. */
    private volatile long delayedSinceMillis = NEVER;

    /** Returns false if a search that arrived at {@code arrivalMillis} and can start at {@code nowMillis} is to fail. */
    boolean admitSearch(long arrivalMillis, long nowMillis) {
        long delayMillis = nowMillis - arrivalMillis;
        long sinceMillis = delayedSinceMillis;
        if (delayMillis <= TARGET_DELAY_MILLIS / 2) {
            if (sinceMillis != NEVER) {
                delayedSinceMillis = NEVER;
            }
            return true;
        }
        if (sinceMillis == NEVER) {
            delayedSinceMillis = nowMillis;
            return true;
        }
        return delayMillis <= TARGET_DELAY_MILLIS || nowMillis - sinceMillis < STANDING_QUEUE_MILLIS;
    }
}
