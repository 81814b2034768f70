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
 * replica has recovered, because its entries can be the last copies. Thread-safe.
 */
public final class WalSalvage {
    private static final String DIRECTORY = "raft/wal-salvage";
    private static final int BUFFER_BYTES = 64 << 10;

    private final Disk disk;
    private final WalManifest manifest;
    private final Map<Long, SalvagedLog> logsById = new ConcurrentHashMap<>();
    private final Set<Long> storedLogIds = new TreeSet<>();

    /** Reads the files that earlier processes left. */
    WalSalvage(Disk disk, WalManifest manifest) {
        this.disk = disk;
        this.manifest = manifest;
        for (String name : disk.listDirectory(DIRECTORY)) {
            if (name.matches("\\d+")) {
                long logId = Long.parseUnsignedLong(name);
                SalvageScan scan = new SalvageScan();
                logsById.put(logId, scan.addLog(logId));
                storedLogIds.add(logId);
                try (SegmentFile file = openFile(formatPath(logId), logId)) {
                    file.salvageAllRecords(scan);
                }
            }
        }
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
        return storedLogIds.isEmpty();
    }

    private SegmentFile openFile(String path, long logId) {
        return new SegmentFile(
                disk.openFile(path),
                logId,
                manifest.computeSalt(logId),
                ByteBuffer.allocate(BUFFER_BYTES),
                manifest.hasPeers);
    }

    private static String formatPath(long logId) {
        return DIRECTORY + "/" + Long.toUnsignedString(logId);
    }
}
