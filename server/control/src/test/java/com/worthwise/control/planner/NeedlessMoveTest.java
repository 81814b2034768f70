package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Situations in which a copy would cost more than it gains. */
class NeedlessMoveTest {
    private final PlannerHarness harness = PlannerHarness.createCluster(16, 32);

    @BeforeEach
    void loadCluster() {
        harness.runUntilQuiet();
        harness.setChunkCounts(_ -> 1_750_000);
    }

    @Test
    void movesNothingForSlowMachines() {
        harness.setReadTimes((_, replica) -> Set.of("n0", "n7").contains(replica.getAddress()) ? 3_000_000 : 1_000_000);

        assertThat(harness.planSteps()).isEmpty();
    }

    @Test
    void splitsNoShardWhoseLoadIsSmallBesideTheOtherStoresOfItsNodes() {
        harness.setReadTimes((shard, _) -> shard.getStore() == Role.VECTOR
                ? 400_000
                : shard.getRange().getStartKey().isEmpty() ? 1_200_000 : 50_000);

        assertThat(harness.planSteps()).noneMatch(Step.StartSplit.class::isInstance);
    }

    @Test
    void cancelsTheRepairsOfANodeThatReturns() {
        List<List<List<String>>> before = PlannerHarness.ROLES.stream()
                .map(harness.model::listReplicaSets)
                .toList();
        harness.setHealth("n5", Health.LOST);
        assertThat(harness.runRound())
                .hasAtLeastOneElementOfType(Step.MoveShard.class)
                .hasAtLeastOneElementOfType(Step.AddLearner.class);
        harness.setHealth("n5", Health.RETURNED);
        harness.runUntilQuiet();
        harness.setHealth("n5", Health.STABLE);
        harness.runUntilQuiet();

        assertThat(PlannerHarness.ROLES.stream().map(harness.model::listReplicaSets))
                .isEqualTo(before);
    }

    @Test
    void copiesOnlyTheReplicasOfALostNode() {
        harness.setChunkCounts(shard -> shard.getRange().getStartKey().isEmpty() ? 2_900_000 : 1_750_000);
        assertThat(harness.planSteps()).isEmpty();
        long lostReplicaCount = PlannerHarness.ROLES.stream()
                .filter(role -> role != Role.LOG)
                .flatMap(role -> harness.model.listReplicaSets(role).stream())
                .filter(addresses -> addresses.contains("n5"))
                .count();
        harness.setHealth("n5", Health.LOST);
        harness.runUntilQuiet();
        harness.setChunkCounts(shard -> 1_600_000 + 100_000 * (shard.getShardId() % 4));
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.MoveShard.class)).hasSize((int) lostReplicaCount);
    }

    @Test
    void movesOnlyToAnAddedNodeDuringOverload() {
        overloadFirstNode();
        assertThat(harness.planSteps()).isNotEmpty();
        harness.overloaded = true;
        assertThat(harness.planSteps()).isEmpty();

        harness.addNodes(1, _ -> "");
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.MoveShard.class))
                .flatExtracting(Step.MoveShard::newAddresses)
                .containsOnly("n16");
    }

    @Test
    void requestedSplitDoesNotWaitForAMoveForBalance() {
        harness.addNodes(1, _ -> "");
        Step.MoveShard move = harness.runRound().stream()
                .flatMap(step -> step instanceof Step.MoveShard started ? Stream.of(started) : Stream.empty())
                .findFirst()
                .orElseThrow();

        harness.requestSplit(
                move.shard().getStore(), KeyRanges.computeMiddleKey(move.shard().getRange(), ByteString.EMPTY));

        assertThat(harness.runRound())
                .filteredOn(step -> step.stepTarget().equals(move.stepTarget()))
                .singleElement()
                .isInstanceOf(Step.AbortTransition.class);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.SplitShard.class))
                .extracting(Step::stepTarget)
                .contains(move.stepTarget());
    }

    @Test
    void balancesOnlyLastingLoadAndWithinTheBudget() {
        OptimizationBudget budget = new OptimizationBudget(10_000);
        overloadFirstNode();
        Planner.Plan plan = Planner.planSteps(harness.createView(List.of()), harness.limits);
        for (int second = 0; second < 1200; second++) {
            if (second % 60 < 40) {
                assertThat(budget.selectSteps(plan, second * 1000L)).isEmpty();
            }
        }

        int moveCount = IntStream.range(1200, 2400)
                .map(second -> budget.selectSteps(plan, second * 1000L).size())
                .sum();
        assertThat(moveCount).isPositive();
        assertThat(moveCount * 1_750_000L * ClusterModel.BYTES_PER_CHUNK).isLessThan(plan.storedBytes() / 50);
    }

    private void overloadFirstNode() {
        harness.setReadTimes(
                (shard, _) -> Transitions.listAddresses(shard.getReplicasList()).contains("n0") ? 1_500_000 : 200_000);
    }
}
