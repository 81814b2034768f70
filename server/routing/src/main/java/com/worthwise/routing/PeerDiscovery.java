package com.worthwise.routing;

import com.google.protobuf.Empty;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;

/**
 * Finds the running log nodes without a controller, for an operator's recovery. This node's disk can predate the nodes with the
 * best logs, so it also remembers who has called it, and asks every node whom that knows. Thread-safe.
 */
public final class PeerDiscovery implements ControllerLink.Participant {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than the interval at which a node without a leader sends heartbeats and report requests to each peer. */
    private static final long MIN_UPTIME_MILLIS = 5000;

    private final NodeEnvironment environment;
    private final ControllerLink link;
    private final PartitionRouter router;
    private final Set<String> knownAddresses = new ConcurrentSkipListSet<>();
    private final AtomicLong knownRecoveryMillis = new AtomicLong();
    private volatile long earliestSearchMillis;

    /**
     * @param logAddresses the log nodes that answered
     * @param recoveredPartitionsById the newest location that any node has cached of each partition with a forced recovery
     * @param knownRecoveryMillis the latest recovery time that any controller has sent to any node
     */
    public record Result(
            Set<String> logAddresses,
            Map<Long, PartitionLocation> recoveredPartitionsById,
            AtomicLong knownRecoveryMillis) {}

    PeerDiscovery(NodeEnvironment environment, ControllerLink link, PartitionRouter router) {
        this.router = router;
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
                                .addAllRecoveredPartitions(router.listRecoveredPartitions())
                                .setKnownRecoveryMillis(knownRecoveryMillis.get())
                                .build()));
    }

    /** Delays searches until running peers have had time to call. Call it when this node begins to record its callers. */
    public void startListening() {
        earliestSearchMillis = environment.getClock().getMonotonicMillis() + MIN_UPTIME_MILLIS;
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        knownRecoveryMillis.accumulateAndGet(response.getLastRecoveryMillis(), Math::max);
    }

    public void addAddress(String address) {
        if (!address.isEmpty()) {
            knownAddresses.add(address);
        }
    }

    /** Never fails. */
    public CompletableFuture<Result> surveyNodes() {
        long delayMillis =
                Math.max(0, earliestSearchMillis - environment.getClock().getMonotonicMillis());
        Result result = new Result(new ConcurrentSkipListSet<>(), new ConcurrentSkipListMap<>(), new AtomicLong());
        return Futures.createDelay(environment.getTimer(), Duration.ofMillis(delayMillis))
                .thenCompose(_ -> askNodes(listKnownAddresses(), new ConcurrentSkipListSet<>(), result))
                .thenApply(_ -> result);
    }

    private List<String> listKnownAddresses() {
        knownAddresses.addAll(link.getController().getMemberAddresses());
        return List.copyOf(knownAddresses);
    }

    private CompletableFuture<Boolean> askNodes(
            Collection<String> addresses, Set<String> visitedAddresses, Result result) {
        List<String> newAddresses =
                addresses.stream().filter(visitedAddresses::add).toList();
        return Futures.collectResults(newAddresses.stream()
                        .map(address -> askNode(address, visitedAddresses, result))
                        .toList())
                .thenApply(_ -> true);
    }

    private CompletableFuture<Boolean> askNode(String address, Set<String> visitedAddresses, Result result) {
        return environment
                .getTransport()
                .call(address, ControlMethods.LIST_PEER_ADDRESSES, Empty.getDefaultInstance(), CALL_TIMEOUT)
                .exceptionally(_ -> PeerAddresses.getDefaultInstance())
                .thenCompose(peers -> {
                    if (peers.getNode().getRolesList().contains(Role.LOG)) {
                        result.logAddresses().add(peers.getNode().getAddress());
                    }
                    for (PartitionLocation location : peers.getRecoveredPartitionsList()) {
                        result.recoveredPartitionsById()
                                .merge(
                                        location.getPartitionId(),
                                        location,
                                        BinaryOperator.maxBy(Comparator.comparingLong(PartitionLocation::getEpoch)));
                    }
                    result.knownRecoveryMillis().accumulateAndGet(peers.getKnownRecoveryMillis(), Math::max);
                    return askNodes(peers.getAddressesList(), visitedAddresses, result);
                });
    }
}
