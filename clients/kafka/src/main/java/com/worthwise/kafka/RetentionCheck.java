package com.worthwise.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** Throws {@link ConnectException} if retention has removed a record whose page may not be restricted. */
final class RetentionCheck {
    private static final Pattern METADATA_SUFFIX = Pattern.compile("restricted:(\\d{1,18})$");

    private final BrokerOffsets broker;

    /** Each record below this offset has been read, and is finished or pending, or an earlier task has restricted its page. */
    private final Map<TopicPartition, Long> readOffsets = new HashMap<>();

    RetentionCheck(BrokerOffsets broker) {
        this.broker = broker;
    }

    /** Returns {@code metadata} without the part that {@link #formatMetadata} has written. */
    static String removeSuffix(String metadata) {
        return METADATA_SUFFIX.matcher(metadata).replaceFirst("");
    }

    /** The broker removes the offsets of a stopped connector too, so an absent one counts as 0. */
    void addPartition(TopicPartition partition, @Nullable OffsetAndMetadata committed, long startOffset) {
        long readOffset = 0;
        if (committed != null) {
            Matcher suffix = METADATA_SUFFIX.matcher(committed.metadata());
            readOffset = Math.max(committed.offset(), suffix.find() ? Long.parseLong(suffix.group(1)) : 0);
        }
        readOffsets.put(partition, readOffset);
        requireRetained(partition, startOffset);
    }

    void resetPartition(TopicPartition partition, long offset) {
        readOffsets.put(partition, offset);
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

    /** @param unrestrictedOffset the first offset that a task which takes over must read to restrict a page, or null */
    String formatMetadata(TopicPartition partition, long committedOffset, @Nullable Long unrestrictedOffset) {
        long offset = Math.min(
                readOffsets.getOrDefault(partition, 0L),
                Objects.requireNonNullElse(unrestrictedOffset, Long.MAX_VALUE));
        return offset > committedOffset ? "restricted:" + offset : "";
    }

    private void requireRetained(TopicPartition partition, long startOffset) {
        long readOffset = readOffsets.getOrDefault(partition, startOffset);
        if (startOffset > readOffset) {
            throw new ConnectException("retention has removed the unread records of partition=" + partition
                    + " from offset=" + readOffset + " to " + startOffset
                    + ", so restricted and deleted rows may be searchable; set the stopped connector's offset to "
                    + startOffset + ", publish the rows again, and delete the pages without a row");
        }
    }
}
