package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BackgroundBudgetTest {
    private static final int STEP_BYTES = 1 << 20;
    private static final long SECOND_NANOS = 1_000_000_000;

    private long nowNanos;

    private final BackgroundBudget budget = new BackgroundBudget(new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }
    });

    private Duration chargeStep() {
        return budget.chargeStep(STEP_BYTES, 2 << 20);
    }

    @Test
    void sharesOneRateThatYieldsToRequests() {
        assertThat(measureRates(0, List.of(this::chargeStep, this::chargeStep))).allMatch(rate -> rate > 100);
        assertThat(measureRates(150, List.of(this::chargeStep, this::chargeStep)))
                .allMatch(rate -> rate >= 7 && rate <= 9);
        assertThat(budget.isExhausted()).isTrue();
        measureRates(0, List.of(() -> Duration.ofSeconds(budget.isExhausted() ? 1 : 2)));
        assertThat(budget.isExhausted()).isFalse();
    }

    @Test
    void givesACopyTheWholeRateAndOtherWorkItsMinimum() {
        Throttle throttle = budget.createCopyThrottle();

        List<Integer> rates =
                measureRates(150, List.of(() -> budget.reserveCopy(throttle, STEP_BYTES), this::chargeStep));

        assertThat(rates.get(0)).isBetween(15, 17);
        assertThat(rates.get(1)).isBetween(1, 3);
    }

    /** Runs the steps of {@code jobs} for 20 s of virtual time, and returns the MiB of each in the last second. */
    private List<Integer> measureRates(long readDelayMillis, List<Supplier<Duration>> jobs) {
        class Job {
            Supplier<Duration> step;
            long dueNanos = nowNanos;
            int stepCount;
        }
        List<Job> states = new ArrayList<>();
        for (Supplier<Duration> step : jobs) {
            states.add(new Job());
            states.getLast().step = step;
        }
        for (long endNanos = nowNanos + 20 * SECOND_NANOS; nowNanos < endNanos; ) {
            Job job = states.stream()
                    .min(Comparator.comparingLong(state -> state.dueNanos))
                    .orElseThrow();
            nowNanos = job.dueNanos;
            job.stepCount += nowNanos >= endNanos - SECOND_NANOS ? 1 : 0;
            budget.recordRead(readDelayMillis);
            job.dueNanos += job.step.get().toNanos();
        }
        return states.stream().map(job -> job.stepCount).toList();
    }
}
