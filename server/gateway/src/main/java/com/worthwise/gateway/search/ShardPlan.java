package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shards that cover one workspace exactly once, taken from one descriptor of its partition. */
record ShardPlan(
        SearchContext context,
        ByteString workspaceKey,
        PartitionRoute route,
        PartitionDescriptor descriptor,
        Map<Role, List<ShardDescriptor>> shardsByStore) {
    private static final Duration REPLAN_DELAY = Duration.ofMillis(10);
    private static final int PROBE_TIMEOUT_MILLIS = 500;

    /** Runs {@code action} on the current plan, and on a new one after each MOVED failure before the deadline. */
    static <T> CompletableFuture<T> runWithPlan(
            SearchContext context,
            ByteString workspaceKey,
            long deadlineMillis,
            Function<ShardPlan, CompletableFuture<T>> action) {
        return createPlan(context, workspaceKey, deadlineMillis)
                .thenCompose(plan -> plan.runAction(action).exceptionallyCompose(failure -> {
                    if (!context.router().learnFromFailure(failure) || context.getNowMillis() >= deadlineMillis) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    context.metrics().countEvent(GatewayMetrics.Event.REPLAN);
                    return plan.waitForNewerDescriptor()
                            .thenCompose(_ -> runWithPlan(context, workspaceKey, deadlineMillis, action));
                }));
    }

    List<ShardDescriptor> listShards(Role store) {
        return shardsByStore.getOrDefault(store, List.of());
    }

    /** Groups {@code items} by the shard of {@code store} that holds their document key. */
    <T> List<Map.Entry<ShardDescriptor, List<T>>> groupByShard(
            Role store, List<T> items, Function<T, ByteString> getDocumentKey) {
        if (items.isEmpty()) {
            return List.of();
        }
        List<ShardDescriptor> shards = listShards(store);
        if (shards.size() == 1) {
            return List.of(Map.entry(shards.getFirst(), items));
        }
        List<Map.Entry<ShardDescriptor, List<T>>> groups = new ArrayList<>();
        for (ShardDescriptor shard : shards) {
            List<T> group = new ArrayList<>();
            for (T item : items) {
                if (KeyRanges.containsKey(shard.getRange(), getDocumentKey.apply(item))) {
                    group.add(item);
                }
            }
            if (!group.isEmpty()) {
                groups.add(Map.entry(shard, group));
            }
        }
        return groups;
    }

    /** Returns true if this node has learned that {@code shard} was changed or replaced. */
    boolean isOutdated(ShardDescriptor shard) {
        PartitionDescriptor newest = route.getDescriptor();
        return newest != null
                && newest.getEpoch() > descriptor.getEpoch()
                && !newest.getShardsList().contains(shard);
    }

    /** Reads from {@code shard}, as {@link ShardRead} describes. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<ShardAnswer<R>> readShard(
            ShardDescriptor shard, ShardRequest<Q, R> request, long minVersion, long deadlineMillis) {
        return new ShardRead<>(this, shard, request, minVersion, deadlineMillis).start();
    }

    /** Finds out in the background, at a limited rate, which replicas of {@code shard} have {@code version}. */
    void probeReplicas(ShardDescriptor shard, long version) {
        if (shard.getReplicasCount() > 1 && context.selector().tryAcquireLagProbe(shard)) {
            ShardRequest<?, ?> request =
                    ShardRequest.forFreshness(shard.getStore(), workspaceKey, PROBE_TIMEOUT_MILLIS);
            new ShardRead<>(this, shard, request, version, context.getNowMillis() + PROBE_TIMEOUT_MILLIS).startProbe();
        }
    }

    /** Tells the other replicas of the vector {@code shard} about a sample of its scans, and ignores their answers. */
    void notifyStandbys(ShardDescriptor shard) {
        for (Replica replica : context.selector()
                .sampleStandbys(
                        shard,
                        workspaceKey,
                        context.prefersLocalReplicas() ? context.environment().getAddress() : null)) {
            SearchVectorsRequest request = SearchVectorsRequest.newBuilder()
                    .setTarget(ReadTarget.newBuilder()
                            .setReplicaId(replica.getReplicaId())
                            .setShardEpoch(shard.getEpoch())
                            .setMaxQueueMillis(PROBE_TIMEOUT_MILLIS))
                    .setWorkspaceKey(workspaceKey)
                    .setStandby(true)
                    .build();
            context.environment()
                    .getTransport()
                    .call(
                            replica.getAddress(),
                            StoreMethods.SEARCH_VECTORS,
                            request,
                            Duration.ofMillis(PROBE_TIMEOUT_MILLIS));
        }
    }

    static RpcException createMovedFailure() {
        return new RpcException(RpcStatus.MOVED, "the workspace's shards changed during the request");
    }

    private static CompletableFuture<ShardPlan> createPlan(
            SearchContext context, ByteString workspaceKey, long deadlineMillis) {
        PartitionRouter router = context.router();
        CompletableFuture<ShardPlan> plan = router.resolveRoute(workspaceKey)
                .thenCompose(route -> router.resolveDescriptor(route)
                        .thenApply(descriptor -> new ShardPlan(
                                context, workspaceKey, route, descriptor, findShards(descriptor, workspaceKey))));
        return Futures.failAfterTimeout(
                plan,
                context.environment().getTimer(),
                Duration.ofMillis(Math.max(1, deadlineMillis - context.getNowMillis())),
                () -> new RpcException(RpcStatus.TIMEOUT, "the workspace's log partition did not return its shards"));
    }

    private static Map<Role, List<ShardDescriptor>> findShards(
            PartitionDescriptor descriptor, ByteString workspaceKey) {
        KeyRange range = Keys.getPrefixRange(workspaceKey);
        Map<Role, List<ShardDescriptor>> shardsByStore = new EnumMap<>(Role.class);
        for (Role store : ShardTables.STORE_ROLES) {
            shardsByStore.put(store, ShardTables.findShards(descriptor, store, range));
        }
        return shardsByStore;
    }

    private <T> CompletableFuture<T> runAction(Function<ShardPlan, CompletableFuture<T>> action) {
        return KeyRanges.containsKey(descriptor.getRange(), workspaceKey)
                ? action.apply(this)
                : CompletableFuture.failedFuture(createMovedFailure());
    }

    private CompletableFuture<@Nullable Void> waitForNewerDescriptor() {
        PartitionDescriptor newest = route.getDescriptor();
        if (newest != null && newest.getEpoch() > descriptor.getEpoch()) {
            return CompletableFuture.completedFuture(null);
        }
        context.router().refreshDescriptor(route);
        return Futures.createDelay(context.environment().getTimer(), REPLAN_DELAY);
    }
}
