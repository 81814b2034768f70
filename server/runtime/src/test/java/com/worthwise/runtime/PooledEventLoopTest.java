package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PooledEventLoopTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final EventLoop timer = new ThreadEventLoop("timer", Throwable::printStackTrace);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final EventLoop loop = new PooledEventLoop(threads, timer, failure::complete);

    @AfterEach
    void stopThreads() {
        timer.close();
        threads.shutdown();
    }

    @Test
    void runsTasksOneAtATimeInOrder() {
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 100_000).forEach(index -> loop.execute(() -> order.add(index)));
        assertThat(CompletableFuture.supplyAsync(loop::isCurrentThread, loop).join())
                .isTrue();
        assertThat(order).isEqualTo(IntStream.range(0, 100_000).boxed().toList());
        assertThat(loop.isCurrentThread()).isFalse();
    }

    @Test
    void skipsTaskThatIsCancelledAfterItsTimerFired() {
        List<String> executed = new ArrayList<>();
        CompletableFuture.runAsync(
                        () -> {
                            EventLoop.ScheduledTask task =
                                    loop.schedule(Duration.ZERO, () -> executed.add("cancelled"));
                            CompletableFuture.runAsync(() -> {}, timer).join();
                            task.cancel();
                        },
                        loop)
                .join();
        CompletableFuture.runAsync(() -> executed.add("last"), loop).join();
        assertThat(executed).containsExactly("last");
    }

    @Test
    void closedLoopReleasesItsScheduledTasks() {
        WeakReference<Object> scheduledBeforeClose = scheduleDistantTask();
        loop.close();
        WeakReference<Object> scheduledAfterClose = scheduleDistantTask();

        System.gc();

        assertThat(scheduledBeforeClose.get()).isNull();
        assertThat(scheduledAfterClose.get()).isNull();
    }

    private WeakReference<Object> scheduleDistantTask() {
        List<String> state = new ArrayList<>();
        loop.schedule(Duration.ofDays(7), state::clear);
        return new WeakReference<>(state);
    }

    @Test
    void reportsExceptionOfTask() {
        loop.execute(() -> {
            throw new IllegalStateException("broken");
        });
        assertThat(failure.join()).hasMessage("broken");
    }
}
