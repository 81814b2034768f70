package com.worthwise.runtime;

import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** The file {@code SECRET.new}, which shows that a cluster secret was created here and has not served a second log node. */
public final class SecretOrigin {
    /** A file in a seed's data directory, by which an operator declares a cluster with any other secret as new. */
    public static final String NEW_CLUSTER_FILE_NAME = "new-cluster";

    private SecretOrigin() {}

    static void recordCreation(Path secretFile) throws IOException {
        DurableFiles.replaceFile(resolveRecord(secretFile), describeInode(secretFile), "rw-------");
    }

    /** Returns false for a copy of both files, and in a directory where {@link #recordSharing} would have failed. */
    public static boolean isUnshared(Path secretFile) {
        try {
            return Files.isWritable(secretFile.toAbsolutePath().resolveSibling("."))
                    && Files.readString(resolveRecord(secretFile)).equals(describeInode(secretFile));
        } catch (IOException _) {
            return false;
        }
    }

    public static void recordSharing(Path secretFile) throws IOException {
        if (Files.deleteIfExists(resolveRecord(secretFile))) {
            DurableFiles.syncWithAncestors(secretFile);
        }
    }

    private static Path resolveRecord(Path secretFile) {
        return Path.of(secretFile + ".new");
    }

    private static String describeInode(Path secretFile) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(secretFile, BasicFileAttributes.class);
        return attributes.fileKey() + " " + attributes.lastModifiedTime() + "\n";
    }
}
