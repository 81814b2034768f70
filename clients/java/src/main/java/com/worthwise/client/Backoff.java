package com.worthwise.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The delays between the attempts of one request: exponential with jitter, within a total timeout. */
final class Backoff {
    private static final long MAX_DELAY_MILLIS = 2000;
    private static final long MIN_SHARE_MILLIS = 1000;

    private final Sleeper sleeper;
    private final Map<Integer, Integer> failureCountsByGatewayIndex = new HashMap<>();
    private final Duration retryTimeout;
    private final long deadlineNanos;
    private int timeoutCount;
    private long delayMillis = 50;

    @FunctionalInterface
    interface Sleeper {
        void sleepFor(Duration delay) throws InterruptedException;
    }

    Backoff(Duration retryTimeout, Sleeper sleeper) {
        this.sleeper = sleeper;
        this.retryTimeout = retryTimeout;
        deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    }

    /**
     * Returns the timeout of the next attempt. A silent gateway must not use up the total timeout, so a request that can be
     * resent gets half of it, then a quarter and so on, until all gateways but one have timed out. A single
     * URL may be a load balancer's, and counts as two. A conditional write is abandoned only just before the total timeout, and
     * not at all if {@code requestTimeout} is longer than that.
     */
    Duration computeAttemptTimeout(ApiRequest request, Duration requestTimeout, int gatewayCount) {
        boolean conditional = request.effect() == ApiRequest.Effect.CONDITIONAL_WRITE;
        if (conditional && requestTimeout.compareTo(retryTimeout) > 0) {
            return requestTimeout;
        }
        Duration share = conditional
                ? retryTimeout.minusMillis(MIN_SHARE_MILLIS)
                : retryTimeout.minus(request.serverWait()).dividedBy(2L << Math.min(timeoutCount, 32));
        Duration retryStart = request.serverWait().plus(share).plusMillis(delayMillis);
        boolean shortened = request.effect() != ApiRequest.Effect.WRITE
                && timeoutCount < Math.max(1, gatewayCount - 1)
                && share.toMillis() >= MIN_SHARE_MILLIS
                && retryStart.toNanos() < deadlineNanos - System.nanoTime()
                && share.compareTo(requestTimeout) < 0;
        return request.serverWait().plus(shortened ? share : requestTimeout);
    }

    /** Records a lost response or a 5xx. */
    void recordFailure(int gatewayIndex, boolean timedOut) {
        failureCountsByGatewayIndex.merge(gatewayIndex, 1, Integer::sum);
        timeoutCount += timedOut ? 1 : 0;
    }

    int getFailureCount(int gatewayIndex) {
        return failureCountsByGatewayIndex.getOrDefault(gatewayIndex, 0);
    }

    /**
     * Sleeps for at least {@code retryAfter}. Returns false if the next attempt would begin after the timeout, or if the
     * thread is interrupted.
     */
    boolean sleepBeforeRetry(Duration retryAfter) {
        Duration delay = retryAfter.plusMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        if (delay.toNanos() > deadlineNanos - System.nanoTime()) {
            return false;
        }
        try {
            sleeper.sleepFor(delay);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
