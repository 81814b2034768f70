package com.worthwise.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.ManualClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One thread serves the queue, and a read takes 6 ms. */
final class ReadQueueTest {
    private static final long READ_MILLIS = 6;
    private static final long MAX_WAIT_MILLIS = 1000;

    private final ManualClock clock = new ManualClock();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> reservedTasks = new ArrayDeque<>();
    private final ReadQueue queue = new ReadQueue(clock, tasks::add, reservedTasks::add);
    private final List<Long> waitsMillis = new ArrayList<>();
    private long busyUntilMillis;
    private int expiredCount;

    @Test
    void burstThatFitsTheTimeoutExpiresNothing() {
        for (int index = 0; index < 150; index++) {
            addRead();
        }
        runFor(1000, Long.MAX_VALUE);

        assertThat(waitsMillis).hasSize(150);
        assertThat(expiredCount).isZero();
    }

    @Test
    void threeTimesTheCapacityKeepsThroughputAndShortWaits() {
        runFor(3000, READ_MILLIS / 3);
        waitsMillis.clear();
        runFor(6000, READ_MILLIS / 3);

        assertThat(waitsMillis).hasSize(1000).allMatch(waitMillis -> waitMillis <= READ_MILLIS);
        assertThat(tasks).hasSizeLessThan(150);

        runFor(500, 2 * READ_MILLIS);
        expiredCount = 0;
        runFor(2000, 2 * READ_MILLIS);
        assertThat(expiredCount).isZero();
    }

    @Test
    void readOfLightWorkspaceRunsFirst() {
        runFor(3000, READ_MILLIS / 3);
        List<String> outcomes = new ArrayList<>();
        queue.addRead(true, MAX_WAIT_MILLIS, () -> outcomes.add("ran"), () -> outcomes.add("expired"));

        runFor(2 * READ_MILLIS, 1);

        assertThat(outcomes).containsExactly("ran");
    }

    @Test
    void onlyReadOfLightWorkspaceRunsWhileAllThreadsAreBusy() {
        addRead();
        List<String> outcomes = new ArrayList<>();
        queue.addRead(true, MAX_WAIT_MILLIS, () -> outcomes.add("ran"), () -> outcomes.add("expired"));

        reservedTasks.forEach(Runnable::run);

        assertThat(outcomes).containsExactly("ran");
        assertThat(waitsMillis).isEmpty();
        tasks.forEach(Runnable::run);
        assertThat(outcomes).containsExactly("ran");
        assertThat(waitsMillis).hasSize(1);
    }

    private void runFor(long durationMillis, long arrivalIntervalMillis) {
        for (long elapsedMillis = 1; elapsedMillis <= durationMillis; elapsedMillis++) {
            clock.advanceTime(Duration.ofMillis(1));
            if (elapsedMillis % arrivalIntervalMillis == 0) {
                addRead();
            }
            while (clock.getMonotonicMillis() >= busyUntilMillis && !tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private void addRead() {
        long addedMillis = clock.getMonotonicMillis();
        Runnable read = () -> {
            waitsMillis.add(clock.getMonotonicMillis() - addedMillis);
            busyUntilMillis = clock.getMonotonicMillis() + READ_MILLIS;
        };
        queue.addRead(false, MAX_WAIT_MILLIS, read, () -> expiredCount++);
    }
}
