package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.state.ControlSettings;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the controller's work at up to 300 nodes and 5,000 shards. journal/controller-scale.md has the output. */
class ControllerScaleTest {
    private static final List<Role> ROLES_BY_INDEX = List.of(
            Role.LOG,
            Role.LOG,
            Role.LOG,
            Role.TEXT,
            Role.TEXT,
            Role.METADATA,
            Role.METADATA,
            Role.VECTOR,
            Role.VECTOR,
            Role.GATEWAY);

    /** Totals since the start of a run. */
    private record Work(
            double heartbeatCount, double heartbeatBytes, double roundCount, double visitCount, double callCount) {
        Work subtract(Work earlier) {
            return new Work(
                    heartbeatCount - earlier.heartbeatCount,
                    heartbeatBytes - earlier.heartbeatBytes,
                    roundCount - earlier.roundCount,
                    visitCount - earlier.visitCount,
                    callCount - earlier.callCount);
        }
    }

    /** Costs that must not grow with the cluster. */
    private record UnitCosts(
            double bytesPerHeartbeat,
            double idleVisitsPerNode,
            double repairCalls,
            double growthVisitsPerNode,
            double growthCallsPerNode) {}

    private static final class Run {
        final int nodeCount;
        final FakeCluster cluster;
        long heartbeatBytes;
        long callCount;

        Run(int nodeCount) {
            this.nodeCount = nodeCount;
            cluster = new FakeCluster(
                    nodeCount,
                    Settings.DEFAULTS
                            .with(ControlSettings.EXPECTED_NODE_COUNT, Integer.toString(nodeCount))
                            .with(
                                    ControlSettings.INITIAL_PARTITION_COUNT,
                                    Integer.toString(Math.ceilDiv(nodeCount * 50, 9)))
                            .with(ControlSettings.REPAIR_DELAY, "2s"));
            cluster.simulation.getNetwork().setInterceptor((message, deliver) -> {
                if (message.method().equals(ControlMethods.HEARTBEAT)) {
                    heartbeatBytes += message.payload().getSerializedSize();
                } else if (message.method().id() >= LogMethods.WRITE.id() && !message.response()) {
                    callCount++;
                }
                deliver.accept(message.payload());
            });
        }

        UnitCosts measureCosts() {
            startNodes(0, nodeCount);
            cluster.simulation.runFor(Duration.ofSeconds(15));
            assertThat(cluster.model.listShards().size()).isGreaterThanOrEqualTo(nodeCount * 50 / 3);
            Work idle = measurePhase("idle", () -> cluster.simulation.runFor(Duration.ofSeconds(5)));
            Work repair = measurePhase("repair", () -> {
                String address = FakeCluster.getAddress(17);
                cluster.nodes.get(address).crash();
                cluster.waitUntil(
                        "the lost node holds nothing",
                        () -> !cluster.model.countReplicas(Role.VECTOR).containsKey(address)
                                && cluster.model.isQuiet());
            });
            Work growth = measurePhase("growth", () -> {
                startNodes(nodeCount, nodeCount + nodeCount / 3);
                cluster.simulation.runFor(Duration.ofSeconds(7));
                cluster.waitUntil("the nodes are balanced", this::isBalanced);
            });
            return new UnitCosts(
                    idle.heartbeatBytes / idle.heartbeatCount,
                    idle.visitCount / idle.roundCount / nodeCount,
                    repair.callCount,
                    growth.visitCount / growth.roundCount / nodeCount,
                    growth.callCount / nodeCount);
        }

        private boolean isBalanced() {
            return cluster.model.isQuiet()
                    && Stream.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR)
                            .allMatch(role -> {
                                Collection<Long> counts =
                                        cluster.model.countReplicas(role).values();
                                return Collections.max(counts) - Collections.min(counts) <= 1;
                            });
        }

        private void startNodes(int firstIndex, int endIndex) {
            IntStream.range(firstIndex, endIndex)
                    .forEach(index -> cluster.startNode(
                            FakeCluster.getAddress(index),
                            "node" + index,
                            List.of(ROLES_BY_INDEX.get(index % ROLES_BY_INDEX.size()))));
        }

        private Work measurePhase(String name, Runnable phase) {
            Work before = getWork();
            long startNanos = cluster.simulation.getNowNanos();
            phase.run();
            Work work = getWork().subtract(before);
            System.out.printf(
                    Locale.ROOT,
                    "nodes=%d shards=%d phase=%s seconds=%.1f bytes/heartbeat=%.0f visits/round=%.0f calls=%.0f%n",
                    nodeCount,
                    cluster.model.listShards().size(),
                    name,
                    (double) (cluster.simulation.getNowNanos() - startNanos) / 1e9,
                    work.heartbeatBytes / work.heartbeatCount,
                    work.visitCount / work.roundCount,
                    work.callCount);
            return work;
        }

        private Work getWork() {
            return new Work(
                    sumCounter("heartbeats"),
                    (double) heartbeatBytes,
                    sumCounter("planner.rounds"),
                    sumCounter("planner.visits"),
                    (double) callCount);
        }

        private double sumCounter(String name) {
            return cluster.nodes.values().stream()
                    .mapToDouble(node -> node.getMeterRegistry()
                            .counter("worthwise.control." + name)
                            .count())
                    .sum();
        }
    }

    @Test
    void keepsItsWorkForEachNodeConstantFrom30To300Nodes() {
        UnitCosts small = new Run(30).measureCosts();
        for (int nodeCount : List.of(90, 300)) {
            UnitCosts large = new Run(nodeCount).measureCosts();
            assertThat(large.bytesPerHeartbeat).isLessThan(1.5 * small.bytesPerHeartbeat);
            assertThat(large.idleVisitsPerNode).isLessThan(1.5 * small.idleVisitsPerNode);
            assertThat(large.repairCalls).isLessThan(1.5 * small.repairCalls);
            assertThat(large.growthVisitsPerNode).isLessThan(1.5 * small.growthVisitsPerNode);
            assertThat(large.growthCallsPerNode).isLessThan(1.5 * small.growthCallsPerNode);
        }
    }
}
