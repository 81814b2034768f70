package com.worthwise.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortRangeTest {
    @ParameterizedTest
    @CsvSource({
        "32768, 60999, 20000-32767",
        "16384, 32767, 32768-65535",
        "15000, 65000, 8000-14999",
        "1024, 65535, 20000-32767"
    })
    void searchRangeAvoidsEphemeralPortsIfItCan(int firstEphemeralPort, int lastEphemeralPort, String expectedRange) {
        assertThat(PortRange.selectSearchRange(firstEphemeralPort, lastEphemeralPort))
                .isEqualTo(expectedRange);
    }
}
