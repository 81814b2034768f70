package com.worthwise.vector.search;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the number of index builds that run on one executor, because each holds megabytes of rows. Thread-safe. */
public final class BuildQueue {
    private final Executor executor;
    private final int maxRunningCount;
    private final AtomicLong startedStepCount = new AtomicLong();
    private final Set<Object> runningOwners = new HashSet<>();
    private final SequencedMap<Object, Runnable> waitingBuilds = new LinkedHashMap<>();

    public BuildQueue(Executor executor, int maxRunningCount) {
        this.executor = executor;
        this.maxRunningCount = maxRunningCount;
    }

    void recordStartedStep() {
        startedStepCount.incrementAndGet();
    }

    long getStartedStepCount() {
        return startedStepCount.get();
    }

    Executor getExecutor() {
        return executor;
    }

    /** {@code start} runs under the queue's lock, so it must only schedule the build. */
    synchronized void submitBuild(Object owner, Runnable start) {
        waitingBuilds.put(owner, start);
        startNextBuild();
    }

    /** Ends or cancels the build of {@code owner}, if it has one. */
    synchronized void finishBuild(Object owner) {
        waitingBuilds.remove(owner);
        runningOwners.remove(owner);
        startNextBuild();
    }

    private void startNextBuild() {
        Map.Entry<Object, Runnable> next =
                runningOwners.size() < maxRunningCount ? waitingBuilds.pollFirstEntry() : null;
        if (next != null) {
            runningOwners.add(next.getKey());
            next.getValue().run();
        }
    }
}
