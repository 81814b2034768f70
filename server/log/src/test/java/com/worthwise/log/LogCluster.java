package com.worthwise.log;

import static com.worthwise.log.Operations.PARTITION_ID;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Simulated log nodes with one initialized partition, and a controller that only echoes the leaders' memberships. */
final class LogCluster {
    static final List<String> ADDRESSES = List.of("log-1:1", "log-2:1", "log-3:1");
    static final String SPARE_ADDRESS = "log-4:1";

    private static final String CONTROLLER_ADDRESS = "controller:1";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    final Simulation simulation;
    private final Settings settings;
    private final SimulatedNode client;
    private final PartitionRouter router;
    private final Map<String, LogService> servicesByAddress = new TreeMap<>();
    private final Map<String, RaftHost> raftHostsByAddress = new TreeMap<>();
    private final Map<String, HeartbeatRequest> heartbeatsByAddress = new TreeMap<>();
    private final Map<Long, PartitionReplicaStatus> leaderStatusesByPartition = new TreeMap<>();

    LogCluster(long seed, Settings settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        client = simulation.startNode(CONTROLLER_ADDRESS, settings);
        client.getTransport().registerHandler(ControlMethods.HEARTBEAT, this::handleHeartbeat);
        router = createContext(client).router();
        ADDRESSES.forEach(this::startNode);
        CreatePartitionReplicaRequest request = CreatePartitionReplicaRequest.newBuilder()
                .setPartitionId(PARTITION_ID)
                .addAllInitialMembers(Operations.createMembers(PARTITION_ID, ADDRESSES))
                .build();
        ADDRESSES.forEach(address -> callNode(address, LogMethods.CREATE_PARTITION_REPLICA, request));
        callLeader(PARTITION_ID, LogMethods.CHANGE_PARTITION, Operations.createInitialization());
    }

    void startNode(String address) {
        SimulatedNode node = simulation.startNode(address, settings);
        NodeContext context = createContext(node);
        RegisterNodeResponse registration =
                RegisterNodeResponse.newBuilder().setNodeEpoch(1).build();
        RaftHost raftHost =
                new RaftHost(node, context.fileTransfers(), _ -> CompletableFuture.completedFuture(registration));
        raftHostsByAddress.put(address, raftHost);
        LogService service = new LogService(context, raftHost);
        servicesByAddress.put(address, service);
        service.start();
        context.controllerLink().start();
    }

    void crashNode(String address) {
        getNode(address).crash();
        heartbeatsByAddress.remove(address);
    }

    SimulatedNode getNode(String address) {
        return simulation.findRunningNode(address);
    }

    RaftHost getRaftHost(String address) {
        return raftHostsByAddress.get(address);
    }

    LogService getService(String address) {
        return servicesByAddress.get(address);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        simulation.runUntil(description, TIMEOUT, condition);
    }

    /** Returns what {@code address} reported of its replica in its last heartbeat. */
    Optional<PartitionReplicaStatus> findStatus(String address, long partitionId) {
        return heartbeatsByAddress
                .getOrDefault(address, HeartbeatRequest.getDefaultInstance())
                .getPartitionReplicasList()
                .stream()
                .filter(status -> status.getPartitionId() == partitionId)
                .findFirst();
    }

    boolean isServing(String address, long partitionId) {
        return findStatus(address, partitionId)
                .filter(PartitionReplicaStatus::getServing)
                .isPresent();
    }

    /** Waits for new heartbeats, and returns the address of the leader with the highest term. */
    String waitForLeader(long partitionId) {
        heartbeatsByAddress.clear();
        waitUntil("a leader reports", () -> findLeader(partitionId).isPresent());
        return findLeader(partitionId).orElseThrow();
    }

    PartitionReplicaStatus waitForLeaderStatus(long partitionId) {
        return findStatus(waitForLeader(partitionId), partitionId).orElseThrow();
    }

    List<String> listFollowers(long partitionId) {
        String leader = waitForLeader(partitionId);
        return ADDRESSES.stream().filter(address -> !address.equals(leader)).toList();
    }

    WriteResult write(long partitionId, WriteOperation operation) {
        return simulation
                .waitForResult(startWrite(partitionId, List.of(operation)))
                .getFirst();
    }

    List<WriteResult> write(List<WriteOperation> operations) {
        return simulation.waitForResult(startWrite(PARTITION_ID, operations));
    }

    CompletableFuture<List<WriteResult>> startWrite(long partitionId, List<WriteOperation> operations) {
        WriteRequest request = WriteRequest.newBuilder()
                .setPartitionId(partitionId)
                .addAllOperations(operations)
                .build();
        return getClient(partitionId)
                .callLeaderOnce(LogMethods.WRITE, request, Duration.ofSeconds(20))
                .thenApply(response -> response.getResultsList());
    }

    CheckVersionsResponse checkVersion(long partitionId, ByteString documentKey) {
        return callLeader(
                partitionId,
                LogMethods.CHECK_VERSIONS,
                CheckVersionsRequest.newBuilder()
                        .setPartitionId(partitionId)
                        .setWorkspaceKey(Keys.getWorkspaceKey(documentKey))
                        .addDocumentKeys(documentKey)
                        .build());
    }

    void split() {
        callLeader(
                PARTITION_ID, LogMethods.CHANGE_PARTITION, Operations.createSplit(1, Operations.SPLIT_KEY, ADDRESSES));
    }

    void changeMembership(long partitionId, ChangeMembershipRequest.Action action, Replica replica) {
        callLeader(
                partitionId,
                LogMethods.CHANGE_MEMBERSHIP,
                ChangeMembershipRequest.newBuilder()
                        .setPartitionId(partitionId)
                        .setAction(action)
                        .setReplica(replica)
                        .setExpectedMembershipIndex(
                                waitForLeaderStatus(partitionId).getMembershipIndex())
                        .build());
    }

    <Q extends MessageLite, R extends MessageLite> R callLeader(long partitionId, RpcMethod<Q, R> method, Q request) {
        return simulation.waitForResult(getClient(partitionId).callLeader(method, request, ATTEMPT_TIMEOUT, TIMEOUT));
    }

    <Q extends MessageLite, R extends MessageLite> R callNode(String address, RpcMethod<Q, R> method, Q request) {
        return simulation.waitForResult(startCall(address, method, request));
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> startCall(
            String address, RpcMethod<Q, R> method, Q request) {
        return client.getTransport().call(address, method, request, TIMEOUT);
    }

    /** Returns the status with which {@code call} fails, or null if it succeeds. */
    RpcStatus waitForFailure(CompletableFuture<?> call) {
        return simulation.waitForResult(call.handle((_, failure) ->
                failure == null ? null : RpcException.fromFailure(failure).getStatus()));
    }

    private Optional<String> findLeader(long partitionId) {
        return heartbeatsByAddress.keySet().stream()
                .filter(address -> findStatus(address, partitionId)
                        .filter(PartitionReplicaStatus::getLeader)
                        .isPresent())
                .max(Comparator.comparingLong(address ->
                        findStatus(address, partitionId).orElseThrow().getTerm()));
    }

    private ReplicaGroupClient getClient(long partitionId) {
        return router.learnLocation(PartitionLocation.newBuilder()
                        .setPartitionId(partitionId)
                        .addAllMemberAddresses(ADDRESSES)
                        .addMemberAddresses(SPARE_ADDRESS)
                        .build())
                .getClient();
    }

    private CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest heartbeat) {
        String address = heartbeat.getNode().getAddress();
        heartbeatsByAddress.put(address, heartbeat);
        for (PartitionReplicaStatus status : heartbeat.getPartitionReplicasList()) {
            if (status.getLeader()) {
                leaderStatusesByPartition.put(status.getPartitionId(), status);
            }
        }
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
        for (PartitionReplicaStatus status : leaderStatusesByPartition.values()) {
            List<Replica> members = status.getMembersList().stream()
                    .map(PartitionReplicaStatus.Member::getReplica)
                    .toList();
            List<String> addresses = members.stream().map(Replica::getAddress).toList();
            if (addresses.contains(address)) {
                response.addAssignments(Assignment.newBuilder()
                        .addAllMembers(members)
                        .setLocation(PartitionLocation.newBuilder()
                                .setPartitionId(status.getPartitionId())
                                .setRange(status.getPartition().getRange())
                                .addAllMemberAddresses(addresses)));
            }
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private static NodeContext createContext(SimulatedNode node) {
        return NodeContext.createContext(
                node, NodeDescriptor.newBuilder().setAddress(node.getAddress()).build(), List.of(CONTROLLER_ADDRESS));
    }
}
