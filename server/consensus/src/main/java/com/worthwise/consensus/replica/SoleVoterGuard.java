package com.worthwise.consensus.replica;

import java.util.List;

/** Supplies the evidence for a start of the controller group that no other member can confirm. Thread-safe. */
public interface SoleVoterGuard {
    /** Returns why a seed must not found a new cluster although no seed has a log, or an empty string. */
    String findWaitReason();

    /** Returns the seeds of this process, which can be newer than its disk. */
    default List<String> listSeedAddresses() {
        return List.of();
    }

    /** Returns the nodes whose heartbeats have reported a replica of the controller group to this node. */
    default List<String> listReplicaAddresses() {
        return List.of();
    }
}
