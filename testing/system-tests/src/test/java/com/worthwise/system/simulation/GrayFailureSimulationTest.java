package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** While one fault of a node, zone or link lasts, every ready gateway must serve every workspace. Times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class GrayFailureSimulationTest {
    private static final int ZONE_COUNT = 3;
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_PACKET_BYTES = 1400;
    private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(10);
    /** A request that took longer has waited for a timeout. */
    private static final Duration MAX_LATENCY = Duration.ofSeconds(1);

    private static final String LONG_TEXT = "A page that does not fit in one packet. ".repeat(100);

    /** Each affects one node or its zone. A fault of a link also has a peer in another zone. */
    enum Fault {
        KILLED_ZONE(false),
        PAUSED_ZONE(false),
        ISOLATED_ZONE(false),
        ZONE_CANNOT_SEND(false),
        ZONE_CANNOT_RECEIVE(false),
        CUT_BETWEEN_TWO_ZONES(true),
        ONE_WAY_CUT_BETWEEN_TWO_ZONES(true),
        LINK_DROPS_LARGE_MESSAGES(true),
        NODE_ACCEPTS_NO_CONNECTION(false),
        NODE_SENDS_NO_LARGE_MESSAGE(false),
        NODE_RECEIVES_NO_LARGE_MESSAGE(false),
        BLOCKED_FSYNC(false),
        BLOCKED_READ(false),
        LOW_DISK(true);

        final boolean keepsNodeReady;

        Fault(boolean keepsNodeReady) {
            this.keepsNodeReady = keepsNodeReady;
        }
    }

    private final Violations violations = new Violations();
    private SimulatedCluster cluster;
    private CheckedLoad load;
    private List<String> pausedNames = List.of();
    private int putCount;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    static Stream<Arguments> listGrayFailures() {
        return Arrays.stream(Fault.values())
                .filter(fault -> fault.compareTo(Fault.CUT_BETWEEN_TWO_ZONES) >= 0)
                .flatMap(fault -> Stream.of(Arguments.of(fault, false), Arguments.of(fault, true)));
    }

    @ParameterizedTest(name = "{0} leadsController={1}")
    @MethodSource("listGrayFailures")
    void servesDuringAFaultOfOneOfThreeNodes(Fault fault, boolean leadsController) {
        startCluster(1, 3, "1h");
        String controllerName = cluster.getOperator()
                .sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree()
                .path("controller_leader")
                .asText();
        assertThat(cluster.listNodes("log")).contains(controllerName);
        List<String> names = new ArrayList<>(cluster.listNodes("log"));
        Collections.rotate(names, -names.indexOf(controllerName) - (leadsController ? 0 : 1));

        runEpisode(fault, names.get(0), names.get(1));

        checkPromises();
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_ACCEPTS_NO_CONNECTION", "BLOCKED_FSYNC"})
    void servesAfterACleanRestartBesideAGrayNode(Fault fault) {
        startCluster(1, 3, "1h");
        Runnable recovery = beginFault(fault, "node-3", "node-1");
        cluster.waitFor(DETECTION_TIMEOUT.multipliedBy(2));

        cluster.stopNodes(List.of("node-2"));
        cluster.waitFor(Duration.ofSeconds(5));
        cluster.startNode("node-2");
        cluster.waitFor(DETECTION_TIMEOUT.multipliedBy(2));

        assertThat(isReady("node-2")).isTrue();
        checkReadyGateways();
        recovery.run();
        cluster.getOperator().waitUntilHealthy();
        checkPromises();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void servesDuringEachRandomFault(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        startCluster(seed, ZONE_COUNT * (1 + Math.floorMod(seed, 2)), random.nextBoolean() ? "1h" : "4s");
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        for (Fault fault : faults.subList(0, 5)) {
            List<String> names = new ArrayList<>(cluster.listNodes("log"));
            Collections.shuffle(names, random);
            String name = names.getFirst();
            names.removeAll(listZoneNodes(name));
            runEpisode(fault, name, names.getFirst());
        }
        checkPromises();
    }

    /** The handover must not wait for the controller, which takes longer to count the node as down. */
    @ParameterizedTest
    @EnumSource(names = {"BLOCKED_FSYNC", "BLOCKED_READ"})
    void leaderWithABlockedDiskResignsByItself(Fault fault) {
        startCluster(1, 3, "1h");
        String name = listLeaders().getFirst();

        beginFault(fault, name, name);
        cluster.waitFor(Duration.ofSeconds(3));

        assertThat(listLeaders()).doesNotContain(name);
        assertThat(cluster.getNode(name).getFault()).isEmpty();
    }

    @Test
    void blockedReadsOnMostNodesMakeNoneUnready() {
        startCluster(1, 3, "1h");
        cluster.listNodes("log").forEach(name -> beginFault(Fault.BLOCKED_READ, name, name));

        cluster.waitFor(DETECTION_TIMEOUT);

        assertThat(cluster.listNodes("log")).allMatch(this::isReady);
        assertThat(getStatus().nodes()).allMatch(node -> node.state().equals("up"));
        assertThat(listLeaders()).doesNotContainNull();
    }

    @Test
    void replicasOfAnUnreachableNodeAreReplaced() {
        startCluster(1, 6, "4s");
        String name = cluster.listNodes("log").getLast();

        beginFault(Fault.NODE_ACCEPTS_NO_CONNECTION, name, name);
        cluster.waitFor(Duration.ofSeconds(60));

        assertThat(getStatus().shards())
                .flatExtracting(ClusterStatus.Shard::replicas)
                .noneMatch(replica -> replica.node().equals(name));
        checkReadyGateways();
    }

    private void runEpisode(Fault fault, String name, String peerName) {
        System.out.println(
                cluster.getSimulation().getNowNanos() / 1_000_000 + " ms: " + fault + " " + name + " " + peerName);
        Runnable recovery = beginFault(fault, name, peerName);
        cluster.waitFor(DETECTION_TIMEOUT);
        List<String> affectedNames = fault.name().contains("ZONE") ? listZoneNodes(name) : List.of(name);
        for (int round = 0; round < 2; round++) {
            for (String gatewayName : cluster.listNodes("gateway")) {
                assertThat(isReady(gatewayName))
                        .as("the readiness of %s during %s of %s", gatewayName, fault, name)
                        .isEqualTo(fault.keepsNodeReady || !affectedNames.contains(gatewayName));
            }
            checkReadyGateways();
            cluster.waitFor(Duration.ofSeconds(2));
        }
        recovery.run();
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.getOperator().waitUntilHealthy();
        cluster.getSimulation()
                .runUntil(
                        "every node is ready",
                        Duration.ofSeconds(30),
                        () -> cluster.listNodes("gateway").stream().allMatch(this::isReady));
    }

    /** Returns the action that ends the fault. */
    private Runnable beginFault(Fault fault, String name, String peerName) {
        List<String> zoneNames = listZoneNodes(name);
        List<String> otherNames = cluster.listNodes("log").stream()
                .filter(other -> !zoneNames.contains(other))
                .toList();
        String address = SimulatedCluster.getAddress(name);
        List<String> linkAddresses = List.of(address, SimulatedCluster.getAddress(peerName));
        return switch (fault) {
            case KILLED_ZONE -> {
                zoneNames.forEach(cluster::killNode);
                yield () -> zoneNames.forEach(cluster::startNode);
            }
            case PAUSED_ZONE -> {
                zoneNames.forEach(cluster::pauseNode);
                pausedNames = zoneNames;
                yield () -> {
                    pausedNames = List.of();
                    zoneNames.forEach(cluster::resumeNode);
                };
            }
            case ISOLATED_ZONE -> {
                blockLinks(zoneNames, otherNames);
                yield blockLinks(otherNames, zoneNames);
            }
            case ZONE_CANNOT_SEND -> blockLinks(zoneNames, otherNames);
            case ZONE_CANNOT_RECEIVE -> blockLinks(otherNames, zoneNames);
            case CUT_BETWEEN_TWO_ZONES -> {
                blockLinks(zoneNames, listZoneNodes(peerName));
                yield blockLinks(listZoneNodes(peerName), zoneNames);
            }
            case ONE_WAY_CUT_BETWEEN_TWO_ZONES -> blockLinks(zoneNames, listZoneNodes(peerName));
            case LINK_DROPS_LARGE_MESSAGES ->
                dropMessages(message ->
                        isLarge(message) && linkAddresses.containsAll(List.of(message.sender(), message.receiver())));
            case NODE_ACCEPTS_NO_CONNECTION ->
                dropMessages(
                        message -> !message.response() && message.receiver().equals(address));
            case NODE_SENDS_NO_LARGE_MESSAGE ->
                dropMessages(message -> isLarge(message) && message.sender().equals(address));
            case NODE_RECEIVES_NO_LARGE_MESSAGE ->
                dropMessages(message -> isLarge(message) && message.receiver().equals(address));
            case BLOCKED_FSYNC -> {
                cluster.findProcess(name).blockSyncs();
                yield cluster.findProcess(name)::unblockDisk;
            }
            case BLOCKED_READ -> {
                cluster.findProcess(name).blockNextRead();
                yield cluster.findProcess(name)::unblockDisk;
            }
            case LOW_DISK -> {
                SimulatedDisk disk = cluster.getSimulation().getDisk(address);
                long totalBytes = cluster.findProcess(name).getDisk().getTotalBytes();
                disk.setTotalBytes(disk.getUsedBytes() + (900 << 20));
                yield () -> disk.setTotalBytes(totalBytes);
            }
        };
    }

    private Runnable blockLinks(List<String> senderNames, List<String> receiverNames) {
        senderNames.forEach(sender -> receiverNames.forEach(receiver -> cluster.blockLink(sender, receiver)));
        return cluster::healPartitions;
    }

    /** As in TCP, a lost message blocks the later ones of its connection, until that times out. */
    private Runnable dropMessages(Predicate<SimulatedNetwork.Message> filter) {
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        Map<List<Object>, Long> timeoutNanosByConnection = new HashMap<>();
        network.setInterceptor((message, deliver) -> {
            List<Object> connection = List.of(
                    message.sender(),
                    message.receiver(),
                    message.response(),
                    RpcMethod.getBlock(message.method().id()));
            long nowNanos = cluster.getSimulation().getNowNanos();
            if (nowNanos < timeoutNanosByConnection.getOrDefault(connection, 0L)) {
                return;
            }
            if (!message.sender().equals(message.receiver()) && filter.test(message)) {
                timeoutNanosByConnection.put(connection, nowNanos + CONNECTION_TIMEOUT.toNanos());
            } else {
                deliver.accept(message.payload());
            }
        });
        return network::removeInterceptor;
    }

    private static boolean isLarge(SimulatedNetwork.Message message) {
        return message.payload().getSerializedSize() > MAX_PACKET_BYTES;
    }

    /** The workspaces of these requests are not those of the checked traffic. */
    private void checkReadyGateways() {
        for (String name :
                cluster.listNodes("gateway").stream().filter(this::isReady).toList()) {
            ApiConnection connection = cluster.connectTo(List.of(name));
            for (int index = 0; index < 8; index++) {
                String path = "/v1/workspaces/probe-" + index;
                checkRequest(name, connection, "PUT", path + "/documents/page", Map.of("text", LONG_TEXT + putCount++));
                checkRequest(name, connection, "POST", path + "/search", Map.of("query", "page"));
            }
        }
    }

    private void checkRequest(String gatewayName, ApiConnection connection, String method, String path, Object body) {
        long startNanos = cluster.getSimulation().getNowNanos();
        ApiConnection.Reply reply =
                cluster.runOnLoop(connection.getLoop(), () -> connection.sendRequest(method, path, body));
        String description = method + " " + path + " at " + gatewayName + " at " + startNanos / 1_000_000 + " ms";
        assertThat(reply.status()).as(description).isEqualTo(200);
        assertThat(reply.parseTree().path("partial").asBoolean(false))
                .as(description)
                .isFalse();
        assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
                .as(description)
                .isLessThan(MAX_LATENCY);
    }

    private boolean isReady(String name) {
        return cluster.findProcess(name) != null
                && !pausedNames.contains(name)
                && cluster.getNode(name).isReadyForRequests();
    }

    private List<String> listZoneNodes(String name) {
        return cluster.listNodes("log").stream()
                .filter(other -> cluster.getFailureDomain(other).equals(cluster.getFailureDomain(name)))
                .toList();
    }

    private ClusterStatus getStatus() {
        return cluster.getOperator()
                .waitForValue(
                        "the status",
                        DETECTION_TIMEOUT,
                        () -> cluster.getOperator().findStatus(""));
    }

    private List<String> listLeaders() {
        return getStatus().shards().stream()
                .filter(shard -> shard.store().equals("log"))
                .map(ClusterStatus.Shard::leader)
                .toList();
    }

    private void startCluster(long seed, int nodeCount, String repairDelay) {
        cluster = new SimulatedCluster(
                seed,
                "all=" + nodeCount,
                Map.of("repair.delay", repairDelay, "log.initial_partition_count", "3"),
                ZONE_COUNT);
        List<String> workspaceIds =
                IntStream.range(0, 8).mapToObj(index -> "workspace-" + index).toList();
        load = new CheckedLoad(
                cluster,
                violations,
                new SplittableRandom(seed),
                workspaceIds,
                new CheckedTraffic.Shape(8, 2, 1, 0),
                600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 3));
        load.startTraffic();
        cluster.waitFor(Duration.ofSeconds(12));
    }

    private void checkPromises() {
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(violations.getExamples()).isEmpty();
    }
}
