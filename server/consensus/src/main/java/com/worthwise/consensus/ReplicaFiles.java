package com.worthwise.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The record and the database directory of each replica. A replica exists once its record is written, so a database
 * without a live record is left over from a crash. Thread-safe.
 */
final class ReplicaFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFiles.class);
    private static final String RECORD_DIRECTORY = "raft/replicas";
    private static final String DATABASE_DIRECTORY = "raft/state";

    private final Disk disk;
    private final NavigableMap<Long, ReplicaRecord> recordsByGroupId = new ConcurrentSkipListMap<>();

    /** Reads the records, and deletes the corrupt ones and the leftover databases. */
    ReplicaFiles(Disk disk, ConsensusMetrics metrics) {
        this.disk = disk;
        for (long groupId : listGroupIds(RECORD_DIRECTORY)) {
            try {
                disk.readRecord(getRecordPath(groupId))
                        .ifPresent(bytes -> recordsByGroupId.put(groupId, parseRecord(groupId, bytes)));
            } catch (DiskException e) {
                if (e.getKind() != DiskException.Kind.CORRUPT) {
                    throw e;
                }
                LOGGER.error("the record of a replica is corrupt; it will be recovered: group={}", groupId, e);
                metrics.corruptions.increment();
            }
        }
        for (long groupId : listGroupIds(DATABASE_DIRECTORY)) {
            ReplicaRecord record = findRecord(groupId);
            if (record != null && record.getState() != ReplicaRecord.State.LIVE) {
                deleteDatabase(groupId);
            }
        }
    }

    static String getDatabasePath(long groupId) {
        return DATABASE_DIRECTORY + "/" + Long.toUnsignedString(groupId);
    }

    List<Long> listLiveGroupIds() {
        return recordsByGroupId.entrySet().stream()
                .filter(entry -> entry.getValue().getState() == ReplicaRecord.State.LIVE)
                .map(entry -> entry.getKey())
                .toList();
    }

    @Nullable
    ReplicaRecord findRecord(long groupId) {
        return recordsByGroupId.get(groupId);
    }

    void writeRecord(long groupId, ReplicaRecord record) {
        disk.writeRecord(getRecordPath(groupId), record.toByteArray());
        recordsByGroupId.put(groupId, record);
    }

    void deleteDatabase(long groupId) {
        // A crash during the deletion must not leave a part of the database under its name.
        String trashPath = DATABASE_DIRECTORY + "/deleted";
        disk.deletePath(trashPath);
        if (listGroupIds(DATABASE_DIRECTORY).contains(groupId)) {
            disk.renamePath(getDatabasePath(groupId), trashPath);
            disk.deletePath(trashPath);
        }
    }

    private List<Long> listGroupIds(String directory) {
        return disk.listDirectory(directory).stream()
                .filter(name -> name.matches("\\d+"))
                .map(Long::parseUnsignedLong)
                .toList();
    }

    private static String getRecordPath(long groupId) {
        return RECORD_DIRECTORY + "/" + Long.toUnsignedString(groupId);
    }

    private static ReplicaRecord parseRecord(long groupId, byte[] bytes) {
        try {
            return ReplicaRecord.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT, "cannot parse the replica record of group " + groupId, e);
        }
    }
}
