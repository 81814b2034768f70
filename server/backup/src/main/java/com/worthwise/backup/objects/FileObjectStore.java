package com.worthwise.backup.objects;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.objects.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Objects as files of a directory that all nodes share. An object is written to a temporary file and then hard-linked to
 * its name, which is atomic and fails if the name exists.
 */
final class FileObjectStore implements ObjectStore {
    private static final Duration MAX_TEMPORARY_FILE_AGE = Duration.ofHours(1);

    private final Path root;
    private final Path temporaryDirectory;
    private final Executor executor;

    private interface FileOperation<T> {
        T run() throws IOException;
    }

    FileObjectStore(Path root, Executor executor) {
        this.root = root;
        this.executor = executor;
        temporaryDirectory = root.resolve("incomplete-uploads");
    }

    @Override
    public CompletableFuture<Boolean> createObject(String name, ByteString content) {
        return submitOperation("write", name, () -> {
            Path path = root.resolve(name);
            Path directory = Objects.requireNonNull(path.getParent());
            createDirectory(temporaryDirectory);
            Path temporaryFile = Files.createTempFile(temporaryDirectory, "", ".tmp");
            try {
                try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                    content.writeTo(output);
                }
                syncPath(temporaryFile);
                createDirectory(directory);
                boolean created = createLink(path, temporaryFile);
                syncPath(directory);
                return created;
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        });
    }

    @Override
    public CompletableFuture<Optional<ByteString>> readObject(String name) {
        return submitOperation("read", name, () -> {
            try (InputStream input = Files.newInputStream(resolveCurrentPath(name))) {
                return Optional.of(ByteString.readFrom(input));
            } catch (NoSuchFileException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> hasObject(String name) {
        return submitOperation("find", name, () -> Files.exists(resolveCurrentPath(name)));
    }

    @Override
    public CompletableFuture<List<String>> listNames(String prefix, String afterName, int maxCount) {
        return submitOperation("list", prefix, () -> {
            List<String> names = new ArrayList<>();
            collectNames(prefix, afterName, maxCount, names);
            return names;
        });
    }

    /** Also deletes the directories that become empty, and the temporary files that crashed nodes left. */
    @Override
    public CompletableFuture<?> deleteObjects(List<String> names) {
        return submitOperation("delete from", "", () -> {
            Set<Path> directories = new TreeSet<>();
            for (String name : names) {
                Files.deleteIfExists(root.resolve(name));
                directories.add(Objects.requireNonNull(root.resolve(name).getParent()));
            }
            for (Path directory : directories) {
                try {
                    Files.deleteIfExists(directory);
                } catch (DirectoryNotEmptyException _) {
                    // The deletion of its last object removes it.
                }
            }
            Instant expiryTime = Instant.now().minus(MAX_TEMPORARY_FILE_AGE);
            for (Path file : listDirectory(temporaryDirectory)) {
                if (file.toFile().lastModified() < expiryTime.toEpochMilli()) {
                    Files.deleteIfExists(file);
                }
            }
            return true;
        });
    }

    /** An NFS client caches the absence of a file for up to a minute, unless its directory is opened: see nfs(5). */
    private Path resolveCurrentPath(String name) throws IOException {
        Path path = root;
        for (Path segment : Path.of(name)) {
            if (!Files.exists(path.resolve(segment)) && Files.isDirectory(path)) {
                FileChannel.open(path).close();
            }
            path = path.resolve(segment);
        }
        return path;
    }

    private void collectNames(String prefix, String afterName, int maxCount, List<String> names) throws IOException {
        List<String> children = listDirectory(root.resolve(prefix)).stream()
                .map(path -> prefix + path.getFileName() + (Files.isDirectory(path) ? "/" : ""))
                .sorted()
                .toList();
        for (String child : children) {
            if (names.size() == maxCount) {
                return;
            }
            boolean follows = child.compareTo(afterName) > 0;
            if (child.endsWith("/") && (follows || afterName.startsWith(child))) {
                collectNames(child, afterName, maxCount, names);
            } else if (follows) {
                names.add(child);
            }
        }
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    private static boolean createLink(Path link, Path existing) throws IOException {
        try {
            Files.createLink(link, existing);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private static void createDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private <T> CompletableFuture<T> submitOperation(String verb, String name, FileOperation<T> operation) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return operation.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException("cannot " + verb + " " + root.resolve(name) + ": " + e, e);
                    }
                },
                executor);
    }
}
