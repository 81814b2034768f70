package com.worthwise.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessCountersTest {
    private final ProcessCounters counters = new ProcessCounters();

    @Test
    void omitsWhatAProcessUsedBeforeItFirstAnswered() {
        counters.startPeriod(10);
        counters.addSample(Map.of("cpu", 9000.0), 20);
        counters.addSample(Map.of("cpu", 9005.0, "new", 2.0), 30);

        assertThat(counters.getTotals()).isEqualTo(Map.of("cpu", 5.0, "new", 2.0));
    }

    @Test
    void proratesAGapThatBeganBeforeThePeriodAndCountsARestartFromZero() {
        counters.addSample(Map.of("cpu", 50.0), 0);
        counters.startPeriod(75);
        counters.addSample(Map.of("cpu", 150.0), 100);
        assertThat(counters.getTotal("cpu")).isEqualTo(25);

        counters.addSample(Map.of("cpu", 3.0), 200);
        assertThat(counters.getTotal("cpu")).isEqualTo(28);
    }
}
