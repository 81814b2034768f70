package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consecutively numbered segment files. Not thread-safe. A reclaimed file is reused, because fdatasync is faster
 * when it overwrites allocated blocks than when it must also record a new file size. Until then it can be history: no
 * start replays it, but {@link #reader} still reads it.
 */
final class SegmentDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDirectory.class);
    private static final String SEGMENT_DIRECTORY = "raft/wal";
    private static final String SPARE_DIRECTORY = "raft/wal-spare";
    private static final int BUFFER_BYTES = 512 << 10;

    private final Disk disk;
    private final WalManifest manifest;
    private final int maxSpareCount;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES + DiskFile.BLOCK_BYTES)
            .alignedSlice(DiskFile.BLOCK_BYTES)
            .slice(0, BUFFER_BYTES);
    final SegmentReader reader;
    private final NavigableSet<Long> historyNumbers = new TreeSet<>();
    private final Deque<String> sparePaths = new ArrayDeque<>();
    private long firstNumber = 1;
    private long lastNumber;
    private long minReusableNumber;

    SegmentDirectory(Disk disk, WalManifest manifest, int maxSpareCount) {
        this.disk = disk;
        this.manifest = manifest;
        this.maxSpareCount = maxSpareCount;
        reader = new SegmentReader(disk, manifest);
    }

    long getFirstNumber() {
        return firstNumber;
    }

    long getLastNumber() {
        return lastNumber;
    }

    /**
     * Replays the records before the first invalid frame, seals the segment that has the last of them, and deletes the later
     * segments. Returns false if durable records were cut off. {@code salvage} then has what is left of them.
     */
    boolean replaySegments(Consumer<WalRecord> consumer, WalSalvage salvage) {
        disk.deletePath(SPARE_DIRECTORY);
        List<Long> numbers = listSegmentNumbers();
        firstNumber = manifest.getFirstSegment();
        if (!numbers.isEmpty() && (!manifest.wasFound() || numbers.getFirst() < firstNumber)) {
            firstNumber = numbers.getFirst();
        }
        SalvageScan scan = new SalvageScan();
        manifest.getPositionsByLogId()
                .forEach((logId, last) -> scan.addLog(logId)
                        .addRecord(WalRecord.newBuilder().setLostPosition(last).build()));
        for (lastNumber = firstNumber - 1; numbers.contains(lastNumber + 1); lastNumber++) {
            try (SegmentFile segment = openSegment(lastNumber + 1)) {
                SegmentFile.Ending ending = segment.replayRecords(record -> {
                    scan.addLog(record.getLogId());
                    consumer.accept(
                            record.getFollowsSync()
                                    ? record.toBuilder().clearFollowsSync().build()
                                    : record);
                });
                if (ending != SegmentFile.Ending.SEALED) {
                    boolean intact =
                            removeTail(numbers, segment.getSizeBytes(), segment.salvageRecords(scan), scan, salvage);
                    // The later segments go first: after the seal, they would look like a valid continuation.
                    if (ending == SegmentFile.Ending.UNSEALED) {
                        lastNumber++;
                        if (intact) {
                            segment.seal();
                        } else {
                            replaceBySealedCopy(segment, lastNumber);
                        }
                    }
                    return intact;
                }
                // A process that was killed can leave writes that are readable but not yet durable.
                segment.sync();
            }
        }
        return removeTail(numbers, 0, false, scan, salvage);
    }

    /** Returns true if a release without a manifest wrote any segment. */
    boolean predatesManifest() {
        return listSegmentNumbers().stream().anyMatch(number -> {
            try (SegmentFile segment = openSegment(number)) {
                return segment.predatesManifest();
            }
        });
    }

    private List<Long> listSegmentNumbers() {
        return disk.listDirectory(SEGMENT_DIRECTORY).stream()
                .filter(name -> name.matches("\\d{16}"))
                .map(Long::valueOf)
                .toList();
    }

    /** Reads a segment without changing it. */
    void readSegment(long number, Consumer<WalRecord> consumer) {
        try (SegmentFile segment = openSegment(number)) {
            segment.replayRecords(consumer);
        }
    }

    /** Creates the next segment. The previous one must be sealed. */
    SegmentFile createSegment() {
        lastNumber++;
        String sparePath = sparePaths.poll();
        if (sparePath != null) {
            disk.renamePath(sparePath, formatPath(SEGMENT_DIRECTORY, lastNumber));
        }
        SegmentFile segment = openSegment(lastNumber);
        segment.writeHeader();
        reader.addSegment(lastNumber, formatPath(SEGMENT_DIRECTORY, lastNumber));
        return segment;
    }

    /** Deletes the history and the spare files, and excludes the existing segments from reuse, since a reused file keeps old frames. */
    void preventReuse() {
        minReusableNumber = lastNumber + 1;
        reclaimHistoryBefore(minReusableNumber);
        while (!sparePaths.isEmpty()) {
            disk.deletePath(sparePaths.remove());
        }
    }

    /** Retires the segments before {@code number}, and keeps those from {@code firstHistoryNumber} on as history. */
    void reclaimSegmentsBefore(long number, long firstHistoryNumber) {
        for (; firstNumber < number; firstNumber++) {
            retireSegment(firstNumber);
            historyNumbers.add(firstNumber);
        }
        reclaimHistoryBefore(Math.max(firstHistoryNumber, minReusableNumber));
    }

    private void reclaimHistoryBefore(long firstKeptNumber) {
        while (!historyNumbers.isEmpty() && historyNumbers.first() < firstKeptNumber) {
            long number = historyNumbers.removeFirst();
            reader.removeSegment(number);
            String sparePath = formatPath(SPARE_DIRECTORY, number);
            if (sparePaths.size() < maxSpareCount && number >= minReusableNumber) {
                sparePaths.add(sparePath);
            } else {
                disk.deletePath(sparePath);
            }
        }
    }

    /**
     * Deletes the segments without a replayed record, and returns true if only a torn write is lost with them.
     *
     * @param endOffset where replay ended in the segment after {@code lastNumber}, or 0 if nothing of it was replayed
     * @param sealReached whether {@code scan} has reached the seal of that segment
     */
    private boolean removeTail(
            List<Long> numbers, long endOffset, boolean sealReached, SalvageScan scan, WalSalvage salvage) {
        long endNumber = lastNumber + 1;
        List<Long> laterNumbers =
                numbers.stream().filter(number -> number > endNumber).toList();
        long continuingNumber = sealReached ? endNumber + 1 : 0;
        for (long number : laterNumbers) {
            if (number != continuingNumber) {
                scan.recordGap();
            }
            try (SegmentFile segment = openSegment(number)) {
                continuingNumber = segment.salvageAllRecords(scan) ? number + 1 : 0;
            }
        }
        boolean damaged = !laterNumbers.isEmpty()
                || scan.hasLaterSync()
                || (manifest.wasFound() ? manifest.endsAfter(endNumber, endOffset) : scan.hasRecords());
        if (damaged) {
            LOGGER.error(
                    "durable records of the WAL are damaged or missing: segment={} offset={}", endNumber, endOffset);
            scan.getLogsById().forEach((logId, log) -> salvage.storeRecords(logId, log.listRecords(logId)));
            numbers.stream()
                    .filter(number -> number >= endNumber)
                    .forEach(number -> salvage.retainSegment(formatPath(SEGMENT_DIRECTORY, number), number));
        }
        deleteSegmentsAfter(numbers, endOffset == 0 ? lastNumber : endNumber, !damaged);
        return !damaged;
    }

    /** A seal in {@code segment} itself would overwrite records that a later start may be able to read. */
    private void replaceBySealedCopy(SegmentFile segment, long number) {
        String copyPath = formatPath(SPARE_DIRECTORY, number);
        try (SegmentFile copy = openFile(copyPath, number)) {
            segment.copyReplayedRecords(copy);
        }
        disk.renamePath(copyPath, formatPath(SEGMENT_DIRECTORY, number));
    }

    private void deleteSegmentsAfter(List<Long> numbers, long keptNumber, boolean tornWrite) {
        for (long number : numbers.reversed()) {
            if (number > keptNumber) {
                if (!tornWrite) {
                    LOGGER.error(
                            "replacing WAL segment {} by its salvaged records: it is corrupt or follows a corrupt or missing one",
                            number);
                }
                disk.deletePath(retireSegment(number));
            }
        }
    }

    /** Renames rather than deletes, since only a rename is durable, and a segment that reappears would leave a gap. */
    private String retireSegment(long number) {
        String sparePath = formatPath(SPARE_DIRECTORY, number);
        reader.renameSegment(number, formatPath(SEGMENT_DIRECTORY, number), sparePath);
        return sparePath;
    }

    private SegmentFile openSegment(long number) {
        return openFile(formatPath(SEGMENT_DIRECTORY, number), number);
    }

    private SegmentFile openFile(String path, long number) {
        return new SegmentFile(disk.openFile(path), number, manifest.computeSalt(number), buffer, manifest.hasPeers);
    }

    private static String formatPath(String directory, long number) {
        return String.format(Locale.ROOT, "%s/%016d", directory, number);
    }
}
