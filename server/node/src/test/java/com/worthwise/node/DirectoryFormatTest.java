package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.storage.engine.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryFormatTest {
    private final Path directory;

    DirectoryFormatTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void raisesTheRecordVersionThatTheFirstReleaseChecks() throws IOException {
        writeIdentity(1, "");
        claimDirectory();
        assertThat(ByteBuffer.wrap(Files.readAllBytes(directory.resolve("identity")))
                        .getInt())
                .isGreaterThan(1);
        claimDirectory();
    }

    @Test
    void refusesNewerAndUnknownFormats() throws IOException {
        checkRefusal(99, "", "version 99 of the format record_file");
        checkRefusal(2, "\nlog_rows=99", "version 99 of the format log_rows");
        checkRefusal(2, "\nrequired_cluster_version=99", "cluster version 99 is required");
        checkRefusal(2, "\nimage_rows=1", "image_rows=1");
    }

    @Test
    void refusesDataFromBeforeTheFirstRelease() throws IOException {
        Path database = Files.createDirectories(directory.resolve("raft/1"));
        Files.writeString(database.resolve("OPTIONS-000007"), "[CFOptions \"texts\"]\n  enable_blob_files=true\n");
        checkRefusal(1, "", "before release 0.1.0");
    }

    private void checkRefusal(int recordVersion, String formatLines, String expectedMessage) throws IOException {
        byte[] identity = writeIdentity(recordVersion, formatLines);
        Path temporaryFile = Files.writeString(directory.resolve("unknown.tmp"), "data");
        assertThatThrownBy(this::claimDirectory).hasMessageContaining(expectedMessage);
        assertThat(directory.resolve("identity")).hasBinaryContent(identity);
        assertThat(temporaryFile).exists();
    }

    private void claimDirectory() {
        DataDirectory.claimDirectory(new LocalDisk(directory, 32 << 20), directory, "cluster", "node:1");
    }

    private byte[] writeIdentity(int recordVersion, String formatLines) throws IOException {
        byte[] content = ("cluster\nnode:1" + formatLines).getBytes(StandardCharsets.UTF_8);
        ByteBuffer record = ByteBuffer.allocate(content.length + 2 * Integer.BYTES)
                .putInt(recordVersion)
                .put(content);
        CRC32C checksum = new CRC32C();
        checksum.update(record.array(), 0, record.position());
        Files.write(
                directory.resolve("identity"),
                record.putInt((int) checksum.getValue()).array());
        return record.array();
    }
}
