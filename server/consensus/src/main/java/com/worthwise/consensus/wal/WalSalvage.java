package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link SalvagedLog} of each log that damage may have shortened. Each has a file in the format of a segment until its
 * replica has recovered, because its entries can be the last copies. The segments that were cut are kept as long as any
 * such file, because a read error can be temporary. Thread-safe.
 */
public final class WalSalvage {
    private static final String DIRECTORY = "raft/wal-salvage";
    private static final String CUT_DIRECTORY = "raft/wal-cut";
    private static final int BUFFER_BYTES = 64 << 10;

    private final Disk disk;
    private final WalManifest manifest;
    private final Map<Long, SalvagedLog> logsById = new ConcurrentHashMap<>();
    private final Set<Long> storedLogIds = new TreeSet<>();
    private boolean hasCutSegments;

    /** Reads the files that earlier processes left. */
    WalSalvage(Disk disk, WalManifest manifest) {
        this.disk = disk;
        this.manifest = manifest;
        SalvageScan scan = new SalvageScan();
        for (String name : disk.listDirectory(DIRECTORY)) {
            if (name.matches("\\d+")) {
                long logId = Long.parseUnsignedLong(name);
                logsById.put(logId, scan.addLog(logId));
                storedLogIds.add(logId);
                scanFile(formatPath(logId), logId, scan);
            }
        }
        for (String name : disk.listDirectory(CUT_DIRECTORY)) {
            hasCutSegments = true;
            if (!storedLogIds.isEmpty() && name.matches("\\d+-\\d+")) {
                scanFile(CUT_DIRECTORY + "/" + name, Long.parseLong(name.substring(0, name.indexOf('-'))), scan);
            }
        }
    }

    /** Keeps the segment at {@code path} for later starts. The caller may replace or delete it, but not write to it. */
    synchronized void retainSegment(String path, long number) {
        // A segment number is used again after a cut.
        List<String> names = disk.listDirectory(CUT_DIRECTORY);
        int suffix = 0;
        while (names.contains(number + "-" + suffix)) {
            suffix++;
        }
        disk.createHardLink(path, CUT_DIRECTORY + "/" + number + "-" + suffix);
        hasCutSegments = true;
    }

    /** Returns a log without records if damage has taken nothing from {@code logId}. */
    public SalvagedLog getLog(long logId) {
        return logsById.getOrDefault(logId, SalvagedLog.EMPTY);
    }

    /** Adds {@code records} to the salvaged log {@code logId}, and blocks until that is durable. */
    public synchronized void storeRecords(long logId, List<WalRecord> records) {
        SalvagedLog merged = new SalvagedLog();
        getLog(logId).listRecords(logId).forEach(merged::addRecord);
        records.forEach(merged::addRecord);
        String temporaryPath = formatPath(logId) + ".tmp";
        try (SegmentFile file = openFile(temporaryPath, logId)) {
            file.writeHeader();
            merged.listRecords(logId).forEach(file::appendRecord);
            file.seal();
        }
        disk.renamePath(temporaryPath, formatPath(logId));
        storedLogIds.add(logId);
        logsById.put(logId, merged);
    }

    /** Discards {@code log}, unless records were added since {@link #getLog} returned it. Does not block. */
    public void releaseLog(long logId, SalvagedLog log) {
        logsById.remove(logId, log);
    }

    /** Deletes the files of released logs and of those not in {@code liveLogIds}. Returns true if no file remains. */
    synchronized boolean deleteUnusedFiles(Set<Long> liveLogIds) {
        logsById.keySet().retainAll(liveLogIds);
        for (long logId : List.copyOf(storedLogIds)) {
            if (!logsById.containsKey(logId)) {
                // Only a rename is durable.
                disk.renamePath(formatPath(logId), formatPath(logId) + ".tmp");
                disk.deletePath(formatPath(logId) + ".tmp");
                storedLogIds.remove(logId);
            }
        }
        if (hasCutSegments && storedLogIds.isEmpty()) {
            disk.deletePath(CUT_DIRECTORY);
            hasCutSegments = false;
        }
        return storedLogIds.isEmpty();
    }

    private void scanFile(String path, long number, SalvageScan scan) {
        scan.recordGap();
        try (SegmentFile file = openFile(path, number)) {
            file.salvageAllRecords(scan);
        }
    }

    private SegmentFile openFile(String path, long number) {
        return new SegmentFile(
                disk.openFile(path),
                number,
                manifest.computeSalt(number),
                ByteBuffer.allocate(BUFFER_BYTES),
                manifest.hasPeers);
    }

    private static String formatPath(long logId) {
        return DIRECTORY + "/" + Long.toUnsignedString(logId);
    }
}
