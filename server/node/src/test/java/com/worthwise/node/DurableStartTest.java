package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.ClusterSecret;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DurableStartTest {
    private Path root;

    @BeforeEach
    void resolveRoot(@TempDir Path directory) throws Exception {
        root = directory.toRealPath();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void syncsEveryParentOfDataDirectory(boolean createdByOperator) throws Throwable {
        Path directory = root.resolve("a/b/data");
        if (createdByOperator) {
            Files.createDirectories(directory);
        }

        List<Path> syncedPaths = recordSyncedPaths(
                () -> DataDirectory.lockDirectory(directory).channel().close());

        assertThat(syncedPaths).contains(root, root.resolve("a"), root.resolve("a/b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void syncsSecretAndEveryParent(boolean createdByOperator) throws Throwable {
        Path file = root.resolve("a/b/secret");
        if (createdByOperator) {
            Files.createDirectories(file.getParent());
            Files.writeString(file, "s".repeat(32));
        }

        List<Path> syncedPaths = recordSyncedPaths(() -> ClusterSecret.loadOrCreate(file));

        assertThat(syncedPaths).contains(root, root.resolve("a"), root.resolve("a/b"), file);
    }

    @Test
    void syncsParentsOfSymbolicLinkAndOfItsTarget() throws Throwable {
        Path target = Files.createDirectories(root.resolve("volume/data"));
        Path link = Files.createSymbolicLink(
                Files.createDirectory(root.resolve("home")).resolve("data"), target);

        List<Path> syncedPaths = recordSyncedPaths(
                () -> DataDirectory.lockDirectory(link).channel().close());

        assertThat(syncedPaths).contains(root.resolve("volume"), root.resolve("home"));
    }

    private List<Path> recordSyncedPaths(Executable action) throws Throwable {
        Path recordingFile = root.resolve("recording.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.execute();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }
}
