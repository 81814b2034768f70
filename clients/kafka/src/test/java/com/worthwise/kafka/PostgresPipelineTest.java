package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The guide's pipeline: PostgreSQL, Debezium, a broker and a worker that is killed while rows change. */
@Timeout(900)
class PostgresPipelineTest {
    private static final int ROW_COUNT = 300;
    private static final List<String> WORKSPACE_IDS = List.of("w0", "w1", "w2");

    /** It has the logs of the processes. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void pagesEqualTheRowsAlthoughTheWorkerIsKilled() throws Exception {
        assumeTrue(Pipeline.isPostgresInstalled(), "Debian's package postgresql is not installed");
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3"));
                WorthwiseClient client = cluster.getCluster().createClient();
                Pipeline pipeline = new Pipeline(directory, cluster.getCluster().readClusterFile());
                Connection connection = pipeline.startPostgres();
                Statement statement = connection.createStatement()) {
            WORKSPACE_IDS.forEach(client::createWorkspace);
            for (int id = 0; id < ROW_COUNT; id++) {
                statement.execute(formatInsert(id));
            }
            pipeline.startBroker();
            Process worker = pipeline.startWorker();
            assertPagesEqualRows(client, statement);

            for (int killCount = 0; killCount < 2; killCount++) {
                long versionBefore = getCommittedVersion(client);
                // The kill comes while the sink is writing, so records after the committed offsets have been applied.
                while (getCommittedVersion(client) < versionBefore + 300) {
                    assertThat(worker.isAlive())
                            .as("the worker, with logs in %s", directory)
                            .isTrue();
                    changeRows(statement, 20);
                    Thread.sleep(100);
                }
                worker.destroyForcibly().waitFor();
                changeRows(statement, 200);
                if (killCount == 1) {
                    // As after a crash before the worker's first flush. A new snapshot would omit the deleted rows.
                    Files.delete(directory.resolve("connect.offsets"));
                }
                worker = pipeline.startWorker();
            }
            assertPagesEqualRows(client, statement);

            // The update has 2 MiB, with the former text.
            statement.execute("INSERT INTO pages VALUES (-1, 'w0', 'Large', repeat('long text ', 100000), '{*}')");
            statement.execute("UPDATE pages SET readers = '{group:hr}' WHERE id = -1");
            assertThatThrownBy(() -> statement.execute("TRUNCATE pages")).hasMessageContaining("use DELETE");
            assertPagesEqualRows(client, statement);
        }
    }

    @Test
    void pagesEqualTheRowsAfterAWaitingInsertAHugeRowAndARestore() throws Exception {
        assumeTrue(Pipeline.isPostgresInstalled(), "Debian's package postgresql is not installed");
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
                WorthwiseClient client = cluster.getCluster().createClient();
                Pipeline pipeline = new Pipeline(directory, cluster.getCluster().readClusterFile())) {
            WORKSPACE_IDS.forEach(client::createWorkspace);
            try (Connection connection = pipeline.startPostgres();
                    Statement statement = connection.createStatement()) {
                for (int id = 1; id <= 4; id++) {
                    statement.execute(formatInsert(id));
                }
                insertWhileTheIdIsFreed(pipeline, statement);
                // Both records have more characters than the JSON converter reads.
                statement.execute("UPDATE pages SET body = repeat('long text ', 2100000) WHERE id = 2");
                statement.execute("DELETE FROM pages WHERE id = 2");
            }
            pipeline.stopServer("data");
            pipeline.copyData("data", "copy");

            try (Connection connection = pipeline.startServer("data");
                    Statement statement = connection.createStatement()) {
                // Moves the log far beyond that of the copy.
                statement.execute("CREATE TABLE events AS SELECT n FROM generate_series(1, 300000) n");
                statement.execute("UPDATE pages SET status = 'edited'");
                pipeline.startBroker();
                Process worker = pipeline.startWorker();
                assertPagesEqualRows(client, statement);
                // Stores the source's offset.
                worker.destroy();
                worker.waitFor();
            }
            pipeline.stopServer("data");

            try (Connection connection = pipeline.startServer("copy");
                    Statement statement = connection.createStatement()) {
                statement.execute("SELECT setval('page_versions', 1000001); UPDATE pages SET version = version");
                statement.execute(
                        "DELETE FROM pages WHERE id = 3; UPDATE pages SET readers = '{group:hr}' WHERE id = 4");
                pipeline.startWorker();
                assertSourceFails(pipeline, "the database was restored");
                pipeline.resetSourceOffsets();
                assertPagesEqualRows(client, statement);

                // As pg_restore --clean --table does. The publication does not have the new table.
                Polling.waitUntil(
                        Duration.ofMinutes(3),
                        () -> pipeline.callSourceApi("GET", "offsets").matches(".*table_id\":[1-9].*"));
                statement.execute(
                        "BEGIN; ALTER TABLE pages RENAME TO former; CREATE TABLE pages (LIKE former); COMMIT");
                assertSourceFails(pipeline, "the table was restored");
            }
        }
    }

    private void assertSourceFails(Pipeline pipeline, String expectedCause) {
        Polling.waitUntil(
                Duration.ofMinutes(3),
                () -> pipeline.callSourceApi("GET", "status").contains("FAILED"));
        assertThat(pipeline.callSourceApi("GET", "status"))
                .as("the source's status, with logs in %s", directory)
                .contains("FAILED", expectedCause);
    }

    /** The insert of row 1 draws its version, and then waits for a transaction that gives the former row a higher one and deletes it. */
    private static void insertWhileTheIdIsFreed(Pipeline pipeline, Statement observer) throws Exception {
        try (Connection deleter = pipeline.openConnection();
                Connection inserter = pipeline.openConnection();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            deleter.createStatement().execute("BEGIN; UPDATE pages SET status = 'locked' WHERE id = 1");
            Future<Boolean> insert =
                    executor.submit(() -> inserter.createStatement().execute(formatInsert(1)));
            while (!insert.isDone()
                    && !observer.executeQuery("SELECT FROM pg_locks WHERE NOT granted")
                            .next()) {
                Thread.sleep(10);
            }
            ResultSet deleted = deleter.createStatement()
                    .executeQuery("UPDATE pages SET status = 'last' WHERE id = 1 RETURNING version");
            deleted.next();
            deleter.createStatement().execute("DELETE FROM pages WHERE id = 1; COMMIT");
            insert.get();

            ResultSet inserted = observer.executeQuery("SELECT version FROM pages WHERE id = 1");
            inserted.next();
            assertThat(inserted.getLong(1)).isGreaterThan(deleted.getLong(1) + 1);
        }
    }

    private static long getCommittedVersion(WorthwiseClient client) {
        return client.getWorkspace("w0").orElseThrow().freshness().committedVersion();
    }

    private void changeRows(Statement statement, int changeCount) throws SQLException {
        for (int change = 0; change < changeCount; change++) {
            int id = random.nextInt(ROW_COUNT);
            statement.execute(
                    switch (random.nextInt(7)) {
                        case 0 -> "DELETE FROM pages WHERE id = " + id;
                        case 1, 2 -> formatInsert(id);
                        case 3 -> "UPDATE pages SET body = 'édited ' || version, title = NULL WHERE id = " + id;
                        case 4 ->
                            "UPDATE pages SET readers = ARRAY['user:' || version], status = NULL WHERE id = " + id;
                        case 5 ->
                            "UPDATE pages SET workspace_id = 'w%d' WHERE id = %d".formatted(random.nextInt(3), id);
                        default ->
                            "UPDATE pages SET id = %1$d WHERE id = %2$d AND NOT EXISTS (SELECT FROM pages WHERE id = %1$d)"
                                    .formatted(random.nextInt(ROW_COUNT), id);
                    });
        }
    }

    /** Every tenth body is so large that PostgreSQL stores it out of line. */
    private static String formatInsert(int id) {
        return """
                INSERT INTO pages (id, workspace_id, title, body, readers, status)
                SELECT %d, 'w%d', 'Title', string_agg(md5(word::text), ' '), '{*}', 'open' FROM generate_series(1, %d) word
                ON CONFLICT DO NOTHING""".formatted(id, id % 3, id % 10 == 0 ? 400 : 3);
    }

    private void assertPagesEqualRows(WorthwiseClient client, Statement statement) throws SQLException {
        Map<String, List<?>> expected = new HashMap<>();
        try (ResultSet rows = statement.executeQuery(
                "SELECT workspace_id || '/' || id, coalesce(title, ''), body, readers, status, version FROM pages")) {
            while (rows.next()) {
                expected.put(
                        rows.getString(1),
                        Arrays.asList(
                                rows.getString(2),
                                rows.getString(3),
                                List.of((String[]) rows.getArray(4).getArray()),
                                rows.getString(5),
                                rows.getLong(6)));
            }
        }
        Polling.waitUntil(Duration.ofMinutes(3), () -> readPages(client).equals(expected));
        assertThat(readPages(client))
                .as("the pages, with logs in %s", directory)
                .isEqualTo(expected);
    }

    private static Map<String, List<?>> readPages(WorthwiseClient client) {
        Map<String, List<?>> pages = new HashMap<>();
        for (String workspaceId : WORKSPACE_IDS) {
            client.listDocuments(workspaceId, 1000, null)
                    .documents()
                    .forEach(entry -> client.getDocument(workspaceId, entry.documentId())
                            .ifPresent(page -> pages.put(
                                    workspaceId + "/" + entry.documentId(),
                                    Arrays.asList(
                                            page.title(),
                                            page.text(),
                                            page.readers(),
                                            page.attributes().get("status"),
                                            page.sourceVersion()))));
        }
        return pages;
    }
}
