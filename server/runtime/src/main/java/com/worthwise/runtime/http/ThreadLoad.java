package com.worthwise.runtime.http;

/**
 * Detects that a network thread has more requests than it can serve. Confined to that thread.
 *
 * <p>Such requests wait in socket buffers, where no admission limit sees them, and they delay the RPCs of the same
 * thread, Raft's included. So a probe task measures how late the thread runs it. When every probe has been late for a
 * second, requests should be refused once the thread has served them for 10 ms with the probe overdue, which keeps
 * each pass over the sockets short. That ends with a second in which few were.
 */
final class ThreadLoad {
    private static final long PROBE_INTERVAL_MILLIS = 5;

    /** The interval while probes are punctual. A probe costs up to three wake-ups. */
    private static final long RELAXED_PROBE_INTERVAL_MILLIS = 25;

    /** A thread that wakes reads its sockets before it runs a due probe, so an overdue probe alone is no excess. */
    private static final long MAX_OVERDUE_SERVICE_MILLIS = 10;

    private static final long LATE_PROBE_MILLIS = 80;
    private static final long OBSERVATION_MILLIS = 1000;
    /** One long pause, such as a garbage collection, is not an overload. */
    private static final int MIN_LATE_PROBE_COUNT = 4;

    private static final int MIN_EXCESS_PERCENT = 5;

    /** Refusing fewer requests relieves little, so they are served until a probe is late by the following time. */
    private static final int MIN_REQUESTS_PER_SECOND = 200;

    /** A write needs about ten passes of network threads, so longer ones risk its timeout. */
    private static final long CRITICAL_PROBE_MILLIS = 500;

    private boolean probePending;
    private boolean punctual;
    private long probeDueMillis;
    private long serviceEndMillis;
    private int lateProbeCount;
    private boolean overloaded;
    private long periodStartMillis;
    private int requestCount;
    private int excessCount;

    /** Returns true if the caller must call {@link #finishProbe} after {@link #getProbeIntervalMillis}. */
    boolean startProbe(long nowMillis) {
        if (probePending) {
            return false;
        }
        if (nowMillis - probeDueMillis > OBSERVATION_MILLIS && !overloaded) {
            lateProbeCount = 0;
        }
        probePending = true;
        serviceEndMillis = Long.MAX_VALUE;
        probeDueMillis = nowMillis + getProbeIntervalMillis();
        return true;
    }

    long getProbeIntervalMillis() {
        return punctual && !overloaded ? RELAXED_PROBE_INTERVAL_MILLIS : PROBE_INTERVAL_MILLIS;
    }

    void finishProbe(long nowMillis) {
        probePending = false;
        punctual = nowMillis - probeDueMillis <= MAX_OVERDUE_SERVICE_MILLIS;
        if (overloaded) {
            if (nowMillis - periodStartMillis >= OBSERVATION_MILLIS) {
                overloaded = needsRefusals(nowMillis) && 100L * excessCount >= (long) MIN_EXCESS_PERCENT * requestCount;
                startPeriod(nowMillis);
            }
        } else if (nowMillis - probeDueMillis < LATE_PROBE_MILLIS) {
            lateProbeCount = 0;
        } else if (lateProbeCount++ == 0) {
            periodStartMillis = nowMillis;
            requestCount = 0;
        } else if (lateProbeCount >= MIN_LATE_PROBE_COUNT && nowMillis - periodStartMillis >= OBSERVATION_MILLIS) {
            overloaded = needsRefusals(nowMillis);
            startPeriod(nowMillis);
        }
    }

    /** Counts a request that is read after {@link #startProbe}, and returns true if it exceeds the capacity. */
    boolean countRequest(long nowMillis) {
        requestCount++;
        if (!overloaded) {
            return false;
        }
        if (nowMillis > probeDueMillis) {
            serviceEndMillis = Math.min(serviceEndMillis, nowMillis + MAX_OVERDUE_SERVICE_MILLIS);
        }
        boolean excess = nowMillis > serviceEndMillis;
        excessCount += excess ? 1 : 0;
        return excess;
    }

    private boolean needsRefusals(long nowMillis) {
        return nowMillis - probeDueMillis >= CRITICAL_PROBE_MILLIS
                || 1000L * requestCount >= MIN_REQUESTS_PER_SECOND * (nowMillis - periodStartMillis);
    }

    private void startPeriod(long nowMillis) {
        periodStartMillis = nowMillis;
        lateProbeCount = 0;
        requestCount = 0;
        excessCount = 0;
    }
}
