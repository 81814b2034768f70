package com.worthwise.kafka;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of a started task: which records are new, where the consumer reads next, and which offsets may be committed. */
final class SinkSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(SinkSession.class);
    private static final String DROPPED_RECORD_CAUSE = "the worker may have dropped the record before it;"
            + " replace errors.tolerance=all by worthwise.skip.invalid=true";
    private static final long RETENTION_CHECK_INTERVAL_MILLIS = 10_000;

    /** @param maxPendingBytes see {@link PendingChanges} */
    record Environment(
            ChangeWriter.BatchSender sender,
            BrokerOffsets broker,
            InstantSource wallClock,
            LongSupplier monotonicMillis,
            long maxPendingBytes) {}

    private final SinkSettings settings;
    private final SinkTaskContext context;
    private final BrokerOffsets broker;
    private final LongSupplier monotonicMillis;
    private final RecordMapper mapper;
    private final PendingChanges pending;
    private final ReplayTracker replays;
    private final ChangeFeed feed;
    private final RetentionCheck retention;
    private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();

    /** From the committed offset of each partition that {@link #openPartitions} has checked. */
    private final Map<TopicPartition, OffsetMetadata> inheritedMetadata = new HashMap<>();

    /** Of the partitions that have no cursor yet. */
    private final Map<TopicPartition, Long> committedOffsetsByPartition = new HashMap<>();

    /** Of the same partitions: the first retained offset from the committed one. */
    private final Map<TopicPartition, Long> expectedOffsetsByPartition = new HashMap<>();

    private final Set<TopicPartition> truncatedPartitions = new HashSet<>();

    /** The worker keeps a partition paused if it is assigned to this task again. */
    private final Set<TopicPartition> pausedPartitions = new HashSet<>();

    /** The total time outside {@link #putRecords}. */
    private long pollMillis;

    private long returnMillis;
    private long retentionCheckMillis;

    SinkSession(SinkSettings settings, SinkTaskContext context, Environment environment) {
        this.settings = settings;
        this.context = context;
        broker = environment.broker();
        monotonicMillis = environment.monotonicMillis();
        returnMillis = monotonicMillis.getAsLong();
        retentionCheckMillis = returnMillis;
        retention = new RetentionCheck(broker);
        mapper = new RecordMapper(settings);
        pending = new PendingChanges(environment.maxPendingBytes());
        replays = new ReplayTracker(environment.wallClock(), settings.replayTimeout());
        feed = new ChangeFeed(
                new ChangeWriter(environment.sender()),
                pending,
                replays,
                monotonicMillis,
                this::reportInvalidRecord,
                context::requestCommit);
    }

    void putRecords(Collection<SinkRecord> records) {
        pollMillis += Math.max(0, monotonicMillis.getAsLong() - returnMillis);
        try {
            openPartitions();
            acceptRecords(records);
            checkRetention();
            feed.retryChanges();
            feed.checkVersions(partition -> getCursor(partition).hasEnded());
            pending.evictChanges();
            pending.deferChanges();
            positionConsumer();
        } finally {
            returnMillis = monotonicMillis.getAsLong();
            // The worker calls put after each poll, also without records.
            long retryMillis = Math.clamp(
                    feed.findNextRetryMillis(), returnMillis + 1, returnMillis + RetryQueue.MAX_DELAY_MILLIS);
            context.timeout(retryMillis - returnMillis);
        }
    }

    /** Returns the first unfinished offset of each partition. The worker would replace one above {@code workerOffsets} by its own. */
    Map<TopicPartition, OffsetAndMetadata> findCommittableOffsets(
            Map<TopicPartition, OffsetAndMetadata> workerOffsets) {
        Map<TopicPartition, Long> firstOffsets = pending.findFirstOffsets();
        Map<TopicPartition, Long> replayOffsets = pending.findReplayOffsets();
        Map<TopicPartition, Long> unrestrictedOffsets = pending.findUnrestrictedOffsets();
        replays.findFirstOffsets(_ -> true).forEach((partition, offset) -> {
            firstOffsets.merge(partition, offset, Math::min);
            replayOffsets.merge(partition, offset, Math::min);
        });
        replays.findFirstOffsets(Predicate.not(feed::awaitsReplay))
                .forEach((partition, offset) -> unrestrictedOffsets.merge(partition, offset, Math::min));
        Map<TopicPartition, SortedSet<Long>> pendingOffsets = pending.listOffsets();
        Map<TopicPartition, BitSet> waitingWorkspaces = pending.listWorkspaces();
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        workerOffsets.forEach((partition, workerOffset) -> {
            PartitionCursor cursor = cursors.get(partition);
            OffsetMetadata inherited = getInheritedMetadata(partition);
            long restrictedOffset = Math.min(
                    retention.getReadOffset(partition), unrestrictedOffsets.getOrDefault(partition, Long.MAX_VALUE));
            if (truncatedPartitions.contains(partition)) {
                offsets.put(partition, new OffsetAndMetadata(0, OffsetMetadata.TRUNCATED));
            } else if (cursor != null) {
                long nextOffset = cursor.getNextOffset();
                long offset = Math.min(
                        Math.min(nextOffset, firstOffsets.getOrDefault(partition, nextOffset)), workerOffset.offset());
                FinishedRanges ranges = FinishedRanges.fromWaitingOffsets(
                        offset,
                        Math.min(nextOffset, replayOffsets.getOrDefault(partition, nextOffset)),
                        pendingOffsets.getOrDefault(partition, new TreeSet<>()));
                if (!replayOffsets.containsKey(partition)) {
                    ranges = ranges.appendRanges(inherited.finishedRanges(), nextOffset);
                }
                BitSet workspaces = waitingWorkspaces.getOrDefault(partition, new BitSet());
                if (nextOffset < inherited.restrictedOffset()) {
                    workspaces.or(inherited.waitingWorkspaces());
                }
                offsets.put(partition, createOffset(partition, offset, ranges, restrictedOffset, workspaces));
            } else if (committedOffsetsByPartition.containsKey(partition)) {
                // The worker would commit this offset without its metadata.
                offsets.put(
                        partition,
                        createOffset(
                                partition,
                                committedOffsetsByPartition.get(partition),
                                inherited.finishedRanges(),
                                restrictedOffset,
                                inherited.waitingWorkspaces()));
            }
        });
        return offsets;
    }

    private OffsetAndMetadata createOffset(
            TopicPartition partition,
            long offset,
            FinishedRanges ranges,
            long restrictedOffset,
            BitSet waitingWorkspaces) {
        return new OffsetAndMetadata(
                offset,
                new OffsetMetadata(
                                ranges,
                                restrictedOffset > offset ? restrictedOffset : 0,
                                waitingWorkspaces,
                                replays.findWatermark(partition))
                        .formatMetadata());
    }

    /** Forgets {@code partition}, which its next task reads from the committed offset. */
    void removePartition(TopicPartition partition) {
        retention.removePartition(partition);
        inheritedMetadata.remove(partition);
        committedOffsetsByPartition.remove(partition);
        expectedOffsetsByPartition.remove(partition);
        cursors.remove(partition);
        pending.removePartition(partition);
        replays.removePartition(partition);
    }

    /** Reads the committed offsets of the newly assigned partitions. */
    private void openPartitions() {
        Set<TopicPartition> partitions = new HashSet<>(context.assignment());
        partitions.removeAll(inheritedMetadata.keySet());
        if (partitions.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> committedOffsets = broker.readCommittedOffsets(partitions);
        Map<TopicPartition, Long> startOffsets = broker.readStartOffsets(partitions);
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata committed = committedOffsets.get(partition);
            long startOffset = Objects.requireNonNull(startOffsets.get(partition));
            if (committed != null && committed.metadata().equals(OffsetMetadata.TRUNCATED)) {
                failForTruncation(List.of(partition));
            }
            OffsetMetadata metadata =
                    committed == null ? OffsetMetadata.NONE : OffsetMetadata.parseMetadata(committed.metadata());
            long committedOffset = committed == null ? 0 : committed.offset();
            retention.addPartition(partition, Math.max(committedOffset, metadata.restrictedOffset()), startOffset);
            expectedOffsetsByPartition.put(partition, Math.max(committedOffset, startOffset));
            if (committed != null) {
                if (startOffset > metadata.finishedRanges().skipRanges(committedOffset)) {
                    LOGGER.error(
                            "retention has removed refused changes before partition={} offset={}."
                                    + " Their pages stay restricted until their rows change",
                            partition,
                            startOffset);
                }
                committedOffsetsByPartition.put(partition, committed.offset());
            }
            Optional.ofNullable(metadata.watermark())
                    .ifPresent(watermark -> replays.raiseWatermark(partition, watermark));
            inheritedMetadata.put(partition, metadata);
        }
    }

    private void checkRetention() {
        if (monotonicMillis.getAsLong() < retentionCheckMillis) {
            return;
        }
        try {
            failForTruncation(retention.listTruncatedPartitions());
            if (settings.requiresEveryOffset()) {
                context.assignment().forEach(this::checkLastRecord);
            }
            retention.checkPartitions();
        } catch (RetriableException e) {
            // The batch is accepted, so the worker must not deliver it again.
            LOGGER.warn("cannot check for expired records: {}", e.getMessage());
        }
        retentionCheckMillis = monotonicMillis.getAsLong() + RETENTION_CHECK_INTERVAL_MILLIS;
    }

    /** Notices a dropped record that no other follows. */
    private void checkLastRecord(TopicPartition partition) {
        PartitionCursor cursor = cursors.get(partition);
        long position = broker.getPosition(partition);
        if (position
                > (cursor == null
                        ? expectedOffsetsByPartition.getOrDefault(partition, position)
                        : cursor.getNextOffset())) {
            retention.checkGap(partition, position);
            throw new ConnectException(
                    "partition=" + partition + " is at offset=" + position + ", and " + DROPPED_RECORD_CAUSE);
        }
    }

    /** Does nothing if {@code partitions} is empty. The worker's last commit marks them, so that each restart fails too. */
    private void failForTruncation(List<TopicPartition> partitions) {
        if (truncatedPartitions.addAll(partitions)) {
            throw RetentionCheck.createLossError(
                    "partitions=" + partitions + " were truncated or recreated, possibly with unread records", 0);
        }
    }

    /** A cursor advances only when each change of its records is finished or pending. */
    private void acceptRecords(Collection<SinkRecord> records) {
        Map<TopicPartition, Long> firstOffsets = new HashMap<>();
        Map<TopicPartition, Long> lastOffsets = new HashMap<>();
        List<PageChange> changes = new ArrayList<>();
        List<PageChange> reloadedChanges = new ArrayList<>();
        List<String> unidentifiedRecords = new ArrayList<>();
        Map<String, Integer> partitionCounts = new HashMap<>();
        for (SinkRecord record : records) {
            TopicPartition partition = PageChange.getPartition(record);
            if (firstOffsets.putIfAbsent(partition, record.originalKafkaOffset()) == null) {
                partitionCounts.computeIfAbsent(partition.topic(), broker::countPartitions);
                checkFirstOffset(partition, record.originalKafkaOffset());
            }
        }
        for (SinkRecord record : records) {
            TopicPartition partition = PageChange.getPartition(record);
            long offset = record.originalKafkaOffset();
            boolean isOnlyPartition = Objects.equals(partitionCounts.get(partition.topic()), 1);
            lastOffsets.put(partition, offset);
            try {
                boolean isNew = offset >= getCursor(partition).getNextOffset();
                if (settings.requiresEveryOffset() && !getCursor(partition).isContiguous(offset)) {
                    throw new DataException(DROPPED_RECORD_CAUSE);
                }
                if (isNew && settings.debezium() && getCursor(partition).followsRemovedRecord(record)) {
                    throw new DataException(
                            "the delete event before this tombstone is missing; the topic must not be compacted");
                }
                if (getInheritedMetadata(partition).finishedRanges().skipRanges(offset) == offset) {
                    for (PageChange change : mapper.mapRecord(record, isOnlyPartition)) {
                        if (isNew || pending.reloadChange(change)) {
                            changes.add(change);
                        } else if (pending.findRecord(change) != null) {
                            reloadedChanges.add(change);
                        }
                    }
                }
            } catch (DataException e) {
                unidentifiedRecords.add(PageChange.describeRecord(record) + ": " + e.getMessage());
            }
        }
        Optional<String> outage = feed.applyChanges(changes);
        reloadedChanges.forEach(replays::recordReloadedChange);
        // Skipping such a record could leave its page public, so it stops the task even with a dead letter queue.
        if (!unidentifiedRecords.isEmpty()) {
            throw new ConnectException("cannot identify the page of " + unidentifiedRecords.getFirst());
        }
        lastOffsets.forEach((partition, offset) -> {
            PartitionCursor cursor = getCursor(partition);
            pending.getDeferredRecords(partition).recordBatch(offset + 1, cursor.getNextOffset());
            cursor.recordBatch(offset, monotonicMillis.getAsLong(), pollMillis);
            retention.recordRead(partition, offset + 1);
        });
        // The worker logs this, and waits before it reads on. The batch that it delivers again has no new record.
        if (outage.isPresent()) {
            firstOffsets.forEach((partition, offset) -> getCursor(partition).expectRedelivery(offset));
            throw new RetriableException("the cluster can neither write nor restrict pages: " + outage.get());
        }
    }

    /** Notices the records that the broker has removed, given the first {@code offset} of a batch. */
    private void checkFirstOffset(TopicPartition partition, long offset) {
        PartitionCursor previous = cursors.get(partition);
        long committedOffset = committedOffsetsByPartition.getOrDefault(partition, offset);
        if (offset < (previous == null ? committedOffset : previous.getPosition())) {
            failForTruncation(List.of(partition));
        }
        retention.checkGap(partition, offset);
        committedOffsetsByPartition.remove(partition);
        long expectedOffset = Objects.requireNonNullElse(expectedOffsetsByPartition.remove(partition), offset);
        PartitionCursor cursor =
                cursors.computeIfAbsent(partition, _ -> createCursor(partition, expectedOffset, offset));
        long seekOffset = cursor.findSeekOffset().orElse(offset);
        if (seekOffset < offset) {
            int changeCount = pending.removeChanges(entry -> entry.change == null
                    && entry.partition.equals(partition)
                    && entry.offset >= seekOffset
                    && entry.offset < offset);
            LOGGER.error(
                    "retention or compaction has removed changeCount={} refused changes before partition={} offset={}."
                            + " Their pages stay restricted until their rows change",
                    changeCount,
                    partition,
                    offset);
        }
    }

    private void positionConsumer() {
        cursors.forEach((partition, cursor) -> cursor.skipRecords(
                getInheritedMetadata(partition).finishedRanges().skipRanges(cursor.getNextOffset())));
        boolean canReload = pending.canReloadChanges();
        cursors.forEach((partition, cursor) -> {
            DeferredRecords deferred = pending.getDeferredRecords(partition);
            cursor.limitReload(canReload || deferred.needsReload(), monotonicMillis.getAsLong(), pollMillis);
            if (!cursor.isReloading()) {
                deferred.stopReload();
            }
        });
        if (cursors.values().stream().anyMatch(cursor -> cursor.mayStartReload(pollMillis))) {
            pending.listReloadOffsets().forEach((partition, offsets) -> {
                if (getCursor(partition).mayStartReload(pollMillis)) {
                    pending.getDeferredRecords(partition)
                            .startReload(getCursor(partition).startReload(offsets));
                }
            });
        }
        boolean isFull = pending.isFull();
        if (isFull) {
            pending.findBlockingQuota().ifPresent(SinkSession::failForQuota);
        }
        Set<TopicPartition> stalePartitions =
                replays.findFirstOffsets(Predicate.not(feed::awaitsReplay)).keySet();
        for (TopicPartition partition : context.assignment()) {
            PartitionCursor cursor = cursors.get(partition);
            boolean pauses = isFull && (cursor == null || cursor.isReading());
            if (cursor != null && (isFull || !stalePartitions.contains(partition))) {
                cursor.resetProbes(pollMillis);
            } else if (cursor != null) {
                cursor.probeEnd(settings.replayTimeout().toMillis(), pollMillis);
            }
            if (pauses) {
                pausedPartitions.add(partition);
                context.pause(partition);
            } else if (pausedPartitions.remove(partition)) {
                context.resume(partition);
            }
        }
    }

    /** Starts behind the restricted records if many of them are in no finished range, and defers those that wait. */
    private PartitionCursor createCursor(TopicPartition partition, long expectedOffset, long firstOffset) {
        PartitionCursor cursor = new PartitionCursor(partition, context, expectedOffset, firstOffset);
        OffsetMetadata inherited = getInheritedMetadata(partition);
        long unlistedOffset = Math.max(firstOffset, inherited.finishedRanges().getEndOffset());
        if (inherited.restrictedOffset() - unlistedOffset >= PartitionCursor.MIN_SKIP_COUNT) {
            DeferredRecords deferred = pending.getDeferredRecords(partition);
            deferred.addWorkspaces(inherited.waitingWorkspaces(), firstOffset, inherited.restrictedOffset());
            deferred.startReload(firstOffset);
            cursor.startBehind(inherited.restrictedOffset());
        }
        return cursor;
    }

    /** A quota need never end, and the deletes that would free it are among the unread records. */
    private static void failForQuota(RetryQueue queue) {
        throw new ConnectException("the task has no memory for further records, because changeCount="
                + queue.countChanges() + " changes of workspaceId=" + queue.key.workspaceId()
                + " wait for its quota; raise max_chunks or the worker's heap: " + queue.lastRefusal.cause());
    }

    private void reportInvalidRecord(SinkRecord record, DataException failure) {
        ErrantRecordReporter reporter = context.errantRecordReporter();
        if (settings.skipsInvalidRecords()) {
            LOGGER.error("{}", failure.getMessage());
        } else if (reporter == null) {
            throw failure;
        } else {
            reporter.report(record, failure);
        }
    }

    private OffsetMetadata getInheritedMetadata(TopicPartition partition) {
        return inheritedMetadata.getOrDefault(partition, OffsetMetadata.NONE);
    }

    private PartitionCursor getCursor(TopicPartition partition) {
        return Objects.requireNonNull(cursors.get(partition));
    }
}
