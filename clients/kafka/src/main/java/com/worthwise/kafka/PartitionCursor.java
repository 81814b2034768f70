package com.worthwise.kafka;

import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The task's position in one partition. The worker's own offsets cannot be committed: after a rebalance they include records
 * that no call of {@code put} has accepted.
 *
 * <p>The consumer is at the first new record, except for two short excursions. A reload reads evicted changes again. A probe reads
 * the last record again, because the worker does not tell an ended partition from a paused connector or an unreachable broker.
 * Times named {@code pollMillis} count only the time outside {@code put}, in which the worker can read.
 */
final class PartitionCursor {
    /** The longest that a reload delays new records, and the time for new records between two reloads. */
    static final long RELOAD_MILLIS = 1000;

    /** An interruption of any length can falsify only one of these. */
    private static final int END_PROBE_COUNT = 3;

    /** A seek discards the fetched records, so it is slower than reading fewer than these. */
    static final long MIN_SKIP_COUNT = 1000;

    private enum Mode {
        READING,
        RELOADING,
        PROBING
    }

    private final TopicPartition partition;
    private final SinkTaskContext context;
    private Mode mode = Mode.READING;

    /** The first offset that has not been accepted. */
    private long nextOffset;

    /** The lowest offset that the worker can deliver next. */
    private long position;

    /** The offset and the key that precede the next new record. The key is null if this task has not read it. */
    private long previousOffset;

    private @Nullable Object previousKey;
    private boolean awaitsSeek;
    private long reloadStartMillis;
    private long reloadEndPollMillis;
    private long reloadEndOffset = -1;
    private long idleStartPollMillis;
    private int probeCount;

    /** {@code expectedOffset} is the first retained offset that the consumer was to read. */
    PartitionCursor(TopicPartition partition, SinkTaskContext context, long expectedOffset, long firstOffset) {
        previousOffset = expectedOffset - 1;
        this.partition = partition;
        this.context = context;
        nextOffset = firstOffset;
        position = firstOffset;
    }

    long getNextOffset() {
        return nextOffset;
    }

    long getPosition() {
        return position;
    }

    /** Returns the target of the latest seek, until a record has arrived after it. */
    OptionalLong findSeekOffset() {
        return awaitsSeek ? OptionalLong.of(position) : OptionalLong.empty();
    }

    /** Returns true if the partition has had no new record between several probes. */
    boolean hasEnded() {
        return probeCount >= END_PROBE_COUNT;
    }

    /** Returns true if no record is missing between the last new one and the next, at {@code offset}. */
    boolean isContiguous(long offset) {
        return offset <= previousOffset + 1;
    }

    /** Takes each new {@code record}, and returns true if it is a tombstone and the record with its key before it is missing. */
    boolean followsRemovedRecord(SinkRecord record) {
        boolean isMissing = record.value() == null
                && !isContiguous(record.originalKafkaOffset())
                && !Objects.equals(record.key(), previousKey);
        previousOffset = record.originalKafkaOffset();
        previousKey = record.key();
        return isMissing;
    }

    /** Records that the task has accepted a batch whose last record in this partition has {@code lastOffset}. */
    void recordBatch(long lastOffset, long nowMillis, long pollMillis) {
        position = lastOffset + 1;
        if (awaitsSeek) {
            awaitsSeek = false;
            reloadStartMillis = nowMillis;
        }
        if (position > nextOffset || mode == Mode.PROBING) {
            probeCount = position > nextOffset ? 0 : probeCount + 1;
            idleStartPollMillis = pollMillis;
        }
        nextOffset = Math.max(nextOffset, position);
        if (mode != Mode.READING && position == nextOffset) {
            finishExcursion(pollMillis);
        }
    }

    /** Records that the worker will deliver the batch from {@code firstOffset} again. */
    void expectRedelivery(long firstOffset) {
        position = firstOffset;
    }

    boolean isReading() {
        return mode == Mode.READING;
    }

    boolean isReloading() {
        return mode == Mode.RELOADING;
    }

    boolean mayStartReload(long pollMillis) {
        return isReading() && pollMillis >= reloadEndPollMillis + RELOAD_MILLIS;
    }

    /** Returns the selected one of {@code offsets}. They take turns, because a reload may be too short to reach the next. */
    long startReload(NavigableSet<Long> offsets) {
        long offset = Objects.requireNonNullElse(offsets.higher(reloadEndOffset), offsets.first());
        mode = Mode.RELOADING;
        awaitsSeek = true;
        seekOffset(offset);
        reloadEndOffset = nextOffset;
        return offset;
    }

    /** Returns to the new records if a reload has had its time, or is not {@code useful} any more. */
    void limitReload(boolean useful, long nowMillis, long pollMillis) {
        if (mode == Mode.RELOADING && (!useful || (!awaitsSeek && nowMillis >= reloadStartMillis + RELOAD_MILLIS))) {
            awaitsSeek = false;
            reloadEndOffset = position;
            seekOffset(nextOffset);
            finishExcursion(pollMillis);
        }
    }

    /** Moves past the records before {@code offset}, which an earlier task has finished, if there are many. */
    void skipRecords(long offset) {
        if (isReading() && offset - nextOffset >= MIN_SKIP_COUNT) {
            nextOffset = offset;
            previousOffset = offset - 1;
            previousKey = null;
            seekOffset(offset);
        }
    }

    /** Makes the first batch a reload, after which the new records start at {@code offset}. */
    void startBehind(long offset) {
        mode = Mode.RELOADING;
        nextOffset = offset;
        previousOffset = offset - 1;
        reloadStartMillis = Long.MIN_VALUE;
    }

    /** Sends the next probe if it is due. {@link #hasEnded} becomes true after {@code timeoutMillis} without a new record. */
    void probeEnd(long timeoutMillis, long pollMillis) {
        if (isReading() && !hasEnded() && pollMillis - idleStartPollMillis >= timeoutMillis / END_PROBE_COUNT) {
            mode = Mode.PROBING;
            seekOffset(nextOffset - 1);
        }
    }

    void resetProbes(long pollMillis) {
        probeCount = 0;
        idleStartPollMillis = pollMillis;
    }

    private void finishExcursion(long pollMillis) {
        mode = Mode.READING;
        reloadEndPollMillis = pollMillis;
    }

    private void seekOffset(long offset) {
        position = offset;
        context.offset(partition, offset);
    }
}
