package com.worthwise.launcher;

import com.worthwise.client.Json;
import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads and atomically replaces the files in a cluster's directory. */
public final class StateFiles {
    private StateFiles() {}

    static <T> T readJson(Path directory, String fileName, Class<T> type) {
        Path file = directory.resolve(fileName);
        if (!Files.exists(file)) {
            throw new LaunchException("no local cluster in " + directory + " (" + fileName
                    + " is missing); create one with: worthwise cluster start --data-dir " + directory);
        }
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(file), type);
        } catch (IOException e) {
            throw new LaunchException("cannot read " + file, e);
        }
    }

    static void writeJson(Path file, Object value) {
        writeText(file, Json.MAPPER.valueToTree(value).toPrettyString() + "\n");
    }

    /** Replaces {@code file} with one of mode 600. */
    static void writeText(Path file, String text) {
        try {
            DurableFiles.replaceFile(file, text, "rw-------");
        } catch (IOException e) {
            throw new LaunchException("cannot write " + file, e);
        }
    }

    /** Runs {@code action} exclusively. The monitor is needed because a JVM cannot hold a file lock twice. */
    static synchronized <T> T callLocked(Path directory, Supplier<T> action) {
        try (FileChannel channel = FileChannel.open(
                        directory.resolve("launcher.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            return action.get();
        } catch (IOException e) {
            throw new LaunchException("cannot lock " + directory, e);
        }
    }

    public static void deleteRecursively(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new LaunchException("cannot delete " + directory, e);
        }
    }
}
