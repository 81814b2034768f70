package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.protocol.message.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Operations on the stored form of a membership. */
public final class Memberships {
    private Memberships() {}

    public static Member toMember(Replica replica) {
        return Member.newBuilder()
                .setReplicaId(replica.getReplicaId())
                .setAddress(replica.getAddress())
                .build();
    }

    public static List<Member> toMembers(List<Replica> replicas) {
        return replicas.stream().map(Memberships::toMember).toList();
    }

    public static Replica toReplica(Member member) {
        return Replica.newBuilder()
                .setReplicaId(member.getReplicaId())
                .setAddress(member.getAddress())
                .build();
    }

    public static List<Replica> toReplicas(List<Member> members) {
        return members.stream().map(Memberships::toReplica).toList();
    }

    public static List<Member> listMembers(MembershipRecord record) {
        return Stream.concat(record.getVotersList().stream(), record.getLearnersList().stream())
                .toList();
    }

    /**
     * Returns the members that can be part of a quorum without the knowledge of any voter but one. One of two voters can
     * commit the promotion of a learner with that learner alone.
     */
    public static List<Member> listPossibleVoters(MembershipRecord record) {
        return record.getVotersCount() <= 2 ? listMembers(record) : record.getVotersList();
    }

    public static List<String> listAddresses(List<Member> members) {
        return members.stream().map(Member::getAddress).toList();
    }

    public static boolean isMember(MembershipRecord record, Member member) {
        return record.getVotersList().contains(member)
                || record.getLearnersList().contains(member);
    }

    /** Returns true if {@code addressFilter} accepts a majority of the voters of {@code record}. */
    public static boolean isMajority(MembershipRecord record, Predicate<String> addressFilter) {
        return 2
                        * listAddresses(record.getVotersList()).stream()
                                .filter(addressFilter)
                                .count()
                > record.getVotersCount();
    }

    public static boolean isSoleVoter(MembershipRecord record, Member member) {
        return record.getVotersCount() == 1 && record.getVoters(0).equals(member);
    }

    public static MembershipRecord selectNewer(MembershipRecord first, MembershipRecord second) {
        return Positions.isAfter(second.getPosition(), first.getPosition()) ? second : first;
    }

    /** Returns the default instance if none of {@code reports} has a membership. */
    public static MembershipRecord findNewestCommitted(Collection<ReplicaReport> reports) {
        return reports.stream()
                .map(ReplicaReport::getCommittedMembership)
                .reduce(MembershipRecord.getDefaultInstance(), Memberships::selectNewer);
    }

    /** Returns the newest committed membership in {@code reports}, and all later ones. */
    public static List<MembershipRecord> listCurrent(Collection<ReplicaReport> reports) {
        MembershipRecord newest = findNewestCommitted(reports);
        return listReported(reports).stream()
                .filter(membership -> !Positions.isAfter(newest.getPosition(), membership.getPosition()))
                .toList();
    }

    /** Returns true if {@code membership} is after a group's first one, and after every one in {@code reports}. */
    public static boolean isAfterAllReported(MembershipRecord membership, Collection<ReplicaReport> reports) {
        return Positions.isAfter(membership.getPosition(), Positions.FIRST)
                && listReported(reports).stream()
                        .allMatch(reported -> Positions.isAfter(membership.getPosition(), reported.getPosition()));
    }

    /** Returns a mutable list of every membership in {@code reports}. */
    public static List<MembershipRecord> listReported(Collection<ReplicaReport> reports) {
        List<MembershipRecord> memberships = new ArrayList<>();
        for (ReplicaReport report : reports) {
            memberships.add(report.getCommittedMembership());
            memberships.addAll(report.getLaterMembershipsList());
        }
        return memberships;
    }

    /** Returns the snapshot at index 1 of a new group, whose state has the applied index {@code stateIndex}. */
    public static SnapshotManifest createFirstSnapshot(List<Member> voters, long stateIndex) {
        return SnapshotManifest.newBuilder()
                .setPosition(Positions.FIRST)
                .setMembership(MembershipRecord.newBuilder()
                        .setPosition(Positions.FIRST)
                        .addAllVoters(voters))
                .setStateIndex(stateIndex)
                .build();
    }
}
