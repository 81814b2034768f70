package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.rpc.Transport;
import java.util.random.RandomGenerator;

/** What the parts of one open replica share. The log and the generator are confined to {@code loop}. */
public record ReplicaContext(
        HostContext host, long groupId, Member self, EventLoop loop, ReplicaLog log, RandomGenerator random) {
    public static final long CONTROLLER_GROUP_ID = 0;

    public LogContent getContent() {
        return log.getContent();
    }

    /** Returns the node epoch through which this replica's own log fences it. */
    public long getOwnFencedEpoch() {
        return getContent().getFencedEpoch(self.getReplicaId());
    }

    /** Returns false for the controller group, which assigns the node epochs and so cannot wait for one. */
    public boolean usesNodeEpochs() {
        return groupId != CONTROLLER_GROUP_ID;
    }

    public MembershipRecord getRecordedMembership() {
        return host.epochs.recordedMemberships.getMembership(groupId);
    }

    public Transport getTransport() {
        return host.environment.getTransport();
    }

    public long getNowMillis() {
        return host.getNowMillis();
    }

    /** Returns the fields that identify the replica in logs and error messages. */
    public String describeReplica() {
        return "group=" + groupId + " replica=" + self.getReplicaId() + " node=" + self.getAddress();
    }
}
