package com.worthwise.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One thread serves the queue, and a read takes 6 ms. */
final class ReadQueueTest implements Clock {
    private static final long READ_MILLIS = 6;
    private static final long MAX_WAIT_MILLIS = 1000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> reservedTasks = new ArrayDeque<>();
    private final ReadQueue queue = new ReadQueue(this, tasks::add, reservedTasks::add);
    private final List<Long> waitsMillis = new ArrayList<>();
    private long nowMillis;
    private long busyUntilMillis;
    private int expiredCount;

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallClockMillis() {
        return nowMillis;
    }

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
            nowMillis++;
            if (elapsedMillis % arrivalIntervalMillis == 0) {
                addRead();
            }
            while (nowMillis >= busyUntilMillis && !tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private void addRead() {
        long addedMillis = nowMillis;
        Runnable read = () -> {
            waitsMillis.add(nowMillis - addedMillis);
            busyUntilMillis = nowMillis + READ_MILLIS;
        };
        queue.addRead(false, MAX_WAIT_MILLIS, read, () -> expiredCount++);
    }
}
