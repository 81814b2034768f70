package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitedExecutorTest {
    private final List<Runnable> poolTasks = new ArrayList<>();

    @Test
    void backlogDelaysAnotherExecutorByTheLimitAtMost() {
        LimitedExecutor flooded = new LimitedExecutor(poolTasks::add, 2);
        List<String> order = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            flooded.execute(() -> order.add("flood"));
        }
        new LimitedExecutor(poolTasks::add, 2).execute(() -> order.add("other"));

        while (!poolTasks.isEmpty()) {
            poolTasks.removeFirst().run();
        }

        assertThat(order).hasSize(101);
        assertThat(order.indexOf("other")).isEqualTo(2);
    }

    @Test
    void runsEachTaskOnceAndUsesTheWholeLimit() {
        SplittableRandom random = new SplittableRandom(1);
        LimitedExecutor executor = new LimitedExecutor(poolTasks::add, 3);
        List<Integer> finishedIds = new ArrayList<>();
        int submittedCount = 0;

        while (submittedCount < 2000 || !poolTasks.isEmpty()) {
            if (submittedCount < 2000 && random.nextBoolean()) {
                int id = submittedCount++;
                executor.execute(() -> finishedIds.add(id));
            } else if (!poolTasks.isEmpty()) {
                poolTasks.remove(random.nextInt(poolTasks.size())).run();
            }
            assertThat(poolTasks).hasSize(Math.min(3, submittedCount - finishedIds.size()));
        }

        assertThat(finishedIds.stream().sorted())
                .isEqualTo(IntStream.range(0, 2000).boxed().toList());
    }
}
