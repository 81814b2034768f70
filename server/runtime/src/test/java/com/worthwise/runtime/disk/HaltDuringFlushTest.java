package com.worthwise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessHalt;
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
            RocksDatabase.openDatabase(directory, directory, List.of(), new RocksResources(32 << 20), flushHook)
                    .flush();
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
