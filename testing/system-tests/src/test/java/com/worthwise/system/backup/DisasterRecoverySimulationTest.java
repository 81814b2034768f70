package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.testkit.history.ApiConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class DisasterRecoverySimulationTest {
    private static final RestoreRequest TAKE_OVER = RestoreRequest.ofCluster(URL, null, true);
    private static final String DOCUMENT_PATH = "/v1/workspaces/notes/documents/page";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final BackupCluster source = new BackupCluster(
            1,
            "log=5,text=2,metadata=2,vector=2,gateway=2",
            bucket,
            "backup.url",
            URL,
            "log.initial_partition_count",
            "1");
    private final List<JsonNode> expectedRecords;

    DisasterRecoverySimulationTest() {
        source.operator.waitUntilStable();
        source.cluster.waitFor(Duration.ofSeconds(10));
        source.putDocument("notes", "page", Map.of("text", "restricted", "readers", List.of("ada")));
        source.flushBackup();
        expectedRecords = source.listRecords("notes");
    }

    /** The former cluster writes until it refuses, and the new one must have each of those writes. */
    @Test
    void formerClusterRefusesWritesOnceATakeOverHasSucceeded() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        List<String> acknowledgedIds = new ArrayList<>();
        ApiConnection writer = source.cluster.createConnection();
        AtomicInteger sentCount = new AtomicInteger();
        writer.getLoop().scheduleRepeatedly(Duration.ofMillis(100), () -> {
            String documentId = "late-" + sentCount.incrementAndGet();
            writer.sendRequest("PUT", "/v1/workspaces/notes/documents/" + documentId, Map.of("text", "late"))
                    .thenAccept(reply -> {
                        if (reply.status() == 200) {
                            acknowledgedIds.add(documentId);
                        }
                    });
        });
        target.runAlongside(source);
        source.cluster.waitFor(Duration.ofSeconds(1));

        target.restoreBackup(TAKE_OVER);

        assertThat(sendLateWrite()).isEqualTo(503);
        assertThat(source.operator
                        .sendRequest("POST", "/v1/admin/keys", Map.of("name", "late", "scopes", List.of("read")))
                        .status())
                .isEqualTo(503);
        assertThat(target.operator.sendRequest("GET", DOCUMENT_PATH, null).status())
                .isEqualTo(200);
        assertThat(acknowledgedIds).hasSizeGreaterThan(5);
        assertThat(target.listRecords("notes"))
                .map(record -> record.path("document_id").asText())
                .containsAll(acknowledgedIds);
    }

    @ParameterizedTest(name = "silent for {0} s")
    @ValueSource(ints = {40, 1000})
    void takeOverWaitsForARunningClusterWhoseManifestIsLate(int silentSeconds) {
        source.putDocument("notes", "page", Map.of("text", "last"));
        List<String> logNames = source.cluster.listNodes("log");
        logNames.forEach(source.cluster::pauseNode);
        source.cluster
                .getSimulation()
                .schedule(Duration.ofSeconds(silentSeconds), () -> logNames.forEach(source.cluster::resumeNode));
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.runAlongside(source);

        String detail = target.restoreBackup(TAKE_OVER);

        assertThat(target.readText("notes", "page")).isEqualTo(silentSeconds == 40 ? "last" : "restricted");
        assertThat(detail.contains("has not backed up its last writes")).isEqualTo(silentSeconds != 40);
    }

    @ParameterizedTest(name = "paused {0}")
    @ValueSource(booleans = {false, true})
    void formerClusterRefusesWritesAfterARestartOrAPause(boolean paused) {
        List<String> names = source.listAllNodes();
        names.forEach(paused ? source.cluster::pauseNode : source.cluster::killNode);
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.runAlongside(source);
        target.restoreBackup(TAKE_OVER);
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofMillis(1500), false));

        names.forEach(paused ? source.cluster::resumeNode : source.cluster::startNode);

        for (int count = 0; count < 100; count++) {
            assertThat(sendLateWrite()).isNotEqualTo(200);
            source.cluster.waitFor(Duration.ofMillis(100));
        }
        assertThat(source.cluster.getNode("gateway-1").describeTimelineConflict())
                .contains("has replaced");
    }

    @Test
    @ExpectedToFail(
            value = "An unreachable bucket must not stop a cluster, and nothing else connects the two",
            withExceptions = KnownFailure.class)
    void formerClusterWithoutItsBucketRefusesWritesAfterATakeOver() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.restoreBackup(TAKE_OVER);

        bucket.setFaults(SimulatedObjectStore.Faults.UNREACHABLE);
        source.cluster.waitFor(Duration.ofSeconds(30));

        int status = sendLateWrite();
        KnownFailure.runAssertion(() -> assertThat(status).isNotEqualTo(200));
        assertThat(status).isEqualTo(503);
    }

    @Test
    void formerClusterRefusesLimitsAndWorkspaceRestores() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.runAlongside(source);
        target.restoreBackup(TAKE_OVER);

        assertThat(source.operator
                        .sendRequest("PUT", "/v1/admin/workspaces/notes/limits", Map.of("max_chunks", 1))
                        .status())
                .isEqualTo(503);
        assertThat(source.operator
                        .sendRequest(
                                "POST",
                                "/v1/admin/restores",
                                Map.of("from", URL, "workspace_id", "notes", "overwrite", true))
                        .status())
                .isEqualTo(503);
    }

    @Test
    void takeOverOfADamagedBackupLeavesTheFormerClusterServing() {
        bucket.getObjects().subMap("data/", "data0").replaceAll((_, object) -> object.substring(1));
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.runAlongside(source);

        assertThat(target.requireOutcome("failed", "restores", TAKE_OVER)).contains("is damaged", "not taken over");

        target.cluster.waitFor(Duration.ofSeconds(15));
        assertThat(sendLateWrite()).isEqualTo(200);
    }

    @Test
    void formerClusterTakesItsBackupBackOnAnOperatorsCommand() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.runAlongside(source);
        target.restoreBackup(TAKE_OVER);
        target.cluster.waitFor(Duration.ofSeconds(5));

        source.cluster.callNode(
                "log-1",
                TimelineMethods.ADOPT_NODE,
                AdoptNodeRequest.newBuilder()
                        .setNode("log-1")
                        .setAcceptDataLoss(true)
                        .build());

        assertThat(sendLateWrite()).isEqualTo(503);
        target.cluster.waitFor(Duration.ofSeconds(15));
        assertThat(target.operator.sendRequest("GET", DOCUMENT_PATH, null).status())
                .isEqualTo(503);
        assertThat(sendLateWrite()).isEqualTo(200);
        source.flushBackup();
    }

    @Test
    void supersededClusterNeitherInterruptsNorReplacesTheBackupOfItsSuccessor() {
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        source.runAlongside(target);
        String operationId = target.startOperation("restores", TAKE_OVER);
        source.cluster.waitFor(Duration.ofSeconds(60));
        target.requireRestored(operationId);
        target.putDocument("notes", "page", Map.of("text", "given up"));
        target.flushBackup();
        source.dropJobs(BackupJob::hasExport);

        source.cluster.callNode(
                "log-1",
                TimelineMethods.ADOPT_NODE,
                AdoptNodeRequest.newBuilder()
                        .setNode("log-1")
                        .setAcceptDataLoss(true)
                        .build());
        source.cluster.waitFor(Duration.ofSeconds(30));

        Set<String> names = Set.copyOf(bucket.getObjects().keySet());
        source.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(bucket.getObjects()).containsOnlyKeys(names);
        BackupCluster third = new BackupCluster(3, "all=1", bucket);
        third.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(third.listRecords("notes")).isEqualTo(expectedRecords);
    }

    @Test
    void secondReturnKeepsTheRestorePointsSinceTheFirst() {
        for (int index = 0; index < 2; index++) {
            source.dropJobs(_ -> false);
            source.putDocument("notes", "page", Map.of("text", "before take-over " + index));
            source.flushBackup();
            BackupCluster standby = new BackupCluster(2 + index, "all=1", bucket, "backup.url", URL);
            standby.restoreBackup(TAKE_OVER);
            // A binary search over all restore points would probe those of the first standby.
            for (int count = 0; count < (index == 0 ? 40 : 1); count++) {
                standby.flushBackup();
            }
            source.cluster.waitFor(Duration.ofSeconds(15));
            source.dropJobs(BackupJob::hasExport);
            source.cluster.callNode(
                    "log-1",
                    TimelineMethods.ADOPT_NODE,
                    AdoptNodeRequest.newBuilder()
                            .setNode("log-1")
                            .setAcceptDataLoss(true)
                            .build());
            source.cluster.waitFor(Duration.ofSeconds(30));
        }

        BackupCluster target = new BackupCluster(4, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(target.readText("notes", "page")).isEqualTo("before take-over 1");
    }

    @Test
    void unreachableBucketStopsNeitherARunningNorARestartedCluster() {
        for (SimulatedObjectStore.Faults faults : List.of(
                SimulatedObjectStore.Faults.UNREACHABLE,
                new SimulatedObjectStore.Faults(0, Duration.ofHours(1), false))) {
            bucket.setFaults(faults);
            for (int count = 0; count < 100; count++) {
                assertThat(sendLateWrite()).isEqualTo(200);
                source.cluster.waitFor(Duration.ofMillis(400));
            }
        }

        source.listAllNodes().forEach(source.cluster::killNode);
        source.listAllNodes().forEach(source.cluster::startNode);
        source.cluster.waitFor(Duration.ofSeconds(20));

        assertThat(sendLateWrite()).isEqualTo(200);
    }

    @Test
    void lostPartitionIsFilledFromTheBackup() {
        long embeddedCount = source.countEmbeddedChunks();
        long lostVersion = source.putDocument("other", "page", Map.of("text", ""));
        String operationId = forceRecovery(destroyPartition());

        assertThat(source.listRecords("notes")).isEqualTo(expectedRecords).hasSize(1);
        assertThat(source.requireRestored(operationId)).contains("acknowledged before");
        source.verifyStores();
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount);
        assertThat(source.putDocument("notes", "page", Map.of("text", "edited")))
                .isGreaterThan(lostVersion);
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
    }

    @ParameterizedTest(name = "object returns {0}")
    @ValueSource(booleans = {false, true})
    void lostPartitionRefusesRequestsWhileItsBackupIsDamaged(boolean objectsReturn) {
        long embeddedCount = source.countEmbeddedChunks();
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects().subMap("data/", "data0"));
        bucket.getObjects().keySet().removeAll(objects.keySet());
        String operationId = forceRecovery(destroyPartition());
        source.cluster.waitFor(Duration.ofSeconds(30));

        assertThat(sendLateWrite()).isEqualTo(503);
        assertThat(source.operator.findStatus("").orElseThrow().operations())
                .anyMatch(operation -> operation.detail().contains("is missing"));

        source.cluster.listNodes("log").forEach(source.cluster::killNode);
        if (objectsReturn) {
            bucket.getObjects().putAll(objects);
        } else {
            source.changeBackupUrl("");
        }
        source.cluster.listNodes("log").forEach(source.cluster::startNode);
        source.requireRestored(operationId);
        assertThat(source.listRecords("notes")).isEqualTo(objectsReturn ? expectedRecords : List.of());
        source.waitUntilEmbedded();
        assertThat(source.countEmbeddedChunks()).isEqualTo(embeddedCount);
        assertThat(sendLateWrite()).isEqualTo(200);
    }

    /** The controller's directory can lack a split that the backup has. */
    @Test
    void lostPartitionIsFilledFromTheChainsOfItsChildren() {
        source.putPages("other", 2);
        source.flushBackup();
        List<JsonNode> expectedContent = source.listContent();
        ClusterStatus.Shard partition = destroyPartition();
        divideNewestChain(Collections.max(
                List.of(Keys.createWorkspaceKey("notes"), Keys.createWorkspaceKey("other")), Keys::compareKeys));

        source.requireRestored(forceRecovery(partition));

        assertThat(source.listContent()).containsExactlyElementsOf(expectedContent);
        source.verifyStores();
    }

    @Test
    void writesThatATakeOverHasDiscardedNeverReturn() {
        String time = source.getStatus().newestTime();
        source.putDocument("notes", "page", Map.of("text", "discarded", "readers", List.of("*")));
        source.flushBackup();
        // No full copy ends, so the newest manifest stays that of the take-over.
        BackupCluster target =
                new BackupCluster(2, "all=5", bucket, "backup.url", URL, "log.initial_partition_count", "1");
        target.dropJobs(BackupJob::hasExport);
        target.restoreBackup(RestoreRequest.ofCluster(URL, time, true));
        target.operator.waitUntilStable();

        target.requireRestored(forceRecovery(target, destroyPartition(target)));

        assertThat(target.listRecords("notes")).isEqualTo(expectedRecords);
        BackupCluster third = new BackupCluster(3, "all=1", bucket);
        third.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(third.listRecords("notes")).isEqualTo(expectedRecords);
    }

    @ParameterizedTest(name = "new leader {0}")
    @ValueSource(booleans = {false, true})
    void restoreOfAWorkspaceFailsIfItsPartitionIsReplaced(boolean changesLeader) {
        RestoreRequest restore =
                new RestoreRequest(URL, source.getStatus().newestTime(), false, true, "notes", null, true, false);
        source.putDocument("notes", "page", Map.of("text", "vandalized"));
        source.flushBackup();
        source.dropJobs(BackupJob::hasExport);
        ClusterStatus.Shard partition = findPartition(source);
        List<String> memberNames =
                partition.replicas().stream().map(ClusterStatus.Replica::node).toList();
        source.electControllerLeader(source.cluster.listNodes("log").stream()
                .filter(name -> memberNames.contains(name) == changesLeader)
                .findFirst()
                .orElseThrow());
        source.cluster.listNodes("text").forEach(source.cluster::pauseNode);
        String operationId = source.startOperation("restores", restore);
        source.waitForOperation(operationId, operation -> operation.detail().equals("waiting for the stores"));

        destroyReplicas(source, partition);
        source.cluster.listNodes("text").forEach(source.cluster::resumeNode);
        source.requireRestored(forceRecovery(partition));

        Operation operation = source.waitForOperation(operationId, _ -> false).orElseThrow();
        assertThat(operation.state()).as("%s", operation).isEqualTo("failed");
        source.restoreBackup(restore);
        assertThat(source.readText("notes", "page")).isEqualTo("restricted");
    }

    @Test
    void recoveryAtANodeWithoutTheSettingFillsALostPartitionFromTheBackup() {
        ClusterStatus.Shard partition = destroyPartition();
        source.changeBackupUrl("");
        source.restartNode(partition.leader());
        source.changeBackupUrl(URL);

        assertThat(forceRecovery(partition)).isNotEmpty();

        assertThat(source.listRecords("notes")).isEqualTo(expectedRecords);
    }

    @Test
    void leaderWithoutTheSettingDoesNotGiveUpALostPartition() {
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects().subMap("data/", "data0"));
        bucket.getObjects().keySet().removeAll(objects.keySet());
        String operationId = forceRecovery(destroyPartition());
        source.changeBackupUrl("");
        source.restartNode("log-1");
        source.changeBackupUrl(URL);
        source.electControllerLeader("log-1");
        source.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(sendLateWrite()).isEqualTo(503);

        bucket.getObjects().putAll(objects);
        source.restartNode("log-1");
        source.requireRestored(operationId);
        assertThat(source.listRecords("notes")).isEqualTo(expectedRecords);
    }

    @Test
    void restoredClusterReplacesALostPartitionAboveTheVersionsOfItsBackup() {
        source.requireRestored(forceRecovery(destroyPartition()));
        source.putDocument("notes", "page", Map.of("text", "after a forced recovery"));
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=5", bucket, "log.initial_partition_count", "1");
        target.operator.waitUntilStable();
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        target.verifyStores();
        assertThat(target.countEmbeddedChunks()).isZero();
        long lostVersion = target.putDocument("notes", "page", Map.of("text", "lost"));
        target.operator.waitUntilStable();

        forceRecovery(target, destroyPartition(target));

        assertThat(target.putDocument("notes", "page", Map.of("text", "new"))).isGreaterThan(lostVersion);
    }

    private void divideNewestChain(ByteString splitKey) {
        SimulatedNode node = source.cluster.getSimulation().startNode("writer:1", Settings.DEFAULTS);
        Bucket writer = new Bucket(
                URI.create(URL),
                bucket.createClient(node),
                new Tasks(node.getTimer(), node.createRandom()),
                Runnable::run,
                node.getMeterRegistry().counter("uploaded"));
        BackupManifest newest = source.cluster.runOnLoop(node.getTimer(), writer::readNewestManifest);
        BackupManifest.Builder divided = newest.toBuilder()
                .setSequence(newest.getSequence() + 1)
                .setWriterId(1)
                .clearPartitions();
        for (KeyRange range : List.of(
                KeyRanges.createRange(ByteString.EMPTY, splitKey), KeyRanges.createRange(splitKey, ByteString.EMPTY))) {
            divided.addAllPartitions(Chains.selectRange(newest.getPartitionsList(), range));
        }
        source.cluster.runOnLoop(
                node.getTimer(), () -> writer.offerManifest(divided.build()).thenApply(_ -> true));
        assertThat(source.cluster
                        .runOnLoop(node.getTimer(), writer::readNewestManifest)
                        .getPartitionsList())
                .hasSize(2);
    }

    private int sendLateWrite() {
        return source.operator
                .sendRequest("PUT", DOCUMENT_PATH, Map.of("text", "late"))
                .status();
    }

    private ClusterStatus.Shard destroyPartition() {
        return destroyPartition(source);
    }

    private String forceRecovery(ClusterStatus.Shard partition) {
        return forceRecovery(source, partition);
    }

    private static ClusterStatus.Shard destroyPartition(BackupCluster source) {
        return destroyReplicas(source, findPartition(source));
    }

    private static ClusterStatus.Shard findPartition(BackupCluster source) {
        return source.operator.waitUntilHealthy().shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .findFirst()
                .orElseThrow();
    }

    private static ClusterStatus.Shard destroyReplicas(BackupCluster source, ClusterStatus.Shard partition) {
        for (ClusterStatus.Replica replica : partition.replicas()) {
            source.cluster.killNode(replica.node());
            source.cluster.emptyDisk(replica.node());
            source.cluster.startNode(replica.node());
        }
        source.cluster.waitFor(Duration.ofSeconds(15));
        return partition;
    }

    /** Returns the ID of the operation that fills the replacement. */
    private static String forceRecovery(BackupCluster source, ClusterStatus.Shard partition) {
        PartitionReplacement replacement = source.cluster.callNode(
                partition.leader(),
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder()
                        .setPartitionId(Long.parseLong(partition.shardId()))
                        .build());
        assertThat(replacement.getEmpty()).isTrue();
        source.cluster.waitFor(Duration.ofSeconds(30));
        return replacement.getRestoreOperationId();
    }
}
