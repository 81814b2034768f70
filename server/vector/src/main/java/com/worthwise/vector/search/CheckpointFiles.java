package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.store.ReplicaHandle;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of the index checkpoints of one replica, in a directory for each workspace. Thread-safe. Every change of a name
 * holds this object's monitor, so a writer that finds itself cancelled under it cannot recreate a deleted file.
 */
final class CheckpointFiles {
    private static final String DIRECTORY = "/index";
    private static final String INCOMPLETE_NAME = "incomplete";

    final Disk disk;
    private final ReplicaHandle replica;
    private final String directory;
    private final Queue<CompletableFuture<?>> pendingDeletions = new ConcurrentLinkedQueue<>();

    CheckpointFiles(Disk disk, ReplicaHandle replica) {
        this.disk = disk;
        this.replica = replica;
        directory = replica.getDatabasePath() + DIRECTORY;
    }

    List<String> listNames(ByteString workspaceKey) {
        return disk.listDirectory(getDirectory(workspaceKey));
    }

    /** Returns null if the file does not exist. */
    synchronized @Nullable DiskFile openFile(ByteString workspaceKey, String name) {
        return listNames(workspaceKey).contains(name) ? disk.openFile(getDirectory(workspaceKey) + "/" + name) : null;
    }

    /** Returns an empty file for {@link #commitFile}, or null if {@code isCancelled}. A workspace has one at a time. */
    synchronized @Nullable DiskFile createFile(ByteString workspaceKey, BooleanSupplier isCancelled) {
        if (isCancelled.getAsBoolean()) {
            return null;
        }
        String path = getDirectory(workspaceKey) + "/" + INCOMPLETE_NAME;
        disk.deletePath(path);
        return disk.openFile(path);
    }

    /** Gives the synced result of {@link #createFile} the {@code name}, unless {@code isCancelled}. */
    synchronized void commitFile(ByteString workspaceKey, String name, BooleanSupplier isCancelled) {
        if (!isCancelled.getAsBoolean()) {
            disk.renamePath(
                    getDirectory(workspaceKey) + "/" + INCOMPLETE_NAME, getDirectory(workspaceKey) + "/" + name);
        }
    }

    /** Deletes the files of the workspace whose names are not among {@code retainedNames}, unless {@code isCancelled}. */
    synchronized void deleteOtherFiles(
            ByteString workspaceKey, List<String> retainedNames, BooleanSupplier isCancelled) {
        listNames(workspaceKey).stream()
                .filter(name -> !retainedNames.contains(name) && !isCancelled.getAsBoolean())
                .forEach(name -> disk.deletePath(getDirectory(workspaceKey) + "/" + name));
    }

    /** Deletes one checkpoint in the background. The caller must have cancelled its writer. */
    void deleteCheckpoint(ByteString workspaceKey) {
        var _ = deleteDirectories(formatName(workspaceKey)::equals);
    }

    /** The same for all checkpoints except those of {@code retainedKeys}. */
    CompletableFuture<?> deleteOtherCheckpoints(Set<ByteString> retainedKeys) {
        Set<String> retainedNames =
                retainedKeys.stream().map(CheckpointFiles::formatName).collect(Collectors.toSet());
        return deleteDirectories(name -> !retainedNames.contains(name));
    }

    /** Returns true while a new checkpoint could lose files to a deletion that was requested before it. */
    boolean hasPendingDeletion() {
        return !pendingDeletions.isEmpty();
    }

    /** Links the complete files into the copy of the database at {@code databasePath}. */
    synchronized void linkFiles(String databasePath) {
        for (String name : disk.listDirectory(directory)) {
            for (String fileName : disk.listDirectory(directory + "/" + name)) {
                if (!fileName.equals(INCOMPLETE_NAME)) {
                    String path = "/" + name + "/" + fileName;
                    disk.createHardLink(directory + path, databasePath + DIRECTORY + path);
                }
            }
        }
    }

    /** Fails the deletions whose tasks the closing replica discards. Afterwards no cancelled writer can create a file. */
    synchronized void close() {
        pendingDeletions.forEach(deletion -> deletion.completeExceptionally(new DiskException(
                DiskException.Kind.CLOSED, "replicaId=" + replica.getReplicaId() + " was closed", null)));
    }

    private CompletableFuture<?> deleteDirectories(Predicate<String> isDeleted) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pendingDeletions.add(result);
        replica.runInBackground(() -> {
            try {
                synchronized (this) {
                    disk.listDirectory(directory).stream()
                            .filter(isDeleted)
                            .forEach(name -> disk.deletePath(directory + "/" + name));
                }
                result.complete(true);
            } catch (DiskException e) {
                result.completeExceptionally(e);
                throw e;
            } finally {
                pendingDeletions.removeIf(CompletableFuture::isDone);
            }
        });
        return result;
    }

    private String getDirectory(ByteString workspaceKey) {
        return directory + "/" + formatName(workspaceKey);
    }

    /** A workspace key can be longer than a file name, and users can choose keys with equal non-cryptographic hashes. */
    private static String formatName(ByteString workspaceKey) {
        ChunkHash digest = ChunkHash.hashText(workspaceKey.toByteArray(), 0, workspaceKey.size());
        return HexFormat.of().formatHex(digest.toBytes().toByteArray());
    }
}
