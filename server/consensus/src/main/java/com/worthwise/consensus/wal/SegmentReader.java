package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads entries by location from the segments that this process has written, retired ones included. Thread-safe. */
final class SegmentReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);

    private final Disk disk;
    private final WalManifest manifest;
    private final Map<Long, String> pathsByNumber = new HashMap<>();
    private final Map<Long, DiskFile> filesByNumber = new HashMap<>();

    SegmentReader(Disk disk, WalManifest manifest) {
        this.disk = disk;
        this.manifest = manifest;
    }

    synchronized void addSegment(long number, String path) {
        pathsByNumber.put(number, path);
    }

    /** Renames under the lock, because a concurrent open of {@code path} would create an empty segment. */
    synchronized void renameSegment(long number, String path, String newPath) {
        disk.renamePath(path, newPath);
        pathsByNumber.replace(number, newPath);
    }

    /** Call it before the file is deleted or reused. */
    synchronized void removeSegment(long number) {
        pathsByNumber.remove(number);
        DiskFile file = filesByNumber.remove(number);
        if (file != null) {
            file.close();
        }
    }

    /** Returns the entries at {@code locations} that precede the first one which is unwritten, reclaimed or damaged. */
    List<Entry> readEntries(List<RecordLocation> locations) {
        List<FileRead> reads = new ArrayList<>(locations.size());
        try {
            for (RecordLocation location : locations) {
                DiskFile file = findFile(location.getSegmentNumber());
                if (file == null) {
                    break;
                }
                reads.add(new FileRead(file, location.getOffset(), ByteBuffer.allocate(location.getFrameBytes())));
            }
            disk.readBatch(reads);
        } catch (DiskException e) {
            LOGGER.warn("cannot read applied entries from the WAL: {}", e.getMessage());
            return List.of();
        }
        List<Entry> entries = new ArrayList<>(reads.size());
        for (FileRead read : reads) {
            int salt = manifest.computeSalt(locations.get(entries.size()).getSegmentNumber());
            WalRecord record = SegmentFile.parseFrame(read.target().array(), salt);
            if (record == null) {
                break;
            }
            entries.add(record.getEntry());
        }
        return entries;
    }

    private synchronized @Nullable DiskFile findFile(long number) {
        String path = pathsByNumber.get(number);
        return path == null ? null : filesByNumber.computeIfAbsent(number, _ -> disk.openFile(path));
    }
}
