package com.worthwise.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.transfer.FileTransfers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Simulated nodes that run {@link HistoryMachine}. It fails the run if two replicas apply different commands at one
 * position, and records what was acknowledged and what was refused.
 */
public final class RaftCluster {
    public static final long GROUP = 1;
    public static final String A = "a:1";
    static final String B = "b:1";
    static final String C = "c:1";
    public static final String D = "d:1";
    static final String E = "e:1";
    public static final List<String> FOUNDERS = List.of(A, B, C);
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    /** Small enough that a few hundred commands cause state copies and checkpoints. */
    static final Settings SMALL_LOGS = Settings.DEFAULTS
            .with(ConsensusSettings.MAX_RETAINED_BYTES, "16KiB")
            .with(ConsensusSettings.WAL_CHECKPOINT_BYTES, "32KiB");

    private record Host(SimulatedNode node, StallableWal wal, LocalReplicas<HistoryMachine> replicas) {}

    private record Slot(long groupId, long position) {}

    public final Simulation simulation;

    /** Applies to the nodes that start later. */
    boolean newestClusterVersion;

    final SimulatedNetwork network;
    final FakeController controller = new FakeController();
    private final Settings settings;
    private final boolean hostsController;
    private final Map<String, Host> hostsByAddress = new TreeMap<>();
    private final Map<Slot, String> appliedNames = new HashMap<>();
    private final Map<Slot, String> acknowledgedNames = new HashMap<>();
    private final Map<Long, Long> acknowledgedCountsByGroupId = new HashMap<>();
    private final Set<String> refusedNames = new HashSet<>();
    private long nextCommandNumber;

    /** Starts the founders of {@link #GROUP} and waits until it has a leader. */
    RaftCluster(long seed, Settings settings) {
        this(seed, settings, GROUP);
    }

    /** The same for {@code firstGroupId}. If that is the controller's, the nodes host no partitions. */
    RaftCluster(long seed, Settings settings, long firstGroupId) {
        this.hostsController = firstGroupId == RaftHost.CONTROLLER_GROUP_ID;
        this.simulation = new Simulation(seed);
        this.network = simulation.getNetwork();
        this.settings = settings;
        FOUNDERS.forEach(this::startNode);
        createGroup(firstGroupId, FOUNDERS);
    }

    public RaftCluster(long seed) {
        this(seed, Settings.DEFAULTS);
    }

    /** The source of {@code @MethodSource}. The system properties {@code firstSeed} and {@code seedCount} bound it. */
    static LongStream listSeeds() {
        return LongStream.rangeClosed(Long.getLong("firstSeed", 1), Long.getLong("seedCount", 10));
    }

    static List<Replica> createMembers(List<String> addresses) {
        return addresses.stream()
                .map(address -> Replica.newBuilder()
                        .setReplicaId(address.charAt(0))
                        .setAddress(address)
                        .build())
                .toList();
    }

    static List<String> listFoundersExcept(String address) {
        return FOUNDERS.stream().filter(other -> !other.equals(address)).toList();
    }

    void createGroup(long groupId, List<String> addresses) {
        addresses.forEach(address -> getReplicas(address).createInitialReplica(groupId, createMembers(addresses)));
        awaitConvergence(groupId);
    }

    public void startNode(String address) {
        SimulatedNode node = simulation.startNode(address, settings);
        if (newestClusterVersion) {
            node.getDisk()
                    .getClusterVersion()
                    .raiseVersions(ClusterVersion.SUPPORTED.newest(), ClusterVersion.SUPPORTED.newest());
        }
        StateMachineFactory<HistoryMachine> factory = new StateMachineFactory<>() {
            @Override
            public RowFormat getRowFormat() {
                return new RowFormat(
                        StoredFormat.LOG_ROWS,
                        Map.of(
                                1,
                                RowMigration.COMPATIBLE,
                                2,
                                RowMigration.COMPATIBLE,
                                3,
                                RowMigration.COMPATIBLE,
                                4,
                                RowMigration.COMPATIBLE));
            }

            @Override
            public List<Table> getTables() {
                return List.of(HistoryMachine.TABLE);
            }

            @Override
            public HistoryMachine createStateMachine(RaftGroup group, Database database) {
                return new HistoryMachine(group, database, RaftCluster.this::recordApplied);
            }

            @Override
            public ByteString readDamagedCopyBatch(Database database, ByteString request) {
                return HistoryMachine.readCopyBatch(database, request);
            }
        };
        StallableWal wal = new StallableWal(node);
        RaftHost host = new RaftHost(wal.createEnvironment(), new FileTransfers(node), controller.createRegistry(node));
        controller.startHeartbeats(node, host);
        hostsByAddress.put(
                address,
                new Host(
                        node,
                        wal,
                        hostsController
                                ? host.openControllerReplicas(factory, () -> "")
                                : host.openPartitionReplicas(factory)));
    }

    /** Stops the nodes at the same time, as SIGTERM does, and then cuts their power. */
    void stopNodes(String... addresses) {
        List<CompletableFuture<Void>> stops = Stream.of(addresses)
                .map(address -> getReplicas(address).stopGracefully())
                .toList();
        stops.forEach(stop -> assertThat(awaitStatus(stop)).isNull());
        Stream.of(addresses).forEach(address -> getNode(address).crash());
    }

    void restartNode(String address) {
        getNode(address).crash();
        startNode(address);
    }

    void restartWithDisk(String address, SimulatedDisk disk) {
        getNode(address).crash();
        simulation.replaceDisk(address, disk);
        startNode(address);
    }

    /** Restarts a founder with an empty disk, on which it creates its initial replica again. */
    void restartEmpty(String address) {
        restartWithDisk(address, new SimulatedDisk());
        getReplicas(address).createInitialReplica(GROUP, createMembers(FOUNDERS));
    }

    /** Flips a bit in each copy of {@code text} in the WAL of a stopped node. */
    void damageWal(String address, String text) {
        rewriteWal(address, bytes -> bytes.replace(text, (char) (text.charAt(0) ^ 1) + text.substring(1)));
    }

    /** Passes each WAL segment of a stopped node through {@code change}, with one character for each byte. */
    void rewriteWal(String address, UnaryOperator<String> change) {
        changeDisk(address, disk -> {
            for (String name : disk.listDirectory("raft/wal")) {
                try (DiskFile file = disk.openFile("raft/wal/" + name)) {
                    byte[] bytes = new byte[(int) file.getSizeBytes()];
                    file.read(0, ByteBuffer.wrap(bytes));
                    String damaged = change.apply(new String(bytes, StandardCharsets.ISO_8859_1));
                    file.write(0, ByteBuffer.wrap(damaged.getBytes(StandardCharsets.ISO_8859_1)));
                    file.sync();
                }
            }
        });
    }

    void changeDisk(String address, Consumer<Disk> change) {
        SimulatedNode node = simulation.startNode(address, Settings.DEFAULTS);
        change.accept(node.getDisk());
        node.kill();
    }

    SimulatedNode getNode(String address) {
        return hostsByAddress.get(address).node();
    }

    /** Drops the Raft messages for which {@code filter}, given the receiver's address, returns true. */
    public void dropEnvelopes(BiPredicate<String, RaftEnvelope> filter) {
        network.setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof RaftEnvelope envelope && filter.test(message.receiver(), envelope))) {
                deliver.accept(message.payload());
            }
        });
    }

    void sendEnvelope(String receiver, RaftEnvelope envelope) {
        getNode(envelope.getSender().getAddress())
                .getTransport()
                .send(receiver, ConsensusMethods.RAFT_MESSAGE, envelope);
    }

    void setWalStalled(String address, boolean stalled) {
        hostsByAddress.get(address).wal().setStalled(stalled);
    }

    public LocalReplicas<HistoryMachine> getReplicas(String address) {
        return hostsByAddress.get(address).replicas();
    }

    /** Returns null if the node is down or has no open replica. */
    public HistoryMachine findMachine(long groupId, String address) {
        Host host = hostsByAddress.get(address);
        return host != null && host.node().isRunning() ? host.replicas().findStateMachine(groupId) : null;
    }

    public RaftGroup getGroup(String address) {
        return findMachine(GROUP, address).group;
    }

    boolean isServing(long groupId, String address) {
        HistoryMachine machine = findMachine(groupId, address);
        return machine != null && machine.group.isServing();
    }

    double getCounter(String address, String name) {
        return getNode(address).getMeterRegistry().get(name).counter().count();
    }

    double getGauge(String address, String name) {
        return getNode(address).getMeterRegistry().get(name).gauge().value();
    }

    /** Returns the address of the leader with the highest term, or null. */
    String findLeader(long groupId) {
        return hostsByAddress.keySet().stream()
                .filter(address -> findMachine(groupId, address) != null
                        && findMachine(groupId, address).group.isLeader())
                .max(Comparator.comparingLong(address ->
                        findMachine(groupId, address).group.getStatus().term()))
                .orElse(null);
    }

    String awaitLeader(long groupId) {
        waitUntil("group " + groupId + " has a leader", () -> findLeader(groupId) != null);
        return findLeader(groupId);
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        try {
            simulation.runUntil(description, TIMEOUT, condition);
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + describeReplicas(), e);
        }
    }

    public void runFor(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Proposes a new command with {@code paddingBytes} after its name. */
    CompletableFuture<Long> proposeCommand(long groupId, String address, int paddingBytes) {
        return proposeNamed(groupId, address, "command " + nextCommandNumber++, paddingBytes);
    }

    public CompletableFuture<Long> proposeNamed(long groupId, String address, String name, int paddingBytes) {
        ByteString command = ByteString.copyFromUtf8(name + "\n").concat(ByteString.copyFrom(new byte[paddingBytes]));
        return findMachine(groupId, address)
                .group
                .proposeCommand(command, Long.class)
                .whenComplete((position, failure) -> {
                    if (failure == null) {
                        acknowledgedNames.put(new Slot(groupId, position), name);
                        acknowledgedCountsByGroupId.merge(groupId, position + 1, Math::max);
                    } else if (RpcException.fromFailure(failure).getStatus().isDefiniteRefusal()) {
                        refusedNames.add(name);
                    }
                });
    }

    /** Writes until {@code commandCount} commands are acknowledged. */
    public void writeCommands(long groupId, int commandCount) {
        int remainingCount = commandCount;
        for (int attempt = 0; remainingCount > 0; attempt++) {
            assertThat(attempt).as("attempts to write").isLessThan(commandCount + 100);
            if (awaitStatus(proposeCommand(groupId, awaitLeader(groupId), 100)) == null) {
                remainingCount--;
            } else {
                runFor(50);
            }
        }
    }

    /** Returns null if {@code future} succeeds. */
    public RpcStatus awaitStatus(CompletableFuture<?> future) {
        waitUntil("a call completes", future::isDone);
        return future.isCompletedExceptionally()
                ? RpcException.fromFailure(future.exceptionNow()).getStatus()
                : null;
    }

    /** Retries until the leader accepts the change. */
    public void changeMembership(long groupId, Action action, Replica replica) {
        for (int attempt = 0; attempt < 300; attempt++) {
            RaftGroup leader = findMachine(groupId, awaitLeader(groupId)).group;
            if (awaitStatus(leader.changeMembership(
                            action, replica, leader.getMembership().index()))
                    == null) {
                return;
            }
            runFor(100);
        }
        throw new AssertionError(action + " was never accepted" + describeReplicas());
    }

    public void moveLeadership(long groupId, String address) {
        changeMembership(groupId, Action.TRANSFER_LEADERSHIP, findMember(groupId, address));
        waitUntil(address + " leads", () -> address.equals(findLeader(groupId)));
    }

    Replica findMember(long groupId, String address) {
        return findMachine(groupId, awaitLeader(groupId)).group.getMembership().listMembers().stream()
                .filter(member -> member.getAddress().equals(address))
                .findFirst()
                .orElseThrow();
    }

    /** Adds a learner on a running node, and promotes it. */
    void addVoter(long groupId, String address) {
        List<String> addresses =
                findMachine(groupId, awaitLeader(groupId)).group.getMembership().listAddresses();
        Replica learner = simulation.waitForResult(getReplicas(address).createLearner(groupId, addresses));
        changeMembership(groupId, Action.ADD_LEARNER, learner);
        changeMembership(groupId, Action.PROMOTE_LEARNER, learner);
    }

    void removeMember(long groupId, String address) {
        changeMembership(groupId, Action.REMOVE_MEMBER, findMember(groupId, address));
    }

    /** Returns the number of commands that the leader has if it has all acknowledged ones. */
    long countAcknowledgedPositions(long groupId) {
        return acknowledgedCountsByGroupId.getOrDefault(groupId, 0L);
    }

    /** For a forced recovery, which may lose commands. */
    void forgetHistory() {
        appliedNames.clear();
        acknowledgedNames.clear();
        acknowledgedCountsByGroupId.clear();
    }

    /** Waits until all members serve one history, and checks it against the acknowledged and the refused commands. */
    public List<String> awaitConvergence(long groupId) {
        waitUntil("the members of group " + groupId + " agree", () -> isConverged(groupId));
        HistoryMachine leader = findMachine(groupId, findLeader(groupId));
        List<String> history = leader.listCommands();
        for (String address : leader.group.getMembership().listAddresses()) {
            assertThat(findMachine(groupId, address).listCommands()).isEqualTo(history);
        }
        assertThat((long) history.size()).isGreaterThanOrEqualTo(countAcknowledgedPositions(groupId));
        acknowledgedNames.forEach((slot, name) -> {
            if (slot.groupId() == groupId) {
                assertThat(history.get((int) slot.position())).isEqualTo(name);
            }
        });
        assertThat(new HashSet<>(history)).hasSameSizeAs(history).noneMatch(refusedNames::contains);
        return history;
    }

    private boolean isConverged(long groupId) {
        String leaderAddress = findLeader(groupId);
        if (leaderAddress == null) {
            return false;
        }
        HistoryMachine leader = findMachine(groupId, leaderAddress);
        return leader.group.getMembership().listAddresses().stream()
                .allMatch(address -> isServing(groupId, address)
                        && findMachine(groupId, address).getAppliedIndex() == leader.getAppliedIndex()
                        && findMachine(groupId, address)
                                .group
                                .getLeaderAddress()
                                .equals(leaderAddress));
    }

    private void recordApplied(long groupId, long position, String name) {
        String earlierName = appliedNames.putIfAbsent(new Slot(groupId, position), name);
        if (earlierName != null && !Objects.equals(earlierName, name)) {
            throw new IllegalStateException(
                    "group " + groupId + " applied both " + earlierName + " and " + name + " at position " + position);
        }
    }

    private String describeReplicas() {
        StringBuilder description = new StringBuilder();
        hostsByAddress.forEach((address, host) -> description
                .append('\n')
                .append(address)
                .append(host.node().isRunning() ? " " : " (down) ")
                .append(host.replicas().listStatuses().toString().replaceAll("\\s+", " ")));
        return description.toString();
    }
}
