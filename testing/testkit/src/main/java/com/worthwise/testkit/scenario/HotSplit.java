package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One workspace grows to 60 million chunks, at scale 1, while it takes 2,000 writes and about 260 searches a second, most of them hybrid. After each
 * quarter of the growth all three stores are split inside it, besides any automatic splits.
 */
final class HotSplit implements Scenario {
    private static final double CHUNK_COUNT = 60e6;
    private static final int ROUND_COUNT = 4;
    private static final int KILL_ROUND = 1;
    private static final Duration KILL_DELAY = Duration.ofSeconds(2);
    private static final Duration DOWNTIME = Duration.ofSeconds(5);
    private static final int REFERENCE_PAGE_COUNT = 100;
    private static final List<String> STORES = List.of("vector", "text", "metadata");
    private static final String TRAININGS_METRIC = "worthwise_vector_index_trainings_total";
    private static final int QUERY_COUNT = 40;
    private static final int QUERY_LENGTH = 120;

    @Override
    public double getDefaultScale() {
        return 0.01;
    }

    @Override
    public String getDefaultNodes() {
        return "log=3,text+metadata=3,vector=3,gateway=2";
    }

    @Override
    public void runScenario(ScenarioRun run) {
        String workspaceId = run.createWorkspaceId("hot");
        run.recordFigure("workspace_id", workspaceId);
        BulkPages pages = createPages(run, workspaceId);
        int pageCount = countPages(run, pages);
        double writeRate = run.getWriteRate(2000);
        long embeddedAtStart = run.operator.getEmbeddedChunkCount();
        CheckedLoad load = run.createLoad(
                List.of(workspaceId),
                ScenarioRun.createShape(writeRate, writeRate / 20, 0).withoutExactSearches(),
                2000);
        pages.putPages(0, REFERENCE_PAGE_COUNT, 0).join();
        pages.waitUntilSearchable();
        Set<String> referenceHits = searchReferencePages(run, pages);
        run.requireCondition(
                referenceHits.size() == pages.getChunkCount(),
                "an exact search found " + referenceHits.size() + " of " + pages.getChunkCount() + " chunks");
        load.startTraffic();
        run.logTraffic(load);
        Duration trafficStart = run.getElapsed();

        int comparisonCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            int start = Math.max(REFERENCE_PAGE_COUNT, pageCount / ROUND_COUNT * round);
            pages.putPages(start, round == ROUND_COUNT - 1 ? pageCount : pageCount / ROUND_COUNT * (round + 1), 0)
                    .join();
            run.logProgress("splitting at " + pages.getChunkCount() + " chunks");
            Duration splitStart = run.getElapsed();
            long embeddedBeforeSplit = countEmbeddedChunks(run);
            load.getClient().setLatencyRecording(true);
            List<String> operationIds = startSplits(run, workspaceId, STORES);
            if (run.options.killDuringSplit && round == KILL_ROUND) {
                restartVectorNode(run, workspaceId, operationIds.getFirst());
            }
            CompletableFuture<?> splits = CompletableFuture.runAsync(() -> waitForSplits(run, operationIds));
            do {
                compareReferenceHits(run, pages, referenceHits);
                comparisonCount++;
                if (run.options.externalFaults) {
                    run.operator.removeLostEmbedders();
                }
                run.cluster.waitFor(Duration.ofSeconds(1));
            } while (!splits.isDone());
            splits.join();
            load.getClient().setLatencyRecording(false);
            run.logProgress(
                    "the splits took " + run.getElapsed().minus(splitStart).toSeconds() + " s, in which "
                            + (countEmbeddedChunks(run) - embeddedBeforeSplit) + " chunks were embedded");
        }
        load.stopTraffic();
        checkTraffic(run, load, pages, run.getElapsed().minus(trafficStart));
        pages.waitUntilSearchable();
        checkEmbeddedChunks(
                run,
                workspaceId,
                embeddedAtStart + pages.getChunkCount(),
                load.readOnLoop(load.getClient().getChecker()::getNewChunkCount));
        compareReferenceHits(run, pages, referenceHits);

        run.recordFigure("exact_comparison_count", comparisonCount + 1);
        run.recordFigure("chunk_count", pages.readStoredChunkCount());
        run.recordFigure(
                "shard_counts",
                run.getStatus(workspaceId).shards().stream()
                        .collect(Collectors.groupingBy(shard -> shard.store(), Collectors.counting())));
        BulkRecall recall = new BulkRecall(
                run,
                pages,
                pageCount,
                _ -> 0,
                Stream.generate(() -> pages.splitPage(run.random.nextInt(pageCount), 0)
                                .getLast())
                        .map(chunk -> chunk.substring(0, Math.min(chunk.length(), QUERY_LENGTH)))
                        .limit(QUERY_COUNT)
                        .toList());
        for (int topK : List.of(10, 100)) {
            recall.checkRecall("recall_at_" + topK, topK);
        }
    }

    static BulkPages createPages(ScenarioRun run, String workspaceId) {
        return new BulkPages(run, workspaceId, (int) Math.clamp(run.scale * 30, 2, 8));
    }

    static int countPages(ScenarioRun run, BulkPages pages) {
        return Math.max(ROUND_COUNT * REFERENCE_PAGE_COUNT, pages.countPagesFor(CHUNK_COUNT * run.scale));
    }

    private static long countEmbeddedChunks(ScenarioRun run) {
        if (run.options.externalFaults) {
            run.operator.removeLostEmbedders();
        }
        return run.operator.getEmbeddedChunkCount();
    }

    private static void restartVectorNode(ScenarioRun run, String workspaceId, String splitId) {
        run.cluster.waitFor(KILL_DELAY);
        ClusterStatus status = run.getStatus(workspaceId);
        String name = status.shards().stream()
                .filter(shard -> shard.store().equals("vector"))
                .flatMap(shard -> shard.replicas().stream())
                .max(Comparator.comparingLong(ClusterStatus.Replica::sizeBytes))
                .orElseThrow()
                .node();
        boolean splitting =
                run.getStatus("").operations().stream().anyMatch(operation -> splitId.equals(operation.operationId()));
        run.cluster.killNode(name);
        run.recordFigure("killed_node", name);
        run.requireCondition(splitting, "the vector split ended before the kill: raise --scale");
        run.cluster.waitFor(DOWNTIME);
        run.cluster.startNode(name);
    }

    private static List<String> startSplits(ScenarioRun run, String workspaceId, List<String> stores) {
        return stores.stream()
                .map(store ->
                        run.operator.startOperation("splits", Map.of("store", store, "workspace_id", workspaceId)))
                .toList();
    }

    private static void waitForSplits(ScenarioRun run, List<String> operationIds) {
        for (String operationId : operationIds) {
            Operation operation = run.operator.waitForOperation(operationId, ScenarioRun.LONG_TIMEOUT);
            run.requireCondition(operation.isSucceeded(), "a split ended with " + operation);
        }
    }

    private static void checkTraffic(ScenarioRun run, CheckedLoad load, BulkPages pages, Duration duration) {
        Map<String, Long> outcomes = load.getOutcomeCounts();
        long answeredCount = 0;
        long failedCount = pages.getRefusedCount();
        for (Map.Entry<String, Long> outcome : outcomes.entrySet()) {
            if (Set.of("write 200", "write 404", "write 412").contains(outcome.getKey())) {
                answeredCount += outcome.getValue();
            } else if (outcome.getKey().startsWith("write")) {
                failedCount += outcome.getValue();
            }
        }
        run.recordFigure("writes_per_second", answeredCount * 1000 / duration.toMillis());
        run.requireNoFailedWrites(load, failedCount);
        run.recordLatency(
                "search_p99_during_splits_ms",
                load.readOnLoop(() -> load.getClient().getSearchLatencyMillis(99)),
                200);
    }

    /** Under load the count has a margin for reordered edits, so one more split, without writes, checks it exactly. */
    private static void checkEmbeddedChunks(
            ScenarioRun run, String workspaceId, long bulkChunkCount, long editedChunkCount) {
        long embeddedCount = countEmbeddedChunks(run);
        run.recordFigure("written_chunk_count", bulkChunkCount + editedChunkCount);
        run.recordFigure("embedded_chunk_count", embeddedCount);
        run.requireCondition(
                embeddedCount <= bulkChunkCount + editedChunkCount * 1.05
                        || run.options.externalFaults
                        || run.options.killDuringSplit,
                "more chunks were embedded than written");
        long trainingCount = run.sumMetric(TRAININGS_METRIC);
        waitForSplits(run, startSplits(run, workspaceId, List.of("vector")));
        // A training that the import's growth made due can also end now, so this is no requirement.
        run.recordFigure("trainings_during_last_split", run.sumMetric(TRAININGS_METRIC) - trainingCount);
        long repeatedCount = run.operator.getEmbeddedChunkCount() - embeddedCount;
        run.requireCondition(repeatedCount == 0, "a split embedded " + repeatedCount + " chunks again");
    }

    private static void compareReferenceHits(ScenarioRun run, BulkPages pages, Set<String> expectedHits) {
        Set<String> hits = searchReferencePages(run, pages);
        if (!hits.equals(expectedHits)) {
            run.violations.addViolation(
                    Promise.SEARCH_IS_COMPLETE,
                    "an exact search of untouched pages has " + hits.size() + " hits that differ from the first "
                            + expectedHits.size());
        }
    }

    /** Returns every chunk of the reference pages, which are spread over all shards by the hashes of their IDs. */
    private static Set<String> searchReferencePages(ScenarioRun run, BulkPages pages) {
        Map<String, Object> request = Map.of(
                "query",
                "reference pages",
                "exact",
                true,
                "top_k",
                1000,
                "timeout_ms",
                CheckedLoad.LARGE_SCAN_TIMEOUT_MILLIS,
                "filter",
                Map.of(BulkPages.NUMBER_ATTRIBUTE, Map.of("lt", REFERENCE_PAGE_COUNT)));
        List<SearchResponse.Hit> hits = run.operator
                .waitForValue(
                        "a complete exact search",
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> Optional.of(pages.searchPages(request))
                                .filter(reply -> reply.status() == 200)
                                .map(reply -> reply.parseBody(SearchResponse.class))
                                .filter(response -> !response.partial()))
                .hits();
        Set<String> distinctHits = hits.stream()
                .map(hit -> hit.documentId() + " " + hit.version() + " " + hit.chunkHash())
                .collect(Collectors.toSet());
        if (distinctHits.size() != hits.size()) {
            run.violations.addViolation(Promise.NO_DUPLICATE_HIT, "an exact search of untouched pages has a duplicate");
        }
        return distinctHits;
    }
}
