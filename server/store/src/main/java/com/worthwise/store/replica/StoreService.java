package com.worthwise.store.replica;

import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.store.StoreFactory;
import com.worthwise.store.shared.SharedResources;
import com.worthwise.store.shared.StoreContext;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hosts the replicas of the text, metadata and vector stores on one node. */
public final class StoreService implements RoleService {
    private final NodeContext node;
    private final Map<Role, StoreContext> stores = new EnumMap<>(Role.class);
    private final ReplicaRegistry registry;
    private final SharedResources resources;

    /** {@code factories} has one element for each store role of the node. */
    public StoreService(NodeContext node, List<StoreFactory> factories) {
        this.node = node;
        resources = SharedResources.createResources(node.environment(), node.fileTransfers());
        factories.forEach(
                factory -> stores.put(factory.getRole(), StoreContext.createContext(node, factory, resources)));
        registry = new ReplicaRegistry(node, stores);
    }

    @Override
    public void start() {
        // First, so that no handler reports a stored replica as absent.
        registry.openReplicas();
        stores.forEach((role, context) -> {
            context.factory().registerHandlers(node.environment().getTransport(), new ReadScheduler(context, registry));
            context.metrics().registerGauges(() -> registry.streamStatuses(role));
        });
        new MaintenanceHandlers(node.environment(), registry, resources.copyBudget())
                .registerHandlers(node.fileTransfers());
        node.controllerLink().addParticipant(new ControllerLink.Participant() {
            @Override
            public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
                stores.keySet().forEach(role -> registry.streamStatuses(role).forEach(heartbeat::addStoreReplicas));
            }

            @Override
            public void handleHeartbeatResponse(HeartbeatResponse response) {
                registry.handleAssignments(response.getAssignmentsList());
            }
        });
    }

    @Override
    public boolean isReady() {
        return registry.isReady();
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        return registry.stopGracefully();
    }

    @Override
    public List<ErasureTarget> listErasureTargets() {
        return registry.listErasureTargets();
    }
}
