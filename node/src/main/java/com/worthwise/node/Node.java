package com.worthwise.node;

import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.routing.NodeContext;
import com.worthwise.routing.RoleService;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The services of one node. They start from the log outwards and stop in the reverse order. */
public final class Node {
    private final NodeContext context;
    private final List<RoleService> services = new ArrayList<>();
    private final @Nullable HttpHandler gateway;
    private volatile boolean started;
    private volatile boolean stopping;

    /** The address and the incarnation of {@code descriptor} are filled in from {@code environment}. */
    public Node(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            List<String> seedAddresses,
            String administratorKey) {
        context = NodeContext.createContext(
                environment,
                descriptor.toBuilder()
                        .setAddress(environment.getAddress())
                        .setIncarnation(environment.createRandom().nextLong(1, Long.MAX_VALUE))
                        .build(),
                seedAddresses);

        gateway = null;
    }

    /** Opens the local replicas, which blocks on the disk, and starts the heartbeats. */
    public void start() {
        services.forEach(RoleService::start);
        context.controllerLink().start();
        started = true;
    }

    public boolean isStarted() {
        return started;
    }

    public boolean isReady() {
        return started && !stopping && services.stream().allMatch(RoleService::isReady);
    }

    /** Returns the handler of the HTTP API, or null without the gateway role. */
    public @Nullable HttpHandler getGateway() {
        return gateway;
    }

    public CompletableFuture<@Nullable Void> stopGracefully() {
        stopping = true;
        CompletableFuture<@Nullable Void> result = CompletableFuture.completedFuture(null);
        for (RoleService service : services.reversed()) {
            result = result.thenCompose(_ -> service.stopGracefully());
        }
        return result;
    }
}
