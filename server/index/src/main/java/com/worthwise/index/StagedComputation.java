package com.worthwise.index;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A computation in stages of independent tasks. Its result does not depend on how the caller schedules them. */
public interface StagedComputation {
    /** Returns the tasks of the next stage, or none after the last. Those of the previous call must have finished. */
    List<Runnable> createNextTasks();

    /** Runs all remaining stages on this thread. */
    default void runTasks() {
        for (List<Runnable> tasks = createNextTasks(); !tasks.isEmpty(); tasks = createNextTasks()) {
            tasks.forEach(Runnable::run);
        }
    }

    /** Returns tasks that together call {@code action} with each index below {@code count}. */
    static List<Runnable> divideRange(int count, int countPerTask, IntConsumer action) {
        return IntStream.range(0, Math.ceilDiv(count, countPerTask))
                .<Runnable>mapToObj(task ->
                        () -> IntStream.range(task * countPerTask, Math.min(count, (task + 1) * countPerTask))
                                .forEach(action))
                .toList();
    }
}
