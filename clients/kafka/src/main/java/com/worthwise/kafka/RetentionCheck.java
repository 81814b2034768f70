package com.worthwise.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;

/** Throws {@link ConnectException} if retention has removed a record whose page may not be restricted. */
final class RetentionCheck {
    private final BrokerOffsets broker;

    /** Each record below this offset has been read, and is finished or pending, or an earlier task has restricted its page. */
    private final Map<TopicPartition, Long> readOffsets = new HashMap<>();

    RetentionCheck(BrokerOffsets broker) {
        this.broker = broker;
    }

    /** The broker removes the offsets of a stopped connector too, so {@code readOffset} is 0 if there is none. */
    void addPartition(TopicPartition partition, long readOffset, long startOffset) {
        readOffsets.put(partition, readOffset);
        requireRetained(partition, startOffset);
    }

    void removePartition(TopicPartition partition) {
        readOffsets.remove(partition);
    }

    void recordRead(TopicPartition partition, long nextOffset) {
        readOffsets.merge(partition, nextOffset, Math::max);
    }

    /** Takes the first {@code offset} of a batch. Transactions, compaction and filters leave gaps too. */
    void checkGap(TopicPartition partition, long offset) {
        if (offset > readOffsets.getOrDefault(partition, offset)) {
            broker.readStartOffsets(Set.of(partition)).forEach(this::requireRetained);
        }
    }

    /** Notices an expiry that no record follows. The task must have accepted every record that the consumer has returned. */
    void checkPartitions() {
        // A position counts only if the start has not passed the read offset afterwards, because the consumer then
        // skips ahead.
        Map<TopicPartition, Long> positions = new HashMap<>();
        readOffsets.keySet().forEach(partition -> positions.put(partition, broker.getPosition(partition)));
        broker.readStartOffsets(positions.keySet()).forEach(this::requireRetained);
        positions.forEach(this::recordRead);
    }

    /** Returns the partitions that end before their read offset, because they were truncated or created again. */
    List<TopicPartition> listTruncatedPartitions() {
        Map<TopicPartition, Long> endOffsets = broker.readEndOffsets(Set.copyOf(readOffsets.keySet()));
        return readOffsets.keySet().stream()
                .filter(partition -> endOffsets.getOrDefault(partition, Long.MAX_VALUE) < getReadOffset(partition))
                .toList();
    }

    long getReadOffset(TopicPartition partition) {
        return readOffsets.getOrDefault(partition, 0L);
    }

    static ConnectException createLossError(String cause, long resumeOffset) {
        return new ConnectException(cause + ", so restricted and deleted rows may be searchable;"
                + " set the stopped connector's offset to " + resumeOffset
                + ", publish the rows again, and delete the pages without a row");
    }

    private void requireRetained(TopicPartition partition, long startOffset) {
        long readOffset = readOffsets.getOrDefault(partition, startOffset);
        if (startOffset > readOffset) {
            throw createLossError(
                    "retention has removed the unread records of partition=" + partition + " from offset=" + readOffset
                            + " to " + startOffset,
                    startOffset);
        }
    }
}
