package com.worthwise.consensus;

import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.protocol.message.Replica;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members of a group. A replica that has not yet received a membership has none.
 *
 * @param index the log index of the change that produced this membership
 */
public record Membership(long index, List<Replica> voters, List<Replica> learners) {
    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public static Membership fromRecord(MembershipRecord record) {
        return new Membership(
                record.getPosition().getIndex(),
                Memberships.toReplicas(record.getVotersList()),
                Memberships.toReplicas(record.getLearnersList()));
    }

    /** Returns the voters, then the learners. */
    public List<Replica> listMembers() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    /** Returns the addresses of {@link #listMembers}. */
    public List<String> listAddresses() {
        return listMembers().stream().map(Replica::getAddress).toList();
    }
}
