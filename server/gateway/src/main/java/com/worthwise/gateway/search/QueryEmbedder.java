package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.Excerpts;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.RefusalSource;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.LingerPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Embeds concurrent queries in shared calls. Thread-safe. A query whose call failed is retried alone, so that one bad
 * input cannot fail the others twice. An {@link EmbeddingQueue} and an {@link EmbedderRateLimit} decide which queries start. One that they refuse
 * gets 429.
 *
 * <p>A server that refuses one query can answer as one that is down. So a query counts as refused only after several rounds, in
 * which round {@code r} has {@code r} failures of the query and then {@code r} successes of an excerpt of it. A server that fails at
 * random passes four rounds with a probability of at most 2^-20, and one that fails periodically never does.
 */
final class QueryEmbedder {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryEmbedder.class);
    private static final long LOG_INTERVAL_MILLIS = 10_000;

    /** A workspace counts as throttled for this long after a refusal. */
    private static final long THROTTLED_MILLIS = 2000;

    private static final int MAX_CONCURRENT_CALL_COUNT = 64;
    /** Below this many running calls, a query waits for no others. So batches grow with the load, and need no timer. */
    private static final int MAX_UNDELAYED_CALL_COUNT = 4;

    /** A waiting query can start or be refused by its age alone, so the queue is checked at this interval. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private static final long FIRST_RETRY_DELAY_MILLIS = 5;
    private static final long MAX_RETRY_DELAY_MILLIS = 250;

    /** Each is sent after half of the remaining time. */
    private static final int MAX_EARLY_RETRY_COUNT = 2;

    /** A search that has used up its timeout still gets this time for the late check of its model. */
    private static final long MIN_LATE_CHECK_MILLIS = 500;

    private static final int REFUSAL_ROUND_COUNT = 4;

    /** Fewer rounds suffice if the response names the query's length. */
    private static final int NAMED_REFUSAL_ROUND_COUNT = 2;

    private final Embedder embedder;
    private final Clock clock;
    private final EventLoop timer;
    private final CheckTimer checkTimer;
    private final LingerPolicy trigger;
    private final EmbeddingQueue<Query> queue = new EmbeddingQueue<>();
    private final EmbedderRateLimit rateLimit = new EmbedderRateLimit();
    private final Deque<Query> retries = new ArrayDeque<>();
    /** The time of each throttled workspace's latest refusal, oldest first. */
    private final LinkedHashMap<ByteString, Long> refusalMillisByWorkspace = new LinkedHashMap<>();

    private int runningCallCount;
    private boolean pollScheduled;
    private long lastLogMillis = Long.MIN_VALUE;

    private static final class Query implements EmbeddingQueue.Entry {
        final ByteString workspaceKey;
        final long arrivalMillis;
        final long deadlineMillis;
        final ByteString text;
        final RequestTrace trace;
        final CompletableFuture<float[]> vector = new CompletableFuture<>();
        int requiredRoundCount;
        int round = 1;
        int roundCallCount;
        int failedExcerptCount;
        int earlyRetryCount;
        long retryDelayMillis;
        volatile String lastError = "no response";

        Query(ByteString workspaceKey, ByteString text, RequestTrace trace, long arrivalMillis, long deadlineMillis) {
            this.workspaceKey = workspaceKey;
            this.arrivalMillis = arrivalMillis;
            this.deadlineMillis = deadlineMillis;
            this.trace = trace;
            this.text = text;
        }

        @Override
        public ByteString getWorkspaceKey() {
            return workspaceKey;
        }

        @Override
        public int getSizeBytes() {
            return text.size();
        }

        @Override
        public long getArrivalMillis() {
            return arrivalMillis;
        }

        @Override
        public long getTimeoutMillis() {
            return deadlineMillis - arrivalMillis;
        }

        ByteString getNextInput() {
            return isExcerptDue() ? Excerpts.selectExcerpt(text, failedExcerptCount) : text;
        }

        boolean isExcerptDue() {
            return roundCallCount >= round;
        }

        ApiException createError() {
            return new ApiException(ErrorCode.UNAVAILABLE, "the embedder did not embed the query: " + lastError);
        }
    }

    QueryEmbedder(NodeEnvironment environment, Embedder embedder, Duration linger, CheckTimer checkTimer) {
        this.checkTimer = checkTimer;
        clock = environment.getClock();
        this.embedder = embedder;
        timer = environment.getTimer();
        trigger = new LingerPolicy(environment.getTimer(), environment.getClock(), linger, this::flushQueue);
    }

    CompletableFuture<float[]> embedQuery(
            ByteString workspaceKey, ByteString text, RequestTrace trace, long deadlineMillis) {
        Query query = new Query(workspaceKey, text, trace, clock.getMonotonicMillis(), deadlineMillis);
        boolean admitted;
        synchronized (this) {
            admitted = rateLimit.tryAcquire(workspaceKey, query.arrivalMillis)
                    && queue.tryAddQuery(query, query.arrivalMillis);
        }
        if (!admitted) {
            refuseQuery(query);
            return query.vector;
        }
        checkTimer.scheduleCheck(query.vector, deadlineMillis, () -> {
            Duration timeout = Duration.ofMillis(Math.max(0, deadlineMillis - clock.getMonotonicMillis()));
            Futures.failAfterTimeout(query.vector, timer, timeout, query::createError);
            query.vector.whenComplete((_, _) -> removeWaitingQuery(query));
        });
        requestFlush();
        return query.vector;
    }

    /**
     * Runs {@code search}, which embeds its query here. If this node knew no model to compare that with, the result is returned only
     * after a check, because the cluster can have stored its first vectors meanwhile.
     */
    CompletableFuture<SearchResult> runWithModelCheck(
            Supplier<CompletableFuture<SearchResult>> search, long deadlineMillis) {
        if (!embedder.skipsModelCheck()) {
            return search.get();
        }
        return search.get()
                .thenCompose(result -> result.hits().isEmpty()
                        ? CompletableFuture.completedFuture(result)
                        : checkModelLate(deadlineMillis).thenApply(_ -> result));
    }

    private CompletableFuture<?> checkModelLate(long deadlineMillis) {
        return Futures.failAfterTimeout(
                embedder.checkModelLate()
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new ApiException(
                                ErrorCode.UNAVAILABLE,
                                String.valueOf(Futures.unwrapFailure(failure).getMessage())))),
                timer,
                Duration.ofMillis(Math.max(MIN_LATE_CHECK_MILLIS, deadlineMillis - clock.getMonotonicMillis())),
                () -> new ApiException(ErrorCode.UNAVAILABLE, "the embedder did not answer the check of its model"));
    }

    synchronized int countThrottledWorkspaces() {
        expireRefusals(clock.getMonotonicMillis());
        return refusalMillisByWorkspace.size();
    }

    private void expireRefusals(long nowMillis) {
        while (!refusalMillisByWorkspace.isEmpty()
                && refusalMillisByWorkspace.sequencedValues().getFirst() <= nowMillis - THROTTLED_MILLIS) {
            refusalMillisByWorkspace.pollFirstEntry();
        }
    }

    private synchronized void removeWaitingQuery(Query query) {
        queue.removeQuery(query);
    }

    private void refuseQuery(Query query) {
        long nowMillis = clock.getMonotonicMillis();
        synchronized (this) {
            expireRefusals(nowMillis);
            refusalMillisByWorkspace.putLast(query.workspaceKey, nowMillis);
            if (lastLogMillis <= nowMillis - LOG_INTERVAL_MILLIS) {
                lastLogMillis = nowMillis;
                LOGGER.info(
                        "throttling a workspace that exceeds its share of the query embedder: workspace_id={}",
                        ApiException.quoteInput(Keys.getWorkspaceId(query.workspaceKey)));
            }
        }
        query.vector.completeExceptionally(ApiException.ofOverload(
                RefusalSource.EMBEDDER, "the workspace's searches exceed its share of the query embedder"));
    }

    /** Frees the slot of a query that has started, and will not be sent again. */
    private synchronized void finishQuery(Query query) {
        queue.finishQuery(query);
    }

    private void enqueueQuery(Query query) {
        synchronized (this) {
            retries.add(query);
        }
        requestFlush();
    }

    /** The linger bounds the wait for a running call, which is long with a slow embedder. */
    private void requestFlush() {
        boolean delayed;
        synchronized (this) {
            if (queue.isEmpty() && retries.isEmpty()) {
                return;
            }
            delayed = runningCallCount >= MAX_UNDELAYED_CALL_COUNT;
        }
        if (delayed) {
            trigger.requestFlush();
        } else {
            flushQueue();
        }
    }

    private void flushQueue() {
        for (List<Query> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            sendBatch(batch);
        }
        removeOverdueQueries().forEach(this::refuseQuery);
        schedulePoll();
    }

    private synchronized void schedulePoll() {
        if (pollScheduled || queue.isEmpty()) {
            return;
        }
        pollScheduled = true;
        timer.schedule(POLL_INTERVAL, () -> {
            synchronized (this) {
                pollScheduled = false;
            }
            flushQueue();
        });
    }

    private synchronized List<Query> removeOverdueQueries() {
        return queue.removeOverdueQueries(clock.getMonotonicMillis());
    }

    private synchronized List<Query> takeBatch() {
        while (!retries.isEmpty() && retries.getFirst().vector.isDone()) {
            queue.finishQuery(retries.removeFirst());
        }
        if (runningCallCount >= MAX_CONCURRENT_CALL_COUNT) {
            return List.of();
        }
        List<Query> batch = retries.isEmpty() ? startQueries() : List.of(retries.removeFirst());
        runningCallCount += batch.isEmpty() ? 0 : 1;
        return batch;
    }

    private List<Query> startQueries() {
        long nowMillis = clock.getMonotonicMillis();
        List<Query> batch = new ArrayList<>();
        int sizeBytes = 0;
        while (batch.size() < embedder.getMaxBatchInputs()) {
            Query query = queue.peekNext(nowMillis);
            if (query == null || (!batch.isEmpty() && sizeBytes + query.text.size() > embedder.getMaxBatchBytes())) {
                break;
            }
            batch.add(queue.startNext(nowMillis));
            sizeBytes += query.text.size();
        }
        return batch;
    }

    private void sendBatch(List<Query> batch) {
        EmbeddingQueue.Call call;
        synchronized (this) {
            call = queue.describeCall(batch, clock.getMonotonicMillis());
        }
        embedder.embedTexts(batch.stream().map(Query::getNextInput).toList(), createTraceHeaders(batch))
                .whenComplete((vectors, failure) -> {
                    synchronized (this) {
                        runningCallCount--;
                        if (failure == null) {
                            queue.recordAnswer(call, clock.getMonotonicMillis());
                            rateLimit.recordAnswer(batch.size(), clock.getMonotonicMillis());
                        } else if (Futures.unwrapFailure(failure) instanceof EmbeddingException exception
                                && exception.getKind() == EmbeddingException.Kind.RETRYABLE) {
                            queue.recordCongestion(clock.getMonotonicMillis());
                            if (exception.getRetryDelay() != null) {
                                rateLimit.recordRetryAfter(
                                        exception.getRetryDelay().toMillis(), clock.getMonotonicMillis());
                            }
                        }
                    }
                    for (int index = 0; index < batch.size(); index++) {
                        if (failure == null) {
                            handleVector(batch.get(index), vectors.get(index));
                        } else {
                            handleFailure(batch.get(index), batch.size() == 1, Futures.unwrapFailure(failure));
                        }
                    }
                    requestFlush();
                });
    }

    private static Map<String, String> createTraceHeaders(List<Query> batch) {
        for (Query query : batch) {
            if (!query.trace.equals(RequestTrace.NONE)) {
                return RequestTrace.mergeHeaders(
                        batch.stream().map(member -> member.trace).toList());
            }
        }
        return Map.of();
    }

    private void handleVector(Query query, float[] vector) {
        if (!query.isExcerptDue()) {
            finishQuery(query);
            query.vector.complete(vector);
            return;
        }
        if (++query.roundCallCount == 2 * query.round) {
            query.round++;
            query.roundCallCount = 0;
        }
        if (query.round > query.requiredRoundCount) {
            finishQuery(query);
            query.vector.completeExceptionally(new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the embedder refuses this query and accepts others: " + query.lastError));
        } else {
            enqueueQuery(query);
        }
    }

    private void handleFailure(Query query, boolean alone, Throwable failure) {
        query.lastError = String.valueOf(failure.getMessage());
        if (!(failure instanceof EmbeddingException exception)
                || exception.getKind() == EmbeddingException.Kind.MODEL_MISMATCH
                || (query.isExcerptDue()
                        && query.failedExcerptCount > 0
                        && exception.getKind() == EmbeddingException.Kind.CONFIGURATION)) {
            finishQuery(query);
            query.vector.completeExceptionally(query.createError());
            return;
        }
        // A content filter answers as a server does to a wrong key.
        if (alone && exception.getKind() != EmbeddingException.Kind.RETRYABLE) {
            if (!query.isExcerptDue()) {
                query.requiredRoundCount = exception.namesLength() ? NAMED_REFUSAL_ROUND_COUNT : REFUSAL_ROUND_COUNT;
                query.roundCallCount++;
                enqueueQuery(query);
                return;
            }
            query.round = 1;
            query.roundCallCount = 0;
            query.failedExcerptCount++;
        }
        query.retryDelayMillis =
                Math.clamp(2 * query.retryDelayMillis, FIRST_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
        Duration delay =
                Objects.requireNonNullElse(exception.getRetryDelay(), Duration.ofMillis(query.retryDelayMillis));
        // A Retry-After must not keep the slot beyond the query's deadline.
        long remainingMillis = Math.max(0, query.deadlineMillis - clock.getMonotonicMillis());
        if (delay.toMillis() < remainingMillis) {
            timer.schedule(delay, () -> enqueueQuery(query));
        } else if (exception.getRetryDelay() != null && query.earlyRetryCount++ < MAX_EARLY_RETRY_COUNT) {
            timer.schedule(Duration.ofMillis(remainingMillis / 2), () -> retryEarly(query));
        } else {
            finishAtDeadline(query);
        }
    }

    /**
     * A {@code Retry-After} beyond the deadline assumes that the load continues. If the rate limit has lowered it since, the query
     * is admitted again like a new one.
     */
    private void retryEarly(Query query) {
        long nowMillis = clock.getMonotonicMillis();
        boolean limited;
        boolean admitted;
        synchronized (this) {
            limited = rateLimit.isActive(nowMillis);
            admitted = rateLimit.tryAcquireRetry(query.workspaceKey, nowMillis);
        }
        if (limited && admitted) {
            enqueueQuery(query);
            return;
        }
        finishAtDeadline(query);
        if (limited) {
            refuseQuery(query);
        }
    }

    private void finishAtDeadline(Query query) {
        query.vector.whenComplete((_, _) -> {
            finishQuery(query);
            requestFlush();
        });
    }
}
