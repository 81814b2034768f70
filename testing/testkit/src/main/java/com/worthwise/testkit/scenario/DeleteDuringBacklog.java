package com.worthwise.testkit.scenario;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Stalls the embedder, for 30 minutes at scale 1, and meanwhile deletes a workspace of 5 million chunks. Half of them
 * have vectors and half wait for one, and patches overtake the re-embedding of edited pages. Other workspaces carry on.
 */
final class DeleteDuringBacklog implements Scenario {
    private static final double CHUNK_COUNT = 5e6;
    private static final Duration STALL = Duration.ofMinutes(30);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** Replicas sample the size of their files once a second, and the next heartbeat carries it. */
    private static final Duration SIZE_REPORT_DELAY = Duration.ofSeconds(4);

    private static final long MAX_LAG_EXCESS_MILLIS = 5000;
    private static final String DISK_BYTES = "worthwise_disk_used_bytes";
    private static final String PATCHED_TITLE = "patched";

    @Override
    public double getDefaultScale() {
        return 0.04;
    }

    @Override
    public void runScenario(ScenarioRun run) {
        String workspaceId = run.createWorkspaceId("deleted");
        BulkPages pages = new BulkPages(run, workspaceId, 4);
        int pageCount = pages.countPagesFor(CHUNK_COUNT * run.scale);
        int editedPageCount = pageCount / 10;
        List<String> otherIds = run.createWorkspaceIds("team", 10);
        CheckedLoad otherLoad =
                run.createLoad(otherIds, ScenarioRun.createReferenceShape(run.getWriteRate(50), 0), 100);
        long emptyBytes = sumReplicaBytes(run.getStatus(""));
        pages.putPages(0, pageCount / 2, 0).join();
        pages.waitUntilSearchable();

        run.logProgress("stalling the embedder");
        run.operator.configureEmbedder(Map.of("max_inputs_per_second", 0));
        Duration stallStart = run.getElapsed();
        Duration stall = Duration.ofMillis((long) (STALL.toMillis() * run.scale));
        otherLoad.startTraffic();
        pages.putPages(0, 1, 1).join();
        Duration firstAck = run.getElapsed();
        pages.putPages(1, editedPageCount, 1).join();
        pages.patchTitles(0, editedPageCount, PATCHED_TITLE).join();
        pages.putPages(pageCount / 2, pageCount, 0).join();
        run.recordFigure("chunk_count", pages.readStoredChunkCount());
        do {
            probeEditedPage(run, pages, run.random.nextInt(editedPageCount), stallStart, firstAck);
            run.cluster.waitFor(PROBE_INTERVAL);
        } while (run.getElapsed().compareTo(stallStart.plus(stall.dividedBy(2))) < 0);

        long deletedBacklog = sumPendingChunks(run.getStatus(workspaceId));
        run.operator.waitForOperation(run.operator.startOperation("compactions", Map.of()), ScenarioRun.LONG_TIMEOUT);
        run.cluster.waitFor(SIZE_REPORT_DELAY);
        long fullBytes = sumReplicaBytes(run.getStatus(""));
        run.recordFigure("disk_bytes_before_deletion", run.sumMetric(DISK_BYTES));
        Duration deletionStart = run.getElapsed();
        run.operator.waitForValue(
                "the deletion",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(run.operator.sendRequest("DELETE", "/v1/workspaces/" + workspaceId, null))
                        .filter(reply -> reply.status() == 200));
        run.recordLatency("deletion_ms", run.getElapsed().minus(deletionStart).toMillis(), 1000);
        do {
            Reply reply = pages.searchPages(Map.of(
                    "query", pages.splitPage(run.random.nextInt(pageCount), 0).getLast()));
            if (reply.status() == 200
                    && !reply.parseBody(SearchResponse.class).hits().isEmpty()) {
                run.violations.addViolation(Promise.NO_DELETED_HIT, "the deleted workspace has hits");
            }
            run.cluster.waitFor(PROBE_INTERVAL.dividedBy(4));
        } while (run.getElapsed().compareTo(stallStart.plus(stall)) < 0);

        releaseEmbedder(run, otherLoad, deletedBacklog);
        run.recordFigure("stall_seconds", run.getElapsed().minus(stallStart).toSeconds());
        checkDiskSpace(run, emptyBytes, fullBytes, pages.getChunkCount());
    }

    /** The unchanged last chunk of an edited and patched page must be found with the new title, and the lag be true. */
    private static void probeEditedPage(
            ScenarioRun run, BulkPages pages, int number, Duration stallStart, Duration firstAck) {
        List<String> oldChunks = pages.splitPage(number, 0);
        List<String> newChunks = pages.splitPage(number, 1);
        Duration start = run.getElapsed();
        Reply reply = pages.searchPages(Map.of(
                "query",
                oldChunks.getFirst(),
                "filter",
                Map.of(BulkPages.NUMBER_ATTRIBUTE, number),
                "top_k",
                50,
                "timeout_ms",
                10_000));
        if (reply.status() != 200) {
            return;
        }
        SearchResponse response = reply.parseBody(SearchResponse.class);
        if (!response.hits().stream()
                .allMatch(hit -> newChunks.contains(hit.text()) && hit.title().equals(PATCHED_TITLE))) {
            run.violations.addViolation(
                    Promise.NO_STALE_HIT, "page " + number + " has a hit from before its edit or patch");
        }
        if (response.partial()) {
            return;
        }
        if (response.hits().size()
                < oldChunks.stream().filter(newChunks::contains).count()) {
            run.violations.addViolation(
                    Promise.SEARCH_IS_COMPLETE, "unchanged chunks of page " + number + " are missing");
        }
        long lagMillis = response.freshness().lagMs();
        long minLagMillis = start.minus(firstAck).toMillis();
        long maxLagMillis = run.getElapsed().minus(stallStart).toMillis() + MAX_LAG_EXCESS_MILLIS;
        if (lagMillis < minLagMillis || lagMillis > maxLagMillis) {
            run.violations.addViolation(
                    Promise.FRESHNESS_IS_TRUTHFUL,
                    "lag_ms is " + lagMillis + ": expected " + minLagMillis + " to " + maxLagMillis);
        }
    }

    private static void releaseEmbedder(ScenarioRun run, CheckedLoad otherLoad, long deletedBacklog) {
        otherLoad.stopTraffic();
        long liveBacklog = otherLoad.readOnLoop(otherLoad.getClient().getChecker()::getNewChunkCount);
        long embeddedBefore = run.operator.getEmbeddedChunkCount();
        run.logProgress("releasing the embedder");
        run.operator.configureEmbedder(Collections.singletonMap("max_inputs_per_second", null));
        run.operator.waitForValue(
                "an empty backlog",
                ScenarioRun.LONG_TIMEOUT,
                () -> run.operator.findStatus("").filter(status -> sumPendingChunks(status) == 0));
        long embeddedCount = run.operator.getEmbeddedChunkCount() - embeddedBefore;
        run.recordFigure("backlog_at_deletion", deletedBacklog);
        run.recordFigure("other_workspaces_new_chunk_count", liveBacklog);
        run.recordFigure("embedded_after_stall_count", embeddedCount);
        // Requests that the stalled embedder had received before the deletion cannot be recalled.
        long inFlightLimit = Math.min(10_000, deletedBacklog / 4);
        run.requireCondition(
                embeddedCount <= liveBacklog + inFlightLimit, "chunks of the deleted workspace were embedded");
    }

    /** At least nine tenths of the deleted workspace's bytes must come back without a request for compaction. */
    private static void checkDiskSpace(ScenarioRun run, long emptyBytes, long fullBytes, long chunkCount) {
        long otherChunkCount = run.getStatus("").shards().stream()
                .filter(shard -> shard.store().equals("metadata"))
                .mapToLong(shard -> shard.replicas().getFirst().chunkCount())
                .sum();
        // The other workspaces have grown meanwhile, and their files also hold overwritten pages.
        long limitBytes = emptyBytes + (fullBytes - emptyBytes) / 10 + 4 * otherChunkCount * (fullBytes / chunkCount);
        ClusterStatus status = run.operator.waitForValue(
                "replica files of at most " + limitBytes + " bytes",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> run.operator.findStatus("").filter(current -> sumReplicaBytes(current) <= limitBytes));
        run.recordFigure("replica_bytes_before_deletion", fullBytes);
        run.recordFigure("replica_bytes_after_deletion", sumReplicaBytes(status));
        run.recordFigure("disk_bytes_after_deletion", run.sumMetric(DISK_BYTES));
    }

    private static long sumReplicaBytes(ClusterStatus status) {
        return status.shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .mapToLong(ClusterStatus.Replica::sizeBytes)
                .sum();
    }

    private static long sumPendingChunks(ClusterStatus status) {
        return status.shards().stream()
                .mapToLong(shard -> shard.replicas().stream()
                        .mapToLong(ClusterStatus.Replica::pendingCount)
                        .max()
                        .orElse(0))
                .sum();
    }
}
