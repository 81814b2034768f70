package com.worthwise.runtime.timing;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimingPoliciesTest {
    @Test
    void hedgeDelayAdaptsToRareCallsWithinAFewSamples() {
        HedgePolicy policy = new HedgePolicy(Duration.ofMillis(75), Duration.ofMillis(500));
        int hedgeCount = 0;
        for (long sentMillis = 0; sentMillis < 60_000; sentMillis += 1000) {
            hedgeCount += policy.isDue(sentMillis, sentMillis + 150) ? 1 : 0;
            policy.recordCall(sentMillis, sentMillis + 150 + sentMillis % 3 * 10);
        }
        assertThat(hedgeCount).isLessThanOrEqualTo(2);
    }

    @Test
    void retryDelayDoublesUpToItsMaximumWithoutOverflow() {
        RetryPolicy policy = RetryPolicy.ofMillis(50, 300);
        assertThat(LongStream.of(0, 1, 2, 3, 4, 40, 64, Long.MAX_VALUE)
                        .map(failureCount -> policy.getDelay(failureCount).toMillis()))
                .containsExactly(50L, 50L, 100L, 200L, 300L, 300L, 300L, 300L);
    }

    @Test
    void hedgeDelayFollowsLatencyWithinItsBounds() {
        HedgePolicy policy = new HedgePolicy(Duration.ofMillis(10), Duration.ofMillis(200));
        policy.recordLatency(40_000);
        assertThat(policy.getDelayMillis()).isEqualTo(10);
        LongStream.range(0, 2000).forEach(index -> policy.recordLatency(index % 2 == 0 ? 20 : 40));
        assertThat(policy.getDelayMillis()).isEqualTo(70);
        assertThat(policy.getRemainingDelay(1000, 1030)).hasMillis(40);
        assertThat(policy.isDue(1000, 1069)).isFalse();
        assertThat(policy.isDue(1000, 1070)).isTrue();
        LongStream.range(0, 2000).forEach(_ -> policy.recordLatency(5000));
        assertThat(policy.getDelayMillis()).isEqualTo(200);
    }

    @Test
    void lingerDelaysOnlyTheRequestsThatFollowAFlushInTheSameInterval() {
        ManualLoop loop = new ManualLoop();
        List<Long> flushMillis = new ArrayList<>();
        LingerPolicy policy =
                new LingerPolicy(loop, loop, Duration.ofMillis(10), () -> flushMillis.add(loop.nowMillis));
        for (long requestMillis : List.of(3L, 4L, 9L, 12L, 47L)) {
            loop.advanceTo(requestMillis);
            policy.requestFlush();
        }
        loop.advanceTo(75);
        policy.scheduleFlush();
        policy.scheduleFlush();
        assertThat(flushMillis).containsExactly(3L, 10L, 20L, 47L);
        loop.advanceTo(200);
        assertThat(flushMillis).containsExactly(3L, 10L, 20L, 47L, 75L);
    }

    private static final class ManualLoop implements EventLoop, Clock {
        private final TreeMap<Long, List<Runnable>> tasksByMillis = new TreeMap<>();
        private long nowMillis;

        void advanceTo(long millis) {
            while (!tasksByMillis.isEmpty() && tasksByMillis.firstKey() <= millis) {
                nowMillis = tasksByMillis.firstKey();
                tasksByMillis.remove(nowMillis).forEach(Runnable::run);
            }
            nowMillis = millis;
        }

        @Override
        public ScheduledTask schedule(Duration delay, Runnable task) {
            List<Runnable> tasks = tasksByMillis.computeIfAbsent(nowMillis + delay.toMillis(), _ -> new ArrayList<>());
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }

        @Override
        public boolean isCurrentThread() {
            return true;
        }

        @Override
        public void close() {
            tasksByMillis.clear();
        }

        @Override
        public long getMonotonicNanos() {
            return nowMillis * 1_000_000;
        }

        @Override
        public long getWallClockMillis() {
            return nowMillis;
        }
    }
}
