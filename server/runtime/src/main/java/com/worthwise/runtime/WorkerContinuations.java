package com.worthwise.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps the steps of a search on one worker thread. The worker that has finished a read for this node runs the search's
 * continuation, and then the reads by key that the continuation has submitted. That saves two wake-ups for each step.
 */
public final class WorkerContinuations {
    /** A join reads one metadata and one text shard. The reads of further shards run in parallel, on the pool. */
    private static final int MAX_DEFERRED_TASK_COUNT = 2;

    private static final ThreadLocal<WorkerContinuations> INSTANCE = ThreadLocal.withInitial(WorkerContinuations::new);

    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private boolean insideTask;
    private boolean insideContinuation;

    private WorkerContinuations() {}

    /** Runs {@code task} of a worker pool, and then the continuations and tasks that it has deferred. */
    static void runTask(Runnable task) {
        WorkerContinuations state = INSTANCE.get();
        state.insideTask = true;
        try {
            for (Runnable next = task; next != null; next = state.deferredTasks.poll()) {
                next.run();
            }
        } finally {
            state.insideTask = false;
        }
    }

    /**
     * Returns true if the calling thread is a worker, and will run {@code continuation} after its current task. By then that
     * task has released its admission, which the next read of the search may need.
     */
    public static boolean tryDeferContinuation(Runnable continuation) {
        WorkerContinuations state = INSTANCE.get();
        return state.insideTask && state.deferredTasks.add(() -> state.runContinuation(continuation));
    }

    /** Returns true if the calling thread is running a continuation, and will run {@code task} after its current task. */
    static boolean tryDeferTask(Runnable task) {
        WorkerContinuations state = INSTANCE.get();
        return state.insideContinuation
                && state.deferredTasks.size() < MAX_DEFERRED_TASK_COUNT
                && state.deferredTasks.add(task);
    }

    private void runContinuation(Runnable continuation) {
        insideContinuation = true;
        try {
            continuation.run();
        } finally {
            insideContinuation = false;
        }
    }
}
