package com.worthwise.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to partitions for all roles of a node. Thread-safe.
 *
 * <p>It learns from heartbeat responses and from the descriptors that partitions return, and asks the controller only
 * for a key that it cannot route. A partition keeps its start key for life, because a split gives the child the upper
 * part.
 */
public final class PartitionRouter implements ControllerLink.Participant {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(400);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(1500);
    private static final long LOOKUP_INTERVAL_MILLIS = 500;
    private static final int MAX_REDIRECT_COUNT = 8;

    private final NodeEnvironment environment;
    private final ReplicaGroupClient controller;
    private final LogReachability reachability;
    private volatile LongFunction<ReadConfirmation> confirmationSource = _ -> ReadConfirmation.getDefaultInstance();
    private final Map<Long, PartitionRoute> routesById = new ConcurrentHashMap<>();
    private volatile PartitionIndex<PartitionRoute> routeIndex = createIndex();
    private Set<Long> foreignPartitionIds = Set.of();
    private volatile Set<String> sameDomainAddresses = Set.of();

    public PartitionRouter(NodeEnvironment environment, ReplicaGroupClient controller) {
        this.environment = environment;
        this.controller = controller;
        reachability = new LogReachability(
                environment,
                () -> routesById.values().stream()
                        .map(route -> route.getClient().getMemberAddresses())
                        .toList());
    }

    /** Returns a participant that a gateway or log node adds to its heartbeats. */
    public LogReachability getReachability() {
        return reachability;
    }

    /** Registers the log replicas of this node. {@code source} takes a partition ID. */
    public void setConfirmationSource(LongFunction<ReadConfirmation> source) {
        confirmationSource = source;
    }

    /** Returns the confirmation of this node's replica of the partition of {@code key}, or the empty one. */
    public ReadConfirmation createReadConfirmation(ByteString key) {
        PartitionRoute route = findRoute(key);
        return route == null ? ReadConfirmation.getDefaultInstance() : confirmationSource.apply(route.getPartitionId());
    }

    /** Returns true if the controller has reported that {@code address} is in this node's failure domain. It is a hint. */
    public boolean isNearby(String address) {
        return sameDomainAddresses.contains(address);
    }

    /** Returns the cached route of {@code key}, or null. */
    public @Nullable PartitionRoute findRoute(ByteString key) {
        return routeIndex.findPartition(key);
    }

    /** Returns the cached routes that are not superseded. */
    public List<PartitionRoute> listRoutes() {
        return List.copyOf(routeIndex.getPartitionsByStartKey().values());
    }

    /** Returns true if a forced recovery has given the keys of {@code route} to another partition, or this node's timeline lacks it. */
    public synchronized boolean isSuperseded(PartitionRoute route) {
        return foreignPartitionIds.contains(route.getPartitionId()) || routeIndex.isSuperseded(route);
    }

    /** Returns true if another partition has the keys of {@code partitionId}, and does not supersede it by its epoch. */
    public synchronized boolean canDisplaceOwner(long partitionId) {
        PartitionRoute route = routesById.get(partitionId);
        if (route == null || routeIndex.isSuperseded(route)) {
            return false;
        }
        PartitionRoute owner = findRoute(route.range.getStartKey());
        return owner != null && owner.getPartitionId() != partitionId;
    }

    public List<Long> listKnownPartitionIds() {
        return List.copyOf(routesById.keySet());
    }

    /** Routes no key to {@code partitionIds}, which belong to another timeline, and restores the routes that they superseded. */
    public synchronized void setForeignPartitionIds(Set<Long> partitionIds) {
        if (partitionIds.equals(foreignPartitionIds)) {
            return;
        }
        foreignPartitionIds = partitionIds;
        PartitionIndex<PartitionRoute> index = createIndex();
        routesById.values().stream()
                .filter(route -> !partitionIds.contains(route.getPartitionId()))
                .sorted(Comparator.comparingLong(route -> -route.rangeEpoch))
                .forEach(index::putPartition);
        routeIndex = index;
    }

    private static PartitionIndex<PartitionRoute> createIndex() {
        return new PartitionIndex<>(route -> route.range, route -> route.rangeEpoch);
    }

    /** Returns the ID, epoch and range of each cached partition whose epoch counts a forced recovery. */
    public synchronized List<PartitionLocation> listRecoveredPartitions() {
        return routesById.values().stream()
                .filter(route -> PartitionEpochs.getRecoveryCount(route.rangeEpoch) > 0)
                .map(route -> PartitionLocation.newBuilder()
                        .setPartitionId(route.getPartitionId())
                        .setEpoch(route.rangeEpoch)
                        .setRange(route.range)
                        .build())
                .toList();
    }

    /** Returns those of {@link #listRecoveredPartitions} that own their start key, with their members. */
    public synchronized List<PartitionLocation> listRecoveredOwners() {
        List<PartitionLocation> owners = new ArrayList<>();
        for (PartitionLocation location : listRecoveredPartitions()) {
            PartitionRoute owner = findRoute(location.getRange().getStartKey());
            if (owner != null && owner.getPartitionId() == location.getPartitionId()) {
                owners.add(location.toBuilder()
                        .addAllMemberAddresses(owner.getClient().getMemberAddresses())
                        .build());
            }
        }
        return owners;
    }

    /** Returns true if the start key of {@code partition} belongs to another one, whose epoch counts more forced recoveries. */
    public synchronized boolean isReplaced(PartitionDescriptor partition) {
        PartitionRoute owner = findRoute(partition.getRange().getStartKey());
        return owner != null
                && owner.getPartitionId() != partition.getPartitionId()
                && PartitionEpochs.hasLaterRecovery(owner.rangeEpoch, partition.getEpoch());
    }

    /** Returns the route of {@code key}, or fails with UNAVAILABLE if neither the cache nor the controller has one. */
    public CompletableFuture<PartitionRoute> resolveRoute(ByteString key) {
        PartitionRoute route = findRoute(key);
        if (route != null) {
            return CompletableFuture.completedFuture(route);
        }
        return lookUpLocation(key).handle((_, _) -> {
            PartitionRoute found = findRoute(key);
            if (found == null) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE, "no partition is known for key " + KeyRanges.formatKey(key));
            }
            return found;
        });
    }

    /** Runs {@code call} on the route of {@code key}, and again on the new route whenever it fails with MOVED. */
    public <R> CompletableFuture<R> callWithRoute(ByteString key, Function<PartitionRoute, CompletableFuture<R>> call) {
        return callWithRoute(key, call, MAX_REDIRECT_COUNT);
    }

    /** Returns the cached descriptor of {@code route}, or fetches one. */
    public CompletableFuture<PartitionDescriptor> resolveDescriptor(PartitionRoute route) {
        PartitionDescriptor descriptor = route.descriptor;
        return descriptor != null ? CompletableFuture.completedFuture(descriptor) : refreshDescriptor(route);
    }

    /** Fetches the descriptor from any replica and returns the newest one known. Concurrent callers share one call. */
    public CompletableFuture<PartitionDescriptor> refreshDescriptor(PartitionRoute route) {
        CompletableFuture<PartitionDescriptor> refresh = new CompletableFuture<>();
        synchronized (this) {
            CompletableFuture<PartitionDescriptor> running = route.runningRefresh;
            if (running != null && !running.isDone()) {
                return running;
            }
            route.runningRefresh = refresh;
        }
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .build();
        PartitionDescriptor previous = route.descriptor;
        Futures.forwardOutcome(
                route.getClient()
                        .callAnyReplica(LogMethods.GET_PARTITION, request, ATTEMPT_TIMEOUT, LOOKUP_TIMEOUT)
                        .thenApply(response -> {
                            learnDescriptor(response.getPartition());
                            PartitionDescriptor newest = route.descriptor;
                            if (previous == null
                                    || previous.getEpoch()
                                            < response.getPartition().getEpoch()) {
                                route.getClient().updateMembers(response.getMemberAddressesList());
                            } else {
                                // The caller expected a change, so this replica may be cut off from its leader.
                                route.getClient().rotateReplica();
                            }
                            if (newest == null) {
                                throw new RpcException(
                                        RpcStatus.UNAVAILABLE,
                                        "partition " + route.getPartitionId() + " is not initialized");
                            }
                            return newest;
                        }),
                refresh);
        return refresh;
    }

    /** Learns the descriptor in a MOVED failure, if it has one, and returns whether {@code failure} is MOVED. */
    public boolean learnFromFailure(Throwable failure) {
        RpcException exception = RpcException.fromFailure(failure);
        if (exception.getStatus() != RpcStatus.MOVED) {
            return false;
        }
        try {
            learnDescriptor(PartitionDescriptor.parseFrom(exception.getDetails().toByteArray()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("details of a MOVED failure are not a partition descriptor", e);
        }
        return true;
    }

    /** Caches {@code descriptor} and the locations of its children, unless a newer one is known. */
    public synchronized void learnDescriptor(PartitionDescriptor descriptor) {
        PartitionRoute route = routesById.get(descriptor.getPartitionId());
        PartitionDescriptor known = route == null ? null : route.descriptor;
        if (route == null || descriptor.getEpoch() <= (known == null ? 0 : known.getEpoch())) {
            return;
        }
        for (PartitionLocation child : descriptor.getChildrenList()) {
            if (!routesById.containsKey(child.getPartitionId())) {
                learnLocation(child);
            }
        }
        route.descriptor = descriptor;
        updateRange(route, descriptor.getRange(), descriptor.getEpoch());
    }

    /** Caches {@code location}, which has at least one member, and returns its route. */
    public synchronized PartitionRoute learnLocation(PartitionLocation location) {
        PartitionRoute route = routesById.computeIfAbsent(
                location.getPartitionId(),
                partitionId -> new PartitionRoute(
                        partitionId,
                        new ReplicaGroupClient(
                                environment,
                                location.getMemberAddressesList(),
                                () -> refreshLocation(partitionId),
                                reachability::isSilent,
                                this::isNearby)));
        route.getClient().updateMembers(location.getMemberAddressesList());
        // A redirect is more recent than the controller's view, so the hint only replaces a missing or removed leader.
        if (!location.getMemberAddressesList().contains(route.getClient().getLeaderAddress())) {
            route.getClient().updateLeader(location.getLeaderAddress());
        }
        updateRange(route, location.getRange(), location.getEpoch());
        return route;
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        sameDomainAddresses = Set.copyOf(response.getSameDomainAddressesList());
        response.getAssignmentsList().stream().map(Assignment::getLocation).forEach(this::learnLocation);
        response.getDirectory().getPartitionsList().forEach(this::learnLocation);
        if (response.getSilentNodeEpochsCount() > 0) {
            routesById.values().forEach(route -> route.getClient().avoidLeaders(response::containsSilentNodeEpochs));
        }
    }

    private <R> CompletableFuture<R> callWithRoute(
            ByteString key, Function<PartitionRoute, CompletableFuture<R>> call, int remainingRedirectCount) {
        return resolveRoute(key)
                .thenCompose(call)
                .exceptionallyCompose(failure -> learnFromFailure(failure) && remainingRedirectCount > 0
                        ? callWithRoute(key, call, remainingRedirectCount - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private void updateRange(PartitionRoute route, KeyRange range, long epoch) {
        if (epoch > route.rangeEpoch) {
            route.rangeEpoch = epoch;
            route.range = range;
            if (!foreignPartitionIds.contains(route.getPartitionId())) {
                routeIndex.putPartition(route);
            }
        }
    }

    private void refreshLocation(long partitionId) {
        PartitionRoute route = routesById.get(partitionId);
        long nowMillis = environment.getClock().getMonotonicMillis();
        synchronized (this) {
            if (route == null || nowMillis < route.nextLookupMillis) {
                return;
            }
            route.nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
        }
        lookUpLocation(route.range.getStartKey());
    }

    private CompletableFuture<PartitionRoute> lookUpLocation(ByteString key) {
        LocatePartitionRequest request =
                LocatePartitionRequest.newBuilder().setKey(key).build();
        return controller
                .callAnyReplica(ControlMethods.LOCATE_PARTITION, request, ATTEMPT_TIMEOUT, LOOKUP_TIMEOUT)
                .thenApply(this::learnLocation);
    }
}
