package com.worthwise.consensus.recovery;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The reachable replicas of one group, as an operator's recovery sees them.
 *
 * @param recordedMembership the group's entry in the controller's directory, or the default instance
 */
record GroupSummary(
        long groupId,
        List<ReplicaSummary> replicas,
        Set<String> reachableAddresses,
        MembershipRecord recordedMembership) {
    /** Returns the members of the newest committed membership and of all later ones. */
    List<Member> listMembers() {
        return Stream.concat(
                        listCurrentMemberships().stream(),
                        isMembershipKnown() ? Stream.empty() : Stream.of(recordedMembership))
                .flatMap(membership -> Memberships.listMembers(membership).stream())
                .distinct()
                .toList();
    }

    Optional<Member> findMember(String address) {
        return listMembers().stream()
                .filter(member -> member.getAddress().equals(address))
                .findFirst();
    }

    List<Member> listUnreachableMembers() {
        return listMembers().stream()
                .filter(member -> !reachableAddresses.contains(member.getAddress()))
                .toList();
    }

    Optional<ReplicaSummary> findLeader() {
        return replicas.stream()
                .filter(replica -> replica.getReport().getLeader())
                .max(Comparator.comparingInt(replica -> replica.getReport().getTerm()));
    }

    int getHighestTerm() {
        return replicas.stream()
                .mapToInt(replica -> replica.getReport().getTerm())
                .reduce(recordedMembership.getPosition().getTerm(), Math::max);
    }

    boolean hasQuorum() {
        return findLeader().isPresent() || hasIntactMajority();
    }

    /** Returns true if the reachable voters that have their state can elect a leader. */
    boolean hasIntactMajority() {
        return isMembershipKnown()
                && listCurrentMemberships().stream()
                        .allMatch(membership -> 2 * countIntactVoters(membership) > membership.getVotersCount());
    }

    /**
     * Returns true if the group is a partition with nothing to continue from. An incomplete replica with a log can still finish its
     * copy or repair if another one has a log, or if every member answers.
     */
    boolean isLostPartition() {
        long logCount = replicas.stream()
                .filter(replica -> replica.getReport().getLast().getIndex() > 0)
                .count();
        return groupId != ReplicaContext.CONTROLLER_GROUP_ID
                && findBestReplica().isEmpty()
                && logCount <= (listUnreachableMembers().isEmpty() ? 0 : 1);
    }

    /** Returns true if every possible quorum includes a reachable voter that has its state. */
    boolean hasAllCommittedEntries() {
        return isMembershipKnown()
                && listCurrentMemberships().stream()
                        .allMatch(membership -> 2 * countIntactVoters(membership) > membership.getVotersCount()
                                || isIntactHalfOfTwo(membership));
    }

    /**
     * Half of the voters can commit a change without the other half: the promotion of a learner, or the removal of a voter.
     * The controller never removes one of two.
     */
    private boolean isIntactHalfOfTwo(MembershipRecord membership) {
        return membership.getVotersCount() == 2
                && countIntactVoters(membership) == 1
                && countIntactReplicas(membership.getLearnersList()) == membership.getLearnersCount();
    }

    /**
     * Returns the complete replica with the most up-to-date log, which includes the entries that it has not applied. Among
     * equal logs, it is the one with the most salvaged entries.
     */
    Optional<ReplicaSummary> findBestReplica() {
        return replicas.stream()
                .filter(ReplicaSummary::getComplete)
                .sorted(Comparator.comparingInt(ReplicaSummary::getSalvagedEntryCount)
                        .reversed())
                .reduce((best, other) -> isAhead(other, best) ? other : best);
    }

    /** A state can have committed entries that its own damaged log has lost. */
    private static boolean isAhead(ReplicaSummary replica, ReplicaSummary other) {
        return replica.getAppliedIndex() > getHighestIndex(other)
                || (other.getAppliedIndex() <= getHighestIndex(replica)
                        && Positions.isAfter(
                                replica.getReport().getLast(), other.getReport().getLast()));
    }

    private static long getHighestIndex(ReplicaSummary replica) {
        return Math.max(replica.getAppliedIndex(), replica.getReport().getLast().getIndex());
    }

    private long countIntactVoters(MembershipRecord membership) {
        return countIntactReplicas(membership.getVotersList());
    }

    private long countIntactReplicas(List<Member> members) {
        return replicas.stream()
                .filter(replica ->
                        replica.getComplete() && !replica.getLogLost() && members.contains(replica.getReplica()))
                .count();
    }

    /** Returns false if every reachable replica is empty, or lacks a change that the controller has recorded. */
    private boolean isMembershipKnown() {
        return Memberships.findNewestCommitted(listReports()).getVotersCount() > 0
                && !Memberships.isAfterAllReported(recordedMembership, listReports());
    }

    private List<MembershipRecord> listCurrentMemberships() {
        return Memberships.listCurrent(listReports());
    }

    private List<ReplicaReport> listReports() {
        return replicas.stream().map(ReplicaSummary::getReport).toList();
    }
}
