package com.worthwise.testkit.load;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** The Poisson arrival times of open-loop traffic, which do not depend on the system's speed. For one thread. */
public final class ArrivalSchedule {
    /** On an event loop, responses wait behind a burst, and their wait would count as the cluster's latency. */
    private static final int MAX_BURST_COUNT = 32;

    private static final double MAX_INTERVAL_NANOS = 1e17;

    private final double requestsPerSecond;
    private final RandomGenerator random;
    private long nextNanos;

    public ArrivalSchedule(double requestsPerSecond, long startNanos, RandomGenerator random) {
        this.requestsPerSecond = requestsPerSecond;
        this.random = random;
        nextNanos = startNanos + drawIntervalNanos();
    }

    public long getNextNanos() {
        return nextNanos;
    }

    /** Calls {@code sendRequest} with the scheduled times of at most one burst of the requests due by {@code nowNanos}. */
    public void sendDueRequests(long nowNanos, LongConsumer sendRequest) {
        for (int count = 0; count < MAX_BURST_COUNT && nextNanos <= nowNanos; count++) {
            sendRequest.accept(nextNanos);
            nextNanos += drawIntervalNanos();
        }
    }

    private long drawIntervalNanos() {
        return (long) Math.min(MAX_INTERVAL_NANOS, random.nextExponential() * 1e9 / requestsPerSecond);
    }
}
