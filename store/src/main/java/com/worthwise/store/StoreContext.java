package com.worthwise.store;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.routing.NodeContext;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.NodeEnvironment;

/** What all replicas of one store on a node share. */
record StoreContext(
        NodeEnvironment environment,
        PartitionRouter router,
        StoreFactory factory,
        StoreMetrics metrics,
        CopyThrottle copyThrottle) {

    static StoreContext createContext(NodeContext node, StoreFactory factory) {
        NodeEnvironment environment = node.environment();
        return new StoreContext(
                environment,
                node.router(),
                factory,
                new StoreMetrics(environment.getMeterRegistry(), factory.getRole()),
                new CopyThrottle(
                        environment.getClock(), environment.getSettings().get(ClusterSettings.COPY_BYTES_PER_SECOND)));
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
