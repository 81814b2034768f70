package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryPermissionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"data", "link"})
    void restrictsAnExistingDirectoryToItsOwner(String name, @TempDir Path parent) throws IOException {
        Path directory = Files.createDirectory(parent.resolve("data"));
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.createSymbolicLink(parent.resolve("link"), directory);

        DataDirectory.lockDirectory(parent.resolve(name)).channel().close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }
}
