package com.worthwise.runtime.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPacerTest {
    private static final int CORE_COUNT = 4;
    private static final Duration MAX_DELAY = Duration.ofMillis(5);

    private final LoadPacer pacer = new LoadPacer(CORE_COUNT);
    private long nowNanos = -1_000_000_000;
    private long cpuNanos;

    @ParameterizedTest
    @CsvSource({"0.1, 0", "0.45, 0", "0.54, 3", "0.6, 5", "3, 5"})
    void delayFollowsTheUtilization(double utilization, int expectedDelayMillis) {
        recordSamples(Duration.ofSeconds(20), utilization);

        assertThat(Duration.ofNanos(pacer.getDelayNanos())).isEqualTo(Duration.ofMillis(expectedDelayMillis));
    }

    @Test
    void shortBurstCausesNoDelay() {
        recordSamples(Duration.ofSeconds(20), 0.2);
        recordSamples(Duration.ofMillis(500), 8);

        assertThat(pacer.getDelayNanos()).isZero();
    }

    @Test
    void delayEndsWithinTwoSecondsAfterTheLoad() {
        recordSamples(Duration.ofSeconds(20), 1);
        recordSamples(Duration.ofSeconds(2), 0.1);

        assertThat(pacer.getDelayNanos()).isZero();
    }

    private void recordSamples(Duration duration, double utilization) {
        long intervalNanos = LoadPacer.SAMPLE_INTERVAL.toNanos();
        for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; nowNanos += intervalNanos) {
            cpuNanos += (long) (utilization * CORE_COUNT * intervalNanos);
            pacer.recordSample(nowNanos, cpuNanos, MAX_DELAY);
        }
    }
}
