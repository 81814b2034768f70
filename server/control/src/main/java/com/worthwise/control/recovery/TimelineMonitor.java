package com.worthwise.control.recovery;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.TimelineStatus;
import com.worthwise.routing.node.NodeTimeline;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.HashSet;
import java.util.Set;

/**
 * The controller leader's view of timelines. A node on another timeline cannot send it heartbeats, so it calls the silent and
 * the lost nodes. That tells them why they are left out, and tells this controller if it has been superseded.
 */
public final class TimelineMonitor {
    private final LeaderContext context;
    private final NodeRegistry registry;
    private final NodeTimeline timeline;
    private final Set<String> calledAddresses = new HashSet<>();
    private final Set<String> foreignAddresses = new HashSet<>();
    private long reportedUpgradeId;
    private boolean proposingUpgradeId;

    public TimelineMonitor(LeaderContext context, NodeRegistry registry, NodeTimeline timeline) {
        this.context = context;
        this.registry = registry;
        this.timeline = timeline;
    }

    public TimelineStatus getStatus() {
        TimelineStatus.Builder status =
                timeline.getStatus().toBuilder().setControllerRunning(true).clearLegacyController();
        if (Timelines.isUpgraded(status.getTimeline())) {
            status.setUpgradeId(context.state.getFoundingTimelineId());
        }
        if (status.getTimeline().equals(Timelines.INITIAL)) {
            status.getLegacyControllerBuilder()
                    .addAllAddresses(context.group.getMembership().listAddresses())
                    .setTerm(context.group.getStatus().term())
                    .setRecoveryMillis(context.state.getLastRecoveryMillis());
        }
        return status.build();
    }

    /** Returns true if the node at {@code address} has answered the last call from another timeline. */
    public boolean isOnOtherTimeline(String address) {
        return foreignAddresses.contains(address);
    }

    /** A retry can arrive after its sender's adoption, with the partitions of the former timeline. Throws REJECTED for it. */
    public void requireOwnTimeline(HeartbeatRequest heartbeat) {
        Timeline reported = heartbeat.getTimelineStatus().getTimeline();
        if (Timelines.areDifferent(timeline.getTimeline(), reported)) {
            throw new RpcException(
                    RpcStatus.REJECTED, "the heartbeat describes the former timeline " + Timelines.formatId(reported));
        }
    }

    public void recordHeartbeat(HeartbeatRequest heartbeat) {
        foreignAddresses.remove(heartbeat.getNode().getAddress());
        // A controller that has lost all of its disks continues the timeline of the nodes that report to it.
        timeline.initializeTimeline(heartbeat.getTimelineStatus().getTimeline());
        reportedUpgradeId =
                Math.max(reportedUpgradeId, heartbeat.getTimelineStatus().getUpgradeId());
        if (registry.isLivenessKnown()) {
            timeline.initializeTimeline(Timelines.createRoot(context.state.getFoundingTimelineId()));
            proposeUpgradeIdIfAbsent();
        }
        timeline.observeStatus(heartbeat.getTimelineStatus());
    }

    private void proposeUpgradeIdIfAbsent() {
        if (!proposingUpgradeId
                && context.state.getFoundingTimelineId() == 0
                && Timelines.isUpgraded(timeline.getTimeline())) {
            proposingUpgradeId = true;
            context.handleOutcome(
                    context.proposeCommand(ControllerCommand.newBuilder()
                            .setFoundingTimelineId(
                                    reportedUpgradeId == 0 ? context.createRandomId() : reportedUpgradeId)),
                    _ -> proposingUpgradeId = false,
                    _ -> proposingUpgradeId = false);
        }
    }

    public void callSilentNodes() {
        for (NodeRecord record : context.state.getNodes()) {
            String address = record.getNode().getAddress();
            if ((registry.isDeclaredLost(address) || registry.isSilent(address)) && calledAddresses.add(address)) {
                context.handleOutcome(
                        context.callNode(
                                address, TimelineMethods.EXCHANGE_STATUS, getStatus(), LeaderContext.CALL_TIMEOUT),
                        status -> recordAnswer(address, status),
                        _ -> recordAnswer(address, TimelineStatus.getDefaultInstance()));
            } else if (calledAddresses.contains(address)) {
                // The network can heal long before the running call times out.
                context.sendToNode(address, TimelineMethods.EXCHANGE_STATUS, getStatus());
            }
        }
    }

    private void recordAnswer(String address, TimelineStatus status) {
        calledAddresses.remove(address);
        timeline.observeStatus(status);
        if (Timelines.areDifferent(timeline.getTimeline(), status.getTimeline())) {
            foreignAddresses.add(address);
        } else {
            foreignAddresses.remove(address);
        }
    }
}
