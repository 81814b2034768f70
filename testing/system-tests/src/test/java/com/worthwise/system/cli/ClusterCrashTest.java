package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kills real processes. The page cache survives that, so lost unsynced writes are left to the simulation. */
@Timeout(900)
final class ClusterCrashTest {
    private static final int WRITER_COUNT = 8;
    private static final int DOCUMENTS_PER_WRITER = 100;
    private static final int ROUND_COUNT = 2;
    private static final int ACKS_PER_ROUND = 3000;
    private static final String LEADER_REFUSAL = "the group has the leader";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Writes to its own workspace, one request at a time, until a request fails. */
    private static final class WorkspaceWriter {
        final String workspaceId;
        final Random random;
        /** An empty value is an acknowledged delete. */
        final Map<String, Optional<String>> acknowledgedTexts = new TreeMap<>();

        long highestVersion;
        WriteOperation unresolvedOperation;

        WorkspaceWriter(int index) {
            workspaceId = "workspace-" + index;
            random = new Random(index);
        }

        void writeUntilFailure(WorthwiseClient client, AtomicInteger ackCount) {
            while (true) {
                String documentId = "d" + random.nextInt(DOCUMENTS_PER_WRITER);
                unresolvedOperation = random.nextInt(8) == 0
                        ? WriteOperation.delete(workspaceId, documentId)
                        : WriteOperation.put(
                                workspaceId, documentId, DocumentWrite.ofText("page word" + random.nextLong()));
                try {
                    long version = client.writeDocument(unresolvedOperation).version();
                    assertThat(version).isGreaterThan(highestVersion);
                    highestVersion = version;
                } catch (WorthwiseException e) {
                    assertThat(e.getStatus()).isGreaterThanOrEqualTo(429);
                    return;
                }
                acknowledgedTexts.put(
                        documentId,
                        Optional.ofNullable(unresolvedOperation.fields().text()));
                ackCount.incrementAndGet();
            }
        }

        void checkWorkspace(WorthwiseClient client) {
            // A new write is ordered after the unresolved one, which is then either applied or lost for good.
            long version = client.writeDocument(
                            WriteOperation.delete(workspaceId, "marker").withSourceVersion(highestVersion))
                    .version();
            assertThat(version).isGreaterThan(highestVersion);
            highestVersion = version;
            Optional<String> unresolvedText =
                    Optional.ofNullable(unresolvedOperation.fields().text());
            if (readText(client, unresolvedOperation.documentId()).equals(unresolvedText)) {
                acknowledgedTexts.put(unresolvedOperation.documentId(), unresolvedText);
            }
            acknowledgedTexts.forEach((documentId, text) -> assertThat(readText(client, documentId))
                    .as("%s/%s", workspaceId, documentId)
                    .isEqualTo(text));
            SearchRequest request = SearchRequest.ofQuery("page")
                    .withTopK(1000)
                    .withExact(true)
                    .withMinVersion(version)
                    .withTimeout(Duration.ofMinutes(1));
            assertThat(client.searchWorkspace(workspaceId, request).hits())
                    .extracting(SearchResponse.Hit::text)
                    .containsExactlyInAnyOrderElementsOf(acknowledgedTexts.values().stream()
                            .flatMap(Optional::stream)
                            .toList());
        }

        private Optional<String> readText(WorthwiseClient client, String documentId) {
            return client.getDocument(workspaceId, documentId).map(Document::text);
        }
    }

    @Test
    void nodeKeepsServingAfterSighup() throws Exception {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            ClusterFile.Node node =
                    temporary.getCluster().readClusterFile().nodes().getFirst();
            Path logFile = temporary.getCluster().getLogFile(node.name());

            CommandResult.runProcess(logFile.getParent(), Map.of(), "sh", "-c", "kill -HUP " + node.pid())
                    .requireOutput();

            assertThat(ProcessHandle.of(node.pid()).orElseThrow().onExit()).failsWithin(Duration.ofSeconds(3));
            assertThat(client.writeDocument(WriteOperation.put("notes", "page", DocumentWrite.ofText("text")))
                            .version())
                    .isPositive();
            assertThat(logFile).content().doesNotContain("stopping");
        }
    }

    @Test
    void keepsEveryAcknowledgedWriteWhenAllProcessesAreKilled() throws Exception {
        List<WorkspaceWriter> writers =
                IntStream.range(0, WRITER_COUNT).mapToObj(WorkspaceWriter::new).toList();
        try (TemporaryCluster temporary =
                TemporaryCluster.startCluster(ClusterSpec.parseNodes(ClusterSpec.DEFAULT_NODES))) {
            LocalCluster cluster = temporary.getCluster();
            for (int round = 0; round < ROUND_COUNT; round++) {
                killUnderLoad(cluster, writers);
                CommandResult.runOnCluster(cluster, "cluster", "start").requireOutput();
                try (WorthwiseClient client = cluster.createClient()) {
                    writers.forEach(writer -> writer.checkWorkspace(client));
                }
                long liveCount = writers.stream()
                        .flatMap(writer -> writer.acknowledgedTexts.values().stream())
                        .filter(Optional::isPresent)
                        .count();
                assertThat(CommandResult.runOnCluster(cluster, "verify").requireOutput())
                        .contains(liveCount + " documents: 0 missing, 0 orphaned, 0 mismatched");
            }
        }
    }

    @Test
    void forcedRecoveryContinuesFromOneLogNode() {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(ClusterSpec.parseNodes("log=3,text+metadata+vector+gateway=1"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            client.putDocument("w", "before", DocumentWrite.ofText("written before"));
            // The leader has every acknowledged write.
            String survivor = client.getAdmin().getClusterStatus("w").shards().stream()
                    .filter(shard -> shard.store().equals("log"))
                    .findFirst()
                    .orElseThrow()
                    .leader();
            List<String> partitionIds = client.getAdmin().getClusterStatus(null).shards().stream()
                    .filter(shard -> shard.store().equals("log"))
                    .map(ClusterStatus.Shard::shardId)
                    .toList();
            assertThat(runRecovery(cluster, survivor, "--controller").errors()).contains(LEADER_REFUSAL);
            Stream.of("log-1", "log-2", "log-3")
                    .filter(name -> !name.equals(survivor))
                    .forEach(cluster::killNode);

            recoverOnceLeaderless(cluster, survivor, "--controller");
            for (String partitionId : partitionIds) {
                recoverOnceLeaderless(cluster, survivor, "--partition=" + partitionId);
            }
            long version = client.putDocument(
                            "w", "after", DocumentWrite.ofText("written after").withSourceVersion(1))
                    .version();
            assertThat(client.searchWorkspace(
                                    "w",
                                    SearchRequest.ofQuery("written")
                                            .withMinVersion(version)
                                            .withTimeout(Duration.ofMinutes(1)))
                            .hits())
                    .extracting(SearchResponse.Hit::documentId)
                    .containsExactlyInAnyOrder("before", "after");
        }
    }

    /** Recovery is refused until the survivor has noticed that its group lost the quorum. */
    private static void recoverOnceLeaderless(LocalCluster cluster, String node, String groupOption) {
        AtomicReference<CommandResult> result = new AtomicReference<>();
        Polling.waitUntil(TIMEOUT, () -> {
            result.set(runRecovery(cluster, node, groupOption));
            return !result.get().errors().contains(LEADER_REFUSAL);
        });
        result.get().requireOutput();
    }

    private static CommandResult runRecovery(LocalCluster cluster, String node, String groupOption) {
        return CommandResult.runOnCluster(cluster, "recover", "--node", node, groupOption, "--accept-data-loss");
    }

    private static void killUnderLoad(LocalCluster cluster, List<WorkspaceWriter> writers) throws Exception {
        AtomicInteger ackCount = new AtomicInteger();
        try (WorthwiseClient client = cluster.readClusterFile()
                        .createClientBuilder()
                        .setRetryTimeout(Duration.ofSeconds(5))
                        .build();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            writers.forEach(writer -> tasks.add(executor.submit(() -> writer.writeUntilFailure(client, ackCount))));
            boolean loaded = Polling.waitUntil(TIMEOUT, () -> ackCount.get() >= ACKS_PER_ROUND);
            cluster.killCluster();
            for (Future<?> task : tasks) {
                task.get();
            }
            assertThat(loaded)
                    .as("%s acknowledged writes before the kill", ackCount)
                    .isTrue();
        }
    }
}
