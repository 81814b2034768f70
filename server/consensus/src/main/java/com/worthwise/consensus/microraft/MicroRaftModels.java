package com.worthwise.consensus.microraft;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.consensus.wal.Positions;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts members, entries and snapshots to and from MicroRaft's types.
 *
 * <p>MicroRaft lets four voters commit with two copies. An even number of voters above two therefore gets one more that
 * never answers, which makes both quorums a majority of the real voters. It exists in MicroRaft's view only.
 */
final class MicroRaftModels {
    /** MicroRaft iterates over hash maps of endpoints, so the hash code must be the same in every run. */
    record Endpoint(long replicaId, String address) implements RaftEndpoint {
        @Override
        public Object getId() {
            return Long.toString(replicaId) + '@' + address;
        }

        Member toMember() {
            return Member.newBuilder()
                    .setReplicaId(replicaId)
                    .setAddress(address)
                    .build();
        }
    }

    /** Carries a command until it is stored. MicroRaft's log keeps the operation, and must not retain a spilled command. */
    static final class CommandOperation {
        private @Nullable ByteString command;

        CommandOperation(ByteString command) {
            this.command = command;
        }

        ByteString takeCommand() {
            ByteString taken = Objects.requireNonNull(command, "the command was already stored");
            command = null;
            return taken;
        }
    }

    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
    static final Endpoint SILENT_VOTER = new Endpoint(0, "");
    static final Object NEW_TERM_OPERATION = new Object();

    private MicroRaftModels() {}

    static Endpoint toEndpoint(Member member) {
        return new Endpoint(member.getReplicaId(), member.getAddress());
    }

    static List<LogEntry> toLogEntries(List<Entry> entries) {
        List<LogEntry> converted = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            Object operation = switch (entry.getKindCase()) {
                case COMMAND -> new CommandOperation(entry.getCommand());
                case MEMBERSHIP -> toOperation(entry.getMembership());
                case FENCE -> entry.getFence();
                case KIND_NOT_SET -> NEW_TERM_OPERATION;
            };
            converted.add(FACTORY.createLogEntryBuilder()
                    .setTerm(entry.getTerm())
                    .setIndex(entry.getIndex())
                    .setOperation(operation)
                    .build());
        }
        return converted;
    }

    static Entry toEntry(LogEntry logEntry) {
        Entry.Builder entry = Entry.newBuilder().setTerm(logEntry.getTerm()).setIndex(logEntry.getIndex());
        if (logEntry.getOperation() instanceof CommandOperation operation) {
            entry.setCommand(operation.takeCommand());
        } else if (logEntry.getOperation() instanceof Fence fence) {
            entry.setFence(fence);
        } else if (logEntry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            List<RaftEndpoint> learners = new ArrayList<>(change.getMembers());
            learners.removeAll(change.getVotingMembers());
            entry.setMembership(MembershipRecord.newBuilder()
                    .setPosition(Positions.createPosition(logEntry.getTerm(), logEntry.getIndex()))
                    .addAllVoters(toMembers(change.getVotingMembers()))
                    .addAllLearners(toMembers(learners)));
        }
        return entry.build();
    }

    /** The endpoint and mode name no real member, since MicroRaft reads them only to terminate a removed replica. */
    static UpdateRaftGroupMembersOp toOperation(MembershipRecord membership) {
        RaftGroupMembersView view = toView(membership, 0);
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(view.getMembers())
                .setVotingMembers(view.getVotingMembers())
                .setEndpoint(SILENT_VOTER)
                .setMode(MembershipChangeMode.ADD_LEARNER)
                .build();
    }

    static SnapshotEntry toSnapshotEntry(SnapshotManifest snapshot) {
        MembershipRecord membership = snapshot.getMembership();
        return FACTORY.createSnapshotEntryBuilder()
                .setTerm(snapshot.getPosition().getTerm())
                .setIndex(snapshot.getPosition().getIndex())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(toView(membership, membership.getPosition().getIndex()))
                .build();
    }

    static RestoredRaftState toRestoredState(Member self, ReplicaLog log) {
        LogContent content = log.getContent();
        MembershipRecord membership = content.getSnapshot().getMembership();
        // A vote from before this node was built is never granted again, so whom it went to does not matter.
        RaftEndpoint votedFor = log.getVotedReplicaId() == 0 ? null : toEndpoint(self);
        List<LogEntry> entries = toLogEntries(content.listEntriesAfter(content.getSnapshotIndex()));
        for (LogEntry entry : entries) {
            if (entry.getOperation() instanceof CommandOperation operation) {
                operation.takeCommand();
            }
        }
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(toEndpoint(self))
                        .setVoting(membership.getVotersList().contains(self))
                        .build(),
                toView(membership, 0),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(content.getTerm())
                        .setVotedFor(votedFor)
                        .build(),
                toSnapshotEntry(content.getSnapshot()),
                entries);
    }

    private static RaftGroupMembersView toView(MembershipRecord membership, long logIndex) {
        List<RaftEndpoint> voters = new ArrayList<>();
        membership.getVotersList().forEach(voter -> voters.add(toEndpoint(voter)));
        if (voters.size() > 2 && voters.size() % 2 == 0) {
            voters.add(SILENT_VOTER);
        }
        List<RaftEndpoint> members = new ArrayList<>(voters);
        membership.getLearnersList().forEach(learner -> members.add(toEndpoint(learner)));
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(logIndex)
                .setMembers(members)
                .setVotingMembers(voters)
                .build();
    }

    private static List<Member> toMembers(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(endpoint -> !endpoint.equals(SILENT_VOTER))
                .map(Endpoint.class::cast)
                .map(Endpoint::toMember)
                .toList();
    }
}
