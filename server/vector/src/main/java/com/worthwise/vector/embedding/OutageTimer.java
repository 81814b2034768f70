package com.worthwise.vector.embedding;

/**
 * Measures for how long a node has waited in vain for a successful embedder call. Failing and hanging calls count alike. The
 * lock of the {@link EmbeddingScheduler} guards it, except for {@link #isFailing}.
 */
final class OutageTimer {
    /** When a common stall ends, the calls of other nodes are answered within about this time. */
    private static final long MIN_RESPONSIVE_MILLIS = 1000;

    private static final long MAX_RESPONSIVE_MILLIS = 3000;
    private static final long MIN_FAILING_MILLIS = 5000;
    private static final long MIN_ALERT_MILLIS = 10_000;

    /** The alert outlasts a handover to a peer that fails too. */
    private static final long ALERT_EXPIRY_MILLIS = 20_000;

    /** A node without chunks cannot observe a recovery, so after this long without a call it assumes one. */
    private static final long IDLE_EXPIRY_MILLIS = 60_000;

    private static final long NEVER = Long.MAX_VALUE;

    private long waitingSinceMillis = NEVER;
    private long lastActiveMillis;
    private long lastSuccessMillis = Long.MIN_VALUE;
    private long responsiveSinceMillis = NEVER;

    /** A slowly decaying maximum of the latency of successful calls, which keeps a slow server from counting as failing. */
    private long peakLatencyMillis;

    private boolean pauseRequested;
    private volatile boolean failing;

    /** Returns true if the node has waited for so long that another node should try. */
    boolean isFailing() {
        return failing;
    }

    boolean isWaiting() {
        return waitingSinceMillis != NEVER;
    }

    boolean isResponsive(long nowMillis) {
        return responsiveSinceMillis <= nowMillis - MIN_RESPONSIVE_MILLIS
                && lastSuccessMillis > nowMillis - MAX_RESPONSIVE_MILLIS;
    }

    boolean isAlertDue(long nowMillis) {
        return failing
                && nowMillis - waitingSinceMillis >= MIN_ALERT_MILLIS
                && nowMillis - lastActiveMillis < ALERT_EXPIRY_MILLIS;
    }

    /** Records a call that is expected to succeed. */
    void recordStart(long nowMillis) {
        waitingSinceMillis = Math.min(waitingSinceMillis, nowMillis);
        lastActiveMillis = nowMillis;
    }

    /** Records a {@code Retry-After}. The node then waits longer, because a peer would call the same server during a short pause. */
    void recordRequestedPause() {
        pauseRequested = true;
    }

    /** {@code stillWaiting} is true if a later call that is expected to succeed is in flight. */
    void recordSuccess(long latencyMillis, boolean stillWaiting, long nowMillis) {
        peakLatencyMillis = Math.max(latencyMillis, peakLatencyMillis * 7 / 8);
        if (lastSuccessMillis <= nowMillis - MAX_RESPONSIVE_MILLIS) {
            responsiveSinceMillis = nowMillis;
        }
        lastSuccessMillis = nowMillis;
        pauseRequested = false;
        waitingSinceMillis = stillWaiting ? nowMillis : NEVER;
    }

    /** Returns true if {@link #isFailing} has changed. {@code hasWork} is true while a chunk or a call waits for the server. */
    boolean updateState(boolean hasWork, long nowMillis) {
        if (hasWork) {
            lastActiveMillis = nowMillis;
        } else if (!failing || nowMillis - lastActiveMillis >= IDLE_EXPIRY_MILLIS) {
            waitingSinceMillis = NEVER;
        }
        boolean wasFailing = failing;
        long minWaitMillis = pauseRequested ? 2 * MIN_FAILING_MILLIS : MIN_FAILING_MILLIS;
        failing = waitingSinceMillis <= nowMillis - Math.max(minWaitMillis, 2 * peakLatencyMillis);
        return failing != wasFailing;
    }
}
