package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damages a flushed row on every log replica after a crash, so that later entries are replayed against its replacement. */
class DamagedRowReplaySimulationTest {
    private static final String FLUSHED_TITLE = "flushed title";
    private static final List<String> FEW_READERS = List.of("ann");

    /** A row with these readers is too large for a hint. */
    private static final List<String> MANY_READERS =
            IntStream.range(0, 500).mapToObj("user:%050d"::formatted).toList();

    private final SimulatedApi api =
            new SimulatedApi(1, Map.of("log.initial_partition_count", "1", "store.retirement_grace", "3s"));
    private final SimulatedCluster cluster = api.cluster;
    private final TestWorkspace workspace = api.workspace;
    private final TestWorkspace otherWorkspace = new TestWorkspace(api.client, "other");
    private final List<String> logNodes = cluster.listNodes("log");
    private long lastVersion;

    @Test
    void patchWithoutAHintIsReplayedOnTheRowOfATextStore() {
        putAndFlushPage(MANY_READERS);
        workspace.patchDocument("page", Map.of("title", "new title")).requireSuccess();

        crashWithDamagedPage();

        assertOriginalOutcomes();
        assertPageField("title", "new title");
        assertPageField("text", "page text");
        workspace.verifyStores();
    }

    @Test
    void hintOfARefusedWriteRestoresTheSourceVersions() {
        workspace
                .putDocument("large", Map.of("text", "large text", "title", FLUSHED_TITLE, "readers", MANY_READERS))
                .requireSuccess();
        putAndFlushPage(FEW_READERS);
        // The replay of this entry finds the damage, so no replica applies the next one first.
        workspace.patchDocument("large", Map.of("title", "new title")).requireSuccess();
        workspace
                .patchDocument("page", Map.of("title", "old title", "source_version", 4))
                .requireStatus(409);

        crashWithDamagedPage();

        assertOriginalOutcomes();
        patchWithSourceVersion();
    }

    @Test
    void unconditionalDeleteOfALostRowIsReplayed() {
        putAndFlushPage(MANY_READERS);
        workspace.deleteDocument("page").requireSuccess();

        crashWithDamagedPage();

        assertOriginalOutcomes();
        workspace.getDocument("page").requireStatus(404);
    }

    @Test
    @ExpectedToFail("Only the damaged row had the source versions that decided the patch")
    void versionedPatchWithoutAHintAffectsOnlyItsPage() {
        putAndFlushPage(MANY_READERS);
        patchWithSourceVersion();

        crashWithDamagedPage();

        assertOriginalOutcomes();
    }

    @Test
    void putAfterADeleteOfALostRowKeepsTheReaders() {
        putAndFlushPage(MANY_READERS);
        workspace.deleteDocument("page").requireSuccess();
        workspace.putDocument("page", Map.of("text", "new text")).requireSuccess();

        crashWithDamagedPage();

        assertReadersAreKept();
    }

    @Test
    @ExpectedToFail("Only the damaged row had the readers, because the leader read it before the delete")
    void putInOneBatchWithTheDeleteOfALostRowKeepsTheReaders() {
        putAndFlushPage(MANY_READERS);
        List<Map<String, Object>> operations = List.of(
                workspace.createOperation("delete", "page"),
                workspace.createOperation("put", "page", "text", "new text"));
        workspace.writeOperations(operations.size(), operations::get);

        crashWithDamagedPage();

        assertReadersAreKept();
    }

    private void assertReadersAreKept() {
        assertThat(workspace
                        .getDocument("page")
                        .requireSuccess()
                        .path("readers")
                        .size())
                .isEqualTo(MANY_READERS.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unknownOutcomeWaitsForARecoveryThatReusesNoVersion(boolean crashesAfterRecovery) {
        putAndFlushPage(MANY_READERS);
        long earlierVersion = otherWorkspace.putText("earlier", "earlier text");
        patchWithSourceVersion();

        crashWithDamagedPage();
        otherWorkspace.getDocument("kept").requireProblem(503, "unavailable", "documentId=page");
        restartLogNodes();
        otherWorkspace.getDocument("kept").requireProblem(503, "unavailable", "--accept-data-loss");

        forceRecovery();
        if (crashesAfterRecovery) {
            logNodes.forEach(cluster::killNode);
            startLogNodes();
        }
        assertRecoveredOutcomes(earlierVersion);
    }

    @Test
    void textThatOnlyTheStoresHaveSurvivesTheirResetAfterARecovery() {
        String text = String.join(
                " ", new Random(1).longs(800).mapToObj(Long::toHexString).toList());
        workspace
                .putDocument("edited", Map.of("text", text, "title", FLUSHED_TITLE))
                .requireSuccess();
        putAndFlushPage(MANY_READERS);
        // The replay of this entry finds the damage. The hint of the edit then restores its row, but not its base text.
        workspace.patchDocument("page", Map.of("title", "other title")).requireSuccess();
        workspace.putText("edited", text + "edit");
        patchWithSourceVersion();
        crashWithDamagedPage();
        otherWorkspace.getDocument("kept").requireProblem(503, "unavailable", "--accept-data-loss");

        // The state copies of the other members could fetch the text just before the reset.
        List<String> otherNodes = logNodes.subList(1, logNodes.size());
        otherNodes.forEach(cluster::killNode);
        forceRecovery();
        cluster.waitFor(Duration.ofSeconds(5));
        otherNodes.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(workspace.getDocument("edited").requireSuccess().path("text").asText())
                .isEqualTo(text + "edit");
        workspace.verifyStores();
    }

    @Test
    void recoveryRepeatedAfterACrashAtAnyDiskOperationAppliesEachCommandOnce() {
        int operationCount = 1;
        while (new DamagedRowReplaySimulationTest().recoverWithCrash(operationCount)) {
            operationCount++;
        }
        assertThat(operationCount).isGreaterThan(1);
    }

    /** Returns false if the recovery finished before any log node reached its {@code operationCount}-th disk operation. */
    private boolean recoverWithCrash(int operationCount) {
        putAndFlushPage(MANY_READERS);
        long earlierVersion = otherWorkspace.putText("earlier", "earlier text");
        patchWithSourceVersion();
        crashWithDamagedPage();

        logNodes.forEach(node -> cluster.findProcess(node).crashAtDiskOperation(operationCount));
        Throwable failure = catchThrowable(this::forceRecovery);
        if (logNodes.stream().allMatch(node -> cluster.findProcess(node) != null)) {
            assertThat(failure).isNull();
            return false;
        }
        logNodes.forEach(cluster::killNode);
        startLogNodes();
        if (otherWorkspace.getDocument("kept").status() == 503) {
            forceRecovery();
        }

        assertRecoveredOutcomes(earlierVersion);
        return failure != null;
    }

    private void forceRecovery() {
        cluster.callNode(
                logNodes.getFirst(),
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder()
                        .setPartitionId(Long.parseLong(findDatabasePath().replaceAll("\\D", "")))
                        .build());
    }

    private void assertRecoveredOutcomes(long earlierVersion) {
        cluster.waitFor(Duration.ofSeconds(30));
        cluster.getOperator().waitUntilHealthy();

        assertThat(readOtherVersion("earlier")).isEqualTo(earlierVersion);
        assertThat(readOtherVersion("kept")).isGreaterThan(lastVersion);
        otherWorkspace.getDocument("deleted").requireStatus(404);
        assertThat(otherWorkspace.searchAllChunks().listHitValues("document_id"))
                .containsOnly("earlier", "kept");
        workspace.verifyStores();
        otherWorkspace.verifyStores();
    }

    @Test
    void rowIsRestoredFromTheTextReplicasOfAnUnflushedSplit() {
        IntStream.range(0, 20).forEach(index -> workspace.putText("d" + index, "text " + index));
        putAndFlushPage(MANY_READERS);
        // The replay of this entry finds the damage, so no replica applies the split first.
        workspace.deleteDocument("page", "If-Match", "\"1\"").requireStatus(412);
        api.splitShard("text");
        cluster.waitFor(Duration.ofSeconds(15));

        crashWithDamagedPage();

        assertPageField("text", "page text");
        workspace.verifyStores();
    }

    private void putAndFlushPage(List<String> readers) {
        workspace
                .putDocument(
                        "page",
                        Map.of("text", "page text", "title", FLUSHED_TITLE, "readers", readers, "source_version", 5))
                .requireSuccess();
        api.waitUntilSettled();
        restartLogNodes();
        logNodes.forEach(node -> getDisk(node).disableRandomFlush(findDatabasePath()));
    }

    private void patchWithSourceVersion() {
        workspace
                .patchDocument("page", Map.of("title", "new title", "source_version", 6))
                .requireSuccess();
    }

    /** A graceful stop flushes the databases. */
    private void restartLogNodes() {
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.stopNodes(logNodes);
        startLogNodes();
    }

    private void startLogNodes() {
        logNodes.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(30));
    }

    /** Precedes the crash with writes whose outcomes depend on the version counter. */
    private void crashWithDamagedPage() {
        BiPredicate<byte[], byte[]> selector =
                (_, value) -> new String(value, StandardCharsets.ISO_8859_1).contains(FLUSHED_TITLE);
        long version = otherWorkspace.putText("deleted", "secret text");
        otherWorkspace
                .deleteDocument("deleted", "If-Match", "\"" + version + "\"")
                .requireSuccess();
        lastVersion = otherWorkspace.putText("kept", "kept text");
        api.waitUntilSettled();
        logNodes.forEach(cluster::killNode);
        logNodes.forEach(node -> getDisk(node).corruptRows(findDatabasePath(), selector));
        startLogNodes();
        assertThat(cluster.sumCounter("worthwise.raft.corruptions")).isEqualTo(logNodes.size());
    }

    private void assertOriginalOutcomes() {
        otherWorkspace.getDocument("deleted").requireStatus(404);
        assertThat(readOtherVersion("kept")).isEqualTo(lastVersion);
    }

    private void assertPageField(String name, String expected) {
        assertThat(workspace.getDocument("page").requireSuccess().path(name).asText())
                .isEqualTo(expected);
    }

    private long readOtherVersion(String documentId) {
        return otherWorkspace
                .getDocument(documentId)
                .requireSuccess()
                .path("version")
                .asLong();
    }

    private String findDatabasePath() {
        return getDisk(logNodes.getFirst()).listPaths().stream()
                .filter(path -> path.matches("raft/state/[1-9]\\d*"))
                .findFirst()
                .orElseThrow();
    }

    private SimulatedDisk getDisk(String node) {
        return api.simulation.getDisk(SimulatedCluster.getAddress(node));
    }
}
