package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.history.CheckedTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes log splits, crashes inside them, state copies, drains, nodes that are added again at their address, and old and
 * empty disks. Each episode starts from full redundancy and loses at most one member's disk, so nothing may be lost.
 */
@Execution(ExecutionMode.CONCURRENT)
class MembershipFaultsSimulationTest {
    private static final int EPISODE_COUNT = 3;

    private final List<String> events = new ArrayList<>();
    private final List<Runnable> recoveries = new ArrayList<>();
    private final Map<String, Runnable> cutsByName = new TreeMap<>();
    private final List<String> namesWithDrainedDisk = new ArrayList<>();
    private RandomGenerator random;
    private LoadedCluster loaded;
    private SimulatedCluster cluster;
    private MembershipFaults faults;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(12);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryPromiseThroughSplitsDrainsAndLostDisks(long seed) {
        random = new SplittableRandom(seed).split();
        loaded = new LoadedCluster(
                seed,
                "log=" + random.nextInt(4, 9) + ",text=2,metadata=2,vector=2,gateway=1",
                Map.of(
                        "log.initial_partition_count", String.valueOf(random.nextInt(1, 3)),
                        // With the small log, a replica that misses a second of writes needs a state copy.
                        "raft.max_retained_bytes", random.nextInt(3) != 0 ? "4KiB" : "64MiB",
                        "repair.delay", random.nextInt(4) == 0 ? "4s" : "10m"),
                new CheckedTraffic.Shape(6, 1, 1, 0));
        cluster = loaded.cluster;
        faults = new MembershipFaults(loaded);
        try {
            loaded.load.startTraffic();
            faults.watchDirectory();
            for (int index = 0; index < EPISODE_COUNT; index++) {
                runEpisode(index == 0);
            }
            faults.waitUntilRedundant();
            loaded.checkPromises();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " after " + events + ": " + e.getMessage(), e);
        }
        assertThat(loaded.load.getOutcomeCounts()).containsKeys("write 200", "search 200", "read 200");
    }

    private void runEpisode(boolean first) {
        faults.waitUntilRedundant();
        cluster.listNodes("log").stream()
                .filter(_ -> first || random.nextInt(4) == 0)
                .forEach(cluster::saveDisk);
        String workspaceId = "workspace-" + random.nextInt(8);
        if (random.nextBoolean()) {
            interruptSplit(workspaceId);
        } else {
            movePartitionAndLoseDisk(workspaceId);
        }
        if (random.nextInt(3) == 0) {
            Collections.shuffle(recoveries, random);
        }
        while (!recoveries.isEmpty()) {
            // Short waits race with elections, and a long one outlasts the timeouts of the reconciliation.
            boolean longWait = recoveries.size() == 1 && random.nextBoolean();
            cluster.waitFor(Duration.ofMillis(random.nextInt(4000) + (longWait ? 12_000 : 0)));
            recoveries.removeFirst().run();
        }
        loaded.checkViolations();
    }

    private void interruptSplit(String workspaceId) {
        List<String> names = listShuffledMembers(workspaceId);
        String initialLeaderName =
                loaded.listShards("log", workspaceId).getFirst().leader();
        if (random.nextInt(4) != 0) {
            beginOutage(names.getFirst().equals(initialLeaderName) ? names.removeLast() : names.removeFirst());
            cluster.waitFor(Duration.ofMillis(random.nextInt(5000)));
        }
        AtomicReference<SimulatedNetwork.Message> request = new AtomicReference<>();
        SimulatedNetwork network = cluster.getSimulation().getNetwork();
        network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ChangePartitionRequest change && change.hasSplitPartition()) {
                request.set(message);
            }
            deliver.accept(message.payload());
        });
        loaded.operator.startOperation("splits", new TreeMap<>(Map.of("store", "log", "workspace_id", workspaceId)));
        waitAtMost(Duration.ofSeconds(10), () -> request.get() != null);
        network.removeInterceptor();
        if (request.get() == null) {
            // The workspace has a partition of its own.
            return;
        }
        String leaderAddress = request.get().receiver();
        String leaderName = leaderAddress.substring(0, leaderAddress.indexOf(':'));
        long childId = ((ChangePartitionRequest) request.get().payload())
                .getSplitPartition()
                .getChildPartitionId();
        recordEvent("split " + childId + " off " + names + " at " + leaderName);
        names.remove(leaderName);
        crashInsideSplit(names, leaderAddress, childId);
        if (random.nextBoolean()) {
            delayCopies(childId);
            while (!recoveries.isEmpty()) {
                recoveries.removeFirst().run();
                cluster.waitFor(Duration.ofMillis(random.nextInt(10_000)));
            }
        }
        cluster.waitFor(Duration.ofMillis(random.nextInt(3000)));
        loseDisk(leaderName);
        network.removeInterceptor();
    }

    private void crashInsideSplit(List<String> names, String leaderAddress, long childId) {
        for (String name : names) {
            int operationCount = random.nextInt(1, 30);
            recordEvent("crash " + name + " at disk operation " + operationCount);
            cluster.findProcess(name).crashAtDiskOperation(operationCount);
            addRecovery("restart " + name, () -> cluster.startNode(name));
        }
        SimulatedDisk leaderDisk = cluster.getSimulation().getDisk(leaderAddress);
        waitAtMost(Duration.ofMillis(200), () -> leaderDisk.listPaths().contains("raft/replicas/" + childId));
        if (random.nextInt(3) == 0) {
            cluster.waitFor(Duration.ofMillis(100));
        }
        names.forEach(cluster::killNode);
    }

    /** Stands for a child that is so large that a copy of it takes long. */
    private void delayCopies(long childId) {
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchLogRequest fetch && fetch.getGroupId() == childId)) {
                deliver.accept(message.payload());
            }
        });
    }

    private void waitAtMost(Duration timeout, BooleanSupplier condition) {
        Simulation simulation = cluster.getSimulation();
        long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
        simulation.runUntil(
                "the deadline",
                timeout.multipliedBy(2),
                () -> simulation.getNowNanos() >= deadlineNanos || condition.getAsBoolean());
    }

    private void movePartitionAndLoseDisk(String workspaceId) {
        List<String> formerNames = listShuffledMembers(workspaceId);
        String restoredName = formerNames.getLast();
        List<String> stoppedNames = new ArrayList<>();
        for (String name : formerNames.subList(0, List.of(1, 2, 2, 2, 2, 3).get(random.nextInt(6)))) {
            if (cluster.listNodes("log").size() - stoppedNames.size() == 3 || random.nextInt(6) == 0) {
                addNodesAgain(stoppedNames);
            }
            boolean down = random.nextInt(4) == 0;
            boolean emptied = random.nextInt(8) != 0;
            recordEvent("drain " + name + " down=" + down + " emptied=" + emptied);
            if (down) {
                cluster.killNode(name);
            }
            faults.drainNode(name);
            if (emptied) {
                cluster.emptyDisk(name);
            } else {
                namesWithDrainedDisk.add(name);
            }
            stoppedNames.add(name);
        }
        addNodesAgain(stoppedNames);
        String controllerName = faults.getControllerLeader();
        List<String> currentNames = listShuffledMembers(workspaceId);
        List<String> unavailableNames = new ArrayList<>(currentNames);
        // The controller tends to share its nodes with the partition, and keeps its majority through these cuts.
        boolean cutOff = random.nextInt(3) != 0;
        unavailableNames.removeIf(name -> name.equals(restoredName) || random.nextInt(16) == 0);
        for (String name : unavailableNames) {
            if (cutOff) {
                cutLinks(name, currentNames);
            } else {
                beginOutage(name);
            }
            cluster.waitFor(Duration.ofMillis(random.nextInt(4000)));
        }
        loseDisk(restoredName);
        recoveries.removeLast().run();
        if (unavailableNames.contains(controllerName) ? cutOff : random.nextBoolean()) {
            recordEvent("pause the controller's leader " + controllerName);
            faults.pauseForAnElection(controllerName);
        }
    }

    private void addNodesAgain(List<String> stoppedNames) {
        stoppedNames.forEach(cluster::startNode);
        stoppedNames.clear();
        faults.waitUntilRedundant();
        // A drained node with its old disk has run beside the cluster until now, and joins only with an empty one.
        if (!namesWithDrainedDisk.isEmpty()) {
            assertThat(loaded.operator.waitUntilHealthy().nodes())
                    .noneMatch(node -> namesWithDrainedDisk.contains(node.name()));
            namesWithDrainedDisk.forEach(cluster::killNode);
            namesWithDrainedDisk.forEach(cluster::emptyDisk);
            namesWithDrainedDisk.forEach(cluster::startNode);
            namesWithDrainedDisk.clear();
            faults.waitUntilRedundant();
        }
    }

    private void cutLinks(String name, List<String> peerNames) {
        recordEvent("cut " + name + " off from " + peerNames);
        cutsByName.put(
                name,
                () -> peerNames.forEach(peerName -> {
                    cluster.blockLink(name, peerName);
                    cluster.blockLink(peerName, name);
                }));
        cutsByName.get(name).run();
        addRecovery("reconnect " + name, () -> {
            cutsByName.remove(name);
            cluster.healPartitions();
            cutsByName.values().forEach(Runnable::run);
        });
    }

    private void beginOutage(String name) {
        FaultKind kind = random.nextBoolean() ? FaultKind.KILL : FaultKind.PAUSE;
        recordEvent(kind + " " + name);
        addRecovery("end the outage of " + name, cluster.beginOutage(kind, name));
    }

    private void loseDisk(String name) {
        boolean emptied = random.nextInt(4) == 0;
        recordEvent((emptied ? "empty" : "old") + " disk on " + name);
        cluster.killNode(name);
        if (emptied) {
            cluster.emptyDisk(name);
        } else {
            cluster.restoreDisk(name);
        }
        addRecovery("start " + name, () -> cluster.startNode(name));
    }

    private List<String> listShuffledMembers(String workspaceId) {
        List<String> names = faults.listMembers(workspaceId);
        Collections.shuffle(names, random);
        return names;
    }

    private void addRecovery(String description, Runnable recovery) {
        recoveries.add(() -> {
            recordEvent(description);
            recovery.run();
        });
    }

    private void recordEvent(String description) {
        events.add(cluster.getSimulation().getNowNanos() / 1_000_000 + " ms: " + description);
    }
}
