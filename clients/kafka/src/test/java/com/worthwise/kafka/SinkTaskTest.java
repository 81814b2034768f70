package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.simulator.KnownFailure;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that this test drives as a worker would, against a real cluster. */
class SinkTaskTest {
    private static final TopicPartition PARTITION = new TopicPartition("pages", 0);
    private static final List<String> PUBLIC = List.of("*");
    private static final List<String> ANN = List.of("user:ann");

    private static TemporaryCluster cluster;
    private static WorthwiseClient client;

    private final String workspaceId = UUID.randomUUID().toString();
    private final List<String> deadLetters = new ArrayList<>();
    private final Map<String, String> properties = new HashMap<>(Map.of(
            "worthwise.format", "debezium",
            "worthwise.workspace.field", "workspace",
            "worthwise.version.field", "version",
            "worthwise.readers.field", "readers",
            "worthwise.attribute.fields", "status"));
    private final WorkerModel.Broker broker =
            new WorkerModel.Broker(List.of(PARTITION, new TopicPartition("pages", 1)));
    private Instant now = Instant.ofEpochSecond(1_000_000);
    private boolean hasDeadLetterQueue;
    private long nextOffset;
    private boolean hasSeek;
    private SinkRecord lastRecord;
    private WorthwiseSinkTask task;

    @BeforeAll
    static void startCluster() {
        cluster = TemporaryCluster.startCluster(
                ClusterSpec.parseNodes("all=3").withSetting("backlog.max_chunks_per_workspace", "20"));
        client = cluster.getCluster().createClient();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @AfterEach
    void stopTask() {
        if (task != null) {
            task.stop();
        }
    }

    @Test
    void replayAfterARestartChangesNothingAndIsNoError() {
        List<SinkRecord> records = List.of(
                createEvent("c", null, createRow(1, PUBLIC)),
                createEvent("d", createRow(1, PUBLIC), null),
                createRecord(Map.of("id", 7), null),
                createEvent("c", null, createRow(3, ANN)));
        putRecords(records);
        Document expected = readPage();
        assertThat(expected.readers()).isEqualTo(ANN);

        restartTask();
        putRecords(records.subList(0, 2));
        assertThat(findCommittedOffset()).isZero();
        // An old part of the topic can take longer than the timeout.
        now = now.plusSeconds(3600);
        putRecords(records.subList(2, 3));
        putRecords(records.subList(3, 4));
        now = now.plusSeconds(3600);
        putRecords(List.of());

        assertThat(readPage()).isEqualTo(expected);
        assertThat(findCommittedOffset()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backwardVersionRestrictsThePageAndFailsTheTask(boolean idle) {
        hasDeadLetterQueue = true;
        putRows(createRow(100, PUBLIC));
        now = now.plusMillis(1);
        putRows(createRow(5, ANN));

        assertThatThrownBy(() -> {
                    if (idle) {
                        waitInEndedPartition(30);
                    } else {
                        now = now.plusSeconds(31);
                        putRows(replaceField(createRow(7, ANN), "id", 8));
                    }
                })
                .hasMessageContainingAll("went backwards", "offset=1", "version=5", "100");
        assertThat(readPage().readers()).isEqualTo(ANN);
        assertThat(findCommittedOffset()).isEqualTo(1);
    }

    static Stream<Arguments> listInvalidFields() {
        return Stream.of(
                Arguments.of("text", "x".repeat(5 << 20), ANN),
                Arguments.of("text", 5, ANN),
                Arguments.of("status", Map.of("nested", 1), ANN),
                Arguments.of("status", Double.NaN, ANN),
                Arguments.of("version", 1, ANN),
                Arguments.of("version", null, List.of()),
                Arguments.of("version", Long.MAX_VALUE, List.of()),
                Arguments.of("readers", null, List.of()),
                Arguments.of("readers", "user:ann", List.of()),
                Arguments.of("readers", Arrays.asList("user:ann", null), List.of()),
                Arguments.of("readers", List.of("__debezium_unavailable_value"), List.of()),
                Arguments.of(
                        "readers",
                        IntStream.range(0, 1001).mapToObj(index -> "u" + index).toList(),
                        List.of()));
    }

    @ParameterizedTest(name = "{index} {0}")
    @MethodSource("listInvalidFields")
    void invalidRecordRestrictsThePageAndIsReported(String field, Object value, List<String> expectedReaders) {
        hasDeadLetterQueue = true;

        putRows(createRow(1, PUBLIC), replaceField(createRow(3, ANN), field, value));

        assertThat(deadLetters).singleElement().asString().contains("offset=1");
        assertThat(readPage().readers()).isEqualTo(expectedReaders);
        putRows(createRow(5, PUBLIC));
        assertThat(readPage().readers()).isEqualTo(PUBLIC);
    }

    @Test
    void invalidRecordFailsATaskWithoutADeadLetterQueue() {
        assertThatThrownBy(() -> putRows(createRow(1, PUBLIC), replaceField(createRow(3, ANN), "text", 5)))
                .hasMessageContaining("the field text must be a string");
        assertThat(readPage().readers()).isEqualTo(ANN);
        assertThat(findCommittedOffset()).isZero();
    }

    @Test
    void nullReadersDoNotTakeTheDefaultOfTheirColumn() {
        Schema schema = SchemaBuilder.struct()
                .field(
                        "readers",
                        SchemaBuilder.array(Schema.STRING_SCHEMA)
                                .optional()
                                .defaultValue(PUBLIC)
                                .build());

        assertThatThrownBy(() -> Row.fromValue(new Struct(schema)).getStrings("readers"))
                .hasMessageContaining("but is null");
    }

    @Test
    void refusedPutRestrictsThePageAndAppliesWhenItIsRetried() throws Exception {
        putRows(createRow(1, PUBLIC));
        try (FakeEmbedderControl embedder =
                new FakeEmbedderControl(cluster.getCluster().readClusterFile().embedder())) {
            embedder.setDocumentRate(0);
            try {
                for (int index = 0; index < 500 && findCommittedOffset() == nextOffset; index++) {
                    // A copy of the first text would reuse its vector.
                    putRows(replaceField(
                            replaceField(createRow(1, PUBLIC), "id", "filler " + index), "text", "filler " + index));
                }
                long refusedOffset = nextOffset - 1;
                now = now.plusSeconds(1);
                putRows(createRow(3, ANN));
                assertThat(findCommittedOffset()).isEqualTo(refusedOffset);
                assertThat(readPage())
                        .extracting(Document::text, Document::readers)
                        .containsExactly("text 1", ANN);
            } finally {
                embedder.setDocumentRate(null);
            }
        }
        Polling.waitUntil(Duration.ofMinutes(2), () -> {
            waitInEndedPartition(1);
            return findCommittedOffset() == nextOffset;
        });
        assertThat(readPage().text()).isEqualTo("text 3");
    }

    @Test
    void replayDoesNotCrossAReopening() {
        List<SinkRecord> records =
                List.of(createEvent("c", null, createRow(1, PUBLIC)), createEvent("c", null, createRow(5, ANN)));
        putRecords(records);
        client.reopenWorkspace(workspaceId, client.deleteWorkspace(workspaceId).version());

        restartTask();
        putRecords(records);

        assertThat(client.getDocument(workspaceId, "7")).isEmpty();
        assertThat(client.listRecords(workspaceId, 10, null).records()).isEmpty();
        now = Instant.now().plusSeconds(60);
        putRows(createRow(3, PUBLIC));
        assertThat(readPage()).extracting(Document::text, Document::readers).containsExactly("text 3", PUBLIC);
        assertThat(findCommittedOffset()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void redeliveryDoesNotUndoAnOverwritingRestore(boolean restoresSourceVersion) {
        List<SinkRecord> records = Stream.of(createRow(1, ANN), createRow(3, PUBLIC), createRow(5, PUBLIC))
                .map(row -> createEvent("c", null, row))
                .toList();
        putRecords(records);
        overwritePage(ANN, restoresSourceVersion ? Long.valueOf(2) : null);
        Document expected = readPage();

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartTask();
            putRecords(records.subList(0, 2));
            putRecords(records.subList(2, 3));
            waitInEndedPartition(40);
            assertThat(readPage()).isEqualTo(expected);
            assertThat(findCommittedOffset()).isEqualTo(3);
        }

        // The source committed this before the restore too, but it has never applied.
        putRows(createRow(7, PUBLIC));
        assertThat(readPage().text()).isEqualTo("text 7");
    }

    @Test
    void restoredSourceReusesTheVersionsThatARestoreUndid() {
        putRows(createRow(5, PUBLIC));
        overwritePage(ANN, 1L);
        now = Instant.now().plusSeconds(60);

        putRows(createRow(3, PUBLIC));

        assertThat(readPage()).extracting(Document::text, Document::readers).containsExactly("text 3", PUBLIC);
    }

    @Test
    void undoneRecordsStillRestrictAndDeleteTheirPage() {
        SinkRecord restriction = createEvent("c", null, createRow(3, ANN));
        SinkRecord delete = createEvent("d", createRow(3, ANN), null);
        putRecords(List.of(restriction, delete));
        overwritePage(PUBLIC, 1L);

        restartTask();
        putRecords(List.of(restriction));
        assertThat(readPage()).extracting(Document::text, Document::readers).containsExactly("restored", ANN);
        putRecords(List.of(delete));
        assertThat(client.getDocument(workspaceId, "7")).isEmpty();
    }

    /** After partitions are added, another task can have the older record. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void olderRecordUndoesNoRestrictionOfAnInvalidOne(boolean pageExists) {
        hasDeadLetterQueue = true;
        if (pageExists) {
            putRows(createRow(1, PUBLIC));
        }
        putRows(replaceField(createRow(5, ANN), "text", 5));

        restartTask();
        putRows(createRow(3, PUBLIC));

        assertThat(readPage()).extracting(Document::text, Document::readers).containsExactly("text 3", ANN);
        putRows(createRow(7, PUBLIC));
        assertThat(readPage().readers()).isEqualTo(PUBLIC);
    }

    @Test
    void replayWithOtherFieldsKeepsThePagePublic() {
        hasDeadLetterQueue = true;
        List<SinkRecord> records =
                List.of(createEvent("c", null, createRow(1, ANN)), createEvent("c", null, createRow(3, PUBLIC)));
        putRecords(records);

        properties.put("worthwise.attribute.fields", "status,version");
        restartTask();
        putRecords(records);
        waitInEndedPartition(100);

        assertThat(deadLetters).singleElement().asString().contains("source_version_conflict");
        assertThat(readPage().readers()).isEqualTo(PUBLIC);
    }

    @Test
    void lateRecordsOfTheFormerRowOfAPageAreNoBackwardVersions() {
        properties.put("worthwise.document.field", "slug");
        Map<String, Object> formerRow = replaceField(replaceField(createRow(1, ANN), "id", 6), "slug", "7");
        putRows(replaceField(createRow(3, PUBLIC), "slug", "7"));

        restartTask();
        putRecords(List.of(createEvent("c", null, formerRow), createEvent("d", formerRow, null)));
        waitInEndedPartition(100);

        assertThat(readPage().readers()).isEqualTo(PUBLIC);
    }

    @Test
    void backwardDeleteWithAnotherKeyFailsTheTaskOfTheOnlyPartition() {
        broker.records().keySet().retainAll(Set.of(PARTITION));

        assertThatThrownBy(this::deleteRowOfARestoredDatabase).hasMessageContaining("went backwards");
        assertThat(readPage().readers()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The delete equals that of a former row, whose successor another partition has delivered first",
            withExceptions = KnownFailure.class)
    void restoredDatabaseLeavesNoPageOfADeleteWithAnotherKey() {
        Throwable failure = catchThrowable(this::deleteRowOfARestoredDatabase);

        List<String> readers = readPage().readers();
        KnownFailure.runAssertion(
                () -> assertThat(failure != null || readers.isEmpty()).isTrue());
    }

    @Test
    @ExpectedToFail(value = "No record names a row that the restore has reverted", withExceptions = KnownFailure.class)
    void restoredDatabaseIsNoticedWithoutAChangeOfARevertedRow() {
        putRows(createRow(1, ANN), createRow(101, PUBLIC));
        now = now.plusSeconds(60);

        Throwable failure = catchThrowable(() -> {
            putRows(replaceField(createRow(3, PUBLIC), "id", 8));
            waitInEndedPartition(40);
        });

        KnownFailure.runAssertion(() -> assertThat(failure).isNotNull());
    }

    private void deleteRowOfARestoredDatabase() {
        properties.put("worthwise.document.field", "slug");
        putRows(replaceField(createRow(101, PUBLIC), "slug", "7"));
        restartTask();
        putRecords(List.of(createEvent("d", replaceField(createRow(1, PUBLIC), "slug", "7"), null)));
        waitInEndedPartition(40);
    }

    @Test
    void skipsAnInvalidRecordWithoutTheWorkersTolerance() {
        properties.put("worthwise.skip.invalid", "true");

        putRows(createRow(1, PUBLIC), replaceField(createRow(3, ANN), "text", 5));

        assertThat(readPage().readers()).isEqualTo(ANN);
        assertThat(findCommittedOffset()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tombstoneWhoseDeleteWasCompactedFailsTheTask(boolean restarts) {
        putRows(createRow(1, PUBLIC), replaceField(createRow(3, PUBLIC), "id", 8));
        if (restarts) {
            broker.committedOffsets().put(PARTITION, new OffsetAndMetadata(findCommittedOffset()));
            restartTask();
        }
        nextOffset++;

        assertThatThrownBy(() -> putRecords(List.of(createRecord(Map.of("id", 7), null))))
                .hasMessageContaining("must not be compacted");
    }

    @Test
    @ExpectedToFail(
            value = "The gap equals that of a transaction's marker or of a filtered record",
            withExceptions = KnownFailure.class)
    void compactedMoveLeavesNoFormerPage() {
        putRows(createRow(1, PUBLIC));
        nextOffset++;
        Map<String, Object> moved = replaceField(createRow(3, PUBLIC), "workspace", workspaceId + "2");

        Throwable failure =
                catchThrowable(() -> putRecords(List.of(createEvent("u", moved, replaceField(moved, "version", 5L)))));

        boolean isDeleted = client.getDocument(workspaceId, "7").isEmpty();
        KnownFailure.runAssertion(() -> assertThat(failure != null || isDeleted).isTrue());
    }

    @Test
    void recordThatTheWorkerHasDroppedFailsTheTask() {
        properties.put("errors.tolerance", "all");
        putRows(createRow(1, PUBLIC), createRow(3, PUBLIC));
        nextOffset++;

        assertThatThrownBy(() -> putRows(replaceField(createRow(7, PUBLIC), "id", 8)))
                .hasMessageContainingAll("offset=3", "errors.tolerance=all");
        assertThat(findCommittedOffset()).isEqualTo(2);
    }

    @Test
    void flattenedDeleteFollowsTheVersionOfItsRow() {
        properties.putAll(Map.of("worthwise.format", "plain", "worthwise.deleted.field", "__deleted"));

        putRecords(Stream.of("false", "true")
                .map(flag -> createRecord("7", replaceField(createRow(1, PUBLIC), "__deleted", flag)))
                .toList());

        assertThat(client.getDocument(workspaceId, "7")).isEmpty();
    }

    @Test
    void textOfAWholeRowCanEqualThePlaceholder() {
        Map<String, Object> before = createRow(1, PUBLIC);
        putRows(before);

        putRecords(List.of(createEvent("u", before, replaceField(createRow(3, ANN), "text", Row.UNAVAILABLE_VALUE))));

        assertThat(readPage().text()).isEqualTo(Row.UNAVAILABLE_VALUE);
    }

    @Test
    void moveToAnotherWorkspaceDeletesTheFormerPage() {
        Map<String, Object> before = createRow(1, PUBLIC);
        putRows(before);

        putRecords(
                List.of(createEvent("u", before, replaceField(createRow(3, PUBLIC), "workspace", workspaceId + "2"))));

        assertThat(client.getDocument(workspaceId, "7")).isEmpty();
        assertThat(client.getDocument(workspaceId + "2", "7")).isPresent();
    }

    @Test
    void omittedTextIsKept() {
        properties.remove("worthwise.workspace.field");
        properties.put("worthwise.workspace.id", workspaceId);
        putRows(createRow(1, PUBLIC));

        putRecords(List.of(
                createEvent("u", null, replaceField(createRow(3, ANN), "text", "__debezium_unavailable_value"))));

        assertThat(readPage()).extracting(Document::text, Document::readers).containsExactly("text 1", ANN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"u", "d", "t"})
    void recordWithoutItsFormerPageFailsTheTaskDespiteADeadLetterQueue(String operation) {
        hasDeadLetterQueue = true;

        assertThatThrownBy(() -> putRecords(List.of(createEvent(operation, null, createRow(1, PUBLIC)))))
                .hasMessageContaining("cannot identify the page of topic=pages partition=0 offset=0");
    }

    @Test
    void invalidKeyFailsTheTaskDespiteADeadLetterQueue() {
        hasDeadLetterQueue = true;
        properties.put("worthwise.api.key", "unknown");

        assertThatThrownBy(() -> putRows(createRow(1, PUBLIC))).hasMessageContaining("401 unauthorized");
        assertThat(deadLetters).isEmpty();
    }

    @Test
    void plainRecordsAreOrderedByOffsetAndDeletedByTombstonesOrFlags() {
        properties.keySet().removeAll(List.of("worthwise.workspace.field", "worthwise.attribute.fields"));
        properties.putAll(Map.of(
                "worthwise.format", "plain",
                "worthwise.version.field", "@offset",
                "worthwise.workspace.id", workspaceId,
                "worthwise.deleted.field", "trashed"));
        Map<String, Object> row = Map.of("text", "hello", "readers", ANN, "trashed", false);

        putRecords(List.of(
                createRecord("7", row),
                createRecord("8", row),
                createRecord("9", row),
                createRecord("8", null),
                createRecord("9", replaceField(row, "trashed", true))));

        assertThat(client.listDocuments(workspaceId, 10, null).documents()).hasSize(1);
        assertThat(readPage().text()).isEqualTo("hello");
    }

    @Test
    void recordOfADeletedWorkspaceIsSkipped() {
        putRows(createRow(1, PUBLIC));
        client.deleteWorkspace(workspaceId);

        putRows(createRow(3, PUBLIC));

        assertThat(findCommittedOffset()).isEqualTo(2);
    }

    @Test
    void readersHaveNoDefault() {
        properties.remove("worthwise.readers.field");
        assertThatThrownBy(this::putRows).hasMessageContaining("exactly one of worthwise.readers.field and");
        properties.put("worthwise.reader.field", "readers");
        assertThatThrownBy(this::putRows).hasMessageContaining("unknown property worthwise.reader.field");
    }

    private void overwritePage(List<String> readers, Long sourceVersion) {
        DocumentRecord record = DocumentRecord.ofFields(
                        "7", new DocumentWrite("restored", null, readers, null, sourceVersion))
                .withWorkspaceId(workspaceId);
        assertThat(client.restoreRecords(List.of(record), true)).allMatch(BatchResult::isAcknowledged);
    }

    private void restartTask() {
        stopTask();
        task = null;
    }

    /** Polls once a second. A poll gives a record only after the task's seek to the last one. */
    private void waitInEndedPartition(int seconds) {
        for (int second = 0; second <= seconds + 3; second++) {
            now = now.plusSeconds(1);
            List<SinkRecord> records = hasSeek ? List.of(lastRecord) : List.of();
            hasSeek = false;
            putRecords(records);
        }
    }

    private Document readPage() {
        return client.getDocument(workspaceId, "7").orElseThrow();
    }

    private long findCommittedOffset() {
        return task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(nextOffset)))
                .get(PARTITION)
                .offset();
    }

    private Map<String, Object> createRow(long version, List<String> readers) {
        return Map.of(
                "id",
                7,
                "workspace",
                workspaceId,
                "version",
                version,
                "text",
                "text " + version,
                "readers",
                readers,
                "status",
                "open");
    }

    private static Map<String, Object> replaceField(Map<String, Object> row, String name, Object value) {
        Map<String, Object> copy = new HashMap<>(row);
        copy.put(name, value);
        return copy;
    }

    private SinkRecord createEvent(String operation, Map<String, Object> before, Map<String, Object> after) {
        return createRecord(
                Collections.singletonMap("id", (after == null ? before : after).get("id")),
                replaceField(replaceField(Map.of("op", operation), "before", before), "after", after));
    }

    private SinkRecord createRecord(Object key, Object value) {
        return new SinkRecord(
                PARTITION.topic(),
                0,
                null,
                key,
                null,
                value,
                nextOffset++,
                now.toEpochMilli(),
                TimestampType.CREATE_TIME);
    }

    @SafeVarargs
    private void putRows(Map<String, Object>... rows) {
        putRecords(Stream.of(rows).map(row -> createEvent("c", null, row)).toList());
    }

    private void putRecords(List<SinkRecord> records) {
        if (task == null) {
            task = startTask();
        }
        lastRecord = records.isEmpty() ? lastRecord : records.getLast();
        task.put(records);
    }

    private WorthwiseSinkTask startTask() {
        ClusterFile file = cluster.getCluster().readClusterFile();
        properties.put("worthwise.gateways", String.join(",", file.gateways()));
        properties.putIfAbsent("worthwise.api.key", file.readApiKey());
        ErrantRecordReporter reporter = (_, failure) -> {
            deadLetters.add(failure.getMessage());
            return CompletableFuture.completedFuture(null);
        };
        WorthwiseSinkTask started = new WorthwiseSinkTask(real -> new SinkSession.Environment(
                real.sender(), broker, () -> now, () -> now.toEpochMilli(), real.maxPendingBytes()));
        started.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SinkTaskContext.class}, (_, method, _) -> {
                    hasSeek |= method.getName().equals("offset");
                    return switch (method.getName()) {
                        case "errantRecordReporter" -> hasDeadLetterQueue ? reporter : null;
                        case "assignment" -> Set.of(PARTITION);
                        default -> null;
                    };
                }));
        started.start(properties);
        return started;
    }
}
