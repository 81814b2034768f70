package com.worthwise.control;

/** An exponential moving average of a rate. It starts at 0, so only sustained load approaches the true rate. */
final class MovingAverage {
    private final double windowMillis;
    private double value;
    private long updateMillis;

    MovingAverage(long windowMillis, long nowMillis) {
        this.windowMillis = (double) Math.max(1, windowMillis);
        updateMillis = nowMillis;
    }

    void addSample(long rate, long nowMillis) {
        value += ((double) rate - value) * Math.min(1, (double) (nowMillis - updateMillis) / windowMillis);
        updateMillis = nowMillis;
    }

    double getValue() {
        return value;
    }
}
