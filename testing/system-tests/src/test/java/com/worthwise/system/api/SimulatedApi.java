package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.gateway.GatewayService;
import com.worthwise.protocol.LogMethods;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/** A simulated cluster with one process for each role, and a workspace that is reached through {@code gateway-1}. */
final class SimulatedApi {
    static final String GATEWAY = "gateway-1";

    final SimulatedCluster cluster;
    final Simulation simulation;
    final ApiClient client;
    final TestWorkspace workspace;

    SimulatedApi(long seed, Map<String, String> settings) {
        this(seed, SimulatedCluster.SEPARATE_ROLES, GATEWAY, settings);
    }

    SimulatedApi(long seed, String topology, String gatewayName, Map<String, String> settings) {
        this(seed, new SimulatedCluster(seed, topology, settings), gatewayName);
    }

    SimulatedApi(long seed, SimulatedCluster cluster, String gatewayName) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        client = connectToGateway(gatewayName, "api-client:1");
        workspace = new TestWorkspace(client, "workspace-" + seed);
    }

    /** Starts a client process at {@code clientAddress}. */
    ApiClient connectToGateway(String gatewayName, String clientAddress) {
        HttpClient connection = simulation
                .startNode(clientAddress, Settings.DEFAULTS)
                .createHttpClient(URI.create("http://" + SimulatedCluster.getAddress(gatewayName)));
        return ApiClient.createClient(
                request -> connection.sendRequest(request, ApiClient.TIMEOUT),
                simulation::waitForResult,
                SimulatedCluster.API_KEY);
    }

    /** Drops the messages that {@code selector} accepts. It replaces any earlier interceptor. */
    void dropMessages(Predicate<SimulatedNetwork.Message> selector) {
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (!selector.test(message)) {
                deliver.accept(message.payload());
            }
        });
    }

    /** Keeps further changes from the nodes whose name starts with {@code namePrefix}. They go on serving reads. */
    void stallFeed(String namePrefix) {
        dropMessages(message -> LogMethods.FEED_METHODS.contains(message.method())
                && message.receiver().startsWith(namePrefix));
    }

    /** Lets the second replica of each shard catch up too. */
    void waitUntilSettled() {
        workspace.searchAllChunks();
        simulation.runFor(Duration.ofSeconds(3));
    }

    void splitShard(String store) {
        waitForOperation(
                client.sendRequest("POST", "/v1/admin/splits", Map.of("store", store, "workspace_id", workspace.id())));
    }

    void waitForOperation(Reply started) {
        String uri = "/v1/admin/operations/"
                + started.requireStatus(202).path("operation_id").asText();
        for (int second = 0; second < 60 && getState(uri).equals("running"); second++) {
            simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(getState(uri)).isEqualTo("succeeded");
    }

    String findLogLeader() {
        return client.sendRequest("GET", "/v1/admin/cluster?workspace_id=" + workspace.id())
                .requireSuccess()
                .path("shards")
                .valueStream()
                .filter(shard -> shard.path("store").asText().equals("log"))
                .findFirst()
                .orElseThrow()
                .path("leader")
                .asText();
    }

    GatewayService getGateway() {
        return (GatewayService) cluster.getNode(GATEWAY).getGateway();
    }

    long getNowMillis() {
        return simulation.getNowNanos() / 1_000_000;
    }

    double readCounter(String name) {
        return cluster.findProcess(GATEWAY)
                .getMeterRegistry()
                .get("worthwise.gateway." + name)
                .counter()
                .count();
    }

    private String getState(String operationUri) {
        return client.sendRequest("GET", operationUri)
                .requireSuccess()
                .path("state")
                .asText();
    }
}
