package com.worthwise.gateway.search;

import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;

/** What all searches of one gateway share, and in the last two components what is particular to one. */
record SearchContext(
        NodeEnvironment environment,
        PartitionRouter router,
        PartitionReader partitionReader,
        ReplicaSelector selector,
        GatewayMetrics metrics,
        Duration hedgeDelay,
        CheckTimer checkTimer,
        SearchHistory history,
        Map<String, ReadLatencies> latenciesByMethod,
        boolean prefersLocalReplicas,
        ReadConfirmation confirmation) {
    /** Returns the context of a search that was routed to this node for its replicas. */
    SearchContext withLocalPreference() {
        return new SearchContext(
                environment,
                router,
                partitionReader,
                selector,
                metrics,
                hedgeDelay,
                checkTimer,
                history,
                latenciesByMethod,
                true,
                confirmation);
    }

    /** Returns the context of a search that began before {@code newConfirmation} was created. */
    SearchContext withConfirmation(ReadConfirmation newConfirmation) {
        return new SearchContext(
                environment,
                router,
                partitionReader,
                selector,
                metrics,
                hedgeDelay,
                checkTimer,
                history,
                latenciesByMethod,
                prefersLocalReplicas,
                newConfirmation);
    }

    ReadLatencies getLatencies(RpcMethod<?, ?> method) {
        return latenciesByMethod.computeIfAbsent(
                method.name(), _ -> new ReadLatencies(environment.getClock(), hedgeDelay, hedgeDelay.multipliedBy(4)));
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
