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
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

    /** Status 500 for a long probe can mean overload. It suggests a length limit once it has been consistent for this long. */
    private static final long LENGTH_LIMIT_DELAY_MILLIS = 120_000;

    /** The same for a length that the server has accepted before. */
    private static final long LOWERED_LIMIT_DELAY_MILLIS = 1_800_000;

    private static final Duration PROBE_GRACE_PERIOD = Duration.ofSeconds(5);
    private static final int MAX_SUSPECT_DOCUMENT_COUNT = 1024;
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
    private final CallSlots slots;
    private final FairQueue<EmbeddingTask> queue = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    final EmbedderHealth health = new EmbedderHealth();

    private final CrashBackoff crashBackoff = new CrashBackoff();

    /** The tasks that wait for {@link CrashBackoff#getResumeMillis}. */
    private final FairQueue<EmbeddingTask> heldTasks = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    /** The documents whose last call failed as one with a harmful input does. Their other chunks are suspect too. */
    private final SequencedSet<ByteString> suspectDocumentKeys = new LinkedHashSet<>();

    /** The size of the longest probe that is no longer than an input which the server has accepted. */
    private final AtomicInteger acceptedProbeBytes = new AtomicInteger();

    private boolean lastCallSucceeded = true;
    private long lastFailureMillis = Long.MIN_VALUE;
    private long lastSuccessMillis = Long.MIN_VALUE;
    private long lastInconsistencyMillis = Long.MIN_VALUE;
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
        concurrencyLimit = new ConcurrencyLimit(maxCallCount);
        slots = new CallSlots(concurrencyLimit, maxCallCount);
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
        boolean sizeFailedBefore = call.tasks.stream().anyMatch(EmbeddingTask::isRepeatingFailedSize);
        if (!call.probe) {
            ByteString longestInput = call.tasks.stream()
                    .map(EmbeddingTask::getNextInput)
                    .max(Comparator.comparingInt(ByteString::size))
                    .orElseThrow();
            acceptedProbeBytes.accumulateAndGet(RefusalCheck.computeCoveredProbeBytes(longestInput), Math::max);
        }
        for (int index = 0; index < call.tasks.size(); index++) {
            call.tasks.get(index).recordVector(vectors.get(index), encoder);
        }
        return recordSuccess(call, sizeFailedBefore);
    }

    private synchronized @Nullable Call prepareCall() {
        if (!health.isProbeDue() && (queue.isEmpty() || health.isFailing())) {
            return null;
        }
        long nowMillis = clock.getMonotonicMillis();
        boolean reserved = !slots.hasSharedSlot();
        if (reserved && !slots.hasReservedSlot(nowMillis)) {
            scheduleWakeUp(slots.findNextOverdueMillis(nowMillis), nowMillis);
            return null;
        }
        boolean full = queue.getSize() >= embedder.getMaxBatchInputs();
        long startMillis = full ? pausedUntilMillis : Math.max(pausedUntilMillis, lingerUntilMillis);
        if (startMillis > nowMillis) {
            scheduleWakeUp(startMillis, nowMillis);
            return null;
        }
        List<EmbeddingTask> batch = List.of();
        boolean healthCheck = health.isProbeDue();
        if (healthCheck) {
            health.startProbe();
            if (health.isTrialCallDue()) {
                batch = takeBatch(reserved, nowMillis);
            }
            if (!batch.isEmpty()) {
                health.startTrialCall(nowMillis);
            }
        } else {
            batch = takeBatch(reserved, nowMillis);
            if (batch.isEmpty()) {
                return null;
            }
            if (full) {
                lingerUntilMillis = nowMillis + LINGER_MILLIS;
            }
        }
        Call call = new Call(
                batch,
                nowMillis,
                slots.getCallCount() + 1,
                batch.isEmpty() || batch.getFirst().isProbing(),
                healthCheck,
                batch.stream().anyMatch(this::isSuspect),
                reserved,
                lastCallSucceeded,
                new AtomicLong(nowMillis));
        slots.addCall(call);
        return call;
    }

    private boolean isSuspect(EmbeddingTask task) {
        return task.ambiguousFailureCount > 0 || task.chunk.isRetry() || isInSuspectDocument(task);
    }

    private boolean isInSuspectDocument(EmbeddingTask task) {
        return !suspectDocumentKeys.isEmpty()
                && suspectDocumentKeys.contains(task.chunk.getDocument().getKey());
    }

    /** Returns true if {@code task} must not share a call with another workspace. */
    private boolean needsIsolation(EmbeddingTask task, Set<ByteString> blockingKeys) {
        return task.isolationSize > 0
                || task.chunk.isRetry()
                || isInSuspectDocument(task)
                || blockingKeys.contains(task.getWorkspaceKey())
                || crashBackoff.hasRecentCrash(task.getWorkspaceKey());
    }

    private void scheduleWakeUp(long dueMillis, long nowMillis) {
        if (dueMillis < wakeUpMillis) {
            wakeUpMillis = dueMillis;
            timer.schedule(Duration.ofMillis(dueMillis - nowMillis), this::wakeUp);
        }
    }

    private void wakeUp() {
        synchronized (this) {
            wakeUpMillis = Long.MAX_VALUE;
        }
        startCalls();
    }

    /** Takes the next task outside {@code skippedKeys} that {@link CrashBackoff} lets be sent, or returns null. */
    private @Nullable EmbeddingTask takeFirstTask(Set<ByteString> skippedKeys, long nowMillis) {
        crashBackoff.removeExpiredCrashes(nowMillis);
        while (queue.skipWorkspaces(skippedKeys)) {
            EmbeddingTask task = queue.takeNext();
            if (task.remainingSkipCount > 0) {
                task.remainingSkipCount--;
                queue.addLast(task);
                continue;
            }
            ByteString workspaceKey = task.getWorkspaceKey();
            long resumeMillis = crashBackoff.getResumeMillis(workspaceKey);
            if (!task.isProbing() && crashBackoff.isOutcomeUnknown(task)) {
                health.requestProbe();
                resumeMillis = nowMillis + MAX_INPUT_BACKOFF_MILLIS;
            }
            if (task.chunk.isRetry() && crashBackoff.hasRecentCrash(workspaceKey)) {
                task.inFlight = true;
                task.rejected = true;
                workers.execute(() -> task.client.returnTasks(List.of(task)));
            } else if (resumeMillis > nowMillis && (isSuspect(task) || task.isolationSize > 0)) {
                if (heldTasks.countElements(workspaceKey) == 0) {
                    timer.schedule(Duration.ofMillis(resumeMillis - nowMillis), () -> releaseHeldTasks(workspaceKey));
                }
                heldTasks.addLast(task);
            } else {
                task.inFlight = true;
                return task;
            }
        }
        return null;
    }

    private void releaseHeldTasks(ByteString workspaceKey) {
        synchronized (this) {
            heldTasks.removeWorkspace(workspaceKey).stream()
                    .filter(task -> !task.withdrawn)
                    .forEach(queue::addLast);
        }
        startCalls();
    }

    /** Returns an empty list if no task may use the slot. */
    private List<EmbeddingTask> takeBatch(boolean reserved, long nowMillis) {
        Set<ByteString> blockingKeys = slots.listBlockingWorkspaces(nowMillis);
        Set<ByteString> skippedKeys = reserved
                ? blockingKeys
                : blockingKeys.stream().filter(crashBackoff::hasRecentCrash).collect(Collectors.toSet());
        EmbeddingTask first = takeFirstTask(skippedKeys, nowMillis);
        if (first == null) {
            return List.of();
        }
        boolean isolated = needsIsolation(first, blockingKeys);
        int maxSize = first.isolationSize > 0 ? first.isolationSize : embedder.getMaxBatchInputs();
        List<EmbeddingTask> batch = new ArrayList<>(List.of(first));
        long batchBytes = first.getNextInput().size();
        while (batch.size() < maxSize && (isolated || queue.skipWorkspaces(skippedKeys))) {
            EmbeddingTask task = isolated ? queue.peekWorkspace(first.getWorkspaceKey()) : queue.peekNext();
            if (task == null
                    || task.isolationSize != first.isolationSize
                    || (isolated ? isSuspect(task) != isSuspect(first) : needsIsolation(task, blockingKeys))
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

    private synchronized List<EmbeddingTask> recordSuccess(Call call, boolean sizeFailedBefore) {
        long nowMillis = clock.getMonotonicMillis();
        slots.recordSuccess(call, nowMillis);
        releaseSlot(call);
        health.recordSuccess();
        lastCallSucceeded |= call.startMillis >= lastFailureMillis;
        lastSuccessMillis = nowMillis;
        if (slots.isOverdue(call, nowMillis)) {
            crashBackoff.recordOverdueResponse(call.startMillis);
        }
        crashBackoff.recordSuccess(call.startMillis, nowMillis);
        crashBackoff.removeEmbeddedSuspects(call.tasks);
        if (sizeFailedBefore) {
            lastInconsistencyMillis = nowMillis;
        }
        if (call.suspect && !call.probe) {
            call.tasks.forEach(
                    task -> suspectDocumentKeys.remove(task.chunk.getDocument().getKey()));
        }
        if (call.tasks.isEmpty()) {
            return List.of();
        }
        consecutiveFailureCount = 0;
        batchBytesLimit = Math.min(embedder.getMaxBatchBytes(), batchBytesLimit + batchBytesLimit / 16);
        concurrencyLimit.recordSuccess(call.startMillis, nowMillis, call.concurrentCount);
        metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
        return requeueTasks(call);
    }

    private void releaseSlot(Call call) {
        slots.removeCall(call);
        if (call.healthCheck) {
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
        lastCallSucceeded = false;
        long nowMillis = clock.getMonotonicMillis();
        lastFailureMillis = nowMillis;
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
        boolean unavailable = !kind.dependsOnInput() && !exception.isRateLimited();
        if (call.tasks.isEmpty() || (unavailable && call.probe)) {
            return recordProbeFailure(call, exception, nowMillis);
        }
        if (call.probe && kind == EmbeddingException.Kind.INPUT) {
            health.recordProbeFailure(nowMillis, nowMillis);
        } else if (exception.isThrottling()) {
            health.recordThrottling(nowMillis);
        }
        if (ambiguous && slots.isOverdue(call, nowMillis)) {
            checkSilence(call.startMillis, nowMillis);
        } else if (unavailable && !ambiguous && deferThrottledTasks(call, exception, nowMillis)) {
            return call.tasks.stream().filter(task -> task.withdrawn).toList();
        }
        boolean inputSuspected =
                kind.dependsOnInput() || (ambiguous && (call.suspect || kind == EmbeddingException.Kind.CONFIGURATION));
        countFailure(call, kind, nowMillis);
        if (ambiguous) {
            for (EmbeddingTask task : call.tasks) {
                task.ambiguousFailureCount++;
                task.chunk.failedCallCount += call.afterSuccess ? 1 : 0;
            }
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
        if (inputSuspected || (ambiguous && slots.isOverdue(call, nowMillis))) {
            boolean failedBefore = call.suspect || call.tasks.getFirst().isolationSize > 0;
            if (isolateTasks(call) && !call.probe) {
                recordSuspectFailure(call, ambiguous, failedBefore, exception, nowMillis);
            }
        }
        EmbeddingTask first = call.tasks.getFirst();
        if (call.healthCheck && !call.probe && exception.isRefusal()) {
            call.tasks.forEach(task -> task.chunk.trialIsolationSize = task.isolationSize);
            first.chunk.trialRefusalCount += call.tasks.size() == 1 ? 1 : 0;
        }
        if (inputSuspected && call.probe) {
            recordProbeInputFailure(first, exception, nowMillis);
            if (!first.withdrawn) {
                deferTasks(call, RETRY_POLICY.getDelay((long) first.probeFailureCount + first.paddedProbeFailureCount));
                return List.of();
            }
        } else if (inputSuspected && call.tasks.size() == 1) {
            first.recordInputFailure(exception);
        }
        return requeueTasks(call);
    }

    /** Sends only probes, and hands the shards over unless one succeeds soon. That must not wait for the timeout of a probe. */
    private void checkSilence(long sinceMillis, long nowMillis) {
        if (lastSuccessMillis > sinceMillis) {
            return;
        }
        health.recordProbeFailure(nowMillis, nowMillis);
        timer.schedule(PROBE_GRACE_PERIOD, () -> {
            synchronized (this) {
                if (lastSuccessMillis <= sinceMillis) {
                    health.recordProbeFailure(sinceMillis, clock.getMonotonicMillis());
                }
            }
            startCalls();
        });
    }

    /**
     * Handles a requested retry delay other than a rate limit. An input can cause that too, so a batch that gets it again is divided.
     * Returns true if only the tasks of {@code call} wait, while a probe decides whether all calls pause.
     */
    private boolean deferThrottledTasks(Call call, EmbeddingException exception, long nowMillis) {
        crashBackoff.recordOutage(nowMillis);
        boolean repeated = call.tasks.stream().anyMatch(task -> task.throttled);
        call.tasks.forEach(task -> task.throttled = true);
        if (!repeated) {
            return false;
        }
        health.requestProbe();
        if (!call.afterSuccess && lastSuccessMillis < call.startMillis) {
            // Only probes follow the pause, so the next attempt begins after a success.
            health.recordProbeFailure(nowMillis, nowMillis);
            return false;
        }
        isolateTasks(call);
        Duration delay =
                Collections.max(List.of(RETRY_POLICY.maxDelay(), Objects.requireNonNull(exception.getRetryDelay())));
        deferTasks(call, delay);
        return true;
    }

    /** Divides the batch of {@code call} by workspace, or halves it and returns true if it has one workspace. */
    private static boolean isolateTasks(Call call) {
        ByteString firstKey = call.tasks.getFirst().getWorkspaceKey();
        boolean oneWorkspace =
                call.tasks.stream().allMatch(task -> task.getWorkspaceKey().equals(firstKey));
        call.tasks.forEach(task -> task.isolationSize = oneWorkspace ? (call.tasks.size() + 1) / 2 : call.tasks.size());
        return oneWorkspace;
    }

    private void recordSuspectFailure(
            Call call, boolean ambiguous, boolean failedBefore, EmbeddingException exception, long nowMillis) {
        if (ambiguous) {
            call.tasks.forEach(
                    task -> suspectDocumentKeys.addLast(task.chunk.getDocument().getKey()));
            while (suspectDocumentKeys.size() > MAX_SUSPECT_DOCUMENT_COUNT) {
                suspectDocumentKeys.removeFirst();
            }
        }
        // Under traffic, some new chunk is in flight whenever another node crashes the server. That must not extend a
        // backoff.
        boolean countable = failedBefore
                || !crashBackoff.hasRecentCrash(call.tasks.getFirst().getWorkspaceKey());
        if (call.afterSuccess && (ambiguous ? call.suspect : exception.isModelFailure() && countable)) {
            crashBackoff.recordFailure(call.tasks, nowMillis);
        }
    }

    /** A model failure counts as a length limit only after a control probe, of a length that the server has accepted before. */
    private void recordProbeInputFailure(EmbeddingTask task, EmbeddingException exception, long nowMillis) {
        boolean limitPossible = isLengthLimitPossible(task, exception, nowMillis);
        int controlBytes = Math.min(acceptedProbeBytes.get(), task.getPaddedProbeBytes());
        if (!limitPossible || !exception.isModelFailure() || controlBytes == 0) {
            task.recordProbeFailure(limitPossible);
            return;
        }
        boolean controlFailed = task.controlProbeBytes > 0;
        task.recordProbeFailure(false);
        if (!controlFailed) {
            task.controlProbeBytes = controlBytes;
        } else if (nowMillis - task.paddedProbeFailureMillis >= LOWERED_LIMIT_DELAY_MILLIS) {
            acceptedProbeBytes.set(0);
        } else {
            lastInconsistencyMillis = nowMillis;
            LOGGER.warn(
                    "long chunks wait, because the embedder fails for a length that it has accepted: probeBytes={}",
                    controlBytes);
        }
    }

    /** Records that the probe of {@code task} got an input failure, and returns true if its size can be the lasting cause. */
    private boolean isLengthLimitPossible(EmbeddingTask task, EmbeddingException exception, long nowMillis) {
        if (!exception.isModelFailure()) {
            return true;
        }
        if (task.getPaddedProbeBytes() == 0 || exception.isThrottling()) {
            lastInconsistencyMillis = nowMillis;
            return false;
        }
        task.paddedProbeFailureMillis = Math.min(task.paddedProbeFailureMillis, nowMillis);
        return nowMillis - Math.max(task.paddedProbeFailureMillis, lastInconsistencyMillis)
                >= LENGTH_LIMIT_DELAY_MILLIS;
    }

    private List<EmbeddingTask> recordProbeFailure(Call call, EmbeddingException exception, long nowMillis) {
        health.recordProbeFailure(nowMillis, nowMillis);
        health.updateTrial(exception.isRefusal(), nowMillis);
        if (!exception.isRateLimited()) {
            crashBackoff.recordOutage(nowMillis);
        }
        consecutiveFailureCount++;
        pauseCalls(call, exception, nowMillis);
        if (call.tasks.isEmpty() || call.tasks.getFirst().withdrawn) {
            return call.tasks;
        }
        EmbeddingTask task = call.tasks.getFirst();
        boolean padded = task.getPaddedProbeBytes() > 0;
        task.recordProbeFailure(false);
        if (padded) {
            // The short probe before it succeeded, so the server is overloaded and the input did not crash it.
            deferTasks(call, RETRY_POLICY.getDelay(task.ambiguousFailureCount));
            return List.of();
        }
        // The delays differ, so that a harmless input is not always sent together with one that takes the server down.
        Duration delay = CrashBackoff.RETRY_POLICY.getDelay(task.probeFailureCount);
        long jitterMillis = Math.floorMod(HashCommon.mix(task.chunk.getHash().low() + nowMillis), delay.toMillis());
        deferTasks(call, delay.plusMillis(jitterMillis));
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
            case CONFIGURATION, MODEL_MISMATCH -> CONFIGURATION_BACKOFF_MILLIS;
        };
        Duration requestedDelay = exception.getRetryDelay();
        if (requestedDelay != null) {
            backoffMillis = Math.clamp(requestedDelay.toMillis(), backoffMillis, MAX_REQUESTED_BACKOFF_MILLIS);
        }
        pausedUntilMillis = Math.max(pausedUntilMillis, nowMillis + backoffMillis);
        concurrencyLimit.recordOverload(call.startMillis, nowMillis);
        metrics.concurrencyLimit.set(concurrencyLimit.getLimit());
    }

    /** The caller must return the tasks that are already withdrawn. */
    private void deferTasks(Call call, Duration delay) {
        call.tasks.forEach(task -> task.inFlight = task.withdrawn);
        timer.schedule(delay, () -> {
            synchronized (this) {
                call.tasks.reversed().stream().filter(task -> !task.withdrawn).forEach(queue::addFirst);
            }
            startCalls();
        });
    }

    /**
     * A {@code probe} has one task that needs it, or none if {@link EmbedderHealth} does. A {@code healthCheck} is that probe or the
     * trial call that replaces it. {@code afterSuccess} is true if the server seemed to work when the call began.
     */
    record Call(
            List<EmbeddingTask> tasks,
            long startMillis,
            int concurrentCount,
            boolean probe,
            boolean healthCheck,
            boolean suspect,
            boolean reserved,
            boolean afterSuccess,
            AtomicLong progressMillis) {}
}
