package com.worthwise.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.runtime.memory.FairPool;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkClassificationTest {
    private final FairPool memory = new FairPool(1 << 30);
    private final AdmissionPool pool = new AdmissionPool("put", 10_000, new GatewayMetrics(new SimpleMeterRegistry()));

    @ParameterizedTest
    @CsvSource({
        "1000, 16, 512, false",
        "100, 512, 512, true",
        "100, 512, 16, false",
        "4, 512, 512, false",
        "1000, 100, 100, false"
    })
    void largePutIsBulkOnlyAmongManyLargePuts(int otherCount, long otherKib, long requestKib, boolean expectedBulk) {
        for (int index = 0; index < otherCount; index++) {
            admitPut(otherKib);
        }

        assertThat(admitPut(requestKib).isBulkRequest()).isEqualTo(expectedBulk);
    }

    private AdmissionPool.Permit admitPut(long sizeKib) {
        AdmissionPool.Permit permit = pool.admitRequest("workspace", memory.openLease());
        permit.reserveBytes(sizeKib << 10);
        return permit;
    }
}
