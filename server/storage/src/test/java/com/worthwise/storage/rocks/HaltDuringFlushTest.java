package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessHalt;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.LocalVolume;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltDuringFlushTest {
    /** Halts on a flush thread of RocksDB, as a failed fsync of a blob file does. */
    static final class HaltingMain {
        private HaltingMain() {}

        static void main(String[] arguments) {
            Path directory = Path.of(arguments[0]);
            Runnable flushHook = () -> ProcessHalt.haltProcess("injected fsync failure", null);
            Table table = new Table("rows", Table.Layout.SMALL_VALUES);
            Database database = new RocksRowStore(new LocalVolume(directory), Runnable::run, 32 << 20)
                    .openRows("", List.of(table), flushHook);
            WriteBatch batch = new WriteBatch();
            batch.put(table, new byte[] {1}, new byte[] {2});
            database.write(batch);
            database.flush();
        }
    }

    @Test
    void endsTheProcessFromAFlushThread(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        HaltingMain.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(Duration.ofSeconds(30))).isTrue();
            assertThat(process.exitValue()).isEqualTo(ProcessEnvironment.HALT_STATUS);
        } finally {
            process.destroyForcibly();
        }
    }
}
