package com.worthwise.vector.embedding;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells by probes whether the embedder fails every input. The lock of the {@link EmbeddingScheduler} guards it, except for
 * the listeners, {@link #isUnavailable} and {@link #isInTrial}.
 *
 * <p>A server that refuses a probe may refuse only that text. So a refusal starts a trial, in which calls with chunks alternate with
 * the probes.
 */
final class EmbedderHealth {
    private static final long UNAVAILABLE_AFTER_MILLIS = 30_000;
    private static final long TRIAL_DURATION_MILLIS = 3000;

    /** Longer than a handover, so that a peer embeds before the second trial starts. */
    private static final long TRIAL_INTERVAL_MILLIS = 2 * UNAVAILABLE_AFTER_MILLIS;

    private static final long NEVER = Long.MAX_VALUE;

    /** They run under the scheduler's lock whenever {@link #isUnavailable} changes or a trial fails. */
    final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    private boolean probeRequested;
    private boolean probeInFlight;
    private long failingSinceMillis = NEVER;
    private long throttledSinceMillis = NEVER;
    private volatile boolean unavailable;
    private volatile boolean inTrial;
    private boolean trialCallDue;
    private long trialEndMillis = NEVER;
    private long nextTrialMillis = Long.MIN_VALUE;

    /** Returns true from a failed probe until a call succeeds. Only probes and trial calls should be sent meanwhile. */
    boolean isFailing() {
        return failingSinceMillis != NEVER;
    }

    /** Returns true if the embedder has failed for so long that another node should try. */
    boolean isUnavailable() {
        return unavailable;
    }

    boolean isInTrial() {
        return inTrial;
    }

    /** Returns true if a batch of chunks should replace the due probe. */
    boolean isTrialCallDue() {
        return inTrial && trialCallDue;
    }

    void startTrialCall(long nowMillis) {
        trialCallDue = false;
        trialEndMillis = Math.min(trialEndMillis, nowMillis + TRIAL_DURATION_MILLIS);
    }

    /** Starts, continues or ends a trial after a failed probe. */
    void updateTrial(boolean probeRefused, long nowMillis) {
        trialCallDue = probeRefused;
        if (inTrial && (!probeRefused || nowMillis >= trialEndMillis)) {
            inTrial = false;
            nextTrialMillis = nowMillis + TRIAL_INTERVAL_MILLIS;
            listeners.forEach(Runnable::run);
        } else if (!inTrial && probeRefused && nowMillis >= nextTrialMillis) {
            inTrial = true;
            trialEndMillis = NEVER;
        }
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
        inTrial = false;
        nextTrialMillis = Long.MIN_VALUE;
        setUnavailable(false);
    }

    private void setUnavailable(boolean newUnavailable) {
        if (unavailable != newUnavailable) {
            unavailable = newUnavailable;
            listeners.forEach(Runnable::run);
        }
    }
}
