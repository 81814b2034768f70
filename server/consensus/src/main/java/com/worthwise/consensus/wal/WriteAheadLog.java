package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.PendingOperations;
import com.worthwise.runtime.timing.BatchScale;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit for many logs. Thread-safe. Appending only queues a record: the WAL's own event loop serializes all queued
 * records, writes them, and syncs the segment and then the manifest. Any disk failure halts the node, since after a failed fsync the content
 * of the file is unknown.
 *
 * <p>Each log pins the oldest segment that it needs, and segments before every pin are reclaimed. A history
 * pin keeps reclaimed segments readable for late followers, as far as the disk has space and until an erasure.
 */
public final class WriteAheadLog {
    private record Waiter(long sequence, Runnable callback) {}

    private record QueuedRecord(WalRecord record, @Nullable RecordLocation location) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final int SEGMENTS_PER_CHECKPOINT = 8;
    private static final int MAX_SEGMENT_COUNT = 8 * SEGMENTS_PER_CHECKPOINT;
    private static final long MIN_SEGMENT_BYTES = 2 << 20;
    private static final int STATE_BYTES_PER_WAL_BYTE = 6;
    private static final long MAX_QUEUED_BYTES = 128 << 20;
    private static final long MAX_RESERVED_DISK_BYTES = 512 << 20;

    private static final long MAX_HISTORY_BYTES = 2L << 30;

    /** The history takes at most this share of the free space beyond {@link #MAX_HISTORY_BYTES}. */
    private static final int HISTORY_SPACE_DIVISOR = 4;

    private static final int MAX_SMALL_COMMAND_BYTES = 256 << 10;

    /** Small commands can use all but this share of the reserved space. */
    private static final int MIN_FREE_DIVISOR = 32;

    /** While the CPU is scarce, a sync waits for a multiple of this, so that it covers the entries of all groups in a round of writes. */
    private static final Duration SYNC_LINGER = Duration.ofNanos(1_500_000);

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final long maxSegmentBytes;
    private final WalSalvage salvage;
    private final Timer syncTimer;
    private final boolean intactAtStart;
    private final Map<Long, Long> pinnedSegmentsByLogId = new ConcurrentHashMap<>();

    private final Map<Long, Long> historySegmentsByLogId = new ConcurrentHashMap<>();

    private final Object fileLock = new Object();
    private final WalManifest manifest;
    private final SegmentDirectory directory;
    private SegmentFile segment;
    private boolean failed;
    private final NavigableMap<Long, CompletableFuture<@Nullable Void>> erasuresBySegment = new TreeMap<>();

    private final Object queueLock = new Object();
    private final List<Waiter> waiters = new ArrayList<>();
    private List<QueuedRecord> queue = new ArrayList<>();
    private Map<Long, LogPosition> queuedPositionsByLogId = new HashMap<>();
    private long appendedSequence;
    private long queuedBytes;
    private boolean syncScheduled;

    /** {@code Long.MAX_VALUE} between two fsyncs. */
    private volatile long syncStartNanos = Long.MAX_VALUE;

    private volatile long lastSyncNanos;

    private volatile long durableSequence;
    private volatile long segmentBytes;
    private volatile long firstSegment;
    private volatile long currentSegment;
    private volatile long minRetainedSegment;
    private volatile boolean queueFull;
    private volatile long minFreeBytes;
    private volatile DiskStatus diskStatus;

    /**
     * Replays the stored records into {@code replayConsumer} and starts a new segment. Nothing is reclaimed before
     * {@link #startReclaiming}.
     *
     * @param checkpointBytes how much is written before {@link #needsCheckpoint} asks a log to move its pin
     * @param hasPeers if false, a read error is thrown, since no other node can replace the unreadable records
     * @param liveLogIds the logs that have a replica record, which is written only once a manifest is durable
     */
    public WriteAheadLog(
            NodeEnvironment environment,
            long checkpointBytes,
            boolean hasPeers,
            Set<Long> liveLogIds,
            Timer syncTimer,
            Consumer<WalRecord> replayConsumer) {
        this.environment = environment;
        this.maxSegmentBytes = checkpointBytes / SEGMENTS_PER_CHECKPOINT;
        this.segmentBytes = maxSegmentBytes;
        this.syncTimer = syncTimer;
        this.manifest = new WalManifest(environment.getDisk(), environment.createRandom(), hasPeers);
        this.salvage = new WalSalvage(environment.getDisk(), manifest);
        this.directory = new SegmentDirectory(environment.getDisk(), manifest, SEGMENTS_PER_CHECKPOINT);
        boolean manifestLost = !manifest.wasFound() && !liveLogIds.isEmpty() && !directory.predatesManifest();
        if (manifestLost) {
            LOGGER.error(
                    "raft/wal-manifest is missing or damaged, so the logs of {} replicas can lack acknowledged entries",
                    liveLogIds.size());
            liveLogIds.forEach(
                    logId -> salvage.storeRecords(logId, List.of(SalvagedLog.createUnknownEndRecord(logId))));
        }
        this.intactAtStart = directory.replaySegments(replayConsumer, salvage) && !manifestLost;
        this.segment = directory.createSegment();
        this.firstSegment = directory.getFirstNumber();
        this.currentSegment = directory.getLastNumber();
        manifest.recordSync(currentSegment, 0, Map.of());
        manifest.syncManifest(firstSegment);
        this.diskStatus = measureDiskStatus(environment.getDisk());
        this.minFreeBytes = computeMinFreeBytes(environment.getDisk());
        this.loop = environment.createDedicatedLoop("raft-wal");
    }

    /** Returns false if this start found records damaged or missing that had been durable. */
    public boolean wasIntactAtStart() {
        return intactAtStart;
    }

    public WalSalvage getSalvage() {
        return salvage;
    }

    /** Keeps the WAL of a node with only {@code stateBytes} of databases in proportion to them. */
    public void limitSize(long stateBytes) {
        segmentBytes = Math.min(
                maxSegmentBytes,
                Math.max(MIN_SEGMENT_BYTES, stateBytes / STATE_BYTES_PER_WAL_BYTE / SEGMENTS_PER_CHECKPOINT));
    }

    /** Call it once every replayed log that is still needed has been pinned. */
    public void startReclaiming() {
        loop.scheduleRepeatedly(MAINTENANCE_INTERVAL, this::runMaintenance);
    }

    /** Queues {@code record} and returns its sequence number, which starts at 1 in each process. */
    public long appendRecord(WalRecord record) {
        return appendRecord(record, null, null);
    }

    /** The same for a record after which its log ends at {@code last}, unless that is null. The write fills {@code location}. */
    public long appendRecord(WalRecord record, @Nullable LogPosition last, @Nullable RecordLocation location) {
        int recordBytes = record.getSerializedSize();
        long sequence;
        boolean schedule;
        synchronized (queueLock) {
            queue.add(new QueuedRecord(
                    queue.isEmpty() ? record.toBuilder().setFollowsSync(true).build() : record, location));
            if (last != null) {
                queuedPositionsByLogId.put(record.getLogId(), last);
            }
            queuedBytes += recordBytes;
            queueFull = queuedBytes > MAX_QUEUED_BYTES;
            sequence = ++appendedSequence;
            schedule = !syncScheduled;
            syncScheduled = true;
        }
        if (schedule) {
            PendingOperations.Generation pending =
                    environment.getDisk().getPendingOperations().beginOperation();
            Runnable sync = () -> {
                syncAndNotify();
                pending.endOperation();
            };
            int factor = BatchScale.computeFactor(environment.getCpuUtilization());
            if (factor > 1 && recordBytes <= MAX_SMALL_COMMAND_BYTES) {
                loop.schedule(SYNC_LINGER.multipliedBy(factor), sync);
            } else {
                loop.execute(sync);
            }
        }
        return sequence;
    }

    /** Returns the duration of the latest fsync, or of the running one if that is longer. */
    public Duration getSyncDuration() {
        long nowNanos = environment.getClock().getMonotonicNanos();
        return Duration.ofNanos(Math.max(lastSyncNanos, nowNanos - Math.min(nowNanos, syncStartNanos)));
    }

    public long getDurableSequence() {
        return durableSequence;
    }

    /** Runs {@code callback}, which must not block, once the records through {@code sequence} are durable. */
    public void runWhenDurable(long sequence, Runnable callback) {
        synchronized (queueLock) {
            if (sequence > durableSequence) {
                waiters.add(new Waiter(sequence, callback));
                return;
            }
        }
        callback.run();
    }

    /** Blocks the calling thread until all appended records are durable. */
    public void syncNow() {
        synchronized (fileLock) {
            List<QueuedRecord> records;
            Map<Long, LogPosition> positionsByLogId;
            long lastSequence;
            synchronized (queueLock) {
                records = queue;
                lastSequence = appendedSequence;
                positionsByLogId = queuedPositionsByLogId;
                queue = new ArrayList<>();
                queuedPositionsByLogId = new HashMap<>();
                queuedBytes = 0;
                queueFull = false;
            }
            if (failed) {
                throw new DiskException(DiskException.Kind.IO_ERROR, "an earlier WAL write failed", null);
            }
            if (!records.isEmpty()) {
                writeRecords(records, positionsByLogId);
                durableSequence = lastSequence;
            }
        }
    }

    /** Blocks while it passes the records of the idle log {@code logId} to {@code consumer}, as a restart would. */
    public void replayLog(long logId, Consumer<WalRecord> consumer) {
        // The lock keeps the segments, although a checkpoint that has just become durable can still advance the pin.
        synchronized (fileLock) {
            syncNow();
            for (long number = getPinnedSegment(logId); number <= currentSegment; number++) {
                directory.readSegment(number, record -> {
                    if (record.getLogId() == logId) {
                        consumer.accept(record);
                    }
                });
            }
        }
    }

    public long getPinnedSegment(long logId) {
        return pinnedSegmentsByLogId.getOrDefault(logId, currentSegment);
    }

    /**
     * Returns why a command of {@code commandBytes} must be refused, or an empty string. A nearly full disk still takes small ones,
     * because registrations, moves and workspace deletions are how an operator frees it.
     */
    public String getOverloadReason(int commandBytes) {
        DiskStatus status = diskStatus;
        if (status.getNearlyFull()
                && (commandBytes > MAX_SMALL_COMMAND_BYTES || status.getFreeBytes() < minFreeBytes)) {
            return "the disk is nearly full";
        }
        if (queueFull) {
            return "more than " + MAX_QUEUED_BYTES + " bytes are waiting for the WAL";
        }
        return getSegmentCount() * segmentBytes > MAX_SEGMENT_COUNT * maxSegmentBytes
                ? "the WAL has more than " + MAX_SEGMENT_COUNT * maxSegmentBytes + " bytes"
                : "";
    }

    /** Returns a measurement of the last second. */
    public DiskStatus getDiskStatus() {
        return diskStatus;
    }

    public long getFirstSegment() {
        return firstSegment;
    }

    /** Returns a segment at or before that of every record that is appended later. */
    public long getCurrentSegment() {
        return currentSegment;
    }

    public long getSegmentCount() {
        return currentSegment - firstSegment + 1;
    }

    /** Registers a log that needs the segments from {@code segmentNumber} on. */
    public void addPin(long logId, long segmentNumber) {
        pinnedSegmentsByLogId.put(logId, segmentNumber);
    }

    /** Releases the segments before {@code segmentNumber}, unless the log's pin was removed. */
    public void advancePin(long logId, long segmentNumber) {
        pinnedSegmentsByLogId.computeIfPresent(logId, (_, pinned) -> Math.max(pinned, segmentNumber));
    }

    public void removePin(long logId) {
        pinnedSegmentsByLogId.remove(logId);
        historySegmentsByLogId.remove(logId);
    }

    /** Asks to keep the records of {@code logId} readable from the oldest of {@code locations} on, and all future ones. */
    public void setHistoryPin(long logId, List<RecordLocation> locations) {
        long segmentNumber = currentSegment;
        for (RecordLocation location : locations) {
            segmentNumber = Math.min(segmentNumber, location.getSegmentNumber());
        }
        historySegmentsByLogId.put(logId, segmentNumber);
    }

    /** Blocks, and returns the entries at {@code locations} that precede the first one which is unwritten, reclaimed or damaged. */
    public List<Entry> readEntries(List<RecordLocation> locations) {
        return directory.reader.readEntries(locations);
    }

    public boolean needsCheckpoint(long logId) {
        long current = currentSegment;
        long pinned = pinnedSegmentsByLogId.getOrDefault(logId, current);
        return current - pinned >= SEGMENTS_PER_CHECKPOINT || pinned < minRetainedSegment;
    }

    /**
     * Starts a segment in a new file and asks every log for a checkpoint. The result completes once all earlier files
     * are deleted, so that only the entries which those checkpoints did not cover remain.
     */
    public CompletableFuture<@Nullable Void> eraseAppliedRecords() {
        CompletableFuture<@Nullable Void> erasure = new CompletableFuture<>();
        loop.execute(() -> {
            synchronized (fileLock) {
                syncNow();
                directory.preventReuse();
                startSegment();
                segment.sync();
                minRetainedSegment = currentSegment;
                erasuresBySegment.put(currentSegment, erasure);
            }
        });
        return erasure;
    }

    private void startSegment() {
        segment.seal();
        segment.close();
        segment = directory.createSegment();
        currentSegment = directory.getLastNumber();
    }

    private void syncAndNotify() {
        synchronized (queueLock) {
            syncScheduled = false;
        }
        syncNow();
        List<Runnable> callbacks = new ArrayList<>();
        synchronized (queueLock) {
            long durable = durableSequence;
            for (Waiter waiter : waiters) {
                if (waiter.sequence() <= durable) {
                    callbacks.add(waiter.callback());
                }
            }
            waiters.removeIf(waiter -> waiter.sequence() <= durable);
        }
        callbacks.forEach(Runnable::run);
    }

    private void writeRecords(List<QueuedRecord> records, Map<Long, LogPosition> positionsByLogId) {
        long startNanos = environment.getClock().getMonotonicNanos();
        syncStartNanos = startNanos;
        try {
            if (segment.getSizeBytes() >= segmentBytes) {
                startSegment();
            }
            for (QueuedRecord queued : records) {
                long offset = segment.getSizeBytes();
                segment.appendRecord(queued.record());
                if (queued.location() != null) {
                    queued.location().setFrame(offset, segment.getSizeBytes());
                }
            }
            segment.sync();
            for (QueuedRecord queued : records) {
                if (queued.location() != null) {
                    queued.location().markWritten(currentSegment);
                }
            }
            manifest.recordSync(currentSegment, segment.getSizeBytes(), positionsByLogId);
            // Before any acknowledgment, or damage to these records would look like a torn write after a power loss.
            manifest.syncManifest(firstSegment);
        } catch (DiskException e) {
            failed = true;
            environment.halt("cannot write the WAL: segment=" + currentSegment, e);
            throw e;
        }
        lastSyncNanos = environment.getClock().getMonotonicNanos() - startNanos;
        syncStartNanos = Long.MAX_VALUE;
        syncTimer.record(lastSyncNanos, TimeUnit.NANOSECONDS);
    }

    private static DiskStatus measureDiskStatus(Disk disk) {
        long freeBytes = disk.getFreeBytes();
        return DiskStatus.newBuilder()
                .setFreeBytes(freeBytes)
                .setNearlyFull(freeBytes < computeReservedBytes(disk))
                .build();
    }

    private static long computeReservedBytes(Disk disk) {
        return Math.min(MAX_RESERVED_DISK_BYTES, disk.getTotalBytes() / 50);
    }

    private static long computeMinFreeBytes(Disk disk) {
        return Math.max(MAX_SMALL_COMMAND_BYTES, computeReservedBytes(disk) / MIN_FREE_DIVISOR);
    }

    private long findFirstHistorySegment(long oldestNeeded) {
        long maxBytes = Math.clamp(
                (diskStatus.getFreeBytes() - MAX_HISTORY_BYTES) / HISTORY_SPACE_DIVISOR, 0, MAX_HISTORY_BYTES);
        long pinned = historySegmentsByLogId.values().stream().reduce(oldestNeeded, Math::min);
        return Math.max(pinned, oldestNeeded - maxBytes / Math.max(MIN_SEGMENT_BYTES, segmentBytes));
    }

    private void runMaintenance() {
        diskStatus = measureDiskStatus(environment.getDisk());
        minFreeBytes = computeMinFreeBytes(environment.getDisk());
        boolean salvageDeleted = salvage.deleteUnusedFiles(pinnedSegmentsByLogId.keySet());
        synchronized (fileLock) {
            long oldestNeeded = currentSegment;
            for (long pinned : pinnedSegmentsByLogId.values()) {
                oldestNeeded = Math.min(oldestNeeded, pinned);
            }
            manifest.retainLogs(pinnedSegmentsByLogId.keySet());
            manifest.syncManifest(Math.max(oldestNeeded, firstSegment));
            directory.reclaimSegmentsBefore(oldestNeeded, findFirstHistorySegment(oldestNeeded));
            firstSegment = directory.getFirstNumber();
            while (salvageDeleted && !erasuresBySegment.isEmpty() && erasuresBySegment.firstKey() <= firstSegment) {
                erasuresBySegment.pollFirstEntry().getValue().complete(null);
            }
        }
    }
}
