package com.worthwise.consensus.replica;

/** Decides whether the controller group may start on this node alone, which no other member can confirm. Thread-safe. */
public interface SoleVoterGuard {
    /**
     * Returns why the replica must wait, or an empty string.
     *
     * @param founding true if the replica has no log, and would found a new cluster
     */
    String findWaitReason(boolean founding);
}
