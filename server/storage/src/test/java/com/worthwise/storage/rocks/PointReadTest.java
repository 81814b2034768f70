package com.worthwise.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.storage.file.LocalVolume;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointReadTest {
    private static final Table TABLE = new Table("rows", Table.Layout.CLUSTERED_VALUES);
    private static final int ROW_COUNT = 5000;
    private static final int VALUE_BYTES = 300;
    private static final byte[] NO_KEY = {};

    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

    @TempDir
    Path directory;

    @BeforeEach
    void writeRows() {
        try (Database database = openDatabase()) {
            WriteBatch batch = new WriteBatch();
            IntStream.range(0, ROW_COUNT).forEach(index -> batch.put(TABLE, createKey(index), createValue(index)));
            database.write(batch);
            database.compactRange(TABLE, NO_KEY, NO_KEY);
        }
    }

    @Test
    void cachesTheIndexButReadsEachDataBlockOnceForEachCall() {
        try (Database database = openDatabase()) {
            database.getValue(TABLE, createKey(ROW_COUNT / 2));
            for (int round = 0; round < 3; round++) {
                double previousCount = countBlockReads();

                assertThat(database.getValues(TABLE, createKeys(3, ROW_COUNT - 1, 1, -1, 3)))
                        .containsExactly(
                                createValue(3), createValue(ROW_COUNT - 1), createValue(1), null, createValue(3));

                assertThat(countBlockReads() - previousCount).isEqualTo(2);
            }
        }
    }

    @Test
    void reportsADamagedBlockInsteadOfAbsentRows() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            Path tableFile = files.max(
                            Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            byte[] content = Files.readAllBytes(tableFile);
            content[100] ^= 1;
            Files.write(tableFile, content);
        }

        try (Database database = openDatabase()) {
            assertThatThrownBy(() -> database.getValues(TABLE, createKeys(ROW_COUNT - 1, 1, 2)))
                    .isInstanceOfSatisfying(
                            DiskException.class,
                            failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.CORRUPT));
        }
    }

    private double countBlockReads() {
        return meters.find("worthwise.storage.reads").counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    private Database openDatabase() {
        LocalVolume volume = new LocalVolume(directory);
        volume.getStatistics().registerMeters(meters);
        return new RocksRowStore(volume, Runnable::run, 64 << 20).openRows("", List.of(TABLE), null);
    }

    private static List<byte[]> createKeys(int... indexes) {
        return Arrays.stream(indexes).mapToObj(PointReadTest::createKey).toList();
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }

    private static byte[] createValue(int index) {
        return Arrays.copyOf(createKey(index), VALUE_BYTES);
    }
}
