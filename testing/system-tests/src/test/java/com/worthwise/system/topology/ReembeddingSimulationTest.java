package com.worthwise.system.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.check.FakeModels;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the model under checked traffic, whose checks score every hit with the model that its response names. */
@Execution(ExecutionMode.CONCURRENT)
class ReembeddingSimulationTest {
    private static final int DIMENSIONS = 96;
    private static final String EMBEDDER = FakeModels.formatName(DIMENSIONS);
    private static final String SEARCH_URI = "/v1/workspaces/" + LoadedCluster.BUSY_WORKSPACE_ID + "/search";

    @ParameterizedTest
    @ValueSource(strings = {"all=3", SimulatedCluster.SEPARATE_ROLES})
    void continuesThroughSplitsErasureAndVerification(String topology) {
        LoadedCluster test = createCluster(topology, Map.of());
        test.load.addPages(test.load.getWorkspaces().getFirst(), 400);
        test.load.startTraffic();
        long startNanos = test.cluster.getClock().getMonotonicNanos();
        String operationId = startReembedding(test, 30);
        Operation running = waitForProgress(test, operationId, 0.2);
        long elapsedSeconds = (test.cluster.getClock().getMonotonicNanos() - startNanos) / 1_000_000_000;
        assertThat(running.remainingSeconds()).isBetween(2 * elapsedSeconds, 8 * elapsedSeconds);
        assertThat(countBackfilledChunks(test)).isLessThanOrEqualTo(30 * (elapsedSeconds + 3));

        test.waitForSuccess(test.startSplit("vector"));
        test.waitForSuccess(test.startSplit("log"));
        test.waitForSuccess(test.operator.startOperation("compactions", Map.of()));
        test.load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);
        List<String> startKeys = listVectorShards(test).stream()
                .map(ClusterStatus.Shard::startKey)
                .toList();
        assertThat(getOperation(test, operationId).progress()).isBetween(running.progress(), 0.9);

        assertThat(startReembedding(test, 2000)).isEqualTo(operationId);
        test.waitForSuccess(operationId);

        assertThat(listVectorShards(test)).allMatch(shard -> EMBEDDER.equals(shard.embedder()));
        assertThat(listVectorShards(test))
                .extracting(ClusterStatus.Shard::startKey)
                .containsAll(startKeys);
        assertNoOtherReplicaOnDisk(test);
        assertThat(test.load.getOutcomeCounts().keySet()).noneMatch(outcome -> outcome.matches(".* (429|50.|partial)"));
        test.checkPromises();
    }

    @Test
    void namesTheEmbedderOfEachSearch() {
        LoadedCluster test = createCluster(SimulatedCluster.SEPARATE_ROLES, Map.of());
        float[] oldVector = FakeEmbedding.embedText("river", test.cluster.getDimensions());
        float[] newVector = FakeEmbedding.embedText("river", DIMENSIONS);
        assertThat(search(test, Map.of("vector", oldVector))).isEqualTo("200 default");
        assertThat(search(test, Map.of("vector", newVector, "embedder", EMBEDDER)))
                .isEqualTo("409 embedder_mismatch");
        assertThat(search(test, Map.of("query", "river", "embedder", "unknown")))
                .isEqualTo("409 embedder_mismatch");
        assertThat(search(test, Map.of("query", "river", "embedder", "No Name")))
                .isEqualTo("400 invalid_request");

        // Without traffic, the gateways keep their shard tables. The first search follows the switch at once.
        String operationId = startReembedding(test, 1000);
        waitForProgress(test, operationId, 1);
        test.waitForStatus(
                "the switch",
                status -> status.shards().stream().noneMatch(shard -> "default".equals(shard.embedder())));

        assertThat(search(test, Map.of("vector", newVector, "embedder", EMBEDDER)))
                .isEqualTo("200 " + EMBEDDER);
        assertThat(search(test, Map.of("query", "river"))).isEqualTo("200 " + EMBEDDER);
        assertThat(search(test, Map.of("query", "river", "mode", "hybrid"))).isEqualTo("200 " + EMBEDDER);
        assertThat(search(test, Map.of("query", "river", "mode", "keyword"))).isEqualTo("200 null");
        assertThat(search(test, Map.of("vector", oldVector))).isEqualTo("409 embedder_mismatch");
        assertThat(search(test, Map.of("vector", newVector))).isEqualTo("409 embedder_mismatch");
        assertThat(search(test, Map.of("vector", oldVector, "embedder", EMBEDDER)))
                .isEqualTo("400 invalid_request");
    }

    @Test
    void cancellationReturnsSwitchedPartitions() {
        LoadedCluster test = createCluster("all=3", Map.of("log.initial_partition_count", "6"));
        test.load.addPages(test.load.getWorkspaces().getFirst(), 300);
        test.load.startTraffic();
        assertThat(refuseReembedding(test, Map.of("cancel", true))).isEqualTo("no reembedding is running");
        String operationId = startReembedding(test, 40);
        test.waitForStatus(
                "a switch", status -> status.shards().stream().anyMatch(shard -> EMBEDDER.equals(shard.embedder())));
        assertThat(refuseReembedding(test, Map.of("embedder", "default"))).contains(operationId, "cancel it");

        test.waitForSuccess(test.operator.startOperation("reembeddings", Map.of("cancel", true)));

        assertThat(getOperation(test, operationId).state()).isEqualTo("failed");
        assertThat(getOperation(test, operationId).detail()).startsWith("cancelled by");
        assertThat(listVectorShards(test)).allMatch(shard -> "default".equals(shard.embedder()));
        assertNoOtherReplicaOnDisk(test);
        test.checkPromises();
    }

    @Test
    void secondCancellationReturnsToTheEmbedderFromBeforeTheFirstChange() {
        Map<String, String> settings = SimulatedCluster.createModelSettings(128);
        settings.put("log.initial_partition_count", "2");
        LoadedCluster test = createCluster("all=3", settings);
        // Only the partition with the highest keys is slow, so the first one switches.
        var lastWorkspace = test.load.getWorkspaces().stream()
                .max(Comparator.comparing(workspace ->
                        test.listShards("vector", workspace.getId()).getFirst().startKey()))
                .orElseThrow();
        test.load.addPages(lastWorkspace, 600);
        startReembedding(test, 30);
        test.waitForStatus(
                "a switch", status -> status.shards().stream().anyMatch(shard -> EMBEDDER.equals(shard.embedder())));
        assertThat(listVectorShards(test).getFirst().embedder()).isEqualTo(EMBEDDER);
        test.operator.startOperation("reembeddings", new TreeMap<>(Map.of("cancel", true, "max_chunks_per_second", 1)));
        test.operator.startOperation(
                "reembeddings",
                new TreeMap<>(Map.of("embedder", FakeModels.formatName(128), "max_chunks_per_second", 1)));

        test.waitForSuccess(test.operator.startOperation("reembeddings", Map.of("cancel", true)));

        assertThat(listVectorShards(test)).allMatch(shard -> "default".equals(shard.embedder()));
    }

    @Test
    void requiresDiskSpaceForTheAttributesToo() {
        LoadedCluster test = createCluster("all=1", Map.of("log.initial_partition_count", "1"));
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 600; index++) {
            byte[] value = new byte[6000];
            random.nextBytes(value);
            Map<String, ?> page = new TreeMap<>(Map.of(
                    "text",
                    "page",
                    "attributes",
                    Map.of("data", Base64.getEncoder().encodeToString(value))));
            assertThat(test.operator
                            .sendRequest("PUT", "/v1/workspaces/other/documents/" + index, page)
                            .status())
                    .isEqualTo(200);
        }
        test.waitForSuccess(test.operator.startOperation("compactions", Map.of()));
        test.cluster.waitFor(Duration.ofSeconds(15));
        SimulatedDisk disk = test.cluster
                .getSimulation()
                .getDisk(SimulatedCluster.getAddress(
                        test.cluster.listNodes("vector").getFirst()));
        // A tenth is reserved.
        disk.setTotalBytes((disk.getUsedBytes() + (2 << 20)) * 10 / 9);
        test.cluster.waitFor(Duration.ofSeconds(3));

        assertThat(refuseReembedding(test, Map.of("embedder", EMBEDDER))).contains("lacks the disk space");
    }

    @Test
    void keepsItsProgressThroughACrashOfAllNodesALostNodeAndADrain() {
        LoadedCluster test = createCluster("all=5", Map.of("store.flush_interval", "2s"));
        test.load.addPages(test.load.getWorkspaces().getFirst(), 600);
        test.load.startTraffic();
        String operationId = startReembedding(test, 40);
        double progress = waitForProgress(test, operationId, 0.4).progress();

        List<String> names = test.cluster.listNodes("vector");
        names.forEach(test.cluster::killNode);
        names.forEach(test.cluster::startNode);
        test.operator.waitUntilHealthy();
        List<ClusterStatus.Replica> replicas = test.listShards("vector", LoadedCluster.BUSY_WORKSPACE_ID)
                .getFirst()
                .replicas();
        test.cluster.destroyNode(replicas.getFirst().node());
        test.waitForSuccess(test.startDrain(replicas.getLast().node()));

        assertThat(getOperation(test, operationId).progress()).isBetween(progress - 0.05, 0.99);
        startReembedding(test, 2000);
        test.waitForSuccess(operationId);
        test.checkPromises();
    }

    /** Both models share a server that is saturated by the backfill, which is several times the bound of a backlog. */
    @Test
    void backfillYieldsToEdits() {
        LoadedCluster test = createCluster("all=3", Map.of("backlog.max_chunks_per_workspace", "1500"));
        for (int round = 0; round < 12; round++) {
            test.load.addPages(test.load.getWorkspaces().get(round % 3), 150);
            test.cluster.waitFor(Duration.ofSeconds(2));
        }
        test.operator.configureEmbedder(Map.of("max_inputs_per_second", 200));
        test.load.startTraffic();
        String operationId = test.operator.startOperation("reembeddings", Map.of("embedder", EMBEDDER));

        long maxLagMillis = 0;
        int sampleCount = 0;
        for (; getOperation(test, operationId).progress() < 1 && sampleCount < 2000; sampleCount++) {
            test.cluster.waitFor(Duration.ofMillis(200));
            maxLagMillis = listVectorShards(test).stream()
                    .flatMap(shard -> shard.replicas().stream())
                    .mapToLong(ClusterStatus.Replica::lagMs)
                    .reduce(maxLagMillis, Math::max);
        }

        test.waitForSuccess(operationId);
        assertThat(sampleCount).isGreaterThan(150);

        assertThat(maxLagMillis).isLessThan(5000);
        assertThat(test.load.getOutcomeCounts()).doesNotContainKey("write 429");
        test.checkPromises();
    }

    @Test
    void backfillYieldsWhileANodeIsDown() {
        LoadedCluster test = createCluster(SimulatedCluster.SEPARATE_ROLES, Map.of("repair.delay", "10m"));
        test.load.addPages(test.load.getWorkspaces().getFirst(), 1500);
        test.operator.configureEmbedder(Map.of("latency_ms", 1000));
        test.cluster.waitFor(Duration.ofSeconds(40));
        test.cluster.killNode("text-1");
        test.cluster.waitFor(Duration.ofSeconds(5));
        String operationId = test.operator.startOperation("reembeddings", Map.of("embedder", EMBEDDER));
        test.cluster.waitFor(Duration.ofSeconds(20));

        // Each of the two vector nodes has one call of 31 chunks in flight.
        assertThat(countBackfilledChunks(test)).isBetween(200L, 2 * 31 * 20L);
        test.cluster.startNode("text-1");
        test.waitForSuccess(operationId);
    }

    @Test
    void refusesToStartWithoutTheDiskOrTheSettings() {
        LoadedCluster test = createCluster("all=3", SimulatedCluster.createModelSettings(8192));
        test.load.addPages(test.load.getWorkspaces().getFirst(), 600);
        test.cluster.waitFor(Duration.ofSeconds(3));
        assertThat(refuseReembedding(test, Map.of("embedder", "absent"))).contains("embedders.absent.document_url");
        assertThat(refuseReembedding(test, Map.of())).contains("exactly one of");

        String name = test.listShards("vector", LoadedCluster.BUSY_WORKSPACE_ID)
                .getFirst()
                .leader();
        SimulatedDisk disk = test.cluster.getSimulation().getDisk(SimulatedCluster.getAddress(name));
        disk.setTotalBytes(disk.getUsedBytes() + (8 << 20));
        test.cluster.waitFor(Duration.ofSeconds(3));

        assertThat(refuseReembedding(test, Map.of("embedder", "fake-8192")))
                .contains("node " + name + " lacks the disk space");
    }

    @Test
    void bindsANameToItsModelAndNeedsNoDefaultEmbedderAfterwards() {
        LoadedCluster test = createCluster("all=3", Map.of());
        test.waitForSuccess(startReembedding(test, 1000));

        test.cluster.changeSetting(EmbedderSettings.MODEL, "third");
        restartNodes(test);
        assertThat(refuseReembedding(test, Map.of("embedder", "default")))
                .contains("embedder.model=third", "is bound to embedder.model=fake");

        test.cluster.changeSetting(EmbedderSettings.DOCUMENT_URL, "");
        Setting<String> prefix = EmbedderSettings.selectSetting(EMBEDDER, EmbedderSettings.QUERY_PREFIX);
        test.cluster.changeSetting(prefix, "query:");
        restartNodes(test);
        assertThat(test.operator
                        .sendRequest("POST", SEARCH_URI, Map.of("query", "river"))
                        .parseTree()
                        .path("detail")
                        .asText())
                .contains("model mismatch: " + prefix.key());

        test.cluster.changeSetting(prefix, "");
        restartNodes(test);
        test.load.startTraffic();
        test.cluster.waitFor(Duration.ofSeconds(5));
        test.checkPromises();
    }

    /** The previous model is gone for good, and the server of the new one changes its model for a while. */
    @Test
    void replacesAFailedEmbedderAndWaitsWhileTheNewOneHasAnotherModel() {
        String prefix = "embedders." + EMBEDDER + ".";
        String url = "http://second:1" + FakeEmbedderHandler.DOCUMENT_PATH;
        LoadedCluster test = createCluster("all=3", Map.of(prefix + "document_url", url, prefix + "query_url", url));
        SimulatedNode server = test.cluster.getSimulation().startNode("second:1", Settings.DEFAULTS);
        HttpHandler model = new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), DIMENSIONS);
        server.setHttpHandler(model);
        test.load.addPages(test.load.getWorkspaces().getFirst(), 200);
        test.load.startTraffic();
        test.cluster.waitFor(Duration.ofSeconds(5));
        test.cluster.getEmbedderNode().crash();
        String operationId = startReembedding(test, 40);
        waitForProgress(test, operationId, 0.2);

        server.setHttpHandler(request -> model.handleRequest(new HttpRequest(
                request.method(),
                request.uri(),
                request.headers(),
                new String(request.body(), UTF_8)
                        .replace("e", "a")
                        .replace("modal", "model")
                        .replace("dimansions", "dimensions")
                        .getBytes(UTF_8))));
        test.operator.waitForValue(
                "the mismatch",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(getOperation(test, operationId))
                        .filter(operation -> operation.detail().contains("model mismatch")));
        server.setHttpHandler(model);

        startReembedding(test, 1000);
        test.waitForSuccess(operationId);
        test.checkPromises();
    }

    /** A reopened replica does not know how old the chunks of its first catch-up are. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void switchesNoPartitionWithoutItsVectorsAfterARestartOrSplit(boolean restarts) {
        LoadedCluster test = createCluster("all=3", Map.of("log.initial_partition_count", "1"));
        test.load.addPages(test.load.getWorkspaces().getFirst(), 1000);
        test.cluster.waitFor(Duration.ofSeconds(30));
        String operationId = startReembedding(test, 2);
        test.cluster.waitFor(Duration.ofSeconds(10));

        for (int attempt = 0; attempt < 3; attempt++) {
            if (restarts) {
                List<String> names = test.cluster.listNodes("vector");
                test.cluster.stopNodes(names);
                names.forEach(test.cluster::startNode);
                test.operator.waitUntilHealthy();
            } else {
                test.waitForSuccess(test.startSplit("vector"));
            }
            test.cluster.waitFor(Duration.ofSeconds(10));
            assertThat(listVectorShards(test)).allMatch(shard -> "default".equals(shard.embedder()));
        }

        startReembedding(test, 2000);
        test.waitForSuccess(operationId);
        test.checkPromises();
    }

    @ParameterizedTest
    @CsvSource({
        "query_url,down,cannot answer queries",
        "query_url,wrong,model mismatch",
        "document_url,refusing,the embedder rejects"
    })
    void switchesNoPartitionToAServerThatCannotServeIt(String setting, String fault, String expectedCause) {
        String prefix = "embedders." + EMBEDDER + ".";
        Map<String, String> settings = new TreeMap<>(Map.of("log.initial_partition_count", "1"));
        List.of("document_url", "query_url")
                .forEach(key -> settings.put(
                        prefix + key,
                        "http://" + (key.equals(setting) ? "faulty" : "second") + ":1"
                                + FakeEmbedderHandler.DOCUMENT_PATH));
        LoadedCluster test = createCluster("all=3", settings);
        SimulatedNode server = test.cluster.getSimulation().startNode("second:1", Settings.DEFAULTS);
        HttpHandler model = new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), DIMENSIONS);
        server.setHttpHandler(model);
        SimulatedNode faultyServer = test.cluster.getSimulation().startNode("faulty:1", Settings.DEFAULTS);
        faultyServer.setHttpHandler(request -> {
            String body = new String(request.body(), UTF_8);
            if (fault.equals("down") || (fault.equals("refusing") && body.contains("~"))) {
                return CompletableFuture.completedFuture(
                        HttpResponse.ofJson(fault.equals("down") ? 502 : 400, new byte[0]));
            }
            return model.handleRequest(new HttpRequest(
                    request.method(),
                    request.uri(),
                    request.headers(),
                    (fault.equals("wrong") ? body.replace("ferries cross", "rivers feed") : body).getBytes(UTF_8)));
        });
        // The previous model rejects as many other chunks.
        SimulatedNode previousServer = test.cluster.getEmbedderNode();
        HttpHandler previousModel = new FakeEmbedderHandler(
                previousServer.getTimer(), previousServer, previousServer.createRandom(), test.cluster.getDimensions());
        previousServer.setHttpHandler(request -> new String(request.body(), UTF_8).contains("^")
                ? CompletableFuture.completedFuture(HttpResponse.ofJson(400, new byte[0]))
                : previousModel.handleRequest(request));
        for (int index = 0; index < 20; index++) {
            test.operator.sendRequest(
                    "PUT", "/v1/workspaces/other/documents/old-" + index, Map.of("text", "^ page " + index));
            test.operator.sendRequest(
                    "PUT", "/v1/workspaces/other/documents/" + index, Map.of("text", "~ page " + index));
        }
        String operationId = startReembedding(test, 1000);

        test.cluster.waitFor(Duration.ofMinutes(4));
        assertThat(getOperation(test, operationId).detail()).contains("0 of 1 partitions switched", expectedCause);
        assertThat(search(test, Map.of("query", "river"))).isEqualTo("200 default");

        faultyServer.setHttpHandler(model);
        test.waitForSuccess(operationId);
        assertThat(search(test, Map.of("query", "river"))).isEqualTo("200 " + EMBEDDER);
    }

    @Test
    void continuesAfterForcedRecoveriesAndGivesAReplacementTheNewEmbedder() {
        SplitCluster split = new SplitCluster(5, SimulatedCluster.createModelSettings(DIMENSIONS));
        String operationId = split.operator.startOperation(
                "reembeddings", new TreeMap<>(Map.of("embedder", EMBEDDER, "max_chunks_per_second", 1)));
        split.cluster.waitFor(Duration.ofSeconds(4));
        assertThat(split.operator.waitUntilHealthy().shards()).noneMatch(shard -> EMBEDDER.equals(shard.embedder()));

        split.followerNames.forEach(split.cluster::killNode);
        assertThat(recoverPartition(split).getEmpty()).isFalse();
        split.followerNames.forEach(name -> replaceDisk(split, name));
        split.waitForSuccess(operationId);
        split.assertPagesReadable();

        List<ClusterStatus.Replica> members = split.operator.waitForValue(
                "three members",
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(split.getPartition("w0").replicas()).filter(replicas -> replicas.size() == 3));
        split.operator.waitUntilStable();
        members.forEach(member -> replaceDisk(split, member.node()));
        assertThat(recoverPartition(split).getEmpty()).isTrue();
        long version = split.writePage("w0");
        Reply reply = split.operator.sendRequest(
                "POST",
                "/v1/workspaces/w0/search",
                new TreeMap<>(Map.of("query", "river", "min_version", version, "timeout_ms", 10_000)));
        assertThat(reply.parseBody(SearchResponse.class).embedder()).isEqualTo(EMBEDDER);
        assertThat(reply.parseBody(SearchResponse.class).hits()).isNotEmpty();
    }

    private static void replaceDisk(SplitCluster split, String name) {
        split.cluster.killNode(name);
        split.cluster.emptyDisk(name);
        split.cluster.startNode(name);
    }

    private static PartitionReplacement recoverPartition(SplitCluster split) {
        split.cluster.waitFor(Duration.ofSeconds(15));
        long partitionId = Long.parseLong(split.getPartition("w0").shardId());
        return split.cluster.callNode(
                split.leaderName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(partitionId).build());
    }

    private static LoadedCluster createCluster(String topology, Map<String, String> overrides) {
        Map<String, String> settings = SimulatedCluster.createModelSettings(DIMENSIONS);
        settings.putAll(overrides);
        return new LoadedCluster(1, topology, settings);
    }

    private static String startReembedding(LoadedCluster test, int maxChunksPerSecond) {
        return test.operator.startOperation(
                "reembeddings",
                new TreeMap<>(Map.of("embedder", EMBEDDER, "max_chunks_per_second", maxChunksPerSecond)));
    }

    /** Returns the detail of the refusal. */
    private static String refuseReembedding(LoadedCluster test, Map<String, ?> request) {
        Reply reply = test.operator.sendRequest("POST", "/v1/admin/reembeddings", request);
        assertThat(reply.status()).isEqualTo(400);
        return reply.parseTree().path("detail").asText();
    }

    private static Operation getOperation(LoadedCluster test, String operationId) {
        return test.operator
                .waitForValue(
                        operationId,
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> Optional.of(test.operator.sendRequest("GET", "/v1/admin/operations/" + operationId, null))
                                .filter(reply -> reply.status() == 200))
                .parseBody(Operation.class);
    }

    private static Operation waitForProgress(LoadedCluster test, String operationId, double minProgress) {
        return test.operator.waitForValue(
                "progress " + minProgress,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(getOperation(test, operationId))
                        .filter(operation -> operation.progress() >= minProgress));
    }

    /** Returns the status, followed by the response's embedder or its error code. */
    private static String search(LoadedCluster test, Map<String, ?> request) {
        Reply reply = test.operator.sendRequest("POST", SEARCH_URI, request);
        return reply.status() + " "
                + reply.parseTree()
                        .required(reply.status() == 200 ? "embedder" : "code")
                        .asText();
    }

    private static long countBackfilledChunks(LoadedCluster test) {
        return test.cluster.listNodes("vector").stream()
                .mapToLong(name -> (long) test.cluster
                        .findProcess(name)
                        .getMeterRegistry()
                        .get("worthwise.embedder.inputs")
                        .tag("pool", EMBEDDER + "/documents")
                        .counter()
                        .count())
                .sum();
    }

    private static List<ClusterStatus.Shard> listVectorShards(LoadedCluster test) {
        return test.listShards("vector", "");
    }

    private static void restartNodes(LoadedCluster test) {
        for (String name : test.cluster.listNodes("vector")) {
            test.cluster.stopNodes(List.of(name));
            test.cluster.startNode(name);
            test.cluster.waitFor(Duration.ofSeconds(2));
            test.operator.waitUntilHealthy();
        }
    }

    private static void assertNoOtherReplicaOnDisk(LoadedCluster test) {
        List<ClusterStatus.Shard> shards = test.waitUntilSettled().shards();
        for (String name : test.cluster.listNodes("vector")) {
            long replicaCount = shards.stream()
                    .filter(shard -> !shard.store().equals("log"))
                    .flatMap(shard -> shard.replicas().stream())
                    .filter(replica -> replica.node().equals(name))
                    .count();
            assertThat(test.cluster.findProcess(name).getDisk().listDirectory("store"))
                    .hasSize((int) replicaCount);
        }
    }
}
