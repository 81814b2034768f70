package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * One remote procedure. {@code id} is its stable number on the wire: 1-99 priority, 100-199 consensus, 200-299 log,
 * 300-399 controller, 400-499 stores, 500-599 vector store, 600-699 the steps of a search, 900-999 file copies,
 * 1000 an idle connection that shows the exit of a peer, 1100-1199 the steps of a commit.
 * The last two IDs of each block probe and relay its connection.
 *
 * <p>Priority methods have a network thread of their own on both nodes, so their messages must be small and
 * their handlers must respond at once. Search methods share another such thread. So do the steps of a commit, with 100, 122
 * and 200, and the controller's methods, with 131, whose timeouts fence a voter. Only the methods 340-344 can be
 * called from another timeline.
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
        int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    private static final int IDS_PER_BLOCK = 100;
    private static final int CONTROL_BLOCK = 3;
    private static final int SEARCH_BLOCK = 6;
    private static final int COMMIT_BLOCK = 11;
    private static final int RAFT_MESSAGE_ID = 100;
    private static final int RAFT_BATCH_ID = 122;
    private static final int EXCHANGE_FENCE_ID = 131;
    private static final int WRITE_ID = 200;
    private static final int FIRST_CROSS_TIMELINE_ID = 340;
    private static final int LAST_CROSS_TIMELINE_ID = 344;

    public static int getBlock(int id) {
        if (id == EXCHANGE_FENCE_ID) {
            return CONTROL_BLOCK;
        }
        return isCommitStep(id) ? COMMIT_BLOCK : id / IDS_PER_BLOCK;
    }

    static boolean isCommitStep(int id) {
        return id == RAFT_MESSAGE_ID || id == RAFT_BATCH_ID || id == WRITE_ID || id / IDS_PER_BLOCK == COMMIT_BLOCK;
    }

    static boolean hasPriority(int id) {
        return getBlock(id) == 0;
    }

    static boolean isControlCall(int id) {
        return getBlock(id) == CONTROL_BLOCK;
    }

    static boolean isSearchStep(int id) {
        return getBlock(id) == SEARCH_BLOCK;
    }

    public static boolean crossesTimelines(int id) {
        return id >= FIRST_CROSS_TIMELINE_ID && id <= LAST_CROSS_TIMELINE_ID;
    }
}
