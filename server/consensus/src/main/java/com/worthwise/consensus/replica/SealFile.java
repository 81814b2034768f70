package com.worthwise.consensus.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.message.StopSeal;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link StopSeal} of the node's last clean stop. The file is never deleted: the next registration outdates it, and
 * every copy of it. Thread-safe.
 */
public final class SealFile {
    public static final String PATH = "raft/seal";

    private static final Logger LOGGER = LoggerFactory.getLogger(SealFile.class);

    private final Disk disk;
    private final NodeEpochs epochs;
    private final long sealedEpoch;
    private final Set<Long> sealedLogIds = new HashSet<>();
    private final Set<Long> outdatedLogIds = new HashSet<>();

    /** Reads the seal, and compares it with the logs that the WAL has replayed. */
    public SealFile(Disk disk, NodeEpochs epochs, Map<Long, LogContent> contentsByLogId) {
        this.disk = disk;
        this.epochs = epochs;
        StopSeal seal = readSeal(disk);
        sealedEpoch = seal.getNodeEpoch();
        for (StopSeal.Log log : seal.getLogsList()) {
            LogContent content = contentsByLogId.get(log.getLogId());
            if (content != null && log.equals(describeLog(log.getLogId(), content))) {
                sealedLogIds.add(log.getLogId());
            } else if (content != null && Positions.isAfter(log.getLast(), content.getLastPosition())) {
                outdatedLogIds.add(log.getLogId());
            }
        }
    }

    /** Returns true if the log was replayed with everything that the node's earlier processes wrote to it. */
    public boolean provesCurrent(long logId) {
        return epochs.isRegistered() && sealedEpoch == epochs.getEpochBeforeStart() && sealedLogIds.contains(logId);
    }

    /** Returns true if the replayed log ends before the sealed position. */
    public boolean provesOutdated(long logId) {
        return outdatedLogIds.contains(logId);
    }

    /** {@code contentsByLogId} must be durable and final. An unregistered process leaves the previous seal valid. */
    public void writeSeal(Map<Long, LogContent> contentsByLogId) {
        if (epochs.isRegistered() && !contentsByLogId.isEmpty()) {
            StopSeal.Builder seal = StopSeal.newBuilder().setNodeEpoch(epochs.getEpoch());
            contentsByLogId.forEach((logId, content) -> seal.addLogs(describeLog(logId, content)));
            disk.writeRecord(PATH, seal.build().toByteArray());
        }
    }

    static StopSeal.Log describeLog(long logId, LogContent content) {
        return StopSeal.Log.newBuilder()
                .setLogId(logId)
                .setTerm(content.getTerm())
                .setLast(content.getLastPosition())
                .build();
    }

    private static StopSeal readSeal(Disk disk) {
        try {
            return StopSeal.parseFrom(disk.readRecord(PATH).orElse(new byte[0]));
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("treating the last stop as a crash, because {} is unreadable: {}", PATH, e.getMessage());
            return StopSeal.getDefaultInstance();
        }
    }
}
