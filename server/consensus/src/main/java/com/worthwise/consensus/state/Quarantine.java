package com.worthwise.consensus.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.wal.LogFile;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that left their group without an ordinary committed removal. Each can be the only copy of acknowledged writes,
 * so only an operator deletes it. Listing is thread-safe and does not block. Changes hold the lock of {@link ReplicaFiles}.
 *
 * <p>A replica's directory gets its {@code log} and {@code record} first. The replica record that names the directory then
 * commits the quarantine, and the databases follow. A start discards an uncommitted quarantine and finishes a committed one.
 */
public final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
    private static final String DIRECTORY = "raft/quarantine";
    private static final String TRASH_PATH = DIRECTORY + "/deleted";
    private static final Pattern NAME_PATTERN = Pattern.compile("\\d+-[0-9a-f]{16}");

    private final Disk disk;
    private final Map<String, QuarantinedReplica> replicasByName = new ConcurrentSkipListMap<>();

    Quarantine(Disk disk) {
        this.disk = disk;
        disk.deletePath(TRASH_PATH);
        for (String name : disk.listDirectory(DIRECTORY)) {
            if (NAME_PATTERN.matcher(name).matches()) {
                replicasByName.put(name, readReplica(name, parseGroupId(name)));
            }
        }
    }

    public static String formatName(long groupId, long logId) {
        return Long.toUnsignedString(groupId) + "-" + HexFormat.of().toHexDigits(logId);
    }

    /** Returns the group ID in a result of {@link #formatName}. */
    public static long parseGroupId(String name) {
        return Long.parseUnsignedLong(name.substring(0, name.indexOf('-')));
    }

    static String getPath(String name) {
        return DIRECTORY + "/" + name;
    }

    public List<QuarantinedReplica> listReplicas() {
        return List.copyOf(replicasByName.values());
    }

    /** Throws REJECTED for an unknown {@code name}, so an operator's input never becomes a path. */
    public QuarantinedReplica getReplica(String name) {
        QuarantinedReplica replica = replicasByName.get(name);
        if (replica == null) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the node has no quarantined replica " + name + ": it has " + replicasByName.keySet());
        }
        return replica;
    }

    /** Durably stores everything but the databases. */
    public void storeReplica(QuarantinedReplica replica, List<WalRecord> logRecords) {
        String path = getPath(replica.getName());
        LogFile.writeRecords(disk, path + "/log", replica.getRecord().getLogId(), logRecords);
        disk.writeRecord(path + "/record", replica.toByteArray());
        replicasByName.put(replica.getName(), replica);
    }

    /** Throws REJECTED if the log is unknown or unreadable. */
    public List<WalRecord> readLog(QuarantinedReplica replica) {
        String path = getPath(replica.getName());
        if (!replica.hasRecord()) {
            throw new RpcException(
                    RpcStatus.REJECTED, path + " has no replica record, so its log and replica ID are unknown");
        }
        try {
            return LogFile.readRecords(disk, path + "/log", replica.getRecord().getLogId());
        } catch (DiskException e) {
            throw new RpcException(RpcStatus.REJECTED, "cannot read the log of " + path + ": " + e.getMessage());
        }
    }

    /** Deletes the directory {@code name} if a crash has left it without a database. */
    public void deleteIfUnused(String name) {
        if (replicasByName.containsKey(name)
                && Set.of("log", "log.tmp", "record", "record.tmp").containsAll(disk.listDirectory(getPath(name)))) {
            deleteReplica(name);
        }
    }

    public void deleteReplica(String name) {
        disk.renamePath(getPath(getReplica(name).getName()), TRASH_PATH);
        disk.deletePath(TRASH_PATH);
        replicasByName.remove(name);
    }

    private QuarantinedReplica readReplica(String name, long groupId) {
        QuarantinedReplica.Builder replica = QuarantinedReplica.newBuilder().setReason("its record is unreadable");
        try {
            replica.mergeFrom(disk.readRecord(getPath(name) + "/record").orElse(new byte[0]));
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.error("cannot read the record of the quarantined replica {}: {}", name, e.getMessage());
        }
        return replica.setName(name).setGroupId(groupId).build();
    }
}
