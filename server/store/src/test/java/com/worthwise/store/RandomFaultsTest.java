package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random edits and faults, with slow copies of small pages so that many copies mix snapshots and sources. */
class RandomFaultsTest {
    private static final int REPLICA_COUNT = 3;
    private static final int STEP_COUNT = 400;
    private static final List<ByteString> KEYS = Stream.of("a", "b", "c")
            .flatMap(workspaceId -> createKeys(Keys.createWorkspaceKey(workspaceId), 12).stream())
            .toList();

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("store.seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void freshnessIsTruthfulAndReplicasConverge(int seed) {
        StoreCluster cluster = new StoreCluster(
                seed,
                Settings.DEFAULTS
                        .with(StoreSettings.BATCH_BYTES, "300")
                        .with(StoreSettings.FLUSH_INTERVAL, "1s")
                        .with(ClusterSettings.COPY_BYTES_PER_SECOND, "1000"),
                createShard(Role.METADATA, ALL_KEYS, 1, 2, 3));
        Simulation simulation = cluster.simulation;
        RandomGenerator random = simulation.getRandom();
        simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.02, 0.02, 0.05, Duration.ofSeconds(1)));
        Map<ByteString, NavigableMap<Long, Boolean>> liveFlagsByVersion = new HashMap<>();
        KEYS.forEach(key -> liveFlagsByVersion.put(key, new TreeMap<>(Map.of(0L, false))));
        Map<Long, SimulatedDisk> oldDisks = new HashMap<>();
        List<CompletableFuture<GetMetadataResponse>> reads = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            writeRandomChange(cluster.log, random, liveFlagsByVersion);
            if (random.nextInt(15) == 0) {
                injectRandomFault(cluster, oldDisks);
            }
            reads.add(cluster.startMetadataRead(
                    createTarget(random.nextLong(1, REPLICA_COUNT + 1), 1), KEYS.toArray(ByteString[]::new)));
            simulation.runFor(Duration.ofMillis(random.nextInt(300)));
        }
        simulation.getNetwork().setFaults(SimulatedNetwork.Faults.NONE);
        cluster.log.unfreezeMembers();
        simulation.runFor(Duration.ofSeconds(10));

        cluster.assertConverged();
        assertThat(reads.stream()
                        .filter(read -> read.isDone() && !read.isCompletedExceptionally())
                        .map(CompletableFuture::join))
                .isNotEmpty()
                .allSatisfy(response -> assertRowsReflectFreshness(response, liveFlagsByVersion));
    }

    private static void writeRandomChange(
            FakeLog log, RandomGenerator random, Map<ByteString, NavigableMap<Long, Boolean>> liveFlagsByVersion) {
        ByteString key = KEYS.get(random.nextInt(KEYS.size()));
        int choice = random.nextInt(100);
        if (choice < 2) {
            long version = log.deleteWorkspace(Keys.getWorkspaceKey(key));
            KEYS.stream()
                    .filter(other -> other.startsWith(Keys.getWorkspaceKey(key)))
                    .forEach(other -> liveFlagsByVersion.get(other).put(version, false));
        } else if (choice < 20) {
            liveFlagsByVersion.get(key).put(log.deleteDocument(key), false);
        } else {
            String[] chunks =
                    random.ints(random.nextInt(4)).mapToObj(Integer::toString).toArray(String[]::new);
            liveFlagsByVersion.get(key).put(log.putDocument(key, chunks), true);
        }
    }

    private static void injectRandomFault(StoreCluster cluster, Map<Long, SimulatedDisk> oldDisks) {
        Simulation simulation = cluster.simulation;
        RandomGenerator random = simulation.getRandom();
        long replicaId = random.nextLong(1, REPLICA_COUNT + 1);
        SimulatedNode node = cluster.getNode(replicaId);
        SimulatedDisk disk = simulation.getDisk(node.getAddress());
        switch (random.nextInt(4)) {
            case 0 -> {
                node.pause();
                simulation.schedule(Duration.ofMillis(random.nextInt(5000)), node::resume);
            }
            case 1 -> {
                cluster.log.unfreezeMembers();
                cluster.log.freezeMember(FakeLog.ADDRESSES.get(random.nextInt(FakeLog.ADDRESSES.size())));
            }
            default -> {
                node.crash();
                List<SimulatedDisk> choices =
                        List.of(disk, new SimulatedDisk(), oldDisks.getOrDefault(replicaId, disk));
                oldDisks.put(replicaId, disk.createCopy());
                simulation.replaceDisk(node.getAddress(), choices.get(random.nextInt(choices.size())));
                cluster.startNode(replicaId);
            }
        }
    }

    /** Each row must show the state of its document at the reported freshness or later. */
    private static void assertRowsReflectFreshness(
            GetMetadataResponse response, Map<ByteString, NavigableMap<Long, Boolean>> liveFlagsByVersion) {
        for (int index = 0; index < KEYS.size(); index++) {
            NavigableMap<Long, Boolean> history = liveFlagsByVersion.get(KEYS.get(index));
            Map<Long, Boolean> allowed =
                    history.tailMap(history.floorKey(response.getFreshness().getVersion()));
            long version = response.getRows(index).getVersion();
            if (version == 0) {
                assertThat(allowed).containsValue(false);
            } else {
                assertThat(allowed).containsEntry(version, true);
            }
        }
    }
}
