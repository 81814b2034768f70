package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.PageChange.PageId;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the changes that were refused because their page has a higher source version. In a replay, the record with that version
 * follows in the topic. If the task reaches the present without it, the versions of the source have gone backwards.
 */
final class ReplayTracker {
    /** About 1 KiB each. */
    static final int MAX_PAGE_COUNT = 100_000;

    /** The latest refused change of a page, without its content. {@code firstOffset} and {@code refusalMillis} are those of the first. */
    record StaleChange(
            TopicPartition partition,
            long version,
            long storedVersion,
            WriteOperation restriction,
            long firstOffset,
            long refusalMillis) {}

    /** {@code timestampMillis} is that of the partition's latest record, which arrived at {@code arrivalMillis}. */
    private record Position(long timestampMillis, long arrivalMillis) {}

    private final InstantSource clock;
    private final long timeoutMillis;
    private final Map<PageId, StaleChange> staleChanges = new LinkedHashMap<>();
    private final Map<TopicPartition, Position> positions = new HashMap<>();

    ReplayTracker(InstantSource clock, Duration timeout) {
        this.clock = clock;
        timeoutMillis = timeout.toMillis();
    }

    boolean isEmpty() {
        return staleChanges.isEmpty();
    }

    void recordPosition(SinkRecord record) {
        long timestampMillis = Objects.requireNonNullElse(record.timestamp(), 0L);
        positions.put(getPartition(record), new Position(timestampMillis, clock.millis()));
    }

    /** {@code storedVersion} is the page's source version if that refused {@code change}, and otherwise null. */
    void recordResult(PageChange change, @Nullable Long storedVersion) {
        long version = Objects.requireNonNull(change.version());
        StaleChange earlier = staleChanges.get(change.page());
        if (storedVersion != null && storedVersion > version) {
            staleChanges.put(
                    change.page(),
                    new StaleChange(
                            getPartition(change.record()),
                            version,
                            storedVersion,
                            change.createRestriction(false),
                            earlier == null ? change.record().originalKafkaOffset() : earlier.firstOffset(),
                            earlier == null ? clock.millis() : earlier.refusalMillis()));
        } else if (earlier != null && version >= earlier.storedVersion()) {
            staleChanges.remove(change.page());
        }
    }

    int getPageCount() {
        return staleChanges.size();
    }

    /** Returns the changes whose partition has passed the time of their refusal, or has ended, by the timeout. */
    List<StaleChange> listOverdueChanges() {
        long nowMillis = clock.millis();
        return staleChanges.values().stream()
                .filter(stale -> {
                    Position position = Objects.requireNonNull(positions.get(stale.partition()));
                    return position.timestampMillis() > stale.refusalMillis() + timeoutMillis
                            || nowMillis > position.arrivalMillis() + timeoutMillis;
                })
                .toList();
    }

    /** Returns {@code offsets}, lowered so that a task that takes over reads each tracked record again. */
    Map<TopicPartition, OffsetAndMetadata> limitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
        Map<TopicPartition, OffsetAndMetadata> limited = new HashMap<>(offsets);
        for (StaleChange stale : staleChanges.values()) {
            limited.computeIfPresent(
                    stale.partition(),
                    (_, offset) -> new OffsetAndMetadata(Math.min(offset.offset(), stale.firstOffset())));
        }
        return limited;
    }

    void removePartitions(Collection<TopicPartition> partitions) {
        staleChanges.values().removeIf(stale -> partitions.contains(stale.partition()));
        partitions.forEach(positions::remove);
    }

    private static TopicPartition getPartition(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }
}
