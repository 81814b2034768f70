package com.worthwise.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.pcollections.TreePMap;

/** Compares a table with interned parts to a model. A key's first byte is its scope, and a part is enclosed in brackets. */
class InterningSimulationTest {
    private static final String ADDRESS = "node:1";
    private static final byte[] NO_KEY = {};
    private static final Table STEPS = new Table("steps", Table.Layout.SMALL_VALUES);
    private static final Table ROWS = new Table("rows", Table.Layout.SMALL_VALUES).withInterning(new Interning() {
        @Override
        public Part findPart(byte[] key, byte[] value) {
            String text = toText(value);
            return new Part(text.indexOf('['), text.indexOf(']') + 1 - text.indexOf('['));
        }

        @Override
        public int getScopeLength(byte[] key) {
            return 1;
        }
    });

    private static final List<Table> TABLES = List.of(STEPS, ROWS);
    private static final int LIST_COUNT = 12;

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    /** Every fourth round continues on a checkpoint, as the child of a split and the target of a copy do. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsEachRowsOwnPartAndStoresEachOnceThroughCrashesAndCheckpoints(long seed) {
        Simulation simulation = new Simulation(seed);
        RandomGenerator random = simulation.getRandom();
        List<TreePMap<String, String>> models = new ArrayList<>(List.of(TreePMap.<String, String>empty()));
        String path = "db";
        for (int round = 0; round < 16; round++) {
            SimulatedNode node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
            Database database = node.getDisk().openDatabase(path, TABLES);
            byte[] stepRow = database.getValue(STEPS, NO_KEY);
            models.subList(stepRow == null ? 1 : Integer.parseInt(toText(stepRow)) + 1, models.size())
                    .clear();
            assertRows(database, models.getLast());
            if (round % 4 == 3) {
                database.createCheckpoint("db" + round);
                path = "db" + round;
                database = node.getDisk().openDatabase(path, TABLES);
                CompletableFuture<Void> erasure = database.eraseObsoleteData();
                simulation.runFor(Duration.ofSeconds(1));
                assertThat(erasure).isCompleted();
                assertStoredLists(toText(simulation.getDisk(ADDRESS).readPath(path)), models.getLast());
            }
            node.crashAtDiskOperation(random.nextInt(1, 60));
            try {
                writeUntilCrash(simulation, node, database, models);
            } catch (NodeStoppedError _) {
                assertThat(node.isRunning()).isFalse();
            }
        }
    }

    private static void writeUntilCrash(
            Simulation simulation, SimulatedNode node, Database database, List<TreePMap<String, String>> models) {
        RandomGenerator random = simulation.getRandom();
        while (node.isRunning()) {
            TreePMap<String, String> earlierModel = models.getLast();
            try (Database.Snapshot snapshot = random.nextInt(8) == 0 ? database.createSnapshot() : null) {
                writeRandomBatch(database, random, models);
                if (random.nextInt(10) == 0) {
                    CompletableFuture<Void> _ = database.eraseObsoleteData();
                }
                simulation.runFor(Duration.ofMillis(random.nextInt(3)));
                if (snapshot != null && node.isRunning()) {
                    assertRows(snapshot, earlierModel);
                    assertRows(database, models.getLast());
                }
            }
        }
    }

    private static void writeRandomBatch(
            Database database, RandomGenerator random, List<TreePMap<String, String>> models) {
        TreePMap<String, String> model = models.getLast();
        WriteBatch batch = new WriteBatch();
        for (int index = random.nextInt(4); index >= 0; index--) {
            String key = (char) ('a' + random.nextInt(3)) + Integer.toString(random.nextInt(8));
            int choice = random.nextInt(20);
            if (choice == 0) {
                String endKey = key.charAt(0) + "9";
                batch.deleteRange(ROWS, toBytes(key), toBytes(endKey));
                model = model.minusAll(model.subMap(key, endKey).keySet());
            } else if (choice < 5) {
                batch.delete(ROWS, toBytes(key));
                model = model.minus(key);
            } else {
                String list = choice == 5 ? "[]" : createList(random.nextInt(LIST_COUNT));
                String value = "h".repeat(random.nextInt(6)) + list + models.size();
                batch.put(ROWS, toBytes(key), toBytes(value));
                model = model.plus(key, value);
            }
        }
        batch.put(STEPS, NO_KEY, toBytes(Integer.toString(models.size())));
        models.add(model);
        database.write(batch);
    }

    private static void assertRows(DatabaseReader reader, Map<String, String> model) {
        model.forEach(
                (key, value) -> assertThat(reader.getValue(ROWS, toBytes(key))).isEqualTo(toBytes(value)));
        Map<String, String> rows = new TreeMap<>();
        try (DatabaseReader.Cursor cursor = reader.openCursor(ROWS, NO_KEY, NO_KEY)) {
            while (cursor.advance()) {
                byte[] value = cursor.getValue();
                rows.put(toText(cursor.getKey()), toText(value));
                byte[] prefix = new byte[rows.size() % 4];
                assertThat(cursor.readValue(prefix)).isEqualTo(value.length);
                assertThat(toText(value)).startsWith(toText(prefix));
            }
        }
        assertThat(rows).isEqualTo(model);
    }

    private static void assertStoredLists(String storedText, Map<String, String> model) {
        for (int listNumber = 0; listNumber < LIST_COUNT; listNumber++) {
            String list = createList(listNumber);
            long scopeCount = model.entrySet().stream()
                    .filter(row -> row.getValue().contains(list))
                    .map(row -> row.getKey().charAt(0))
                    .distinct()
                    .count();
            assertThat((storedText.length() - storedText.replace(list, "").length()) / list.length())
                    .as("copies of listNumber=%d", listNumber)
                    .isEqualTo(scopeCount);
        }
    }

    /** The lists have equal lengths, and differ only in their last reader. */
    private static String createList(int listNumber) {
        return "[" + "reader,".repeat(20) + (100 + listNumber) + "]";
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static String toText(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }
}
