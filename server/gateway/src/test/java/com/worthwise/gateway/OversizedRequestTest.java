package com.worthwise.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.runtime.memory.FairPool;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OversizedRequestTest {
    private final FairPool memory = new FairPool(64 << 20, 96 << 20);
    private final AdmissionPool pool = new AdmissionPool("read", 100, new GatewayMetrics(new SimpleMeterRegistry()));

    @Test
    void requestThatCanNeverFitIsTooLarge() {
        assertThat(findRefusal("large", 97 << 20)).isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void requestThatFitsOnlyAloneIsRetryable() {
        assertThat(findRefusal("other", 20 << 20)).isNull();
        assertThat(findRefusal("large", 90 << 20)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(findRefusal("large", 70 << 20)).isNull();
    }

    private @Nullable ErrorCode findRefusal(String workspaceId, long byteCount) {
        try {
            pool.admitRequest(workspaceId, memory.openLease()).reserveBytes(byteCount);
            return null;
        } catch (ApiException e) {
            return e.getCode();
        }
    }
}
