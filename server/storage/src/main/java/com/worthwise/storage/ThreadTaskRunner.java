package com.worthwise.storage;

import com.worthwise.runtime.ProcessHalt;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Starts each task at once on a pooled thread. */
public final class ThreadTaskRunner implements TaskRunner {
    public static final TaskRunner INSTANCE = new ThreadTaskRunner();

    private final Executor threads = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("disk-", 1)
            .daemon()
            .uncaughtExceptionHandler(
                    (_, failure) -> ProcessHalt.haltProcess("a background task of a database failed", failure))
            .factory());

    private ThreadTaskRunner() {}

    @Override
    public void execute(Runnable task) {
        threads.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, threads)
                .execute(task);
    }
}
