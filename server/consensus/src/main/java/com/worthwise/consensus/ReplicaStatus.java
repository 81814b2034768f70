package com.worthwise.consensus;

import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.replica.Fences;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import java.util.List;

/**
 * The state of a local replica at one recent time.
 *
 * @param lastPosition the last entry of the log, applied or not
 * @param membership the committed membership
 * @param membershipTerm the term of the entry that produced {@code membership}
 * @param caughtUpMembers at the leader, the members that are within its log and keeping up, itself included
 * @param waitReason why the replica is not serving, for operators, or an empty string
 */
public record ReplicaStatus(
        long groupId,
        long replicaId,
        boolean serving,
        boolean leader,
        long term,
        long commitIndex,
        LogPosition lastPosition,
        Membership membership,
        int membershipTerm,
        List<Replica> caughtUpMembers,
        List<Fence> committedFences,
        boolean copyingFiles,
        String waitReason) {

    /** Returns the heartbeat report, without the fields that only the state machine knows. */
    public PartitionReplicaStatus.Builder toHeartbeatStatus() {
        PartitionReplicaStatus.Builder status = PartitionReplicaStatus.newBuilder()
                .setPartitionId(groupId)
                .setReplicaId(replicaId)
                .setServing(serving)
                .setCopyingFiles(copyingFiles)
                .setLeader(leader)
                .setTerm(term)
                .setLogTerm(lastPosition.getTerm())
                .setLogIndex(lastPosition.getIndex())
                .setMembershipTerm(membershipTerm)
                .setMembershipIndex(membership.index());
        for (Replica member : membership.listMembers()) {
            status.addMembersBuilder()
                    .setReplica(member)
                    .setLearner(membership.learners().contains(member))
                    .setFencedEpoch(Math.max(0, Fences.getFencedEpoch(committedFences, member.getReplicaId())))
                    .setCaughtUp(caughtUpMembers.contains(member));
        }
        return status;
    }
}
