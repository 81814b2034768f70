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
import com.worthwise.simulator.KnownFailure;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import offers 8,000 chunks a second. The owner embeds them at once, and both replicas' feeds are current. */
final class PullPacingTest {
    private static final int ROUND_COUNT = 160;
    private static final int PAGE_CHUNK_COUNT = 2000;
    private static final int PULLED_COUNT_PER_ROUND = 600;
    private static final String TEXT =
            IntStream.range(0, PAGE_CHUNK_COUNT).mapToObj(index -> "w" + index).collect(Collectors.joining(" "));

    private final LogCluster cluster = new LogCluster(1, Settings.DEFAULTS);
    private long version;

    @Test
    @ExpectedToFail(
            value = "only the best replica's pending chunks pace an import",
            withExceptions = KnownFailure.class)
    void followerThatPullsMoreSlowlyThanAnImportStaysNearItsOwner() {
        long missingCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            if (write(createBulkPut("page" + round)) == Outcome.APPLIED) {
                missingCount += PAGE_CHUNK_COUNT;
            }
            cluster.simulation.runFor(Duration.ofMillis(250));
            missingCount = Math.max(0, missingCount - PULLED_COUNT_PER_ROUND);
            reportPendingCount(0, 0);
            reportPendingCount(1, missingCount);
        }

        long finalMissingCount = missingCount;
        KnownFailure.runAssertion(() -> assertThat(finalMissingCount).isLessThan(100_000));
    }

    private static WriteOperation createBulkPut(String documentId) {
        return Operations.createPut(Operations.createKey(0, documentId), TEXT).toBuilder()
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
