package com.worthwise.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.wal.Positions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GroupSummaryTest {
    /** Each letter is a member. */
    @ParameterizedTest
    @CsvSource({
        "ab, '', b, true",
        "ab, c, b, false",
        "ab, c, bc, true",
        "abc, '', c, false",
        "abc, d, bc, true",
        "abcd, '', bc, false",
        "abcd, '', bcd, true"
    })
    void hasAllCommittedEntriesOnlyIfTheUnreachableMembersCannotChangeTheMembership(
            String voters, String learners, String reachable, boolean expected) {
        MembershipRecord membership = MembershipRecord.newBuilder()
                .setPosition(Positions.createPosition(2, 10))
                .addAllVoters(createMembers(voters))
                .addAllLearners(createMembers(learners))
                .build();
        List<ReplicaSummary> replicas = createMembers(reachable).stream()
                .map(member -> ReplicaSummary.newBuilder()
                        .setReplica(member)
                        .setComplete(true)
                        .setReport(ReplicaReport.newBuilder().setCommittedMembership(membership))
                        .build())
                .toList();

        assertThat(new GroupSummary(1, replicas, Set.of(), membership).hasAllCommittedEntries())
                .isEqualTo(expected);
    }

    private static List<Member> createMembers(String letters) {
        return letters.chars()
                .mapToObj(letter -> Member.newBuilder()
                        .setReplicaId(letter)
                        .setAddress((char) letter + ":1")
                        .build())
                .toList();
    }
}
