package com.worthwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ConditionalFailoverTest {
    @Test
    @ExpectedToFail("A conditional write gets the full request timeout, because a slow one must not be abandoned")
    void firstAttemptLeavesTimeForAnotherGateway() {
        Duration retryTimeout = Duration.ofSeconds(15);
        ApiRequest request =
                new ApiRequest("PUT", "/", new byte[0], null, ApiRequest.Effect.CONDITIONAL_WRITE, Duration.ZERO);

        assertThat(new Backoff(retryTimeout, _ -> {}).computeAttemptTimeout(request, Duration.ofSeconds(30), 2))
                .isLessThan(retryTimeout);
    }
}
