package com.worthwise.gateway.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundIntervalTest {
    private final RoundInterval interval = new RoundInterval(Duration.ofMillis(40));

    @ParameterizedTest
    @CsvSource({"0.05, 2, 5", "0.45, 2, 10", "0.55, 2, 20", "0.9, 2, 40", "0.05, 5, 10", "0.05, 10, 20", "0.05, 900, 40"
    })
    void intervalGrowsWithTheLoad(double cpuUtilization, int responseMillis, int expectedMillis) {
        interval.setCpuUtilization(cpuUtilization);
        recordResponses(200, responseMillis);

        assertThat(Duration.ofNanos(interval.computeNanos())).hasMillis(expectedMillis);
    }

    @Test
    void intervalShrinksAfterAnOverloadAndIgnoresRareSlowResponses() {
        recordResponses(10_000, 900);
        for (int index = 0; index < 30; index++) {
            recordResponses(9, 2);
            recordResponses(1, 900);
        }

        assertThat(Duration.ofNanos(interval.computeNanos())).hasMillis(5);
    }

    private void recordResponses(int count, int responseMillis) {
        for (int index = 0; index < count; index++) {
            interval.recordResponseTime(Duration.ofMillis(responseMillis).toNanos());
        }
    }
}
