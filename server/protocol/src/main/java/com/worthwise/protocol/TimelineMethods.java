package com.worthwise.protocol;

import com.google.protobuf.Empty;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.JoinTimelineRequest;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.StartTimelineRequest;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.TimelineStatus;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures that compare and change the timelines of nodes. */
public final class TimelineMethods {
    /** From the controller's leader to a silent or lost node, on any timeline. Each side learns the status of the other. */
    public static final RpcMethod<TimelineStatus, TimelineStatus> EXCHANGE_STATUS =
            new RpcMethod<>(340, "exchange_timeline_status", TimelineStatus.parser(), TimelineStatus.parser());

    /** Any node on any timeline. Only an operator's command sends it. The change is durable on return. */
    public static final RpcMethod<JoinTimelineRequest, Empty> JOIN_TIMELINE =
            new RpcMethod<>(342, "join_timeline", JoinTimelineRequest.parser(), Empty.parser());

    /** Any node on any timeline, from cluster version 5. It has only the timeline, and the recovered partitions to which it routes. */
    public static final RpcMethod<Empty, PeerAddresses> LIST_RECOVERIES =
            new RpcMethod<>(343, "list_recoveries", Empty.parser(), PeerAddresses.parser());

    /** Any log node. It starts a child of its timeline, moves the running nodes to it, and returns it. */
    public static final RpcMethod<StartTimelineRequest, Timeline> START_TIMELINE =
            new RpcMethod<>(345, "start_timeline", StartTimelineRequest.parser(), Timeline.parser());

    /** Any log node. It moves a node from another timeline to its own, which it returns. */
    public static final RpcMethod<AdoptNodeRequest, Timeline> ADOPT_NODE =
            new RpcMethod<>(346, "adopt_node", AdoptNodeRequest.parser(), Timeline.parser());

    private TimelineMethods() {}
}
