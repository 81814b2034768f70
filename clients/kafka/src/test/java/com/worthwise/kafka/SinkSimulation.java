package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.FeedOperation;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;

/** A table, its topic and two workers in virtual time. They write to a real cluster, through faults that each workspace has. */
final class SinkSimulation implements AutoCloseable {
    static final int WORKER_COUNT = 2;

    /** One more than the gateway accepts. */
    static final List<String> INVALID_READERS =
            IntStream.rangeClosed(0, 1000).mapToObj(index -> "u" + index).toList();

    private static final int POLL_MILLIS = 100;
    private static final int MAX_POLL_RECORD_COUNT = 5;
    private static final List<TopicPartition> PARTITIONS = IntStream.range(0, 4)
            .mapToObj(index -> new TopicPartition("pages", index))
            .toList();

    enum Fault {
        NONE(200, ""),
        /** Refuses every put. */
        QUOTA(403, "quota_exceeded"),
        /** Admits five puts a second, repeats included. */
        RATE_LIMIT(429, "rate_limited"),
        OUTAGE(503, "unavailable"),
        /** Answers half of the operations. */
        PROXY_ERROR(404, "unexpected_response"),
        /** Applies half of the operations. */
        LOST_RESPONSE(504, "outcome_unknown");

        private final int status;
        private final String code;

        Fault(int status, String code) {
            this.status = status;
            this.code = code;
        }

        BatchResult createResult() {
            return BatchResult.ofProblem(new Problem(status, code, "injected", status >= 429, null));
        }
    }

    private record Event(int id, Map<String, Object> value) {}

    private final WorthwiseClient client;
    private final SplittableRandom random;
    private final long maxPendingBytes;
    private final Map<String, String> properties;
    private final String workspacePrefix = UUID.randomUUID().toString();
    private final WorkerModel.Broker broker = new WorkerModel.Broker(PARTITIONS);
    private final WorkerModel[] workers = new WorkerModel[WORKER_COUNT];
    private final Map<Integer, Map<String, Object>> rowsById = new HashMap<>();
    private final List<Event> events = new ArrayList<>();
    private final Map<String, Fault> faultsByWorkspaceId = new HashMap<>();
    private final Map<String, Integer> putCountsByWorkspaceAndSecond = new HashMap<>();
    private final List<WriteOperation> unforwardedOperations = new ArrayList<>();

    /** The rows whose latest text was in an invalid record. */
    private final Set<Integer> skippedTextIds = new HashSet<>();

    /** The texts of deleted rows. */
    private final Set<Object> deletedTexts = new HashSet<>();

    private long versionStep = 2;
    private long nowMillis = 1_000_000;
    private long lastVersion = 1;
    private boolean omitsSourceTimes;
    private String oversizedId;
    private long refusalMillis;
    private long totalRefusalMillis;

    SinkSimulation(ClusterFile cluster, WorthwiseClient client, long seed, long maxPendingBytes, boolean skipsInvalid) {
        this.client = client;
        this.maxPendingBytes = maxPendingBytes;
        random = new SplittableRandom(seed).split();
        properties = Map.of(
                "worthwise.gateways", String.join(",", cluster.gateways()),
                "worthwise.api.key", cluster.readApiKey(),
                "worthwise.skip.invalid", String.valueOf(skipsInvalid),
                "worthwise.format", "debezium",
                "worthwise.workspace.field", "workspace",
                "worthwise.version.field", "version",
                "worthwise.readers.field", "readers");
        IntStream.range(0, 3).forEach(index -> client.createWorkspace(workspacePrefix + index));
        Arrays.setAll(workers, _ -> startWorker());
        workers[0].assignPartitions(PARTITIONS.subList(0, 2));
        workers[1].assignPartitions(PARTITIONS.subList(2, 4));
    }

    WorkerModel getWorker(int workerIndex) {
        return workers[workerIndex];
    }

    void putRow(int id, int workspaceIndex, List<String> readers) {
        lastVersion += versionStep;
        if (readers.equals(INVALID_READERS)) {
            skippedTextIds.add(id);
        } else {
            skippedTextIds.remove(id);
        }
        Map<String, Object> row = Map.of(
                "id", id,
                "workspace", workspacePrefix + workspaceIndex,
                "version", lastVersion,
                "text", "text " + lastVersion,
                "readers", readers);
        Map<String, Object> before = rowsById.put(id, row);
        publishEvent(id, before == null ? "c" : "u", before, row);
    }

    /** Publishes an update that omits the unchanged text, if the row exists and its text was in a valid record. */
    void patchRow(int id, List<String> readers) {
        if (!rowsById.containsKey(id) || skippedTextIds.contains(id)) {
            return;
        }
        lastVersion += versionStep;
        Map<String, Object> row = new HashMap<>(rowsById.get(id));
        row.putAll(Map.of("version", lastVersion, "readers", readers));
        rowsById.put(id, row);
        Map<String, Object> after = new HashMap<>(row);
        after.put("text", Row.UNAVAILABLE_VALUE);
        publishEvent(id, "u", Map.of("id", id, "workspace", row.get("workspace")), after);
    }

    /** The sink then remembers no commit of a page, as after many changes of others. */
    void omitSourceTimes() {
        omitsSourceTimes = true;
    }

    /** Sets the one document ID whose puts get {@link Fault#QUOTA} in every workspace, or null. */
    void setOversizedId(String documentId) {
        oversizedId = documentId;
    }

    void useConsecutiveVersions() {
        versionStep = 1;
    }

    /** Delivers a delayed copy of each matching operation that a fault has kept from the cluster. */
    void deliverDelayedOperations(Predicate<WriteOperation> predicate) {
        client.writeBatch(unforwardedOperations.stream().filter(predicate).toList());
        unforwardedOperations.clear();
    }

    void deleteRow(int id) {
        Map<String, Object> before = rowsById.remove(id);
        if (before != null) {
            // The delete has the row's version plus 1, which no later change may have.
            lastVersion += 2 - versionStep;
            events.stream()
                    .filter(event -> event.id() == id && event.value().get("after") != null)
                    .forEach(
                            event -> deletedTexts.add(((Map<?, ?>) event.value().get("after")).get("text")));
            publishEvent(id, "d", before, null);
        }
    }

    void resetVersions() {
        lastVersion = 1;
    }

    /** Publishes the last events again, as Debezium does after a restart. */
    void repeatEvents(int eventCount) {
        events.subList(Math.max(0, events.size() - eventCount), events.size()).forEach(this::appendRecord);
    }

    /** Publishes one earlier event again, as a source task does that was paused and replaced. */
    void repeatEvent(int eventIndex) {
        appendRecord(events.get(eventIndex));
    }

    /** Lets retention remove every record so far. */
    void expireRecords() {
        broker.records().forEach((partition, records) -> broker.startOffsets().put(partition, (long) records.size()));
    }

    /** Deletes the topic with its offsets. The consumers continue at the start of the new one. */
    void recreateTopic() {
        broker.records().values().forEach(List::clear);
        deleteOffsets();
        Arrays.stream(workers).forEach(WorkerModel::resetPositions);
    }

    void deleteOffsets() {
        broker.committedOffsets().clear();
    }

    /** Sets the time that each operation with a fault takes. */
    void setRefusalMillis(long millis) {
        refusalMillis = millis;
    }

    long getTotalRefusalMillis() {
        return totalRefusalMillis;
    }

    void setFault(int workspaceIndex, Fault fault) {
        faultsByWorkspaceId.put(workspacePrefix + workspaceIndex, fault);
    }

    void advanceTime(long millis) {
        nowMillis += millis;
    }

    void endInterruptions() {
        Arrays.stream(workers).forEach(worker -> worker.readsNothing = false);
    }

    void pollWorkers(int pollCount) {
        for (int index = 0; index < pollCount; index++) {
            nowMillis += POLL_MILLIS;
            Arrays.stream(workers).forEach(worker -> worker.pollRecords(MAX_POLL_RECORD_COUNT, random));
        }
    }

    /** An {@code eager} rebalance revokes every partition and assigns it to the same worker. Any other moves one partition. */
    void rebalanceWorkers(boolean eager, boolean lost) {
        TopicPartition moved = PARTITIONS.get(random.nextInt(PARTITIONS.size()));
        int ownerIndex = workers[0].getAssignment().contains(moved) ? 0 : 1;
        if (eager) {
            for (WorkerModel worker : workers) {
                List<TopicPartition> partitions = List.copyOf(worker.getAssignment());
                worker.revokePartitions(partitions, lost);
                worker.assignPartitions(partitions);
            }
        } else {
            workers[ownerIndex].revokePartitions(List.of(moved), lost);
            workers[1 - ownerIndex].assignPartitions(List.of(moved));
        }
    }

    void crashWorker(int workerIndex) {
        WorkerModel crashed = workers[workerIndex];
        crashed.stopTask();
        workers[workerIndex] = startWorker();
        workers[workerIndex].assignPartitions(crashed.getAssignment());
    }

    /** The page of an invalid row need only be restricted. */
    void assertPagesEqualRows(int... workspaceIndexes) {
        for (int workspaceIndex : workspaceIndexes) {
            Map<String, List<?>> pages = listPages(workspaceIndex).stream()
                    .collect(
                            Collectors.toMap(DocumentRecord::documentId, page -> List.of(page.text(), page.readers())));
            Map<String, List<?>> rows = new HashMap<>();
            listRows(workspaceIndex).forEach((id, row) -> rows.put(id, List.of(row.get("text"), row.get("readers"))));
            listRows(workspaceIndex).forEach((id, row) -> {
                if (row.get("readers").equals(INVALID_READERS)) {
                    rows.remove(id);
                    pages.remove(id);
                }
            });
            assertPagesAreRestricted(workspaceIndex);
            assertThat(pages)
                    .as("the pages of workspaceIndex=%d", workspaceIndex)
                    .isEqualTo(rows);
        }
    }

    /** Requires that each page has a row, no text of a deleted row, and no reader whom that row does not allow. */
    void assertPagesAreRestricted(int workspaceIndex) {
        Map<String, Map<String, Object>> rows = listRows(workspaceIndex);
        for (DocumentRecord page : listPages(workspaceIndex)) {
            assertThat(rows).containsKey(page.documentId());
            assertThat(deletedTexts).doesNotContain(page.text());
            List<?> readers = (List<?>) rows.get(page.documentId()).get("readers");
            assertThat(readers.contains("*") || readers.containsAll(page.readers()))
                    .as("page=%s is within readers=%s", page, readers)
                    .isTrue();
        }
    }

    void assertAllOffsetsAreCommitted() {
        Arrays.stream(workers).forEach(WorkerModel::commitOffsets);
        broker.records()
                .forEach((partition, records) -> assertThat(broker.getCommittedOffset(partition))
                        .as("the committed offset of %s", partition)
                        .isEqualTo(records.size()));
    }

    @Override
    public void close() {
        Arrays.stream(workers).forEach(WorkerModel::stopTask);
    }

    List<DocumentRecord> listPages(int workspaceIndex) {
        return client.listRecords(workspacePrefix + workspaceIndex, 1000, null).records().stream()
                .filter(record -> !record.deleted())
                .toList();
    }

    private Map<String, Map<String, Object>> listRows(int workspaceIndex) {
        return rowsById.values().stream()
                .filter(row -> row.get("workspace").equals(workspacePrefix + workspaceIndex))
                .collect(Collectors.toMap(row -> row.get("id").toString(), row -> row));
    }

    private void publishEvent(int id, String operation, Map<String, Object> before, Map<String, Object> after) {
        Map<String, Object> value = new HashMap<>(Map.of("op", operation, "source", Map.of("ts_ms", ++nowMillis)));
        if (omitsSourceTimes) {
            value.remove("source");
        }
        value.put("before", before);
        value.put("after", after);
        events.add(new Event(id, value));
        appendRecord(events.getLast());
    }

    private void appendRecord(Event event) {
        TopicPartition partition = PARTITIONS.get(event.id() % PARTITIONS.size());
        List<SinkRecord> records = broker.records().get(partition);
        records.add(new SinkRecord(
                partition.topic(),
                partition.partition(),
                null,
                Map.of("id", event.id()),
                null,
                event.value(),
                records.size(),
                omitsSourceTimes ? null : nowMillis,
                TimestampType.CREATE_TIME));
    }

    private WorkerModel startWorker() {
        return new WorkerModel(
                broker,
                new WorthwiseSinkTask(_ -> new SinkSession.Environment(
                        this::sendBatch,
                        broker,
                        () -> Instant.ofEpochMilli(nowMillis),
                        () -> nowMillis,
                        maxPendingBytes)),
                properties);
    }

    /** The client's own retries hide the real cluster's transient errors, so a seed decides every result. */
    private List<BatchResult> sendBatch(List<FeedOperation> feedOperations) {
        List<WriteOperation> operations =
                feedOperations.stream().map(FeedOperation::operation).toList();
        List<Fault> faults = operations.stream().map(this::selectFault).toList();
        List<Boolean> forwarded = faults.stream()
                .map(fault -> fault == Fault.NONE || (fault == Fault.LOST_RESPONSE && random.nextBoolean()))
                .toList();
        Iterator<BatchResult> results = client.writeBatch(IntStream.range(0, operations.size())
                        .filter(forwarded::get)
                        .mapToObj(operations::get)
                        .toList())
                .iterator();
        List<BatchResult> injected = new ArrayList<>();
        for (int index = 0; index < operations.size(); index++) {
            assertThat(feedOperations.get(index).ifDeletedVersion()).isZero();
            BatchResult result = forwarded.get(index) ? results.next() : null;
            if (result == null) {
                unforwardedOperations.add(operations.get(index));
                nowMillis += refusalMillis;
                totalRefusalMillis += refusalMillis;
            }
            injected.add(
                    faults.get(index) == Fault.NONE ? result : faults.get(index).createResult());
        }
        return injected;
    }

    private Fault selectFault(WriteOperation operation) {
        Fault fault = faultsByWorkspaceId.getOrDefault(operation.workspaceId(), Fault.NONE);
        boolean isPut = operation.op().equals("put");
        if (isPut && operation.documentId().equals(oversizedId)) {
            return Fault.QUOTA;
        }
        boolean applies = switch (fault) {
            case QUOTA -> isPut;
            case RATE_LIMIT ->
                isPut
                        && putCountsByWorkspaceAndSecond.merge(
                                        operation.workspaceId() + "/" + nowMillis / 1000, 1, Integer::sum)
                                > 5;
            case PROXY_ERROR -> random.nextBoolean();
            case NONE, OUTAGE, LOST_RESPONSE -> true;
        };
        return applies ? fault : Fault.NONE;
    }
}
