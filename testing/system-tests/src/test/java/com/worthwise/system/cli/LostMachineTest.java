package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real processes, of which one never returns. */
@Timeout(900)
final class LostMachineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void recoverKeepsWritesThatOnlyTheWalOfARestartedNodeHas() {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(ClusterSpec.parseNodes("log=3,text+metadata+vector+gateway=1"));
                WorthwiseClient client = createClient(temporary.getCluster())) {
            LocalCluster cluster = temporary.getCluster();
            putPage(client, "w", "deleted");
            cluster.killNode("log-3");
            for (int index = 0; index < 20; index++) {
                putPage(client, "w", "page-" + index);
            }
            client.writeDocument(WriteOperation.delete("w", "deleted").withSourceVersion(2));
            cluster.killNode("log-1");
            cluster.killNode("log-2");
            cluster.startNode("log-2");
            cluster.startNode("log-3");

            assertThat(CommandResult.runOnCluster(cluster, "recover", "--node", "log-3", "--lost-node", "log-1")
                            .requireOutput())
                    .contains("log-1 is removed");

            assertThat(searchPages(client, "w", putPage(client, "w", "after")))
                    .hasSize(21)
                    .doesNotContain("deleted");
            assertThat(CommandResult.runOnCluster(cluster, "verify").requireOutput())
                    .contains("21 documents: 0 missing, 0 orphaned, 0 mismatched");
        }
    }

    @Test
    void resumesByItselfAfterACleanStopAndAfterALaterCrash() {
        ClusterSpec spec =
                ClusterSpec.parseNodes("log=5,text+metadata+vector+gateway=1").withSetting("repair.delay", "1h");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = createClient(temporary.getCluster())) {
            LocalCluster cluster = temporary.getCluster();
            checkWorkspaces(client, 1);
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> client.getAdmin()
                                            .getClusterStatusJson(null)
                                            .path("controller_voters")
                                            .size()
                                    == 5))
                    .isTrue();
            List<String> remainingNames = client.getAdmin().getClusterStatus(null).nodes().stream()
                    .map(ClusterStatus.Node::name)
                    .filter(name -> !name.equals("log-1"))
                    .toList();

            cluster.stopCluster();
            cluster.startNode(LocalCluster.EMBEDDER_NAME);
            remainingNames.forEach(cluster::startNode);
            assertThat(remainingNames).allMatch(name -> cluster.waitUntilReady(name, TIMEOUT));
            checkWorkspaces(client, 2);

            assertThat(Polling.waitUntil(TIMEOUT, () -> isFencedEverywhere(client, "log-1")))
                    .isTrue();
            cluster.killNode("log-2");
            cluster.startNode("log-2");
            assertThat(cluster.waitUntilReady("log-2", TIMEOUT)).isTrue();
            checkWorkspaces(client, 3);
        }
    }

    private static boolean isFencedEverywhere(WorthwiseClient client, String name) {
        return client.getAdmin().getClusterStatus(null).shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .allMatch(replica -> replica.fenced() == replica.node().equals(name));
    }

    /** Adds a page to enough workspaces to reach every partition, and expects {@code pageCount} pages in each. */
    private static void checkWorkspaces(WorthwiseClient client, int pageCount) {
        for (int index = 0; index < 50; index++) {
            String workspaceId = "workspace-" + index;
            assertThat(searchPages(client, workspaceId, putPage(client, workspaceId, "page-" + pageCount)))
                    .hasSize(pageCount);
        }
    }

    private static WorthwiseClient createClient(LocalCluster cluster) {
        return cluster.readClusterFile()
                .createClientBuilder()
                .setRetryTimeout(TIMEOUT)
                .build();
    }

    private static long putPage(WorthwiseClient client, String workspaceId, String documentId) {
        return client.putDocument(
                        workspaceId,
                        documentId,
                        DocumentWrite.ofText("page " + documentId).withSourceVersion(1))
                .version();
    }

    private static List<String> searchPages(WorthwiseClient client, String workspaceId, long minVersion) {
        SearchRequest request = SearchRequest.ofQuery("page")
                .withTopK(100)
                .withMinVersion(minVersion)
                .withTimeout(Duration.ofMinutes(1));
        return client.searchWorkspace(workspaceId, request).hits().stream()
                .map(SearchResponse.Hit::documentId)
                .toList();
    }
}
