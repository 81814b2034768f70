package com.worthwise.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.pcollections.TreePMap;

/** Runs the production storage engine on the simulated volume. */
class StorageEngineSimulationTest {
    private static final String ADDRESS = "node:1";
    private static final Table STEPS = new Table("steps", Table.Layout.SMALL_VALUES);
    private static final Table VALUES = new Table("values", Table.Layout.LARGE_VALUES);
    private static final List<Table> TABLES = List.of(STEPS, VALUES);
    private static final byte[] NO_KEY = {};

    enum Removal {
        DELETE,
        DELETE_RANGE,
        REPLACE,
        DELETE_AND_RESTART
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    /** Each batch stores its step, which tells what the database must hold after a crash. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoversFlushedBatchesAfterCrashAtAnyOperation(long seed) {
        Simulation simulation = new Simulation(seed);
        RandomGenerator random = simulation.getRandom();
        List<TreePMap<Integer, ByteBuffer>> models = new ArrayList<>(List.of(TreePMap.<Integer, ByteBuffer>empty()));
        int flushedStep = 0;
        for (int round = 0; round < 40; round++) {
            SimulatedNode node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
            Database database = node.getDisk().openDatabase("a/db", TABLES);
            byte[] stepRow = database.getValue(STEPS, NO_KEY);
            int step = stepRow == null ? 0 : ByteBuffer.wrap(stepRow).getInt();
            assertThat(step).isGreaterThanOrEqualTo(flushedStep);
            models.subList(step + 1, models.size()).clear();
            assertThat(readValues(database)).isEqualTo(models.getLast());

            node.crashAtDiskOperation(random.nextInt(1, 200));
            try {
                while (node.isRunning()) {
                    writeRandomBatch(database, random, models);
                    if (random.nextInt(20) == 0) {
                        database.flush();
                        flushedStep = models.size() - 1;
                    }
                    simulation.runFor(Duration.ofMillis(random.nextInt(3)));
                    if (random.nextInt(200) == 0) {
                        node.kill();
                    }
                }
            } catch (NodeStoppedError _) {
                assertThat(node.isRunning()).isFalse();
            }
        }
        assertThat(simulation.getDisk(ADDRESS).listPaths()).anyMatch(path -> path.endsWith(".packed"));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replacesRecordAtomicallyAndDurably(long seed) {
        Simulation simulation = new Simulation(seed);
        SimulatedNode node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        AtomicInteger writtenCount = new AtomicInteger();
        node.crashAtDiskOperation((int) seed + 1);

        assertThatThrownBy(() -> {
                    while (writtenCount.get() < 100) {
                        node.getDisk().writeRecord("a/b/record", encodeInt(writtenCount.get() + 1));
                        writtenCount.incrementAndGet();
                    }
                })
                .isInstanceOf(NodeStoppedError.class);

        Disk disk = simulation.startNode(ADDRESS, Settings.DEFAULTS).getDisk();
        assertThat(disk.readRecord("a/b/record")
                        .map(record -> ByteBuffer.wrap(record).getInt())
                        .orElse(0))
                .isBetween(writtenCount.get(), writtenCount.get() + 1);
        assertThat(simulation.getDisk(ADDRESS).listPaths()).isSubsetOf("a/b/record");
    }

    /** The removed values are 1% of the rows and nearly all of the bytes. */
    @ParameterizedTest
    @EnumSource
    void releasesSpaceWithoutFurtherWrites(Removal removal) {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        Database database = node.getDisk().openDatabase("db", TABLES);
        WriteBatch insertions = new WriteBatch();
        for (int key = 0; key < 300; key++) {
            insertions.put(VALUES, encodeInt(key), new byte[key < 3 ? 300_000 : 100]);
        }
        database.write(insertions);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(simulation.getDisk(ADDRESS).getUsedBytes()).isGreaterThan(900_000);

        WriteBatch removals = new WriteBatch();
        for (int key = 0; key < 3; key++) {
            switch (removal) {
                case DELETE, DELETE_AND_RESTART -> removals.delete(VALUES, encodeInt(key));
                case DELETE_RANGE -> removals.deleteRange(VALUES, encodeInt(key), encodeInt(key + 1));
                case REPLACE -> removals.put(VALUES, encodeInt(key), new byte[1]);
            }
        }
        database.write(removals);
        if (removal == Removal.DELETE_AND_RESTART) {
            database.flush();
            node.crash();
            simulation.startNode(ADDRESS, Settings.DEFAULTS).getDisk().openDatabase("db", TABLES);
        }
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(simulation.getDisk(ADDRESS).getUsedBytes()).isBetween(29_700L, 50_000L);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void confinesFlippedBitToOneValueAcrossCollection(long seed) {
        Simulation simulation = new Simulation(seed);
        Database database =
                simulation.startNode(ADDRESS, Settings.DEFAULTS).getDisk().openDatabase("db", TABLES);
        byte[] value = createValue(simulation.getRandom(), 100);
        WriteBatch batch = new WriteBatch();
        IntStream.range(0, 20).forEach(key -> batch.put(VALUES, encodeInt(key), value));
        database.write(batch);
        SimulatedDisk disk = simulation.getDisk(ADDRESS);
        disk.corruptPath(disk.listPaths().getLast(), simulation.getRandom());
        WriteBatch garbage = new WriteBatch();
        garbage.put(VALUES, encodeInt(20), value);
        garbage.delete(VALUES, encodeInt(20));
        database.write(garbage);

        simulation.waitForResult(database.eraseObsoleteData());

        List<DiskException.Kind> failures = new ArrayList<>();
        for (int key = 0; key < 20; key++) {
            try {
                assertThat(database.getValue(VALUES, encodeInt(key))).isEqualTo(value);
            } catch (DiskException e) {
                failures.add(e.getKind());
            }
        }
        assertThat(disk.listPaths().getLast()).endsWith(".packed");
        assertThat(failures).containsExactly(DiskException.Kind.CORRUPT);
    }

    private static void writeRandomBatch(
            Database database, RandomGenerator random, List<TreePMap<Integer, ByteBuffer>> models) {
        TreePMap<Integer, ByteBuffer> model = models.getLast();
        WriteBatch batch = new WriteBatch();
        batch.put(STEPS, NO_KEY, encodeInt(models.size()));
        for (int count = random.nextInt(5); count > 0; count--) {
            int key = random.nextInt(1 + random.nextInt(100));
            if (random.nextInt(10) == 0) {
                batch.delete(VALUES, encodeInt(key));
                model = model.minus(key);
            } else {
                byte[] value = createValue(random, random.nextInt(10) == 0 ? 0 : random.nextInt(3000));
                batch.put(VALUES, encodeInt(key), value);
                model = model.plus(key, ByteBuffer.wrap(value));
            }
        }
        models.add(model);
        database.write(batch);
    }

    private static Map<Integer, ByteBuffer> readValues(Database database) {
        Map<Integer, ByteBuffer> values = new TreeMap<>();
        try (DatabaseReader.Cursor cursor = database.openCursor(VALUES, NO_KEY, NO_KEY)) {
            while (cursor.advance()) {
                values.put(ByteBuffer.wrap(cursor.getKey()).getInt(), ByteBuffer.wrap(cursor.getValue()));
            }
        }
        return values;
    }

    private static byte[] createValue(RandomGenerator random, int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }
}
