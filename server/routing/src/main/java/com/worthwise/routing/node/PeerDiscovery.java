package com.worthwise.routing.node;

import com.google.protobuf.Empty;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;

/**
 * Finds the running nodes without a controller, for an operator's recovery. This node's disk can predate the nodes with the
 * best logs, so it also remembers who has called it, and asks every node whom that knows. Thread-safe.
 */
public final class PeerDiscovery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration NEW_PARTITION_TIMEOUT = Duration.ofSeconds(20);

    /** Longer than the interval at which a node without a leader sends heartbeats and report requests to each peer. */
    private static final long MIN_UPTIME_MILLIS = 5000;

    private final NodeEnvironment environment;
    private final ControllerLink link;
    private final PartitionRouter router;
    private final Set<String> knownAddresses = new ConcurrentSkipListSet<>();
    private final NodeTimeline timeline;
    private volatile long earliestSearchMillis;
    private volatile Supplier<Map<Long, Long>> splitSource = Map::of;

    PeerDiscovery(NodeEnvironment environment, ControllerLink link, PartitionRouter router, NodeTimeline timeline) {
        this.timeline = timeline;
        this.router = router;
        this.environment = environment;
        this.link = link;
        knownAddresses.add(environment.getAddress());
        earliestSearchMillis = environment.getClock().getMonotonicMillis();
    }

    /** Call it before the replicas are opened, so that a recovery waits for a log node that still replays its WAL. */
    void registerHandlers() {
        environment.getTransport().registerHandler(ControlMethods.ANNOUNCE_PARTITION, location -> {
            router.learnLocation(location);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        environment
                .getTransport()
                .registerHandler(
                        TimelineMethods.LIST_RECOVERIES,
                        _ -> CompletableFuture.completedFuture(PeerAddresses.newBuilder()
                                .setTimelineStatus(timeline.getStatus())
                                .addAllRecoveredPartitions(router.listRecoveredOwners())
                                .build()));
        environment
                .getTransport()
                .registerHandler(
                        ControlMethods.LIST_PEER_ADDRESSES,
                        _ -> CompletableFuture.completedFuture(PeerAddresses.newBuilder()
                                .setNode(link.getNode())
                                .addAllAddresses(listKnownAddresses())
                                .addAllRecoveredPartitions(router.listRecoveredPartitions())
                                .setTimelineStatus(timeline.getStatus())
                                .putAllParentIdsByChildId(splitSource.get())
                                .build()));
    }

    /** Delays searches until running peers have had time to call. Call it when this node begins to record its callers. */
    public void startListening() {
        earliestSearchMillis = environment.getClock().getMonotonicMillis() + MIN_UPTIME_MILLIS;
    }

    /** {@code source} returns the parent's ID for each child that a log replica of this node has split off. It must not block. */
    public void setSplitSource(Supplier<Map<Long, Long>> source) {
        splitSource = source;
    }

    public void addAddress(String address) {
        if (!address.isEmpty()) {
            knownAddresses.add(address);
        }
    }

    /** Returns the answer of every reachable node on any timeline, in the order of their addresses. Never fails. */
    public CompletableFuture<List<PeerAddresses>> queryNodes() {
        long delayMillis =
                Math.max(0, earliestSearchMillis - environment.getClock().getMonotonicMillis());
        Map<String, PeerAddresses> peersByAddress = new ConcurrentSkipListMap<>();
        return Futures.createDelay(environment.getTimer(), Duration.ofMillis(delayMillis))
                .thenCompose(_ -> askNodes(listKnownAddresses(), new ConcurrentSkipListSet<>(), peersByAddress))
                .thenApply(_ -> List.copyOf(peersByAddress.values()));
    }

    /** Tells every reachable node about the new partition {@code partitionId}, once its only member at {@code address} leads it. */
    public CompletableFuture<?> announcePartition(long partitionId, String address) {
        PartitionRoute route = new PartitionRoute(
                partitionId, new ReplicaGroupClient(environment, List.of(address), () -> {}, _ -> false, _ -> false));
        return route.readPartition(CALL_TIMEOUT, NEW_PARTITION_TIMEOUT)
                .thenAcceptBoth(queryNodes(), (response, peers) -> {
                    PartitionLocation location = PartitionLocation.newBuilder()
                            .setPartitionId(partitionId)
                            .setEpoch(response.getPartition().getEpoch())
                            .setRange(response.getPartition().getRange())
                            .addMemberAddresses(address)
                            .build();
                    peers.forEach(peer -> environment
                            .getTransport()
                            .send(peer.getNode().getAddress(), ControlMethods.ANNOUNCE_PARTITION, location));
                });
    }

    private List<String> listKnownAddresses() {
        knownAddresses.addAll(link.getController().getMemberAddresses());
        return List.copyOf(knownAddresses);
    }

    private CompletableFuture<Boolean> askNodes(
            Collection<String> addresses, Set<String> visitedAddresses, Map<String, PeerAddresses> peersByAddress) {
        List<String> newAddresses =
                addresses.stream().filter(visitedAddresses::add).toList();
        return Futures.collectResults(newAddresses.stream()
                        .map(address -> askNode(address, visitedAddresses, peersByAddress))
                        .toList())
                .thenApply(_ -> true);
    }

    private CompletableFuture<Boolean> askNode(
            String address, Set<String> visitedAddresses, Map<String, PeerAddresses> peersByAddress) {
        return environment
                .getTransport()
                .call(address, ControlMethods.LIST_PEER_ADDRESSES, Empty.getDefaultInstance(), CALL_TIMEOUT)
                .exceptionally(_ -> PeerAddresses.getDefaultInstance())
                .thenCompose(peers -> {
                    if (peers.hasNode()) {
                        peersByAddress.put(peers.getNode().getAddress(), peers);
                    }
                    return askNodes(peers.getAddressesList(), visitedAddresses, peersByAddress);
                });
    }
}
