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
import org.jspecify.annotations.Nullable;

/**
 * Limits the queries that run at one embedder, and starts the waiting ones from each workspace in turn. Not thread-safe.
 *
 * <p>The server's own queue is not fair, so it must stay short. As many queries and bytes may run as the server has answered within the
 * target latency, which by Little's law keeps their latency there. The target is 700 ms above twice the lowest latency so far, and
 * at most 1.25 s. A workspace with hardly any running query never waits.
 *
 * <p>That limit says nothing about a server that has been idle. So a query is refused only while the {@link SaturationDetector} has
 * seen queueing. Otherwise it starts above the limit after a short wait, in which a saturated server would have shown itself.
 */
final class EmbeddingQueue<T extends EmbeddingQueue.Entry> {
    private static final long MAX_QUEUEING_MILLIS = 700;
    private static final long MAX_TARGET_MILLIS = 1250;
    private static final int MIN_RUNNING_LIMIT = 16;
    private static final int MIN_RUNNING_BYTES_LIMIT = 16 << 10;

    /** At a saturated server, {@link #MIN_RUNNING_LIMIT} is lowered to the queries of this time. */
    private static final long MAX_MIN_LIMIT_MILLIS = 1000;

    /** Without saturation, a query waits at most this long, and at most a sixth of its timeout. */
    private static final long MAX_UNSATURATED_WAIT_MILLIS = 350;

    private static final int UNSATURATED_WAIT_DIVISOR = 6;

    /** With saturation, a query is refused after a third of its timeout. */
    private static final int SATURATED_WAIT_DIVISOR = 3;

    /** A workspace may have this many running queries, whatever the limit. */
    private static final int GUARANTEED_RUNNING_COUNT = 2;

    /** A server that has answered nothing for this long is down, and not overloaded. */
    private static final long MAX_SILENCE_MILLIS = 2000;

    private final FairQueue<T> waiting = new FairQueue<>(Entry::getWorkspaceKey);
    private final SaturationDetector detector = new SaturationDetector();
    private final Map<ByteString, Integer> runningCountsByWorkspace = new HashMap<>();

    /** The workspaces that have at least their guaranteed count running. */
    private final Set<ByteString> busyWorkspaceKeys = new HashSet<>();

    private final Deque<Answer> recentAnswers = new ArrayDeque<>();
    private int recentQueryCount;
    private long recentBytes;
    private int runningCount;
    private long runningBytes;
    private long saturatedMinLimit = MIN_RUNNING_LIMIT;
    private long busyStartMillis;
    private long targetMillis = MAX_TARGET_MILLIS;
    private long lastAnswerMillis = Long.MIN_VALUE;

    interface Entry {
        ByteString getWorkspaceKey();

        int getSizeBytes();

        long getArrivalMillis();

        long getTimeoutMillis();
    }

    /** {@code runningCount} is the number of running queries at the start of the call, including its own. */
    record Call(long startMillis, int queryCount, long sizeBytes, int runningCount) {}

    private record Answer(long timeMillis, Call call) {}

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Queues {@code query} and returns true, unless the server is saturated and its workspace's queue is half of the target old. */
    boolean tryAddQuery(T query, long nowMillis) {
        T oldest = waiting.peekWorkspace(query.getWorkspaceKey());
        if (oldest != null && nowMillis - oldest.getArrivalMillis() > targetMillis / 2 && mayRefuse(nowMillis)) {
            // The limit keeps the latency constant, so only refusals show that the overload continues.
            detector.recordSaturation(nowMillis);
            return false;
        }
        waiting.addLast(query);
        return true;
    }

    void removeQuery(T query) {
        waiting.removeElement(query);
    }

    /** Removes the overdue queries at the front of each workspace's queue. During an outage, they keep waiting. */
    List<T> removeOverdueQueries(long nowMillis) {
        if (waiting.isEmpty() || !mayRefuse(nowMillis)) {
            return List.of();
        }
        List<T> queries = waiting.removeLeadingElements(
                query -> nowMillis - query.getArrivalMillis() > query.getTimeoutMillis() / SATURATED_WAIT_DIVISOR);
        if (!queries.isEmpty()) {
            detector.recordSaturation(nowMillis);
        }
        return queries;
    }

    /** Returns the query that {@link #startNext} would start, or null if none may start. */
    @Nullable
    T peekNext(long nowMillis) {
        expireAnswers(nowMillis);
        boolean saturated = detector.isSaturated(nowMillis);
        boolean hasCapacity =
                runningCount < Math.max(saturated ? saturatedMinLimit : MIN_RUNNING_LIMIT, recentQueryCount)
                        && runningBytes < Math.max(MIN_RUNNING_BYTES_LIMIT, recentBytes);
        if (waiting.skipWorkspaces(hasCapacity ? Set.of() : busyWorkspaceKeys)) {
            return waiting.peekNext();
        }
        boolean down = !isAnswering(nowMillis) && busyStartMillis <= nowMillis - MAX_SILENCE_MILLIS;
        return saturated || down ? null : peekDelayedQuery(nowMillis);
    }

    /** Gives the turn to the next workspace whose first query has waited long enough to start above the limit, and returns that query. */
    private @Nullable T peekDelayedQuery(long nowMillis) {
        for (int count = waiting.getWorkspaceCount(); count > 0; count--) {
            T query = waiting.peekNext();
            if (nowMillis - query.getArrivalMillis()
                    >= Math.min(MAX_UNSATURATED_WAIT_MILLIS, query.getTimeoutMillis() / UNSATURATED_WAIT_DIVISOR)) {
                return query;
            }
            waiting.skipWorkspaces(Set.of(query.getWorkspaceKey()));
        }
        return null;
    }

    /** Takes the query of {@link #peekNext}. It counts as running, between its retries too, until {@link #finishQuery}. */
    T startNext(long nowMillis) {
        if (runningCount == 0) {
            busyStartMillis = nowMillis;
        }
        T query = waiting.takeNext();
        changeRunningCount(query, 1);
        return query;
    }

    void finishQuery(T query) {
        changeRunningCount(query, -1);
    }

    /** Describes a call of {@code queries}, which are running. */
    Call describeCall(List<T> queries, long nowMillis) {
        return new Call(
                nowMillis,
                queries.size(),
                queries.stream().mapToLong(Entry::getSizeBytes).sum(),
                runningCount);
    }

    /** Records a successful call. */
    void recordAnswer(Call call, long nowMillis) {
        long latencyMillis = nowMillis - call.startMillis();
        if (detector.recordLatency(latencyMillis, call.runningCount() == call.queryCount(), nowMillis)) {
            recordCongestion(nowMillis);
        }
        saturatedMinLimit = Math.min(
                MIN_RUNNING_LIMIT,
                Math.ceilDiv(call.runningCount() * MAX_MIN_LIMIT_MILLIS, Math.max(1, latencyMillis)));
        targetMillis = Math.min(targetMillis, MAX_QUEUEING_MILLIS + 2 * latencyMillis);
        lastAnswerMillis = nowMillis;
        recentAnswers.add(new Answer(nowMillis, call));
        recentQueryCount += call.queryCount();
        recentBytes += call.sizeBytes();
        expireAnswers(nowMillis);
    }

    /** Records a call that was delayed or refused by the server. While no query waits, that is an outlier. */
    void recordCongestion(long nowMillis) {
        if (!waiting.isEmpty()) {
            detector.recordSaturation(nowMillis);
        }
    }

    private boolean mayRefuse(long nowMillis) {
        return detector.isSaturated(nowMillis) && isAnswering(nowMillis);
    }

    private boolean isAnswering(long nowMillis) {
        return lastAnswerMillis > nowMillis - MAX_SILENCE_MILLIS;
    }

    private void expireAnswers(long nowMillis) {
        while (!recentAnswers.isEmpty() && recentAnswers.getFirst().timeMillis() <= nowMillis - targetMillis) {
            Call call = recentAnswers.removeFirst().call();
            recentQueryCount -= call.queryCount();
            recentBytes -= call.sizeBytes();
        }
    }

    private void changeRunningCount(T query, int delta) {
        ByteString workspaceKey = query.getWorkspaceKey();
        runningBytes += (long) delta * query.getSizeBytes();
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
