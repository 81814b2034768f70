package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes and reads on every node under random faults and membership changes. Only one disk at a time is lost, rolled back or
 * corrupted, since two such faults at once can destroy every copy of an entry.
 */
final class RandomFaultTest {
    private static final List<String> ADDRESSES = List.of(A, B, C, D, "e:1");
    private static final int STEP_COUNT = 60;
    private static final Settings SPILLED_LOGS = Settings.DEFAULTS
            .with(ConsensusSettings.MAX_RETAINED_BYTES, "256KiB")
            .with(ConsensusSettings.WAL_CHECKPOINT_BYTES, "1MiB");

    private final List<Long> groupIds = new ArrayList<>(List.of(GROUP));
    private final Map<String, SimulatedDisk> backupsByAddress = new HashMap<>();
    private final List<String> staleReads = new ArrayList<>();
    private RaftCluster cluster;
    private RandomGenerator random;
    private String staleAddress;
    private int maxRequestIntervalMillis = 10;
    private boolean spillsEntries;
    private boolean clientsRunning;
    private int confirmedReadCount;

    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void losesNoAcknowledgedCommandAndServesNoStaleRead(long seed) {
        runScenario(seed, RandomFaultTest::injectShortFault);
    }

    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void losesNothingWhenRestartsSkipVotersAndOneDiskIsStale(long seed) {
        maxRequestIntervalMillis = 100;
        runScenario(seed, RandomFaultTest::injectLongFault);
    }

    /** The heap holds a few commands, and the index of many spilled ones. */
    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void losesNothingWhenFollowersGetSpilledEntries(long seed) {
        spillsEntries = true;
        maxRequestIntervalMillis = 50;
        runScenario(seed, seed % 2 == 0 ? RandomFaultTest::injectShortFault : RandomFaultTest::injectLongFault);
    }

    @Test
    void repeatsARunExactly() {
        assertThat(new RandomFaultTest().runScenario(1, RandomFaultTest::injectShortFault))
                .isEqualTo(new RandomFaultTest().runScenario(1, RandomFaultTest::injectShortFault));
    }

    /** Every seed runs on idle nodes, and a quarter also on saturated ones. */
    private long runScenario(long seed, Consumer<RandomFaultTest> faultStep) {
        if (seed % 4 == 3) {
            RandomFaultTest saturated = new RandomFaultTest();
            saturated.spillsEntries = spillsEntries;
            saturated.maxRequestIntervalMillis = maxRequestIntervalMillis;
            saturated.runSchedule(seed, 1, faultStep);
        }
        return runSchedule(seed, 0, faultStep);
    }

    private long runSchedule(long seed, int cpuUtilization, Consumer<RandomFaultTest> faultStep) {
        cluster = new RaftCluster(
                seed, spillsEntries ? SPILLED_LOGS : seed % 3 == 0 ? Settings.DEFAULTS : RaftCluster.SMALL_LOGS);
        cluster.newestClusterVersion = spillsEntries;
        cluster.simulation.setCpuUtilization(cpuUtilization);
        random = cluster.simulation.getRandom();
        ADDRESSES.subList(FOUNDERS.size(), ADDRESSES.size()).forEach(cluster::startNode);
        clientsRunning = true;
        runClients();
        runController();
        for (int step = 0; step < STEP_COUNT; step++) {
            faultStep.accept(this);
        }
        healCluster();
        clientsRunning = false;
        for (int position = 0; position < groupIds.size(); position++) {
            cluster.writeCommands(groupIds.get(position), 1);
            cluster.awaitConvergence(groupIds.get(position));
        }
        assertThat(staleReads).as("seed %d", seed).isEmpty();
        assertThat(confirmedReadCount).isPositive();
        return cluster.simulation.getTraceHash();
    }

    private void injectShortFault() {
        injectFault(pickElement(ADDRESSES));
        cluster.runFor(random.nextLong(1L << random.nextInt(1, 12)));
    }

    /** Isolates a node for long enough to be fenced and skipped, and restarts others meanwhile. */
    private void injectLongFault() {
        if (staleAddress != null && random.nextInt(3) == 0) {
            waitUntilHealthy();
            staleAddress = null;
        }
        cluster.network.healPartitions();
        cluster.network.isolateMachine(pickElement(ADDRESSES));
        cluster.controller.disconnectedAddresses.clear();
        if (random.nextInt(3) == 0) {
            cluster.controller.disconnectedAddresses.add(pickElement(ADDRESSES));
        }
        if (random.nextInt(15) == 0) {
            splitGroup();
        }
        for (int restartCount = random.nextInt(3); restartCount > 0; restartCount--) {
            restartWithAnyDisk(pickElement(ADDRESSES));
        }
        cluster.runFor(random.nextLong(5000));
    }

    private void restartWithAnyDisk(String address) {
        if (random.nextBoolean()) {
            cluster.stopNodes(address);
        }
        cluster.getNode(address).crash();
        SimulatedDisk disk = cluster.simulation.getDisk(address);
        if ((staleAddress == null || staleAddress.equals(address)) && random.nextBoolean()) {
            staleAddress = address;
            SimulatedDisk backup = backupsByAddress.get(address);
            disk = backup == null || random.nextInt(4) == 0 ? new SimulatedDisk() : backup.createCopy();
        } else {
            backupsByAddress.put(address, disk.createCopy());
        }
        cluster.restartWithDisk(address, disk);
    }

    private void injectFault(String address) {
        SimulatedNode node = cluster.getNode(address);
        switch (random.nextInt(16)) {
            case 0 -> node.crash();
            case 1 -> node.kill();
            case 2 -> node.crashAtDiskOperation(random.nextInt(1, 30));
            case 3 -> node.pause();
            case 4 -> cluster.network.isolateMachine(address);
            case 5 -> cluster.network.blockLink(address, pickElement(ADDRESSES));
            case 6 -> cluster.network.setFaults(new SimulatedNetwork.Faults(0.05, 0.05, 0.1, Duration.ofSeconds(2)));
            case 7 ->
                backupsByAddress.put(
                        address, cluster.simulation.getDisk(address).createCopy());
            case 8, 9 -> damageDisk(address);
            case 10 -> splitGroup();
            case 11 -> {
                if (random.nextInt(3) == 0) {
                    ADDRESSES.forEach(other -> cluster.getNode(other).crash());
                }
                ADDRESSES.forEach(this::reviveNode);
            }
            case 12 -> cluster.network.healPartitions();
            default -> healCluster();
        }
    }

    private void waitUntilHealthy() {
        cluster.waitUntil("all replicas serve", () -> {
            healCluster();
            return groupIds.stream().allMatch(this::isHealthy);
        });
    }

    private void damageDisk(String address) {
        waitUntilHealthy();
        SimulatedDisk disk = cluster.simulation.getDisk(address);
        switch (random.nextInt(3)) {
            case 0 -> disk = new SimulatedDisk();
            case 1 -> disk = backupsByAddress.getOrDefault(address, disk).createCopy();
            default -> {
                cluster.getNode(address).crash();
                disk.corruptPath(pickElement(disk.listPaths()), random);
            }
        }
        cluster.restartWithDisk(address, disk);
    }

    private boolean isHealthy(long groupId) {
        String leader = cluster.findLeader(groupId);
        if (leader == null) {
            return false;
        }
        ReplicaStatus status = cluster.findMachine(groupId, leader).group.getStatus();
        return status.membership().listMembers().stream()
                .allMatch(member -> cluster.isServing(groupId, member.getAddress())
                        && status.caughtUpMembers().contains(member));
    }

    private void splitGroup() {
        String leader = cluster.findLeader(GROUP);
        if (leader != null && groupIds.size() < 3) {
            cluster.proposeNamed(GROUP, leader, "split " + (2 + random.nextInt(1_000_000)), 0);
        }
    }

    private void healCluster() {
        cluster.controller.disconnectedAddresses.clear();
        cluster.network.healPartitions();
        cluster.network.setFaults(SimulatedNetwork.Faults.NONE);
        for (String address : ADDRESSES) {
            cluster.getNode(address).crashAtDiskOperation(0);
            reviveNode(address);
        }
    }

    private void reviveNode(String address) {
        cluster.getNode(address).resume();
        if (!cluster.getNode(address).isRunning()) {
            cluster.startNode(address);
        }
    }

    private void runClients() {
        long groupId = pickElement(groupIds);
        for (String address : ADDRESSES) {
            HistoryMachine machine = cluster.findMachine(groupId, address);
            if (machine != null && machine.group.isLeader()) {
                cluster.proposeCommand(groupId, address, random.nextInt(spillsEntries ? 20_000 : 300));
                startReads(groupId, machine);
            }
        }
        if (clientsRunning) {
            cluster.simulation.schedule(Duration.ofMillis(random.nextInt(maxRequestIntervalMillis)), this::runClients);
        }
    }

    /** One read begins at {@code leader}. The other begins at a random node, with or without a replica, and arrives later. */
    private void startReads(long groupId, HistoryMachine leader) {
        long expectedCount = cluster.countAcknowledgedPositions(groupId);
        HistoryMachine first = cluster.findMachine(groupId, pickElement(ADDRESSES));
        ReadConfirmation confirmation =
                first == null ? ReadConfirmation.getDefaultInstance() : first.group.createReadConfirmation();
        Runnable checkRead = () -> {
            if (leader.getCommandCount() < expectedCount) {
                staleReads.add("group " + groupId + " had " + leader.getCommandCount() + " of " + expectedCount);
            }
        };
        leader.group.awaitReadBarrier().thenRun(checkRead);
        cluster.simulation.schedule(
                Duration.ofMillis(random.nextInt(20)),
                () -> leader.group
                        .awaitReadBarrier(confirmation)
                        .thenRun(checkRead)
                        .thenRun(() -> confirmedReadCount++));
    }

    /** Recreates lost replicas and moves replicas and leaders at random, from what each node reports. */
    private void runController() {
        for (String address : ADDRESSES) {
            if (cluster.getNode(address).isRunning()) {
                for (ReplicaStatus status : cluster.getReplicas(address).listStatuses()) {
                    manageGroup(address, status);
                }
            }
        }
        cluster.simulation.schedule(Duration.ofMillis(300), this::runController);
    }

    private void manageGroup(String address, ReplicaStatus status) {
        long groupId = status.groupId();
        Membership membership = status.membership();
        if (!groupIds.contains(groupId)) {
            groupIds.add(groupId);
        }
        for (String member : membership.listAddresses()) {
            if (cluster.getNode(member).isRunning() && (status.leader() || cluster.findLeader(groupId) == null)) {
                cluster.getReplicas(member).recoverReplica(groupId, membership.listMembers());
            }
        }
        HistoryMachine machine = cluster.findMachine(groupId, address);
        if (!status.leader() || machine == null || !clientsRunning) {
            return;
        }
        RaftGroup group = machine.group;
        String target = pickElement(ADDRESSES);
        if (membership.voters().size() > FOUNDERS.size()) {
            group.changeMembership(Action.REMOVE_MEMBER, pickElement(membership.voters()), membership.index());
        } else if (!membership.learners().isEmpty()) {
            Action action = random.nextInt(10) == 0 ? Action.REMOVE_MEMBER : Action.PROMOTE_LEARNER;
            group.changeMembership(action, membership.learners().getFirst(), membership.index());
        } else if (random.nextInt(8) == 0) {
            group.changeMembership(Action.TRANSFER_LEADERSHIP, pickElement(membership.voters()), membership.index());
        } else if (random.nextInt(3) == 0 && !membership.listAddresses().contains(target)) {
            cluster.getReplicas(target)
                    .createLearner(groupId, membership.listAddresses())
                    .thenAccept(learner -> group.changeMembership(Action.ADD_LEARNER, learner, membership.index()));
        }
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
