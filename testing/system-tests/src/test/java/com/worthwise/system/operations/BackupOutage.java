package com.worthwise.system.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Makes a {@code file://} backup unusable until it is closed. The backup's directory is reached through a symbolic link. */
final class BackupOutage implements AutoCloseable {
    private final Path link;
    private final Path directory;

    BackupOutage(Path link) throws IOException {
        this.link = link;
        directory = Files.readSymbolicLink(link);
        replaceTarget(Files.createTempFile(link.getParent(), "file", ""));
    }

    /** Returns the path to use in {@code backup.url}. */
    static Path createDirectory(Path parent) throws IOException {
        return Files.createSymbolicLink(parent.resolve("backup"), Files.createDirectory(parent.resolve("objects")));
    }

    @Override
    public void close() throws IOException {
        replaceTarget(directory);
    }

    /** The replacement is atomic, because a node would create a missing directory. */
    private void replaceTarget(Path target) throws IOException {
        Files.move(Files.createSymbolicLink(link.resolveSibling("next"), target), link, StandardCopyOption.ATOMIC_MOVE);
    }
}
