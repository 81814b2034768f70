package com.worthwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BatchSizeLimitTest {
    private final BatchSizeLimit limit = new BatchSizeLimit(Duration.ofSeconds(30));

    @Test
    void growsAfterATimeoutOnlyWithFastLargeRequests() {
        limit.recordTimeout(2 << 20);
        limit.recordSuccess(1 << 20, Duration.ofSeconds(10));
        limit.recordSuccess(100, Duration.ZERO);
        assertThat(limit.getMaxBytes()).isEqualTo(1 << 20);

        for (int expectedMib : new int[] {2, 4, 4}) {
            limit.recordSuccess(limit.getMaxBytes(), Duration.ofSeconds(1));
            assertThat(limit.getMaxBytes()).isEqualTo((long) expectedMib << 20);
        }
    }

    @Test
    void staysBelowTheLimitOfAProxy() {
        limit.recordTooLarge(2 << 20);
        limit.recordSuccess(1 << 20, Duration.ZERO);
        assertThat(limit.getMaxBytes()).isEqualTo(1 << 20);
    }
}
