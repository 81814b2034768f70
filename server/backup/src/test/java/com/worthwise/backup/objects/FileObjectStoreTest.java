package com.worthwise.backup.objects;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileObjectStoreTest extends ObjectStoreContract {
    private final Path directory;
    private final ObjectStore store;

    FileObjectStoreTest(@TempDir Path directory) {
        this.directory = directory;
        store = ObjectStores.openStore(
                BackupSettings.parseUrl(directory.resolve("with space").toUri().toString()),
                BackupSettings.readSettings(Settings.DEFAULTS));
    }

    @Override
    ObjectStore getStore() {
        return store;
    }

    @Test
    void namesThePathThatItCannotWrite() throws IOException {
        Files.createFile(directory.resolve("with space"));

        assertThatThrownBy(() -> store.createObject("data/a", ByteString.EMPTY).join())
                .cause()
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("with space/data/a");
    }
}
