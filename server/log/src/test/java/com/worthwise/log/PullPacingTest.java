package com.worthwise.log;

import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An import offers 8,000 chunks a second. The owner embeds them at once, and both replicas' feeds are current. */
final class PullPacingTest {
    private static final int ROUND_COUNT = 160;
    private static final int PAGE_CHUNK_COUNT = 2000;
    private static final String TEXT =
            IntStream.range(0, PAGE_CHUNK_COUNT).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));

    private final LogCluster cluster = new LogCluster(1, Settings.DEFAULTS);
    private long version;
    private long missingCount;
    private long maxMissingCount;

    @Test
    void importFollowsAFollowerThatPullsMoreSlowly() {
        int pulledPerRound = 600;

        int appliedCount = importPages(pulledPerRound);

        assertThat(maxMissingCount).isLessThan(65_536 + 2 * PAGE_CHUNK_COUNT);
        assertThat(appliedCount * PAGE_CHUNK_COUNT - missingCount)
                .as("the follower never waited for work")
                .isEqualTo(ROUND_COUNT * pulledPerRound);
    }

    @Test
    void editsAndSmallBatchesOfOthersPassAFullWindow() {
        importPages(600);
        reportPendingCount(1, missingCount + PAGE_CHUNK_COUNT);

        assertThat(write(createBulkPut(0, "last", TEXT))).isEqualTo(Outcome.STORE_LAGGING);
        assertThat(write(Operations.createPut(Operations.createKey(0, "edited"), "text")))
                .isEqualTo(Outcome.APPLIED);
        assertThat(write(createBulkPut(1, "small", "text"))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void faultyFollowerPacesNothing() {
        assertThat(importPages(100)).isEqualTo(ROUND_COUNT);
    }

    @Test
    void importContinuesAfterTheFollowerFallsSilent() {
        importPages(600);
        reportPendingCount(1, missingCount + PAGE_CHUNK_COUNT);
        cluster.simulation.runFor(Duration.ofSeconds(8));

        assertThat(write(createBulkPut(0, "last", TEXT))).isEqualTo(Outcome.APPLIED);
    }

    /** Offers a page every 250 ms, and returns how many were applied. */
    private int importPages(int pulledPerRound) {
        int appliedCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            if (write(createBulkPut(0, "page" + round, TEXT)) == Outcome.APPLIED) {
                appliedCount++;
                missingCount += PAGE_CHUNK_COUNT;
            }
            cluster.simulation.runFor(Duration.ofMillis(250));
            missingCount = Math.max(0, missingCount - pulledPerRound);
            maxMissingCount = Math.max(maxMissingCount, missingCount);
            reportPendingCount(0, 0);
            reportPendingCount(1, missingCount);
        }
        return appliedCount;
    }

    private static WriteOperation createBulkPut(int workspaceIndex, String documentId, String text) {
        return Operations.createPut(Operations.createKey(workspaceIndex, documentId), text).toBuilder()
                .setBulk(true)
                .build();
    }

    private Outcome write(WriteOperation operation) {
        WriteResult result = cluster.write(PARTITION_ID, operation);
        version = Math.max(version, result.getVersion());
        return result.getOutcome();
    }

    private void reportPendingCount(int replicaIndex, long pendingCount) {
        long shardId = Operations.getShardId(Role.VECTOR, LOWER_RANGE);
        cluster.callLeader(
                PARTITION_ID,
                LogMethods.REPORT_BACKLOG,
                ReportBacklogRequest.newBuilder()
                        .setPartitionId(PARTITION_ID)
                        .setShardId(shardId)
                        .setReplicaId(10 * shardId + replicaIndex)
                        .setAppliedVersion(version)
                        .setPendingCount(pendingCount)
                        .build());
    }
}
