package com.worthwise.vector.extent;

import static com.worthwise.vector.extent.ModeledDatabase.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.storage.engine.LocalDisk;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The readers of the requested chunks take twice the heap of the process that looks them up. */
class ChunkLookupMemoryTest {
    private static final int DOCUMENT_COUNT = 128;

    @Test
    void lookupRetainsNoExtentOfAnEarlierSlice(@TempDir Path directory) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            ModeledDatabase replica = openReplica(directory, threads);
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                replica.putDocument(createKey("w", index), index + "r".repeat(1 << 20), IntStream.of(index));
                replica.storeVectors(createKey("w", index));
            }
            replica.database.eraseObsoleteData().join();
            replica.database.flush();
            replica.database.close();
        }

        Process lookup = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--add-modules=jdk.incubator.vector",
                        "--add-opens=java.base/java.io=ALL-UNNAMED",
                        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChunkLookupMemoryTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(lookup.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(lookup.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) {
        ExtentDatabase database = openReplica(Path.of(arguments[0]), _ -> {}).database;
        List<byte[]> keys = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(index -> VectorRows.createKey(createKey("w", index), ModeledDatabase.createHash(index)))
                .toList();
        assertThat(database.getValues(VectorTables.VECTORS, keys)).doesNotContainNull();
        database.close();
    }

    private static ModeledDatabase openReplica(Path directory, Executor executor) {
        return new ModeledDatabase(new LocalDisk(directory, 64 << 20), executor, 0, 8 << 20);
    }
}
