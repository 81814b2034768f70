package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.AdminClient;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Removes content from a cluster of real processes, and searches all of their files for it. */
@Timeout(600)
final class ErasureTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Pattern SECRET = Pattern.compile("secret_[a-z]+_");
    private static final String KEPT_WORKSPACE = "kept";
    private static final String DELETED_WORKSPACE = "deleted";
    private static final String LONG_TEXT = IntStream.range(0, 12)
            .mapToObj(index -> ("paragraph" + index + " ").repeat(60).strip())
            .collect(Collectors.joining("\n\n"));
    private static final String EDITED_TEXT = "harmless " + LONG_TEXT;

    @Test
    void compactionErasesEveryNodeAlsoOneThatReturnsOrIsDrained() throws InterruptedException {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(createSpec(4).withSetting("repair.delay", "1s"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            AdminClient admin = client.getAdmin();
            List<ClusterFile.Node> nodes = cluster.readClusterFile().nodes();
            writeSecrets(client, nodes);
            requireSuccess(admin, admin.startSplit("metadata", DELETED_WORKSPACE));
            requireSuccess(admin, admin.startSplit("log", DELETED_WORKSPACE));
            requireSuccess(admin, admin.startCompaction(null));
            assertThat(findSecrets(nodes)).as("live content").hasSize(10);

            client.deleteWorkspace(DELETED_WORKSPACE);
            requireSuccess(admin, admin.startCompaction(DELETED_WORKSPACE));
            assertThat(findSecrets(nodes)).doesNotContainKeys("secret_id_", "secret_reader_", "secret_workspacetext_");

            // A stored vector is not recognizable, but the hash of its chunk, which is stored with it, is.
            byte[] chunkHash = HexFormat.of()
                    .parseHex(client.getDocument(KEPT_WORKSPACE, "replaced")
                            .orElseThrow()
                            .chunks()
                            .getFirst()
                            .chunkHash());
            Pattern chunkHashPattern =
                    Pattern.compile(new String(chunkHash, StandardCharsets.ISO_8859_1), Pattern.LITERAL);
            assertThat(DataDirectorySearch.findMatches(cluster.getDirectory(), chunkHashPattern))
                    .isNotEmpty();
            removeDocumentSecrets(client);
            requireSuccess(admin, admin.startCompaction(null));
            assertThat(DataDirectorySearch.findMatches(cluster.getDirectory(), chunkHashPattern))
                    .isEmpty();
            assertThat(findSecrets(nodes)).isEmpty();

            client.putDocument(KEPT_WORKSPACE, "late", DocumentWrite.ofText("secret_late_"));
            requireSuccess(admin, admin.startCompaction(KEPT_WORKSPACE));
            ClusterFile.Node returning = findNodeWithSecrets(nodes);
            cluster.stopNode(returning.name());
            client.deleteDocument(KEPT_WORKSPACE, "late");
            assertThat(admin.waitForOperation(admin.startCompaction(KEPT_WORKSPACE), TIMEOUT)
                            .detail())
                    .contains(returning.name(), "down");
            cluster.startNode(returning.name());
            waitUntilErased(nodes);

            client.putDocument(KEPT_WORKSPACE, "live", DocumentWrite.ofText("secret_live_"));
            ClusterFile.Node drained = findNodeWithSecrets(nodes);
            requireSuccess(admin, admin.startDrain(drained.name()));
            assertThat(findSecrets(List.of(drained))).isEmpty();
            assertLiveContentIsIntact(client);
        }
    }

    @Test
    void erasesWithoutARequestAcrossACrashOfAllNodes() throws InterruptedException {
        try (TemporaryCluster temporary =
                        TemporaryCluster.startCluster(createSpec(3).withSetting("erasure.max_delay", "20s"));
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            List<ClusterFile.Node> nodes = cluster.readClusterFile().nodes();
            writeSecrets(client, nodes);

            client.deleteWorkspace(DELETED_WORKSPACE);
            removeDocumentSecrets(client);
            cluster.killCluster();
            cluster.startCluster();

            waitUntilErased(nodes);
            assertLiveContentIsIntact(client);
        }
    }

    private static ClusterSpec createSpec(int nodeCount) {
        return ClusterSpec.parseNodes("all=" + nodeCount).withSetting("log.initial_partition_count", "1");
    }

    private static void writeSecrets(WorthwiseClient client, List<ClusterFile.Node> nodes) {
        List<WriteOperation> puts = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            puts.add(WriteOperation.put(
                    KEPT_WORKSPACE, "page-" + index, DocumentWrite.ofText("ordinary text " + index)));
            puts.add(WriteOperation.put(
                    DELETED_WORKSPACE,
                    "secret_id_" + index,
                    DocumentWrite.ofText("secret_workspacetext_ " + index).withReaders(List.of("secret_reader_"))));
        }
        client.writeBatch(puts);
        client.putDocument(
                KEPT_WORKSPACE,
                "deleted",
                DocumentWrite.ofText("secret_deletedtext_").withTitle("secret_deletedtitle_"));
        client.putDocument(KEPT_WORKSPACE, "replaced", DocumentWrite.ofText("secret_replacedtext_"));
        client.putDocument(KEPT_WORKSPACE, "edited", DocumentWrite.ofText("secret_editedtext_ " + LONG_TEXT));
        client.putDocument(KEPT_WORKSPACE, "blocks", DocumentWrite.ofText("secret_blocktext_ " + LONG_TEXT.repeat(10)));
        client.putDocument(
                KEPT_WORKSPACE,
                "patched",
                DocumentWrite.ofText("text")
                        .withTitle("secret_title_")
                        .withAttributes(Map.of("label", "secret_attribute_")));
        assertThat(findSecrets(nodes)).hasSize(10);
    }

    private static void removeDocumentSecrets(WorthwiseClient client) {
        client.putDocument(KEPT_WORKSPACE, "blocks", DocumentWrite.ofText("harmless " + LONG_TEXT.repeat(10)));
        client.deleteDocument(KEPT_WORKSPACE, "deleted");
        client.putDocument(KEPT_WORKSPACE, "replaced", DocumentWrite.ofText("other text"));
        client.putDocument(KEPT_WORKSPACE, "edited", DocumentWrite.ofText(EDITED_TEXT));
        client.patchDocument(
                KEPT_WORKSPACE,
                "patched",
                DocumentWrite.EMPTY.withTitle("title").withAttributes(Map.of()));
    }

    private static void assertLiveContentIsIntact(WorthwiseClient client) throws InterruptedException {
        assertThat(client.getDocument(KEPT_WORKSPACE, "edited").orElseThrow().text())
                .isEqualTo(EDITED_TEXT);
        String nextText = EDITED_TEXT + " appended";
        long version = client.putDocument(KEPT_WORKSPACE, "edited", DocumentWrite.ofText(nextText))
                .version();
        assertThat(client.getDocument(KEPT_WORKSPACE, "edited").orElseThrow().text())
                .isEqualTo(nextText);
        SearchResponse response = client.searchWorkspace(
                KEPT_WORKSPACE,
                SearchRequest.ofQuery("paragraph5").withMinVersion(version).withTimeout(Duration.ofSeconds(30)));
        assertThat(response.hits().getFirst().text()).contains("paragraph5").isSubstringOf(nextText);
        assertThat(requireSuccess(client.getAdmin(), client.getAdmin().startVerification(null))
                        .result()
                        .countDifferences())
                .isZero();
    }

    private static Operation requireSuccess(AdminClient admin, String operationId) throws InterruptedException {
        Operation operation = admin.waitForOperation(operationId, TIMEOUT);
        assertThat(operation.state()).as(operation.detail()).isEqualTo("succeeded");
        return operation;
    }

    private static void waitUntilErased(List<ClusterFile.Node> nodes) {
        Polling.waitUntil(TIMEOUT, () -> findSecrets(nodes).isEmpty());
        assertThat(findSecrets(nodes)).isEmpty();
    }

    private static ClusterFile.Node findNodeWithSecrets(List<ClusterFile.Node> nodes) {
        return nodes.stream()
                .filter(node -> !findSecrets(List.of(node)).isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private static Map<String, Set<Path>> findSecrets(List<ClusterFile.Node> nodes) {
        Map<String, Set<Path>> filesBySecret = new TreeMap<>();
        nodes.forEach(node -> filesBySecret.putAll(DataDirectorySearch.findMatches(Path.of(node.dataDir()), SECRET)));
        return filesBySecret;
    }
}
