package com.worthwise.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.routing.tenant.WorkspaceRankings;
import com.worthwise.simulator.ManualClock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateBucketsTest {
    private final ManualClock clock = new ManualClock();
    private final RateBuckets buckets = new RateBuckets(clock, _ -> 100);

    @Test
    void boundsItsBucketsAndReportsOnlyTheWorkspaceNearItsRate() {
        int admittedCount = 0;
        for (int index = 0; index < 100_000; index++) {
            assertThat(buckets.tryAcquire("workspace" + index)).isTrue();
            admittedCount += buckets.tryAcquire("busy") ? 1 : 0;
        }

        assertThat(admittedCount).isEqualTo(100);
        assertThat(buckets.getBucketCount()).isEqualTo(RateBuckets.MAX_BUCKET_COUNT);
        assertThat(buckets.takeReport(3)).containsExactly(WorkspaceRankings.createValue("busy", 100));
    }

    @Test
    void repaysWhatOtherGatewaysHaveAdmittedAboveTheRate() {
        buckets.applyReport(List.of(WorkspaceRankings.createValue("busy", 300)));

        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(buckets.tryAcquire("busy")).isFalse();
        clock.advanceTime(Duration.ofMillis(20));
        assertThat(buckets.tryAcquire("busy")).isTrue();
    }
}
