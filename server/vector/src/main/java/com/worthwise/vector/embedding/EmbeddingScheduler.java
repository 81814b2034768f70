package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.index.AdaptiveEncoder;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.IntervalLimiter;
import com.worthwise.vector.embedding.EmbedderCall.Purpose;
import com.worthwise.vector.embedding.EmbedderCall.Request;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.PendingChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Makes the embedder calls for the chunks of all replicas of a node, and passes each result to the classes that the package
 * comment lists. Thread-safe. It decompresses texts, builds requests and quantizes vectors on the worker pool, because a replica's
 * loop limits the edits of its shard. Its queues are bounded by the replicas' resident chunks.
 */
public final class EmbeddingScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddingScheduler.class);
    private static final long LINGER_MILLIS = 10;
    private static final long LOG_INTERVAL_MILLIS = 10_000;

    /** The interval between server tests that no failed batch prompts. */
    private static final long IDLE_TEST_INTERVAL_MILLIS = 500;

    private static final Duration OUTAGE_CHECK_INTERVAL = Duration.ofMillis(500);

    /** They run on any thread when {@link #isFailing} has changed. */
    final List<Runnable> outageListeners = new CopyOnWriteArrayList<>();

    private final Embedder embedder;
    private final Clock clock;
    private final EventLoop timer;
    private final Executor workers;
    private final AdaptiveEncoder encoder;
    private final VectorMetrics metrics;
    private final ConcurrencyLimit concurrencyLimit;
    private final CallSlots slots;
    private final TaskQueue queue;
    private final RetrySlot retrySlot;
    private final CircuitBreaker breaker = new CircuitBreaker();
    private final OutageTimer outageTimer = new OutageTimer();
    private final ExcerptCheck excerptCheck = new ExcerptCheck();
    private final InputVerdicts verdicts = new InputVerdicts();
    private final CrashBackoff crashBackoff = new CrashBackoff();

    /** The tasks to return to their clients once the lock is released. */
    private List<EmbeddingTask> finishedTasks = new ArrayList<>();

    private long lingerUntilMillis = Long.MIN_VALUE;
    private long nextIdleTestMillis = Long.MIN_VALUE;
    private final IntervalLimiter failureLogLimiter = new IntervalLimiter(LOG_INTERVAL_MILLIS);
    private long wakeUpMillis = Long.MAX_VALUE;
    private boolean outageCheckScheduled;
    private boolean outageReported;

    /** True once all calls have paused for a {@code Retry-After} that an input may have caused. */
    private boolean retryDelayObserved;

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
        slots = new CallSlots(concurrencyLimit, maxCallCount);
        queue = new TaskQueue(embedder, crashBackoff, this::finishTask);
        retrySlot = new RetrySlot(queue, crashBackoff, this::finishTask);
    }

    /** Returns true if no call has succeeded for so long that the node's replicas should let a peer embed. */
    boolean isFailing() {
        return outageTimer.isFailing();
    }

    /** Returns true if a call has succeeded in the last few seconds. */
    synchronized boolean isResponsive() {
        return outageTimer.isResponsive(clock.getMonotonicMillis());
    }

    synchronized int getCallLimit() {
        return concurrencyLimit.getLimit();
    }

    void submitTasks(List<EmbeddingTask> tasks) {
        workers.execute(() -> {
            tasks.forEach(EmbeddingTask::resetInput);
            queueTasks(tasks);
            startCalls();
        });
    }

    /** Prevents further calls for {@code task}. Returns false if one is in flight, after which the task is returned. */
    synchronized boolean withdrawTask(EmbeddingTask task) {
        task.withdrawn = true;
        queue.removeTask(task);
        retrySlot.removeTask(task);
        excerptCheck.removeTask(task);
        return !task.inFlight;
    }

    /** Offers the {@code text} of a {@code chunk} that a peer embeds, so that a failing node without tasks can notice a recovery. */
    synchronized void offerTestChunk(PendingChunk chunk, ChunkText text) {
        long nowMillis = clock.getMonotonicMillis();
        boolean reserved = !slots.hasSharedSlot();
        if (isFailing()
                && queue.isEmpty()
                && nowMillis >= Math.max(nextIdleTestMillis, breaker.getResumeMillis())
                && chunk.failureHistory == null
                && !crashBackoff.hasRecentCrash(chunk.getWorkspaceKey(), nowMillis)
                && (!reserved || slots.hasReservedSlot(nowMillis))) {
            nextIdleTestMillis = nowMillis + concurrencyLimit.getOverdueMillis();
            EmbedderCall call = registerCall(
                    new Request(Purpose.SERVER_TEST, List.of(), text.decompressText()), reserved, nowMillis);
            workers.execute(() -> sendCall(call));
        }
    }

    private synchronized void queueTasks(List<EmbeddingTask> tasks) {
        if (queue.countSharedTasks() == 0) {
            lingerUntilMillis = clock.getMonotonicMillis() + LINGER_MILLIS;
        }
        for (EmbeddingTask task : tasks) {
            if (task.withdrawn) {
                continue;
            }
            if (task.retryEntry == null) {
                queue.addTask(task, task.chunk.isOverdue());
                if (breaker.getFailureCount() > 0) {
                    startOutageTimer(clock.getMonotonicMillis());
                }
                // A handover has withdrawn this chunk and its excerpt, so the chunk would otherwise test the server.
                if (task.hasFailed() && breaker.getFailureCount() > 0) {
                    excerptCheck.recordChunkFailure(task, true, clock.getMonotonicMillis());
                }
            } else {
                retrySlot.addTask(task);
            }
        }
    }

    private void startCalls() {
        returnFinishedTasks();
        for (EmbedderCall call = prepareCall(); call != null; call = prepareCall()) {
            sendCall(call);
        }
        returnFinishedTasks();
    }

    private void returnFinishedTasks() {
        List<EmbeddingTask> tasks;
        synchronized (this) {
            if (finishedTasks.isEmpty()) {
                return;
            }
            tasks = finishedTasks;
            finishedTasks = new ArrayList<>();
        }
        Map<EmbeddingTask.Client, List<EmbeddingTask>> tasksByClient = new LinkedHashMap<>();
        for (EmbeddingTask task : tasks) {
            tasksByClient.computeIfAbsent(task.client, _ -> new ArrayList<>()).add(task);
        }
        tasksByClient.forEach(EmbeddingTask.Client::returnTasks);
    }

    private synchronized @Nullable EmbedderCall prepareCall() {
        if (queue.isEmpty() && !retrySlot.hasDueCall()) {
            return null;
        }
        long nowMillis = clock.getMonotonicMillis();
        boolean reserved = !slots.hasSharedSlot();
        if (reserved && !slots.hasReservedSlot(nowMillis)) {
            scheduleWakeUp(slots.findNextOverdueMillis(nowMillis), nowMillis);
            return null;
        }
        boolean full = queue.countSharedTasks() >= embedder.getMaxBatchInputs();
        long startMillis = full ? breaker.getResumeMillis() : Math.max(breaker.getResumeMillis(), lingerUntilMillis);
        if (startMillis > nowMillis) {
            scheduleWakeUp(startMillis, nowMillis);
            return null;
        }
        Request request = selectRequest(reserved, nowMillis);
        if (request == null) {
            scheduleWakeUp(queue.getReleaseMillis(), nowMillis);
            return null;
        }
        if (full) {
            lingerUntilMillis = nowMillis + LINGER_MILLIS;
        }
        return registerCall(request, reserved, nowMillis);
    }

    private @Nullable Request selectRequest(boolean reserved, long nowMillis) {
        Request request = excerptCheck.takeRequest(false, nowMillis, concurrencyLimit.getOverdueMillis());
        if (request == null && (breaker.getFailureCount() == 0 || queue.isEmpty())) {
            request = retrySlot.takeRequest(nowMillis);
        }
        if (request == null) {
            request = takeBatch(reserved, !excerptCheck.isInFlight(nowMillis), nowMillis);
        }
        if (request != null) {
            return request;
        }
        long nextCheckMillis = Math.max(nextIdleTestMillis, excerptCheck.getOverdueMillis());
        if (nowMillis < nextCheckMillis) {
            scheduleWakeUp(nextCheckMillis, nowMillis);
            return null;
        }
        return excerptCheck.takeRequest(true, nowMillis, concurrencyLimit.getOverdueMillis());
    }

    private @Nullable Request takeBatch(boolean reserved, boolean isolatedAllowed, long nowMillis) {
        List<EmbeddingTask> batch =
                queue.takeBatch(slots.listBlockingWorkspaces(nowMillis), reserved, isolatedAllowed, nowMillis);
        Purpose purpose = batch.stream().anyMatch(queue::isSuspect) ? Purpose.SUSPECT_CHUNKS : Purpose.NEW_CHUNKS;
        return batch.isEmpty() ? null : new Request(purpose, batch, null);
    }

    private EmbedderCall registerCall(Request request, boolean reserved, long nowMillis) {
        EmbedderCall call = new EmbedderCall(
                request, nowMillis, slots.getCallCount() + 1, reserved, breaker.getFailureCount() == 0);
        call.tasks.forEach(task -> task.inFlight = true);
        slots.addCall(call);
        if (call.purpose != Purpose.RETRY) {
            breaker.recordStart(nowMillis + concurrencyLimit.getOverdueMillis());
        }
        if (call.isExpectedToSucceed()) {
            startOutageTimer(nowMillis);
        }
        return call;
    }

    private void sendCall(EmbedderCall call) {
        List<ByteString> inputs = call.testInput != null
                ? List.of(call.testInput)
                : call.tasks.stream().map(task -> task.fitNextInput(embedder)).toList();
        call.sizeBytes = inputs.stream().mapToInt(ByteString::size).sum();
        embedder.embedTexts(inputs)
                .whenComplete((vectors, failure) -> workers.execute(() -> {
                    if (failure != null) {
                        recordFailure(call, Futures.unwrapFailure(failure));
                    } else {
                        for (int index = 0; index < call.tasks.size(); index++) {
                            call.tasks.get(index).recordVector(vectors.get(index), embedder, encoder);
                        }
                        recordSuccess(call);
                    }
                    startCalls();
                }));
    }

    private synchronized void recordSuccess(EmbedderCall call) {
        long nowMillis = clock.getMonotonicMillis();
        boolean overdue = slots.isOverdue(call, nowMillis);
        outageTimer.recordSuccess(nowMillis - call.startMillis, slots.recordSuccess(call, nowMillis), nowMillis);
        slots.removeCall(call);
        updateOutageState();
        breaker.recordSuccess();
        excerptCheck.recordResult(call, true);
        verdicts.recordSuccess(call, nowMillis);
        if (overdue && call.purpose == Purpose.SERVER_TEST) {
            verdicts.discardEvidence();
        }
        if (crashBackoff.recordSuccess(call, overdue, nowMillis)) {
            queue.undoHalving();
        }
        if (call.purpose == Purpose.RETRY) {
            retrySlot.recordSuccess(call, overdue, nowMillis);
        } else if (call.purpose != Purpose.SERVER_TEST) {
            queue.recordSuccess(call);
            concurrencyLimit.recordSuccess(call.startMillis, nowMillis, call.concurrentCount);
            metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
            releaseTasks(call.tasks, true);
        }
    }

    private synchronized void recordFailure(EmbedderCall call, Throwable cause) {
        long nowMillis = clock.getMonotonicMillis();
        EmbeddingException failure = cause instanceof EmbeddingException known
                ? known
                : new EmbeddingException(EmbeddingException.Kind.RETRYABLE, cause.toString());
        slots.removeCall(call);
        excerptCheck.recordResult(call, false);
        if (failureLogLimiter.tryAcquire(nowMillis)) {
            LOGGER.atLevel(failure.getKind() == EmbeddingException.Kind.CONFIGURATION ? Level.ERROR : Level.WARN)
                    .log(
                            "embedder call failed and will be retried: inputCount={} {}",
                            Math.max(1, call.tasks.size()),
                            failure.getMessage());
        }
        switch (call.purpose) {
            case NEW_CHUNKS, SUSPECT_CHUNKS -> recordBatchFailure(call, failure, nowMillis);
            case SERVER_TEST -> {
                nextIdleTestMillis = Math.max(nextIdleTestMillis, nowMillis + IDLE_TEST_INTERVAL_MILLIS);
                recordEndpointFailure(call, failure, nowMillis);
                verdicts.discardEvidence();
                // A proxy can answer 404 while its server restarts.
                if ((failure.mayBeOverload() || failure.getKind() == EmbeddingException.Kind.CONFIGURATION)
                        && !failure.isIndependentOfInput()) {
                    crashBackoff.recordOutage();
                }
            }
            case RETRY -> {
                retrySlot.recordFailure(call, failure, nowMillis);
                if (failure.isIndependentOfInput()) {
                    recordEndpointFailure(call, failure, nowMillis);
                }
            }
        }
    }

    private void recordBatchFailure(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        queue.adaptBatchSize(call, failure, nowMillis);
        if (failure.isIndependentOfInput()) {
            startOutageTimer(nowMillis);
            recordEndpointFailure(call, failure, nowMillis);
            releaseTasks(call.tasks, true);
            return;
        }
        boolean repeated = call.isSuspect() && call.afterSuccess;
        Duration retryDelay = failure.getRetryDelay();
        if (retryDelay != null && retryDelayObserved && breaker.isClosed()) {
            // The input may have caused the requested delay, so only these tasks observe it unless an excerpt fails
            // too.
            call.tasks.forEach(task -> task.resumeMillis = nowMillis + retryDelay.toMillis());
            breaker.countFailure(call, nowMillis);
        } else {
            retryDelayObserved |= retryDelay != null;
            recordEndpointFailure(call, failure, nowMillis);
        }
        call.tasks.forEach(task -> task.getOrCreateHistory(nowMillis));
        // A first quick retryable failure is usually transient, so the batch is repeated undivided.
        if (call.isSuspect()
                || retryDelay != null
                || failure.getKind() != EmbeddingException.Kind.RETRYABLE
                || slots.isOverdue(call, nowMillis)) {
            queue.isolateTasks(call, failure, nowMillis);
        }
        if (repeated && failure.mayBeOverload() && call.hasOneWorkspace()) {
            crashBackoff.recordFailure(call, nowMillis);
        }
        if (call.tasks.size() == 1) {
            verdicts.recordSoloFailure(call, failure, queue.countIsolatedTasks(), nowMillis);
        }
        boolean urgent = breaker.getFailureCount() > 1 || retryDelay != null;
        call.tasks.stream()
                .filter(task -> !task.isFinished())
                .findFirst()
                .ifPresent(task -> excerptCheck.recordChunkFailure(task, urgent, nowMillis));
        // While the breaker is open the tasks rotate, so that no single chunk can keep it open.
        releaseTasks(call.tasks, breaker.isClosed());
    }

    private void recordEndpointFailure(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        if (failure.getRetryDelay() != null) {
            outageTimer.recordRequestedPause();
        }
        boolean open = breaker.recordFailure(call, failure, nowMillis);
        if (open || (!call.isSuspect() && failure.getKind() == EmbeddingException.Kind.RETRYABLE)) {
            concurrencyLimit.recordOverload(call.startMillis, nowMillis);
            metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
        }
    }

    /** Queues the unfinished {@code tasks} again, before or after the others of their workspace, and finishes the rest. */
    private void releaseTasks(List<EmbeddingTask> tasks, boolean first) {
        tasks.stream().filter(EmbeddingTask::isFinished).forEach(this::finishTask);
        for (EmbeddingTask task : first ? tasks.reversed() : tasks) {
            if (task.isFinished()) {
                continue;
            }
            task.inFlight = false;
            queue.addTask(task, first);
        }
    }

    /** A finished task counts as in flight, so that its client waits for it instead of withdrawing it. */
    private void finishTask(EmbeddingTask task) {
        task.inFlight = true;
        excerptCheck.removeTask(task);
        finishedTasks.add(task);
    }

    private void startOutageTimer(long nowMillis) {
        outageTimer.recordStart(nowMillis);
        scheduleOutageCheck();
    }

    private void updateOutageState() {
        long nowMillis = clock.getMonotonicMillis();
        if (outageTimer.updateState(!queue.isEmpty() || slots.getCallCount() > 0, nowMillis)) {
            outageListeners.forEach(Runnable::run);
        }
        if (outageReported != outageTimer.isAlertDue(nowMillis)) {
            outageReported = !outageReported;
            // The gauge counts the failing embedders of the node.
            metrics.embedderOutage.addAndGet(outageReported ? 1 : -1);
        }
        scheduleOutageCheck();
    }

    private void scheduleOutageCheck() {
        if (outageTimer.isWaiting() && !outageCheckScheduled) {
            outageCheckScheduled = true;
            timer.schedule(OUTAGE_CHECK_INTERVAL, () -> {
                synchronized (this) {
                    outageCheckScheduled = false;
                    updateOutageState();
                }
            });
        }
    }

    private void scheduleWakeUp(long dueMillis, long nowMillis) {
        if (dueMillis < wakeUpMillis) {
            wakeUpMillis = dueMillis;
            timer.schedule(Duration.ofMillis(dueMillis - nowMillis), () -> {
                synchronized (this) {
                    if (wakeUpMillis != dueMillis) {
                        // An earlier wake-up has superseded this one.
                        return;
                    }
                    wakeUpMillis = Long.MAX_VALUE;
                }
                startCalls();
            });
        }
    }
}
