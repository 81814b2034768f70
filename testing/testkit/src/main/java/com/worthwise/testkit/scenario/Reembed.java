package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.runtime.Futures;
import com.worthwise.testkit.check.FakeModels;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.SearchRules;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.history.HistoryChecker;
import com.worthwise.testkit.workload.TextGenerator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes the model, to 128 dimensions, under checked traffic. Meanwhile it splits a vector shard and a partition, kills
 * the controller's leader and then an embedding owner, and pauses a node. Scale 1 is 2 million chunks.
 */
final class Reembed implements Scenario {
    private static final double CHUNK_COUNT = 2_000_000;
    private static final int DIMENSIONS = 128;
    private static final String EMBEDDER = FakeModels.formatName(DIMENSIONS);
    private static final int BULK_WORKSPACE_COUNT = 24;
    private static final int CHECKED_WORKSPACE_COUNT = 50;
    private static final double WRITES_PER_SECOND = 100;
    private static final double PAGE_SEARCHES_PER_SECOND = 5;
    private static final double TIMED_EDITS_PER_SECOND = 10;
    private static final long MAX_SEARCHABLE_MILLIS = 5000;
    private static final Duration OUTAGE = Duration.ofSeconds(4);

    /** Pages of {@code workspaceId}, which no request changes after the import. */
    private record BulkWorkspace(String workspaceId, BulkPages pages, int pageCount) {}

    @Override
    public double getDefaultScale() {
        return 0.05;
    }

    @Override
    public String getDefaultNodes() {
        return "all=3";
    }

    @Override
    public Map<String, String> getSettings(double scale) {
        return Map.of("embedders." + EMBEDDER + ".dimensions", Integer.toString(DIMENSIONS));
    }

    @Override
    public void runScenario(ScenarioRun run) {
        List<BulkWorkspace> workspaces = importPages(run);
        CheckedLoad load = run.createLoad(
                run.createWorkspaceIds("team", CHECKED_WORKSPACE_COUNT),
                ScenarioRun.createReferenceShape(run.getWriteRate(WRITES_PER_SECOND), 0),
                100);
        load.startTraffic();
        run.logTraffic(load);
        BulkTraffic searches = new BulkTraffic(
                run,
                (connection, random) ->
                        searchPage(run, connection, workspaces.get(random.nextInt(workspaces.size())), random));
        searches.startTraffic(PAGE_SEARCHES_PER_SECOND);

        // The same traffic without a backfill, while the nodes compile their code and finish the import's indexes.
        BulkTraffic earlierEdits = startEdits(run, workspaces, new LongAdder());
        run.cluster.waitFor(run.options.duration);
        earlierEdits.stopTraffic();
        run.recordFigure(
                "searchable_p99_ms_before", earlierEdits.getLatencyMillis().getValueAtPercentile(99));
        long earlierRefusedCount = load.getOutcomeCounts().getOrDefault("write 429", 0L);
        run.recordFigure("write_429_count_before", earlierRefusedCount);

        load.getClient().setLatencyRecording(true);
        LongAdder refusedEditCount = new LongAdder();
        BulkTraffic edits = startEdits(run, workspaces, refusedEditCount);

        Duration start = run.getElapsed();
        // The limit makes a small run last through its faults.
        String operationId = run.operator.startOperation(
                "reembeddings",
                Map.of("embedder", EMBEDDER, "max_chunks_per_second", 100 + (int) (CHUNK_COUNT * run.scale / 30)));
        injectFaults(run, operationId, workspaces.getFirst().workspaceId());
        Operation operation = waitForProgress(run, operationId, 2);
        run.requireCondition(operation.isSucceeded(), "the reembedding ended with " + operation);
        run.recordFigure("reembedding_seconds", run.getElapsed().minus(start).toSeconds());

        searches.stopTraffic();
        edits.stopTraffic();
        load.stopTraffic();
        long refusedCount =
                load.getOutcomeCounts().getOrDefault("write 429", 0L) - earlierRefusedCount + refusedEditCount.sum();
        run.recordFigure("write_429_count", refusedCount);
        run.recordFigure("failed_write_causes", load.readOnLoop(load.getClient()::getWriteFailureCounts));
        run.requireCondition(refusedCount == 0, refusedCount + " writes got status 429");
        run.recordFigure("page_search_count", searches.getLatencyMillis().getTotalCount());
        run.recordFigure("failed_page_search_count", searches.getFailedCount());
        run.recordFigure("search_p99_ms", load.readOnLoop(() -> load.getClient().getSearchLatencyMillis(99)));
        run.recordFigure("timed_edit_count", edits.getLatencyMillis().getTotalCount());
        run.recordFigure("failed_timed_edit_count", edits.getFailedCount());
        run.recordFigure("searchable_p50_ms", edits.getLatencyMillis().getValueAtPercentile(50));
        run.recordLatency(
                "searchable_p99_ms", edits.getLatencyMillis().getValueAtPercentile(99), MAX_SEARCHABLE_MILLIS);
        checkDisks(run);
    }

    /** The n-th workspace has 1/n of the pages of the first. */
    private static List<BulkWorkspace> importPages(ScenarioRun run) {
        double totalWeight = IntStream.rangeClosed(1, BULK_WORKSPACE_COUNT)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        List<BulkWorkspace> workspaces = new ArrayList<>();
        for (String workspaceId : run.createWorkspaceIds("bulk", BULK_WORKSPACE_COUNT)) {
            BulkPages pages = new BulkPages(run, workspaceId, 3);
            int pageCount = pages.countPagesFor(CHUNK_COUNT * run.scale / totalWeight / (workspaces.size() + 1));
            pages.putPages(0, pageCount, 0).join();
            workspaces.add(new BulkWorkspace(workspaceId, pages, pageCount));
        }
        workspaces.forEach(workspace -> workspace.pages().waitUntilSearchable());
        run.recordFigure(
                "chunk_count",
                workspaces.stream()
                        .mapToLong(workspace -> workspace.pages().readStoredChunkCount())
                        .sum());
        return workspaces;
    }

    private static BulkTraffic startEdits(ScenarioRun run, List<BulkWorkspace> workspaces, LongAdder refusedCount) {
        BulkTraffic edits = new BulkTraffic(
                run,
                (connection, random) -> editAndSearch(
                        connection,
                        workspaces.get(random.nextInt(workspaces.size())).workspaceId(),
                        random,
                        refusedCount));
        edits.startTraffic(TIMED_EDITS_PER_SECOND);
        return edits;
    }

    private static void injectFaults(ScenarioRun run, String operationId, String workspaceId) {
        waitForProgress(run, operationId, 0.1);
        List<String> splitIds = Stream.of("vector", "log")
                .map(store ->
                        run.operator.startOperation("splits", Map.of("store", store, "workspace_id", workspaceId)))
                .toList();
        waitForProgress(run, operationId, 0.25);
        runOutage(
                run,
                FaultKind.KILL,
                run.operator.waitForValue(
                        "the controller's leader",
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> Optional.ofNullable(run.operator
                                .sendRequest("GET", "/v1/admin/cluster", null)
                                .parseTree()
                                .path("controller_leader")
                                .textValue())));
        waitForProgress(run, operationId, 0.5);
        runOutage(run, FaultKind.PAUSE, run.cluster.listNodes("vector").getLast());
        waitForProgress(run, operationId, 0.7);
        runOutage(
                run,
                FaultKind.KILL,
                Objects.requireNonNull(
                        run.getStatus(workspaceId).shards().getLast().leader()));
        for (String splitId : splitIds) {
            Operation split = run.operator.waitForOperation(splitId, ScenarioRun.LONG_TIMEOUT);
            run.requireCondition(split.isSucceeded(), "a split ended with " + split);
        }
    }

    private static void runOutage(ScenarioRun run, FaultKind kind, String name) {
        run.logProgress(kind + " " + name);
        Runnable recovery = run.cluster.beginOutage(kind, name);
        run.cluster.waitFor(OUTAGE);
        recovery.run();
        run.operator.waitUntilHealthy();
    }

    /** Returns the operation once it has {@code minProgress} or has ended. */
    private static Operation waitForProgress(ScenarioRun run, String operationId, double minProgress) {
        Operation reached = run.operator.waitForValue(
                "the reembedding",
                ScenarioRun.LONG_TIMEOUT,
                () -> Optional.of(run.operator.sendRequest("GET", "/v1/admin/operations/" + operationId, null))
                        .filter(reply -> reply.status() == 200)
                        .map(reply -> reply.parseBody(Operation.class))
                        .filter(operation -> !operation.isRunning() || operation.progress() >= minProgress));
        run.logProgress(reached.detail() + "; remaining_seconds=" + reached.remainingSeconds());
        return reached;
    }

    /** Searches ten pages exactly for a chunk of one. A complete response must have that chunk, and only scores of its own model. */
    private static CompletableFuture<Reply> searchPage(
            ScenarioRun run, ApiConnection connection, BulkWorkspace workspace, SplittableRandom random) {
        int number = random.nextInt(workspace.pageCount());
        List<String> chunks = workspace.pages().splitPage(number, 0);
        String query = chunks.get(random.nextInt(chunks.size()));
        Map<String, Object> request = Map.of(
                "query",
                query,
                "exact",
                true,
                "filter",
                Map.of(BulkPages.NUMBER_ATTRIBUTE, Map.of("gte", number - 5, "lt", number + 5)));
        return connection
                .sendRequest("POST", "/v1/workspaces/" + workspace.workspaceId() + "/search", request)
                .thenApply(reply -> {
                    if (reply.status() == 200) {
                        SearchResponse response = reply.parseBody(SearchResponse.class);
                        String subject = "a search for page " + number + " of " + workspace.workspaceId();
                        SearchRules rules = new SearchRules(
                                10,
                                (promise, description) ->
                                        run.violations.addViolation(promise, subject + ": " + description));
                        float[] vector = FakeEmbedding.embedText(
                                query, FakeModels.parseDimensions(response.embedder(), run.cluster.getDimensions()));
                        response.hits()
                                .forEach(hit -> rules.checkScore(
                                        hit.score(), vector, hit.text().getBytes(StandardCharsets.UTF_8)));
                        if (!response.partial()
                                && response.hits().stream()
                                        .noneMatch(hit -> hit.text().equals(query))) {
                            run.violations.addViolation(
                                    Promise.SEARCH_IS_COMPLETE,
                                    subject + " missed its chunk, with " + response.freshness());
                        }
                    }
                    return reply;
                });
    }

    /** Puts a new page, and completes when a search reflects it. A write or a search that meets a failed node is sent again. */
    private static CompletableFuture<Reply> editAndSearch(
            ApiConnection connection, String workspaceId, SplittableRandom random, LongAdder refusedCount) {
        String uri = "/v1/workspaces/" + workspaceId;
        String documentId = HistoryChecker.UNTRACKED_ID_PREFIX + "edit-" + random.nextLong(Long.MAX_VALUE);
        String text = new String(
                TextGenerator.createParagraph(random.nextInt(Integer.MAX_VALUE), 1, 200), StandardCharsets.US_ASCII);
        return sendUntilSuccess(
                        connection,
                        () -> connection
                                .sendRequest(
                                        "PUT",
                                        uri + "/documents/" + documentId,
                                        Map.of("text", text, "source_version", 1))
                                .thenApply(reply -> {
                                    refusedCount.add(reply.status() == 429 ? 1 : 0);
                                    return reply;
                                }))
                .thenCompose(put -> put.status() != 200
                        ? CompletableFuture.completedFuture(put)
                        : sendUntilSuccess(
                                connection,
                                () -> connection.sendRequest(
                                        "POST",
                                        uri + "/search",
                                        Map.of(
                                                "query",
                                                text,
                                                "top_k",
                                                1,
                                                "min_version",
                                                put.parseTree().path("version").asLong()))));
    }

    private static CompletableFuture<Reply> sendUntilSuccess(
            ApiConnection connection, Supplier<CompletableFuture<Reply>> request) {
        return request.get()
                .thenCompose(reply -> reply.status() >= 200 && reply.status() < 429
                        ? CompletableFuture.completedFuture(reply)
                        : Futures.createDelay(connection.getLoop(), Duration.ofMillis(50))
                                .thenCompose(_ -> sendUntilSuccess(connection, request)));
    }

    /** Every vector shard must have the new embedder, and each disk only the directories of the replicas that the status lists. */
    private static void checkDisks(ScenarioRun run) {
        run.operator.waitForValue(
                "only current replicas on the disks",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> run.operator
                        .findStatus("")
                        .filter(status -> status.nodes().stream()
                                .allMatch(node -> hasOnlyCurrentReplicas(run, status, node.name()))));
        run.requireCondition(
                run.getStatus("").shards().stream()
                        .allMatch(shard -> shard.embedder() == null || EMBEDDER.equals(shard.embedder())),
                "a vector shard does not have embedder " + EMBEDDER);
    }

    private static boolean hasOnlyCurrentReplicas(ScenarioRun run, ClusterStatus status, String name) {
        String[] directories = run.cluster
                .getLocalCluster()
                .getDataDirectory(name)
                .resolve("store")
                .toFile()
                .list();
        return (directories == null ? 0 : directories.length)
                == status.shards().stream()
                        .filter(shard -> !shard.store().equals("log"))
                        .flatMap(shard -> shard.replicas().stream())
                        .filter(replica -> replica.node().equals(name))
                        .count();
    }
}
