package com.worthwise.consensus.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.message.ControllerSeal;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ControllerSeal} of the node's last clean stop. A start deletes the file before the node answers any peer, so only a restored
 * copy of the disk can have an outdated one. Thread-safe.
 */
public final class ControllerSealFile {
    private static final String PATH = "raft/controller-seal";
    private static final Logger LOGGER = LoggerFactory.getLogger(ControllerSealFile.class);

    private final Disk disk;
    private final AtomicReference<ControllerSeal> unusedSeal =
            new AtomicReference<>(ControllerSeal.getDefaultInstance());

    ControllerSealFile(Disk disk) {
        this.disk = disk;
        try {
            unusedSeal.set(ControllerSeal.parseFrom(disk.readRecord(PATH).orElse(new byte[0])));
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("treating the last stop as a crash, because {} is unreadable: {}", PATH, e.getMessage());
        }
        disk.deletePath(PATH);
    }

    /** Returns the seal at the first call, if {@code log} was replayed as it was sealed. Otherwise it returns the default instance. */
    public ControllerSeal takeSeal(ReplicaLog log) {
        ControllerSeal seal = unusedSeal.getAndSet(ControllerSeal.getDefaultInstance());
        return seal.getLog().equals(SealFile.describeLog(log.getLogId(), log.getContent()))
                ? seal
                : ControllerSeal.getDefaultInstance();
    }

    /** {@code log} must be durable and final. */
    public void writeSeal(ControllerSeal fences, ReplicaLog log) {
        disk.writeRecord(
                PATH,
                fences.toBuilder()
                        .setLog(SealFile.describeLog(log.getLogId(), log.getContent()))
                        .build()
                        .toByteArray());
    }
}
