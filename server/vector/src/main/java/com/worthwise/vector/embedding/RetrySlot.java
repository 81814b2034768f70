package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.Excerpts;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.vector.embedding.EmbedderCall.Purpose;
import com.worthwise.vector.embedding.EmbedderCall.Request;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.RetryQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls for the chunks of a node's retry queues, one call at a time and each for one workspace. A chunk that fails alone
 * returns to its queue. The lock of the {@link EmbeddingScheduler} guards it.
 *
 * <p>Idle becomes embedding when a call starts. A failure that may have been a crash leads through test-due to testing, which sends
 * an excerpt. Every other result leads back to idle. If the excerpt fails too, the workspace's retries pause.
 */
final class RetrySlot {
    private sealed interface State {}

    private record Idle() implements State {}

    private record Embedding() implements State {}

    private record TestDue(List<EmbeddingTask> tasks, EmbeddingException failure) implements State {}

    private record Testing(List<EmbeddingTask> tasks, EmbeddingException failure) implements State {}

    /** The outages that followed retries of one workspace. */
    private record Pause(int outageCount, long untilMillis) {}

    private final FairQueue<EmbeddingTask> queue = new FairQueue<>(EmbeddingTask::getWorkspaceKey);
    private final Map<ByteString, Pause> pausesByWorkspace = new HashMap<>();
    private final TaskQueue batchLimits;
    private final CrashBackoff crashBackoff;
    private final Consumer<EmbeddingTask> finishedTasks;
    private State state = new Idle();
    private int failedTestCount;

    /** {@code finishedTasks} receives each task that must be returned to its client. */
    RetrySlot(TaskQueue batchLimits, CrashBackoff crashBackoff, Consumer<EmbeddingTask> finishedTasks) {
        this.batchLimits = batchLimits;
        this.crashBackoff = crashBackoff;
        this.finishedTasks = finishedTasks;
    }

    void addTask(EmbeddingTask task) {
        queue.addLast(task);
    }

    void removeTask(EmbeddingTask task) {
        queue.removeElement(task);
    }

    boolean hasDueCall() {
        return state instanceof TestDue || (state instanceof Idle && !queue.isEmpty());
    }

    /** Returns the next request, or null. */
    @Nullable
    Request takeRequest(long nowMillis) {
        if (state instanceof TestDue(List<EmbeddingTask> tasks, EmbeddingException failure)) {
            if (!tasks.getFirst().withdrawn) {
                state = new Testing(tasks, failure);
                return new Request(
                        Purpose.RETRY,
                        List.of(),
                        Excerpts.selectExcerpt(tasks.getFirst().getText(), failedTestCount));
            }
            releaseTasks(tasks);
        }
        while (state instanceof Idle && !queue.isEmpty()) {
            EmbeddingTask first = queue.takeNext();
            Pause pause = pausesByWorkspace.get(first.getWorkspaceKey());
            if ((pause == null || pause.untilMillis <= nowMillis)
                    && !crashBackoff.hasRecentCrash(first.getWorkspaceKey(), nowMillis)) {
                state = new Embedding();
                return new Request(Purpose.RETRY, fillBatch(first), null);
            }
            first.outcome = new EmbeddingTask.Postponed();
            finishedTasks.accept(first);
        }
        return null;
    }

    /** An {@code overdue} response to a test counts as an outage, because a server may hold requests while it restarts. */
    void recordSuccess(EmbedderCall call, boolean overdue, long nowMillis) {
        if (!(state instanceof Testing testing)) {
            releaseTasks(call.tasks);
        } else if (overdue) {
            recordOutage(testing.tasks, nowMillis);
        } else {
            recordInputFailure(testing.tasks, testing.failure, nowMillis);
        }
    }

    void recordFailure(EmbedderCall call, EmbeddingException failure, long nowMillis) {
        List<EmbeddingTask> tasks = state instanceof Testing testing ? testing.tasks : call.tasks;
        if (failure.isIndependentOfInput()) {
            tasks.forEach(task -> task.outcome = new EmbeddingTask.Postponed());
            releaseTasks(tasks);
        } else if (state instanceof Testing testing && !failure.mayBeOverload()) {
            failedTestCount++;
            recordInputFailure(tasks, testing.failure, nowMillis);
        } else if (state instanceof Testing) {
            failedTestCount++;
            recordOutage(tasks, nowMillis);
        } else if (failure.mayBeOverload()) {
            state = new TestDue(tasks, failure);
        } else {
            recordInputFailure(tasks, failure, nowMillis);
        }
    }

    /** Chunks with different causes share no call, so that one that crashes the server does not postpone the others for good. */
    private List<EmbeddingTask> fillBatch(EmbeddingTask first) {
        return batchLimits.fillFromWorkspace(
                first, queue, task -> getCause(task) == getCause(first) && !isCrashSuspect(first));
    }

    private void recordInputFailure(List<EmbeddingTask> tasks, EmbeddingException failure, long nowMillis) {
        tasks.forEach(task -> task.getOrCreateHistory(nowMillis).maxBatchSize = Math.ceilDiv(tasks.size(), 2));
        EmbeddingTask task = tasks.getFirst();
        // A provisional vector is not replaced by another provisional one.
        boolean divisionUseful = failure.namesLength()
                || !Objects.requireNonNull(task.retryEntry).provisional();
        if (tasks.size() == 1 && !(divisionUseful && task.divideNextInput(failure))) {
            task.outcome = new EmbeddingTask.Failed(EmbeddingTask.classifyFailure(failure));
        }
        releaseTasks(tasks);
    }

    private void recordOutage(List<EmbeddingTask> tasks, long nowMillis) {
        RetryPolicy backoff = RetryQueue.BACKOFF;
        pausesByWorkspace
                .values()
                .removeIf(pause ->
                        nowMillis - pause.untilMillis > backoff.maxDelay().toMillis());
        EmbeddingTask first = tasks.getFirst();
        Pause previous = pausesByWorkspace.get(first.getWorkspaceKey());
        int outageCount = previous == null ? 1 : previous.outageCount + 1;
        long delayMillis = getCause(first) == RetryCause.RETRY_CAUSE_CRASHED
                ? backoff.maxDelay().toMillis()
                : backoff.getDelay(outageCount).toMillis();
        // The pause ends two sweeps before these chunks are due, so the workspace's other chunks are retried first.
        long untilMillis = nowMillis
                + Math.max(
                        delayMillis / 2, delayMillis - 2 * backoff.firstDelay().toMillis());
        pausesByWorkspace.put(first.getWorkspaceKey(), new Pause(outageCount, untilMillis));
        tasks.forEach(task -> task.outcome = new EmbeddingTask.Failed(RetryCause.RETRY_CAUSE_OUTAGE));
        releaseTasks(tasks);
    }

    private void releaseTasks(List<EmbeddingTask> tasks) {
        state = new Idle();
        for (EmbeddingTask task : tasks.reversed()) {
            if (task.isFinished()) {
                finishedTasks.accept(task);
            } else {
                task.inFlight = false;
                queue.addFirst(task);
            }
        }
    }

    private static boolean isCrashSuspect(EmbeddingTask task) {
        return getCause(task) == RetryCause.RETRY_CAUSE_CRASHED || getCause(task) == RetryCause.RETRY_CAUSE_OUTAGE;
    }

    private static RetryCause getCause(EmbeddingTask task) {
        return Objects.requireNonNull(task.retryEntry).state().getCause();
    }
}
