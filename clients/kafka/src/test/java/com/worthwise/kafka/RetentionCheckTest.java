package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class RetentionCheckTest {
    private static final TopicPartition PARTITION = new TopicPartition("pages", 0);

    @Test
    void transactionMarkerThatTheConsumerHasPassedMayExpire() {
        Map<TopicPartition, Long> startOffsets = new HashMap<>(Map.of(PARTITION, 0L));
        RetentionCheck check = new RetentionCheck((BrokerOffsets) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BrokerOffsets.class},
                (_, method, _) -> method.getName().equals("getPosition") ? Long.valueOf(5) : startOffsets));
        check.addPartition(PARTITION, 0, 0);
        check.recordRead(PARTITION, 4);
        check.checkPartitions();

        startOffsets.put(PARTITION, 5L);
        check.checkGap(PARTITION, 5);

        assertThat(check.getReadOffset(PARTITION)).isEqualTo(5);
    }
}
