package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.routing.queue.FairQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the queries that run at one embedder, and starts the waiting ones from each workspace in turn. Not thread-safe.
 *
 * <p>The server's own queue is not fair, so it must stay short. As many queries may run as the server has answered within the
 * target latency, which by Little's law keeps their latency there. The target is 700 ms above twice the lowest latency so far, and
 * at most 1.25 s. A workspace with hardly any running query never waits.
 */
final class EmbeddingQueue<T> {
    private static final long MAX_QUEUEING_MILLIS = 700;
    private static final long MAX_TARGET_MILLIS = 1250;
    private static final int MIN_RUNNING_LIMIT = 16;

    /** A workspace may have this many running queries, whatever the limit. */
    private static final int GUARANTEED_RUNNING_COUNT = 2;

    /** A server that has answered nothing for this long is down, and not overloaded. */
    private static final long MAX_SILENCE_MILLIS = 2000;

    private final Function<T, ByteString> getWorkspaceKey;
    private final ToLongFunction<T> getArrivalMillis;
    private final FairQueue<T> waiting;
    private final Map<ByteString, Integer> runningCountsByWorkspace = new HashMap<>();

    /** The workspaces that have at least their guaranteed count running. */
    private final Set<ByteString> busyWorkspaceKeys = new HashSet<>();

    private final Deque<Answer> recentAnswers = new ArrayDeque<>();
    private int recentQueryCount;
    private int runningCount;
    private long targetMillis = MAX_TARGET_MILLIS;
    private long lastAnswerMillis = Long.MIN_VALUE;

    private record Answer(long timeMillis, int queryCount) {}

    EmbeddingQueue(Function<T, ByteString> getWorkspaceKey, ToLongFunction<T> getArrivalMillis) {
        this.getWorkspaceKey = getWorkspaceKey;
        this.getArrivalMillis = getArrivalMillis;
        waiting = new FairQueue<>(getWorkspaceKey);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Queues {@code query} and returns true, unless an earlier query of its workspace has waited for half of the target. */
    boolean tryAddQuery(T query, long nowMillis) {
        T oldest = waiting.peekWorkspace(getWorkspaceKey.apply(query));
        if (oldest != null
                && nowMillis - getArrivalMillis.applyAsLong(oldest) > targetMillis / 2
                && isAnswering(nowMillis)) {
            return false;
        }
        waiting.addLast(query);
        return true;
    }

    void removeQuery(T query) {
        waiting.removeElement(query);
    }

    /** Removes the overdue queries at the front of each workspace's queue. During an outage, they keep waiting. */
    List<T> removeOverdueQueries(Predicate<T> isOverdue, long nowMillis) {
        return waiting.isEmpty() || !isAnswering(nowMillis) ? List.of() : waiting.removeLeadingElements(isOverdue);
    }

    /** Returns the query that {@link #startNext} would start, or null if none may start. */
    @Nullable
    T peekNext(long nowMillis) {
        expireAnswers(nowMillis);
        boolean hasCapacity = runningCount < Math.max(MIN_RUNNING_LIMIT, recentQueryCount);
        return waiting.skipWorkspaces(hasCapacity ? Set.of() : busyWorkspaceKeys) ? waiting.peekNext() : null;
    }

    /** Takes the query of {@link #peekNext}. It counts as running, between its retries too, until {@link #finishQuery}. */
    T startNext() {
        T query = waiting.takeNext();
        changeRunningCount(query, 1);
        return query;
    }

    void finishQuery(T query) {
        changeRunningCount(query, -1);
    }

    /** Records a successful call. */
    void recordAnswer(int queryCount, long latencyMillis, long nowMillis) {
        targetMillis = Math.min(targetMillis, MAX_QUEUEING_MILLIS + 2 * latencyMillis);
        lastAnswerMillis = nowMillis;
        recentAnswers.add(new Answer(nowMillis, queryCount));
        recentQueryCount += queryCount;
        expireAnswers(nowMillis);
    }

    private boolean isAnswering(long nowMillis) {
        return lastAnswerMillis > nowMillis - MAX_SILENCE_MILLIS;
    }

    private void expireAnswers(long nowMillis) {
        while (!recentAnswers.isEmpty() && recentAnswers.getFirst().timeMillis() <= nowMillis - targetMillis) {
            recentQueryCount -= recentAnswers.removeFirst().queryCount();
        }
    }

    private void changeRunningCount(T query, int delta) {
        ByteString workspaceKey = getWorkspaceKey.apply(query);
        runningCount += delta;
        int count = runningCountsByWorkspace.merge(workspaceKey, delta, Integer::sum);
        if (count == 0) {
            runningCountsByWorkspace.remove(workspaceKey);
        }
        if (count >= GUARANTEED_RUNNING_COUNT) {
            busyWorkspaceKeys.add(workspaceKey);
        } else {
            busyWorkspaceKeys.remove(workspaceKey);
        }
    }
}
