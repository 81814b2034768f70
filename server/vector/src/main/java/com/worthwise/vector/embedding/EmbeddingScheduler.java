package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.RefusalCheck;
import com.worthwise.index.AdaptiveEncoder;
import com.worthwise.index.VectorCodec;
import com.worthwise.routing.FairQueue;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.vector.metrics.VectorMetrics;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Batches the chunks of all replicas of a node into embedder calls, taking from each workspace in turn. Thread-safe. It
 * decompresses texts, builds requests and quantizes vectors on the worker pool, because a replica's loop limits the
 * edits of its shard. Its queue is bounded by the replicas' resident chunks.
 *
 * <p>A task is retried until it succeeds, is rejected or is withdrawn. After a failure that an input may have caused,
 * the batch is divided by workspace and then halved, and {@link EmbeddingTask} handles a single input that fails. Other
 * failures pause all calls, and make batches smaller if they persist.
 *
 * <p>An input can cause those too, through a content filter or a worker that crashes. So a batch that keeps failing is divided
 * in the same way, and a probe decides whether calls pause.
 */
public final class EmbeddingScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddingScheduler.class);
    private static final long LINGER_MILLIS = 10;
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(50, 2000);

    /** For a task after whose input the probe failed too. That input may be what takes the server down. */
    private static final RetryPolicy SUSPECT_RETRY_POLICY = RetryPolicy.ofMillis(1000, 60_000);

    private static final long MAX_INPUT_BACKOFF_MILLIS = 200;
    private static final long CONFIGURATION_BACKOFF_MILLIS = 5000;
    private static final long MAX_REQUESTED_BACKOFF_MILLIS = 120_000;
    private static final long LOG_INTERVAL_MILLIS = 10_000;
    private static final int MIN_BATCH_BYTES = 2048;

    /** After this many consecutive timeouts or refusals, the size of the batches may be their cause. */
    private static final int OVERSIZE_FAILURE_COUNT = 3;

    /** More consecutive failures than halving a batch explains, which suggests that the server is broken. */
    private static final int SERVER_FAILURE_COUNT = 12;

    private final Embedder embedder;
    private final Clock clock;
    private final EventLoop timer;
    private final Executor workers;
    private final AdaptiveEncoder encoder;
    private final VectorMetrics metrics;
    private final ConcurrencyLimit concurrencyLimit;
    private final int maxCallCount;
    private final FairQueue<EmbeddingTask> queue = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    final EmbedderHealth health = new EmbedderHealth();

    private int callCount;

    /** The calls in flight whose tasks have failed ambiguously. They can hang, so they never hold the only slot. */
    private final List<Call> suspectCalls = new ArrayList<>();

    private @Nullable Call reservedCall;
    private long batchBytesLimit;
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
        this.maxCallCount = maxCallCount;
        concurrencyLimit = new ConcurrencyLimit(maxCallCount);
        batchBytesLimit = embedder.getMaxBatchBytes();
    }

    void submitTasks(List<EmbeddingTask> tasks) {
        workers.execute(() -> queueTasks(tasks));
    }

    private void queueTasks(List<EmbeddingTask> tasks) {
        for (EmbeddingTask task : tasks) {
            task.resetInput();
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
            List<ByteString> texts = call.probe
                    ? List.of(RefusalCheck.createProbeText(
                            clock,
                            call.tasks.isEmpty() ? 0 : call.tasks.getFirst().getPaddedProbeBytes()))
                    : call.tasks.stream().map(EmbeddingTask::getNextInput).toList();
            embedder.embedTexts(texts)
                    .whenComplete((vectors, failure) -> workers.execute(() -> finishCall(
                            failure == null
                                    ? recordVectors(call, vectors)
                                    : recordFailure(call, Futures.unwrapFailure(failure)))));
        }
    }

    private List<EmbeddingTask> recordVectors(Call call, List<float[]> vectors) {
        for (int index = 0; index < call.tasks.size(); index++) {
            call.tasks.get(index).recordVector(vectors.get(index), encoder);
        }
        return recordSuccess(call);
    }

    private synchronized @Nullable Call prepareCall() {
        int maxSharedCount = maxCallCount > 2 && !suspectCalls.isEmpty() ? maxCallCount - 1 : maxCallCount;
        int limit = Math.min(maxSharedCount, concurrencyLimit.getLimit() + Math.min(1, suspectCalls.size()));
        // One more slot is reserved for workspaces without a suspect call, because one page can have many inputs that
        // hang.
        boolean reservedSlot =
                callCount >= limit && callCount < maxCallCount && reservedCall == null && !suspectCalls.isEmpty();
        if (callCount >= limit && !reservedSlot) {
            return null;
        }
        if (!health.isProbeDue()
                && (queue.isEmpty() || health.isFailing() || (reservedSlot && !skipSuspectWorkspaces()))) {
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
        if (health.isProbeDue()) {
            health.startProbe();
            return new Call(List.of(), nowMillis, ++callCount, true, false);
        }
        if (full) {
            lingerUntilMillis = nowMillis + LINGER_MILLIS;
        }
        List<EmbeddingTask> batch = takeBatch(reservedSlot);
        boolean suspect = batch.stream().anyMatch(task -> task.ambiguousFailureCount > 0 || task.chunk.isRetry());
        Call call = new Call(batch, nowMillis, ++callCount, batch.getFirst().isProbing(), suspect);
        if (suspect) {
            suspectCalls.add(call);
        }
        if (reservedSlot) {
            reservedCall = call;
        }
        return call;
    }

    /** Returns false if every workspace in the queue has a suspect call in flight. */
    private boolean skipSuspectWorkspaces() {
        return queue.skipWorkspaces(suspectCalls.stream()
                .flatMap(call -> call.tasks.stream())
                .map(EmbeddingTask::getWorkspaceKey)
                .collect(Collectors.toSet()));
    }

    private void wakeUp() {
        synchronized (this) {
            wakeUpMillis = Long.MAX_VALUE;
        }
        startCalls();
    }

    private List<EmbeddingTask> takeBatch(boolean oneWorkspace) {
        EmbeddingTask first = queue.takeNext();
        first.inFlight = true;
        boolean isolated = first.isolationSize > 0 || oneWorkspace;
        int maxSize = first.isolationSize > 0 ? first.isolationSize : embedder.getMaxBatchInputs();
        List<EmbeddingTask> batch = new ArrayList<>(List.of(first));
        long batchBytes = first.getNextInput().size();
        while (batch.size() < maxSize && !queue.isEmpty()) {
            EmbeddingTask task = isolated ? queue.peekWorkspace(first.getWorkspaceKey()) : queue.peekNext();
            if (task == null
                    || task.isolationSize != first.isolationSize
                    || batchBytes + task.getNextInput().size() > batchBytesLimit) {
                break;
            }
            if (isolated) {
                queue.removeElement(task);
            } else {
                queue.takeNext();
            }
            task.inFlight = true;
            batchBytes += task.getNextInput().size();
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

    private synchronized List<EmbeddingTask> recordSuccess(Call call) {
        releaseSlot(call);
        health.recordSuccess();
        if (call.tasks.isEmpty()) {
            return List.of();
        }
        consecutiveFailureCount = 0;
        batchBytesLimit = Math.min(embedder.getMaxBatchBytes(), batchBytesLimit + batchBytesLimit / 16);
        concurrencyLimit.recordSuccess(call.startMillis, clock.getMonotonicMillis(), call.concurrentCount);
        metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
        return requeueTasks(call);
    }

    private void releaseSlot(Call call) {
        callCount--;
        suspectCalls.remove(call);
        if (call.equals(reservedCall)) {
            reservedCall = null;
        }
        if (call.tasks.isEmpty()) {
            health.finishProbe();
        }
    }

    /** Queues the unfinished tasks again, and returns the others. Those stay in flight, so that their clients wait. */
    private List<EmbeddingTask> requeueTasks(Call call) {
        List<EmbeddingTask> finishedTasks = new ArrayList<>();
        for (EmbeddingTask task : call.tasks.reversed()) {
            if (task.isFinished()) {
                finishedTasks.add(task);
            } else {
                task.inFlight = false;
                queue.addFirst(task);
            }
        }
        return finishedTasks.reversed();
    }

    /** Returns the finished tasks of {@code call}. */
    private synchronized List<EmbeddingTask> recordFailure(Call call, Throwable failure) {
        releaseSlot(call);
        long nowMillis = clock.getMonotonicMillis();
        EmbeddingException exception = failure instanceof EmbeddingException known
                ? known
                : new EmbeddingException(EmbeddingException.Kind.RETRYABLE, failure.toString());
        if (nowMillis >= nextLogMillis) {
            nextLogMillis = nowMillis + LOG_INTERVAL_MILLIS;
            LOGGER.atLevel(exception.getKind() == EmbeddingException.Kind.CONFIGURATION ? Level.ERROR : Level.WARN)
                    .log(
                            "embedder call failed and will be retried: inputCount={} {}",
                            Math.max(1, call.tasks.size()),
                            exception.getMessage());
        }
        EmbeddingException.Kind kind = exception.getKind();
        boolean ambiguous = !kind.dependsOnInput() && !exception.isThrottling();
        if (call.tasks.isEmpty() || (ambiguous && call.probe)) {
            return recordProbeFailure(call, exception, nowMillis);
        }
        if (call.probe && kind == EmbeddingException.Kind.INPUT) {
            health.recordProbeFailure(nowMillis);
        } else if (exception.isThrottling() && !exception.isRateLimited()) {
            health.recordThrottling(nowMillis);
        }
        boolean inputSuspected =
                kind.dependsOnInput() || (ambiguous && (call.suspect || kind == EmbeddingException.Kind.CONFIGURATION));
        countFailure(call, kind, nowMillis);
        if (ambiguous) {
            call.tasks.forEach(task -> task.ambiguousFailureCount++);
        }
        if (!ambiguous || !inputSuspected) {
            pauseCalls(call, exception, nowMillis);
        } else if (call.tasks.size() > 1 || call.tasks.getFirst().chunk.isRetry()) {
            health.requestProbe();
        }
        if (kind == EmbeddingException.Kind.REQUEST_TOO_LARGE
                || (kind == EmbeddingException.Kind.RETRYABLE && consecutiveFailureCount >= OVERSIZE_FAILURE_COUNT)) {
            long callBytes = call.tasks.stream()
                    .mapToLong(task -> task.getNextInput().size())
                    .sum();
            batchBytesLimit = Math.clamp(callBytes / 2, MIN_BATCH_BYTES, batchBytesLimit);
        }
        EmbeddingTask first = call.tasks.getFirst();
        if (inputSuspected) {
            boolean oneWorkspace =
                    call.tasks.stream().allMatch(task -> task.getWorkspaceKey().equals(first.getWorkspaceKey()));
            call.tasks.forEach(
                    task -> task.isolationSize = oneWorkspace ? (call.tasks.size() + 1) / 2 : call.tasks.size());
        }
        if (inputSuspected && call.tasks.size() == 1) {
            boolean probeFailed = first.isProbing();
            first.recordRefusal(kind);
            if (probeFailed && !first.withdrawn) {
                deferTask(first, RETRY_POLICY.getDelay(first.probeFailureCount));
                return List.of();
            }
        }
        return requeueTasks(call);
    }

    private List<EmbeddingTask> recordProbeFailure(Call call, EmbeddingException exception, long nowMillis) {
        if (!exception.isRateLimited()) {
            health.recordProbeFailure(nowMillis);
        }
        consecutiveFailureCount++;
        pauseCalls(call, exception, nowMillis);
        if (call.tasks.isEmpty() || call.tasks.getFirst().withdrawn) {
            return call.tasks;
        }
        EmbeddingTask task = call.tasks.getFirst();
        boolean padded = task.getPaddedProbeBytes() > 0;
        task.recordRefusal(exception.getKind());
        if (padded) {
            // The short probe before it succeeded, so the server is overloaded and the input did not crash it.
            deferTask(task, RETRY_POLICY.getDelay(task.ambiguousFailureCount));
            return List.of();
        }
        // The delays differ, so that a harmless input is not always sent together with one that takes the server down.
        Duration delay = SUSPECT_RETRY_POLICY.getDelay(task.probeFailureCount);
        long jitterMillis = Math.floorMod(HashCommon.mix(task.chunk.getHash().low() + nowMillis), delay.toMillis());
        deferTask(task, delay.plusMillis(jitterMillis));
        return List.of();
    }

    private void countFailure(Call call, EmbeddingException.Kind kind, long nowMillis) {
        // An input that failed alone before says nothing new about the server. Calls in flight together count once.
        EmbeddingTask first = call.tasks.getFirst();
        if (kind.dependsOnInput()
                ? first.isProbing() || (first.isolationSize != 1 && !first.chunk.isRetry())
                : call.startMillis >= lastBackoffStartMillis) {
            consecutiveFailureCount++;
            lastBackoffStartMillis = nowMillis + 1;
        }
    }

    private void pauseCalls(Call call, EmbeddingException exception, long nowMillis) {
        if (exception.getKind().dependsOnInput() && consecutiveFailureCount < SERVER_FAILURE_COUNT) {
            return;
        }
        long backoffMillis = switch (exception.getKind()) {
            case INPUT, INPUT_TOO_LONG, REQUEST_TOO_LARGE -> MAX_INPUT_BACKOFF_MILLIS;
            case RETRYABLE -> RETRY_POLICY.getDelay(consecutiveFailureCount).toMillis();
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

    private void deferTask(EmbeddingTask task, Duration delay) {
        task.inFlight = false;
        timer.schedule(delay, () -> {
            synchronized (this) {
                if (!task.withdrawn) {
                    queue.addFirst(task);
                }
            }
            startCalls();
        });
    }

    /** A {@code probe} has one task that needs it, or none if {@link EmbedderHealth} does. */
    private record Call(
            List<EmbeddingTask> tasks, long startMillis, int concurrentCount, boolean probe, boolean suspect) {}
}
