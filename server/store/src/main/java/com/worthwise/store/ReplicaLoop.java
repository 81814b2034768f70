package com.worthwise.store;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The loop of one replica. An exception in a task closes that replica instead of halting the node. */
public final class ReplicaLoop implements EventLoop {
    private static final String DEFECT_PREFIX = "a task failed unexpectedly: ";

    private final EventLoop delegate;
    private final Executor backgroundExecutor;
    private final Consumer<DiskException> onFailure;
    private final Clock clock;
    private final NodeEnvironment environment;
    private final String name;
    private volatile boolean closed;
    private long busyNanos;
    private long cpuNanos;

    /** {@code onFailure} runs on the loop. */
    public ReplicaLoop(NodeEnvironment environment, String name, Consumer<DiskException> onFailure) {
        delegate = environment.createEventLoop(name);
        backgroundExecutor = environment.getBackgroundExecutor();
        clock = environment.getClock();
        this.onFailure = onFailure;
        this.environment = environment;
        this.name = name;
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(() -> runTimedTask(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, () -> runTimedTask(task));
    }

    @Override
    public boolean isCurrentThread() {
        return delegate.isCurrentThread();
    }

    @Override
    public void close() {
        closed = true;
        delegate.close();
    }

    /** Returns true if {@code failure} reports an unexpected exception of a task. */
    public static boolean isDefect(DiskException failure) {
        return String.valueOf(failure.getMessage()).startsWith(DEFECT_PREFIX);
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns the time for which tasks have run on the loop. Call it on the loop. */
    public long getBusyNanos() {
        return busyNanos;
    }

    /** Returns the part of {@link #getBusyNanos} in which the tasks had a core. Call it on the loop. */
    public long getCpuNanos() {
        return cpuNanos;
    }

    public void runInBackground(Runnable task) {
        runOnExecutor(backgroundExecutor, task);
    }

    public void runOnExecutor(Executor executor, Runnable task) {
        executor.execute(() -> runTask(task));
    }

    /** Runs {@code task} on the background pool and then, unless it failed, {@code onCompletion} on the loop. */
    public void runInBackground(Runnable task, Runnable onCompletion) {
        runInBackground(() -> {
            task.run();
            execute(onCompletion);
        });
    }

    public void reportFailure(DiskException failure) {
        if (failure.getKind() == DiskException.Kind.CLOSED || closed) {
            return;
        }
        if (isCurrentThread()) {
            // No later task may run on state that the failed task left half updated.
            onFailure.accept(failure);
        } else {
            execute(() -> onFailure.accept(failure));
        }
    }

    private void runTimedTask(Runnable task) {
        long startNanos = clock.getMonotonicNanos();
        long startCpuNanos = clock.getThreadCpuNanos();
        runTask(task);
        cpuNanos += clock.getThreadCpuNanos() - startCpuNanos;
        busyNanos += clock.getMonotonicNanos() - startNanos;
    }

    private void runTask(Runnable task) {
        try {
            if (!closed) {
                task.run();
            }
        } catch (DiskException e) {
            reportFailure(e);
        } catch (RuntimeException e) {
            // All replicas of a shard can meet one defect at once, and their nodes also hold other shards and the log.
            environment.reportDefect("replica " + name + " will reopen at its last flush", e);
            reportFailure(new DiskException(DiskException.Kind.IO_ERROR, DEFECT_PREFIX + e, e));
        }
    }
}
