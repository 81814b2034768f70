package com.worthwise.gateway.search;

import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;

/** What all searches of one gateway share. */
record SearchContext(
        NodeEnvironment environment,
        PartitionRouter router,
        PartitionReader partitionReader,
        ReplicaSelector selector,
        GatewayMetrics metrics,
        Duration hedgeDelay,
        CheckTimer checkTimer) {

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
