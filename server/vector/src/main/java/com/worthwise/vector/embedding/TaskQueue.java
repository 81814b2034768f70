package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.FailureHistory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Forms batches from the tasks that wait for a call, taking from each workspace in turn. The tasks of a failed batch are divided
 * by workspace and then halved, until the failing one is alone. The lock of the {@link EmbeddingScheduler} guards it.
 */
final class TaskQueue {
    private static final int MAX_SUSPECT_DOCUMENT_COUNT = 1024;
    private static final int MIN_BATCH_BYTES = 2048;
    private static final long MIN_RELEASE_INTERVAL_MILLIS = 200;

    /** After this many consecutive retryable failures, the size of the batches may be their cause. */
    private static final int OVERSIZE_FAILURE_COUNT = 3;

    private final Embedder embedder;
    private final CrashBackoff crashBackoff;
    private final Consumer<EmbeddingTask> finishedTasks;
    private final FairQueue<EmbeddingTask> sharedTasks = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    /** The tasks that share no call with another workspace. New chunks of their own workspace do not wait behind them. */
    private final FairQueue<EmbeddingTask> isolatedTasks = new FairQueue<>(EmbeddingTask::getWorkspaceKey);

    /** The isolated tasks that wait for their {@link EmbeddingTask#resumeMillis}. */
    private final Set<EmbeddingTask> delayedTasks = new LinkedHashSet<>();

    /** The documents whose last call failed as in an outage. Their other chunks may hang or crash the server too. */
    private final SequencedSet<ByteString> suspectDocumentKeys = new LinkedHashSet<>();

    private long releaseMillis = Long.MAX_VALUE;
    private boolean isolatedTurn;
    private long batchBytesLimit;
    private int retryableFailureCount;
    private long lastCountedMillis = Long.MIN_VALUE;

    /** {@code finishedTasks} receives each task that is not sent again because it crashes the server. */
    TaskQueue(Embedder embedder, CrashBackoff crashBackoff, Consumer<EmbeddingTask> finishedTasks) {
        this.finishedTasks = finishedTasks;
        this.embedder = embedder;
        this.crashBackoff = crashBackoff;
        batchBytesLimit = embedder.getMaxBatchBytes();
    }

    boolean isEmpty() {
        return sharedTasks.isEmpty() && countIsolatedTasks() == 0;
    }

    int countSharedTasks() {
        return sharedTasks.getSize();
    }

    int countIsolatedTasks() {
        return isolatedTasks.getSize() + delayedTasks.size();
    }

    /** Returns the time at which the next delayed task is due, or {@link Long#MAX_VALUE}. */
    long getReleaseMillis() {
        return releaseMillis;
    }

    boolean isSuspect(EmbeddingTask task) {
        return task.hasFailed() || needsIsolation(task);
    }

    /** Puts {@code task} before the others of its workspace if {@code first}, and otherwise after them. */
    void addTask(EmbeddingTask task, boolean first) {
        (needsIsolation(task) ? isolatedTasks : sharedTasks).addElement(task, first);
    }

    void removeTask(EmbeddingTask task) {
        if (!sharedTasks.removeElement(task) && !isolatedTasks.removeElement(task)) {
            delayedTasks.remove(task);
        }
    }

    /**
     * Returns the next batch, or an empty list. The workspaces {@code blockingKeys} have a suspect or overdue call in flight. They
     * share no call, and get none if the slot is {@code reserved}.
     */
    List<EmbeddingTask> takeBatch(
            Set<ByteString> blockingKeys, boolean reserved, boolean isolatedAllowed, long nowMillis) {
        releaseDelayedTasks(nowMillis);
        isolatedTurn = !isolatedTurn;
        List<EmbeddingTask> batch =
                isolatedTurn && isolatedAllowed ? takeIsolatedBatch(blockingKeys, reserved, nowMillis) : List.of();
        if (batch.isEmpty()) {
            batch = takeSharedBatch(blockingKeys, reserved ? blockingKeys : Set.of());
        }
        return batch.isEmpty() && isolatedAllowed ? takeIsolatedBatch(blockingKeys, reserved, nowMillis) : batch;
    }

    void recordSuccess(EmbedderCall call) {
        retryableFailureCount = 0;
        batchBytesLimit = Math.min(embedder.getMaxBatchBytes(), batchBytesLimit + batchBytesLimit / 16);
        if (call.isSuspect()) {
            call.tasks.forEach(task -> suspectDocumentKeys.remove(task.getDocumentKey()));
        }
    }

    /** Makes all batches smaller if their size may be the cause of {@code failure}. */
    void adaptBatchSize(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        boolean retryable = failure.getKind() == EmbeddingException.Kind.RETRYABLE;
        if (retryable && call.startMillis >= lastCountedMillis) {
            retryableFailureCount++;
            lastCountedMillis = nowMillis;
        }
        if (failure.getKind() == EmbeddingException.Kind.REQUEST_TOO_LARGE
                || (retryable && retryableFailureCount >= OVERSIZE_FAILURE_COUNT)) {
            batchBytesLimit = Math.min(Math.max(call.sizeBytes / 2, MIN_BATCH_BYTES), batchBytesLimit);
        }
    }

    /** Divides the batch of the failed {@code call} by workspace, or halves it if it has one workspace. */
    void isolateTasks(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        boolean oneWorkspace = call.hasOneWorkspace();
        for (EmbeddingTask task : call.tasks) {
            task.getOrCreateHistory(nowMillis).maxBatchSize = Math.ceilDiv(call.tasks.size(), oneWorkspace ? 2 : 1);
            if (oneWorkspace && !failure.getKind().dependsOnInput()) {
                suspectDocumentKeys.addLast(task.getDocumentKey());
            }
        }
        while (suspectDocumentKeys.size() > MAX_SUSPECT_DOCUMENT_COUNT) {
            suspectDocumentKeys.removeFirst();
        }
    }

    /** Every batch fails during an outage, so the halved ones would drain its backlog one chunk at a time. */
    void undoHalving() {
        for (EmbeddingTask task : isolatedTasks.removeLeadingElements(_ -> true)) {
            FailureHistory history = task.chunk.failureHistory;
            if (history != null
                    && history.maxBatchSize > 0
                    && history.soloFailureCount == 0
                    && !crashBackoff.coversTask(task)) {
                history.maxBatchSize = embedder.getMaxBatchInputs();
            }
            isolatedTasks.addLast(task);
        }
    }

    private boolean needsIsolation(EmbeddingTask task) {
        return task.getMaxBatchSize() > 0
                || (!suspectDocumentKeys.isEmpty() && suspectDocumentKeys.contains(task.getDocumentKey()))
                || crashBackoff.coversTask(task);
    }

    private List<EmbeddingTask> takeSharedBatch(Set<ByteString> blockingKeys, Set<ByteString> skippedKeys) {
        Batch batch = new Batch(embedder.getMaxBatchInputs());
        while (sharedTasks.skipWorkspaces(skippedKeys)) {
            EmbeddingTask task = sharedTasks.peekNext();
            if (needsIsolation(task)) {
                isolatedTasks.addLast(sharedTasks.takeNext());
            } else if (blockingKeys.contains(task.getWorkspaceKey())) {
                return batch.tasks.isEmpty()
                        ? fillFromWorkspace(sharedTasks.takeNext(), sharedTasks, next -> !needsIsolation(next))
                        : batch.tasks;
            } else if (batch.offerTask(task)) {
                sharedTasks.takeNext();
            } else {
                break;
            }
        }
        return batch.tasks;
    }

    private List<EmbeddingTask> takeIsolatedBatch(Set<ByteString> blockingKeys, boolean reserved, long nowMillis) {
        if (isolatedTasks.isEmpty()) {
            return List.of();
        }
        Set<ByteString> skippedKeys = blockingKeys.stream()
                .filter(workspaceKey -> reserved || crashBackoff.hasRecentCrash(workspaceKey, nowMillis))
                .collect(Collectors.toSet());
        while (isolatedTasks.skipWorkspaces(skippedKeys)) {
            EmbeddingTask task = isolatedTasks.takeNext();
            if (task.crashesServer()) {
                task.outcome = new EmbeddingTask.Failed(RetryCause.RETRY_CAUSE_CRASHED);
                finishedTasks.accept(task);
                continue;
            }
            if (isDue(task, nowMillis)) {
                return fillFromWorkspace(task, isolatedTasks, next -> isDue(next, nowMillis));
            }
            delayedTasks.add(task);
            scheduleRelease(task, nowMillis);
        }
        return List.of();
    }

    /** Returns {@code first} and takes the next tasks of its workspace from {@code source}, while they are eligible and equally halved. */
    List<EmbeddingTask> fillFromWorkspace(
            EmbeddingTask first, FairQueue<EmbeddingTask> source, Predicate<EmbeddingTask> isEligible) {
        Batch batch = new Batch(first.getMaxBatchSize() > 0 ? first.getMaxBatchSize() : embedder.getMaxBatchInputs());
        batch.offerTask(first);
        EmbeddingTask task = source.peekWorkspace(first.getWorkspaceKey());
        while (task != null
                && task.getMaxBatchSize() == first.getMaxBatchSize()
                && isEligible.test(task)
                && batch.offerTask(task)) {
            source.removeElement(task);
            task = source.peekWorkspace(first.getWorkspaceKey());
        }
        return batch.tasks;
    }

    private boolean isDue(EmbeddingTask task, long nowMillis) {
        task.resumeMillis = Math.max(task.resumeMillis, crashBackoff.getResumeMillis(task, nowMillis));
        return task.resumeMillis <= nowMillis;
    }

    private void scheduleRelease(EmbeddingTask task, long nowMillis) {
        releaseMillis = Math.min(releaseMillis, Math.max(task.resumeMillis, nowMillis + MIN_RELEASE_INTERVAL_MILLIS));
    }

    private void releaseDelayedTasks(long nowMillis) {
        if (releaseMillis > nowMillis) {
            return;
        }
        releaseMillis = Long.MAX_VALUE;
        for (EmbeddingTask task : List.copyOf(delayedTasks)) {
            if (task.resumeMillis <= nowMillis) {
                delayedTasks.remove(task);
                isolatedTasks.addLast(task);
            } else {
                scheduleRelease(task, nowMillis);
            }
        }
    }

    /** The tasks of one call, within the limits on their number and size. */
    private final class Batch {
        final List<EmbeddingTask> tasks = new ArrayList<>();
        private final int maxTaskCount;
        private long sizeBytes;

        Batch(int maxTaskCount) {
            this.maxTaskCount = maxTaskCount;
        }

        /** Returns false if {@code task} does not fit. The first task always does. */
        boolean offerTask(EmbeddingTask task) {
            sizeBytes += task.getNextInput().size();
            return (tasks.isEmpty() || (tasks.size() < maxTaskCount && sizeBytes <= batchBytesLimit))
                    && tasks.add(task);
        }
    }
}
