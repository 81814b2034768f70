package com.worthwise.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the store replicas of a node. Every method blocks.
 *
 * <pre>
 * store/REPLICA_ID/manifest   the replica exists from when this is written until it is deleted
 * store/REPLICA_ID/data       the database
 * store/REPLICA_ID/corrupt    a database that is being deleted
 * </pre>
 */
public final class ReplicaFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFiles.class);
    private static final String ROOT_DIRECTORY = "store";

    private final Disk disk;

    public ReplicaFiles(Disk disk) {
        this.disk = disk;
    }

    public static String getDatabasePath(long replicaId) {
        return getDirectory(replicaId) + "/data";
    }

    static String getManifestPath(long replicaId) {
        return getDirectory(replicaId) + "/manifest";
    }

    /** Returns the manifests, and deletes each replica without a valid one. The controller assigns those again. */
    public List<ReplicaManifest> loadManifests() {
        List<ReplicaManifest> manifests = new ArrayList<>();
        for (String name : disk.listDirectory(ROOT_DIRECTORY)) {
            if (name.matches("\\d{1,20}")) {
                long replicaId = Long.parseUnsignedLong(name);
                readManifest(replicaId).ifPresentOrElse(manifests::add, () -> deleteReplica(replicaId));
            }
        }
        return manifests;
    }

    public void writeManifest(ReplicaManifest manifest) {
        disk.writeRecord(getManifestPath(manifest.getReplicaId()), manifest.toByteArray());
    }

    public ReplicaDatabase openDatabase(long replicaId, StoreFactory factory, String embedder) {
        disk.deletePath(getCorruptPath(replicaId));
        return new ReplicaDatabase(disk, getDatabasePath(replicaId), factory, embedder);
    }

    /** Removes the closed database with one rename, so that a crash cannot leave a part of it. */
    public void discardDatabase(long replicaId) {
        disk.deletePath(getCorruptPath(replicaId));
        if (disk.listDirectory(getDirectory(replicaId)).contains("data")) {
            disk.renamePath(getDatabasePath(replicaId), getCorruptPath(replicaId));
        }
    }

    /** Removes the closed database, and releases its space at once. */
    public void deleteDatabase(long replicaId) {
        discardDatabase(replicaId);
        disk.deletePath(getCorruptPath(replicaId));
    }

    public void deleteReplica(long replicaId) {
        disk.deletePath(getManifestPath(replicaId));
        disk.deletePath(getDirectory(replicaId));
    }

    private Optional<ReplicaManifest> readManifest(long replicaId) {
        try {
            Optional<byte[]> record = disk.readRecord(getManifestPath(replicaId));
            return record.isEmpty() ? Optional.empty() : Optional.of(ReplicaManifest.parseFrom(record.get()));
        } catch (DiskException | InvalidProtocolBufferException e) {
            if (e instanceof DiskException failure && failure.getKind() != DiskException.Kind.CORRUPT) {
                throw failure;
            }
            LOGGER.error("deleting a replica whose manifest is corrupt: replicaId={} {}", replicaId, e.getMessage());
            return Optional.empty();
        }
    }

    private static String getCorruptPath(long replicaId) {
        return getDirectory(replicaId) + "/corrupt";
    }

    private static String getDirectory(long replicaId) {
        return ROOT_DIRECTORY + "/" + Long.toUnsignedString(replicaId);
    }
}
