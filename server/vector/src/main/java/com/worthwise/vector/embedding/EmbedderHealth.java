package com.worthwise.vector.embedding;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells by probes whether the embedder fails every input. The lock of the {@link EmbeddingScheduler} guards it, except for
 * the listeners and {@link #isUnavailable}.
 */
final class EmbedderHealth {
    private static final long UNAVAILABLE_AFTER_MILLIS = 30_000;
    private static final long NEVER = Long.MAX_VALUE;

    /** They run under the scheduler's lock whenever {@link #isUnavailable} changes. */
    final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    private boolean probeRequested;
    private boolean probeInFlight;
    private long failingSinceMillis = NEVER;
    private long throttledSinceMillis = NEVER;
    private volatile boolean unavailable;

    /** Returns true from a failed probe until a call succeeds. Only probes should be sent meanwhile. */
    boolean isFailing() {
        return failingSinceMillis != NEVER;
    }

    /** Returns true if the embedder has failed for so long that another node should try. */
    boolean isUnavailable() {
        return unavailable;
    }

    boolean isProbeDue() {
        return !probeInFlight && (probeRequested || isFailing());
    }

    void requestProbe() {
        probeRequested = true;
    }

    void startProbe() {
        probeRequested = false;
        probeInFlight = true;
    }

    void finishProbe() {
        probeInFlight = false;
    }

    /** Records a failure that no input explains. No call has succeeded since {@code sinceMillis}. */
    void recordProbeFailure(long sinceMillis, long nowMillis) {
        failingSinceMillis = Math.min(failingSinceMillis, sinceMillis);
        setUnavailable(nowMillis - failingSinceMillis >= UNAVAILABLE_AFTER_MILLIS);
    }

    /** Starts the probes only if no call succeeds for long, because they would use the capacity of a server that throttles. */
    void recordThrottling(long nowMillis) {
        throttledSinceMillis = Math.min(throttledSinceMillis, nowMillis);
        if (nowMillis - throttledSinceMillis >= UNAVAILABLE_AFTER_MILLIS) {
            failingSinceMillis = Math.min(failingSinceMillis, throttledSinceMillis);
        }
    }

    void recordSuccess() {
        throttledSinceMillis = NEVER;
        failingSinceMillis = NEVER;
        setUnavailable(false);
    }

    private void setUnavailable(boolean newUnavailable) {
        if (unavailable != newUnavailable) {
            unavailable = newUnavailable;
            listeners.forEach(Runnable::run);
        }
    }
}
