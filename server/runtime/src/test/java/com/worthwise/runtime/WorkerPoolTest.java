package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final EventLoop timer = new ThreadEventLoop("timer", Throwable::printStackTrace);
    private final WorkerPool pool = new WorkerPool(threads, timer, 3);

    @AfterEach
    void stopThreads() {
        timer.close();
        threads.shutdown();
    }

    @Test
    void runsTaskThatIsQueuedBehindBlockedOnes() throws InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        CountDownLatch finished = new CountDownLatch(1);
        pool.execute(release::join);
        pool.execute(release::join);
        pool.execute(finished::countDown);
        assertThat(finished.await(30, TimeUnit.SECONDS)).isTrue();
        release.complete(true);
    }

    @Test
    void runsEveryTaskWithinTheThreadLimit() throws InterruptedException {
        CountDownLatch finished = new CountDownLatch(20_000);
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger maxRunningCount = new AtomicInteger();
        for (long index = finished.getCount(); index > 0; index--) {
            pool.execute(() -> {
                maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                LockSupport.parkNanos(1);
                runningCount.decrementAndGet();
                finished.countDown();
            });
        }
        assertThat(finished.await(30, TimeUnit.SECONDS)).isTrue();
        assertThat(maxRunningCount.get()).isBetween(1, 3);
    }
}
