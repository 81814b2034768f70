package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.FeedReplay;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Pauses a node of each store in turn, for 40 s at scale 1, and compacts every replica. Once the node has applied newer
 * changes, it receives feed batches from before the pause, and embedding results for chunks that were replaced.
 */
final class PauseAndReplay implements Scenario {
    private static final Duration PAUSE = Duration.ofSeconds(40);
    private static final int SLOW_EMBEDDER_MILLIS = 3000;
    private static final int NORMAL_EMBEDDER_MILLIS = 50;
    private static final String FENCED_BATCHES = "worthwise_store_fenced_batches_total";
    private static final String DISCARDED_RESULTS = "worthwise_vector_results_discarded_total";

    @Override
    public double getDefaultScale() {
        return 1;
    }

    @Override
    public boolean needsNetworkFaults() {
        return true;
    }

    @Override
    public void runScenario(ScenarioRun run) {
        List<String> workspaceIds = run.createWorkspaceIds("team", 20);
        String pausedWorkspaceId = run.options.bulkChunkCount > 0 ? startLargeWorkspace(run) : workspaceIds.getFirst();
        run.createLoad(workspaceIds, ScenarioRun.createReferenceShape(run.getWriteRate(300), 0.001), 300)
                .startTraffic();
        for (String store : List.of("text", "metadata", "vector")) {
            ClusterStatus.Shard shard = run.getStatus(pausedWorkspaceId).shards().stream()
                    .filter(candidate -> candidate.store().equals(store))
                    .findFirst()
                    .orElseThrow();
            pauseNode(
                    run,
                    store,
                    Objects.requireNonNullElse(
                            shard.leader(), shard.replicas().getFirst().node()));
        }
    }

    /** Imports a workspace of {@code --bulk-chunks} chunks, starts checked traffic on it, and returns its ID. */
    private static String startLargeWorkspace(ScenarioRun run) {
        String workspaceId = run.createWorkspaceId("large");
        BulkPages pages = new BulkPages(run, workspaceId, 4);
        pages.putPages(0, pages.countPagesFor(run.options.bulkChunkCount), 0).join();
        pages.waitUntilSearchable();
        run.recordFigure("chunk_count", pages.readStoredChunkCount());
        run.createLoad(
                        List.of(workspaceId),
                        ScenarioRun.createReferenceShape(run.getWriteRate(300), 0)
                                .withoutExactSearches(),
                        2000)
                .startTraffic();
        return workspaceId;
    }

    private static void pauseNode(ScenarioRun run, String store, String node) {
        // Without the proxy of a cluster that the scenario started, only the data in socket buffers arrives late.
        Optional<FeedReplay> replay = run.cluster.supportsFault(FaultKind.MESSAGE_FAULTS)
                ? Optional.of(run.cluster.startRecordingFeed(node))
                : Optional.empty();
        long fencedBefore = run.sumMetric(FENCED_BATCHES);
        long discardedBefore = run.sumMetric(DISCARDED_RESULTS);
        run.operator.configureEmbedder(
                Map.of("latency_ms", store.equals("vector") ? SLOW_EMBEDDER_MILLIS : NORMAL_EMBEDDER_MILLIS));
        run.cluster.waitFor(Duration.ofSeconds(2));

        run.logProgress("pausing " + node);
        run.cluster.pauseNode(node);
        Duration halfPause = Duration.ofMillis((long) (PAUSE.toMillis() * run.scale / 2));
        run.cluster.waitFor(halfPause);
        run.operator.startOperation("compactions", Map.of());
        run.cluster.waitFor(halfPause);
        run.cluster.resumeNode(node);
        run.logProgress("resumed " + node);
        run.operator.waitUntilHealthy();
        // The resumed node compacts too, so that no trace of the deleted rows is left when the old batches arrive.
        run.operator.waitForOperation(run.operator.startOperation("compactions", Map.of()), ScenarioRun.LONG_TIMEOUT);

        replay.ifPresent(feed -> {
            feed.startReplaying();
            run.operator.waitForValue(
                    "the replay",
                    ClusterOperator.RECOVERY_TIMEOUT,
                    () -> Optional.of(feed.countRemainingBatches()).filter(count -> count == 0));
            run.cluster.waitFor(Duration.ofSeconds(1));
            long fencedCount = run.sumMetric(FENCED_BATCHES) - fencedBefore;
            run.recordFigure(store + "_replayed_batch_count", feed.getReplayedCount());
            run.recordFigure(store + "_fenced_batch_count", fencedCount);
            run.requireCondition(fencedCount > 0, "no old batch reached the guard of " + node);
        });
        if (store.equals("vector")) {
            long discardedCount = run.sumMetric(DISCARDED_RESULTS) - discardedBefore;
            run.recordFigure("late_embedding_result_count", discardedCount);
            run.requireCondition(discardedCount > 0, "no embedding result arrived after its chunk was replaced");
            run.operator.configureEmbedder(Map.of("latency_ms", NORMAL_EMBEDDER_MILLIS));
        }
    }
}
