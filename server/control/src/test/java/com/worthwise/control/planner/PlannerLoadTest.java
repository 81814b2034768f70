package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner's decisions for the largest measured workloads. journal/placement-by-load.md has the output. */
class PlannerLoadTest {
    @ParameterizedTest
    @CsvSource({"24, 240, 24", "24, 420, 24", "26, 240, 24", "20, 240, 1000", "24, 150, 1000"})
    void loads105MillionChunksAndThenCopiesNothingAtThePeak(int nodeCount, int loadSeconds, long diskGigabytes) {
        LoadSimulation simulation = new LoadSimulation(nodeCount);
        simulation.diskBytes = diskGigabytes * 1_000_000_000;
        loadReferenceCorpus(simulation, 105e6, loadSeconds);
        simulation.runSeconds(60);
        startReferenceTraffic(simulation, 25_000);
        List<Step> copiesAtPeak = simulation.runSeconds(400);
        printSummary("105M loadSeconds=" + loadSeconds + " copiesAtPeak=" + copiesAtPeak.size(), simulation);

        assertThat(copiesAtPeak).isEmpty();
        assertThat(simulation.harness.listExecuted(Step.SplitPartition.class)).isEmpty();
        assertThat(simulation.peakShardFill).isLessThan(1.0);
        assertThat(simulation.peakUsedDiskBytes).isLessThan(simulation.diskBytes);
        assertThat(simulation
                        .summarizeNodes(Role.VECTOR, WorkloadModel::computeLargeShare)
                        .getMax())
                .isLessThan(0.2);
    }

    @ParameterizedTest
    @CsvSource({"12, 50000", "12, 100000", "12, 150000", "10, 50000", "6, 80000"})
    void growsOneWorkspaceTo60MillionChunks(int nodeCount, int chunksPerSecond) {
        LoadSimulation simulation = new LoadSimulation(nodeCount);
        WorkloadModel.Population workspace = simulation.workload.large;
        workspace.editsPerSecond = 2000;
        workspace.searchesPerSecond = 270;
        for (int quarter = 0; quarter < 4; quarter++) {
            workspace.importChunksPerSecond = chunksPerSecond;
            simulation.runSeconds(15_000_000 / chunksPerSecond);
            workspace.importChunksPerSecond = 0;
            simulation.runSeconds(90);
        }
        simulation.runSeconds(240);
        List<Step> lateCopies = simulation.runSeconds(300);
        printSummary("60M chunksPerSecond=" + chunksPerSecond, simulation);

        assertThat(lateCopies).isEmpty();
        assertThat(simulation.harness.listExecuted(Step.SplitPartition.class)).isEmpty();
        assertThat(simulation.peakShardFill).isLessThan(2.0);
        assertThat(simulation.listLargeShards(Role.VECTOR)).hasSize(nodeCount > 6 ? nodeCount / 2 : nodeCount);
        assertThat(simulation.copiedVectorCount)
                .as("at most one copy of each stored vector")
                .isLessThan(120_000_000);
        assertDataWithin20Percent(simulation, Role.VECTOR);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 14})
    void requestedSplitsOfAnEvenlySpreadWorkspaceMoveNoData(int nodeCount) {
        LoadSimulation simulation = new LoadSimulation(nodeCount);
        simulation.workload.large.editsPerSecond = 2000;
        long movedCount = 0;
        for (int quarter = 0; quarter < 3; quarter++) {
            simulation.workload.large.importChunksPerSecond = 100_000;
            List<Step> copies = simulation.runSeconds(150);
            simulation.workload.large.importChunksPerSecond = 0;
            for (Role store : ShardTables.STORE_ROLES) {
                requestSplit(
                        simulation,
                        simulation.listLargeShards(store).stream()
                                .max(Comparator.comparingLong(
                                        shard -> simulation.workload.countChunks(shard.getRange())))
                                .orElseThrow());
            }
            copies.addAll(simulation.runSeconds(400));
            movedCount += countMovedChunks(simulation, copies);
        }
        printSummary("requested splits movedChunks=" + movedCount, simulation);

        assertThat(movedCount).isZero();
        assertDataWithin20Percent(simulation, Role.VECTOR);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.8e6, 1e6, 1.2e6})
    void unevenSplitBesideASlowNodeIsFollowedByFewMoves(double largeChunkCount) {
        LoadSimulation simulation = new LoadSimulation(9);
        simulation.workload.large.importChunksPerSecond = largeChunkCount / 200;
        simulation.workload.small.importChunksPerSecond = 22e6 / 200;
        List<Step> copies = simulation.runSeconds(200);
        simulation.workload.large.importChunksPerSecond = 0;
        simulation.workload.small.importChunksPerSecond = 0;
        startReferenceTraffic(simulation, 9000);
        copies.addAll(simulation.runSeconds(60));
        ShardDescriptor source = simulation.listLargeShards(Role.VECTOR).getFirst();
        requestSplit(simulation, source);
        simulation.harness.setHealth(source.getReplicas(0).getAddress(), ClusterView.Health.SLOW);
        copies.addAll(simulation.runSeconds(200));
        simulation.harness.setHealth(source.getReplicas(0).getAddress(), ClusterView.Health.STABLE);

        copies.addAll(simulation.runSeconds(1200));

        printSummary("uneven split movedChunks=" + countMovedChunks(simulation, copies), simulation);
        assertThat(countMovedChunks(simulation, copies)).isLessThan(1_500_000);
    }

    @Test
    void spreadsTheLargeWorkspaceOf56MillionChunksBeforeThePeak() {
        LoadSimulation simulation = new LoadSimulation(16);
        simulation.diskBytes = 24_000_000_000L;
        simulation.workload.large.importChunksPerSecond = 0.024 * 56e6 / 180;
        simulation.workload.small.importChunksPerSecond = 0.976 * 56e6 / 180;
        assertThat(simulation.runSeconds(180)).isEmpty();
        simulation.workload.large.importChunksPerSecond = 0;
        simulation.workload.small.importChunksPerSecond = 0;
        assertThat(simulation.runSeconds(60)).hasSizeBetween(1, 3).first().isInstanceOf(Step.SplitShard.class);
        assertThat(simulation.listLargeShards(Role.VECTOR)).hasSizeBetween(3, 4);
        startReferenceTraffic(simulation, 25_000);

        assertThat(simulation.runSeconds(1200)).isEmpty();
    }

    @Test
    void searchesDoNotDivideAWorkspaceIntoTinyPartsOnManyNodes() {
        LoadSimulation simulation = new LoadSimulation(40);
        simulation.workload.large.importChunksPerSecond = 1.4e6 / 400;
        simulation.runSeconds(400);
        simulation.workload.large.importChunksPerSecond = 0;
        simulation.workload.large.searchesPerSecond = 2000;

        simulation.runSeconds(500);

        assertThat(simulation.listLargeShards(Role.VECTOR)).hasSizeBetween(2, 8);
    }

    @Test
    void splitsTheShardsOfAWorkspaceWith20000EditsPerSecondBeforeIsolatingIt() {
        LoadSimulation simulation = new LoadSimulation(3);
        loadReferenceCorpus(simulation, 2e6, 20);
        simulation.runSeconds(30);
        simulation.workload.large.editsPerSecond = 20_000;
        simulation.runSeconds(60);
        printSummary("hot workspace", simulation);

        for (Role store : ShardTables.STORE_ROLES) {
            assertThat(simulation.listLargeShards(store))
                    .extracting(shard -> simulation
                            .workload
                            .computeRates(store, shard.getRange())
                            .loopMicrosPerSecond())
                    .allMatch(micros -> micros < simulation.harness.limits.maxBusyMicrosPerSecond());
        }
        simulation.runSeconds(60);
        assertThat(simulation.harness.model.partitions.values())
                .noneMatch(partition -> partition.descriptor.getRange().equals(WorkloadModel.LARGE_RANGE));
        simulation.workload.small.editsPerSecond = 6000;
        simulation.runSeconds(60);
        assertThat(simulation.harness.model.partitions.values())
                .anyMatch(partition -> partition.descriptor.getRange().equals(WorkloadModel.LARGE_RANGE));
    }

    @ParameterizedTest
    @CsvSource({"2000000, 20", "8000000, 80"})
    void copiesNothingOnThreeNodesUnderTheReferenceWorkload(int chunkCount, int loadSeconds) {
        LoadSimulation simulation = new LoadSimulation(3);
        assertThat(loadReferenceCorpus(simulation, chunkCount, loadSeconds)).isEmpty();
        startReferenceTraffic(simulation, 25_000);
        assertThat(simulation.runSeconds(600)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 24})
    void spreadsTheLargestWorkspaceOfASmallCorpusOverTheNodes(int nodeCount) {
        LoadSimulation simulation = new LoadSimulation(nodeCount);
        loadReferenceCorpus(simulation, 333_000.0 * nodeCount, 45);
        simulation.runSeconds(30);
        startReferenceTraffic(simulation, 1000.0 * nodeCount);
        simulation.runSeconds(40);
        List<Step> lateCopies = simulation.runSeconds(300);
        printSummary("scaling lateCopies=" + lateCopies.size(), simulation);

        assertThat(lateCopies).isEmpty();
        assertThat(simulation
                                .summarizeNodes(Role.VECTOR, WorkloadModel::computeLargeShare)
                                .getMax()
                        * simulation.workload.large.chunkCount)
                .isLessThan(500_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6})
    void balancesTheDataAfterDoublingAndAfterDraining(int nodeCount) {
        LoadSimulation simulation = new LoadSimulation(nodeCount);
        loadReferenceCorpus(simulation, 8e6, 80);
        startReferenceTraffic(simulation, 5000);
        simulation.runSeconds(100);
        simulation.harness.addNodes(nodeCount, _ -> "");
        simulation.runSeconds(600);
        printSummary("doubled", simulation);
        assertThat(simulation.runSeconds(100)).isEmpty();
        // From eight nodes on, the indivisible log partition of the large workspace puts its nodes above the bound.
        (nodeCount == 3 ? PlannerHarness.ROLES : ShardTables.STORE_ROLES)
                .forEach(role -> assertDataWithin20Percent(simulation, role));
        DoubleSummaryStatistics logChunkCounts =
                simulation.summarizeNodes(Role.LOG, range -> (double) simulation.workload.countChunks(range));
        assertThat(logChunkCounts.getMin() / logChunkCounts.getAverage()).isGreaterThanOrEqualTo(0.8);
        assertThat(logChunkCounts.getMax() - logChunkCounts.getMin())
                .as("log nodes differ only by the large workspace")
                .isLessThan(1.01 * (double) simulation.workload.countChunks(WorkloadModel.LARGE_RANGE));

        IntStream.range(nodeCount, 2 * nodeCount).forEach(index -> simulation.harness.drainNode("n" + index));
        simulation.runSeconds(600);
        assertThat(simulation.runSeconds(100)).isEmpty();
        PlannerHarness.ROLES.forEach(role -> assertDataWithin20Percent(simulation, role));
    }

    /** Divides the large workspace's part of {@code shard} in the middle. */
    private static void requestSplit(LoadSimulation simulation, ShardDescriptor shard) {
        KeyRange range = KeyRanges.intersectRanges(shard.getRange(), WorkloadModel.LARGE_RANGE);
        Step.StartSplit split = new Step.StartSplit(
                StepTarget.ofGroup(0), shard.getStore(), range, ByteString.EMPTY, 2, 0, "requested");
        simulation.harness.requestSplit(
                shard.getStore(), simulation.workload.findSplitKeys(split).getFirst());
    }

    private static long countMovedChunks(LoadSimulation simulation, List<Step> copies) {
        return copies.stream()
                .mapToLong(step -> step instanceof Step.MoveShard move
                        ? simulation.workload.countChunks(move.shard().getRange())
                        : 0)
                .sum();
    }

    private static List<Step> loadReferenceCorpus(LoadSimulation simulation, double chunkCount, int seconds) {
        simulation.workload.large.importChunksPerSecond = 0.15 * chunkCount / seconds;
        simulation.workload.small.importChunksPerSecond = 0.85 * chunkCount / seconds;
        List<Step> copies = simulation.runSeconds(seconds);
        simulation.workload.large.importChunksPerSecond = 0;
        simulation.workload.small.importChunksPerSecond = 0;
        return copies;
    }

    private static void startReferenceTraffic(LoadSimulation simulation, double editsPerSecond) {
        simulation.workload.large.editsPerSecond = 0.08 * editsPerSecond;
        simulation.workload.small.editsPerSecond = 0.92 * editsPerSecond;
        simulation.workload.large.searchesPerSecond = 0.24 * simulation.workload.large.editsPerSecond;
        simulation.workload.small.searchesPerSecond = 0.24 * simulation.workload.small.editsPerSecond;
    }

    private static void assertDataWithin20Percent(LoadSimulation simulation, Role role) {
        DoubleSummaryStatistics chunkCounts =
                simulation.summarizeNodes(role, range -> (double) simulation.workload.countChunks(range));
        assertThat(chunkCounts.getMax() / chunkCounts.getAverage())
                .as("fullest %s node", role)
                .isLessThanOrEqualTo(1.2);
        assertThat(chunkCounts.getMin() / chunkCounts.getAverage())
                .as("emptiest %s node", role)
                .isGreaterThanOrEqualTo(0.8);
    }

    private static void printSummary(String name, LoadSimulation simulation) {
        System.out.printf(
                Locale.ROOT,
                "%s nodes=%d largeShards=%d peakShardChunks=%d copiedVectors=%d peakDiskGB=%.1f maxLargeShare=%.3f moves=%d%n",
                name,
                simulation.harness.nodes.size(),
                simulation.listLargeShards(Role.VECTOR).size(),
                simulation.peakShardChunkCount,
                simulation.copiedVectorCount,
                (double) simulation.peakUsedDiskBytes / 1e9,
                simulation
                        .summarizeNodes(Role.VECTOR, WorkloadModel::computeLargeShare)
                        .getMax(),
                simulation.harness.listExecuted(Step.MoveShard.class).size());
    }
}
