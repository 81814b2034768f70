package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These tests count the embedder's inputs and fill a backlog, so they have a cluster of their own. */
class EmbeddingCostTest {
    private static final int MAX_BACKLOG = 200;

    private static TemporaryCluster cluster;
    private static FakeEmbedderControl embedder;
    private static ApiClient client;

    @BeforeAll
    static void startCluster() {
        cluster = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3")
                .withSettings(Map.of("backlog.max_chunks_per_workspace", String.valueOf(MAX_BACKLOG))));
        ClusterFile file = cluster.getCluster().readClusterFile();
        embedder = new FakeEmbedderControl(file.embedder());
        client = ApiClient.connectToGateway(file, 0);
    }

    @AfterAll
    static void stopCluster() {
        embedder.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {31, 32, 33, 101})
    void embedsOnlyNewChunks(int chunkCount) throws Exception {
        TestWorkspace workspace = client.createWorkspace();
        String page = TestWorkspace.createPage("part", chunkCount);
        assertThat(countInputs(workspace, () -> workspace.putText("page", page)))
                .isEqualTo(chunkCount);
        assertThat(countInputs(workspace, () -> workspace.putText("page", page)))
                .isZero();
        assertThat(countInputs(
                        workspace,
                        () -> workspace
                                .patchDocument("page", "{'title': 't', 'attributes': {'k': 1}}")
                                .requireSuccess()))
                .isZero();
        assertThat(countInputs(workspace, () -> workspace.putText("page", "A new introduction.\n\n" + page)))
                .isEqualTo(1);
    }

    @Test
    void fullBacklogRefusesOnlyPutsThatAddChunks() throws Exception {
        TestWorkspace workspace = client.createWorkspace();
        TestWorkspace other = client.createWorkspace();
        String page = TestWorkspace.createPage("part", MAX_BACKLOG);
        embedder.setDocumentRate(0);
        try {
            workspace.putText("page", page);
            workspace.putDocument("refused", "{'text': 'one more'}").requireProblem(429, "backlog_full");
            workspace.getDocument("refused").requireProblem(404, "not_found");
            other.putText("page", "unaffected");
            workspace.putText("page", page);
            workspace.putText("empty", "");
            workspace.patchDocument("page", "{'title': 't'}").requireSuccess();
            workspace.deleteDocument("empty").requireSuccess();
        } finally {
            embedder.setDocumentRate(null);
        }
        assertThat(other.searchAllChunks().listHitValues("text")).containsExactly("unaffected");
        assertThat(workspace.searchAllChunks().listHitValues("text")).hasSize(MAX_BACKLOG);
        assertThat(Polling.waitUntil(
                        ApiClient.TIMEOUT,
                        () -> workspace
                                        .putDocument("refused", "{'text': 'one more'}")
                                        .status()
                                == 200))
                .isTrue();
        workspace.searchAllChunks();
    }

    private static long countInputs(TestWorkspace workspace, Runnable write) throws Exception {
        long countBefore = embedder.getDocumentInputCount();
        write.run();
        workspace.searchAllChunks();
        return embedder.getDocumentInputCount() - countBefore;
    }
}
