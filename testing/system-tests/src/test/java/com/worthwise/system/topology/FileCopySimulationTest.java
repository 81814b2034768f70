package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs by file copies, under checked traffic. */
@Execution(ExecutionMode.CONCURRENT)
class FileCopySimulationTest {
    private static final String COPIED_DATABASES = "worthwise.file.copy.databases";
    private static final String LOST_NODE = "node-5";

    private LoadedCluster loaded;
    private SimulatedCluster cluster;

    @Test
    void repairsEveryReplicaOfADestroyedNodeFromFiles() {
        startTraffic("0");
        long lostCount = loaded.waitUntilSettled().shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .filter(replica -> replica.node().equals(LOST_NODE))
                .count();
        cluster.destroyNode(LOST_NODE);

        waitForRepair();

        assertThat(cluster.sumCounter(COPIED_DATABASES)).isPositive().isGreaterThanOrEqualTo(lostCount);
        assertThat(cluster.sumCounter("worthwise.store.copied.bytes")).isZero();
        checkPromisesAndFiles();
    }

    @Test
    void doesNotSpreadDamageThatTheSourceHasNotNoticed() {
        startTraffic("0");
        loaded.load.stopTraffic();
        cluster.destroyNode(LOST_NODE);
        cluster.waitFor(Duration.ofSeconds(5));
        SplittableRandom random = new SplittableRandom(1);
        Map<String, List<String>> oldPathsByNode = new TreeMap<>();
        for (String name : cluster.listNodes("log")) {
            oldPathsByNode.put(name, listStoreDatabases(name));
            listStoreDatabases(name).forEach(path -> getDisk(name).corruptRow(path, random));
        }

        waitForRepair();

        int newCount = 0;
        for (String name : cluster.listNodes("log")) {
            for (String path : listStoreDatabases(name)) {
                if (!oldPathsByNode.get(name).contains(path)) {
                    newCount++;
                    cluster.findProcess(name)
                            .getDisk()
                            .openDamagedDatabase(path, List.of())
                            .verifyChecksums();
                }
            }
        }
        assertThat(newCount).isPositive();
    }

    @Test
    void cancelsTheRepairsOfANodeThatReturnsAndIsStillCatchingUp() {
        startTraffic("1KiB");
        cluster.pauseNode(LOST_NODE);
        cluster.waitFor(Duration.ofSeconds(10));
        assertThat(cluster.sumCounter("worthwise.file.copy.received.bytes")).isPositive();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!message.receiver().startsWith(LOST_NODE)
                    || !message.method().name().matches("raft_(message|batch)")) {
                deliver.accept(message.payload());
            }
        });

        cluster.resumeNode(LOST_NODE);
        cluster.waitFor(Duration.ofSeconds(6));
        long receivedBytes = cluster.sumCounter("worthwise.file.copy.received.bytes");
        cluster.waitFor(Duration.ofSeconds(4));

        assertThat(cluster.sumCounter("worthwise.file.copy.received.bytes")).isEqualTo(receivedBytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1", "node-2", "node-3", "node-4"})
    void finishesAfterACrashOfASourceOrTarget(String crashedNode) {
        startTraffic("8KiB");
        cluster.destroyNode(LOST_NODE);
        loaded.waitForStatus("a file copy", _ -> cluster.sumCounter("worthwise.file.copy.received.bytes") > 16 << 10);
        cluster.killNode(crashedNode);
        cluster.startNode(crashedNode);

        waitForRepair();

        assertThat(cluster.sumCounter(COPIED_DATABASES)).isPositive();
        checkPromisesAndFiles();
    }

    private void startTraffic(String copyRate) {
        loaded = new LoadedCluster(
                1,
                "all=5",
                Map.of(
                        "copy.min_file_copy_size", "0",
                        "copy.max_bytes_per_second", copyRate,
                        "store.flush_interval", "2s",
                        "log.initial_partition_count", "2"));
        cluster = loaded.cluster;
        loaded.load.startTraffic();
        cluster.waitFor(Duration.ofSeconds(3));
    }

    private void waitForRepair() {
        loaded.waitForStatus(
                "the repair",
                status -> LoadedCluster.isSettled(status)
                        && status.shards().stream()
                                .flatMap(shard -> shard.replicas().stream())
                                .noneMatch(replica -> replica.node().equals(LOST_NODE)));
    }

    private void checkPromisesAndFiles() {
        loaded.checkPromises();
        for (String name : cluster.listNodes("log")) {
            assertThat(getDisk(name).listPaths()).noneMatch(path -> path.startsWith("transfers.tmp"));
        }
    }

    private List<String> listStoreDatabases(String name) {
        return getDisk(name).listPaths().stream()
                .filter(path -> path.matches("store/\\d+/data"))
                .toList();
    }

    private SimulatedDisk getDisk(String name) {
        return cluster.getSimulation().getDisk(SimulatedCluster.getAddress(name));
    }
}
