package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.index.AdaptiveEncoder;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.vector.metrics.VectorMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Batches the chunks of all replicas of a node into embedder calls, taking from each workspace in turn. Thread-safe. It
 * decompresses texts, builds requests and quantizes vectors on the worker pool, because a replica's loop limits the
 * edits of its shard. Its queue is bounded by the replicas' resident chunks.
 *
 * <p>A task is retried until it succeeds or is withdrawn. After a failure that an input may have caused, the batch is
 * divided by workspace and then halved, and a single input that fails waits longer each time. Other failures pause all
 * calls.
 */
public final class EmbeddingScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddingScheduler.class);
    private static final long LINGER_MILLIS = 10;
    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 2000;
    private static final long MAX_INPUT_BACKOFF_MILLIS = 200;
    private static final long CONFIGURATION_BACKOFF_MILLIS = 5000;
    private static final long MAX_REQUESTED_BACKOFF_MILLIS = 120_000;
    private static final long MAX_QUARANTINE_BACKOFF_MILLIS = 30_000;
    private static final long LOG_INTERVAL_MILLIS = 10_000;
    private static final int QUARANTINE_FAILURE_COUNT = 3;

    /** More consecutive failures than halving a batch explains, which suggests that the server is broken. */
    private static final int SERVER_FAILURE_COUNT = 12;

    private final Embedder embedder;
    private final Clock clock;
    private final EventLoop timer;
    private final Executor workers;
    private final AdaptiveEncoder encoder;
    private final VectorMetrics metrics;
    private final ConcurrencyLimit concurrencyLimit;
    private final FairQueue<EmbeddingTask> queue = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    private int callCount;
    private long successCount;
    private int consecutiveFailureCount;
    private long lastBackoffStartMillis = Long.MIN_VALUE;
    private long pausedUntilMillis = Long.MIN_VALUE;
    private long lingerUntilMillis = Long.MIN_VALUE;
    private long nextLogMillis = Long.MIN_VALUE;
    private long wakeUpMillis = Long.MAX_VALUE;

    public EmbeddingScheduler(
            Embedder embedder,
            VectorCodec codec,
            NodeEnvironment environment,
            int maxCallCount,
            VectorMetrics metrics) {
        this.embedder = embedder;
        this.clock = environment.getClock();
        this.timer = environment.getTimer();
        this.workers = environment.getWorkerExecutor();
        encoder = new AdaptiveEncoder(codec);
        this.metrics = metrics;
        concurrencyLimit = new ConcurrencyLimit(maxCallCount);
    }

    void submitTasks(List<EmbeddingTask> tasks) {
        workers.execute(() -> queueTasks(tasks));
    }

    private void queueTasks(List<EmbeddingTask> tasks) {
        for (EmbeddingTask task : tasks) {
            task.text = task.source.decompressText();
        }
        synchronized (this) {
            if (queue.isEmpty()) {
                lingerUntilMillis = clock.getMonotonicMillis() + LINGER_MILLIS;
            }
            for (EmbeddingTask task : tasks) {
                if (!task.withdrawn) {
                    queue.addLast(task);
                }
            }
        }
        startCalls();
    }

    /** Prevents further calls for {@code task}. Returns false if one is in flight, after which the task is returned. */
    synchronized boolean withdrawTask(EmbeddingTask task) {
        task.withdrawn = true;
        queue.removeElement(task);
        return !task.inFlight;
    }

    private void startCalls() {
        for (Call next = prepareCall(); next != null; next = prepareCall()) {
            Call call = next;
            List<ByteString> texts = new ArrayList<>(call.tasks.size());
            for (EmbeddingTask task : call.tasks) {
                texts.add(task.text);
            }
            embedder.embedTexts(texts)
                    .whenComplete((vectors, failure) -> workers.execute(() -> finishCall(
                            failure == null
                                    ? recordSuccess(call, encodeVectors(vectors))
                                    : recordFailure(call, Futures.unwrapFailure(failure)))));
        }
    }

    private List<ByteString> encodeVectors(List<float[]> vectors) {
        List<ByteString> codes = new ArrayList<>(vectors.size());
        for (float[] vector : vectors) {
            codes.add(UnsafeByteOperations.unsafeWrap(encoder.encodeVector(vector)));
        }
        return codes;
    }

    private synchronized @Nullable Call prepareCall() {
        if (queue.isEmpty() || callCount >= concurrencyLimit.getLimit()) {
            return null;
        }
        long nowMillis = clock.getMonotonicMillis();
        boolean full = queue.getSize() >= embedder.getMaxBatchInputs();
        long startMillis = full ? pausedUntilMillis : Math.max(pausedUntilMillis, lingerUntilMillis);
        if (startMillis > nowMillis) {
            if (startMillis < wakeUpMillis) {
                wakeUpMillis = startMillis;
                timer.schedule(Duration.ofMillis(startMillis - nowMillis), this::wakeUp);
            }
            return null;
        }
        if (full) {
            lingerUntilMillis = nowMillis + LINGER_MILLIS;
        }
        return new Call(takeBatch(), nowMillis, ++callCount);
    }

    private void wakeUp() {
        synchronized (this) {
            wakeUpMillis = Long.MAX_VALUE;
        }
        startCalls();
    }

    private List<EmbeddingTask> takeBatch() {
        EmbeddingTask first = queue.takeNext();
        first.inFlight = true;
        boolean isolated = first.isolationSize > 0;
        int maxSize = isolated ? first.isolationSize : embedder.getMaxBatchInputs();
        List<EmbeddingTask> batch = new ArrayList<>(List.of(first));
        long batchBytes = first.text.size();
        while (batch.size() < maxSize && !queue.isEmpty()) {
            EmbeddingTask task = isolated ? queue.peekWorkspace(first.getWorkspaceKey()) : queue.peekNext();
            if (task == null
                    || task.isolationSize != first.isolationSize
                    || batchBytes + task.text.size() > embedder.getMaxBatchBytes()) {
                break;
            }
            if (isolated) {
                queue.removeElement(task);
            } else {
                queue.takeNext();
            }
            task.inFlight = true;
            batchBytes += task.text.size();
            batch.add(task);
        }
        return batch;
    }

    private void finishCall(List<EmbeddingTask> finishedTasks) {
        Map<EmbeddingTask.Client, List<EmbeddingTask>> tasksByClient = new LinkedHashMap<>();
        for (EmbeddingTask task : finishedTasks) {
            tasksByClient.computeIfAbsent(task.client, _ -> new ArrayList<>()).add(task);
        }
        tasksByClient.forEach(EmbeddingTask.Client::returnTasks);
        startCalls();
    }

    /** Returns the finished tasks. They stay in flight, so that their clients wait for the vectors. */
    private synchronized List<EmbeddingTask> recordSuccess(Call call, List<ByteString> codes) {
        callCount--;
        successCount++;
        consecutiveFailureCount = 0;
        concurrencyLimit.recordSuccess(call.startMillis, clock.getMonotonicMillis(), call.concurrentCount);
        metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
        for (int index = 0; index < call.tasks.size(); index++) {
            call.tasks.get(index).code = codes.get(index);
        }
        return call.tasks;
    }

    /** Queues the tasks of {@code call} again, and returns those that were withdrawn. */
    private synchronized List<EmbeddingTask> recordFailure(Call call, Throwable failure) {
        callCount--;
        long nowMillis = clock.getMonotonicMillis();
        EmbeddingException exception = failure instanceof EmbeddingException known
                ? known
                : new EmbeddingException(EmbeddingException.Kind.RETRYABLE, failure.toString());
        if (nowMillis >= nextLogMillis) {
            nextLogMillis = nowMillis + LOG_INTERVAL_MILLIS;
            LOGGER.atLevel(exception.getKind() == EmbeddingException.Kind.CONFIGURATION ? Level.ERROR : Level.WARN)
                    .log(
                            "embedder call failed and will be retried: inputCount={} {}",
                            call.tasks.size(),
                            exception.getMessage());
        }
        pauseCalls(call, exception, nowMillis);
        boolean inputSuspected = exception.getKind() == EmbeddingException.Kind.INPUT;
        boolean oneWorkspace = call.tasks.stream()
                        .map(EmbeddingTask::getWorkspaceKey)
                        .distinct()
                        .count()
                == 1;
        List<EmbeddingTask> withdrawnTasks = new ArrayList<>();
        for (EmbeddingTask task : call.tasks.reversed()) {
            task.inFlight = false;
            if (task.withdrawn) {
                withdrawnTasks.add(task);
            } else if (inputSuspected && call.tasks.size() == 1) {
                deferTask(task);
            } else {
                if (inputSuspected) {
                    task.isolationSize = oneWorkspace ? (call.tasks.size() + 1) / 2 : call.tasks.size();
                }
                queue.addFirst(task);
            }
        }
        return withdrawnTasks;
    }

    private void pauseCalls(Call call, EmbeddingException exception, long nowMillis) {
        boolean inputSuspected = exception.getKind() == EmbeddingException.Kind.INPUT;
        // An input that failed before says nothing new about the server. Calls that were in flight together count once.
        if (inputSuspected ? call.tasks.getFirst().failureCount == 0 : call.startMillis >= lastBackoffStartMillis) {
            consecutiveFailureCount++;
            lastBackoffStartMillis = nowMillis + 1;
        }
        if (inputSuspected && consecutiveFailureCount < SERVER_FAILURE_COUNT) {
            return;
        }
        long backoffMillis = switch (exception.getKind()) {
            case INPUT -> MAX_INPUT_BACKOFF_MILLIS;
            case RETRYABLE -> computeBackoffMillis(consecutiveFailureCount, MAX_BACKOFF_MILLIS);
            case CONFIGURATION -> CONFIGURATION_BACKOFF_MILLIS;
        };
        Duration requestedDelay = exception.getRetryDelay();
        if (requestedDelay != null) {
            backoffMillis = Math.clamp(requestedDelay.toMillis(), backoffMillis, MAX_REQUESTED_BACKOFF_MILLIS);
        }
        pausedUntilMillis = Math.max(pausedUntilMillis, nowMillis + backoffMillis);
        concurrencyLimit.recordOverload(call.startMillis, nowMillis);
        metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
    }

    private void deferTask(EmbeddingTask task) {
        task.isolationSize = 1;
        task.failureCount++;
        // While nothing else succeeds, the server may be at fault, so the retries stay frequent.
        boolean confirmed = successCount > task.successCountAtFailure;
        task.successCountAtFailure = successCount;
        task.confirmedFailureCount += confirmed ? 1 : 0;
        boolean quarantined = task.confirmedFailureCount >= QUARANTINE_FAILURE_COUNT;
        if (confirmed && task.confirmedFailureCount == QUARANTINE_FAILURE_COUNT) {
            task.client.reportQuarantine(task);
        }
        long maxMillis = quarantined ? MAX_QUARANTINE_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS;
        timer.schedule(Duration.ofMillis(computeBackoffMillis(task.failureCount + 1, maxMillis)), () -> {
            synchronized (this) {
                if (!task.withdrawn) {
                    queue.addFirst(task);
                }
            }
            startCalls();
        });
    }

    private static long computeBackoffMillis(int failureCount, long maxMillis) {
        return Math.min(maxMillis, MIN_BACKOFF_MILLIS << Math.clamp(failureCount - 1, 0, 20));
    }

    private record Call(List<EmbeddingTask> tasks, long startMillis, int concurrentCount) {}
}
