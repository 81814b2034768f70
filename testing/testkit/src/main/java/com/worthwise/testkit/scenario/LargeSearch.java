package com.worthwise.testkit.scenario;

import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.history.HistoryChecker;
import com.worthwise.testkit.workload.TextGenerator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The workspace of {@link HotSplit} takes its share of the peak, 2,000 edits and 480 searches a second. Then half of its
 * pages are replaced with new topics. The scenario measures cost, latency and recall, and keeps no history of that workspace.
 */
final class LargeSearch implements Scenario {
    private static final int RECALL_QUERY_COUNT = 150;
    private static final double SEARCHES_PER_EDIT = 0.24;
    private static final double MAX_FAILED_SHARE = 1e-4;
    private static final Map<String, String> METRICS_BY_FIGURE = Map.of(
            "server_cpu_seconds", "process_cpu_seconds_total",
            "shard_searches", "worthwise_vector_searches_index_total",
            "sign_codes", "worthwise_vector_searches_scanned_sign_codes_total",
            "full_codes", "worthwise_vector_searches_index_reranks_total",
            "disk_reads", "worthwise_disk_reads_total");

    @Override
    public double getDefaultScale() {
        return 0.01;
    }

    @Override
    public String getDefaultNodes() {
        return "all=3";
    }

    @Override
    public void runScenario(ScenarioRun run) {
        String loadedId = run.options.workspaceId;
        String workspaceId = loadedId != null ? loadedId : run.createWorkspaceId("large");
        BulkPages pages = HotSplit.createPages(run, workspaceId);
        Workspace workspace =
                new Workspace(run, "/v1/workspaces/" + workspaceId, pages, HotSplit.countPages(run, pages));
        run.createLoad(List.of(run.createWorkspaceId("audited")), ScenarioRun.createShape(0, 0, 0), 10);
        if (loadedId == null) {
            pages.putPages(0, workspace.pageCount, 0).join();
            run.operator.waitUntilStable();
        }
        pages.waitUntilSearchable();

        workspace.measureTraffic();
        workspace.measureSearchCost();
        workspace.checkRecall("recall", _ -> 0);

        int replacedCount = workspace.pageCount / 2;
        pages.putPages(0, replacedCount, BulkPages.NEW_TOPICS_REVISION).join();
        pages.waitUntilSearchable();
        run.logProgress("half of the pages have new topics");
        workspace.checkRecall(
                "new_topics_recall", number -> number < replacedCount ? BulkPages.NEW_TOPICS_REVISION : 0);
    }

    private record Workspace(ScenarioRun run, String path, BulkPages pages, int pageCount) {
        void measureTraffic() {
            runMixedTraffic(
                    new BulkTraffic(run, this::sendSearch),
                    new BulkTraffic(run, this::sendEdit),
                    run.options.duration.dividedBy(4));
            BulkTraffic searches = new BulkTraffic(run, this::sendSearch);
            BulkTraffic edits = new BulkTraffic(run, this::sendEdit);
            Map<String, Double> startCounts = readCounters();
            runMixedTraffic(searches, edits, run.options.duration);
            recordCosts("cost_of_search_with_edits", startCounts, searches);
            checkTraffic("search", searches, 200);
            checkTraffic("edit", edits, 250);
        }

        void measureSearchCost() {
            BulkTraffic searches = new BulkTraffic(run, this::sendSearch);
            Map<String, Double> startCounts = readCounters();
            searches.startTraffic(SEARCHES_PER_EDIT * getEditRate());
            run.cluster.waitFor(run.options.duration.dividedBy(4));
            searches.stopTraffic();
            recordCosts("cost_of_search", startCounts, searches);
        }

        void checkRecall(String name, IntUnaryOperator getRevision) {
            BulkRecall recall = new BulkRecall(
                    run,
                    pages,
                    pageCount,
                    getRevision,
                    Stream.generate(() -> createQuery(run.random, getRevision))
                            .limit(RECALL_QUERY_COUNT)
                            .toList());
            for (int topK : List.of(10, 50)) {
                recall.checkRecall(name + "_at_" + topK, topK);
            }
        }

        private double getEditRate() {
            return run.getWriteRate(2000);
        }

        private void runMixedTraffic(BulkTraffic searches, BulkTraffic edits, Duration duration) {
            searches.startTraffic(SEARCHES_PER_EDIT * getEditRate());
            edits.startTraffic(getEditRate());
            run.cluster.waitFor(duration);
            searches.stopTraffic();
            edits.stopTraffic();
        }

        private void checkTraffic(String name, BulkTraffic traffic, long limitMillis) {
            long requestCount = traffic.getLatencyMillis().getTotalCount();
            run.recordFigure(name + "_count", requestCount);
            run.recordFigure("failed_" + name + "_count", traffic.getFailedCount());
            run.requireCondition(
                    (double) traffic.getFailedCount() <= MAX_FAILED_SHARE * (double) requestCount,
                    traffic.getFailedCount() + " of " + requestCount + " " + name + " requests failed");
            run.recordFigure(name + "_p50_ms", traffic.getLatencyMillis().getValueAtPercentile(50));
            run.recordLatency(name + "_p99_ms", traffic.getLatencyMillis().getValueAtPercentile(99), limitMillis);
        }

        private Map<String, Double> readCounters() {
            List<String> series = run.getStatus("").nodes().stream()
                    .flatMap(node -> run.readMetrics(node).stream())
                    .toList();
            Map<String, Double> counts = new TreeMap<>();
            METRICS_BY_FIGURE.forEach((figure, metric) -> counts.put(figure, ScenarioRun.sumSeries(series, metric)));
            return counts;
        }

        private void recordCosts(String name, Map<String, Double> startCounts, BulkTraffic searches) {
            double searchCount =
                    (double) Math.max(1, searches.getLatencyMillis().getTotalCount());
            Map<String, Double> costs = readCounters();
            costs.replaceAll((figure, count) ->
                    Math.rint(1e5 * (count - startCounts.getOrDefault(figure, 0.0)) / searchCount) / 1e5);
            run.recordFigure(name, costs);
        }

        private CompletableFuture<Reply> sendSearch(ApiConnection connection, SplittableRandom random) {
            return connection.sendRequest(
                    "POST",
                    path + "/search",
                    Map.of("query", createQuery(random, _ -> 0), "top_k", random.nextInt(10) < 7 ? 10 : 50));
        }

        /** Adds or replaces a last paragraph, so the chunks that recall expects stay. */
        private CompletableFuture<Reply> sendEdit(ApiConnection connection, SplittableRandom random) {
            int number = (int) (pageCount * Math.pow(random.nextDouble(), 5));
            byte[] paragraph =
                    TextGenerator.createParagraph(number, -1 - random.nextInt(1 << 30), run.options.paragraphBytes);
            return connection.sendRequest(
                    "PUT",
                    path + "/documents/" + HistoryChecker.UNTRACKED_ID_PREFIX + number,
                    Map.of(
                            "text",
                            pages.renderPage(number, 0) + "\n\n" + new String(paragraph, StandardCharsets.US_ASCII),
                            "attributes",
                            BulkPages.createAttributes(number)));
        }

        private String createQuery(SplittableRandom random, IntUnaryOperator getRevision) {
            int number = random.nextInt(pageCount);
            List<String> chunks = pages.splitPage(number, getRevision.applyAsInt(number));
            return TextGenerator.selectWords(chunks.get(random.nextInt(chunks.size())), random.nextInt(4, 31), random);
        }
    }
}
