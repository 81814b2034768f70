package com.worthwise.consensus.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.consensus.replica.ConsensusMetrics;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The record and the database directory of each replica. A replica exists once its record is written. A database
 * without a record is kept, because its record can have been corrupted. Thread-safe.
 */
public final class ReplicaFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFiles.class);
    private static final String RECORD_DIRECTORY = "raft/replicas";
    private static final String DATABASE_DIRECTORY = "raft/state";

    private static final String DAMAGED_DIRECTORY = "raft/damaged";
    /** Holds the first state of a split's child until the replica that existed before the split has adopted it. */
    private static final String FIRST_STATE_DIRECTORY = "raft/split";

    private static final List<String> DATABASE_PARENTS =
            List.of(DATABASE_DIRECTORY, DAMAGED_DIRECTORY, FIRST_STATE_DIRECTORY);
    private static final String TRASH_NAME = "deleted";
    /** Where a split prepares the database of its child. */
    public static final String STAGING_PATH = DATABASE_DIRECTORY + "/staging";

    public final Quarantine quarantine;
    private final Disk disk;
    private final NavigableMap<Long, ReplicaRecord> recordsByGroupId = new ConcurrentSkipListMap<>();
    private final Set<Long> unrecordedGroupIds = new ConcurrentSkipListSet<>();
    private final Set<Long> firstStateGroupIds = ConcurrentHashMap.newKeySet();

    /** Reads the intact records, and deletes the databases that a crash left of deleted replicas. */
    public ReplicaFiles(Disk disk, ConsensusMetrics metrics) {
        this.disk = disk;
        for (long groupId : listGroupIds(RECORD_DIRECTORY)) {
            ReplicaRecord record = readIntactRecord(getRecordPath(groupId), groupId, metrics);
            ReplicaRecord spare = readIntactRecord(getSparePath(groupId), groupId, metrics);
            ReplicaRecord intact = record != null ? record : spare;
            if (intact != null) {
                recordsByGroupId.put(groupId, intact);
                if (!Objects.equals(record, spare)) {
                    writeRecord(groupId, intact);
                }
            }
        }
        List.copyOf(recordsByGroupId.values()).stream()
                .filter(ReplicaRecord::hasPendingRecovery)
                .forEach(this::finishRename);
        disk.deletePath(STAGING_PATH);
        quarantine = new Quarantine(disk);
        recordsByGroupId.forEach((groupId, record) -> {
            if (record.getState() == ReplicaRecord.State.LIVE) {
                quarantine.deleteIfUnused(Quarantine.formatName(groupId, record.getLogId()));
                quarantine.deleteIfUnused(record.getQuarantineName());
            } else if (!record.getQuarantineName().isEmpty()) {
                moveDatabasesToQuarantine(groupId, record.getQuarantineName());
            }
        });
        for (String parent : DATABASE_PARENTS) {
            disk.deletePath(parent + "/" + TRASH_NAME);
            for (long groupId : listGroupIds(parent)) {
                ReplicaRecord record = findRecord(groupId);
                if (record == null) {
                    unrecordedGroupIds.add(groupId);
                } else if (record.getState() != ReplicaRecord.State.LIVE) {
                    deleteDirectory(parent, groupId);
                }
            }
        }
        firstStateGroupIds.addAll(listGroupIds(FIRST_STATE_DIRECTORY));
    }

    public static String getDatabasePath(long groupId) {
        return DATABASE_DIRECTORY + "/" + Long.toUnsignedString(groupId);
    }

    static String getDamagedPath(long groupId) {
        return DAMAGED_DIRECTORY + "/" + Long.toUnsignedString(groupId);
    }

    public List<Long> listLiveGroupIds() {
        return recordsByGroupId.entrySet().stream()
                .filter(entry -> entry.getValue().getState() == ReplicaRecord.State.LIVE)
                .map(entry -> entry.getKey())
                .toList();
    }

    public @Nullable ReplicaRecord findRecord(long groupId) {
        return recordsByGroupId.get(groupId);
    }

    public void writeRecord(long groupId, ReplicaRecord record) {
        // Without its record, a replica cannot find its entries in the WAL. The spare goes first, so it is never older.
        disk.writeRecord(getSparePath(groupId), record.toByteArray());
        disk.writeRecord(getRecordPath(groupId), record.toByteArray());
        recordsByGroupId.put(groupId, record);
        unrecordedGroupIds.remove(groupId);
    }

    /** Gives a closed replica the new group ID of the pending recovery of {@code renamed}. Writing that record commits the change. */
    public void renameReplica(ReplicaRecord renamed) {
        deleteFirstState(renamed.getPendingRecovery().getGroupId());
        writeRecord(renamed.getPendingRecovery().getNewGroupId(), renamed);
        finishRename(renamed);
    }

    private void finishRename(ReplicaRecord renamed) {
        RecoveryStep step = renamed.getPendingRecovery();
        ReplicaRecord former = findRecord(step.getGroupId());
        if (former == null || former.getLogId() != renamed.getLogId()) {
            return;
        }
        if (listGroupIds(DATABASE_DIRECTORY).contains(step.getGroupId())) {
            disk.renamePath(getDatabasePath(step.getGroupId()), getDatabasePath(step.getNewGroupId()));
        }
        if (hasDamagedDatabase(step.getGroupId())) {
            disk.renamePath(getDamagedPath(step.getGroupId()), getDamagedPath(step.getNewGroupId()));
        }
        writeRecord(
                step.getGroupId(),
                ReplicaRecord.newBuilder()
                        .setState(ReplicaRecord.State.ABANDONED)
                        .build());
    }

    public List<Long> listUnrecordedGroupIds() {
        return List.copyOf(unrecordedGroupIds);
    }

    /** Moves every database of the group into the quarantine directory {@code name}. None may be open. */
    public void moveDatabasesToQuarantine(long groupId, String name) {
        for (String parent : DATABASE_PARENTS) {
            if (listGroupIds(parent).contains(groupId)) {
                disk.renamePath(
                        parent + "/" + Long.toUnsignedString(groupId),
                        Quarantine.getPath(name) + "/" + getFileName(parent));
            }
        }
        firstStateGroupIds.remove(groupId);
    }

    /** Reverses {@link #moveDatabasesToQuarantine}, for a group without a database. */
    public void moveDatabasesFromQuarantine(long groupId, String name) {
        for (String parent : DATABASE_PARENTS) {
            if (disk.listDirectory(Quarantine.getPath(name)).contains(getFileName(parent))) {
                disk.renamePath(
                        Quarantine.getPath(name) + "/" + getFileName(parent),
                        parent + "/" + Long.toUnsignedString(groupId));
            }
        }
        firstStateGroupIds.addAll(listGroupIds(FIRST_STATE_DIRECTORY));
    }

    private static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Deletes every database of the group. None may be open. */
    public void deleteAllDatabases(long groupId) {
        deleteDatabase(groupId);
        deleteDamagedDatabase(groupId);
        deleteFirstState(groupId);
    }

    public void deleteDatabase(long groupId) {
        deleteDirectory(DATABASE_DIRECTORY, groupId);
    }

    /** Returns the paths of the databases that are kept without being open: damaged ones, and those without a record. */
    public List<String> listRetainedPaths() {
        return Stream.concat(
                        listGroupIds(DAMAGED_DIRECTORY).stream().map(ReplicaFiles::getDamagedPath),
                        listGroupIds(DATABASE_DIRECTORY).stream()
                                .filter(groupId -> findRecord(groupId) == null)
                                .map(ReplicaFiles::getDatabasePath))
                .toList();
    }

    public boolean hasDamagedDatabase(long groupId) {
        return listGroupIds(DAMAGED_DIRECTORY).contains(groupId);
    }

    /**
     * Moves the group's closed database, if it has one, to {@link #getDamagedPath}. If that path is taken, the database
     * is the unfinished replacement of the one there, and is deleted.
     */
    public void markDatabaseDamaged(long groupId) {
        if (hasDamagedDatabase(groupId)) {
            deleteDatabase(groupId);
        } else if (listGroupIds(DATABASE_DIRECTORY).contains(groupId)) {
            disk.renamePath(getDatabasePath(groupId), getDamagedPath(groupId));
        }
    }

    public void deleteDamagedDatabase(long groupId) {
        deleteDirectory(DAMAGED_DIRECTORY, groupId);
    }

    public List<String> listFirstStatePaths() {
        return listGroupIds(FIRST_STATE_DIRECTORY).stream()
                .map(ReplicaFiles::getFirstStatePath)
                .toList();
    }

    public boolean hasFirstState(long groupId) {
        return firstStateGroupIds.contains(groupId);
    }

    /** Keeps the database at {@link #STAGING_PATH} for the group's existing replica. */
    public void keepStagedFirstState(long groupId) {
        deleteFirstState(groupId);
        disk.renamePath(STAGING_PATH, getFirstStatePath(groupId));
        firstStateGroupIds.add(groupId);
    }

    /** Replaces the group's closed database by its first state, if that is still kept. */
    public void installFirstState(long groupId) {
        if (firstStateGroupIds.remove(groupId)) {
            deleteDatabase(groupId);
            disk.renamePath(getFirstStatePath(groupId), getDatabasePath(groupId));
        }
    }

    public void deleteFirstState(long groupId) {
        if (firstStateGroupIds.remove(groupId)) {
            deleteDirectory(FIRST_STATE_DIRECTORY, groupId);
        }
    }

    private static String getFirstStatePath(long groupId) {
        return FIRST_STATE_DIRECTORY + "/" + Long.toUnsignedString(groupId);
    }

    private void deleteDirectory(String parent, long groupId) {
        // A crash during the deletion must not leave a part of the database under its name.
        String trashPath = parent + "/" + TRASH_NAME;
        disk.deletePath(trashPath);
        if (listGroupIds(parent).contains(groupId)) {
            disk.renamePath(parent + "/" + Long.toUnsignedString(groupId), trashPath);
            disk.deletePath(trashPath);
        }
    }

    private List<Long> listGroupIds(String directory) {
        return disk.listDirectory(directory).stream()
                .filter(name -> name.matches("\\d+"))
                .map(Long::parseUnsignedLong)
                .toList();
    }

    private @Nullable ReplicaRecord readIntactRecord(String path, long groupId, ConsensusMetrics metrics) {
        try {
            return disk.readRecord(path)
                    .map(bytes -> parseRecord(groupId, bytes))
                    .orElse(null);
        } catch (DiskException e) {
            if (e.getKind() != DiskException.Kind.CORRUPT) {
                throw e;
            }
            LOGGER.error("the record of a replica is corrupt; it will be recovered: path={}", path, e);
            metrics.corruptions.increment();
            return null;
        }
    }

    private static String getSparePath(long groupId) {
        return getRecordPath(groupId) + ".spare";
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
