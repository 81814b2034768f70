package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementGroupsTest {
    private final PlannerHarness harness = PlannerHarness.createCluster(16, 32);

    @BeforeEach
    void loadCluster() {
        harness.setChunkCounts(_ -> 1_750_000);
        harness.runUntilQuiet();
    }

    @Test
    void startsWithWholeGroupsThatShareNoPairOfNodes() {
        assertThat(harness.listExecuted(Step.MoveShard.class)).isEmpty();
        assertThat(computeGroupedShare()).isEqualTo(1);
        assertThat(harness.model.listReplicaSets(Role.VECTOR).stream().map(Set::copyOf))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n5", "n10", "n15"})
    void repairsFromAndToDifferentNodesWithoutFurtherMoves(String address) {
        harness.setHealth(address, Health.DOWN);
        harness.runUntilQuiet();
        harness.setHealth(address, Health.LOST);
        harness.runRound();
        List<Step.MoveShard> repairs = harness.listExecuted(Step.MoveShard.class);
        harness.runUntilQuiet();

        assertThat(harness.listExecuted(Step.MoveShard.class))
                .isEqualTo(repairs)
                .hasSize(12);
        assertThat(repairs.stream().map(Step.MoveShard::newAddresses).distinct())
                .hasSize(4);
        assertThat(repairs.stream()
                        .map(repair -> repair.keptReplicas().getFirst().getAddress())
                        .distinct())
                .hasSize(4);
        assertThat(computeGroupedShare()).isGreaterThan(0.98);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n5", "n10", "n15"})
    void repairsTextBesideItsVectorsWhenTextCountsAreUneven(String address) {
        List<ShardDescriptor> shards = harness.model.partitions.values().stream()
                .flatMap(partition -> partition.descriptor.getShardsList().stream())
                .toList();
        Set<Long> largeShardIds = shards.stream()
                .filter(shard -> shard.getStore() == Role.TEXT)
                .limit(4)
                .map(ShardDescriptor::getShardId)
                .collect(Collectors.toSet());
        harness.setChunkCounts(
                shard -> largeShardIds.contains(shard.getShardId()) ? PlannerHarness.MAX_SHARD_CHUNKS + 1 : 1_750_000);
        harness.runUntilQuiet();
        harness.setHealth(address, Health.DOWN);
        harness.runUntilQuiet();
        harness.setHealth(address, Health.LOST);
        List<Step.MoveShard> repairs = harness.planSteps().stream()
                .filter(Step.MoveShard.class::isInstance)
                .map(Step.MoveShard.class::cast)
                .toList();
        assertThat(repairs)
                .filteredOn(repair -> repair.shard().getStore() == Role.TEXT)
                .isNotEmpty()
                .allSatisfy(text -> {
                    Predicate<ShardDescriptor> hasItsVectors = shard -> shard.getStore() == Role.VECTOR
                            && KeyRanges.isOverlapping(
                                    shard.getRange(), text.shard().getRange());
                    List<String> vectorHosts = new ArrayList<>();
                    shards.stream()
                            .filter(hasItsVectors)
                            .forEach(shard -> vectorHosts.addAll(Transitions.listAddresses(shard.getReplicasList())));
                    repairs.stream()
                            .filter(repair -> hasItsVectors.test(repair.shard()))
                            .forEach(repair -> vectorHosts.addAll(repair.newAddresses()));
                    assertThat(vectorHosts).containsAll(text.newAddresses());
                });
    }

    @Test
    void keepsGroupsAndMovesNothingWhenAllShardsOutgrowTheirLimit() {
        harness.setChunkCounts(_ -> 3 * PlannerHarness.MAX_SHARD_CHUNKS);
        harness.runUntilQuiet();

        assertThat(harness.model.listReplicaSets(Role.VECTOR)).hasSize(128);
        assertThat(harness.listExecuted(Step.MoveShard.class)).isEmpty();
        assertThat(computeGroupedShare()).isEqualTo(1);
    }

    @Test
    void regroupsShardsWithTrafficAfterTheNodesDouble() {
        harness.addNodes(16, _ -> "");
        harness.runUntilQuiet();
        double idleShare = computeGroupedShare();
        harness.setReadTimes((_, _) -> 50_000);
        harness.runUntilQuiet();
        assertThat(idleShare).isGreaterThan(0.6);
        assertThat(computeGroupedShare()).isGreaterThan(Math.max(0.8, idleShare));
    }

    @Test
    void finishesTheRepairOfTextWhoseVectorsHaveLeftTheReturnedNode() {
        harness.setHealth("n5", Health.DOWN);
        harness.runUntilQuiet();
        harness.setHealth("n5", Health.LOST);
        harness.runRound();
        listCopyingReplicas(Role.TEXT).forEach(replica -> harness.model.setCopyTicks(replica, 30));
        IntStream.range(0, 15).forEach(_ -> harness.runRound());
        assertThat(listCopyingReplicas(Role.VECTOR)).isEmpty();
        assertThat(listCopyingReplicas(Role.TEXT)).hasSize(4);

        harness.setHealth("n5", Health.RETURNED);
        harness.runUntilQuiet();

        assertThat(harness.listExecuted(Step.AbortTransition.class)).isEmpty();
        assertThat(computeGroupedShare()).isGreaterThan(0.98);
    }

    @Test
    void bringsTextToItsVectorsWithoutTheOptimizationBudget() {
        harness.addNodes(16, _ -> "");
        harness.runUntilQuiet();
        harness.setReadTimes((shard, _) -> shard.getStore() == Role.TEXT ? 50_000 : 0);

        Planner.Plan plan = Planner.planSteps(harness.createView(List.of()), harness.limits);

        assertThat(new OptimizationBudget(harness.limits.loadWindowMillis()).selectSteps(plan, 0))
                .isNotEmpty()
                .allSatisfy(
                        step -> assertThat(((Step.MoveShard) step).reason()).isEqualTo("joining a placement group"));
    }

    private List<Replica> listCopyingReplicas(Role store) {
        return harness.model.partitions.values().stream()
                .flatMap(partition -> partition.descriptor.getTransitionsList().stream())
                .flatMap(transition -> transition.getTargetsList().stream())
                .filter(target -> target.getStore() == store)
                .flatMap(target -> target.getReplicasList().stream())
                .filter(harness.model::isCopying)
                .toList();
    }

    /** Returns the share of vector replicas whose node also has the log, the text and the metadata of their keys. */
    private double computeGroupedShare() {
        int groupedCount = 0;
        for (ClusterModel.Partition partition : harness.model.partitions.values()) {
            List<ShardDescriptor> shards = partition.descriptor.getShardsList();
            for (ShardDescriptor shard : shards) {
                if (shard.getStore() == Role.VECTOR) {
                    List<String> addresses = new ArrayList<>(Transitions.listAddresses(partition.voters));
                    shards.stream()
                            .filter(other -> KeyRanges.isOverlapping(other.getRange(), shard.getRange()))
                            .forEach(other -> addresses.retainAll(Transitions.listAddresses(other.getReplicasList())));
                    groupedCount += addresses.size();
                }
            }
        }
        return groupedCount / 2.0 / harness.model.listReplicaSets(Role.VECTOR).size();
    }
}
