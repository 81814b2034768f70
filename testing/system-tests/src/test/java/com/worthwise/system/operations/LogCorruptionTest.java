package com.worthwise.system.operations;

import static com.worthwise.system.operations.FileDamage.findOffset;
import static com.worthwise.system.operations.FileDamage.flipBit;
import static com.worthwise.system.operations.FileDamage.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.PageText;
import com.worthwise.system.cli.CommandResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** Flips bits in the files of real log replicas. The tests share one cluster, and each has its own workspace. */
@Timeout(600)
final class LogCorruptionTest {
    private static final int DOCUMENT_COUNT = 300;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> WORKSPACE_IDS = new ArrayList<>();
    private static TemporaryCluster temporary;
    private static LocalCluster cluster;
    private static List<ClusterFile.Node> nodes;

    private String workspaceId;
    private WorthwiseClient client;

    @BeforeAll
    static void startCluster() {
        temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("log+text+metadata+vector+gateway=3")
                .withSetting("log.initial_partition_count", "1"));
        cluster = temporary.getCluster();
        nodes = cluster.readClusterFile().nodes().stream()
                .filter(node -> node.roles().contains("log"))
                .toList();
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    @BeforeEach
    void putDocumentsAndStop(TestInfo test) {
        workspaceId = test.getTestMethod().orElseThrow().getName();
        WORKSPACE_IDS.add(workspaceId);
        client = cluster.createClient();
        try (ExecutorService executor = Executors.newFixedThreadPool(32)) {
            IntStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> putDocument(index), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        // Every replica must have applied the puts, and so have them in its files after the stop.
        long version =
                client.getWorkspace(workspaceId).orElseThrow().freshness().committedVersion();
        assertThat(Polling.waitUntil(
                        TIMEOUT,
                        () -> client.getAdmin().getClusterStatus(workspaceId).shards().stream()
                                .filter(shard -> shard.store().equals("log"))
                                .flatMap(shard -> shard.replicas().stream())
                                .allMatch(replica -> replica.appliedVersion() >= version)))
                .isTrue();
        cluster.stopCluster();
        assertThat(nodes)
                .allMatch(node -> IntStream.range(0, DOCUMENT_COUNT).allMatch(index -> hasIntactText(node, index)));
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void fillsAnEmptyDiskFromTwoReplicasWithDifferentDamagedTexts() {
        damageText(nodes.get(0), 10);
        damageText(nodes.get(1), 20);
        cluster.deleteNodeData(nodes.get(2).name());
        cluster.startCluster();

        checkDocuments(Set.of());
        waitUntilTextsAreIntact(10, 20);
    }

    @Test
    void scrubRepairsADifferentTextOnEachReplicaWithoutARequest() {
        IntStream.range(0, 3).forEach(index -> damageText(nodes.get(index), index));
        cluster.startCluster();

        waitUntilTextsAreIntact(0, 1, 2);
        checkDocuments(Set.of());
    }

    @Test
    void rebuildsAllReplicasFromEachOtherAfterDamageToTableBlocksAndTexts() {
        List<Integer> keyOrder = listIndexesInKeyOrder();
        for (int index = 0; index < 3; index++) {
            damageRow(nodes.get(index), keyOrder.get(120 * index));
            damageText(nodes.get(index), keyOrder.get(120 * ((index + 1) % 3)));
        }
        for (ClusterFile.Node node : nodes) {
            ByteString name = ByteString.copyFromUtf8(node.name());
            flipBit(
                    listFiles(Path.of(node.dataDir(), "raft/state/0")).stream()
                            .filter(file -> file.toString().endsWith(".sst") && findOffset(file, name) >= 0)
                            .sorted()
                            .findFirst()
                            .orElseThrow(),
                    name);
        }
        cluster.startCluster();

        checkDocuments(Set.of());
        waitUntilReplicasAreReplaced();
        waitUntilTextsAreIntact(keyOrder.get(0), keyOrder.get(120), keyOrder.get(240));
        checkDocuments(Set.of());
    }

    @Test
    void compactionThatMeetsDamageOnEveryReplicaSucceeds() throws InterruptedException {
        cluster.startCluster();
        checkDocuments(Set.of());
        List<Integer> keyOrder = listIndexesInKeyOrder();
        IntStream.range(0, 3).forEach(index -> damageRow(nodes.get(index), keyOrder.get(60 + 90 * index)));
        putDocument(DOCUMENT_COUNT);
        assertThat(client.getAdmin()
                        .waitForOperation(client.getAdmin().startCompaction(null), TIMEOUT)
                        .state())
                .isEqualTo("succeeded");
        cluster.stopCluster();
        cluster.startCluster();

        checkDocuments(Set.of());
        assertThat(client.getDocument(workspaceId, "d" + DOCUMENT_COUNT)).isPresent();
    }

    @Test
    void textThatNoReplicaCanReadFailsAloneAndCanBeReplaced() throws IOException {
        for (ClusterFile.Node node : nodes) {
            IntStream.of(5, 6, 7).forEach(index -> damageText(node, index));
        }
        removeStores();
        cluster.startCluster();

        checkDocuments(Set.of(5, 6, 7));
        checkDamageIsReported(3);
        CommandResult export = CommandResult.runOnCluster(cluster, "export", "--workspace", workspaceId);
        assertThat(export.output())
                .hasLineCount(DOCUMENT_COUNT - 1)
                .contains("\"line_count\":" + (DOCUMENT_COUNT - 3) + ",\"damaged_count\":3");
        assertThat(export.errors()).contains(workspaceId, "\"d5\"", "\"d6\"", "\"d7\"");
        assertThat(export.exitCode()).isEqualTo(1);
        putDocument(5);
        client.putDocument(workspaceId, "d6", DocumentWrite.ofText(createText(6)));
        long version =
                client.writeDocument(WriteOperation.delete(workspaceId, "d7")).version();
        assertThat(client.getDocument(workspaceId, "d5").orElseThrow().text()).isEqualTo(createText(5));
        assertThat(client.getDocument(workspaceId, "d6").orElseThrow().text()).isEqualTo(createText(6));
        assertThat(client.getDocument(workspaceId, "d7")).isEmpty();
        SearchRequest search = SearchRequest.ofQuery("page")
                .withTopK(1000)
                .withExact(true)
                .withMinVersion(version)
                .withTimeout(Duration.ofMinutes(1));
        assertThat(client.searchWorkspace(workspaceId, search).hits().stream()
                        .map(hit -> hit.documentId())
                        .distinct())
                .hasSize(DOCUMENT_COUNT - 1);
        checkNoDamageIsReported();
    }

    @Test
    void tableBlockThatNoReplicaCanReadCostsOnlyItsDocuments() throws IOException {
        // The first document shares its block with the row of the workspace.
        int damagedIndex = listIndexesInKeyOrder().getFirst();
        nodes.forEach(node -> damageRow(node, damagedIndex));
        removeStores();
        cluster.startCluster();
        assertThat(isLost(damagedIndex)).isTrue();
        waitUntilReplicasAreReplaced();

        Set<Integer> lostIndexes =
                IntStream.range(0, DOCUMENT_COUNT).filter(this::isLost).boxed().collect(Collectors.toSet());
        assertThat(lostIndexes).contains(damagedIndex).hasSizeLessThan(DOCUMENT_COUNT / 8);
        checkDocuments(lostIndexes);
        checkDamageIsReported(lostIndexes.size());
        assertThatThrownBy(() -> putDocument(damagedIndex)).hasMessageContaining("import --overwrite");
        client.restoreRecords(
                lostIndexes.stream()
                        .map(index -> DocumentRecord.ofFields("d" + index, createWrite(index))
                                .withWorkspaceId(workspaceId))
                        .toList(),
                true);
        checkDocuments(Set.of());
        checkNoDamageIsReported();
    }

    @Test
    void tableBlockThatNoReplicaCanReadIsRestoredFromTheTextStores() throws InterruptedException {
        cluster.startCluster();
        int damagedIndex = listIndexesInKeyOrder().get(DOCUMENT_COUNT / 2);
        DocumentWrite restricted = DocumentWrite.ofText(createText(damagedIndex))
                .withTitle(createTitle(damagedIndex))
                .withReaders(List.of("ann"));
        long version =
                client.putDocument(workspaceId, "d" + damagedIndex, restricted).version();
        assertThat(client.getAdmin()
                        .waitForOperation(client.getAdmin().startCompaction(null), TIMEOUT)
                        .state())
                .isEqualTo("succeeded");
        cluster.stopCluster();
        nodes.forEach(node -> damageRow(node, damagedIndex));
        cluster.startCluster();

        checkDocuments(Set.of());
        waitUntilReplicasAreReplaced();
        Document restored = client.getDocument(workspaceId, "d" + damagedIndex).orElseThrow();
        assertThat(restored.readers()).containsExactly("ann");
        assertThat(restored.version()).isEqualTo(version);
    }

    /** The status must report it after a restart, before any request has read a damaged document. */
    private void checkDamageIsReported(int damagedCount) {
        CommandResult verification = CommandResult.runOnCluster(cluster, "verify", "--workspace", workspaceId);
        assertThat(verification.output()).contains("failed: " + damagedCount + " documents have no intact copy");
        assertThat(verification.exitCode()).isEqualTo(1);
        cluster.stopCluster();
        cluster.startCluster();
        assertThat(Polling.waitUntil(TIMEOUT, this::isDamageInStatus)).isTrue();
    }

    /** A damaged block can also have held documents of another test's workspace, which the status would rightly report. */
    private void checkNoDamageIsReported() {
        for (String otherId : WORKSPACE_IDS) {
            if (!otherId.equals(workspaceId)) {
                client.deleteWorkspace(otherId);
            }
        }
        assertThat(Polling.waitUntil(TIMEOUT, () -> !isDamageInStatus())).isTrue();
        CommandResult verification = CommandResult.runOnCluster(cluster, "verify", "--workspace", workspaceId);
        assertThat(verification.exitCode()).as(verification.output()).isZero();
    }

    private boolean isDamageInStatus() {
        return CommandResult.runOnCluster(cluster, "status").output().contains("documents_damaged: ");
    }

    /** The stores then have no copy to offer, and must read every text from the log. */
    private void removeStores() throws IOException {
        for (ClusterFile.Node node : nodes) {
            Files.move(
                    Path.of(node.dataDir(), "store"), cluster.getDirectory().resolve(node.name() + "-" + workspaceId));
        }
    }

    private void putDocument(int index) {
        client.putDocument(workspaceId, "d" + index, createWrite(index));
    }

    private DocumentWrite createWrite(int index) {
        return DocumentWrite.ofText(createText(index))
                .withTitle(createTitle(index))
                .withSourceVersion(1);
    }

    private String createTitle(int index) {
        return "title " + index + " of " + workspaceId;
    }

    /** Every fifth text has enough chunks for its next put to become a delta. */
    private String createText(int index) {
        Random random = new Random(31L * index + workspaceId.hashCode());
        return random.ints(index % 5 == 0 ? 500 : 30, 0, 1_000_000)
                .mapToObj(word -> "w" + word)
                .collect(Collectors.joining(" ", "page ", ""));
    }

    private List<Integer> listIndexesInKeyOrder() {
        ByteString workspaceKey = Keys.createWorkspaceKey(workspaceId);
        return IntStream.range(0, DOCUMENT_COUNT)
                .boxed()
                .sorted(Comparator.comparing(
                        index -> Keys.createDocumentKey(workspaceKey, "d" + index), Keys::compareKeys))
                .toList();
    }

    private void checkDocuments(Set<Integer> lostIndexes) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            if (lostIndexes.contains(index)) {
                assertThat(isLost(index)).as("document %s is lost", index).isTrue();
            } else {
                Document document = client.getDocument(workspaceId, "d" + index).orElseThrow();
                assertThat(document.text()).isEqualTo(createText(index));
                assertThat(document.title()).isEqualTo(createTitle(index));
            }
        }
    }

    private boolean isLost(int index) {
        try {
            client.getDocument(workspaceId, "d" + index);
            return false;
        } catch (WorthwiseException e) {
            assertThat(e.getProblem().code()).isEqualTo("document_damaged");
            return true;
        }
    }

    private void waitUntilTextsAreIntact(int... indexes) {
        assertThat(Polling.waitUntil(
                        TIMEOUT,
                        () -> nodes.stream()
                                .allMatch(node -> IntStream.of(indexes).allMatch(index -> hasIntactText(node, index)))))
                .as("every replica has the texts again")
                .isTrue();
    }

    private static void waitUntilReplicasAreReplaced() {
        assertThat(Polling.waitUntil(
                        TIMEOUT,
                        () -> nodes.stream()
                                .allMatch(node -> NodeHttp.fetchUrl(node.url() + "/metrics")
                                                .body()
                                                .lines()
                                                .anyMatch(line -> line.matches(
                                                        "worthwise_raft_copied_bytes_total\\S* (\\d{6,}.*|.*E\\d+)"))
                                        && listFiles(Path.of(node.dataDir(), "raft/damaged"))
                                                .isEmpty())))
                .as("every replica has replaced its database")
                .isTrue();
    }

    private ByteString compressText(int index) {
        return PageText.compressText(createText(index).getBytes(StandardCharsets.UTF_8));
    }

    private boolean hasIntactText(ClusterFile.Node node, int index) {
        ByteString text = compressText(index);
        return listFiles(getStateDirectory(node)).stream().anyMatch(file -> findOffset(file, text) >= 0);
    }

    private void damageText(ClusterFile.Node node, int index) {
        flipBit(getStateDirectory(node), compressText(index));
    }

    private void damageRow(ClusterFile.Node node, int index) {
        flipBit(getStateDirectory(node), ByteString.copyFromUtf8(createTitle(index)));
    }

    private static Path getStateDirectory(ClusterFile.Node node) {
        return Path.of(node.dataDir(), "raft/state");
    }
}
