package com.worthwise.vector.embedding;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A task that runs at most once in an interval, however often it is requested. An idle replica pays no delay, and a
 * busy one spreads the fixed cost of a write, a message or a wake-up over more chunks. Thread-safe.
 */
final class CoalescedTask {
    private final EventLoop loop;
    private final Clock clock;
    private final long intervalMillis;
    private final Runnable task;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private volatile long nextRunMillis;

    CoalescedTask(EventLoop loop, Clock clock, long intervalMillis, Runnable task) {
        this.loop = loop;
        this.clock = clock;
        this.intervalMillis = intervalMillis;
        this.task = task;
        nextRunMillis = clock.getMonotonicMillis();
    }

    void requestRun() {
        if (scheduled.compareAndSet(false, true)) {
            long delayMillis = Math.max(0, nextRunMillis - clock.getMonotonicMillis());
            loop.schedule(Duration.ofMillis(delayMillis), () -> {
                nextRunMillis = clock.getMonotonicMillis() + intervalMillis;
                scheduled.set(false);
                task.run();
            });
        }
    }
}
