package com.worthwise.control.node;

import com.google.protobuf.Empty;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.TenantMethods;
import java.time.Duration;

/**
 * Tells an overloaded node from a dead one. Heartbeats have their own threads, but saturated cores at either end can still
 * delay the setup of their connection, or a lock that they need. Treating the node as down would then move its leaders and copy its replicas, which adds to the overload.
 */
public final class OverloadedNodeDetector {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final long OVERDUE_MILLIS = 750;

    /** A node without heartbeats for this long is down, whatever the cause. */
    private static final long MAX_SILENCE_MILLIS = 30_000;

    private final LeaderContext context;
    private final NodeRegistry registry;

    public OverloadedNodeDetector(LeaderContext context, NodeRegistry registry) {
        this.context = context;
        this.registry = registry;
    }

    /** Queries the nodes with overdue heartbeats, until the term ends. */
    public void start() {
        context.schedule(CHECK_INTERVAL, this::start);
        for (TrackedNode node : registry.getNodes()) {
            long silenceMillis = context.getNowMillis() - node.heartbeatMillis;
            if (node.reported
                    && node.fault.isEmpty()
                    && silenceMillis >= OVERDUE_MILLIS
                    && silenceMillis < MAX_SILENCE_MILLIS) {
                queryNode(node);
            }
        }
    }

    private void queryNode(TrackedNode node) {
        context.handleOutcome(
                context.callNode(
                        node.descriptor.getAddress(),
                        TenantMethods.GET_CPU_STATUS,
                        Empty.getDefaultInstance(),
                        LeaderContext.CALL_TIMEOUT),
                status -> {
                    // The latest heartbeat does not describe the replicas of a new process.
                    if (status.getIncarnation() == node.descriptor.getIncarnation()
                            && (status.getSaturated() || context.isCpuSaturated())) {
                        node.overloadedMillis = context.getNowMillis();
                    }
                },
                _ -> {});
    }
}
