package com.worthwise.testkit.scenario;

import com.worthwise.testkit.history.Access;
import com.worthwise.testkit.history.CheckedClient;
import com.worthwise.testkit.history.DocumentHistory;
import com.worthwise.testkit.history.Probe;
import com.worthwise.testkit.history.WorkspaceHistory;
import com.worthwise.testkit.history.Write;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** One workspace imports a million chunks, at scale 1, into a saturated embedder. The others must stay fresh. */
final class FairImport implements Scenario {
    private static final double CHUNK_COUNT = 1e6;
    private static final int EMBEDDER_INPUTS_PER_SECOND = 4000;
    private static final long FRESHNESS_LIMIT_MILLIS = 5000;

    @Override
    public double getDefaultScale() {
        return 0.2;
    }

    @Override
    public void runScenario(ScenarioRun run) {
        CheckedLoad load = run.createLoad(
                run.createWorkspaceIds("team", 100), ScenarioRun.createReferenceShape(run.getWriteRate(300), 0), 300);
        BulkPages pages = new BulkPages(run, run.createWorkspaceId("import"), 4);
        run.operator.configureEmbedder(Map.of("max_inputs_per_second", EMBEDDER_INPUTS_PER_SECOND));
        load.startTraffic();
        Duration start = run.getElapsed();
        CompletableFuture<?> imported = pages.putPages(0, pages.countPagesFor(CHUNK_COUNT * run.scale), 0)
                .thenRunAsync(pages::waitUntilSearchable);
        Histogram freshnessMillis = new Histogram(3);
        do {
            freshnessMillis.recordValue(measureFreshness(run, load).toMillis());
        } while (!imported.isDone());
        imported.join();
        run.operator.configureEmbedder(Collections.singletonMap("max_inputs_per_second", null));
        run.recordFigure("imported_chunk_count", pages.getChunkCount());
        run.recordFigure("import_seconds", run.getElapsed().minus(start).toSeconds());
        run.recordFigure("freshness_sample_count", freshnessMillis.getTotalCount());
        run.recordFigure("ack_to_searchable_p50_ms", freshnessMillis.getValueAtPercentile(50));
        run.recordLatency("ack_to_searchable_p99_ms", freshnessMillis.getValueAtPercentile(99), FRESHNESS_LIMIT_MILLIS);
    }

    /** Writes a new page and returns the time from its ack until a search, which the checker requires to find it. */
    private static Duration measureFreshness(ScenarioRun run, CheckedLoad load) {
        CheckedClient client = load.getClient();
        WorkspaceHistory workspace =
                load.getWorkspaces().get(run.random.nextInt(load.getWorkspaces().size()));
        DocumentHistory document = load.readOnLoop(workspace::addDocument);
        long version = run.operator.waitForValue(
                "an ack",
                ScenarioRun.LONG_TIMEOUT,
                () -> load.runOnLoop(() -> {
                    Write put = client.getChecker().beginPut(document, new int[] {0, 1}, Access.PUBLIC, 0);
                    return client.sendWrite(put)
                            .thenApply(
                                    status -> status == 200 ? Optional.of(put.getVersion()) : Optional.<Long>empty());
                }));
        Duration ack = run.getElapsed();
        run.operator.waitForValue(
                "a searchable page",
                ScenarioRun.LONG_TIMEOUT,
                () -> load.runOnLoop(() ->
                        client.runSearch(Probe.createExactProbe(document, 0, 10).withMinVersion(version))));
        return run.getElapsed().minus(ack);
    }
}
