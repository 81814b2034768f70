package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetDocumentRequest;
import com.worthwise.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers three times what one stage can do. The network delays each message by the time of its work. */
class OverloadSimulationTest {
    private static final int CAPACITY_PER_SECOND = 250;
    private static final int TICKS_PER_SECOND = 10;
    private static final long OPERATION_NANOS = 1_000_000_000 / CAPACITY_PER_SECOND;
    private static final long BYTE_NANOS = 400;

    private final SimulatedApi api =
            new SimulatedApi(3, Map.of("log.initial_partition_count", "1", "store.batch_size", "4KiB"));
    private final TestWorkspace workspace = api.workspace;
    private final List<CompletableFuture<Reply>> allPuts = new ArrayList<>();
    private int pageCount;
    private long logBusyUntilNanos;

    private record TimedReply(int status, long elapsedMillis) {}

    /** The responses to an interval of traffic. */
    private record Traffic(List<CompletableFuture<Reply>> puts, List<CompletableFuture<Reply>> updates) {}

    @Test
    void slowTextStoreLimitsPutsToItsRateAndStaysCurrent() {
        limitTextStore();
        sendTraffic(3 * CAPACITY_PER_SECOND, 20);
        Traffic overload = sendTraffic(3 * CAPACITY_PER_SECOND, 5);

        long startMillis = api.getNowMillis();
        long version = workspace.patchDocument("first", "{'title': 'new'}").getVersion();
        waitForFreshness(version);
        assertThat(api.getNowMillis() - startMillis).isLessThan(2500);
        assertSteadyOverload(overload, 5);
        assertRecovery();
    }

    @Test
    void lastingOverloadHoldsNoPutBeyondTheWriteTimeout() {
        limitTextStore();
        List<CompletableFuture<Reply>> puts =
                sendTraffic(2 * CAPACITY_PER_SECOND, 8).puts();

        sendTraffic(2 * CAPACITY_PER_SECOND, 12);

        assertThat(puts.stream().filter(put -> !put.isDone()).count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "log"})
    void overloadFromManyWorkspacesIsRefusedQuickly(String slowStage) {
        limitTextStore();
        if (slowStage.equals("log")) {
            limitLog(WriteRequest.class, request -> request.getOperationsCount() * OPERATION_NANOS);
        }
        sendPutsOfManyWorkspaces(20);
        List<CompletableFuture<TimedReply>> puts = sendPutsOfManyWorkspaces(5);
        sendPutsOfManyWorkspaces(10);

        Map<Integer, List<Long>> millisByStatus = puts.stream()
                .map(CompletableFuture::resultNow)
                .sorted(Comparator.comparingLong(TimedReply::elapsedMillis))
                .collect(Collectors.groupingBy(
                        TimedReply::status, Collectors.mapping(TimedReply::elapsedMillis, Collectors.toList())));
        assertThat(millisByStatus).containsOnlyKeys(200, 429);
        List<Long> ackMillis = millisByStatus.getOrDefault(200, List.of());
        List<Long> refusalMillis = millisByStatus.getOrDefault(429, List.of());
        assertThat(ackMillis.size() / 5).isBetween(CAPACITY_PER_SECOND * 7 / 10, CAPACITY_PER_SECOND * 5 / 4);
        assertThat(ackMillis.get(ackMillis.size() / 2)).isLessThan(1000);
        assertThat(refusalMillis.get(refusalMillis.size() * 9 / 10)).isLessThan(100);
        assertThat(refusalMillis.getLast()).isLessThan(5000);
    }

    @Test
    void slowLogLimitsPutsToItsRate() {
        workspace.putText("first", "apple");
        limitLog(WriteRequest.class, request -> request.getOperationsCount() * OPERATION_NANOS);
        sendTraffic(3 * CAPACITY_PER_SECOND, 20);
        Traffic overload = sendTraffic(3 * CAPACITY_PER_SECOND, 5);

        long startMillis = api.getNowMillis();
        workspace.patchDocument("first", "{'title': 'new'}").requireSuccess();
        assertThat(api.getNowMillis() - startMillis).isLessThan(2000);
        assertSteadyOverload(overload, 5);
        assertRecovery();
    }

    @Test
    void importSlowsDownWithoutRefusalsAndLeavesRoomForEdits() {
        limitTextStore();
        long startMillis = api.getNowMillis();
        int batchCount = 40;
        for (int batch = 0; batch < batchCount; batch++) {
            CompletableFuture<Reply> reply = startBatch(100, "apple");
            workspace.putText("first", "edit " + batch);
            assertAcknowledged(reply);
            api.simulation.runFor(Duration.ofMillis(100));
        }

        long storeMillis = 1000L * pageCount / CAPACITY_PER_SECOND;
        assertThat(api.getNowMillis() - startMillis).isBetween(storeMillis - 2000, storeMillis * 3 / 2);
    }

    /** One of the two vector replicas is the owner, which embeds for both. */
    @ParameterizedTest
    @ValueSource(strings = {"text", "vector-1", "vector-2"})
    void importOfLargePagesDoesNotDelayAnotherWorkspace(String slowNamePrefix) {
        assertImportDelaysNobody(slowNamePrefix, this::startImport);
    }

    @Test
    void importOfSinglePutsDoesNotDelayAnotherWorkspace() {
        Map<String, String> page = Map.of("text", createLargeText());
        assertImportDelaysNobody(
                "text",
                () -> IntStream.range(0, 200)
                        .mapToObj(index ->
                                api.client.startRequest("PUT", workspace.getDocumentPath("page-" + index), page))
                        .toList());
    }

    @Test
    void deferredImportDoesNotPauseTheBatchOfAnotherWorkspace() {
        TestWorkspace other = new TestWorkspace(api.client, "other");
        other.putText("page", "apple");
        api.simulation.runFor(Duration.ofSeconds(2));
        limitFeed("text", batch -> batch.getSerializedSize() * BYTE_NANOS);
        List<CompletableFuture<Reply>> batches = startImport();
        api.simulation.runFor(Duration.ofMillis(500));

        long startMillis = api.getNowMillis();
        other.writeOperations(500, index -> other.createOperation("delete", "page-" + index));

        assertThat(api.getNowMillis() - startMillis).isLessThan(1000);
        batches.forEach(this::assertAcknowledged);
    }

    @Test
    void editsOfLargePagesAreNotPacedAsAnImport() {
        String text = createLargeText();
        IntStream.range(0, 60).forEach(index -> workspace.putText("page-" + index, text));
        api.waitUntilSettled();
        api.simulation.runFor(Duration.ofSeconds(2));
        api.stallFeed("text");

        long startMillis = api.getNowMillis();
        List<CompletableFuture<Reply>> edits = IntStream.range(0, 60)
                .mapToObj(index -> api.client.startRequest(
                        "PUT", workspace.getDocumentPath("page-" + index), Map.of("text", text + " edit")))
                .toList();

        assertThat(countAcknowledged(edits)).isEqualTo(edits.size());
        assertThat(api.getNowMillis() - startMillis).isLessThan(1000);
    }

    private void assertImportDelaysNobody(String slowNamePrefix, Supplier<List<CompletableFuture<Reply>>> importer) {
        TestWorkspace other = new TestWorkspace(api.client, "other");
        other.putText("page", "apple");
        api.simulation.runFor(Duration.ofSeconds(2));
        limitFeed(slowNamePrefix, batch -> batch.getSerializedSize() * BYTE_NANOS);

        List<CompletableFuture<Reply>> batches = importer.get();
        for (int round = 0; round < 4; round++) {
            api.simulation.runFor(Duration.ofMillis(500));
            long startMillis = api.getNowMillis();
            String text = "apple " + round;
            other.writeOperations(20, index -> other.createOperation("put", "page-" + index, "text", text));
            assertThat(api.getNowMillis() - startMillis).as("ack").isLessThan(1000);
            long version = other.putText("page", text);
            other.searchDocuments(Map.of("query", text, "min_version", version, "timeout_ms", 30_000))
                    .requireSuccess();
            assertThat(api.getNowMillis() - startMillis).as("searchable").isLessThan(3000);
        }
        batches.forEach(this::assertAcknowledged);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "vector-1"})
    void replicaThatAppliesNothingDoesNotStopAnImport(String stalledNamePrefix) {
        workspace.putText("first", "apple");
        api.waitUntilSettled();
        api.stallFeed(stalledNamePrefix);

        startImport().forEach(this::assertAcknowledged);
    }

    @Test
    void backlogThatAnImportBuiltBeforeTheLimitEngagedRefusesNoEdit() {
        limitTextStore();
        for (int batch = 0; batch < 3; batch++) {
            assertAcknowledged(startBatch(900, "apple"));
        }

        List<CompletableFuture<Reply>> puts =
                sendTraffic(CAPACITY_PER_SECOND / 5, 25).puts();

        assertThat(countAcknowledged(puts)).isEqualTo(puts.size());
    }

    @Test
    void importYieldsASaturatedLogToSingleWrites() {
        TestWorkspace other = new TestWorkspace(api.client, "other");
        other.putText("page", "apple");
        limitLog(WriteRequest.class, request -> request.getSerializedSize() * BYTE_NANOS);

        List<CompletableFuture<Reply>> batches = startImport();
        LongSummaryStatistics ackMillis = new LongSummaryStatistics();
        while (!batches.stream().allMatch(CompletableFuture::isDone)) {
            api.simulation.runFor(Duration.ofMillis(20));
            long startMillis = api.getNowMillis();
            other.putText("page", "apple " + ackMillis.getCount());
            ackMillis.accept(api.getNowMillis() - startMillis);
        }

        assertThat(ackMillis.getMax()).isLessThan(1200);
        batches.forEach(this::assertAcknowledged);
    }

    @Test
    void floodOfReadsIsRefusedAndDelaysNoOtherWorkspace() {
        TestWorkspace other = new TestWorkspace(api.client, "other");
        other.putText("page", "apple");
        workspace.putText("page", "apple");
        limitLog(GetDocumentRequest.class, _ -> Duration.ofMillis(100).toNanos());

        List<CompletableFuture<Reply>> reads = Stream.generate(
                        () -> api.client.startRequest("GET", workspace.getDocumentPath("page"), ""))
                .limit(200)
                .toList();
        api.simulation.runFor(Duration.ofMillis(200));
        long startMillis = api.getNowMillis();
        other.getDocument("page").requireSuccess();

        assertThat(api.getNowMillis() - startMillis).isLessThan(1000);
        assertThat(countAcknowledged(reads)).isBetween(10, 40);
    }

    @Test
    void storeThatAppliesNothingRefusesNoPut() {
        workspace.putText("first", "apple");
        api.stallFeed("text");

        assertThat(countAcknowledged(sendTraffic(CAPACITY_PER_SECOND, 10).puts()))
                .isEqualTo(pageCount);
    }

    /** Sends about 16 MB at once, which does not compress. */
    private static String createLargeText() {
        byte[] content = new byte[80_000];
        new SplittableRandom(1).nextBytes(content);
        return Base64.getEncoder().encodeToString(content);
    }

    private List<CompletableFuture<Reply>> startImport() {
        String text = createLargeText();
        return Stream.generate(() -> startBatch(20, text)).limit(10).toList();
    }

    private CompletableFuture<Reply> startBatch(int putCount, String text) {
        List<Map<String, Object>> operations = IntStream.range(0, putCount)
                .mapToObj(_ -> workspace.createOperation("put", "page-" + pageCount++, "text", text))
                .toList();
        return api.client.startRequest("POST", "/v1/batch", Map.of("operations", operations));
    }

    private void assertAcknowledged(CompletableFuture<Reply> batch) {
        assertThat(api.client.waitForReply(batch).requireSuccess().path("results"))
                .allMatch(result -> result.path("status").asInt() == 200);
    }

    private void limitTextStore() {
        workspace.putText("first", "apple");
        limitFeed("text", batch -> batch.getChangesCount() * OPERATION_NANOS);
    }

    private <T extends MessageLite> void limitLog(Class<T> requestClass, ToLongFunction<T> computeNanos) {
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (requestClass.isInstance(message.payload())) {
                T request = requestClass.cast(message.payload());
                long nowNanos = api.simulation.getNowNanos();
                logBusyUntilNanos = Math.max(logBusyUntilNanos, nowNanos) + computeNanos.applyAsLong(request);
                api.simulation.schedule(Duration.ofNanos(logBusyUntilNanos - nowNanos), () -> deliver.accept(request));
            } else {
                deliver.accept(message.payload());
            }
        });
    }

    private void limitFeed(String namePrefix, ToLongFunction<FetchChangesResponse> computeNanos) {
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof FetchChangesResponse batch
                    && message.receiver().startsWith(namePrefix)) {
                api.simulation.schedule(Duration.ofNanos(computeNanos.applyAsLong(batch)), () -> deliver.accept(batch));
            } else {
                deliver.accept(message.payload());
            }
        });
    }

    /** Sends puts of new pages, and in each tick one patch or delete, without waiting for responses. */
    private Traffic sendTraffic(int putsPerSecond, int seconds) {
        Traffic traffic = new Traffic(new ArrayList<>(), new ArrayList<>());
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            traffic.updates()
                    .add(
                            tick % 2 == 0
                                    ? api.client.startRequest("DELETE", workspace.getDocumentPath("absent"), "")
                                    : api.client.startRequest(
                                            "PATCH", workspace.getDocumentPath("first"), "{'title': 'a'}"));
            for (int index = 0; index < putsPerSecond / TICKS_PER_SECOND; index++) {
                String path = workspace.getDocumentPath("page-" + pageCount++);
                traffic.puts().add(api.client.startRequest("PUT", path, "{'text': 'apple'}"));
                api.simulation.runFor(Duration.ofSeconds(1).dividedBy(putsPerSecond));
            }
        }
        allPuts.addAll(traffic.puts());
        return traffic;
    }

    /** Sends three times the capacity. A tenth goes to one workspace, and the rest to thousands. */
    private List<CompletableFuture<TimedReply>> sendPutsOfManyWorkspaces(int seconds) {
        List<CompletableFuture<TimedReply>> puts = new ArrayList<>();
        while (puts.size() < seconds * 3 * CAPACITY_PER_SECOND) {
            int workspaceIndex = pageCount % 10 == 0 ? 0 : pageCount % 5000;
            String path =
                    new TestWorkspace(api.client, "workspace-" + workspaceIndex).getDocumentPath("page-" + pageCount++);
            long startMillis = api.getNowMillis();
            puts.add(api.client
                    .startRequest("PUT", path, "{'text': 'apple'}")
                    .thenApply(reply -> new TimedReply(reply.status(), api.getNowMillis() - startMillis)));
            api.simulation.runFor(Duration.ofSeconds(1).dividedBy(3 * CAPACITY_PER_SECOND));
        }
        return puts;
    }

    private void assertSteadyOverload(Traffic traffic, int seconds) {
        assertThat(countAcknowledged(traffic.puts()) / seconds)
                .isBetween(CAPACITY_PER_SECOND * 7 / 10, CAPACITY_PER_SECOND * 5 / 4);
        traffic.updates().forEach(update -> api.client.waitForReply(update).requireSuccess());
    }

    private void assertRecovery() {
        sendTraffic(CAPACITY_PER_SECOND / 2, 3);
        List<CompletableFuture<Reply>> puts =
                sendTraffic(CAPACITY_PER_SECOND / 2, 3).puts();
        assertThat(countAcknowledged(puts)).isEqualTo(puts.size());
        assertThat(workspace
                        .getWorkspace()
                        .requireSuccess()
                        .path("document_count")
                        .asInt())
                .as("a refused put writes nothing")
                .isEqualTo(1 + countAcknowledged(allPuts));
    }

    /** Also requires that every other response is 429 with Retry-After. */
    private int countAcknowledged(List<CompletableFuture<Reply>> puts) {
        int count = 0;
        for (CompletableFuture<Reply> put : puts) {
            Reply reply = api.client.waitForReply(put);
            if (reply.status() == 200) {
                count++;
            } else {
                reply.requireProblem(429, "overloaded");
            }
        }
        return count;
    }

    private void waitForFreshness(long version) {
        for (int attempt = 0; workspace.getWorkspace().getFreshness("searchable_version") < version; attempt++) {
            assertThat(attempt).isLessThan(1000);
            api.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
