package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyBudgetTest {
    private static final int WRITER_COUNT = 8;

    @ParameterizedTest
    @CsvSource({"4, 4, 100", "100, 1, 4"})
    @Timeout(120)
    void limitsConcurrentPartsWithoutDelayingThoseOfAnotherSize(long partMib, int expectedRunningCount, long otherMib)
            throws InterruptedException {
        ApplyBudget budget = new ApplyBudget(16 << 20);
        Semaphore finishPermits = new Semaphore(0);
        AtomicInteger startedCount = new AtomicInteger();
        List<Thread> writers = new ArrayList<>();
        for (int index = 0; index < WRITER_COUNT; index++) {
            writers.add(Thread.ofPlatform()
                    .daemon()
                    .start(() -> budget.runPart(partMib << 20, () -> {
                        startedCount.incrementAndGet();
                        finishPermits.acquireUninterruptibly();
                    })));
            while (writers.getLast().getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
        }
        assertThat(startedCount).hasValue(expectedRunningCount);

        budget.runPart(otherMib << 20, () -> {});
        budget.runPart(100 << 10, () -> {});
        finishPermits.release(WRITER_COUNT);
        for (Thread writer : writers) {
            writer.join();
        }
        assertThat(startedCount).hasValue(WRITER_COUNT);
    }
}
