package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("acme");

    @Test
    void movesNothingAfterTheInitialPlacement() {
        for (int nodeCount = 1; nodeCount <= 12; nodeCount++) {
            PlannerHarness harness = PlannerHarness.createCluster(nodeCount, 2 * nodeCount);
            harness.runUntilQuiet();
            assertThat(harness.listExecuted(Step.MoveShard.class)).isEmpty();
            assertThat(harness.listExecuted(Step.AddLearner.class)).isEmpty();
        }
    }

    @Test
    void changesOnlyTheEmbeddingOwnersOfANodeThatIsDownButNotLost() {
        PlannerHarness harness = PlannerHarness.createCluster(4, 8);
        harness.setHealth("n1", Health.DOWN);
        harness.runUntilQuiet();
        assertThat(harness.model.listShards())
                .noneMatch(shard -> Transitions.getOwnerAddress(shard).equals("n1"));
        assertThat(harness.listExecuted(Step.MoveShard.class)).isEmpty();
        assertThat(harness.listExecuted(Step.AddLearner.class)).isEmpty();
    }

    @Test
    void replacesEveryReplicaOfALostNode() {
        PlannerHarness harness = PlannerHarness.createCluster(4, 8);
        harness.setHealth("n0", Health.LOST);
        harness.runUntilQuiet();
        for (Role role : PlannerHarness.ROLES) {
            assertThat(harness.model.countReplicas(role)).containsOnlyKeys("n1", "n2", "n3");
        }
        assertThat(Transitions.listAddresses(harness.controller.voters)).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void keepsALostReplicaWithoutASpareNode() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.setHealth("n2", Health.LOST);
        harness.runUntilQuiet();
        assertThat(harness.model.listReplicaSets(Role.LOG)).allMatch(addresses -> addresses.contains("n2"));
    }

    @Test
    void raisesTheReplicaCountsWhenNodesArrive() {
        PlannerHarness harness = PlannerHarness.createCluster(1, 2);
        harness.addNodes(2, _ -> "");
        harness.runUntilQuiet();
        for (Role role : PlannerHarness.ROLES) {
            assertThat(harness.model.listReplicaSets(role))
                    .allMatch(addresses -> addresses.size() == PlannerLimits.getReplicationFactor(role));
        }
        assertThat(harness.controller.voters).hasSize(3);
    }

    @Test
    void abortsASplitWhoseTargetIsLostAndPlansItAgain() {
        PlannerHarness harness = PlannerHarness.createCluster(5, 5);
        harness.runUntilQuiet();
        harness.requestSplit(Role.TEXT, WORKSPACE_KEY);
        harness.runRound();
        harness.setHealth(
                harness.listExecuted(Step.SplitShard.class)
                        .getFirst()
                        .parts()
                        .getLast()
                        .addresses()
                        .getFirst(),
                Health.LOST);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.AbortTransition.class)).hasSize(1);
        assertThat(harness.model.listShards())
                .filteredOn(shard -> shard.getRange().getStartKey().equals(WORKSPACE_KEY))
                .hasSize(1);
    }

    @Test
    void keepsAServingReplicaWhileTheOneThatWouldStayIsDown() {
        PlannerHarness harness = PlannerHarness.createCluster(5, 5);
        harness.drainNode("n4");
        harness.runRound();
        Step.MoveShard move = harness.listExecuted(Step.MoveShard.class).getFirst();
        harness.setHealth(move.keptReplicas().getFirst().getAddress(), Health.DOWN);
        IntStream.range(0, 20).forEach(_ -> harness.runRound());
        assertThat(harness.listExecuted(Step.CommitTransition.class))
                .isNotEmpty()
                .noneMatch(step -> step.stepTarget().equals(move.stepTarget()));
    }

    @Test
    void splitsAPartitionAfterItsThreeStores() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.requestSplit(Role.LOG, WORKSPACE_KEY);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.SplitShard.class))
                .extracting(step -> step.shard().getStore())
                .containsExactlyInAnyOrderElementsOf(ShardTables.STORE_ROLES);
        assertThat(harness.model.partitions).hasSize(7);
    }

    @Test
    void placesTheHalvesOfAnUnusuallyLargeShardOnDifferentNodes() {
        PlannerHarness harness = PlannerHarness.createCluster(8, 16);
        ShardDescriptor large = harness.model.listShards().getLast();
        harness.setChunkCounts(shard -> shard.equals(large) ? 7 * PlannerHarness.MAX_SHARD_CHUNKS : 0);
        harness.runUntilQuiet();
        // After three splits, the data is on all nodes, and further parts stay in their groups.
        assertThat(harness.listExecuted(Step.SplitShard.class).stream()
                        .limit(3)
                        .flatMap(step -> step.parts().stream())
                        .flatMap(part -> part.addresses().stream())
                        .distinct())
                .hasSize(8);
        assertThat(harness.listExecuted(Step.SplitShard.class).subList(0, 3))
                .allSatisfy(step -> assertThat(step.parts().getLast().addresses())
                        .doesNotContainAnyElementsOf(step.parts().getFirst().addresses()));
    }

    @Test
    void pairsTheNodesDifferentlyForEachPartOfASplit() {
        PlannerHarness harness = PlannerHarness.createCluster(4, 8);
        IntStream.range(0, 3)
                .forEach(index ->
                        harness.requestSplit(Role.VECTOR, Keys.createDocumentKey(WORKSPACE_KEY, "page-" + index)));
        harness.runRound();
        assertThat(harness.listExecuted(Step.SplitShard.class).getFirst().parts())
                .extracting(part -> Set.copyOf(part.addresses()))
                .hasSize(4)
                .doesNotHaveDuplicates();
    }

    @Test
    void splitsUntilNoShardExceedsTheChunkLimit() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        ShardDescriptor large = harness.model.listShards().getLast();
        harness.setChunkCounts(shard -> shard.equals(large) ? 7 * PlannerHarness.MAX_SHARD_CHUNKS : 0);
        harness.runUntilQuiet();
        assertThat(harness.model.listReplicaSets(large.getStore())).hasSize(5 + 8);
    }

    @Test
    void isolatesAHotWorkspaceOnlyIfItSharesItsPartition() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.runUntilQuiet();
        harness.viewFilter = view -> new PartitionView(
                view.descriptor(), view.group(), view.replicas(), 60_000, 4000, WORKSPACE_KEY, 3000, 1000);
        assertThat(harness.planSteps())
                .singleElement()
                .isInstanceOfSatisfying(
                        Step.StartSplit.class,
                        step -> assertThat(step.workspaceKey()).isEqualTo(WORKSPACE_KEY));
        harness.requestSplit(Role.LOG, WORKSPACE_KEY);
        harness.requestSplit(Role.LOG, Keys.getPrefixRange(WORKSPACE_KEY).getEndKey());
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.StartSplit.class)).isEmpty();
        assertThat(harness.model.partitions).hasSize(8);
    }

    @Test
    void doesNotSplitAPartitionAroundItsOnlyBusyWorkspace() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.runUntilQuiet();
        harness.setChunkCounts(_ -> SplitRules.MIN_SPLIT_CHUNKS);
        harness.runUntilQuiet();
        harness.viewFilter = view -> new PartitionView(
                view.descriptor(), view.group(), view.replicas(), 60_000, 30_010, WORKSPACE_KEY, 30_000, 10);
        assertThat(harness.planSteps()).isEmpty();
    }

    @Test
    void postponesTheIsolationOfAWorkspaceDuringItsImport() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.runUntilQuiet();
        harness.viewFilter = view -> {
            view.replicas()
                    .replaceAll((_, replica) -> new ReplicaView(
                            replica.state(), 0, 500_000, 0, ReplicaRates.IDLE, ReplicaRates.IDLE, 0, 0));
            return new PartitionView(
                    view.descriptor(), view.group(), view.replicas(), 60_000, 4000, WORKSPACE_KEY, 3000, 1000);
        };
        assertThat(harness.planSteps()).isEmpty();
    }

    @Test
    void splitsAHotShardUnlessItIsTiny() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.runUntilQuiet();
        ShardDescriptor large = harness.model.listShards().getFirst();
        ShardDescriptor tiny = harness.model.listShards().getLast();
        harness.setChunkCounts(
                shard -> shard.equals(large) ? SplitRules.MIN_SPLIT_CHUNKS : shard.equals(tiny) ? 10 : 0);
        harness.viewFilter = view -> {
            view.replicas().replaceAll((_, replica) -> {
                ReplicaRates rates = new ReplicaRates(replica.chunkCount() > 0 ? 900_000 : 0, 0, 0);
                return new ReplicaView(replica.state(), replica.chunkCount(), 0, 0, rates, rates, 60_000, 0);
            });
            return view;
        };
        assertThat(harness.planSteps())
                .singleElement()
                .isInstanceOfSatisfying(
                        Step.StartSplit.class,
                        step -> assertThat(step.stepTarget().shardId()).isEqualTo(large.getShardId()));
    }

    @Test
    void splitsNothingForOneSlowNodeOrForEquallyBusyLoops() {
        PlannerHarness harness = PlannerHarness.createCluster(6, 12);
        harness.runUntilQuiet();
        harness.setChunkCounts(_ -> 1_000_000);
        ReplicaRates rates = new ReplicaRates(1_000_000, 0, 0);
        for (Set<String> busyAddresses : List.of(Set.of("n0"), harness.nodes.keySet())) {
            harness.viewFilter = view -> {
                view.descriptor().getShardsList().stream()
                        .flatMap(shard -> shard.getReplicasList().stream())
                        .forEach(replica -> {
                            ReplicaRates replicaRates =
                                    busyAddresses.contains(replica.getAddress()) ? rates : ReplicaRates.IDLE;
                            view.replicas()
                                    .compute(
                                            replica.getReplicaId(),
                                            (_, old) -> new ReplicaView(
                                                    old.state(),
                                                    old.chunkCount(),
                                                    0,
                                                    0,
                                                    replicaRates,
                                                    replicaRates,
                                                    100_000,
                                                    0));
                        });
                return view;
            };
            assertThat(harness.planSteps()).noneMatch(Step.StartSplit.class::isInstance);
        }
    }

    @Test
    void stopsSplittingForAnImportOnceEachNodeHasTwoOfItsLoops() {
        PlannerHarness harness = PlannerHarness.createCluster(4, 8);
        IntStream.range(0, 3)
                .forEach(index ->
                        harness.requestSplit(Role.VECTOR, Keys.createDocumentKey(WORKSPACE_KEY, "page-" + index)));
        harness.runUntilQuiet();
        ReplicaRates rates = new ReplicaRates(800_000, 0, 7000);
        harness.viewFilter = view -> {
            view.descriptor().getShardsList().stream()
                    .filter(shard -> KeyRanges.isOverlapping(shard.getRange(), Keys.getPrefixRange(WORKSPACE_KEY)))
                    .flatMap(shard -> shard.getReplicasList().stream())
                    .forEach(replica -> view.replicas()
                            .compute(
                                    replica.getReplicaId(),
                                    (_, old) -> new ReplicaView(old.state(), 250_000, 0, 0, rates, rates, 20_000, 0)));
            return view;
        };
        assertThat(harness.planSteps())
                .extracting(step -> ((Step.StartSplit) step).store())
                .containsExactlyInAnyOrder(Role.TEXT, Role.METADATA);
    }

    @Test
    void emptiesAFullDiskAndPlacesNothingOnIt() {
        PlannerHarness harness = PlannerHarness.createCluster(5, 10);
        harness.updateNode("n3", Health.STABLE, false, 1 << 20);
        harness.runUntilQuiet();
        for (Role role : PlannerHarness.ROLES) {
            assertThat(harness.model.countReplicas(role)).doesNotContainKey("n3");
        }
    }

    @Test
    void givesNoLeadershipToANodeWithAFullDisk() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 6);
        harness.updateNode("n0", Health.STABLE, false, 1 << 20);
        harness.model.partitions.values().forEach(partition -> partition.leaderAddress = "n1");
        harness.runUntilQuiet();
        assertThat(harness.model.partitions.values())
                .extracting(partition -> partition.leaderAddress)
                .containsOnly("n1", "n2");
    }

    @Test
    void swapsShardsUntilTheBytesAreNearTheMean() {
        PlannerHarness harness = PlannerHarness.createCluster(6, 30);
        harness.setChunkCounts(
                shard -> Transitions.listAddresses(shard.getReplicasList()).contains("n0") ? 4_000_000 : 500_000);
        harness.runUntilQuiet();
        Map<String, Long> chunkCounts = new TreeMap<>();
        for (ShardDescriptor shard : harness.model.listShards()) {
            if (shard.getStore() == Role.TEXT) {
                shard.getReplicasList()
                        .forEach(replica -> chunkCounts.merge(
                                replica.getAddress(),
                                harness.model.chunkCountsByShardId.get(shard.getShardId()),
                                Long::sum));
            }
        }
        double mean = chunkCounts.values().stream()
                .mapToLong(count -> count)
                .average()
                .orElseThrow();
        assertThat(chunkCounts.values()).allMatch(count -> Math.abs((double) count - mean) <= 0.2 * mean);
    }

    @Test
    void separatesBusyShardsOfEqualSizeAndIgnoresNoise() {
        PlannerHarness harness = PlannerHarness.createCluster(10, 20);
        harness.setChunkCounts(_ -> 1_000_000);
        Set<Long> busyShardIds = harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == Role.VECTOR
                        && Transitions.listAddresses(shard.getReplicasList()).contains("n0"))
                .map(ShardDescriptor::getShardId)
                .collect(Collectors.toSet());
        SplittableRandom random = new SplittableRandom(1);
        harness.viewFilter = view -> {
            for (ShardDescriptor shard : view.descriptor().getShardsList()) {
                long readMicros =
                        (busyShardIds.contains(shard.getShardId()) ? 15_000 : 2000) * random.nextLong(70, 130);
                ReplicaRates rates = new ReplicaRates(0, readMicros, 0);
                shard.getReplicasList()
                        .forEach(replica -> view.replicas()
                                .compute(
                                        replica.getReplicaId(),
                                        (_, old) -> new ReplicaView(
                                                old.state(),
                                                old.chunkCount(),
                                                0,
                                                old.sizeBytes() * random.nextLong(60, 140) / 100,
                                                rates,
                                                rates,
                                                100_000,
                                                0)));
            }
            return view;
        };
        harness.runUntilQuiet();

        assertThat(harness.model.listShards().stream()
                        .filter(shard -> busyShardIds.contains(shard.getShardId()))
                        .flatMap(shard -> Transitions.listAddresses(shard.getReplicasList()).stream()))
                .hasSize(8)
                .doesNotHaveDuplicates();
        IntStream.range(0, 500).forEach(_ -> assertThat(harness.runRound()).isEmpty());
    }

    @Test
    void movesNoLoadOffANodeThatServesTheReadsOfAFailedPeer() {
        PlannerHarness harness = PlannerHarness.createCluster(10, 20);
        harness.runUntilQuiet();
        harness.setChunkCounts(_ -> 1_000_000);
        List<ShardDescriptor> shards = harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == Role.VECTOR
                        && Transitions.listAddresses(shard.getReplicasList()).contains("n0"))
                .toList();
        ReplicaRates rates = new ReplicaRates(0, 1_500_000, 0);
        Set<Long> busyIds = shards.stream()
                .flatMap(shard -> shard.getReplicasList().stream())
                .map(replica -> replica.getReplicaId())
                .collect(Collectors.toSet());
        harness.viewFilter = view -> {
            view.replicas().replaceAll((replicaId, old) -> {
                ReplicaRates current = busyIds.contains(replicaId) ? rates : ReplicaRates.IDLE;
                return new ReplicaView(old.state(), old.chunkCount(), 0, old.sizeBytes(), current, current, 100_000, 0);
            });
            return view;
        };
        Predicate<Step> relievesFirstNode = step -> step instanceof Step.MoveShard move
                && shards.contains(move.shard())
                && !Transitions.listAddresses(move.keptReplicas()).contains("n0");
        assertThat(harness.planSteps()).anyMatch(relievesFirstNode);

        Transitions.listAddresses(shards.getFirst().getReplicasList()).stream()
                .filter(address -> !address.equals("n0"))
                .forEach(address -> harness.setHealth(address, Health.DOWN));
        assertThat(harness.planSteps()).noneMatch(relievesFirstNode);
    }

    @Test
    void spreadsTheShardsAndOwnersOfAnIdleWorkspaceOverAddedNodes() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 30);
        IntStream.range(0, 5)
                .forEach(index ->
                        harness.requestSplit(Role.VECTOR, Keys.createDocumentKey(WORKSPACE_KEY, "page-" + index)));
        harness.runUntilQuiet();
        Supplier<Stream<ShardDescriptor>> shards = () -> harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == Role.VECTOR
                        && KeyRanges.isOverlapping(shard.getRange(), Keys.getPrefixRange(WORKSPACE_KEY)));
        assertThat(harness.listExecuted(Step.SplitShard.class)).hasSize(1);
        assertThat(shards.get().map(Transitions::getOwnerAddress))
                .containsExactlyInAnyOrder("n0", "n0", "n1", "n1", "n2", "n2");

        harness.addNodes(9, _ -> "");
        harness.runUntilQuiet();
        assertThat(shards.get().flatMap(shard -> Transitions.listAddresses(shard.getReplicasList()).stream()))
                .hasSize(12)
                .doesNotHaveDuplicates();
    }

    @Test
    void countsRunningStepsAgainstTheCopyLimit() {
        PlannerHarness harness = PlannerHarness.createCluster(3, 30);
        harness.runUntilQuiet();
        harness.addNodes(1, _ -> "");
        List<Step> running = harness.planSteps();
        assertThat(running)
                .filteredOn(Step.MoveShard.class::isInstance)
                .hasSize(3 * PlannerHarness.LIMITS.maxCopiesPerNode() / 2);
        assertThat(Planner.planSteps(harness.createView(running), PlannerHarness.LIMITS)
                        .steps())
                .isEmpty();
    }

    @Test
    void replacesALearnerThatStallsWhileAVoterIsDown() {
        PlannerHarness harness = PlannerHarness.createCluster(4, 4);
        harness.setHealth("n3", Health.LOST);
        harness.runRound();
        harness.viewFilter = view -> {
            GroupView group = view.group();
            List<MemberView> members = group.members().stream()
                    .map(member -> new MemberView(
                            member.replica(), member.learner(), member.caughtUp(), member.caughtUp() ? 0 : 20_000))
                    .toList();
            return new PartitionView(
                    view.descriptor(),
                    new GroupView(group.groupId(), group.membershipIndex(), group.leaderAddress(), members, 0),
                    view.replicas(),
                    0,
                    0,
                    ByteString.EMPTY,
                    0,
                    0);
        };
        assertThat(harness.planSteps())
                .filteredOn(
                        step -> step instanceof Step.ChangeMembership change && change.action() == Action.REMOVE_MEMBER)
                .hasSameSizeAs(harness.listExecuted(Step.AddLearner.class))
                .isNotEmpty();
    }
}
