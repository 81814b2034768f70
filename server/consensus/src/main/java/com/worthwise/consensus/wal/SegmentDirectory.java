package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consecutively numbered segment files. Not thread-safe. A reclaimed file is reused, because fdatasync is faster
 * when it overwrites allocated blocks than when it must also record a new file size.
 */
final class SegmentDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDirectory.class);
    private static final String SEGMENT_DIRECTORY = "raft/wal";
    private static final String SPARE_DIRECTORY = "raft/wal-spare";
    private static final int BUFFER_BYTES = 512 << 10;

    private final Disk disk;
    private final RandomGenerator random;
    private final int maxSpareCount;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final Deque<String> sparePaths = new ArrayDeque<>();
    private long firstNumber = 1;
    private long lastNumber;
    private long minReusableNumber;

    SegmentDirectory(Disk disk, RandomGenerator random, int maxSpareCount) {
        this.disk = disk;
        this.random = random;
        this.maxSpareCount = maxSpareCount;
    }

    long getFirstNumber() {
        return firstNumber;
    }

    long getLastNumber() {
        return lastNumber;
    }

    /**
     * Replays the records before the first damage, seals the segment that has the last of them, and deletes the later
     * segments, whose valid records go to {@code salvage}.
     * Returns false if the damage cannot be a torn write, since a later segment exists.
     */
    boolean replaySegments(Consumer<WalRecord> consumer, WalSalvage salvage) {
        disk.deletePath(SPARE_DIRECTORY);
        List<Long> numbers = disk.listDirectory(SEGMENT_DIRECTORY).stream()
                .filter(name -> name.matches("\\d{16}"))
                .map(Long::valueOf)
                .toList();
        if (numbers.isEmpty()) {
            return true;
        }
        firstNumber = numbers.getFirst();
        lastNumber = firstNumber - 1;
        for (long number : numbers) {
            if (number != lastNumber + 1) {
                break;
            }
            try (SegmentFile segment = openSegment(number)) {
                SegmentFile.Ending ending = segment.replayRecords(consumer);
                if (ending == SegmentFile.Ending.SEALED) {
                    // A process that was killed can leave writes that are readable but not yet durable.
                    segment.sync();
                    lastNumber = number;
                    continue;
                }
                if (ending == SegmentFile.Ending.UNSEALED) {
                    segment.salvageRecords(salvage);
                }
                salvageSegmentsAfter(numbers, number, salvage);
                // The later segments go first: after the seal, they would look like a valid continuation.
                boolean tornWrite = number == numbers.getLast();
                deleteSegmentsAfter(numbers, ending == SegmentFile.Ending.UNSEALED ? number : number - 1, tornWrite);
                if (ending == SegmentFile.Ending.UNSEALED) {
                    segment.seal();
                    lastNumber = number;
                }
                return tornWrite;
            }
        }
        salvageSegmentsAfter(numbers, lastNumber, salvage);
        deleteSegmentsAfter(numbers, lastNumber, false);
        return lastNumber == numbers.getLast();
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
        // An odd salt keeps a run of zero bytes from being a valid seal.
        segment.writeHeader(random.nextInt() | 1);
        return segment;
    }

    /** Deletes the spare files and excludes the existing segments from reuse, since a reused file keeps old frames. */
    void preventReuse() {
        minReusableNumber = lastNumber + 1;
        while (!sparePaths.isEmpty()) {
            disk.deletePath(sparePaths.remove());
        }
    }

    void reclaimSegmentsBefore(long number) {
        for (; firstNumber < number; firstNumber++) {
            String sparePath = retireSegment(firstNumber);
            if (sparePaths.size() < maxSpareCount && firstNumber >= minReusableNumber) {
                sparePaths.add(sparePath);
            } else {
                disk.deletePath(sparePath);
            }
        }
    }

    private void salvageSegmentsAfter(List<Long> numbers, long keptNumber, WalSalvage salvage) {
        long continuingNumber = 0;
        for (long number :
                numbers.stream().filter(number -> number > keptNumber).toList()) {
            if (number != continuingNumber) {
                salvage.recordGap();
            }
            try (SegmentFile segment = openSegment(number)) {
                switch (segment.replayRecords(salvage::addRecord)) {
                    case SEALED -> continuingNumber = number + 1;
                    case UNSEALED -> segment.salvageRecords(salvage);
                    case NO_HEADER -> {}
                }
            }
        }
    }

    private void deleteSegmentsAfter(List<Long> numbers, long keptNumber, boolean tornWrite) {
        for (long number : numbers.reversed()) {
            if (number > keptNumber) {
                if (!tornWrite) {
                    LOGGER.error("deleting WAL segment {}: it is corrupt or follows a corrupt or missing one", number);
                }
                disk.deletePath(retireSegment(number));
            }
        }
    }

    /** Renames rather than deletes, since only a rename is durable, and a segment that reappears would leave a gap. */
    private String retireSegment(long number) {
        String sparePath = formatPath(SPARE_DIRECTORY, number);
        disk.renamePath(formatPath(SEGMENT_DIRECTORY, number), sparePath);
        return sparePath;
    }

    private SegmentFile openSegment(long number) {
        return new SegmentFile(disk.openFile(formatPath(SEGMENT_DIRECTORY, number)), number, buffer);
    }

    private static String formatPath(String directory, long number) {
        return String.format(Locale.ROOT, "%s/%016d", directory, number);
    }
}
