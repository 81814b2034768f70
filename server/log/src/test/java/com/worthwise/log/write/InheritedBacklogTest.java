package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import org.junit.jupiter.api.Test;

/** A leadership begins at version 100 with 80 pending chunks, and the first report is from a replica at version 5. */
final class InheritedBacklogTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("workspace");

    private final ShardBacklog backlog = new ShardBacklog(ShardDescriptor.getDefaultInstance(), 100, 6);

    @Test
    void reportFromBeforeTheSummaryDoesNotLowerItsCounts() {
        BacklogSummary.Shard.Builder summary = BacklogSummary.Shard.newBuilder().setChunkCount(80);
        summary.addWorkspacesBuilder().setWorkspaceKey(KEY).setPendingCount(80);
        backlog.adoptSummary(summary.build());

        sendReport(1, 5, 0);
        assertCounts(80);
        assertThat(backlog.getAppliedVersion()).isEqualTo(5);

        sendReport(1, 100, 3);
        assertCounts(3);
    }

    @Test
    void currentReplicaReplacesOneThatIsBehindTheElection() {
        sendReport(1, 5, 0);

        sendReport(2, 100, 80);

        assertCounts(80);
    }

    private void assertCounts(long expectedCount) {
        assertThat(backlog.getChunkCount()).isEqualTo(expectedCount);
        assertThat(backlog.getChunkCount(KEY)).isEqualTo(expectedCount);
    }

    private void sendReport(long replicaId, long appliedVersion, long pendingCount) {
        ReportBacklogRequest.Builder report = ReportBacklogRequest.newBuilder().setPendingCount(pendingCount);
        report.addWorkspacesBuilder().setWorkspaceKey(KEY).setPendingCount(pendingCount);
        backlog.handleReport(
                report.setReplicaId(replicaId).setAppliedVersion(appliedVersion).build(), 0);
    }
}
