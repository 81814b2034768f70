package com.worthwise.storage.blob;

import com.worthwise.storage.TaskRunner;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Decides when the databases of a node collect their blob files. Thread-safe.
 *
 * <p>While the disk cannot keep up, each collection finds more garbage and so copies less for each byte that it releases,
 * which needs no assumption about the disk's speed. A write does not know the size of the value that it deletes or
 * replaces, so the garbage of every changed database is also measured, in rounds.
 */
final class CollectionScheduler {
    private static final int MAX_RUNNING_COUNT = 2;
    private static final Duration ROUND_DELAY = Duration.ofSeconds(10);
    /** Spaces the measurements, so that they read a negligible amount beside the node's other work. */
    private static final long MEASURED_ROW_BYTES_PER_MILLI = 512;

    /** The budget does not know the garbage of a newly opened database, so its first measurement comes sooner. */
    private static final int FIRST_MEASUREMENT_SPEEDUP = 32;

    private final TaskRunner tasks;
    private final GarbageBudget<BlobDatabase> budget;
    private final Set<BlobDatabase> collectingDatabases = new LinkedHashSet<>();
    private final SequencedSet<BlobDatabase> changedDatabases = new LinkedHashSet<>();
    private boolean measuring;

    CollectionScheduler(TaskRunner tasks, long minGarbageBytes) {
        budget = new GarbageBudget<>(minGarbageBytes);
        this.tasks = tasks;
    }

    synchronized void reportUsage(BlobDatabase database, GarbageBudget.Usage usage) {
        if (database.hasFailed()) {
            budget.removeDatabase(database);
        } else {
            budget.putUsage(database, usage);
        }
        startCollectionIfDue();
    }

    synchronized void requestMeasurement(BlobDatabase database) {
        changedDatabases.add(database);
        if (!measuring) {
            scheduleRound();
        }
    }

    synchronized void removeDatabase(BlobDatabase database) {
        budget.removeDatabase(database);
        changedDatabases.remove(database);
    }

    private synchronized void startCollectionIfDue() {
        if (collectingDatabases.size() < MAX_RUNNING_COUNT) {
            budget.selectDatabase(collectingDatabases).ifPresent(database -> {
                collectingDatabases.add(database);
                double allowedRatio = budget.getAllowedRatio();
                tasks.execute(() -> runCollection(database, allowedRatio));
            });
        }
    }

    private void runCollection(BlobDatabase database, double allowedRatio) {
        database.runScheduledCollection(allowedRatio);
        synchronized (this) {
            collectingDatabases.remove(database);
            startCollectionIfDue();
        }
    }

    private synchronized void scheduleRound() {
        measuring = !changedDatabases.isEmpty();
        if (measuring) {
            tasks.schedule(ROUND_DELAY, () -> measureDatabases(countChangedDatabases()));
        }
    }

    private synchronized int countChangedDatabases() {
        return changedDatabases.size();
    }

    private void measureDatabases(int remainingCount) {
        BlobDatabase database;
        synchronized (this) {
            if (remainingCount == 0 || changedDatabases.isEmpty()) {
                scheduleRound();
                return;
            }
            database = changedDatabases.removeFirst();
        }
        int speedup = database.isMeasured() ? 1 : FIRST_MEASUREMENT_SPEEDUP;
        long rowBytes = database.measureGarbage();
        tasks.schedule(
                Duration.ofMillis(rowBytes / MEASURED_ROW_BYTES_PER_MILLI / speedup),
                () -> measureDatabases(remainingCount - 1));
    }
}
