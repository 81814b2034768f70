package com.worthwise.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** Changes of the local file system that survive a power loss, for paths that no {@link Disk} manages. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates {@code directory} and its missing parents. It is durable on return, also if it existed. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Files.createDirectories(directory, attributes);
        syncWithAncestors(directory);
    }

    /** Replaces {@code file} atomically. {@code permissions} has the form {@code rw-r--r--}. */
    public static void replaceFile(Path file, String content, String permissions) throws IOException {
        Path temporaryFile = writeTemporaryFile(file, content);
        try {
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncWithAncestors(file);
    }

    /** Creates {@code file} atomically with mode 600, or throws {@code FileAlreadyExistsException}. */
    public static void createFile(Path file, String content) throws IOException {
        Path temporaryFile = writeTemporaryFile(file, content);
        try {
            Files.createLink(file, temporaryFile);
        } finally {
            Files.delete(temporaryFile);
        }
        syncWithAncestors(file);
    }

    /** Makes an existing path durable, which an operator or a killed process can have created without an fsync. */
    public static void syncWithAncestors(Path path) throws IOException {
        Path realPath = path.toRealPath();
        syncUpToRoot(realPath);
        if (!realPath.equals(path.toAbsolutePath())) {
            syncUpToRoot(path.toAbsolutePath());
        }
    }

    /** Calls fsync on a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static void syncUpToRoot(Path path) throws IOException {
        for (Path current = path; current != null; current = current.getParent()) {
            try {
                syncPath(current);
            } catch (IOException e) {
                // A read-only file system can reject fsync, and an ancestor can lack the read permission.
                if (Files.isWritable(current) && Files.isReadable(current)) {
                    throw e;
                }
            }
        }
    }

    /** Returns a file of mode 600 with durable content, in the directory of {@code file}. */
    private static Path writeTemporaryFile(Path file, String content) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
        Path temporaryFile = Files.createTempFile(directory, ".write-", ".tmp");
        return Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
    }
}
