package com.worthwise.consensus;

import com.worthwise.consensus.message.Member;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.rpc.Transport;
import java.util.random.RandomGenerator;

/** What the parts of one open replica share. The log and the generator are confined to {@code loop}. */
record ReplicaContext(
        HostContext host, long groupId, Member self, EventLoop loop, ReplicaLog log, RandomGenerator random) {

    LogContent getContent() {
        return log.getContent();
    }

    /** Returns the node epoch through which this replica's own log fences it. */
    long getOwnFencedEpoch() {
        return getContent().getFencedEpoch(self.getReplicaId());
    }

    /** Returns false for the controller group, which assigns the node epochs and so cannot wait for one. */
    boolean usesNodeEpochs() {
        return groupId != RaftHost.CONTROLLER_GROUP_ID;
    }

    Transport getTransport() {
        return host.environment.getTransport();
    }

    long getNowMillis() {
        return host.getNowMillis();
    }

    /** Returns the fields that identify the replica in logs and error messages. */
    String describeReplica() {
        return "group=" + groupId + " replica=" + self.getReplicaId() + " node=" + self.getAddress();
    }
}
