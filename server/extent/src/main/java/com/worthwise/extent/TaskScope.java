package com.worthwise.extent;

import com.worthwise.runtime.disk.DiskException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** The tasks that change the files of one replica. After a failure of one, or after closing, all others fail. Thread-safe. */
final class TaskScope {
    private final Executor executor;

    /** Tasks hold the read lock. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    TaskScope(Executor executor) {
        this.executor = executor;
    }

    void checkUsable() {
        RuntimeException cause = failure.get();
        if (cause instanceof DiskException diskFailure) {
            throw new DiskException(diskFailure.getKind(), String.valueOf(cause.getMessage()), cause);
        }
        if (cause != null) {
            throw new IllegalStateException("a task on the segments has failed", cause);
        }
    }

    void runTask(Runnable task) {
        lock.readLock().lock();
        try {
            checkUsable();
            task.run();
        } catch (RuntimeException e) {
            if (!(e instanceof DiskException diskFailure && diskFailure.isSpaceRefusal())) {
                failure.compareAndSet(null, e);
            }
            throw e;
        } finally {
            lock.readLock().unlock();
        }
    }

    CompletableFuture<@Nullable Void> submitTask(Runnable task) {
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                runTask(task);
                result.complete(null);
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Returns when no task runs any more, so that the caller can delete or reopen the directory. */
    @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is the wait.
    void close() {
        failure.set(LayerSet.createClosedFailure());
        lock.writeLock().lock();
        lock.writeLock().unlock();
    }
}
