package com.worthwise.gateway.search;

/** A share of the reads that grows quadratically, for a node or replica with empty caches. Thread-safe. */
final class SlowStart {
    private static final long DURATION_MILLIS = 20_000;

    private final double minShare;
    private volatile long endMillis = Long.MIN_VALUE;
    private double readCredit;

    SlowStart(double minShare) {
        this.minShare = minShare;
    }

    void restart(long nowMillis) {
        endMillis = nowMillis + DURATION_MILLIS;
    }

    boolean isActive(long nowMillis) {
        return nowMillis < endMillis;
    }

    /** Returns true for the current share of the calls. */
    synchronized boolean tryAcquireRead(long nowMillis) {
        double progress = 1 - (double) (endMillis - nowMillis) / DURATION_MILLIS;
        readCredit += Math.clamp(progress * progress, minShare, 1);
        if (readCredit < 1) {
            return false;
        }
        readCredit--;
        return true;
    }
}
