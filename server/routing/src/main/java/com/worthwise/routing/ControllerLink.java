package com.worthwise.routing;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.protocol.message.StringList;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.IntervalLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the heartbeats of a node to the controller and hands each response to the node's roles. */
public final class ControllerLink {
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

    private static final Logger LOGGER = LoggerFactory.getLogger(ControllerLink.class);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(700);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FAILURE_LOG_INTERVAL = Duration.ofSeconds(30);
    private static final String ADDRESSES_PATH = "controller-addresses";

    private final NodeEnvironment environment;
    private final NodeDescriptor node;
    private final List<String> seedAddresses;
    private final EventLoop loop;
    private final int maxReplicaCount;
    private final ReplicaGroupClient controller;
    private final List<Participant> participants = new ArrayList<>();
    private List<String> controllerAddresses;
    private boolean wasMember;
    private final IntervalLimiter failureLogLimiter = new IntervalLimiter(FAILURE_LOG_INTERVAL.toMillis());

    /** A role that reports to the controller. It is called on the link's loop and must not block. */
    public interface Participant {
        default void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {}

        default void handleHeartbeatResponse(HeartbeatResponse response) {}

        default void handleHeartbeatFailure() {}
    }

    /** {@code seedAddresses} are the first members of the controller group. */
    public ControllerLink(NodeEnvironment environment, NodeDescriptor node, List<String> seedAddresses) {
        this.environment = environment;
        this.node = node;
        maxReplicaCount = environment.getMemoryPlan().getMaxReplicaCount();
        this.seedAddresses = List.copyOf(seedAddresses);
        loop = environment.createDedicatedLoop("heartbeat");
        controllerAddresses = loadControllerAddresses();
        wasMember = !controllerAddresses.isEmpty();
        controller = new ReplicaGroupClient(environment, listCandidateAddresses(), () -> {}, _ -> false, _ -> false);
    }

    /** Returns true if a controller has ever answered the node that owns {@code disk}. */
    public static boolean hasSavedAddresses(Disk disk) {
        try {
            return disk.readRecord(ADDRESSES_PATH).isPresent();
        } catch (DiskException _) {
            return true;
        }
    }

    public NodeDescriptor getNode() {
        return node;
    }

    public List<String> getSeedAddresses() {
        return seedAddresses;
    }

    public ReplicaGroupClient getController() {
        return controller;
    }

    public CompletableFuture<RegisterNodeResponse> registerNode(RegisterNodeRequest request) {
        return controller.callLeader(ControlMethods.REGISTER_NODE, request, ATTEMPT_TIMEOUT, TIMEOUT);
    }

    public void addParticipant(Participant participant) {
        loop.execute(() -> participants.add(participant));
    }

    /** Starts the heartbeats. Call it after every role has opened its replicas, so that the first one is complete. */
    public void start() {
        environment.getTransport().registerHandler(ControlMethods.ANNOUNCE_CONTROLLER, addresses -> {
            loop.execute(() -> updateControllerAddresses(addresses.getValuesList()));
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        loop.execute(this::sendHeartbeat);
    }

    public void stop() {
        loop.close();
    }

    private void sendHeartbeat() {
        HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder()
                .setNode(node)
                .setMaxReplicaCount(maxReplicaCount)
                .setNeverJoined(controllerAddresses.isEmpty())
                .setWasMember(wasMember)
                .setFreeDiskBytes(environment.getDisk().getFreeBytes())
                .setTotalDiskBytes(environment.getDisk().getTotalBytes());
        participants.forEach(participant -> participant.addToHeartbeat(heartbeat));
        Futures.handleOnLoop(
                controller.callLeader(ControlMethods.HEARTBEAT, heartbeat.build(), ATTEMPT_TIMEOUT, TIMEOUT),
                loop,
                response -> {
                    if (response.getDeclaredLost()) {
                        environment.halt(
                                "node " + node.getName() + " was declared lost by `worthwise recover` and cannot rejoin"
                                        + " with its old data: start it with an empty data directory. Keep the old"
                                        + " one if that recovery lost writes, because it can have their only copy",
                                null);
                        return;
                    }
                    recordMembership(response.getDrained());
                    updateControllerAddresses(response.getControllerAddressesList());
                    participants.forEach(participant -> participant.handleHeartbeatResponse(response));
                    loop.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeat);
                },
                failure -> {
                    reportFailure(RpcException.fromFailure(failure));
                    participants.forEach(Participant::handleHeartbeatFailure);
                    loop.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeat);
                });
    }

    /** An empty data directory at a drained address is a member once the controller has stored its registration. */
    private void recordMembership(boolean drained) {
        if (!drained) {
            wasMember = true;
        } else if (wasMember
                && failureLogLimiter.tryAcquire(environment.getClock().getMonotonicMillis())) {
            LOGGER.warn("a drain has removed this node: stop it. It joins again only with an empty data directory");
        }
    }

    private void reportFailure(RpcException failure) {
        if (!failureLogLimiter.tryAcquire(environment.getClock().getMonotonicMillis())) {
            return;
        }
        if (failure.getStatus() == RpcStatus.REJECTED) {
            LOGGER.error("the controller refuses this node: {}", failure.getMessage());
        } else {
            LOGGER.warn("no controller answers at {}: {}", controller.getMemberAddresses(), failure.getMessage());
        }
    }

    private void updateControllerAddresses(List<String> addresses) {
        if (addresses.isEmpty() || addresses.equals(controllerAddresses)) {
            return;
        }
        controllerAddresses = List.copyOf(addresses);
        controller.updateMembers(listCandidateAddresses());
        try {
            environment
                    .getDisk()
                    .writeRecord(
                            ADDRESSES_PATH,
                            StringList.newBuilder()
                                    .addAllValues(addresses)
                                    .build()
                                    .toByteArray());
        } catch (DiskException e) {
            LOGGER.warn("cannot save the controller addresses: {}", e.getMessage());
        }
    }

    private List<String> loadControllerAddresses() {
        try {
            byte[] record = environment.getDisk().readRecord(ADDRESSES_PATH).orElse(new byte[0]);
            return StringList.parseFrom(record).getValuesList();
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("using the seeds, because the saved controller addresses are unreadable: {}", e.getMessage());
            return List.of();
        }
    }

    private List<String> listCandidateAddresses() {
        Set<String> addresses = new LinkedHashSet<>(controllerAddresses);
        addresses.addAll(seedAddresses);
        return List.copyOf(addresses);
    }
}
