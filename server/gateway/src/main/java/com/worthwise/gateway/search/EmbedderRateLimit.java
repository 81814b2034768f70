package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.routing.queue.CounterHistory;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the queries below the rate at which an embedder has answered with {@code Retry-After}, by refusing those of the busiest
 * workspaces. Such a server has no queue whose delay could steer a limit, and it refuses the queries of all workspaces alike. Not
 * thread-safe.
 */
final class EmbedderRateLimit {
    private static final long WINDOW_MILLIS = 1000;
    private static final double RATE_SHARE = 0.8;

    /** A workspace may send this many queries in a window, whatever the others send. */
    private static final int GUARANTEED_QUERY_COUNT = 6;

    private static final int MAX_WORKSPACE_COUNT = 4096;

    /** The limit lasts this long, and twice as long each time that the server refuses again soon after its end. */
    private static final long MIN_DURATION_MILLIS = 20_000;

    private static final long MAX_DURATION_MILLIS = 320_000;

    private final CounterHistory answers = new CounterHistory(WINDOW_MILLIS, 0);
    private final Map<ByteString, Integer> queryCountsByWorkspace = new HashMap<>();
    private double queriesPerMilli;
    private double tokenCount;
    private long refillMillis;
    private long windowEndMillis = Long.MIN_VALUE;
    private long nextDecreaseMillis = Long.MIN_VALUE;
    private long endMillis = Long.MIN_VALUE;
    private long durationMillis = MIN_DURATION_MILLIS;

    void recordAnswer(int queryCount, long nowMillis) {
        answers.recordValue(answers.getValue() + queryCount, nowMillis);
    }

    /** A server that has answered nothing lately is down, or its limit has a longer window, and shows no rate. */
    void recordRetryAfter(long delayMillis, long nowMillis) {
        long answeredCount = answers.getValue() - answers.getEarlierValue(nowMillis);
        if (answeredCount == 0 || nowMillis < nextDecreaseMillis) {
            return;
        }
        durationMillis = nowMillis - MAX_DURATION_MILLIS < endMillis
                ? Math.min(MAX_DURATION_MILLIS, 2 * durationMillis)
                : MIN_DURATION_MILLIS;
        endMillis = nowMillis + durationMillis;
        nextDecreaseMillis = nowMillis + Math.clamp(delayMillis, WINDOW_MILLIS, MIN_DURATION_MILLIS);
        queriesPerMilli = RATE_SHARE * (double) answeredCount / WINDOW_MILLIS;
        tokenCount = 0;
        refillMillis = nowMillis;
    }

    boolean isActive(long nowMillis) {
        return nowMillis < endMillis;
    }

    /** Counts a query and returns true, unless it must be refused. */
    boolean tryAcquire(ByteString workspaceKey, long nowMillis) {
        return tryAcquireToken(workspaceKey, 1, nowMillis);
    }

    /** The same for the retry of a query, which uses none of its workspace's guaranteed count. */
    boolean tryAcquireRetry(ByteString workspaceKey, long nowMillis) {
        return tryAcquireToken(workspaceKey, 0, nowMillis);
    }

    private boolean tryAcquireToken(ByteString workspaceKey, int queryCount, long nowMillis) {
        if (!isActive(nowMillis)) {
            return true;
        }
        if (nowMillis >= windowEndMillis || queryCountsByWorkspace.size() >= MAX_WORKSPACE_COUNT) {
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            queryCountsByWorkspace.clear();
        }
        // A small bucket keeps every window of the server below its limit.
        double maxTokenCount = 1 + (1 - RATE_SHARE) / 2 * queriesPerMilli * WINDOW_MILLIS;
        tokenCount = Math.min(maxTokenCount, tokenCount + (double) (nowMillis - refillMillis) * queriesPerMilli);
        refillMillis = nowMillis;
        if (queryCountsByWorkspace.merge(workspaceKey, queryCount, Integer::sum) > GUARANTEED_QUERY_COUNT
                && tokenCount < 1) {
            return false;
        }
        tokenCount = Math.max(-queriesPerMilli * WINDOW_MILLIS, tokenCount - 1);
        return true;
    }
}
