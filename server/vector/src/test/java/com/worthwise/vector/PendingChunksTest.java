package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingChunksTest {
    private static final Settings SMALL_MEMORY = Settings.DEFAULTS.with(VectorSettings.MAX_RESIDENT_CHUNKS, "64");

    private VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @Test
    void embedsOnlyNewChunksAndEachOnce() {
        cluster.log.putDocument("w", "page", "alpha", "beta", "alpha", "gamma");
        cluster.assertConverged();
        cluster.log.putDocument("w", "page", "delta", "gamma", "alpha");
        cluster.assertConverged();
        cluster.log.patchReaders("w", "page", "*");
        cluster.log.putDocument("w", "page", "alpha");
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).containsExactlyInAnyOrder("alpha", "beta", "gamma", "delta");
        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("alpha"));
        cluster.log.putDocument("w", "page");
        cluster.assertConverged();
        assertThat(cluster.listHashes(2, "w")).isEmpty();
    }

    @Test
    void discardsResultThatArrivesAfterItsChunkWasReplaced() {
        cluster.embedder.stallCalls();
        cluster.log.putDocument("w", "page", "old text");
        cluster.runFor(100);
        cluster.log.putDocument("w", "page", "new text");
        cluster.runFor(100);
        // The result for the old text arrives last, when its slot already holds the new vector.
        cluster.embedder.latency = Duration.ofMillis(500);
        cluster.embedder.releaseCalls();
        cluster.embedder.latency = Duration.ofMillis(1);
        cluster.log.putDocument("w", "page", "newest text");
        cluster.runFor(1000);
        cluster.assertConverged();
        assertThat(cluster.getReplica(1).getMeter("results.discarded")).isEqualTo(2);
        assertThat(cluster.listHashes(1, "w")).containsExactly(hashText("newest text"));
    }

    @Test
    void patchDuringReembeddingAppliesToOldAndNewVectors() {
        cluster.log.putDocument("w", "page", "kept", "before");
        cluster.assertConverged();
        cluster.embedder.stallCalls();
        Change edit = cluster.log.putDocument("w", "page", "kept", "after");
        cluster.runFor(100);
        Change patch = cluster.log.patchReaders("w", "page", "ann");
        cluster.runFor(100);
        SearchVectorsRequest.Builder asAnn = VectorCluster.createSearch("w", "kept", 10);
        asAnn.getFilterBuilder().addPrincipals("ann");

        SearchVectorsResponse during = cluster.searchReplica(2, asAnn);
        assertThat(during.getCandidatesList())
                .extracting(Candidate::getChunkHash)
                .containsExactly(hashText("kept"));
        assertThat(during.getCandidates(0).getVersion()).isEqualTo(patch.getVersion());
        assertThat(during.getFreshness().getVersion()).isEqualTo(edit.getVersion() - 1);

        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertThat(cluster.searchReplica(2, asAnn).getCandidatesList())
                .extracting(Candidate::getVersion)
                .containsExactly(patch.getVersion(), patch.getVersion());
        assertThat(cluster.listHashes(2, "w")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void replacementInheritsThePendingAgeAlsoAcrossRestart(int earlierDocumentCount) {
        cluster = new VectorCluster(1, SMALL_MEMORY);
        cluster.embedder.stallCalls();
        cluster.importDocuments("w", earlierDocumentCount, 1);
        cluster.runFor(1000);
        Change first = cluster.log.putDocument("w", "page", "revision 0");
        Change last = first;
        for (int revision = 1; revision < 50; revision++) {
            cluster.runFor(1000);
            last = cluster.log.putDocument("w", "page", "revision " + revision);
        }
        for (int document = 0; document < earlierDocumentCount; document++) {
            cluster.log.deleteDocument("w", "document" + document);
        }
        cluster.runFor(100);
        Freshness expected = Freshness.newBuilder()
                .setVersion(last.getVersion() - 1)
                .setLogTimeMillis(first.getLogTimeMillis())
                .build();
        assertThat(cluster.readFreshness(1, "w")).isEqualTo(expected);
        assertThat(cluster.readFreshness(2, "w")).isEqualTo(expected);
        assertThat(cluster.readFreshness(2, "other").getVersion()).isEqualTo(cluster.log.history.size());
        cluster.getReplica(2).database.flush();
        cluster.restartReplica(2);
        cluster.runFor(100);
        assertThat(cluster.readFreshness(2, "w")).isEqualTo(expected);
    }

    @Test
    void workspaceDeletedAndRecreatedDuringStallKeepsOnlyNewContent() {
        cluster = new VectorCluster(1, SMALL_MEMORY);
        cluster.embedder.stallCalls();
        cluster.importDocuments("w", 2000, 3);
        cluster.runFor(1000);
        assertThat(cluster.getReplica(1).store.getPendingCount()).isEqualTo(6000);
        cluster.log.deleteWorkspace("w");
        cluster.log.putDocument("w", "document0", "recreated");
        cluster.runFor(100);
        assertThat(cluster.getReplica(2).store.getPendingCount()).isEqualTo(1);
        int earlierCallCount = cluster.embedder.calls.size();
        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertThat(cluster.listHashes(2, "w")).containsExactly(hashText("recreated"));
        assertThat(cluster.embedder.calls.stream().skip(earlierCallCount).flatMap(List::stream))
                .isSubsetOf("recreated");
        assertThat(cluster.embedder.embeddedTexts).hasSizeLessThan(70);
    }

    @Test
    void backlogInMoreWorkspacesThanMemoryHoldsIsReportedAndDrained() {
        cluster = new VectorCluster(1, SMALL_MEMORY);
        cluster.embedder.stallCalls();
        List<Change> changes = new ArrayList<>();
        for (int workspace = 0; workspace < 600; workspace++) {
            changes.add(cluster.log.putDocument("w" + workspace, "page", "text " + workspace));
            cluster.runFor(5);
        }
        cluster.importDocuments("large", 500, 2);
        cluster.log.deleteWorkspace("w599");
        cluster.runFor(100);
        for (int workspace = 0; workspace < 599; workspace += 13) {
            Freshness freshness = cluster.readFreshness(1, "w" + workspace);
            assertThat(freshness.getVersion()).isEqualTo(changes.get(workspace).getVersion() - 1);
            assertThat(freshness.getLogTimeMillis())
                    .isEqualTo(changes.get(workspace).getLogTimeMillis());
        }
        assertThat(cluster.readFreshness(1, "w599").getVersion()).isEqualTo(cluster.log.history.size());
        ReportBacklogRequest.Builder report = ReportBacklogRequest.newBuilder();
        cluster.getReplica(1).store.addWorkspaceBacklogs(report);
        assertThat(report.getWorkspacesCount()).isLessThanOrEqualTo(128);
        assertThat(report.getWorkspaces(0).getPendingCount()).isEqualTo(1000);
        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertThat(cluster.embedder.embeddedTexts).hasSize(1599).doesNotHaveDuplicates();
    }

    @Test
    void verificationFindsMissingOrphanedAndMismatchedRows() {
        Change document = cluster.log.putDocument("w", "page", "alpha", "beta");
        cluster.assertConverged();
        TestReplica replica = cluster.getReplica(2);
        WriteBatch damage = new WriteBatch();
        byte[] key = document.getKey().toByteArray();
        // A row without "alpha" ends its vector.
        damage.put(
                VectorTables.DOCUMENTS,
                key,
                DocumentRow.encodeRow(document, 0, List.of(ChunkHash.fromBytes(hashText("beta")))));
        damage.put(VectorTables.DOCUMENTS, key, replica.database.getValue(VectorTables.DOCUMENTS, key));
        damage.put(
                VectorTables.VECTORS,
                VectorRows.createKey(document.getKey(), new ChunkHash(1, 2)),
                VectorRows.createValue(new ChunkHash(1, 2), ByteString.EMPTY));
        replica.database.write(damage);
        cluster.log.patchReaders("w", "page", "ann");
        assertThat(replica.verifyRows())
                .isEqualTo(VerificationCounts.newBuilder()
                        .setMissingCount(1)
                        .setOrphanedCount(1)
                        .setMismatchedCount(1)
                        .build());
    }
}
