package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.AdminClient;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.system.cli.CommandResult;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the rolling restart and upgrade of docs/operations.md. {@code -Dnodes=log=3,text=2,...} selects another layout. */
@Timeout(1200)
final class RollingRestartTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int WORKER_COUNT = 8;
    private static final int DOCUMENT_COUNT = 20;

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final AtomicIntegerArray iterationCounts = new AtomicIntegerArray(WORKER_COUNT);
    private volatile boolean stopping;

    private interface Steps {
        void runSteps(LocalCluster cluster, WorthwiseClient client) throws Exception;
    }

    @Test
    void failsNoRequest() throws Exception {
        runUnderLoad(List.of(), (cluster, _) -> restartNodes(cluster, listNodeNames(cluster)));
    }

    @Test
    void upgradesGoesBackAndFinalizesWithoutAFailedRequest(@TempDir Path directory) throws Exception {
        NextRelease.compileClasses(directory);
        Path optionsFile = Files.writeString(directory.resolve("java.options"), "");
        String nextReleaseOptions =
                "-cp \"" + directory + File.pathSeparator + System.getProperty("java.class.path") + "\"";
        int oldVersion = NextRelease.CLUSTER_VERSION - 1;
        runUnderLoad(List.of("@" + optionsFile), (cluster, client) -> {
            AdminClient admin = client.getAdmin();
            List<String> names = listNodeNames(cluster);
            Files.writeString(optionsFile, nextReleaseOptions);
            restartNodes(cluster, names.subList(1, names.size()));
            assertThatThrownBy(admin::finalizeUpgrade)
                    .hasMessageContaining("cluster version " + NextRelease.CLUSTER_VERSION + ": " + names.getFirst());
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> CommandResult.runOnCluster(cluster, "status")
                                    .output()
                                    .contains("have not reported a newer release: " + names.getFirst() + ".\n")))
                    .isTrue();
            restartNodes(cluster, names.subList(0, 1));
            assertVersions(admin, oldVersion, NextRelease.CLUSTER_VERSION);

            Files.writeString(optionsFile, "");
            restartNodes(cluster, names);
            assertVersions(admin, oldVersion, oldVersion);

            Files.writeString(optionsFile, nextReleaseOptions);
            restartNodes(cluster, names);
            assertThat(admin.finalizeUpgrade()).isEqualTo(NextRelease.CLUSTER_VERSION);
            assertVersions(admin, NextRelease.CLUSTER_VERSION, NextRelease.CLUSTER_VERSION);

            String metadataNode = admin.getClusterStatus(null).shards().stream()
                    .filter(shard -> shard.store().equals("metadata"))
                    .findFirst()
                    .orElseThrow()
                    .replicas()
                    .getFirst()
                    .node();
            String migration = "format=metadata_rows source_version=" + StoredFormat.METADATA_ROWS.getNewestVersion();
            assertThat(cluster.getLogFile(metadataNode)).content().doesNotContain(migration);
            cluster.stopNode(metadataNode);
            Files.writeString(optionsFile, "");
            assertThatThrownBy(() -> cluster.startNode(metadataNode)).hasMessageContaining("run the release");
            Files.writeString(optionsFile, nextReleaseOptions);
            cluster.startNode(metadataNode);
            assertThat(cluster.waitUntilReady(metadataNode, TIMEOUT)).isTrue();
            assertThat(cluster.getLogFile(metadataNode)).content().contains(migration);
        });
    }

    /** A new leader of the controller learns the versions from the next heartbeats. */
    private static void assertVersions(AdminClient admin, int clusterVersion, int maxClusterVersion) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> {
                    ClusterStatus status = admin.getClusterStatus(null);
                    return Objects.equals(status.clusterVersion(), clusterVersion)
                            && status.nodes().stream()
                                    .allMatch(node -> Objects.equals(node.maxClusterVersion(), maxClusterVersion));
                }))
                .as("cluster version %d on releases that support %d", clusterVersion, maxClusterVersion)
                .isTrue();
    }

    private static List<String> listNodeNames(LocalCluster cluster) {
        return cluster.readClusterFile().nodes().stream()
                .map(ClusterFile.Node::name)
                .toList();
    }

    private void restartNodes(LocalCluster cluster, List<String> names) throws IOException {
        for (String name : names) {
            int previousLength = Files.readString(cluster.getLogFile(name)).length();
            cluster.stopNode(name);
            assertThat(Files.readString(cluster.getLogFile(name)).substring(previousLength))
                    .as("the graceful stop of %s finished", name)
                    .contains("NodeProcess - stopped");
            waitForTraffic();
            cluster.startNode(name);
            assertThat(cluster.waitUntilReady(name, TIMEOUT)).isTrue();
        }
    }

    private void runUnderLoad(List<String> javaOptions, Steps steps) throws Exception {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(ClusterSpec.parseNodes(System.getProperty("nodes", "all=3"))
                                .withJavaOptions(javaOptions));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            try (ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT)) {
                IntStream.range(0, WORKER_COUNT).forEach(index -> workers.execute(() -> runWorker(client, index)));
                try {
                    waitForTraffic();
                    steps.runSteps(temporary.getCluster(), client);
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
