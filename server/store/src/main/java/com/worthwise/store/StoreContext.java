package com.worthwise.store;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.routing.NodeContext;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.tenant.WorkspaceMeter;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;

/** What all replicas of one store on a node share. */
record StoreContext(
        NodeEnvironment environment,
        PartitionRouter router,
        WorkspaceMeter meter,
        StoreFactory factory,
        StoreMetrics metrics,
        Throttle copyThrottle,
        SharedResources resources) {

    static StoreContext createContext(NodeContext node, StoreFactory factory, SharedResources resources) {
        NodeEnvironment environment = node.environment();
        return new StoreContext(
                environment,
                node.router(),
                node.meter(),
                factory,
                new StoreMetrics(environment.getMeterRegistry(), factory.getRole()),
                ClusterSettings.createCopyThrottle(environment),
                resources);
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
