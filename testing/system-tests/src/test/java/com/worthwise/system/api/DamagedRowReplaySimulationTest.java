package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.worthwise.client.model.Operation;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.LogService;
import com.worthwise.log.message.LogCommand;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Damages a flushed row on every log replica after a crash, and in some tests also an entry of every write-ahead log. */
class DamagedRowReplaySimulationTest {
    private static final String FLUSHED_TITLE = "flushed title";
    private static final String LOST_TITLE = "lost title";
    private static final List<String> FEW_READERS = List.of("ann");

    private static final List<String> MANY_READERS =
            IntStream.range(0, 500).mapToObj("user:%050d"::formatted).toList();

    private final SimulatedApi api =
            new SimulatedApi(1, Map.of("log.initial_partition_count", "1", "store.retirement_grace", "3s"));
    private final SimulatedCluster cluster = api.cluster;
    private final TestWorkspace workspace = api.workspace;
    private final TestWorkspace otherWorkspace = new TestWorkspace(api.client, "other");
    private final List<String> logNodes = cluster.listNodes("log");
    private long lastVersion;

    enum ReplayBlocker {
        /** An entry before the damaged one replaces the damaged row. */
        DAMAGED_ENTRY,
        /** The recovery itself reads the damaged row. */
        DAMAGED_ENTRY_AND_ROW,
        /** An entry of format version 3 needs the damaged row. */
        LEGACY_ENTRY
    }

    @Test
    void patchOfALargeRowIsReplayed() {
        putAndFlushPage(MANY_READERS);
        workspace.patchDocument("page", Map.of("title", "new title")).requireSuccess();

        crashWithDamagedPage();

        assertOriginalOutcomes();
        assertPageField("title", "new title");
        assertPageField("text", "page text");
        workspace.verifyStores();
    }

    @Test
    void refusedWriteStaysRefusedAfterTheSourceVersionsAreLost() {
        putAndFlushPage(FEW_READERS);
        workspace
                .patchDocument("page", Map.of("title", "old title", "source_version", 4))
                .requireStatus(409);

        crashWithDamagedPage();

        assertAllReplicasFoundTheDamage();
        assertOriginalOutcomes();
        workspace
                .patchDocument("page", Map.of("title", "old title", "source_version", 4))
                .requireProblem(500, "document_damaged", "source");
        assertPageField("title", FLUSHED_TITLE);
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
    void versionedPatchOfALargeRowAffectsOnlyItsPage() {
        putAndFlushPage(MANY_READERS);
        patchWithSourceVersion();

        crashWithDamagedPage();

        assertOriginalOutcomes();
        assertPageField("title", "new title");
        assertPageField("source_version", "6");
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
    @CsvSource({
        "DAMAGED_ENTRY, false",
        "DAMAGED_ENTRY, true",
        "DAMAGED_ENTRY_AND_ROW, false",
        "DAMAGED_ENTRY_AND_ROW, true",
        "LEGACY_ENTRY, false",
        "LEGACY_ENTRY, true"
    })
    void blockedReplayWaitsForARecoveryThatReusesNoVersion(ReplayBlocker blocker, boolean crashesAfterRecovery) {
        putAndFlushPage(MANY_READERS);
        long earlierVersion = otherWorkspace.putText("earlier", "earlier text");
        appendBlockingEntry(blocker);
        patchWithSourceVersion();

        crashWithDamagedPage();
        otherWorkspace.getDocument("kept").requireProblem(503, "unavailable", "--accept-data-loss");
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
        // The entry of the edit has its row, but not its base text.
        workspace.putText("edited", text + "edit");
        workspace.patchDocument("page", Map.of("title", "other title")).requireSuccess();
        putLostPage();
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

    /** Each case takes every sixth disk operation, so that they run concurrently. */
    @CartesianTest
    @Execution(ExecutionMode.CONCURRENT)
    void recoveryRepeatedAfterACrashAtAnyDiskOperationAppliesEachCommandOnce(
            @CartesianTest.Enum(names = {"DAMAGED_ENTRY", "LEGACY_ENTRY"}) ReplayBlocker blocker,
            @CartesianTest.Values(ints = {1, 2, 3, 4, 5, 6}) int firstOperationCount) {
        int operationCount = firstOperationCount;
        while (new DamagedRowReplaySimulationTest().recoverWithCrash(blocker, operationCount)) {
            operationCount += 6;
        }
        assertThat(operationCount).isGreaterThan(firstOperationCount);
    }

    /** Returns false if the recovery finished before any log node reached its {@code operationCount}-th disk operation. */
    private boolean recoverWithCrash(ReplayBlocker blocker, int operationCount) {
        putAndFlushPage(MANY_READERS);
        long earlierVersion = otherWorkspace.putText("earlier", "earlier text");
        appendBlockingEntry(blocker);
        patchWithSourceVersion();
        crashWithDamagedPage();

        logNodes.forEach(node -> cluster.findProcess(node).crashAtDiskOperation(operationCount));
        AtomicBoolean replacementReported = new AtomicBoolean();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof HeartbeatRequest heartbeat
                    && heartbeat.getPartitionReplicasList().stream()
                            .anyMatch(status -> status.getPartition().getLostVersionsCount() > 0)) {
                replacementReported.set(true);
            }
            deliver.accept(message.payload());
        });
        Throwable failure = catchThrowable(this::forceRecovery);
        boolean interrupted = !replacementReported.get();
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
        return interrupted;
    }

    private void forceRecovery() {
        cluster.callNode(
                logNodes.getFirst(),
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder()
                        .setPartitionId(findPartitionId())
                        .build());
    }

    private void assertRecoveredOutcomes(long earlierVersion) {
        cluster.waitFor(Duration.ofSeconds(30));
        cluster.getOperator().waitUntilHealthy();

        assertPageField("title", "new title");
        assertReadersAreKept();
        assertThat(readOtherVersion("earlier")).isEqualTo(earlierVersion);
        assertThat(readOtherVersion("kept")).isGreaterThan(lastVersion);
        otherWorkspace.getDocument("deleted").requireStatus(404);
        assertThat(otherWorkspace.searchAllChunks().listHitValues("document_id"))
                .containsOnly("earlier", "kept");
        // The operator waits in simulated time, and this runs once for each disk operation of a recovery.
        Operation verification = cluster.getOperator()
                .waitForOperation(
                        cluster.getOperator().startOperation("verifications", Map.of()), Duration.ofMinutes(1));
        assertThat(verification.state()).isEqualTo("succeeded");
        assertThat(verification.result().countDifferences()).isZero();
    }

    @Test
    void rowIsRestoredFromTheTextReplicasOfAnUnflushedSplit() {
        IntStream.range(0, 20).forEach(index -> workspace.putText("d" + index, "text " + index));
        putAndFlushPage(MANY_READERS);
        api.splitShard("text");
        cluster.waitFor(Duration.ofSeconds(15));

        crashWithDamagedPage();

        assertAllReplicasFoundTheDamage();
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
        for (String node : logNodes) {
            assertThat(new String(getDisk(node).readPath(findDatabasePath()), StandardCharsets.ISO_8859_1))
                    .contains(FLUSHED_TITLE);
            getDisk(node).corruptRows(findDatabasePath(), selector);
            damageLostPageEntry(node);
        }
        startLogNodes();
    }

    private void appendBlockingEntry(ReplayBlocker blocker) {
        switch (blocker) {
            case DAMAGED_ENTRY -> {
                workspace.patchDocument("page", Map.of("title", "other title")).requireSuccess();
                putLostPage();
            }
            case DAMAGED_ENTRY_AND_ROW -> putLostPage();
            case LEGACY_ENTRY -> proposeLegacyStalePatch();
        }
    }

    /** No request creates such an entry, so it is proposed directly to the partition's Raft group. */
    private void proposeLegacyStalePatch() {
        WriteOperation patch = WriteOperation.newBuilder()
                .setKey(Keys.createDocumentKey(Keys.createWorkspaceKey(workspace.id()), "page"))
                .setSourceVersion(4)
                .setPatch(PatchDocument.newBuilder().setTitle("old title"))
                .build();
        LogCommand command = LogCommand.newBuilder()
                .setOrdersFields(true)
                .setTracksLostSources(true)
                .addOperations(patch.toByteString())
                .build();
        List<CompletableFuture<Boolean>> proposals = logNodes.stream()
                .map(node -> getRaftGroup(node).proposeCommand(command.toByteString(), Boolean.class))
                .toList();
        cluster.waitFor(Duration.ofSeconds(1));
        assertThat(proposals).extracting(Future::state).containsOnlyOnce(Future.State.SUCCESS);
    }

    private RaftGroup getRaftGroup(String node) {
        FieldSupport fields = FieldSupport.extraction();
        List<?> services = fields.fieldValue("services", List.class, cluster.getNode(node));
        LogService log = services.stream()
                .filter(LogService.class::isInstance)
                .map(LogService.class::cast)
                .findFirst()
                .orElseThrow();
        Object replica = ReflectionSupport.invokeMethod(
                ReflectionSupport.findMethod(LogService.class, "getReplica", long.class)
                        .orElseThrow(),
                log,
                findPartitionId());
        return fields.fieldValue("group", RaftGroup.class, replica);
    }

    private long findPartitionId() {
        return Long.parseLong(findDatabasePath().replaceAll("\\D", ""));
    }

    /** {@link #crashWithDamagedPage} damages the entry of this write. */
    private void putLostPage() {
        otherWorkspace
                .putDocument("lost", Map.of("text", "lost text", "title", LOST_TITLE))
                .requireSuccess();
    }

    private void damageLostPageEntry(String node) {
        SimulatedCluster.damageWalEntry(api.simulation, node, LOST_TITLE);
    }

    private void assertAllReplicasFoundTheDamage() {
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
