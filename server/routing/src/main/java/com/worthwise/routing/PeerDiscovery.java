package com.worthwise.routing;

import com.google.protobuf.Empty;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Finds the running log nodes without a controller, for an operator's recovery. This node's disk can predate the nodes with the
 * best logs, so it also remembers who has called it, and asks every node whom that knows. Thread-safe.
 */
public final class PeerDiscovery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than the interval at which a node without a leader sends heartbeats and report requests to each peer. */
    private static final long MIN_UPTIME_MILLIS = 5000;

    private final NodeEnvironment environment;
    private final ControllerLink link;
    private final Set<String> knownAddresses = new ConcurrentSkipListSet<>();
    private volatile long earliestSearchMillis;

    PeerDiscovery(NodeEnvironment environment, ControllerLink link) {
        this.environment = environment;
        this.link = link;
        knownAddresses.add(environment.getAddress());
        earliestSearchMillis = environment.getClock().getMonotonicMillis();
    }

    /** Call it before the replicas are opened, so that a recovery waits for a log node that still replays its WAL. */
    void registerHandler() {
        environment
                .getTransport()
                .registerHandler(
                        ControlMethods.LIST_PEER_ADDRESSES,
                        _ -> CompletableFuture.completedFuture(PeerAddresses.newBuilder()
                                .setNode(link.getNode())
                                .addAllAddresses(listKnownAddresses())
                                .build()));
    }

    /** Delays searches until running peers have had time to call. Call it when this node begins to record its callers. */
    public void startListening() {
        earliestSearchMillis = environment.getClock().getMonotonicMillis() + MIN_UPTIME_MILLIS;
    }

    public void addAddress(String address) {
        if (!address.isEmpty()) {
            knownAddresses.add(address);
        }
    }

    /** Returns the addresses of the log nodes that answer. Never fails. */
    public CompletableFuture<Set<String>> findLogAddresses() {
        long delayMillis =
                Math.max(0, earliestSearchMillis - environment.getClock().getMonotonicMillis());
        Set<String> logAddresses = new ConcurrentSkipListSet<>();
        return Futures.createDelay(environment.getTimer(), Duration.ofMillis(delayMillis))
                .thenCompose(_ -> askNodes(listKnownAddresses(), new ConcurrentSkipListSet<>(), logAddresses))
                .thenApply(_ -> logAddresses);
    }

    private List<String> listKnownAddresses() {
        knownAddresses.addAll(link.getController().getMemberAddresses());
        return List.copyOf(knownAddresses);
    }

    private CompletableFuture<Boolean> askNodes(
            Collection<String> addresses, Set<String> visitedAddresses, Set<String> logAddresses) {
        List<String> newAddresses =
                addresses.stream().filter(visitedAddresses::add).toList();
        return Futures.collectResults(newAddresses.stream()
                        .map(address -> askNode(address, visitedAddresses, logAddresses))
                        .toList())
                .thenApply(_ -> true);
    }

    private CompletableFuture<Boolean> askNode(String address, Set<String> visitedAddresses, Set<String> logAddresses) {
        return environment
                .getTransport()
                .call(address, ControlMethods.LIST_PEER_ADDRESSES, Empty.getDefaultInstance(), CALL_TIMEOUT)
                .exceptionally(_ -> PeerAddresses.getDefaultInstance())
                .thenCompose(peers -> {
                    if (peers.getNode().getRolesList().contains(Role.LOG)) {
                        logAddresses.add(peers.getNode().getAddress());
                    }
                    return askNodes(peers.getAddressesList(), visitedAddresses, logAddresses);
                });
    }
}
