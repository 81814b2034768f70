package com.worthwise.vector.search;

import com.worthwise.index.MaintenancePlan;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies the queued changes of a loaded {@link WorkspaceIndex} and clusters its entries. The two are independent, so
 * freshness does not wait for the clustering pool. Thread-safe.
 */
final class IndexMaintenance {
    /** Each write lock stalls searches, so changes collect for this long. */
    private static final Duration QUEUE_INTERVAL = Duration.ofMillis(300);

    /** The delay of clustering, unless many entries are unclustered. */
    private static final Duration CLUSTERING_INTERVAL = Duration.ofSeconds(1);

    private final ReplicaHandle replica;
    private final Executor clusteringExecutor;
    private final WorkspaceIndex index;
    private final Runnable onResize;
    private final AtomicBoolean queueScheduled = new AtomicBoolean();
    private final AtomicBoolean clusteringScheduled = new AtomicBoolean();

    IndexMaintenance(ReplicaHandle replica, Executor clusteringExecutor, WorkspaceIndex index, Runnable onResize) {
        this.replica = replica;
        this.clusteringExecutor = clusteringExecutor;
        this.index = index;
        this.onResize = onResize;
    }

    void scheduleDueWork() {
        if (index.isDropped()) {
            return;
        }
        if (index.getQueuedCount() > 0 && claimFlag(queueScheduled)) {
            scheduleTask(QUEUE_INTERVAL, this::applyQueue);
        }
        WorkspaceIndex.Statistics statistics = index.getStatistics();
        if (statistics.clusteringDue() && claimFlag(clusteringScheduled)) {
            if (statistics.unclusteredCount() > statistics.entryCount() / 32) {
                replica.runInBackground(this::startClustering);
            } else {
                scheduleTask(CLUSTERING_INTERVAL, this::startClustering);
            }
        }
    }

    private static boolean claimFlag(AtomicBoolean flag) {
        return !flag.get() && flag.compareAndSet(false, true);
    }

    private void scheduleTask(Duration delay, Runnable task) {
        replica.getLoop().schedule(delay, () -> replica.runInBackground(task));
    }

    private void applyQueue() {
        index.applyQueue();
        finishTask(queueScheduled);
    }

    private void startClustering() {
        runNextStage(index.planMaintenance());
    }

    /** Runs the tasks of one stage in parallel. The last one to finish starts the next stage. */
    private void runNextStage(MaintenancePlan plan) {
        if (index.isDropped()) {
            return;
        }
        List<Runnable> tasks = plan.createNextTasks();
        if (tasks.isEmpty()) {
            // Waiting for the write lock must not occupy a clustering thread.
            replica.runInBackground(() -> applyPlan(plan));
        }
        AtomicInteger remainingCount = new AtomicInteger(tasks.size());
        for (Runnable task : tasks) {
            clusteringExecutor.execute(() -> {
                task.run();
                if (remainingCount.decrementAndGet() == 0) {
                    runNextStage(plan);
                }
            });
        }
    }

    private void applyPlan(MaintenancePlan plan) {
        index.applyMaintenance(plan);
        finishTask(clusteringScheduled);
    }

    private void finishTask(AtomicBoolean scheduled) {
        onResize.run();
        scheduled.set(false);
        scheduleDueWork();
    }
}
