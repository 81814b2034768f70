package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Follows the rolling restart of docs/operations.md. {@code -Dnodes=log=3,text=2,...} selects another layout. */
@Timeout(1200)
final class RollingRestartTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int WORKER_COUNT = 8;
    private static final int DOCUMENT_COUNT = 20;

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final AtomicIntegerArray iterationCounts = new AtomicIntegerArray(WORKER_COUNT);
    private volatile boolean stopping;

    @Test
    void failsNoRequest() throws Exception {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(ClusterSpec.parseNodes(System.getProperty("nodes", "all=3")));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            try (ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT)) {
                IntStream.range(0, WORKER_COUNT).forEach(index -> workers.execute(() -> runWorker(client, index)));
                try {
                    waitForTraffic();
                    for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
                        cluster.stopNode(node.name());
                        assertThat(Files.readString(cluster.getLogFile(node.name())))
                                .as("the graceful stop of %s finished", node.name())
                                .contains("NodeProcess - stopped");
                        waitForTraffic();
                        cluster.startNode(node.name());
                        assertThat(cluster.waitUntilReady(node.name(), TIMEOUT)).isTrue();
                    }
                    waitForTraffic();
                } finally {
                    stopping = true;
                }
            }
            assertThat(failures).isEmpty();
            Operation verification =
                    client.getAdmin().waitForOperation(client.getAdmin().startVerification(null), TIMEOUT);
            assertThat(verification.result().checkedDocumentCount()).isPositive();
            assertThat(verification.result().countDifferences()).isZero();
            System.out.println("iterations of each worker: " + iterationCounts);
        }
    }

    /** Returns when every worker has completed three more iterations. */
    private void waitForTraffic() {
        List<Integer> initialCounts =
                IntStream.range(0, WORKER_COUNT).mapToObj(iterationCounts::get).toList();
        boolean advanced = Polling.waitUntil(
                TIMEOUT,
                () -> !failures.isEmpty()
                        || IntStream.range(0, WORKER_COUNT)
                                .allMatch(index -> iterationCounts.get(index) >= initialCounts.get(index) + 3));
        if (!failures.isEmpty()) {
            throw new AssertionError(failures.size() + " workers failed", failures.peek());
        }
        assertThat(advanced).isTrue();
    }

    /** The writes have no source version, so the client does not hide an unknown outcome by retrying. */
    private void runWorker(WorthwiseClient client, int workerIndex) {
        String workspaceId = "workspace-" + workerIndex;
        try {
            while (!stopping) {
                int iteration = iterationCounts.get(workerIndex);
                String documentId = "page-" + iteration % DOCUMENT_COUNT;
                String text = "revision" + iteration + " of " + documentId;
                client.putDocument(workspaceId, documentId, DocumentWrite.ofText(text));
                long version = client.patchDocument(workspaceId, documentId, DocumentWrite.EMPTY.withTitle(text))
                        .version();
                assertThat(client.getDocument(workspaceId, documentId)
                                .orElseThrow()
                                .version())
                        .isEqualTo(version);
                // Half of the workers do not wait for the embedder, which keeps writes in flight at all times.
                if (workerIndex % 2 == 0) {
                    SearchResponse response = client.searchWorkspace(
                            workspaceId,
                            SearchRequest.ofQuery(text).withMinVersion(version).withTimeout(Duration.ofSeconds(30)));
                    assertThat(response.partial()).isFalse();
                    assertThat(response.hits())
                            .anyMatch(hit ->
                                    hit.version() == version && hit.text().equals(text));
                }
                if (iteration % 7 == 0) {
                    client.deleteDocument(workspaceId, documentId);
                }
                iterationCounts.incrementAndGet(workerIndex);
            }
        } catch (RuntimeException | AssertionError e) {
            failures.add(e);
        }
    }
}
