package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.TrustDisksResponse;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts under checked traffic while one of three zones is down. Times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class ZoneLossSimulationTest {
    private static final int ZONE_COUNT = 3;
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);
    /** Longer than the silence after which a controller replica fences a voter. */
    private static final Duration FENCE_DELAY = Duration.ofSeconds(12);

    private final Violations violations = new Violations();
    private SimulatedCluster cluster;
    private CheckedLoad load;
    private List<String> lostNames;
    private List<String> remainingNames;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void resumesAfterEachRestartBesideARandomlyLostZone(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        startCluster(
                seed,
                ZONE_COUNT * (1 + Math.floorMod(seed, 3)),
                Map.of("repair.delay", random.nextBoolean() ? "1h" : "20s"));
        for (int outage = 0; outage < 2; outage++) {
            selectZone("zone-" + random.nextInt(ZONE_COUNT));
            switch (random.nextInt(4)) {
                case 0 -> lostNames.forEach(cluster::killNode);
                case 1 -> cluster.stopNodes(lostNames);
                case 2 -> lostNames.forEach(this::isolateNode);
                default -> {
                    lostNames.forEach(this::isolateNode);
                    lostNames.forEach(cluster::killNode);
                }
            }
            cluster.waitFor(FENCE_DELAY);
            for (int restart = 0; restart < 3; restart++) {
                String name = remainingNames.get(random.nextInt(remainingNames.size()));
                if (random.nextBoolean()) {
                    cluster.stopNodes(List.of(name));
                } else {
                    cluster.killNode(name);
                }
                switch (random.nextInt(4)) {
                    case 0 -> cluster.restoreDisk(name);
                    case 1 -> cluster.emptyDisk(name);
                    default -> cluster.saveDisk(name);
                }
                cluster.startNode(name);
                waitUntilServed(remainingNames);
                cluster.waitFor(Duration.ofSeconds(3));
            }
            restoreZone();
        }
        checkPromises();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void rollingRestartNeedsNoOperator(int nodeCount) {
        startCluster(1, nodeCount, Map.of());
        lostNames.forEach(this::isolateNode);
        cluster.waitFor(Duration.ofSeconds(4));

        for (String name : remainingNames) {
            cluster.stopNodes(List.of(name));
            cluster.startNode(name);
            waitUntilReady(remainingNames);
        }

        restoreZone();
        checkPromises();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9})
    void powerLossWaitsForOneCommandThatBansNoNode(int nodeCount) {
        startCluster(1, nodeCount, Map.of());
        cutPower();
        remainingNames.forEach(cluster::startNode);
        assertStalled();
        // The operator also tries the gateways of the lost zone, which refuse the connection.
        assertThat(cluster.getOperator()
                        .waitForValue(
                                "a response of a running gateway",
                                RESUME_TIMEOUT,
                                () -> Optional.of(cluster.getOperator().sendRequest("GET", "/v1/admin/cluster", null))
                                        .filter(reply -> reply.status() >= 0))
                        .parseTree()
                        .path("detail")
                        .asText())
                .contains("recover --trust-disks");

        TrustDisksResponse response = trustDisks();

        assertThat(response.getWaitingReplicasList()).isEmpty();
        assertThat(response.getContinuedGroupIdsList()).hasSizeGreaterThan(2);
        waitUntilServed(remainingNames);
        restoreZone();
        checkPromises();
    }

    @Test
    void settingContinuesAfterAPowerLoss() {
        startCluster(1, 6, Map.of("recovery.trust_disks", "true"));
        cutPower();
        remainingNames.forEach(cluster::startNode);

        waitUntilServed(remainingNames);
        restoreZone();
        checkPromises();
    }

    @Test
    void emptyDiskIsNoPartOfATrustedMajority() {
        startCluster(1, 3, Map.of("recovery.trust_disks", "true"));
        cutPower();
        cluster.emptyDisk(remainingNames.getLast());
        remainingNames.forEach(cluster::startNode);

        assertThat(trustDisks().getWaitingReplicasList()).isNotEmpty();

        assertStalled();
        restoreZone();
        checkPromises();
    }

    @Test
    void runningNodeIsNotReadyAfterBothOthersCrashAndOneReturns() {
        startCluster(1, 3, Map.of());
        lostNames.forEach(cluster::killNode);
        cluster.killNode(remainingNames.getLast());
        cluster.startNode(remainingNames.getLast());

        assertStalled();
    }

    /** The owner revokes its fence, commits with the returned node alone, and then gets the disk from the time of the fence. */
    @Test
    void oldDiskCannotUseARevokedFence() {
        startCluster(1, 3, Map.of());
        String ownerName = remainingNames.getLast();
        lostNames.forEach(cluster::killNode);
        cluster.waitFor(FENCE_DELAY);
        cluster.saveDisk(ownerName);
        restoreZone();
        isolateNode(remainingNames.getFirst());
        cluster.waitFor(Duration.ofSeconds(3));

        lostNames.forEach(cluster::killNode);
        cluster.killNode(ownerName);
        cluster.restoreDisk(ownerName);
        cluster.healPartitions();
        cluster.startNode(ownerName);

        cluster.waitFor(RESUME_TIMEOUT);
        assertThat(cluster.getOperator().findStatus("")).isEmpty();
        restoreZone();
        checkPromises();
    }

    /** The isolated witness would still report the fence to an old disk of the owner. */
    @Test
    void ownerFormsNoQuorumWithAFencedVoterUntilTheOperatorTrustsTheDisks() {
        startCluster(1, 3, Map.of());
        String ownerName = remainingNames.getFirst();
        lostNames.forEach(this::isolateNode);
        cluster.waitFor(FENCE_DELAY);
        cluster.healPartitions();
        isolateNode(remainingNames.getLast());

        cluster.waitFor(RESUME_TIMEOUT);
        assertThat(cluster.getOperator().findStatus("")).isEmpty();

        assertThat(trustDisks().getWaitingReplicasList()).isEmpty();
        waitUntilReady(List.of(ownerName, lostNames.getFirst()));
        restoreZone();
        checkPromises();
    }

    @Test
    void returnedNodeReplacesOneThatWasLostDuringItsPause() {
        SimulatedCluster threeNodes = new SimulatedCluster(1, "all=3", Map.of("log.initial_partition_count", "3"));
        List<String> names = threeNodes.listNodes("log");
        putDocuments(threeNodes);
        threeNodes.waitFor(Duration.ofSeconds(5));
        threeNodes.pauseNode(names.get(0));
        threeNodes.waitFor(FENCE_DELAY);
        threeNodes.killNode(names.get(1));
        threeNodes.resumeNode(names.get(0));
        threeNodes.waitFor(Duration.ofSeconds(30));

        assertThat(putDocuments(threeNodes)).contains(200).doesNotContain(503, 504);
    }

    /** Returns the statuses of nine puts, which go to the gateways in turn. */
    private static List<Integer> putDocuments(SimulatedCluster target) {
        return IntStream.range(0, 9)
                .mapToObj(index -> target.getOperator()
                        .sendRequest("PUT", "/v1/workspaces/w" + index + "/documents/page", Map.of("text", "text"))
                        .status())
                .toList();
    }

    @Test
    void twoVotersRestartTogetherBesideALostZone() {
        startCluster(1, 3, Map.of());
        lostNames.forEach(cluster::killNode);
        cluster.waitFor(FENCE_DELAY);
        cluster.stopNodes(remainingNames);
        remainingNames.forEach(cluster::startNode);

        waitUntilServed(remainingNames);
    }

    @Test
    void voterRestartsBeforeTheLostZoneIsFenced() {
        startCluster(1, 3, Map.of());
        lostNames.forEach(cluster::pauseNode);
        cluster.waitFor(Duration.ofSeconds(4));
        cluster.killNode(remainingNames.getLast());
        cluster.startNode(remainingNames.getLast());

        waitUntilServed(remainingNames);
    }

    /** The same views would result from a commit of the paused and the killed node, and a restored copy of the latter's disk. */
    @Test
    void voterThatRestartsAtTheLossOfAZoneWaitsForOneCommand() {
        startCluster(1, 3, Map.of());
        lostNames.forEach(cluster::pauseNode);
        cluster.killNode(remainingNames.getLast());
        cluster.startNode(remainingNames.getLast());
        assertStalled();

        assertThat(trustDisks().getWaitingReplicasList()).isEmpty();
        waitUntilServed(remainingNames);
    }

    /** Selects a zone with the most controller voters as the lost one. */
    private void startCluster(long seed, int nodeCount, Map<String, String> overrides) {
        Map<String, String> settings = new TreeMap<>(Map.of("repair.delay", "1h", "log.initial_partition_count", "3"));
        settings.putAll(overrides);
        cluster = new SimulatedCluster(seed, "all=" + nodeCount, settings, ZONE_COUNT);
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
        List<String> voterZones = cluster.getOperator()
                .waitForValue(
                        "all controller voters",
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> Optional.of(listVoterZones())
                                .filter(zones -> zones.size() == Math.min(5, nodeCount)
                                        && zones.stream().allMatch(zone -> Collections.frequency(zones, zone) <= 2)));
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.listNodes("log").forEach(cluster::saveDisk);
        selectZone(
                Collections.max(voterZones, Comparator.comparingInt(zone -> Collections.frequency(voterZones, zone))));
    }

    private List<String> listVoterZones() {
        List<String> zones = new ArrayList<>();
        cluster.getOperator()
                .sendRequest("GET", "/v1/admin/cluster", null)
                .parseTree()
                .path("controller_voters")
                .forEach(name -> zones.add(cluster.getFailureDomain(name.asText())));
        return zones;
    }

    private void selectZone(String zone) {
        lostNames = cluster.listNodes("log").stream()
                .filter(name -> cluster.getFailureDomain(name).equals(zone))
                .toList();
        remainingNames = cluster.listNodes("log").stream()
                .filter(name -> !lostNames.contains(name))
                .toList();
    }

    private void isolateNode(String name) {
        cluster.listNodes("log").stream().filter(other -> !other.equals(name)).forEach(other -> {
            cluster.blockLink(name, other);
            cluster.blockLink(other, name);
        });
    }

    private void cutPower() {
        cluster.listNodes("log").forEach(cluster::killNode);
    }

    private void restoreZone() {
        cluster.healPartitions();
        lostNames.forEach(cluster::startNode);
        waitUntilServed(cluster.listNodes("log"));
        cluster.getOperator().waitUntilHealthy();
    }

    private TrustDisksResponse trustDisks() {
        return cluster.callNode(remainingNames.getFirst(), ConsensusMethods.TRUST_DISKS, Empty.getDefaultInstance());
    }

    private void assertStalled() {
        cluster.waitFor(RESUME_TIMEOUT);
        assertThat(remainingNames).noneMatch(name -> cluster.getNode(name).isReadyForRequests());
    }

    private void waitUntilReady(List<String> names) {
        cluster.getSimulation()
                .runUntil(
                        names + " are ready",
                        RESUME_TIMEOUT,
                        () -> names.stream()
                                .map(cluster::getNode)
                                .allMatch(node -> node.areReplicasReady() && node.isReadyForRequests()));
    }

    private void waitUntilServed(List<String> names) {
        waitUntilReady(names);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 1));
    }

    private void checkPromises() {
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(violations.getExamples()).isEmpty();
    }
}
