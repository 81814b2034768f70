package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories of joins, failures, drains and splits, after which the planner must reach a good, quiet state. */
class PlannerPropertyTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("worthwise.seedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesAfterRandomEvents(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int domainCount = random.nextBoolean() ? 0 : random.nextInt(1, 6);
        IntFunction<String> domainByIndex = index -> domainCount == 0 ? "" : "zone" + index % domainCount;
        PlannerHarness harness = new PlannerHarness(seed);
        harness.addNodes(random.nextInt(3, 9), domainByIndex);
        harness.placePartitions(random.nextInt(1, 16));
        harness.setChunkCounts(_ -> random.nextLong(100_000, 3 * PlannerHarness.MAX_SHARD_CHUNKS / 2));
        for (int event = 0; event < 10; event++) {
            List<String> addresses = listRetainedAddresses(harness);
            String address = addresses.get(random.nextInt(addresses.size()));
            switch (random.nextInt(addresses.size() > 3 ? 5 : 3)) {
                case 0 -> harness.addNodes(random.nextInt(1, 4), domainByIndex);
                case 1 ->
                    harness.requestSplit(
                            PlannerHarness.ROLES.get(random.nextInt(4)), Keys.createWorkspaceKey("w" + event));
                case 2 -> {
                    harness.setHealth(address, Health.DOWN);
                    runRounds(harness, random.nextInt(10));
                    harness.setHealth(address, Health.STABLE);
                }
                case 3 -> {
                    harness.drainNode(address);
                    drainLostDomains(harness);
                }
                default -> {
                    // A second loss before this one is repaired could take a majority.
                    harness.setHealth(address, Health.LOST);
                    harness.runUntilQuiet();
                    assertThat(PlannerHarness.ROLES)
                            .filteredOn(role -> role != Role.LOG)
                            .allSatisfy(role -> assertThat(harness.model.countReplicas(role))
                                    .doesNotContainKey(address));
                    drainLostDomains(harness);
                    harness.runUntilQuiet();
                }
            }
            runRounds(harness, random.nextInt(12));
        }
        harness.runUntilQuiet();

        List<String> retained = listRetainedAddresses(harness);
        long retainedDomainCount = domainCount == 0
                ? retained.size()
                : countByDomain(harness, retained).size();
        assertThat(harness.createView(List.of()).pendingSplits()).isEmpty();
        long voterCapacity = domainCount == 0 || retainedDomainCount < 3
                ? retained.size()
                : countByDomain(harness, retained).values().stream()
                        .mapToLong(count -> Math.min(count, 2))
                        .sum();
        assertThat(Transitions.listAddresses(harness.controller.voters))
                .hasSize(voterCapacity >= 5 ? 5 : 3)
                .isSubsetOf(retained);
        for (Role role : PlannerHarness.ROLES) {
            int replicaCount = PlannerLimits.getReplicationFactor(role);
            for (List<String> replicaSet : harness.model.listReplicaSets(role)) {
                assertThat(replicaSet)
                        .hasSize(replicaCount)
                        .doesNotHaveDuplicates()
                        .isSubsetOf(retained);
                if (domainCount > 0) {
                    assertThat(countByDomain(harness, replicaSet).values())
                            .allMatch(count -> count <= Math.ceilDiv(replicaCount, retainedDomainCount));
                }
            }
            if (domainCount <= 1) {
                Map<String, Long> counts = harness.model.countReplicas(role);
                double mean = (double) harness.model.listReplicaSets(role).size() * replicaCount / retained.size();
                assertThat(counts).containsOnlyKeys(retained);
                assertThat(counts.values())
                        .as("%s replicas, mean %s", role, mean)
                        .allMatch(count -> Math.abs((double) count - mean) <= 0.2001 * mean);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 40})
    void doublesWithFewMovesAndWithinTheCopyLimit(int nodeCount) {
        PlannerHarness harness = PlannerHarness.createCluster(nodeCount, 6 * nodeCount);
        harness.addNodes(nodeCount, _ -> "");
        for (int round = 0; round < 300; round++) {
            harness.runRound();
            Map<String, Long> incomingCounts = harness.model.partitions.values().stream()
                    .flatMap(partition -> partition.learners.stream())
                    .collect(Collectors.groupingBy(Replica::getAddress, Collectors.counting()));
            assertThat(incomingCounts.values())
                    .allMatch(count -> count <= PlannerHarness.LIMITS.maxCopiesPerNode() / 2);
        }
        assertThat(harness.planSteps()).isEmpty();
        assertThat(harness.model.countReplicas(Role.LOG).values()).containsOnly(9L);
        assertThat(harness.model.countReplicas(Role.VECTOR).values()).containsOnly(6L);
        int minimumMoveCount = nodeCount * (9 + 3 * 6);
        assertThat(harness.listExecuted(Step.MoveShard.class).size()
                        + harness.listExecuted(Step.AddLearner.class).size())
                .isBetween(minimumMoveCount, minimumMoveCount * 11 / 10);
        Map<String, Long> leaderCounts = harness.model.partitions.values().stream()
                .collect(Collectors.groupingBy(partition -> partition.leaderAddress, Collectors.counting()));
        assertThat(leaderCounts.values()).hasSize(2 * nodeCount).allMatch(count -> count >= 2 && count <= 4);
    }

    /** A domain without a retained node can keep its voters until an operator drains it. */
    private static void drainLostDomains(PlannerHarness harness) {
        Map<String, Long> retainedCounts = countByDomain(harness, listRetainedAddresses(harness));
        List.copyOf(harness.nodes.values()).stream()
                .filter(node -> !retainedCounts.containsKey(node.failureDomain()))
                .forEach(node -> harness.drainNode(node.address()));
    }

    private static Map<String, Long> countByDomain(PlannerHarness harness, List<String> addresses) {
        return addresses.stream()
                .collect(Collectors.groupingBy(
                        address -> harness.nodes.get(address).failureDomain(), Collectors.counting()));
    }

    private static List<String> listRetainedAddresses(PlannerHarness harness) {
        return harness.nodes.values().stream()
                .filter(node -> node.health() != Health.LOST && !node.draining())
                .map(NodeView::address)
                .toList();
    }

    private static void runRounds(PlannerHarness harness, int count) {
        IntStream.range(0, count).forEach(_ -> harness.runRound());
    }
}
