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

    private final FloodWindow window = new FloodWindow(RequestKind.PUT, null);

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
