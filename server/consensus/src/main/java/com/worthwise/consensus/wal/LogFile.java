package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Stores the records of one log outside the shared WAL, in the format of a segment. Methods block. */
public final class LogFile {
    private static final int BUFFER_BYTES = 64 << 10;

    private LogFile() {}

    /** Atomically and durably replaces the file at {@code path}. */
    public static void writeRecords(Disk disk, String path, long logId, List<WalRecord> records) {
        String temporaryPath = path + ".tmp";
        disk.deletePath(temporaryPath);
        try (SegmentFile file = openFile(disk, temporaryPath, logId)) {
            file.writeHeader();
            records.forEach(file::appendRecord);
            file.seal();
        }
        disk.renamePath(temporaryPath, path);
    }

    /** Throws CORRUPT unless every record is intact. */
    public static List<WalRecord> readRecords(Disk disk, String path, long logId) {
        List<WalRecord> records = new ArrayList<>();
        try (SegmentFile file = openFile(disk, path, logId)) {
            if (file.replayRecords(records::add) != SegmentFile.Ending.SEALED) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT, path + " is damaged after " + records.size() + " records", null);
            }
        }
        return records;
    }

    private static SegmentFile openFile(Disk disk, String path, long logId) {
        return new SegmentFile(
                disk.openFile(path), logId, Long.hashCode(logId) | 1, ByteBuffer.allocate(BUFFER_BYTES), false);
    }
}
