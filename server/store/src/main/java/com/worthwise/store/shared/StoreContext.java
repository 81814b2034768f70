package com.worthwise.store.shared;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.tenant.WorkspaceMeter;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.StoreFactory;

/** What all replicas of one store on a node share. */
public record StoreContext(
        NodeEnvironment environment,
        PartitionRouter router,
        WorkspaceMeter meter,
        StoreFactory factory,
        StoreMetrics metrics,
        Throttle copyThrottle,
        ApplyBudget applyBudget,
        SharedResources resources) {

    public static StoreContext createContext(NodeContext node, StoreFactory factory, SharedResources resources) {
        NodeEnvironment environment = node.environment();
        return new StoreContext(
                environment,
                node.router(),
                node.meter(),
                factory,
                new StoreMetrics(environment.getMeterRegistry(), factory.getRole()),
                ClusterSettings.createCopyThrottle(environment),
                new ApplyBudget(environment.getMemoryPlan().getApplyBytes()),
                resources);
    }

    public long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
