package com.worthwise.runtime.rpc;

import java.util.HexFormat;

/** Refuses the requests of nodes that are on another timeline, so that two histories of a cluster never mix. Thread-safe. */
public final class TimelineFilter {
    /** The ID of an operator's command, and of a node that has not joined a cluster yet. It matches every timeline. */
    public static final long NO_TIMELINE_ID = 0;

    private volatile long timelineId = NO_TIMELINE_ID;

    public static String formatId(long timelineId) {
        return HexFormat.of().toHexDigits(timelineId);
    }

    public long getTimelineId() {
        return timelineId;
    }

    public void setTimelineId(long newTimelineId) {
        timelineId = newTimelineId;
    }

    /** Throws UNREACHABLE if a node on {@code callerTimelineId} must not call {@code methodId} on this node. */
    public void checkCaller(long callerTimelineId, int methodId) {
        long ownId = timelineId;
        if (callerTimelineId != ownId
                && callerTimelineId != NO_TIMELINE_ID
                && ownId != NO_TIMELINE_ID
                && !RpcMethod.crossesTimelines(methodId)) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE,
                    "the peer is on timeline " + formatId(ownId) + ", but the caller is on timeline "
                            + formatId(callerTimelineId));
        }
    }
}
