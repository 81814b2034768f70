package com.worthwise.runtime.rpc;

/** Why a call failed. The ordinal is the code on the wire, so add constants at the end only. */
public enum RpcStatus {
    /** No connection could be made, so the request was not sent. */
    UNREACHABLE(true),
    /** No response arrived in time. */
    TIMEOUT(false),
    /** The connection closed after the request was sent. */
    CONNECTION_LOST(false),
    /** A bounded queue is full. */
    OVERLOADED(true),
    /** The node does not host the target, or the target is still catching up. */
    UNAVAILABLE(true),
    /** The replica is not the leader. The details are the leader's address in UTF-8, or empty if it is unknown. */
    NOT_LEADER(true),
    /** The range or epoch of the request is outdated. The details, if any, are the newer partition descriptor. */
    MOVED(true),
    /** A precondition of the request does not hold, such as the epoch of a compare-and-set. */
    REJECTED(true),
    /** The request was proposed to the log and may or may not commit. */
    OUTCOME_UNKNOWN(false),
    /** The handler failed unexpectedly. */
    INTERNAL(false);

    private final boolean definiteRefusal;

    RpcStatus(boolean definiteRefusal) {
        this.definiteRefusal = definiteRefusal;
    }

    /** Returns true if the request had no effect and never will. */
    public boolean isDefiniteRefusal() {
        return definiteRefusal;
    }
}
