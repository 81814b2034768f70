package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.VectorCapacity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every vector shard of the initial placement has an index of {@link #INDEX_BYTES}. */
class IndexMemoryPlacementTest {
    private static final long INDEX_BYTES = 1L << 30;

    private final PlannerHarness harness = PlannerHarness.createCluster(4, 4);

    IndexMemoryPlacementTest() {
        harness.runUntilQuiet();
        List<ShardDescriptor> initialShards = harness.model.listShards();
        harness.viewFilter = view -> addIndexBytes(view, initialShards);
    }

    @Test
    void balancingFillsNoNodeBeyondItsMemory() {
        harness.addNodes(2, _ -> "");
        setCapacities(address -> address.equals("n4") ? INDEX_BYTES / 2 : 8 * INDEX_BYTES);

        harness.runUntilQuiet();

        assertThat(harness.model.countReplicas(Role.VECTOR)).containsKey("n5").doesNotContainKey("n4");
    }

    @Test
    void indexesMoveOffANodeThatCannotHoldThem() {
        setCapacities(address -> address.equals("n0") ? INDEX_BYTES / 2 : 8 * INDEX_BYTES);

        harness.runUntilQuiet();

        assertThat(harness.model.countReplicas(Role.VECTOR)).containsOnlyKeys("n1", "n2", "n3");
    }

    @Test
    void repairPrefersANodeWithMemoryButNeverWaitsForOne() {
        harness.addNodes(1, _ -> "");
        setCapacities(address -> address.equals("n4") ? INDEX_BYTES / 2 : 8 * INDEX_BYTES);
        harness.setHealth("n0", Health.LOST);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.MoveShard.class))
                .filteredOn(move -> move.shard().getStore() == Role.VECTOR)
                .isNotEmpty()
                .noneMatch(move -> move.newAddresses().contains("n4"));

        harness.setHealth("n1", Health.LOST);
        setCapacities(_ -> 2 * INDEX_BYTES);
        harness.runUntilQuiet();

        assertThat(harness.model.countReplicas(Role.VECTOR)).doesNotContainKeys("n0", "n1");
        assertThat(harness.model.listReplicaSets(Role.VECTOR)).allMatch(addresses -> addresses.size() == 2);
    }

    @Test
    void shardWhoseIndexesFitNoNodeIsSplitOnlyIfTheClusterCanHoldThem() {

        setCapacities(_ -> INDEX_BYTES * 9 / 10);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.SplitShard.class)).isEmpty();

        harness.addNodes(14, _ -> "");
        setCapacities(_ -> INDEX_BYTES * 9 / 10);

        assertThat(Planner.planSteps(harness.createView(List.of()), harness.limits)
                        .steps())
                .anyMatch(step ->
                        step instanceof Step.StartSplit split && split.reason().contains("memory"));
    }

    @Test
    void shardThatLeavesItsNodesNoCacheIsSplitOnlyIfOtherNodesHaveMuchMemory() {
        setCapacities(_ -> 8 * INDEX_BYTES, INDEX_BYTES * 9 / 10);
        harness.runUntilQuiet();
        assertThat(harness.listExecuted(Step.SplitShard.class)).isEmpty();

        harness.addNodes(20, _ -> "");
        setCapacities(_ -> 8 * INDEX_BYTES, INDEX_BYTES * 9 / 10);

        assertThat(Planner.planSteps(harness.createView(List.of()), harness.limits)
                        .steps())
                .anyMatch(step ->
                        step instanceof Step.StartSplit split && split.reason().contains("memory"));
    }

    @Test
    void balancingExceedsThePreferredMemoryOfAClusterThatIsShortOfIt() {
        harness.addNodes(2, _ -> "");
        setCapacities(_ -> 8 * INDEX_BYTES, INDEX_BYTES / 2);

        harness.runUntilQuiet();

        assertThat(harness.model.countReplicas(Role.VECTOR)).containsKeys("n4", "n5");
    }

    @ParameterizedTest
    @CsvSource({"968, 4000000", "1936, 2000000", "0, 4000000"})
    void vectorShardsAreLimitedByBytes(int chunkBytes, long expectedChunkCount) {
        PlannerLimits limits = new PlannerLimits(0, 0, 0, 0, 0, 1, 0, 0, 0, 0);
        VectorCapacity capacity =
                VectorCapacity.newBuilder().setChunkBytes(chunkBytes).build();
        NodePool pool = new NodePool(Role.VECTOR, List.of(withCapacity(harness.nodes.get("n0"), capacity)), limits);

        assertThat(pool.getMaxChunkCount(KeyRanges.ALL_KEYS)).isEqualTo(expectedChunkCount);
    }

    private void setCapacities(ToLongFunction<String> indexBytes) {
        setCapacities(indexBytes, 0);
    }

    private void setCapacities(ToLongFunction<String> indexBytes, long preferredBytes) {
        harness.nodes.replaceAll((address, node) -> withCapacity(
                node,
                VectorCapacity.newBuilder()
                        .setIndexBytes(indexBytes.applyAsLong(address))
                        .setPreferredIndexBytes(preferredBytes)
                        .build()));
    }

    private static NodeView withCapacity(NodeView node, VectorCapacity capacity) {
        return new NodeView(
                node.address(),
                node.roles(),
                node.failureDomain(),
                node.health(),
                node.draining(),
                node.freeDiskBytes(),
                node.totalDiskBytes(),
                capacity);
    }

    private static PartitionView addIndexBytes(PartitionView view, List<ShardDescriptor> initialShards) {
        Map<Long, ReplicaView> replicas = new HashMap<>(view.replicas());
        for (ShardDescriptor shard : view.descriptor().getShardsList()) {
            boolean whole = initialShards.stream()
                    .anyMatch(initial -> initial.getRange().equals(shard.getRange()));
            long indexBytes = shard.getStore() != Role.VECTOR ? 0 : whole ? INDEX_BYTES : INDEX_BYTES * 3 / 5;
            shard.getReplicasList()
                    .forEach(replica -> replicas.computeIfPresent(
                            replica.getReplicaId(),
                            (_, old) -> new ReplicaView(
                                    old.state(),
                                    SplitRules.MIN_SPLIT_CHUNKS,
                                    old.pendingCount(),
                                    old.sizeBytes(),
                                    old.rates(),
                                    old.recentRates(),
                                    old.stateMillis(),
                                    old.stalledMillis(),
                                    indexBytes,
                                    old.feedLagMillis())));
        }
        return new PartitionView(
                view.descriptor(),
                view.group(),
                replicas,
                view.descriptorAgeMillis(),
                view.writesPerSecond(),
                view.busiestWorkspaceKey(),
                view.busiestWorkspaceWritesPerSecond(),
                view.otherWritesPerSecond());
    }
}
