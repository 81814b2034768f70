package com.worthwise.consensus.microraft;

import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * Gives MicroRaft's changes to the {@link ReplicaLog} without waiting for fsync. Instead, {@link PeerLinks} holds each
 * vote and acknowledgment until the log is durable, and {@link Replication} counts only the leader's durable entries.
 */
final class MicroRaftStore implements RaftStore {
    private final ReplicaContext context;

    MicroRaftStore(ReplicaContext context) {
        this.context = context;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        long votedReplicaId = state.getVotedFor() instanceof MicroRaftModels.Endpoint voted ? voted.replicaId() : 0;
        context.log().storeTerm(state.getTerm(), votedReplicaId);
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            context.log().appendEntry(MicroRaftModels.toEntry(entry));
        }
    }

    /** A sole voter has no message to hold: on becoming leader, it commits as soon as this call returns. */
    @Override
    public void flush() {
        if (Memberships.isSoleVoter(context.getContent().getLatestMembership(), context.self())) {
            context.log().syncNow();
        }
    }

    /** MicroRaft truncates only to append a conflicting entry, and that append replaces the suffix. */
    @Override
    public void truncateLogEntriesFrom(long logIndexInclusive) {}

    /** The engine compacts both logs itself, and checkpoints reclaim the WAL. */
    @Override
    public void truncateLogEntriesUntil(long logIndexInclusive) {}

    /** The role follows from the memberships in the log. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** Every log starts from a snapshot, which has the members. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        throw new IllegalStateException("unexpected snapshot chunk: index=" + chunk.getIndex());
    }

    @Override
    public void deleteSnapshotChunks(long logIndex, int snapshotChunkCount) {
        throw new IllegalStateException("unexpected deletion of snapshot chunks: index=" + logIndex);
    }
}
