package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerPoolTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final EventLoop timer = new ThreadEventLoop("timer", Throwable::printStackTrace);
    private final WorkerPool pool = new WorkerPool(threads, timer, new SystemClock(), 3);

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

    @ParameterizedTest
    @CsvSource({"20000, 0, 1", "2000000, 0, 3", "2000000, 40000000, 1"})
    void wakesThreadsAtOnceOnlyIfRecentTasksWereLong(long taskNanos, long loadDelayNanos, int expectedWakeCount) {
        timer.close();
        Queue<Runnable> wokenThreads = new ArrayDeque<>();
        ManualClock clock = new ManualClock();
        WorkerPool manualPool = new WorkerPool(wokenThreads::add, timer, clock, 3, () -> loadDelayNanos);
        for (int index = 0; index < 100; index++) {
            manualPool.execute(() -> clock.nowNanos += taskNanos);
            wokenThreads.remove().run();
        }

        for (int index = 0; index < 8; index++) {
            manualPool.execute(() -> {});
        }

        assertThat(wokenThreads).hasSize(expectedWakeCount);
    }

    @Test
    void stopsGrowingWhileWokenThreadsWaitForACore() {
        AtomicInteger wakeCount = new AtomicInteger();
        WorkerPool starvedPool =
                new WorkerPool(_ -> wakeCount.incrementAndGet(), timer, new SystemClock(), Integer.MAX_VALUE);
        for (int index = 0; index < 10 * WorkerPool.EAGER_THREAD_COUNT; index++) {
            starvedPool.execute(() -> {});
        }

        Futures.createDelay(timer, Duration.ofMillis(100)).join();

        assertThat(wakeCount.get()).isBetween(1, WorkerPool.EAGER_THREAD_COUNT);
    }

    @Test
    void runsAnyNumberOfBlockedTasks() throws InterruptedException {
        WorkerPool unlimitedPool = new WorkerPool(threads, timer, new SystemClock(), Integer.MAX_VALUE);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        int taskCount = 3 * WorkerPool.EAGER_THREAD_COUNT;
        CountDownLatch started = new CountDownLatch(taskCount);
        for (int index = 0; index < taskCount; index++) {
            unlimitedPool.execute(() -> {
                started.countDown();
                release.join();
            });
        }

        assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
        release.complete(true);
    }

    private static final class ManualClock implements Clock {
        long nowNanos;

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }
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
