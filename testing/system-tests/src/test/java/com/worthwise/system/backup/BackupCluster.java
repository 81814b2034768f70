package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.client.model.BackupStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection.Reply;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster with a bucket, and the requests of the backup's tests. */
final class BackupCluster {
    static final String URL = "s3://bucket/prefix";
    static final Duration TIMEOUT = ClusterOperator.RECOVERY_TIMEOUT;

    final SimulatedCluster cluster;
    final ClusterOperator operator;

    BackupCluster(long seed, String topology, SimulatedObjectStore bucket, String... keysAndValues) {
        Map<String, String> settings = new TreeMap<>();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            settings.put(keysAndValues[index], keysAndValues[index + 1]);
        }
        cluster = new SimulatedCluster(seed, topology, settings, 0, bucket);
        operator = cluster.getOperator();
    }

    /** Returns a text of one chunk for each of {@code paragraphIds}. */
    static String createText(int... paragraphIds) {
        return Arrays.stream(paragraphIds)
                .mapToObj(id -> new SplittableRandom(id)
                        .ints(150, 0, 100_000)
                        .mapToObj(word -> "w" + word)
                        .collect(Collectors.joining(" ")))
                .collect(Collectors.joining("\n\n"));
    }

    /** Sends a request until it is neither refused for the moment nor unanswered. */
    Reply sendUntilAnswered(String method, String uri, Object body) {
        return operator.waitForValue(
                method + " " + uri,
                TIMEOUT,
                () -> Optional.of(operator.sendRequest(method, uri, body))
                        .filter(reply -> reply.status() >= 200 && reply.status() < 500 && reply.status() != 429));
    }

    JsonNode requireSuccess(String method, String uri, Object body) {
        Reply reply = sendUntilAnswered(method, uri, body);
        assertThat(reply.status())
                .as("%s %s: %s", method, uri, reply.parseTree())
                .isBetween(200, 204);
        return reply.parseTree();
    }

    long putDocument(String workspaceId, String documentId, Map<String, ?> fields) {
        return requireSuccess("PUT", "/v1/workspaces/" + workspaceId + "/documents/" + documentId, fields)
                .path("version")
                .asLong();
    }

    void putPages(String workspaceId, int pageCount) {
        for (int index = 0; index < pageCount; index++) {
            putDocument(
                    workspaceId,
                    "page-" + index,
                    Map.of(
                            "text",
                            createText(IntStream.range(8 * index, 8 * index + 8).toArray())));
        }
    }

    /** Each page has one chunk, and 80 KB of readers. */
    void putLargePages(String workspaceId, int pageCount, RandomGenerator random) {
        for (int index = 0; index < pageCount; index++) {
            List<String> readers = Stream.generate(() -> {
                        byte[] name = new byte[100];
                        random.nextBytes(name);
                        return HexFormat.of().formatHex(name);
                    })
                    .limit(400)
                    .toList();
            putDocument(workspaceId, "page-" + index, new TreeMap<>(Map.of("text", "large", "readers", readers)));
        }
    }

    /** Makes {@code other} advance whenever this cluster does. Each has a simulation and a clock of its own. */
    void runAlongside(BackupCluster other) {
        Duration step = Duration.ofMillis(50);
        cluster.getSimulation().schedule(step, () -> {
            other.cluster.waitFor(step);
            runAlongside(other);
        });
    }

    /** Returns the ID of the operation. */
    String startOperation(String collection, Object body) {
        return requireSuccess("POST", "/v1/admin/" + collection, body)
                .path("operation_id")
                .asText();
    }

    /** Returns the first state of an operation that has ended or meets {@code condition}, or nothing if it is unknown. */
    Optional<Operation> waitForOperation(String operationId, Predicate<Operation> condition) {
        Reply last = operator.waitForValue(
                operationId,
                TIMEOUT,
                () -> Optional.of(sendUntilAnswered("GET", "/v1/admin/operations/" + operationId, null))
                        .filter(reply -> reply.status() != 200
                                || !reply.parseBody(Operation.class).isRunning()
                                || condition.test(reply.parseBody(Operation.class))));
        return last.status() == 200 ? Optional.of(last.parseBody(Operation.class)) : Optional.empty();
    }

    /** Returns the detail of a restore that must succeed without another request. */
    String requireRestored(String operationId) {
        Operation operation = waitForOperation(operationId, _ -> false).orElseThrow();
        assertThat(operation.state()).as("%s", operation).isEqualTo("succeeded");
        return operation.detail();
    }

    /** Runs an operation to its end. Unless it is a restore, a change of the controller's leader starts it again, as the command does. */
    Operation runOperation(String collection, Object body) {
        while (true) {
            Optional<Operation> ended = waitForOperation(startOperation(collection, body), _ -> false);
            if (ended.isPresent() || collection.equals("restores")) {
                return ended.orElseThrow();
            }
        }
    }

    /** Returns the detail of an operation that must end in {@code expectedState}. */
    String requireOutcome(String expectedState, String collection, Object body) {
        Operation operation = runOperation(collection, body);
        assertThat(operation.state()).as("%s", operation).isEqualTo(expectedState);
        return operation.detail();
    }

    String restoreBackup(RestoreRequest request) {
        return requireOutcome("succeeded", "restores", request);
    }

    /** Waits for the embedder, flushes, and returns the time of the newest restore point. */
    String flushBackup() {
        waitUntilEmbedded();
        requireOutcome("succeeded", "backup/flushes", Map.of());
        return getStatus().newestTime();
    }

    void waitUntilEmbedded() {
        cluster.waitFor(Duration.ofSeconds(2));
        operator.waitForValue(
                "the embedder",
                TIMEOUT,
                () -> operator.findStatus("")
                        .filter(status -> status.shards().stream()
                                .flatMap(shard -> shard.replicas().stream())
                                .allMatch(replica -> replica.isServing() && replica.pendingCount() == 0)));
    }

    List<String> listAllNodes() {
        return Stream.of("log", "text", "metadata", "vector", "gateway")
                .flatMap(role -> cluster.listNodes(role).stream())
                .distinct()
                .toList();
    }

    /** Sets {@code backup.url} for the nodes that start from now on. */
    void changeBackupUrl(String url) {
        cluster.changeSetting(BackupSettings.BACKUP_URL, url);
    }

    String getControllerLeader() {
        return requireSuccess("GET", "/v1/admin/cluster", null)
                .required("controller_leader")
                .asText();
    }

    void restartNode(String name) {
        cluster.killNode(name);
        cluster.waitFor(Duration.ofSeconds(3));
        cluster.startNode(name);
        cluster.waitFor(Duration.ofSeconds(5));
    }

    /** Makes {@code name} lead the controller: in the only majority that remains connected, no other voter has the last entry. */
    void electControllerLeader(String name) {
        for (int count = 0; count < 5 && !getControllerLeader().equals(name); count++) {
            String leaderName = getControllerLeader();
            List<String> voterNames = cluster.listNodes("log");
            List<String> outdatedNames = voterNames.stream()
                    .filter(other -> !other.equals(name) && !other.equals(leaderName))
                    .limit(voterNames.size() / 2)
                    .toList();
            isolateNodes(outdatedNames);
            // A gateway would wait for the isolated voters until they are fenced, and could then not vote.
            cluster.callNode(
                    leaderName,
                    TenantMethods.PUT_LIMITS,
                    WorkspaceLimits.newBuilder()
                            .setWorkspaceId("election")
                            .setMaxChunks(count)
                            .build());
            isolateNodes(voterNames.stream()
                    .filter(other -> !other.equals(name) && !outdatedNames.contains(other))
                    .toList());
            cluster.waitFor(Duration.ofSeconds(4));
            cluster.healPartitions();
            cluster.waitFor(Duration.ofSeconds(4));
        }
        assertThat(getControllerLeader()).isEqualTo(name);
    }

    /** Cuts off only {@code names}. */
    void isolateNodes(List<String> names) {
        cluster.healPartitions();
        names.forEach(name -> cluster.separateNodes(List.of(name), listAllNodes()));
    }

    /** Loses the requests of the jobs that meet {@code condition}. */
    void dropJobs(Predicate<BackupJob> condition) {
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof BackupJob job && condition.test(job))) {
                deliver.accept(message.payload());
            }
        });
    }

    double sumGauge(String gaugeName) {
        return cluster.listNodes("log").stream()
                .flatMap(name -> cluster.findProcess(name).getMeterRegistry().find(gaugeName).gauges().stream())
                .mapToDouble(Gauge::value)
                .sum();
    }

    String readText(String workspaceId, String documentId) {
        return requireSuccess("GET", "/v1/workspaces/" + workspaceId + "/documents/" + documentId, null)
                .path("text")
                .asText();
    }

    long countEmbeddedChunks() {
        return cluster.sumCounter("worthwise.vector.chunks.embedded");
    }

    BackupStatus getStatus() {
        return sendUntilAnswered("GET", "/v1/admin/backup", null).parseBody(BackupStatus.class);
    }

    /** Returns the live documents and the tombstones of a workspace, with their versions, readers and source versions. */
    List<JsonNode> listRecords(String workspaceId) {
        List<JsonNode> records = new ArrayList<>();
        String query = "";
        do {
            JsonNode page = sendUntilAnswered("GET", "/v1/workspaces/" + workspaceId + "/records" + query, null)
                    .parseTree();
            page.path("records").forEach(records::add);
            query = page.path("next_cursor").isTextual()
                    ? "?cursor=" + page.path("next_cursor").asText()
                    : "";
        } while (!query.isEmpty());
        return records;
    }

    /** Returns every workspace, its records, and the versions of its documents. */
    List<JsonNode> listContent() {
        List<JsonNode> content = new ArrayList<>();
        for (JsonNode workspace : requireSuccess("GET", "/v1/workspaces", null).path("workspaces")) {
            String workspaceId = workspace.required("workspace_id").asText();
            content.add(workspace);
            content.addAll(listRecords(workspaceId));
            sendUntilAnswered("GET", "/v1/workspaces/" + workspaceId + "/documents?limit=1000", null)
                    .parseTree()
                    .path("documents")
                    .forEach(content::add);
        }
        assertThat(content).isNotEmpty();
        return content;
    }

    /** Restores the newest point of {@code bucket} into one new node, which must equal this cluster without embedding a chunk. */
    void requireWholeRestore(SimulatedObjectStore bucket) {
        flushBackup();
        BackupCluster target = new BackupCluster(2, "all=1", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        assertThat(target.listContent()).containsExactlyElementsOf(listContent());
        target.verifyStores();
        assertThat(target.countEmbeddedChunks()).isZero();
    }

    void requireCompactionWithinAMinute() {
        String compactionId = startOperation("compactions", Map.of());
        cluster.waitFor(Duration.ofMinutes(1));
        assertThat(waitForOperation(compactionId, _ -> true).orElseThrow().state())
                .isEqualTo("succeeded");
    }

    void verifyStores() {
        waitUntilEmbedded();
        Operation.Verification result = runOperation("verifications", Map.of()).result();
        assertThat(result.checkedDocumentCount()).isPositive();
        assertThat(result.countDifferences()).isZero();
    }
}
