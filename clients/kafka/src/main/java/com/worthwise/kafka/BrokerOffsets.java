package com.worthwise.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** What the broker knows of a task's partitions. Each method can throw {@code RetriableException}. */
interface BrokerOffsets {
    /** The result omits the partitions that have no committed offset. */
    Map<TopicPartition, OffsetAndMetadata> readCommittedOffsets(Set<TopicPartition> partitions);

    /** Returns the first offset of each partition that retention has not removed. */
    Map<TopicPartition, Long> readStartOffsets(Set<TopicPartition> partitions);

    Map<TopicPartition, Long> readEndOffsets(Set<TopicPartition> partitions);

    /** Returns the consumer's next offset, which has also passed transaction markers and filtered records. */
    long getPosition(TopicPartition partition);

    int countPartitions(String topic);
}
