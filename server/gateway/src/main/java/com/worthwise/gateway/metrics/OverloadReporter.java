package com.worthwise.gateway.metrics;

import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.routing.ControllerLink;

/** Tells the controller when this gateway refuses requests for overload, so that it postpones optional copies. */
public final class OverloadReporter implements ControllerLink.Participant {
    private final GatewayMetrics metrics;
    private long reportedCount;

    public OverloadReporter(GatewayMetrics metrics) {
        this.metrics = metrics;
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        long refusalCount = metrics.getFailureCount(ErrorCode.OVERLOADED);
        heartbeat.setOverloaded(refusalCount > reportedCount);
        reportedCount = refusalCount;
    }
}
