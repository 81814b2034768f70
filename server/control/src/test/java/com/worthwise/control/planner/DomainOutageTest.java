package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DomainOutageTest {
    private final PlannerHarness harness = new PlannerHarness(1);

    @Test
    void neitherRepairsNorBalancesDuringAnOutage() {
        createZones(9);
        setZoneHealth("zone0", Health.DEFERRED);
        harness.addNodes(1, _ -> "zone1");
        harness.setChunkCounts(_ -> 1_000_000);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.MoveShard.class)).isEmpty();
        assertThat(harness.listExecuted(Step.AddLearner.class)).isEmpty();
    }

    @Test
    void createsOneReplicaOfAShardWithoutAReachableOne() {
        harness.addNodes(9, index -> "zone" + index % 3);
        harness.nodes.replaceAll((address, node) -> new NodeView(
                address,
                List.of(Role.LOG),
                node.failureDomain(),
                Health.STABLE,
                false,
                node.freeDiskBytes(),
                node.totalDiskBytes()));
        harness.addNodes(2, _ -> "zone0");
        harness.placePartitions(3);
        setZoneHealth("zone0", Health.DEFERRED);
        harness.addNodes(2, _ -> "zone1");
        harness.runUntilQuiet();
        assertThat(harness.model.listReplicaSets(Role.VECTOR))
                .isNotEmpty()
                .allSatisfy(addresses -> assertThat(listZones(addresses)).containsExactlyInAnyOrder("zone0", "zone1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 8, 9})
    void repairsTheStoresOfALostZoneWithoutAMajorityInAnother(int nodeCount) {
        createZones(nodeCount);
        setZoneHealth("zone0", Health.LOST);
        harness.runUntilQuiet();
        assertThat(harness.model.listReplicaSets(Role.VECTOR))
                .noneMatch(addresses -> listZones(addresses).contains("zone0"));
        assertNoZoneHasAMajority();
    }

    @Test
    void movesTheVotersOfALostZoneOnceItIsDrained() {
        createZones(6);
        setZoneHealth("zone0", Health.LOST);
        List.of("n0", "n3").forEach(harness::drainNode);
        harness.runUntilQuiet();
        assertThat(harness.model.countReplicas(Role.LOG)).doesNotContainKeys("n0", "n3");
        assertThat(Transitions.listAddresses(harness.controller.voters)).doesNotContain("n0", "n3");
    }

    @ParameterizedTest
    @EnumSource(names = {"DOWN", "DEFERRED", "LOST"})
    void moveInsideAZoneKeepsTheVoterOfAnUnreachableZone(Health health) {
        createZones(9);
        setZoneHealth("zone0", health);
        harness.drainNode("n1");
        IntStream.range(0, 100).forEach(_ -> {
            harness.runRound();
            assertNoZoneHasAMajority();
        });
        setZoneHealth("zone0", Health.LOST);
        harness.runUntilQuiet();
        assertThat(harness.model.countReplicas(Role.LOG)).doesNotContainKey("n1");
    }

    @Test
    void keepsThreeControllerVotersIfOneZoneWouldHaveThreeOfFive() {
        harness.addNodes(5, index -> "zone" + Math.min(index, 2));
        harness.placePartitions(3);
        harness.runUntilQuiet();
        assertThat(harness.controller.voters).hasSize(3);
        assertNoZoneHasAMajority();
    }

    private void createZones(int nodeCount) {
        harness.addNodes(nodeCount, index -> "zone" + index % 3);
        harness.placePartitions(2 * nodeCount);
        harness.runUntilQuiet();
        harness.executedSteps.clear();
    }

    private void setZoneHealth(String zone, Health health) {
        List.copyOf(harness.nodes.values()).stream()
                .filter(node -> node.failureDomain().equals(zone))
                .forEach(node -> harness.setHealth(node.address(), health));
    }

    private List<String> listZones(List<String> addresses) {
        return addresses.stream()
                .map(address -> harness.nodes.get(address).failureDomain())
                .toList();
    }

    private void assertNoZoneHasAMajority() {
        List<ClusterModel.Partition> groups = new ArrayList<>(harness.model.partitions.values());
        groups.add(harness.controller);
        for (ClusterModel.Partition group : groups) {
            List<String> zones = listZones(Transitions.listAddresses(group.voters));
            assertThat(zones).allMatch(zone -> 2 * Collections.frequency(zones, zone) <= zones.size());
        }
    }
}
