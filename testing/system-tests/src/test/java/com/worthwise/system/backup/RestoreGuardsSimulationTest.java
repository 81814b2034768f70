package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.simulator.SimulatedObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class RestoreGuardsSimulationTest {
    private static final RestoreRequest DRILL = RestoreRequest.ofCluster(URL, null, false);
    private static final RestoreRequest TAKE_OVER = RestoreRequest.ofCluster(URL, null, true);

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    /** A new cluster whose {@code backup.url} is mistyped or unmounted writes restore points of its own there. */
    @Test
    void refusesARestorePointWithoutWrites() {
        BackupCluster target = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        target.flushBackup();

        assertThat(target.requireOutcome("failed", "restores", TAKE_OVER)).contains(URL, "has no writes");
    }

    @Test
    void takesOverFromAnOutdatedDrillOnlyWithAnExplicitTime() {
        BackupCluster source = startSource();
        String drillTime = source.getStatus().newestTime();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.requireSuccess("PATCH", "/v1/workspaces/notes/documents/page-0", Map.of("title", "later"));
        source.flushBackup();
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects());

        assertThat(drill.requireOutcome("failed", "restores", TAKE_OVER)).contains("later writes", "--at " + drillTime);
        assertThat(bucket.getObjects()).isEqualTo(objects);

        drill.restoreBackup(RestoreRequest.ofCluster(URL, drillTime, true));
        drill.flushBackup();
        assertThat(drill.getStatus().state()).isEqualTo("running");
    }

    @Test
    void takesOverFromADrillThatHasEveryWrite() {
        BackupCluster source = startSource();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.flushBackup();

        drill.restoreBackup(TAKE_OVER);

        drill.flushBackup();
        assertThat(drill.getStatus().state()).isEqualTo("running");
    }

    @Test
    void refusesATakeOverFromADrillThatLacksTheFormerClustersLastWrites() {
        BackupCluster source = startSource();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.requireSuccess("PATCH", "/v1/workspaces/notes/documents/page-0", Map.of("title", "in no restore point"));
        drill.runAlongside(source);

        assertThat(drill.requireOutcome("failed", "restores", TAKE_OVER)).contains("later writes", "has stopped");

        BackupCluster target = new BackupCluster(3, "all=1", bucket, "backup.url", URL);
        target.restoreBackup(TAKE_OVER);
        assertThat(target.listRecords("notes").getFirst().path("title").asText())
                .isEqualTo("in no restore point");
    }

    @ParameterizedTest(name = "with a time {0}")
    @ValueSource(booleans = {false, true})
    void takeOverAfterADrillAppliesLaterRevocations(boolean hasTime) {
        BackupCluster source = startSource();
        Map<String, ?> key = Map.of("name", "key", "scopes", List.of("read"));
        String keyId = source.requireSuccess("POST", "/v1/admin/keys", key)
                .path("key_id")
                .asText();
        source.requireSuccess("PUT", "/v1/admin/workspaces/freed/limits", Map.of("max_chunks", 5));
        String drillTime = source.flushBackup();
        BackupCluster drill = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        drill.restoreBackup(DRILL);
        source.requireSuccess("DELETE", "/v1/admin/keys/" + keyId, null);
        if (!hasTime) {
            source.requireSuccess("POST", "/v1/admin/keys", key);
            source.requireSuccess("PUT", "/v1/admin/workspaces/freed/limits", Map.of());
            source.requireSuccess("PUT", "/v1/admin/workspaces/limited/limits", Map.of("max_chunks", 7));
        }
        source.flushBackup();
        RestoreRequest takeOver = RestoreRequest.ofCluster(URL, hasTime ? drillTime : null, true);

        drill.restoreBackup(takeOver);

        for (String path : List.of("keys", "workspaces/freed/limits", "workspaces/limited/limits")) {
            assertThat(drill.requireSuccess("GET", "/v1/admin/" + path, null))
                    .isEqualTo(source.requireSuccess("GET", "/v1/admin/" + path, null));
        }
        JsonNode limits = drill.requireSuccess("PUT", "/v1/admin/workspaces/limited/limits", Map.of("max_chunks", 9));
        drill.restoreBackup(takeOver);
        assertThat(drill.requireSuccess("GET", "/v1/admin/workspaces/limited/limits", null))
                .isEqualTo(limits);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "PUT"})
    void refusesClientsWhileItWaitsForTheFormerCluster(String method) {
        startSource();
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        String operationId = target.startOperation("restores", TAKE_OVER);
        target.waitForOperation(operationId, operation -> operation.detail().contains("stopping the former"));

        String path = "/v1/workspaces/notes/documents/page-0";
        Object body = method.equals("PUT") ? Map.of("text", "early") : null;
        assertThat(target.operator.sendRequest(method, path, body).status()).isEqualTo(503);
        target.requireRestored(operationId);
    }

    @Test
    void repeatedTakeOverStillListsTheRevivedWorkspaces() {
        BackupCluster source = startSource();
        RestoreRequest takeOver = RestoreRequest.ofCluster(URL, source.flushBackup(), true);
        source.requireSuccess("DELETE", "/v1/workspaces/notes", null);
        source.flushBackup();
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        target.restoreBackup(takeOver);
        target.flushBackup();

        assertThat(target.restoreBackup(takeOver)).endsWith("deleted later: notes");
    }

    @ParameterizedTest(name = "has embedded {0}")
    @ValueSource(booleans = {false, true})
    void storesNoVectorOfAnotherModelWithTheSameName(boolean hasEmbedded) {
        startSource();
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.cluster.transformEmbedderInputs(
                input -> new StringBuilder(input).reverse().toString());
        RestoreRequest restore = RestoreRequest.ofWorkspace(URL, null, "notes", null, false);
        if (hasEmbedded) {
            target.putDocument("existing", "page", Map.of("text", "a page"));
            target.waitUntilEmbedded();
            assertThat(target.requireOutcome("failed", "restores", restore))
                    .contains("another model", "--skip-vectors");
            restore = new RestoreRequest(URL, null, false, true, "notes", null, false, false);
        }

        target.restoreBackup(restore);

        target.waitUntilEmbedded();
        JsonNode response = target.requireSuccess(
                "POST", "/v1/workspaces/notes/search", Map.of("query", BackupCluster.createText(3), "exact", true));
        assertThat(response.at("/hits/0/score").asDouble()).isGreaterThan(0.98);
    }

    @Test
    void cancellationStopsARestoreThatHasNotChangedItsWorkspace() {
        BackupCluster source = startSource();
        source.putDocument("notes", "later", Map.of("text", "kept"));
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofSeconds(2), false));
        String operationId = source.startOperation(
                "restores", RestoreRequest.ofWorkspace(URL, source.getStatus().newestTime(), "notes", null, true));

        assertThat(source.restoreBackup(new RestoreRequest(null, null, false, false, "notes", null, false, true)))
                .contains("unchanged");

        source.restartNode("node-1");
        source.cluster.waitFor(Duration.ofSeconds(60));
        assertThat(source.waitForOperation(operationId, _ -> false)
                        .orElseThrow()
                        .detail())
                .contains("cancelled");
        assertThat(source.readText("notes", "later")).isEqualTo("kept");
    }

    @Test
    void verificationThatRetentionOvertakesNamesAMissingObject() {
        BackupCluster source =
                new BackupCluster(1, "all=1", bucket, "backup.url", URL, "log.initial_partition_count", "1");
        source.putPages("notes", 20);
        source.flushBackup();
        String name = Collections.max(
                        bucket.getObjects().subMap("data/", "data0").entrySet(),
                        Comparator.comparingInt(entry -> entry.getValue().size()))
                .getKey();
        BackupSettings.ALL.stream()
                .filter(setting ->
                        List.of("backup.retention", "backup.interval").contains(setting.key()))
                .forEach(setting -> source.cluster.changeSetting(setting, "100ms"));
        // No new base ends, and a check of objects takes longer than the retention.
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            BackupJob job = message.payload() instanceof BackupJob sent ? sent : BackupJob.getDefaultInstance();
            if (job.hasCheck()) {
                source.cluster.getSimulation().schedule(Duration.ofSeconds(2), () -> deliver.accept(job));
            } else if (!job.hasExport() || job.getExport().hasPrevious()) {
                deliver.accept(message.payload());
            }
        });
        source.restartNode("node-1");
        bucket.getObjects().remove(name);

        Operation verification = source.waitForOperation(
                        source.startOperation("backup/verifications", Map.of()),
                        operation -> operation.detail().contains("missing"))
                .orElseThrow();

        assertThat(verification.detail()).contains(name + " is missing");
    }

    @Test
    void restoresNoKeyIfItsLaterRevocationsAreUnreadable() {
        BackupCluster source = startSource();
        Map<String, ?> key = Map.of("name", "key", "scopes", List.of("read"));
        source.requireSuccess("POST", "/v1/admin/keys", key);
        String time = source.flushBackup();
        Set<String> intactNames = Set.copyOf(bucket.getObjects().keySet());
        source.requireSuccess("POST", "/v1/admin/keys", key);
        source.flushBackup();
        bucket.getObjects().subMap("data/", "data0").keySet().retainAll(intactNames);
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);

        assertThat(target.restoreBackup(RestoreRequest.ofCluster(URL, time, true)))
                .contains("NO API KEY WAS RESTORED", "is missing");

        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
        assertThat(target.requireSuccess("GET", "/v1/admin/keys", null).required("keys"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void restoresTheDocumentsWithoutAMissingListOfTheController(boolean lacksKeys, boolean followsDrill) {
        BackupCluster source = startSource();
        source.requireSuccess("POST", "/v1/admin/keys", Map.of("name", "listed-key", "scopes", List.of("read")));
        source.requireSuccess("PUT", "/v1/admin/workspaces/listed-limit/limits", Map.of("max_chunks", 1));
        source.flushBackup();
        assertThat(bucket.getObjects()
                        .values()
                        .removeIf(object -> object.toStringUtf8().contains(lacksKeys ? "listed-key" : "listed-limit")))
                .isTrue();
        BackupCluster target = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        if (followsDrill) {
            target.restoreBackup(DRILL);
        }

        assertThat(target.restoreBackup(TAKE_OVER))
                .contains(lacksKeys ? "NO API KEY WAS RESTORED" : "NO WORKSPACE LIMIT WAS RESTORED", "is missing");

        assertThat(target.listContent()).containsExactlyElementsOf(source.listContent());
        assertThat(target.requireSuccess("GET", "/v1/admin/keys", null).required("keys"))
                .hasSize(lacksKeys ? 0 : 1);
        assertThat(target.restoreBackup(TAKE_OVER)).contains("NO API KEY OR NO WORKSPACE LIMIT", "is missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reading the manifest", "checking the objects"})
    void resumedTakeOverDoesNotStopALaterOwner(String phase) {
        RestoreRequest takeOver = RestoreRequest.ofCluster(URL, startSource().flushBackup(), true);
        BackupCluster standby = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        standby.dropJobs(BackupJob::hasCheck);
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofSeconds(3), false));
        String operationId = standby.startOperation("restores", takeOver);
        standby.waitForOperation(operationId, operation -> operation.detail().equals(phase));
        bucket.setFaults(SimulatedObjectStore.Faults.NONE);
        standby.cluster.killNode("node-1");
        standby.dropJobs(_ -> false);
        BackupCluster successor = new BackupCluster(3, "all=1", bucket, "backup.url", URL);
        successor.restoreBackup(takeOver);
        standby.runAlongside(successor);

        standby.cluster.startNode("node-1");

        assertThat(standby.waitForOperation(operationId, _ -> false)
                        .orElseThrow()
                        .detail())
                .contains("interrupted before its claim");
        standby.cluster.waitFor(Duration.ofSeconds(30));
        successor.putPages("later", 1);
        successor.flushBackup();
    }

    @ParameterizedTest(name = "former cluster runs {0}")
    @ValueSource(booleans = {false, true})
    void takeOverResumesBeforeItsClaimOnlyIfTheFormerClusterIsSilent(boolean formerClusterRuns) {
        BackupCluster source = startSource();
        RestoreRequest takeOver = RestoreRequest.ofCluster(URL, source.flushBackup(), true);
        BackupCluster standby = new BackupCluster(2, "all=1", bucket, "backup.url", URL);
        standby.dropJobs(BackupJob::hasCheck);
        String operationId = standby.startOperation("restores", takeOver);
        standby.waitForOperation(operationId, operation -> operation.detail().equals("checking the objects"));
        standby.cluster.killNode("node-1");
        standby.dropJobs(_ -> false);
        if (formerClusterRuns) {
            source.flushBackup();
        }

        standby.cluster.startNode("node-1");

        assertThat(standby.waitForOperation(operationId, _ -> false)
                        .orElseThrow()
                        .state())
                .isEqualTo(formerClusterRuns ? "failed" : "succeeded");
        standby.restoreBackup(takeOver);
    }

    private BackupCluster startSource() {
        BackupCluster source = new BackupCluster(1, "all=1", bucket, "backup.url", URL);
        source.putPages("notes", 1);
        source.flushBackup();
        return source;
    }
}
