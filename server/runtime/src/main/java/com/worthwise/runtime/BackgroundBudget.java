package com.worthwise.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes per second that all background I/O of a node shares. Thread-safe. The rate falls while requests are delayed, and
 * rises while it is the limit. Copies come first, because a repair restores redundancy. Other work gets the rest, and at least
 * the rate that its deadline needs.
 */
public final class BackgroundBudget {
    /** A repair ends at any load. */
    private static final double MIN_BYTES_PER_SECOND = 16 << 20;

    private static final double INITIAL_BYTES_PER_SECOND = 32 << 20;
    private static final double MAX_BYTES_PER_SECOND = 2L << 30;
    private static final double GROWTH_FACTOR = 1.06;
    private static final double DECREASE_FACTOR = 0.75;
    private static final long WINDOW_MILLIS = 500;

    /** The rate of earlier work says nothing about the present load. */
    private static final long EXPIRY_MILLIS = 30_000;

    /** Half of the 200 ms that a search may take. Garbage collections alone delay 1% of the reads by a quarter. */
    private static final long MAX_READ_DELAY_MILLIS = 100;

    private static final long MAX_QUEUEING_MILLIS = 5;

    /** Work that ran above the rate delays other work by at most this time after it has ended. */
    private static final long MAX_DEBT_NANOS = 2_000_000_000;

    /** Late work reports again within this time, for as long as it is late. */
    private static final long STARVATION_MILLIS = 3000;

    private static final double SATURATED_UTILIZATION = 0.9;

    /** Below this share of its cores, the node's own load is not the cause, and refusing it would not help. */
    private static final double MIN_PROCESS_UTILIZATION = 0.5;

    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final Clock clock;
    private final SlowReadCounter slowReads = new SlowReadCounter(MAX_READ_DELAY_MILLIS);
    private final AtomicLong starvedPutCount = new AtomicLong();
    private long windowStartMillis;
    private long lastLimitedMillis;
    private long minQueueingMillis = -1;
    private boolean limited;
    private boolean readsDelayed;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long nextFreeNanos = Long.MIN_VALUE;
    private volatile long starvationEndMillis = Long.MIN_VALUE;

    public BackgroundBudget(Clock clock) {
        this.clock = clock;
        windowStartMillis = clock.getMonotonicMillis();
        lastLimitedMillis = windowStartMillis;
    }

    /** {@code delayMillis} is the part of a store read's latency that is near zero on an idle node. */
    public void recordRead(long delayMillis) {
        slowReads.recordRead(delayMillis);
    }

    /** The signal of LEDBAT (RFC 6817): a copy's round trip above the lowest of that copy. */
    public synchronized void recordQueueing(long queueingMillis) {
        minQueueingMillis = minQueueingMillis < 0 ? queueingMillis : Math.min(minQueueingMillis, queueingMillis);
    }

    /** Returns true while delayed reads or packets keep the rate below its initial value. */
    public synchronized boolean isReduced() {
        return bytesPerSecond < INITIAL_BYTES_PER_SECOND;
    }

    /** Returns true if requests are delayed, or other background work uses the whole rate. */
    public synchronized boolean isExhausted() {
        advanceWindow();
        return readsDelayed || nextFreeNanos > clock.getMonotonicNanos();
    }

    /**
     * Reports that running work will miss its deadline. The utilizations are those of {@link NodeEnvironment#getCpuUtilization} and
     * {@link NodeEnvironment#getProcessCpuUtilization}.
     */
    public synchronized void reportLateWork(double cpuUtilization, double processCpuUtilization) {
        advanceWindow();
        if (processCpuUtilization >= MIN_PROCESS_UTILIZATION
                && (cpuUtilization >= SATURATED_UTILIZATION || readsDelayed)) {
            starvationEndMillis = clock.getMonotonicMillis() + STARVATION_MILLIS;
        }
    }

    /** Returns true while work is late because of the node's own load. */
    public boolean isStarved() {
        return clock.getMonotonicMillis() < starvationEndMillis;
    }

    /** Returns true for every second put of the node's partitions while {@link #isStarved}. */
    public boolean refusesPut() {
        return isStarved() && starvedPutCount.getAndIncrement() % 2 == 0;
    }

    public long getRefusedPutCount() {
        return Math.ceilDiv(starvedPutCount.get(), 2);
    }

    /** Returns a throttle for {@link #reserveCopy}. Sending and receiving each have one. */
    public Throttle createCopyThrottle() {
        return new Throttle(clock, NANOS_PER_SECOND);
    }

    /** Returns the delay after which a copy may transfer {@code byteCount}. It waits only for the copies of its throttle. */
    public synchronized Duration reserveCopy(Throttle throttle, long byteCount) {
        chargeBytes(byteCount);
        Duration delay = throttle.reserveUnits(computeNanos(byteCount, bytesPerSecond));
        limited |= delay.isPositive();
        return delay;
    }

    /** Charges a step of {@code byteCount}, and returns the delay of the caller's next one. */
    public synchronized Duration chargeStep(long byteCount, long minBytesPerSecond) {
        long delayNanos = chargeBytes(byteCount);
        limited |= delayNanos > 0;
        return Duration.ofNanos(Math.min(delayNanos, computeNanos(byteCount, (double) minBytesPerSecond)));
    }

    /** Charges work that paces itself, and returns the nanoseconds for which earlier charges still use the rate. */
    public synchronized long chargeBytes(long byteCount) {
        advanceWindow();
        long nowNanos = clock.getMonotonicNanos();
        long startNanos = Math.max(nextFreeNanos, nowNanos);
        nextFreeNanos = Math.min(startNanos + computeNanos(byteCount, bytesPerSecond), nowNanos + MAX_DEBT_NANOS);
        return startNanos - nowNanos;
    }

    private static long computeNanos(long byteCount, double bytesPerSecond) {
        return (long) ((double) byteCount * NANOS_PER_SECOND / bytesPerSecond);
    }

    private void advanceWindow() {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - windowStartMillis < WINDOW_MILLIS) {
            return;
        }
        readsDelayed = slowReads.endWindow();
        lastLimitedMillis = limited ? windowStartMillis : lastLimitedMillis;
        if (nowMillis - lastLimitedMillis > EXPIRY_MILLIS) {
            bytesPerSecond = INITIAL_BYTES_PER_SECOND;
        } else if (readsDelayed || minQueueingMillis > MAX_QUEUEING_MILLIS) {
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * DECREASE_FACTOR);
        } else if (limited) {
            bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * GROWTH_FACTOR);
        }
        windowStartMillis = nowMillis;
        minQueueingMillis = -1;
        limited = false;
    }
}
