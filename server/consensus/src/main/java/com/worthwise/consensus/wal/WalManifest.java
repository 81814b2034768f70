package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * States what the segments durably hold. It is stored apart from them, so a start can tell damage from a torn write, and
 * knows how far each log reached. Not thread-safe. All integers are big-endian.
 *
 * <pre>
 * CRC32C of the rest (4) | log count (4) | sequence (8) | salt base (4) | first segment (8) | end segment (8) | end offset (8)
 * for each log: log ID (8) | term (4) | index (8)
 * </pre>
 *
 * It is synced after each fsync of the WAL, so it covers every acknowledged record, and is never ahead.
 * Writes go to one of two files until that is synced, so the other one is always intact.
 */
final class WalManifest {
    private static final String DIRECTORY = "raft/wal-manifest";
    private static final int HEADER_BYTES = 44;
    private static final int POSITION_BYTES = 20;

    private final List<DiskFile> files;
    private final boolean found;
    private final int saltBase;
    private final Map<Long, LogPosition> positionsByLogId = new HashMap<>();
    private int fileIndex;
    private boolean unsynced;
    private long sequence;
    private long firstSegment = 1;
    private long endSegment;
    private long endOffset;

    /** False if no other node can have a copy of this WAL's entries. */
    final boolean hasPeers;

    WalManifest(Disk disk, RandomGenerator random, boolean hasPeers) {
        this.hasPeers = hasPeers;
        files = List.of(disk.openFile(DIRECTORY + "/0"), disk.openFile(DIRECTORY + "/1"));
        ByteBuffer newest = null;
        for (int index = 0; index < files.size(); index++) {
            files.get(index).sync();
            ByteBuffer content = readContent(files.get(index));
            if (content != null && content.getLong(0) > sequence) {
                newest = content;
                sequence = content.getLong();
                fileIndex = 1 - index;
            }
        }
        found = newest != null;
        if (!found) {
            // Throws a read error, because unreadable segments would look like a torn write without the manifest.
            files.forEach(file -> file.read(0, ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()))));
        }
        saltBase = newest == null ? random.nextInt() : newest.getInt();
        if (newest != null) {
            firstSegment = newest.getLong();
            endSegment = newest.getLong();
            endOffset = newest.getLong();
            while (newest.hasRemaining()) {
                positionsByLogId.put(newest.getLong(), Positions.createPosition(newest.getInt(), newest.getLong()));
            }
        }
    }

    /** Returns false for a new WAL, and for one of format version 1 or 2. */
    boolean wasFound() {
        return found;
    }

    /** The salt is odd, which keeps a run of zero bytes from being a valid seal. */
    int computeSalt(long segmentNumber) {
        return (saltBase + 2 * (int) segmentNumber) | 1;
    }

    long getFirstSegment() {
        return firstSegment;
    }

    /** Returns true if durable records follow {@code offset} of the segment {@code segmentNumber}. */
    boolean endsAfter(long segmentNumber, long offset) {
        return endSegment > segmentNumber || (endSegment == segmentNumber && endOffset > offset);
    }

    Map<Long, LogPosition> getPositionsByLogId() {
        return Collections.unmodifiableMap(positionsByLogId);
    }

    /** Records a finished fsync through {@code offset}, after which logs end at {@code changedPositions}. */
    void recordSync(long segmentNumber, long offset, Map<Long, LogPosition> changedPositions) {
        endSegment = segmentNumber;
        endOffset = offset;
        positionsByLogId.putAll(changedPositions);
        writeContent();
    }

    void retainLogs(Set<Long> logIds) {
        positionsByLogId.keySet().retainAll(logIds);
    }

    /** Makes the manifest durable. The segments before {@code newFirstSegment} may then be removed. */
    void syncManifest(long newFirstSegment) {
        if (newFirstSegment != firstSegment) {
            firstSegment = newFirstSegment;
            writeContent();
        }
        if (unsynced) {
            files.get(fileIndex).sync();
            fileIndex = 1 - fileIndex;
            unsynced = false;
        }
    }

    private void writeContent() {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + POSITION_BYTES * positionsByLogId.size())
                .putInt(0)
                .putInt(positionsByLogId.size())
                .putLong(++sequence)
                .putInt(saltBase)
                .putLong(firstSegment)
                .putLong(endSegment)
                .putLong(endOffset);
        positionsByLogId.forEach(
                (logId, last) -> bytes.putLong(logId).putInt(last.getTerm()).putLong(last.getIndex()));
        files.get(fileIndex)
                .write(
                        0,
                        bytes.putInt(0, computeChecksum(bytes, bytes.capacity()))
                                .flip());
        unsynced = true;
    }

    /** Returns the bytes from the sequence number on, or null unless the file is intact. */
    private @Nullable ByteBuffer readContent(DiskFile file) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
        if (WalReads.readOrZeroFill(file, hasPeers, 0, bytes) < HEADER_BYTES) {
            return null;
        }
        long length = HEADER_BYTES + POSITION_BYTES * Integer.toUnsignedLong(bytes.getInt(Integer.BYTES));
        return length <= bytes.capacity() && bytes.getInt(0) == computeChecksum(bytes, (int) length)
                ? bytes.slice(2 * Integer.BYTES, (int) length - 2 * Integer.BYTES)
                : null;
    }

    private static int computeChecksum(ByteBuffer bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(Integer.BYTES, length - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
