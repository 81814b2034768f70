package com.worthwise.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.LatencyCounts;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloodWindowTest {
    private static final LatencyCounts LATE_COUNTS = LatencyCounts.newBuilder()
            .setRequestCount(100)
            .setSlowCount(100)
            .setLateCount(100)
            .build();

    private final FloodWindow window = new FloodWindow(RequestKind.PUT, null, 0);

    @ParameterizedTest
    @CsvSource({"400, false", "0, true"})
    void stallOfTwoSecondsLimitsNoFlowAtItsRegularRate(double regularRate, boolean limited) {
        FloodWindow stalled = new FloodWindow(RequestKind.PUT, new FloodOnset(RequestKind.PUT, 8), regularRate);
        for (int period = 0; period < 8; period++) {
            stalled.recordPeriod(
                    new FloodWindow.Demand(true, true, 100, 10, 0, 0, 500, 2e9),
                    new Contention(0.9, true, period < 3 ? List.of() : List.of(LATE_COUNTS)));
        }

        assertThat(stalled.isLimited()).isEqualTo(limited);
    }

    @ParameterizedTest
    @CsvSource({"400, false", "0, true"})
    void flowAtItsRegularRateIsReleasedAfterAStall(double regularRate, boolean limited) {
        FloodWindow stalled = new FloodWindow(RequestKind.PUT, null, regularRate);
        for (int period = 0; period < 20; period++) {
            stalled.recordPeriod(
                    new FloodWindow.Demand(true, true, 100, 10, 90, 90, 500, 2e9),
                    new Contention(0.9, true, List.of(LATE_COUNTS)));
        }
        assertThat(stalled.isLimited()).isTrue();

        // A tenth of the others' searches stay slow without being late, and each slot serves 5 requests in a period.
        LatencyCounts slowCounts =
                LatencyCounts.newBuilder().setRequestCount(100).setSlowCount(10).build();
        for (int period = 0; period < 32; period++) {
            int servedCount = (int) Math.clamp(5 * stalled.getSize(), 1, 100);
            stalled.recordPeriod(
                    new FloodWindow.Demand(
                            true,
                            servedCount < 100,
                            100,
                            servedCount,
                            100 - servedCount,
                            0,
                            Math.max(1, servedCount / 5),
                            5e7),
                    new Contention(0.9, true, List.of(slowCounts)));
        }

        assertThat(stalled.isLimited()).isEqualTo(limited);
    }

    @ParameterizedTest
    @CsvSource({"0.4, 0, false", "0.4, 25, false", "0.4, 500, true", "0.9, 0, true"})
    void backlogIsLimitedOnlyIfItsDemandIsTwiceThatOfTheOthers(double costShare, int refusedCount, boolean limited) {
        for (int period = 0; period < 8; period++) {
            window.recordPeriod(
                    new FloodWindow.Demand(true, true, 50 + refusedCount, 50, refusedCount, refusedCount, 500, 2e9),
                    new Contention(costShare, true, List.of(LATE_COUNTS)));
        }

        assertThat(window.isLimited()).isEqualTo(limited);
    }
}
