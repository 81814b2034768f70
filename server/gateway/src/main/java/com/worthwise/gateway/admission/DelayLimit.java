package com.worthwise.gateway.admission;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A limit on running requests that keeps the queueing delay of their resource at a target. Not thread-safe.
 *
 * <p>The delay is the median latency of a period, less the base latency. A period has only requests that started in it, so it shows
 * the effect of the previous change. By Little's law the limit is then scaled by the ratio of the allowed latency to the median.
 *
 * <p>The base latency starts at 0, and rises if the resource is slow but not saturated. That shows in the latency of a request that ran
 * almost alone, in one that is steady below the limit, or in one that has not followed when the limit fell by half. Other gateways can
 * mislead these tests by keeping the resource saturated. So in an overload only the latency at the lowest limit counts, and all gateways
 * forget it at the same wall-clock times.
 */
final class DelayLimit {
    private static final int MAX_SAMPLE_COUNT = 32;

    /** A period needs as many samples as the limit, between this and {@link #fullSampleCount}. */
    private static final int MIN_SAMPLE_COUNT = 4;

    /** Longer than a garbage collection and the burst that follows it. */
    private static final long MIN_LATE_NANOS = 300_000_000;

    /** For this long after a decrease, the limit follows each period at once, in small steps. */
    private static final long CONGESTION_NANOS = 3_000_000_000L;

    /** Below this limit one more request is a large step, which an overloaded resource gets only long after a late period. */
    private static final double MIN_FINE_LIMIT = 3;

    private static final long COARSE_STEP_NANOS = 4_000_000_000L;

    private static final double MIN_DECREASE = 0.93;
    private static final double MAX_CONGESTED_INCREASE = 1.15;

    /** Each increase adds this share of the lowest limit, which makes the limits of competing gateways converge. */
    private static final double ADDITIVE_SHARE = 0.125;

    /** The medians of unequal requests vary in proportion to the base latency. */
    private static final double BASE_TOLERANCE = 1.25;

    /** A latency has followed the limit once it is at most this share of the reference. */
    private static final double FALLEN_SHARE = 0.8;

    /** The times in which other gateways lower their limits too. */
    private static final long FUTILE_NANOS = 600_000_000;

    private static final long OVERLOADED_FUTILE_NANOS = 2_000_000_000;
    private static final long EPOCH_MILLIS = 12_000;

    /** For this long after a test has raised the base, a high latency that is late again shows saturation. */
    private static final long BASE_TRIAL_NANOS = 20_000_000_000L;

    /** A latency below the maximum is steady if it has not risen by the factor in the time. */
    private static final long MAX_STEADY_LATENCY_NANOS = 500_000_000;

    private static final double RISING_FACTOR = 1.75;
    private static final long STEADY_NANOS = 1_500_000_000;

    private static final double ORDINARY_ROUND_NANOS = 40e6;
    private static final int MAX_UNLOADED_COUNT = 4;
    private static final long MIN_STALL_NANOS = 500_000_000;

    /** A period is late if the log has deferred one put for this many that completed. */
    private static final int COMPLETIONS_PER_DEFERRAL = 8;

    private double minLimit;
    private final boolean unlimitedAtRest;
    private final long minPeriodNanos;
    private final int fullSampleCount;
    private double limit;
    private int runningCount;
    private long progressNanos;
    private long sampleNanos;

    private final long[] samples = new long[MAX_SAMPLE_COUNT];
    private int sampleCount;
    private int deferralCount;
    private int refusalCount;
    private int peakCount;
    private long periodStartNanos;
    private long firstSampleStartNanos;

    /** The sum of the durations of the requests that ended in the period. */
    private long busyNanos;

    private double medianNanos;
    private double previousMedianNanos;
    private double baseNanos;
    private double unloadedNanos;
    private long epoch;

    /** The latency before {@link #dropToMinimum}, until the next period ends. Otherwise 0. */
    private double dropLatencyNanos;

    private boolean dropFutile;
    private boolean flooded;
    private long baseTrialEndNanos;
    private long overloadEndNanos;
    private long congestionEndNanos;
    private long saturationEndNanos;
    private boolean deferring;
    private int latePeriodCount;
    private long lateSinceNanos;
    private long lastLateNanos;
    private double firstLateNanos;
    private int decreaseCount;

    /** The state before the decreases that the latency has not followed yet. */
    private @Nullable Reference reference;

    private record Reference(double limit, double latencyNanos, long timeNanos) {}

    /** With an infinite {@code initialLimit}, the limit is finite only while the resource is congested. */
    DelayLimit(double initialLimit, double minLimit, long minPeriodNanos, int fullSampleCount, long nowNanos) {
        limit = initialLimit;
        unlimitedAtRest = Double.isInfinite(initialLimit);
        this.minLimit = minLimit;
        this.minPeriodNanos = minPeriodNanos;
        this.fullSampleCount = fullSampleCount;
        periodStartNanos = nowNanos;
        progressNanos = nowNanos;
        lastLateNanos = nowNanos;
        overloadEndNanos = nowNanos;
        baseTrialEndNanos = nowNanos;
        congestionEndNanos = nowNanos;
        saturationEndNanos = nowNanos;
    }

    double getLimit() {
        return limit;
    }

    /** Returns the part of a finite limit that the current period has used. */
    double getUsedLimit() {
        return Double.isInfinite(limit) ? limit : Math.clamp(peakCount, minLimit, limit);
    }

    /** Returns true if the limit has recently been lowered. */
    boolean isCongested(long nowNanos) {
        return nowNanos - congestionEndNanos < 0;
    }

    /** Returns true if a recent decrease has lowered the latency, which shows that the load causes it. */
    boolean isSaturated(long nowNanos) {
        return nowNanos - saturationEndNanos < 0;
    }

    /** Returns true if requests keep completing, as in no outage, but so slowly that no decrease may have shown its effect yet. */
    boolean isProgressingSlowly(long nowNanos) {
        return isCongested(nowNanos)
                && medianNanos > MAX_STEADY_LATENCY_NANOS
                && nowNanos - sampleNanos < MIN_STALL_NANOS;
    }

    /** Returns true if deferrals caused the latest decrease. The log can then defer every put for a second, whatever its capacity. */
    boolean isDeferring() {
        return deferring;
    }

    void setFlooded(boolean newFlooded, double newMinLimit) {
        flooded = newFlooded;
        minLimit = newMinLimit;
    }

    /** Makes the following periods measure the base latency at the lowest limit. */
    void dropToMinimum(long nowNanos) {
        resetBase();
        limit = minLimit;
        reference = null;
        dropLatencyNanos = medianNanos;
        dropFutile = false;
        congestionEndNanos = nowNanos + CONGESTION_NANOS;
        startPeriod(nowNanos);
    }

    /** Returns true if the latency has not followed the latest {@link #dropToMinimum}, so the running requests have not caused it. */
    boolean wasDropFutile() {
        return dropFutile;
    }

    void raiseLimit(double lowestLimit) {
        limit = Math.max(limit, lowestLimit);
    }

    void markSaturated(long nowNanos) {
        saturationEndNanos = nowNanos + CONGESTION_NANOS;
    }

    void copyBase(DelayLimit source) {
        baseNanos = source.baseNanos;
    }

    /** Starts from the base latency of {@code source}, with a limit that gives the throughput of an ordinary round. */
    void inheritBase(DelayLimit source) {
        baseNanos = Math.min(source.baseNanos, MAX_STEADY_LATENCY_NANOS);
        unloadedNanos = baseNanos;
        limit *= Math.max(1, baseNanos / ORDINARY_ROUND_NANOS);
    }

    private void resetBase() {
        baseNanos = 0;
        unloadedNanos = 0;
    }

    /** Takes the current latency as the base, and continues from {@code newLimit} as if nothing had been late. */
    void restart(double newLimit, long nowNanos) {
        baseNanos = Math.min(previousMedianNanos, medianNanos);
        limit = newLimit;
        reference = null;
        latePeriodCount = 0;
        decreaseCount = 0;
        congestionEndNanos = nowNanos;
        saturationEndNanos = nowNanos;
    }

    void recordStart(long nowNanos) {
        if (runningCount++ == 0) {
            progressNanos = nowNanos;
        }
        peakCount = Math.max(peakCount, runningCount);
    }

    void recordEnd(long durationNanos) {
        runningCount--;
        busyNanos += durationNanos;
    }

    /** Records the latency of a request that began at {@code startNanos}. */
    void recordSample(long startNanos, long latencyNanos, long nowNanos) {
        progressNanos = nowNanos;
        sampleNanos = nowNanos;
        if (startNanos - periodStartNanos >= 0 || Double.isInfinite(limit)) {
            firstSampleStartNanos = sampleCount == 0 ? startNanos : firstSampleStartNanos;
            samples[sampleCount++ % MAX_SAMPLE_COUNT] = latencyNanos;
        }
    }

    /** Records the latency of a request that found {@code requestCount} others. With few, this limit's load has not caused it. */
    void recordConcurrency(long requestCount, long latencyNanos) {
        if (requestCount <= Math.clamp(limit / 4, 1, MAX_UNLOADED_COUNT)) {
            unloadedNanos = (double) latencyNanos;
        }
    }

    /** Records a put that the log has deferred, which needs no base latency to show congestion. */
    void recordDeferral(long nowNanos) {
        progressNanos = nowNanos;
        deferralCount++;
    }

    /** Records a request that ran and was refused for lack of memory or by a store. Its siblings have caused that. */
    void recordRefusal() {
        deferralCount++;
        refusalCount++;
    }

    /** Doubles a limit whose requests yield no samples. They wait for a failed node or for a version, which is no load. */
    void relaxIfStalled(long nowNanos) {
        if (runningCount >= limit
                && (double) (nowNanos - progressNanos) >= Math.max(MIN_STALL_NANOS, 2 * medianNanos)) {
            progressNanos = nowNanos;
            limit *= 2;
            // The requests that have waited for an outage would be late at any limit.
            startPeriod(nowNanos);
        }
    }

    /** Ends the period if it has enough samples. {@code overloaded} is true while requests are refused for this resource. */
    void updateLimit(long targetNanos, boolean overloaded, long wallClockMillis, long nowNanos) {
        if (nowNanos - periodStartNanos < minPeriodNanos
                || sampleCount + deferralCount < Math.clamp(limit, MIN_SAMPLE_COUNT, fullSampleCount)) {
            return;
        }
        if (deferralCount * COMPLETIONS_PER_DEFERRAL > sampleCount) {
            limit = Math.max(minLimit, Math.min(limit, peakCount) * FALLEN_SHARE);
            deferring = refusalCount == 0;
            congestionEndNanos = nowNanos + CONGESTION_NANOS;
            saturationEndNanos = congestionEndNanos;
        } else {
            int count = Math.min(sampleCount, MAX_SAMPLE_COUNT);
            Arrays.sort(samples, 0, count);
            previousMedianNanos = medianNanos;
            // A limit engages only if three quarters are late, so that a hot minority and a pause together do not
            // engage it.
            medianNanos = (double) Math.max(1, samples[Double.isInfinite(limit) ? count / 4 : count / 2]);
            if (dropLatencyNanos > 0) {
                dropFutile = medianNanos > FALLEN_SHARE * dropLatencyNanos;
                dropLatencyNanos = 0;
            }
            if (reference != null && medianNanos <= FALLEN_SHARE * reference.latencyNanos()) {
                saturationEndNanos = nowNanos + CONGESTION_NANOS;
                reference = null;
            }
            updateBase(overloaded, wallClockMillis / EPOCH_MILLIS, nowNanos);
            // In an overload, a gateway with a higher base would otherwise take the capacity of the others.
            double slackNanos = (double) targetNanos / (overloaded ? 4 : 1);
            double ratio = Math.max((double) targetNanos, BASE_TOLERANCE * baseNanos + slackNanos) / medianNanos;
            if (ratio >= 1) {
                increaseLimit(ratio, overloaded, nowNanos);
            } else {
                decreaseLimit(ratio, overloaded, nowNanos);
            }
        }
        startPeriod(nowNanos);
    }

    private void startPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
        peakCount = runningCount;
        busyNanos = 0;
        sampleCount = 0;
        deferralCount = 0;
        refusalCount = 0;
    }

    private void updateBase(boolean overloaded, long currentEpoch, long nowNanos) {
        if (overloaded) {
            if (epoch != currentEpoch || nowNanos - overloadEndNanos > 0) {
                resetBase();
            }
            epoch = currentEpoch;
            overloadEndNanos = nowNanos + CONGESTION_NANOS;
            // The lowest of many medians is far below the typical one, and would hold the limit at its minimum.
            baseNanos -= Math.max(0, baseNanos - medianNanos) / 8;
        } else {
            baseNanos = Math.min(medianNanos, isCongested(nowNanos) ? baseNanos : Math.max(baseNanos, unloadedNanos));
        }
    }

    private void increaseLimit(double ratio, boolean overloaded, long nowNanos) {
        latePeriodCount = 0;
        decreaseCount = 0;
        boolean congested = isCongested(nowNanos);
        if (overloaded && !deferring && limit < MIN_FINE_LIMIT && nowNanos - lastLateNanos < COARSE_STEP_NANOS) {
            return;
        }
        if (2 * peakCount >= limit) {
            // While nothing is refused, a latency just below the target must not hold the limit below the demand.
            double factor = overloaded
                    ? ratio
                    : medianNanos <= BASE_TOLERANCE * baseNanos ? 2 : Math.max(BASE_TOLERANCE, ratio);
            limit *= congested ? Math.min(MAX_CONGESTED_INCREASE, Math.sqrt(factor)) : Math.min(2, factor);
            limit += ADDITIVE_SHARE * minLimit;
        } else if (unlimitedAtRest && !congested && !overloaded) {
            limit = Double.POSITIVE_INFINITY;
        }
        if (reference != null && (limit >= reference.limit() || !congested)) {
            reference = null;
        }
    }

    private void decreaseLimit(double ratio, boolean overloaded, long nowNanos) {
        lastLateNanos = nowNanos;
        if (latePeriodCount++ == 0) {
            lateSinceNanos = firstSampleStartNanos;
            firstLateNanos = medianNanos;
        }
        double usedLimit = Math.clamp(peakCount, minLimit, limit);
        if (!isCongested(nowNanos)) {
            boolean reached = peakCount >= limit;
            if ((nowNanos - lateSinceNanos < MIN_LATE_NANOS && !(overloaded && reached))
                    || (!reached && !overloaded && !isLatencyRising(nowNanos))) {
                return;
            }
            if (!reached && !overloaded && runningCount < peakCount / 2) {
                // When the arrivals stop, only the slowest requests remain to complete.
                return;
            }
            if (!reached) {
                // By Little's law, this many running requests have caused the latency that was measured.
                usedLimit =
                        Math.clamp((double) busyNanos / (double) (nowNanos - periodStartNanos), minLimit, usedLimit);
            }
        }
        // Gateways that take turns at raising their bases would otherwise drive the latency to many seconds.
        boolean misled = nowNanos - baseTrialEndNanos < 0 && medianNanos > MAX_STEADY_LATENCY_NANOS;
        if (misled) {
            markSaturated(nowNanos);
        }
        if (reference == null) {
            double latencyNanos = latePeriodCount > 1 ? Math.min(previousMedianNanos, medianNanos) : medianNanos;
            reference = new Reference(usedLimit, latencyNanos, nowNanos);
        } else if (usedLimit <= Math.max(minLimit, overloaded || misled ? 0 : reference.limit() / 2)) {
            if (nowNanos - reference.timeNanos() >= (overloaded ? OVERLOADED_FUTILE_NANOS : FUTILE_NANOS)) {
                // A flow that stayed at its lowest limit would remain overloaded after its load has fallen.
                boolean yields = overloaded && (unlimitedAtRest || flooded);
                restart(yields ? limit : Math.max(2 * MIN_FINE_LIMIT, reference.limit()), nowNanos);
                baseTrialEndNanos = nowNanos + BASE_TRIAL_NANOS;
            }
            return;
        }
        // The steps grow, so that a latency just above the target is soon found to be the base.
        double factor = Math.min(Math.sqrt(ratio), Math.pow(MIN_DECREASE, ++decreaseCount));
        limit = Math.max(minLimit, usedLimit * Math.max(0.5, factor));
        deferring = false;
        congestionEndNanos = nowNanos + CONGESTION_NANOS;
    }

    /** While the limit is not reached, an overload raises the latency further. A steady one becomes the base. */
    private boolean isLatencyRising(long nowNanos) {
        if (latePeriodCount > 1 && medianNanos >= Math.min(MAX_STEADY_LATENCY_NANOS, RISING_FACTOR * firstLateNanos)) {
            return true;
        }
        if (latePeriodCount > 1 && nowNanos - lateSinceNanos >= STEADY_NANOS) {
            baseNanos = Math.min(firstLateNanos, medianNanos);
            latePeriodCount = 0;
        }
        return false;
    }
}
