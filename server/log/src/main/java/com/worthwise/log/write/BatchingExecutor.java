package com.worthwise.log.write;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.timing.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Under load, runs the preparations of small writes one after another instead of as they arrive. They then share a
 * wake-up, and find the code of RocksDB and Zstandard in the processor's caches. A batch starts half a linger before the
 * partitions propose. Thread-safe.
 */
public final class BatchingExecutor implements Executor {
    /** The disk reads of a batch are sequential, and should end within half a linger. */
    private static final int MAX_BATCH_TASK_COUNT = 10;

    private final Executor workers;
    private final LingerPolicy lingerPolicy;
    private List<Runnable> queuedTasks = new ArrayList<>();

    public BatchingExecutor(Executor workers, EventLoop timer, Clock clock, Duration linger) {
        this.workers = workers;
        lingerPolicy = new LingerPolicy(timer, clock, linger, linger.dividedBy(2), this::submitBatches);
    }

    /** {@code task} must not throw. */
    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            queuedTasks.add(task);
        }
        lingerPolicy.requestFlush();
    }

    private void submitBatches() {
        List<Runnable> tasks;
        synchronized (this) {
            tasks = queuedTasks;
            queuedTasks = new ArrayList<>();
        }
        int startIndex = 0;
        for (int batchCount = Math.ceilDiv(tasks.size(), MAX_BATCH_TASK_COUNT); batchCount > 0; batchCount--) {
            List<Runnable> batch = tasks.subList(startIndex, startIndex + (tasks.size() - startIndex) / batchCount);
            startIndex += batch.size();
            workers.execute(() -> batch.forEach(Runnable::run));
        }
    }
}
