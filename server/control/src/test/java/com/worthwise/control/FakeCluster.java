package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.planner.ClusterModel;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.CreatePartitionReplicaResponse;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.NodeEraser;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The real controller group and heartbeat senders in the simulator, around partitions and stores that are only a {@link
 * ClusterModel}. The first three nodes are the seeds.
 */
final class FakeCluster {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final List<String> SEEDS = List.of(getAddress(0), getAddress(1), getAddress(2));

    final Simulation simulation;
    final ClusterModel model;
    final Map<String, SimulatedNode> nodes = new TreeMap<>();
    final Map<String, HeartbeatResponse> lastResponses = new HashMap<>();
    /** Answers a comparison at the given address. */
    BiFunction<String, VerifyReplicaRequest, VerifyReplicaResponse> verifier =
            (_, _) -> VerifyReplicaResponse.getDefaultInstance();

    List<String> seedAddresses = SEEDS;
    final Map<String, SeedHistory> histories = new HashMap<>();

    private final Settings settings;
    private final Map<String, NodeContext> contexts = new HashMap<>();
    private Map<String, HeartbeatRequest.Builder> reports = Map.of();
    private int lastOperationId;

    FakeCluster(long seed, Settings settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        model = new ClusterModel(new SplittableRandom(seed));
        runTick();
    }

    /** Returns a placed cluster whose nodes have every role. */
    static FakeCluster startCluster(int nodeCount, Settings settings) {
        FakeCluster cluster =
                new FakeCluster(1, settings.with(ControlSettings.EXPECTED_NODE_COUNT, Integer.toString(nodeCount)));
        IntStream.range(0, nodeCount).forEach(cluster::startNode);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        return cluster;
    }

    static String getAddress(int index) {
        return "node" + index + ":7400";
    }

    void startNode(int index) {
        startNode(
                getAddress(index),
                "node" + index,
                List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR, Role.GATEWAY));
    }

    void startNode(String address, String name, List<Role> roles) {
        SimulatedNode node = simulation.startNode(address, settings);
        NodeDescriptor descriptor = NodeDescriptor.newBuilder()
                .setAddress(address)
                .setName(name)
                .addAllRoles(roles)
                .setIncarnation(simulation.getRandom().nextLong())
                .build();
        NodeContext context = NodeContext.createContext(node, descriptor, seedAddresses);
        nodes.put(address, node);
        contexts.put(address, context);
        if (roles.contains(Role.LOG)) {
            new ControllerService(
                            context,
                            new RaftHost(node, context.fileTransfers(), context.controllerLink()::registerNode),
                            histories.computeIfAbsent(address, _ -> new MemoryHistory()))
                    .start();
        }
        registerHandlers(node);
        context.controllerLink().addParticipant(new ControllerLink.Participant() {
            private long directoryVersion;

            @Override
            public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
                heartbeat
                        .mergeFrom(reports.getOrDefault(address, HeartbeatRequest.newBuilder())
                                .build())
                        .setDirectoryVersion(directoryVersion);
            }

            @Override
            public void handleHeartbeatResponse(HeartbeatResponse response) {
                lastResponses.put(address, response);
                directoryVersion =
                        response.hasDirectory() ? response.getDirectory().getVersion() : directoryVersion;
            }
        });
        NodeEraser eraser = new NodeEraser(node, List::of);
        eraser.start();
        context.controllerLink().addParticipant(eraser);
        context.controllerLink().start();
    }

    /** Calls the controller from the running node with the highest address. */
    <Q extends MessageLite, R extends MessageLite> R callController(RpcMethod<Q, R> method, Q request) {
        String address = nodes.keySet().stream().filter(this::isUp).toList().getLast();
        return simulation.waitForResult(contexts.get(address)
                .controllerLink()
                .getController()
                .callLeader(method, request, Duration.ofSeconds(1), Duration.ofSeconds(20)));
    }

    ClusterStatus getStatus() {
        return callController(ControlMethods.GET_CLUSTER_STATUS, GetClusterStatusRequest.getDefaultInstance());
    }

    SimulatedNode getLeader() {
        return nodes.get(getStatus().getControllerLeaderName() + ":7400");
    }

    String startOperation(StartOperationRequest.Builder request) {
        return callController(
                        ControlMethods.START_OPERATION,
                        request.setOperationId("operation" + ++lastOperationId).build())
                .getOperationId();
    }

    OperationStatus getOperation(String operationId) {
        return callController(
                ControlMethods.GET_OPERATION,
                GetOperationRequest.newBuilder().setOperationId(operationId).build());
    }

    OperationStatus waitForOperation(String operationId) {
        waitUntil(
                operationId + " has finished",
                () -> getOperation(operationId).getState() != OperationStatus.State.RUNNING);
        return getOperation(operationId);
    }

    /** Checks {@code condition}, which may run the simulation itself, once a tick. */
    void waitUntil(String description, BooleanSupplier condition) {
        for (int tickCount = 0; !condition.getAsBoolean(); tickCount++) {
            assertThat(tickCount).as("ticks until %s", description).isLessThan(2400);
            simulation.runFor(TICK);
        }
    }

    private boolean isUp(String address) {
        return simulation.findRunningNode(address) != null;
    }

    private void runTick() {
        simulation.schedule(TICK, this::runTick);
        model.advanceCopies();
        Map<String, HeartbeatRequest.Builder> next = new HashMap<>();
        Function<Replica, HeartbeatRequest.Builder> getReport =
                replica -> next.computeIfAbsent(replica.getAddress(), _ -> HeartbeatRequest.newBuilder());
        for (ClusterModel.Partition partition : model.partitions.values()) {
            partition.electLeader(this::isUp);
            partition
                    .listMembers()
                    .forEach(member -> getReport.apply(member).addPartitionReplicas(createStatus(partition, member)));
            model.reportStoreReplicas(
                    partition, (replica, status) -> getReport.apply(replica).addStoreReplicas(status));
        }
        reports = next;
    }

    private PartitionReplicaStatus createStatus(ClusterModel.Partition partition, Replica replica) {
        PartitionReplicaStatus.Builder status = PartitionReplicaStatus.newBuilder()
                .setPartitionId(partition.descriptor.getPartitionId())
                .setReplicaId(replica.getReplicaId())
                .setServing(true)
                .setTerm(partition.term)
                .setMembershipIndex(partition.membershipIndex);
        for (Replica member : partition.listMembers()) {
            status.addMembersBuilder()
                    .setReplica(member)
                    .setLearner(partition.learners.contains(member))
                    .setCaughtUp(isUp(member.getAddress()) && !model.isCopying(member));
        }
        if (replica.getAddress().equals(partition.leaderAddress)) {
            status.setLeader(true).setPartition(partition.descriptor);
        }
        return status.build();
    }

    private void registerHandlers(SimulatedNode node) {
        String address = node.getAddress();
        registerHandler(node, LogMethods.CREATE_PARTITION_REPLICA, request -> {
            if (request.getInitialMembersCount() > 0) {
                model.createPartition(request.getPartitionId(), request.getInitialMembersList());
            }
            return CreatePartitionReplicaResponse.newBuilder()
                    .setReplica(model.createReplica(address))
                    .build();
        });
        registerHandler(
                node,
                LogMethods.GET_PARTITION,
                request -> GetPartitionResponse.newBuilder()
                        .setPartition(getLedPartition(address, request.getPartitionId()).descriptor)
                        .build());
        registerHandler(node, LogMethods.CHANGE_PARTITION, request -> {
            getLedPartition(address, request.getPartitionId());
            return model.changePartition(request);
        });
        registerHandler(node, LogMethods.CHANGE_MEMBERSHIP, request -> {
            model.changeMembership(
                    getLedPartition(address, request.getPartitionId()),
                    request.getExpectedMembershipIndex(),
                    request.getAction(),
                    request.getReplica());
            return Empty.getDefaultInstance();
        });
        registerHandler(
                node,
                StoreMethods.GET_REPLICA_STATUS,
                request -> reports.get(address).getStoreReplicasList().stream()
                        .filter(status -> status.getReplicaId() == request.getReplicaId())
                        .findFirst()
                        .orElseThrow());
        registerHandler(
                node,
                StoreMethods.FIND_SPLIT_KEY,
                request -> FindSplitKeyResponse.newBuilder()
                        .addSplitKeys(ClusterModel.findMiddleKey(request.getRange()))
                        .build());
        registerHandler(node, StoreMethods.VERIFY_REPLICA, request -> verifier.apply(address, request));
        registerHandler(node, LogMethods.VERIFY_PARTITION, _ -> VerifyReplicaResponse.getDefaultInstance());
    }

    private ClusterModel.Partition getLedPartition(String address, long partitionId) {
        ClusterModel.Partition partition = model.partitions.get(partitionId);
        if (!address.equals(partition.leaderAddress)) {
            throw new RpcException(
                    RpcStatus.NOT_LEADER, "not the leader", ByteString.copyFromUtf8(partition.leaderAddress));
        }
        return partition;
    }

    private static <Q extends MessageLite, R extends MessageLite> void registerHandler(
            SimulatedNode node, RpcMethod<Q, R> method, Function<Q, R> handler) {
        node.getTransport()
                .registerHandler(method, request -> CompletableFuture.completedFuture(handler.apply(request)));
    }
}
