package com.worthwise.control.node;

/** An exponential moving average of a rate. It starts at 0, so only sustained load approaches the true rate. */
public final class MovingAverage {
    /** Limits the weight of the first sample after a node was paused or cut off. */
    private static final long MAX_SAMPLE_MILLIS = 1000;

    private final double windowMillis;
    private double value;
    private double sampledWeight;
    private long updateMillis;

    public MovingAverage(long windowMillis, long nowMillis) {
        this.windowMillis = (double) Math.max(1, windowMillis);
        updateMillis = nowMillis;
    }

    public void addSample(long rate, long nowMillis) {
        double weight = Math.min(1, (double) Math.min(MAX_SAMPLE_MILLIS, nowMillis - updateMillis) / windowMillis);
        value += ((double) rate - value) * weight;
        sampledWeight += (1 - sampledWeight) * weight;
        updateMillis = nowMillis;
    }

    public double getValue() {
        return value;
    }

    /** Returns the average of the samples alone, without the bias towards the initial 0. */
    long getUnbiasedValue() {
        return sampledWeight == 0 ? 0 : Math.round(value / sampledWeight);
    }
}
