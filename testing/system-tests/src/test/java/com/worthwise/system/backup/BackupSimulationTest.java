package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static com.worthwise.system.backup.BackupCluster.createText;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.message.FencedWriteRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.operations.DataDirectorySearch;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class BackupSimulationTest {
    private static final String DOCUMENTS = "/v1/workspaces/notes/documents/";
    private static final RestoreRequest RESTORE = RestoreRequest.ofCluster(URL, null, false);

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    @Test
    void restoresVersionsKeysAndVectorsOfAnEarlierTimeIntoAnotherSize() {
        BackupCluster source = startSource();
        source.putPages("later-deleted", 2);
        String keyId = source.requireSuccess(
                        "POST", "/v1/admin/keys", Map.of("name", "revoked later", "scopes", List.of("read")))
                .path("key_id")
                .asText();
        source.requireSuccess("POST", "/v1/admin/keys", Map.of("name", "kept", "scopes", List.of("read")));
        JsonNode limits = source.requireSuccess("PUT", "/v1/admin/workspaces/limited/limits", Map.of("max_chunks", 0));
        source.requireOutcome("succeeded", "splits", Map.of("store", "log", "workspace_id", "notes"));
        editNotes(source);
        String time = source.flushBackup();
        List<JsonNode> content = source.listContent();
        source.requireSuccess("DELETE", "/v1/workspaces/later-deleted", null);
        source.requireSuccess("DELETE", "/v1/admin/keys/" + keyId, null);
        source.flushBackup();
        long lastVersion = source.putDocument("notes", "page-0", Map.of("text", "in no restore point"));

        BackupCluster target = new BackupCluster(2, "all=5", bucket, "log.initial_partition_count", "5");
        assertThat(target.restoreBackup(RestoreRequest.ofCluster(URL, time, false)))
                .contains(time)
                .endsWith("deleted later: later-deleted");

        assertThat(target.listContent()).containsExactlyElementsOf(content);
        assertThat(target.requireSuccess("GET", "/v1/admin/keys", null))
                .isEqualTo(source.requireSuccess("GET", "/v1/admin/keys", null));
        assertThat(target.requireSuccess("GET", "/v1/admin/workspaces/limited/limits", null))
                .isEqualTo(limits);
        assertThat(target.operator
                        .sendRequest("PUT", "/v1/workspaces/limited/documents/page", Map.of("text", "new"))
                        .status())
                .isEqualTo(403);
        target.verifyStores();
        assertThat(target.countEmbeddedChunks()).isZero();
        assertThat(target.putDocument("notes", "page-0", Map.of("text", "new"))).isGreaterThan(lastVersion);
    }

    @Test
    void namesEachMissingOrDamagedObjectAndContinuesOnceItIsBack() {
        BackupCluster source = startSource();
        editNotes(source);
        source.flushBackup();
        List<String> names = bucket.getObjects().keySet().stream()
                .filter(name -> name.startsWith("data/"))
                .toList();

        BackupCluster target = new BackupCluster(2, "all=3", bucket);
        Map<String, ByteString> intactObjects = new TreeMap<>();
        names.forEach(name -> intactObjects.put(
                name,
                bucket.getObjects().put(name, bucket.getObjects().get(name).concat(ByteString.copyFromUtf8("x")))));
        // The smallest object is the empty list of keys, without which a restore continues.
        String keyListName = Collections.min(
                names, Comparator.comparingInt(name -> intactObjects.get(name).size()));
        bucket.getObjects().put(keyListName, intactObjects.remove(keyListName));
        while (!intactObjects.isEmpty()) {
            String detail = target.requireOutcome("failed", "restores", RESTORE);
            String named = intactObjects.keySet().stream()
                    .filter(name -> detail.contains(name + " is damaged"))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(detail));
            assertThat(target.operator
                            .sendRequest("GET", DOCUMENTS + "page-0", null)
                            .status())
                    .isEqualTo(503);
            assertThat(target.operator
                            .sendRequest("PUT", DOCUMENTS + "page-0", Map.of("text", "early"))
                            .status())
                    .isEqualTo(503);
            bucket.getObjects().put(named, intactObjects.remove(named));
        }
        target.restoreBackup(RESTORE);
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());

        for (String name : names) {
            ByteString intact = bucket.getObjects().remove(name);
            assertThat(source.requireOutcome("failed", "backup/verifications", Map.of()))
                    .contains(name + " is missing");
            bucket.getObjects().put(name, intact);
        }
    }

    @Test
    void replacesTheObjectsThatAVerificationFindsMissing() {
        BackupCluster source = startSource();
        source.requireSuccess("POST", "/v1/admin/keys", Map.of("name", "kept", "scopes", List.of("read")));
        editNotes(source);
        source.flushBackup();
        bucket.getObjects().subMap("data/", "data0").clear();

        assertThat(source.requireOutcome("failed", "backup/verifications", Map.of()))
                .contains("is missing", "no longer needs them");
        source.requireWholeRestore(bucket);

        // The earlier restore points stay damaged. Once their batch of manifests is complete, they cause no further
        // base.
        IntStream.range(0, 16).forEach(_ -> source.flushBackup());
        source.requireOutcome("failed", "backup/verifications", Map.of());
        source.flushBackup();
        Set<String> names =
                Set.copyOf(bucket.getObjects().subMap("data/", "data0").keySet());
        source.requireOutcome("failed", "backup/verifications", Map.of());
        source.flushBackup();
        assertThat(bucket.getObjects().subMap("data/", "data0")).containsOnlyKeys(names);
    }

    @Test
    void replacesMissingObjectsAfterAChangeOfLeader() {
        BackupCluster source =
                new BackupCluster(1, "all=3", bucket, "backup.url", URL, "backup.max_bytes_per_second", "2KiB");
        source.putPages("notes", 10);
        source.flushBackup();
        bucket.getObjects().subMap("data/", "data0").clear();
        source.requireOutcome("failed", "backup/verifications", Map.of());

        String leaderName = source.requireSuccess("GET", "/v1/admin/cluster", null)
                .required("controller_leader")
                .asText();
        source.cluster.killNode(leaderName);
        source.cluster.startNode(leaderName);
        source.flushBackup();

        new BackupCluster(2, "all=1", bucket).restoreBackup(RESTORE);
    }

    @Test
    void statusIsNotHealthyAfterAFailedRestore() {
        startSource();
        bucket.getObjects().subMap("data/", "data0").clear();
        BackupCluster target = new BackupCluster(2, "all=3", bucket);
        target.requireOutcome("failed", "restores", RESTORE);
        target.cluster.waitFor(Duration.ofSeconds(30));

        int readStatus =
                target.operator.sendRequest("GET", DOCUMENTS + "page-0", null).status();
        boolean isHealthy = target.operator.findStatus("").orElseThrow().isHealthy();
        assertThat(isHealthy).as("isHealthy while a read gets %d", readStatus).isEqualTo(readStatus != 503);
    }

    @Test
    void nodesAreNotReadyUntilAFailedRestoreHasBeenRepeated() {
        startSource();
        Map<String, ByteString> dataObjects = new TreeMap<>(bucket.getObjects().subMap("data/", "data0"));
        bucket.getObjects().keySet().removeAll(dataObjects.keySet());
        BackupCluster target = new BackupCluster(2, "all=3", bucket);
        target.requireOutcome("failed", "restores", RESTORE);
        target.cluster.waitFor(Duration.ofSeconds(30));

        assertThat(target.cluster.getNode("node-1").isReadyForRequests()).isFalse();
        assertThat(target.operator.findStatus("").orElseThrow().problems())
                .anyMatch(problem -> problem.kind().equals("restore_incomplete"));

        bucket.getObjects().putAll(dataObjects);
        target.restoreBackup(RESTORE);
        target.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(target.cluster.getNode("node-1").isReadyForRequests()).isTrue();
        assertThat(target.operator.findStatus("").orElseThrow().problems()).isEmpty();
    }

    @Test
    void slowBasesCatchUpAndDoNotFailAfterAChangeOfLeader() {
        BackupCluster source = new BackupCluster(
                1,
                "all=3",
                bucket,
                "backup.url",
                URL,
                "backup.interval",
                "1s",
                "backup.retention",
                "100s",
                "backup.max_bytes_per_second",
                "2KiB");
        IntStream.range(0, 12).forEach(index -> source.putPages("notes-" + index, 10));
        source.flushBackup();
        int paragraphId = 1000;
        for (String name : source.cluster.listNodes("log")) {
            source.cluster.killNode(name);
            source.cluster.waitFor(Duration.ofSeconds(3));
            source.cluster.startNode(name);
            source.cluster.waitFor(Duration.ofSeconds(15));
            for (int second = 0; second < 60; second++) {
                source.putDocument(
                        "notes-" + second % 12,
                        "page-" + second % 7,
                        Map.of("text", createText(0, 1, 2, paragraphId++)));
                source.cluster.waitFor(Duration.ofSeconds(1));
                assertThat(source.getStatus().detail()).isEmpty();
            }
        }
        source.requireWholeRestore(bucket);
    }

    @Test
    void refusesAWrittenClusterAnotherModelAndATimeBeforeTheBackup() {
        BackupCluster source = startSource();
        assertThat(source.requireOutcome("failed", "restores", RESTORE)).contains("has been written");
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "embedder.dimensions", "128");
        assertThat(target.requireOutcome(
                        "failed", "restores", RestoreRequest.ofCluster(URL, "2001-01-01T00:00:00Z", false)))
                .contains("no restore point up to");
        assertThat(target.requireOutcome("failed", "restores", RESTORE))
                .contains("embedder.dimensions=64", "--skip-vectors");

        target.restoreBackup(new RestoreRequest(URL, null, false, true, null, null, false, false));
        target.verifyStores();
        assertThat(target.countEmbeddedChunks())
                .isEqualTo(source.countEmbeddedChunks())
                .isPositive();
    }

    @Test
    void servesAndReportsLagWhileTheBucketIsUnreachableOrFull() {
        BackupCluster source = startSource();
        for (SimulatedObjectStore.Faults faults :
                List.of(SimulatedObjectStore.Faults.UNREACHABLE, SimulatedObjectStore.Faults.FULL)) {
            bucket.setFaults(faults);
            assertThat(source.operator
                            .sendRequest(
                                    "PUT", DOCUMENTS + "full-" + faults.full(), Map.of("text", "during the outage"))
                            .status())
                    .isEqualTo(200);
            assertThat(source.requireOutcome("failed", "backup/flushes", Map.of()))
                    .contains("the simulated bucket");
            source.requireOutcome("succeeded", "compactions", Map.of());
            assertThat(source.getStatus().state()).isEqualTo("failing");
            assertThat(source.cluster.listNodes("log").stream()
                            .mapToDouble(name -> source.cluster
                                    .findProcess(name)
                                    .getMeterRegistry()
                                    .get("worthwise.backup.lag.seconds")
                                    .gauge()
                                    .value())
                            .sum())
                    .isGreaterThan(60);
            bucket.setFaults(SimulatedObjectStore.Faults.NONE);
            source.flushBackup();
            assertThat(source.getStatus().lagMs()).isLessThan(15_000);
        }

        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RESTORE);
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
        target.verifyStores();
        assertThat(target.countEmbeddedChunks()).isZero();
    }

    @Test
    void deletesRemovedContentWithinTheStatedTimeAndKeepsEveryRetainedPoint() {
        BackupCluster source = new BackupCluster(
                1, "all=3", bucket, "backup.url", URL, "backup.interval", "1s", "backup.retention", "100s");
        bucket.getObjects().put("data/0-foreign", ByteString.EMPTY);
        source.putPages("notes", 3);
        source.putDocument("removed", "secret-id", Map.of("title", "secret-title", "text", "text"));
        source.flushBackup();
        source.requireSuccess("DELETE", "/v1/workspaces/removed", null);
        Predicate<ByteString> hasSecret =
                object -> object.toString(StandardCharsets.ISO_8859_1).contains("secret-");

        source.cluster.waitFor(Duration.ofSeconds(95));
        assertThat(bucket.getObjects().values()).anyMatch(hasSecret);
        source.cluster.waitFor(Duration.ofSeconds(40));
        assertThat(bucket.getObjects().values()).noneMatch(hasSecret);

        assertThat(bucket.getObjects()).containsKey("data/0-foreign");
        source.requireOutcome("succeeded", "backup/verifications", Map.of());
        List<JsonNode> content = source.listContent();
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(
                URL,
                Instant.parse(source.getStatus().newestTime()).minusSeconds(99).toString(),
                false));
        assertThat(target.listContent()).containsExactlyElementsOf(content);
    }

    @Test
    void leavesTheBackupOfAnotherClusterAloneUntilItTakesItOver() {
        BackupCluster source = startSource();
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects());
        BackupCluster target = new BackupCluster(2, "all=3", bucket, "backup.url", URL, "backup.retention", "20s");
        target.cluster.waitFor(Duration.ofSeconds(60));
        assertThat(target.getStatus().state()).isEqualTo("foreign");
        assertThat(target.requireOutcome("failed", "backup/flushes", Map.of())).contains("another cluster");
        assertThat(bucket.getObjects()).isEqualTo(objects);

        target.restoreBackup(RestoreRequest.ofCluster(URL, null, true));
        target.putDocument("notes", "after", Map.of("text", "after the take-over"));
        target.flushBackup();

        objects = Map.copyOf(bucket.getObjects());
        source.cluster.waitFor(Duration.ofSeconds(15));
        assertThat(source.operator
                        .sendRequest("GET", DOCUMENTS + "page-0", null)
                        .status())
                .isEqualTo(503);
        assertThat(source.operator
                        .sendRequest("PUT", DOCUMENTS + "page-0", Map.of("text", "late"))
                        .status())
                .isEqualTo(503);
        assertThat(bucket.getObjects()).isEqualTo(objects);
        BackupCluster third = new BackupCluster(3, "all=1", bucket);
        third.restoreBackup(RESTORE);
        assertThat(third.listContent()).containsExactlyElementsOf(target.listContent());
    }

    @Test
    void restoresOneWorkspaceSoThatAReplayOfItsLaterChangesApplies() {
        BackupCluster source = startSource();
        editNotes(source);
        String time = source.flushBackup();
        List<JsonNode> records = removeVersions(source.listRecords("notes"));
        Map<String, Object> laterChange = Map.of("text", "later", "source_version", 9);
        long laterVersion = source.putDocument("notes", "versioned", laterChange);
        source.putDocument("notes", "added", Map.of("text", "later"));
        source.putDocument("other", "kept", Map.of("text", "later"));
        source.waitUntilEmbedded();
        long embeddedCount = source.countEmbeddedChunks();

        assertThat(source.requireOutcome(
                        "failed", "restores", RestoreRequest.ofWorkspace(URL, time, "notes", null, false)))
                .contains("--overwrite");
        assertThat(source.requireOutcome(
                        "failed", "restores", RestoreRequest.ofWorkspace(URL, time, "other", null, true)))
                .contains("does not exist");
        source.restoreBackup(RestoreRequest.ofWorkspace(URL, time, "notes", "copy", false));
        source.restoreBackup(RestoreRequest.ofWorkspace(URL, time, "notes", null, true));

        assertThat(removeVersions(source.listRecords("notes"))).containsExactlyElementsOf(records);
        assertThat(removeVersions(source.listRecords("copy"))).containsExactlyElementsOf(records);
        assertThat(source.listRecords("other")).hasSize(1);
        assertThat(source.requireSuccess("GET", DOCUMENTS + "versioned", null)
                        .path("version")
                        .asLong())
                .isGreaterThan(laterVersion);
        source.verifyStores();
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount);
        assertThat(source.sendUntilAnswered("PUT", DOCUMENTS + "page-2", Map.of("text", "stale", "source_version", 6))
                        .status())
                .isEqualTo(409);
        source.putDocument("notes", "versioned", laterChange);
        assertThat(source.requireSuccess("GET", DOCUMENTS + "versioned", null)
                        .path("text")
                        .asText())
                .isEqualTo("later");
    }

    @ParameterizedTest(name = "cancelled {0}")
    @ValueSource(booleans = {false, true})
    void refusesRequestsToAWorkspaceWhoseRestoreWasInterrupted(boolean cancelled) {
        BackupCluster source = startSource();
        List<JsonNode> records = removeVersions(source.listRecords("notes"));
        RestoreRequest restore = RestoreRequest.ofWorkspace(URL, source.flushBackup(), "notes", null, true);
        dropRestoredDocuments(source);
        String operationId = source.startOperation("restores", restore);
        source.waitForOperation(operationId, operation -> operation.detail().equals("writing the documents"));
        source.cluster.listNodes("log").forEach(source.cluster::killNode);
        // The restore resumes by itself, and fails for want of its objects.
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects().subMap("data/", "data0"));
        bucket.getObjects().keySet().removeAll(objects.keySet());
        source.cluster.getSimulation().getNetwork().removeInterceptor();
        source.cluster.listNodes("log").forEach(source.cluster::startNode);
        assertThat(source.waitForOperation(operationId, _ -> false)
                        .orElseThrow()
                        .detail())
                .contains("is missing");
        bucket.getObjects().putAll(objects);
        IntStream.range(0, 8).forEach(index -> source.putPages("other-" + index, 1));

        for (ApiConnection.Reply reply : List.of(
                source.operator.sendRequest("GET", DOCUMENTS + "page-0", null),
                source.operator.sendRequest("PUT", DOCUMENTS + "page-0", Map.of("text", "x")),
                source.operator.sendRequest(
                        "POST", "/v1/workspaces/notes/search", Map.of("query", "x", "principals", List.of("user"))))) {
            assertThat(reply.status()).as("%s", reply.parseTree()).isEqualTo(503);
            assertThat(reply.parseTree().toString()).contains("being restored");
        }
        assertThat(source.operator.findStatus("").orElseThrow().problems())
                .anyMatch(problem -> problem.detail().contains("workspace \"notes\" refuses requests"));
        assertThat(source.operator
                        .sendRequest("GET", "/v1/workspaces", null)
                        .parseTree()
                        .get("workspaces"))
                .filteredOn(entry -> entry.get("state").asText().equals("restoring"))
                .extracting(entry -> entry.get("workspace_id").asText())
                .containsExactly("notes");
        source.flushBackup();
        assertThat(source.requireOutcome(
                        "failed", "restores", RestoreRequest.ofWorkspace(URL, null, "notes", "copy", false)))
                .contains("was being restored");

        if (cancelled) {
            source.restoreBackup(new RestoreRequest(null, null, false, false, "notes", null, false, true));
            assertThat(source.operator
                            .sendRequest("GET", DOCUMENTS + "page-0", null)
                            .status())
                    .isEqualTo(410);
        } else {
            source.restoreBackup(restore);
            assertThat(removeVersions(source.listRecords("notes"))).containsExactlyElementsOf(records);
        }
    }

    @Test
    void resumesTheRestoreOfAWorkspaceAfterEveryNodeHasRestartedAndStaysReady() {
        BackupCluster source = startSource();
        List<JsonNode> records = removeVersions(source.listRecords("notes"));
        dropRestoredDocuments(source);
        String operationId =
                source.startOperation("restores", RestoreRequest.ofWorkspace(URL, null, "notes", null, true));
        List<String> names = source.cluster.listNodes("log");
        Predicate<Operation> isWriting = operation -> {
            assertThat(names).allMatch(name -> source.cluster.getNode(name).isReadyForRequests());
            return operation.detail().equals("writing the documents");
        };
        assertThat(source.waitForOperation(operationId, isWriting).orElseThrow().isRunning())
                .isTrue();

        names.forEach(source.cluster::killNode);
        source.cluster.getSimulation().getNetwork().removeInterceptor();
        names.forEach(source.cluster::startNode);

        assertThat(source.requireRestored(operationId)).contains("Documents: 10");
        assertThat(removeVersions(source.listRecords("notes"))).containsExactlyElementsOf(records);
    }

    @Test
    void doesNotRepeatTheRestoreOfAWorkspaceWhoseEndWasNotRecorded() {
        BackupCluster source = startSource();
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof RestoreRecord record
                    && record.getStatus().getState() == OperationStatus.State.SUCCEEDED)) {
                deliver.accept(message.payload());
            }
        });
        String operationId = source.startOperation(
                "restores", RestoreRequest.ofWorkspace(URL, source.flushBackup(), "notes", null, true));
        source.cluster.waitFor(Duration.ofSeconds(10));
        source.putDocument("notes", "later", Map.of("text", "after the restore"));
        assertThat(source.waitForOperation(operationId, _ -> true).orElseThrow().isRunning())
                .isTrue();

        source.cluster.listNodes("log").forEach(source.cluster::killNode);
        source.cluster.getSimulation().getNetwork().removeInterceptor();
        source.cluster.listNodes("log").forEach(source.cluster::startNode);

        source.requireRestored(operationId);
        assertThat(source.listRecords("notes")).hasSize(11);
    }

    @Test
    void reportsNoFailureAfterAFirstStart() {
        BackupCluster source = new BackupCluster(1, SimulatedCluster.SEPARATE_ROLES, bucket, "backup.url", URL);
        for (int count = 0; count < 25; count++) {
            assertThat(source.getStatus().state()).isIn("starting", "running");
            source.cluster.waitFor(Duration.ofMillis(200));
        }
        assertThat(source.getStatus().state()).isEqualTo("running");
    }

    @Test
    void fillsAVectorShardThatLostEveryReplicaFromTheBackup() {
        BackupCluster source = new BackupCluster(1, SimulatedCluster.SEPARATE_ROLES, bucket, "backup.url", URL);
        source.putPages("notes", 10);
        source.flushBackup();
        long embeddedCount = source.countEmbeddedChunks();

        List<String> names = source.cluster.listNodes("vector");
        names.forEach(source.cluster::killNode);
        names.forEach(source.cluster::emptyDisk);
        names.forEach(source.cluster::startNode);

        source.verifyStores();
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount).isPositive();
    }

    @Test
    void compactionDoesNotWaitAfterARebuildAndAWorkspaceRestore() {
        BackupCluster source = new BackupCluster(
                1,
                "log=1,text=1,metadata=1,vector=1,gateway=1",
                bucket,
                "backup.url",
                URL,
                "log.initial_partition_count",
                "1");
        source.putPages("notes", 1);
        source.putPages("other", 1);
        source.waitUntilEmbedded();
        String time = source.flushBackup();
        source.cluster.killNode("vector-1");
        source.cluster.emptyDisk("vector-1");
        source.cluster.startNode("vector-1");
        source.verifyStores();
        source.restoreBackup(RestoreRequest.ofWorkspace(URL, time, "notes", null, true));

        source.requireCompactionWithinAMinute();
    }

    @Test
    void compactionErasesTheVectorsThatARebuildHasNotUsed() {
        BackupCluster source =
                new BackupCluster(1, "log=1,text=1,metadata=1,vector=1,gateway=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.putDocument("removed", "secret-id", Map.of("text", "a page"));
        source.flushBackup();
        source.requireSuccess("DELETE", "/v1/workspaces/removed", null);
        source.cluster.killNode("vector-1");
        source.cluster.emptyDisk("vector-1");
        source.cluster.startNode("vector-1");
        source.verifyStores();

        source.requireOutcome("succeeded", "compactions", Map.of());

        SimulatedDisk disk = source.cluster.getSimulation().getDisk(SimulatedCluster.getAddress("vector-1"));
        assertThat(disk.listPaths())
                .noneMatch(path ->
                        DataDirectorySearch.decodeContent(disk.readPath(path)).contains("secret-id"));
    }

    /** Keeps the restore of a workspace in the phase that writes its documents. */
    private static void dropRestoredDocuments(BackupCluster source) {
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FencedWriteRequest request
                    && request.getWrite().getOperations(0).hasRestore())) {
                deliver.accept(message.payload());
            }
        });
    }

    private BackupCluster startSource() {
        BackupCluster source = new BackupCluster(1, "all=3", bucket, "backup.url", URL);
        source.putPages("notes", 10);
        source.flushBackup();
        return source;
    }

    /** Writes a delta and a patch, whose text is in an earlier object, and a tombstone and a document with source versions. */
    private static void editNotes(BackupCluster source) {
        source.putDocument("notes", "page-0", Map.of("text", createText(0, 1, 2, 3, 4, 5, 6, 1000)));
        source.requireSuccess("PATCH", DOCUMENTS + "page-1", Map.of("readers", List.of("ada")));
        source.requireSuccess("DELETE", DOCUMENTS + "page-2?source_version=7", null);
        source.putDocument("notes", "versioned", Map.of("text", "earlier", "source_version", 5));
        source.requireOutcome("succeeded", "compactions", Map.of());
    }

    private static List<JsonNode> removeVersions(List<JsonNode> records) {
        assertThat(records).isNotEmpty();
        return records.stream()
                .<JsonNode>map(record -> ((ObjectNode) record).without(List.of("version", "workspace_id")))
                .toList();
    }
}
