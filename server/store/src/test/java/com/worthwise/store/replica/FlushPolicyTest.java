package com.worthwise.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushPolicyTest {
    @Test
    void flushesByBytesAndAtLeastOncePerInterval() {
        assertThat(listFlushingChecks(Duration.ofMinutes(5), FlushPolicy.MIN_FLUSHED_BYTES / 4))
                .containsExactly(1, 5, 9, 13, 17);
        assertThat(listFlushingChecks(Duration.ofMinutes(5), 1)).containsExactly(1, 11);
    }

    @Test
    void flushesAtEveryCheckOfAShortInterval() {
        assertThat(new FlushPolicy(Duration.ofSeconds(2)).getCheckInterval()).isEqualTo(Duration.ofSeconds(2));
        assertThat(listFlushingChecks(Duration.ofSeconds(2), 1)).hasSize(20);
    }

    @Test
    void flushesOnceTheReplicaIsIdle() {
        FlushPolicy policy = new FlushPolicy(Duration.ofMinutes(5));

        assertThat(policy.checkFlushDue(50)).isTrue();
        assertThat(policy.checkFlushDue(100)).isFalse();
        assertThat(policy.checkFlushDue(100)).isTrue();
    }

    private static List<Integer> listFlushingChecks(Duration maxFlushInterval, long bytesPerCheck) {
        FlushPolicy policy = new FlushPolicy(maxFlushInterval);
        return IntStream.rangeClosed(1, 20)
                .filter(checkNumber -> policy.checkFlushDue(checkNumber * bytesPerCheck))
                .boxed()
                .toList();
    }
}
