package com.worthwise.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NativeHeapTrimmerTest {
    private long residentMib;
    private int trimCount;
    private final NativeHeapTrimmer trimmer =
            new NativeHeapTrimmer(1600L << 20, () -> residentMib << 20, () -> trimCount++);

    @ParameterizedTest
    @CsvSource({"1000, 200", "1450, 50", "1570, 24", "1700, 24"})
    void trimsAfterLessGrowthNearTheLimit(long trimmedMib, long expectedGrowthMib) {
        assertThat(countTrimsAt(trimmedMib)).isEqualTo(1);
        assertThat(countTrimsAt(trimmedMib + expectedGrowthMib - 1)).isZero();
        assertThat(countTrimsAt(trimmedMib + expectedGrowthMib)).isEqualTo(1);
    }

    @Test
    void measuresGrowthFromTheLowestSizeSinceTheLastTrim() {
        countTrimsAt(1450);

        assertThat(countTrimsAt(1000)).isZero();
        assertThat(countTrimsAt(1200)).isEqualTo(1);
    }

    private int countTrimsAt(long newResidentMib) {
        residentMib = newResidentMib;
        trimCount = 0;
        trimmer.checkGrowth();
        trimmer.checkGrowth();
        return trimCount;
    }
}
