package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import org.junit.jupiter.api.Test;

final class ShardBacklogTest {
    private static final ByteString HEAVY_KEY = Keys.createWorkspaceKey("heavy");

    private final ShardBacklog backlog = new ShardBacklog(ShardDescriptor.getDefaultInstance(), 0, 6);

    @Test
    void silentShardKeepsItsTotalAndHeaviestWorkspaceButForgetsLightOnes() {
        for (int version = 1; version <= 200_000; version++) {
            backlog.addChunks(version, version % 2 == 0 ? HEAVY_KEY : Keys.createWorkspaceKey("light-" + version), 1);
        }

        assertThat(backlog.getChunkCount()).isEqualTo(200_000);
        assertThat(backlog.getChunkCount(HEAVY_KEY)).isEqualTo(100_000);
        assertThat(backlog.getChunkCount(Keys.createWorkspaceKey("light-50001")))
                .isZero();

        backlog.handleReport(createReport(1, 200_000, 0), 0);
        assertThat(backlog.getChunkCount()).isZero();
        assertThat(backlog.getChunkCount(HEAVY_KEY)).isZero();
    }

    @Test
    void reportOfADeadReplicaExpires() {
        backlog.handleReport(createReport(1, 10, 5), 0);
        backlog.handleReport(createReport(2, 10, 9), 100);
        assertThat(backlog.getChunkCount()).isEqualTo(5);

        backlog.handleReport(createReport(2, 10, 9), 5000);
        assertThat(backlog.getChunkCount()).isEqualTo(9);
    }

    @Test
    void workspaceThatAReportOmitsKeepsItsCountUpToTheSmallestListedOne() {
        ByteString omittedKey = Keys.createWorkspaceKey("omitted");
        backlog.addChunks(1, omittedKey, 100);
        backlog.addChunks(2, HEAVY_KEY, 100);
        for (long pendingCount : new long[] {100, 100, 40, 0}) {
            ReportBacklogRequest.Builder report = createReport(1, 2, 2 * pendingCount).toBuilder();
            report.addWorkspacesBuilder().setWorkspaceKey(HEAVY_KEY).setPendingCount(pendingCount);
            backlog.handleReport(report.build(), 0);

            assertThat(backlog.getChunkCount(omittedKey)).isEqualTo(pendingCount);
            assertThat(backlog.getChunkCount(Keys.createWorkspaceKey("idle"))).isZero();
        }
    }

    private static ReportBacklogRequest createReport(long replicaId, long appliedVersion, long pendingCount) {
        return ReportBacklogRequest.newBuilder()
                .setReplicaId(replicaId)
                .setAppliedVersion(appliedVersion)
                .setPendingCount(pendingCount)
                .build();
    }
}
