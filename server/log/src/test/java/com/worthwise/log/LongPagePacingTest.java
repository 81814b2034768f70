package com.worthwise.log;

import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A text replica takes 4 s for each long page or rename, and reports only between them. */
final class LongPagePacingTest {
    private static final int ROUNDS_PER_CHANGE = 16;
    private static final ByteString KEY = Operations.createKey(0, "long");

    private final LogCluster cluster = new LogCluster(1, Settings.DEFAULTS);
    private final Random random = new Random(1);

    @Test
    void longPagesWaitForTheReplicaThatAnalyzesOne() {
        reportVersion(
                cluster.write(PARTITION_ID, Operations.createPut(KEY, "text")).getVersion());

        assertThat(measureMaxBacklog(false)).isEqualTo(1);
    }

    @Test
    void renamesOfALongPageWaitButRestrictionsDoNot() {
        reportVersion(cluster.write(PARTITION_ID, createLongPage()).getVersion());

        assertThat(measureMaxBacklog(true)).isLessThanOrEqualTo(2);
        WriteOperation.Builder restriction = Operations.createPatch(KEY, "restricted").toBuilder();
        restriction.getPatchBuilder().getReadersBuilder().addValues("alice");
        assertThat(cluster.write(PARTITION_ID, restriction.build()).getOutcome())
                .isEqualTo(Outcome.APPLIED);
    }

    /** Offers a change every 250 ms, and returns the most changes that waited for the replica. */
    private int measureMaxBacklog(boolean renames) {
        Deque<Long> waitingVersions = new ArrayDeque<>();
        int maxCount = 0;
        int appliedCount = 0;
        for (int round = 1; round <= 6 * ROUNDS_PER_CHANGE + 4; round++) {
            WriteResult result = cluster.write(
                    PARTITION_ID, renames ? Operations.createPatch(KEY, "title" + round) : createLongPage());
            if (result.getOutcome() == Outcome.APPLIED) {
                waitingVersions.add(result.getVersion());
            }
            maxCount = Math.max(maxCount, waitingVersions.size());
            cluster.simulation.runFor(Duration.ofMillis(250));
            if (round % ROUNDS_PER_CHANGE == 0 && !waitingVersions.isEmpty()) {
                reportVersion(waitingVersions.remove());
                appliedCount++;
            }
        }
        assertThat(appliedCount).as("the replica never waited for work").isEqualTo(6);
        return maxCount;
    }

    private WriteOperation createLongPage() {
        byte[] content = new byte[1_500_000];
        random.nextBytes(content);
        return Operations.createPut(
                KEY, Base64.getMimeEncoder(1000, new byte[] {32}).encodeToString(content));
    }

    private void reportVersion(long version) {
        long shardId = Operations.getShardId(Role.TEXT, LOWER_RANGE);
        cluster.callLeader(
                PARTITION_ID,
                LogMethods.REPORT_BACKLOG,
                ReportBacklogRequest.newBuilder()
                        .setPartitionId(PARTITION_ID)
                        .setShardId(shardId)
                        .setReplicaId(10 * shardId)
                        .setAppliedVersion(version)
                        .build());
    }
}
