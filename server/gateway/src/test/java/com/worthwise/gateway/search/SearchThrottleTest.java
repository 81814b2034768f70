package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.gateway.http.ApiException;
import org.junit.jupiter.api.Test;

class SearchThrottleTest {
    private final SearchThrottle throttle = new SearchThrottle();

    @Test
    void sustainedDelayLimitsSearchesUntilItEnds() {
        recordResults(0, 3000, 1000);
        assertThat(countAdmitted(3000)).isBetween(700, 850);
        throttle.releaseSearch();
        assertThat(countAdmitted(3000)).isEqualTo(1);

        recordResults(3000, 5100, 20);
        assertThat(countAdmitted(5100)).isEqualTo(2000);
    }

    @Test
    void briefDelayRefusesNothing() {
        recordResults(0, 1500, 1000);
        recordResults(1500, 1510, 20);
        recordResults(1510, 3000, 1000);

        assertThat(countAdmitted(3000)).isEqualTo(2000);
    }

    @Test
    void toleratesMoreDelayWhereSearchesAreUsuallySlow() {
        recordResults(0, 3000, 200);
        recordResults(3000, 6000, 500);
        assertThat(countAdmitted(6000)).isEqualTo(2000);
    }

    private void recordResults(long startMillis, long endMillis, long executionMillis) {
        for (long nowMillis = startMillis; nowMillis < endMillis; nowMillis++) {
            throttle.recordResult(executionMillis, nowMillis);
        }
    }

    /** Offers 2,000 searches at once. */
    private int countAdmitted(long nowMillis) {
        for (int count = 0; count < 2000; count++) {
            try {
                throttle.admitSearch(false, nowMillis);
            } catch (ApiException _) {
                return count;
            }
        }
        return 2000;
    }
}
